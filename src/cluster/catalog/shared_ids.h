// Which columns of a shared table hold whose ids: see docs/groups.md. No value is looked at.
#pragma once

#include "base/error.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

// Whether two tables are about the same people: their entities have the same name and type.
bool IsSameEntity(const pb::ColumnSchema& a, const pb::ColumnSchema& b);

// Whether any table, present or dropped, has one. Until then nothing can hold ids.
bool HasEntities(const pb::State& state);

// Fails if a column is named as a present table's entity, and the recorded ids leave it out.
Status CheckIdsAreComplete(const pb::Shared& shared, const pb::State& state);

// Checks and completes what the author has said, or else goes by the columns' names. Fails if the
// table may hold ids that a withdrawal could not find.
Result<pb::SharedIds> ResolveIds(const pb::Shared& shared, const pb::State& state);

}  // namespace shellcube::cluster
