// The cluster's keys in the catalog, and the stored forms of roots and states.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "cluster/catalog/catalog.h"
#include "cluster/snapshot.h"
#include "cluster/transfer/files.h"
#include "proto/control.pb.h"

namespace shellcube::cluster {

inline constexpr const char* kRootKey = "cluster/root";
// Written before each commit, on no lease. It comes with every read of the prefix kRootKey.
inline constexpr const char* kProposalKey = "cluster/root/proposal";
inline constexpr const char* kLeaderKey = "cluster/leader";
inline constexpr const char* kPurgedKey = "cluster/purged";
// Each is followed by the id of the key's lease.
inline constexpr const char* kChangesPrefix = "cluster/changes/";
inline constexpr const char* kPulsesPrefix = "cluster/pulses/";  // By that of its change.
inline constexpr const char* kPinsPrefix = "cluster/pins/";

std::string KeyUnder(std::string_view prefix, LeaseId lease);

std::string EncodeRoot(const pb::Root& root);
Result<pb::Root> DecodeRoot(std::string_view bytes);
std::string EncodeState(const pb::State& state);
Result<pb::State> DecodeState(std::string_view bytes);

// The root of `state`, once that is stored as `file`.
pb::Root RootOf(const pb::State& state, const pb::File& file);

// Syncs `state` on three nodes, with witnesses that come early in `preferred`, and returns its
// root.
Result<pb::Root> StoreState(net::Network& network, std::uint64_t change, const pb::State& state,
                            std::span<const std::uint32_t> preferred);

Result<pb::State> ReadState(net::Network& network, const pb::Root& root);

struct StoredRoot {
  pb::Root root;               // Of version 0 in a new cluster.
  std::uint64_t revision = 0;  // At which it was written.
  std::uint64_t term = 0;      // In which it was read.
  bool has_proposal = false;   // Somebody has been about to commit a child.
  bool is_first = false;       // That this catalog has held. It may have been copied from another.

  // The catalog can go back only in an election among members with old disks, and every election
  // raises the term.
  [[nodiscard]] bool MayHaveGoneBack() const { return root.catalog_term() != term || is_first; }
  // Whether a next version that the catalog doesn't show could yet be published: it was lost, or is
  // on its way and would commit if the catalog went back, even after its change has ended.
  [[nodiscard]] bool MayHaveLostChild() const { return MayHaveGoneBack() || has_proposal; }
};

// Requires: the outcome's first read is of kRootKey.
Result<StoredRoot> RootIn(const Outcome& outcome);
Result<StoredRoot> ReadRoot(Catalog& catalog);

std::unexpected<Error> NoFirstVersion();

// Writes `root` unless the catalog's root has changed since `revision`.
Transaction ReplaceRoot(const pb::Root& root, std::uint64_t revision);

// Above the id of every change that an earlier version could know.
constexpr std::uint64_t IdBaseAt(std::uint64_t version) { return version << 32U; }

// As ReplaceRoot, for a root that the catalog has lost. It ends every open change, since another
// may have had its lock meanwhile.
Transaction RestoreRoot(pb::Root root, std::uint64_t revision);

struct OpenChange {
  std::uint64_t revision = 0;  // At which it began.
  LeaseId lease = LeaseId::kNone;
  pb::StagingRecord record;

  [[nodiscard]] std::uint64_t id() const { return record.id_base() + revision; }
};

// From the entries under kChangesPrefix. The oldest comes first.
Result<std::vector<OpenChange>> ChangesIn(std::span<const Entry> entries);

}  // namespace shellcube::cluster
