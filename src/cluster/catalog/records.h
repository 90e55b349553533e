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
inline constexpr const char* kLeaderKey = "cluster/leader";
inline constexpr const char* kPurgedKey = "cluster/purged";
// Each is followed by the id of the key's lease.
inline constexpr const char* kChangesPrefix = "cluster/changes/";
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

  // Whether the catalog may have lost the next version, which could yet be published. It can lose a
  // commit only in an election among members with old disks, and every election raises the term.
  [[nodiscard]] bool MayHaveLostChild() const { return root.catalog_term() != term; }
};

// Requires: the outcome's first read is of kRootKey.
Result<StoredRoot> RootIn(const Outcome& outcome);
Result<StoredRoot> ReadRoot(Catalog& catalog);

// Writes `root` unless the catalog's root has changed since `revision`.
Transaction ReplaceRoot(const pb::Root& root, std::uint64_t revision);

// Above the id of every change that an earlier version could know.
constexpr std::uint64_t IdBaseAt(std::uint64_t version) { return version << 32U; }

// As ReplaceRoot, for a root that the catalog has lost. Its revisions have gone back too, so
// changes get a new base that keeps their ids above every tag on the nodes.
Transaction RestoreRoot(pb::Root root, std::uint64_t revision);

struct OpenChange {
  std::uint64_t revision = 0;  // At which it began.
  LeaseId lease = LeaseId::kNone;
  pb::StagingRecord record;
};

// From the entries under kChangesPrefix. The oldest comes first.
Result<std::vector<OpenChange>> ChangesIn(std::span<const Entry> entries);

}  // namespace shellcube::cluster
