// The tables and views that analysts share with their groups: see docs/guide/groups.md.
#pragma once

#include <span>

#include "cluster/commit/change.h"
#include "cluster/rights/shared_ids.h"
#include "cluster/rights/shared_rows.h"
#include "cluster/rights/users.h"
#include "proto/gateway.pb.h"

namespace shellcube::cluster {

// A gateway's reply to a RefreshGatewayRequest while it is at work on large tables. That ends, or
// fails, by itself.
inline constexpr std::string_view kStillFilling = "55F01";

// One backend's requests to share. Thread-safety: one thread at a time.
class Sharing {
 public:
  // Fails if the state has anything else under the name of what is to be shared.
  using NameCheck = std::function<Status(const pb::State&, const pb::Shared&)>;

  // Keeps the rows of one that has more. Otherwise carries it out, if the analyst may make it, and
  // gives the serial that has it. It sends no commit once the call `is_cancelled`.
  Result<std::uint64_t> Take(Cluster& cluster, const pb::SharingRequest& request,
                             const std::function<bool()>& is_cancelled,
                             const NameCheck& check_name);

 private:
  Result<std::uint64_t> Commit(Cluster& cluster, const pb::SharingRequest& request,
                               const std::function<bool()>& is_cancelled,
                               const NameCheck& check_name) const;
  Status Store(net::Network& network, std::uint64_t change, pb::State& state,
               pb::Shared& shared) const;

  std::shared_ptr<Arrival> arrival_;
  std::vector<std::string> parts_;
  std::uint64_t plain_bytes_ = 0;
  WholeNumbers numbers_;
};

// A table's name in the group's schema while it is set aside.
std::string SetAsideName(const std::string& name);

// For the operator, one for each table that is set aside.
std::vector<Error> SetAsideShares(const pb::Access& access);

// Whether the disks may hold rows of the withdrawn for it: it has marked rows, or is set aside in
// a cluster that somebody has left.
bool MayKeepWithdrawn(const pb::Shared& shared, const pb::State& state);

bool HaveMarkedRows(const google::protobuf::RepeatedPtrField<pb::Shared>& tables);

// Writes their parts again without those rows. It commits the parts that fit, and fails with
// code::kDiskFull if any is left.
Status PurgeShared(Cluster& cluster, const ChangeOptions& options);

// Has the earlier versions of shared tables purged, from the gateways too. Requires: it is called
// by a Mutation.
void NoteDeletion(pb::State& state);

// Whose rows a column loses as `keys` leave `table`, or all tables about its people. Requires: they
// are on its list, and the arguments outlive the result.
std::function<Result<WithdrawalKeys>(const pb::IdColumn&)> WhoLeaves(
    net::Network& network, const pb::State& state, const pb::TableSchema& table,
    std::span<const std::int64_t> keys, bool leave_every_table);

// Deletes from what is shared those who leave `table`, or all tables about its people, and has the
// earlier versions purged. Requires: it is called by a Mutation that has put them on its list.
Status ForgetWithdrawn(net::Network& network, std::uint64_t change, pb::State& state,
                       const pb::TableSchema& table, std::span<const std::int64_t> keys,
                       bool leave_every_table);

// Records whose ids each shared table holds if that is not known yet, or else sets it aside, and
// likewise which columns each view reads. Then deletes all the withdrawn. Says whether anything
// changed. Requires: it is called by a Mutation.
Result<bool> ReviewShared(net::Network& network, std::uint64_t change, pb::State& state);

// Commits ReviewShared, if anything was shared by an earlier release, or a table before any entity
// or one that it names. Gives the SetAsideShares.
Result<std::vector<Error>> ReviewShared(Cluster& cluster);

}  // namespace shellcube::cluster
