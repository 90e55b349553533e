// Decides which files to copy where, for repair and for moves alike. No I/O.
//
// A copy only ever adds a holder. Holders are dropped in a later version, once three nodes are seen
// to have every file of the shard, so a move can be cut short anywhere and loses nothing.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "controller/liveness.h"
#include "proto/state.pb.h"

namespace shellcube::controller {

struct Copy {
  pb::ShardKey shard;
  pb::File file;  // With only the holders that can supply it, the least burdened first.
  std::uint32_t to = 0;
  bool is_repair = false;  // The file has fewer than three live copies.
  bool is_rescue = false;  // Some file of the shard has only one.
  bool is_refill = false;  // The state already says that `to` holds it.
};

// The most urgent first: shards that no live node can answer for, then those with fewest that can.
// A node is given files until it has `bytes_per_node`. A shard that is short of replicas gets one
// more at a time, which then shares the work of answering for it and of supplying the rest.
std::vector<Copy> PlanCopies(const pb::State& state, const Liveness& liveness,
                             std::uint64_t bytes_per_node);

// Only those that give a node back a file that `state` says it holds. They need no commit.
std::vector<Copy> PlanRefills(const pb::State& state, const Liveness& liveness);

// Whether repair has copies left to make of a shard that awaits a home.
bool IsRepairingForAwaited(const pb::State& state, const Liveness& liveness);

// Whether repair has copies left that are likely to succeed. Other upkeep then starts nothing.
bool IsRepairing(const pb::State& state, const Liveness& liveness);

// Takes from `plan` the copies that would slow a rescue, by sharing a node with it, and those that
// are no repair if any is.
std::vector<Copy> HoldBackForRescues(std::vector<Copy>& plan);

// Copies that are made one after another. Lanes run at once.
using Lane = std::vector<Copy>;

// A rescue's source has a lane for each of its threads. Other copies have a lane
// for each receiver, or several for one that is being filled.
std::vector<Lane> IntoLanes(std::vector<Copy> plan, const pb::State& state,
                            const Liveness& liveness);

// Each returns whether `state` changed.
bool RecordCopies(pb::State& state, std::span<const Copy> copied);
// Puts into service the nodes that have been filled, and drops the holders that are now spare.
bool CompleteMoves(pb::State& state, const Liveness& liveness);

int LiveCopies(const pb::File& file, const Liveness& liveness);

// Whether each file is on the shard's homes and nowhere else.
bool IsHome(const pb::Shard& shard);
// The same, and every copy is live.
bool IsSettled(const pb::Shard& shard, const Liveness& liveness);

}  // namespace shellcube::controller
