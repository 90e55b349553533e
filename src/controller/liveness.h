// What the controller knows of each node: whether it answers, and which files it has. No I/O.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "controller/slowness.h"
#include "proto/node.pb.h"

namespace shellcube::controller {

using Millis = std::chrono::milliseconds;

// How long a node may be silent before it leaves the ring, and last copies are copied.
inline constexpr Millis kGrace = std::chrono::seconds(15);
// Before a silent rack's shards get stand-ins. A restart or a short pause is over by then, and its
// copies still have most of three minutes.
inline constexpr Millis kRackGrace = std::chrono::seconds(30);
// The first of those, while many are silent. That is a restart or a cut cable, which copying won't
// mend. It is also how long a large cluster awaits a lost node, before its shards get other homes.
inline constexpr Millis kMassGrace = std::chrono::minutes(10);

struct Sighting {
  bool alive = false;  // It answered its last heartbeat.
  pb::NodeStatus status;
  Millis silent{};
  Millis spent_grace{};
  Millis refusing{};   // For how much longer it is taken to be too full for more files.
  Millis faltering{};  // For how much longer others are preferred, since a copy to it failed.
  bool is_rack_silent = false;  // It is silent with most of its rack, while most nodes answer.

  Millis until_audit{};
  std::chrono::microseconds round_trip{};  // Of the last heartbeat.
  Slowness slowness;

  // Of the files that it should hold. One that is in neither set hasn't been asked about.
  absl::flat_hash_set<Digest> present;
  absl::flat_hash_set<Digest> missing;

  [[nodiscard]] bool HasDisk() const;
  // Whether each of its disks had, when it was last heard.
  [[nodiscard]] bool HasPurged(std::uint64_t erasure) const;
  [[nodiscard]] bool IsLost() const { return spent_grace >= kGrace; }
  // A large rack stays in the ring for far longer, but others take over its copies and witnesses.
  [[nodiscard]] bool IsLostWithRack() const { return is_rack_silent && silent >= kGrace; }
  [[nodiscard]] bool CanStore() const { return alive && HasDisk() && refusing <= Millis(); }
  [[nodiscard]] bool TakesCopies() const { return CanStore() && !slowness.any(); }
  // False only if it is known not to.
  [[nodiscard]] bool MayServe(const Digest& file) const { return alive && !missing.contains(file); }
};

// The files, each once, that a state says each node holds.
using Holdings = absl::flat_hash_map<std::uint32_t, absl::flat_hash_map<Digest, std::uint64_t>>;
void AddHoldings(const pb::Root& root, const pb::State& state, Holdings& holdings);

// Thread-safety: one owner at a time.
class Liveness {
 public:
  // A node that has never been asked is silent, and not lost.
  const Sighting& operator[](std::uint32_t node) const;

  void OnHeartbeat(std::uint32_t node, const std::optional<pb::NodeStatus>& status,
                   std::chrono::microseconds round_trip = {});
  // `refused` means that its disks are full or failing.
  void OnFailedCopy(std::uint32_t node, bool refused);
  // Counts `elapsed` against the silent nodes, finds the slow, and forgets those that have left.
  void OnTime(const pb::State& state, Millis elapsed);

  // Those of `expected` that must be asked about. It forgets the node's other files.
  std::vector<Digest> Unverified(std::uint32_t node,
                                 const absl::flat_hash_map<Digest, std::uint64_t>& expected);
  void OnInventory(std::uint32_t node, std::span<const Digest> asked, const pb::Inventory& reply);

 private:
  absl::flat_hash_map<std::uint32_t, Sighting> nodes_;
};

}  // namespace shellcube::controller
