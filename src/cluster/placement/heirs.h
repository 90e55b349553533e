// Where an old version's files are kept once they have moved, or left the state. No I/O.
//
// An old version's state can't list new holders. So the controller copies the files of any version
// that is still pinned to the homes that their shards have now, and gateways look for them there.
#pragma once

#include <cstdint>
#include <vector>

#include "proto/state.pb.h"

namespace shellcube::cluster {

// Homes for what `newer` has no place for: those of `homes` that are in its ring, and then the
// ring's nodes from the place `start` on.
std::vector<std::uint32_t> HeirsInRing(const pb::State& newer,
                                       const google::protobuf::RepeatedField<std::uint32_t>& homes,
                                       std::uint32_t start = 0);

// Gives each shard of `older` its heirs as homes: the homes of the same shard in `newer`, or of the
// first slice that it has split into, or else HeirsInRing. Adds those to its files' holders, along
// with the holders that `newer` lists. A holder added in this way may not have the file yet.
void AddHeirs(const pb::State& newer, pb::State& older);

}  // namespace shellcube::cluster
