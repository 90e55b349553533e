// Tables about the same people form a family, and are sliced and placed alike, so that one node has
// all of a participant's facts. See docs/internals/joins.md. No I/O.
#pragma once

#include <cstdint>
#include <vector>

#include "proto/state.pb.h"

namespace shellcube::cluster {

// Whether an entity's slice depends only on its id. A text entity's depends on its label's number,
// which differs from table to table.
bool IsSlicedById(const pb::TableSchema& schema);

// The name of its entity among fact tables. An analyst may have given the column another.
const std::string& EntityOf(const pb::Table& table);

// `table`, which may be a copy of one in `state`, and then the others of its family: those that are
// sliced by id, and whose entities have the same name. A derived table follows a family, and
// is no part of any other table's.
std::vector<const pb::Table*> FamilyOf(const pb::State& state, const pb::Table& table);

// The family's largest table, which would cost most to move. Only its slices are dealt to nodes.
const pb::Table& LeaderOf(const pb::State& state, const pb::Table& table);

// As many slices as the family's most finely cut table has, or will have when its split ends.
std::uint32_t MostSlicesOfFamily(const pb::State& state, const pb::Table& table);

// Gives each slice of `table` the homes of the leader's slice that has its first entities. Returns
// whether any changed.
bool FollowHomes(const pb::Table& leader, pb::Table& table);

}  // namespace shellcube::cluster
