// Keeps the files of pinned versions through the departure of their holders.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "cluster/cluster.h"
#include "cluster/commit/records.h"
#include "proto/node.pb.h"

namespace shellcube::cluster {

// Where files are, as the nodes have just said. No state lists a pinned version's earlier heirs,
// and they may have its last copies.
struct Whereabouts {
  static Whereabouts Ask(net::Network& network, std::span<const pb::Node> nodes,
                         const pb::InventoryRequest& files = {});

  void AddCopies(pb::File& file) const;  // To its holders.
  // No node has it, and each holder that is still a member said so with all its disks in use.
  [[nodiscard]] bool IsGone(const pb::State& latest, const pb::File& file) const;

  absl::flat_hash_map<Digest, absl::flat_hash_set<std::uint32_t>> copies;
  absl::flat_hash_set<std::uint32_t> heard;
  absl::flat_hash_set<std::uint32_t> whole;  // Those of `heard` whose disks are all in use.
};

// A pinned version's state file, with its heirs among the holders.
pb::File StateFileOf(const pb::State& latest, const pb::Root& pinned);

// Nothing, if the pin came too late and the version is gone. It fails if it may still exist.
Result<std::optional<pb::State>> ReadPinnedState(net::Network& network, const pb::State& latest,
                                                 pb::Root pinned);

// Whether the catalog was surely not replaced between two readings of its root. If it was, pins
// that were read meanwhile prove nothing, and gateways need kPinLifetime to record theirs again.
bool HasKeptPins(const StoredRoot& earlier, const StoredRoot& later);

// code::kUnavailable until every file that is left of the pinned versions before `version` is seen
// on three nodes that aren't draining. Requires: `version` was published by the time `published`.
Status CheckPinnedFilesMoved(Cluster& cluster, std::span<const Member> gateways,
                             std::uint64_t version,
                             std::chrono::steady_clock::time_point published);

}  // namespace shellcube::cluster
