// Keeps policies and grants with their columns when those are renamed or dropped.
#pragma once

#include <optional>

#include "proto/state.pb.h"
#include "schema/schema.h"

namespace shellcube::cluster {

// The column that it tests, in any version of the table.
std::optional<schema::ColumnRef> LevelOf(const pb::Policy::Members& members,
                                         const pb::TableSchema& table);

// Fails if a policy tests a dropped level. Requires: it is called by a Mutation.
Status AlterRights(pb::State& state, const pb::TableSchema& before, const pb::TableSchema& after);

// For policies that were saved beside the table `then`, and are restored beside it `now`.
void FollowColumnChanges(pb::Access& access, const pb::TableSchema& then,
                         const pb::TableSchema& now);

// For when the table is gone: its policies then go by their levels' names and types.
// Requires: it is called by a Mutation.
void DetachPoliciesFrom(pb::State& state, const pb::TableSchema& table);

}  // namespace shellcube::cluster
