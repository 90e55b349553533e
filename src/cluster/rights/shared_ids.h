// Which columns of a shared table hold whose ids: see docs/guide/groups.md.
#pragma once

#include <set>
#include <vector>

#include "base/error.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

// The people whom an entity's ids stand for. Tables have the same one if their entities have the
// same name, and are both text or both integers. It is made from those two, so that it means the
// same in a backup and in any cluster. It is stored, so it must never be made otherwise.
enum class EntityId : std::uint64_t { kNone = 0 };
EntityId IdOf(const pb::ColumnSchema& entity);

// Whether two tables are about the same people.
bool IsSameEntity(const pb::ColumnSchema& a, const pb::ColumnSchema& b);

// Whether any table, present or dropped, has one. Until then nothing can hold ids.
bool HasEntities(const pb::State& state);

// Whether a withdrawal from that entity reaches the column.
bool RefersTo(const pb::IdColumn& column, EntityId entity);

// Has the column refer to its own entity, to that of any table that it names, and to one that has
// replaced its own with the other type of id. Says whether any is new. None is ever taken away, so
// it must be called whenever a table comes or goes.
bool BindEntities(pb::IdColumn& column, const pb::State& state);

// The same for all that is shared, as an edit of the rights. Requires: it is called by a Mutation.
void BindSharedIds(pb::State& state);

// For a table that is never refused. It doubts the other columns that are named as entities, and
// has each column of ids refer to its entities.
void CompleteIds(const google::protobuf::RepeatedPtrField<pb::Shared::Column>& columns,
                 const pb::State& state, pb::SharedIds& ids);

// What a column that is labelled kMaybeIds would be, for each entity whose ids it may hold.
std::vector<pb::IdColumn> Suspicions(const pb::IdColumn& column, const pb::State& state);

// Fails if a column is named as a present table's entity, and the recorded ids leave it out.
Status CheckIdsAreComplete(const pb::Shared& shared, const pb::State& state);

// Which of a table's columns have a value that reads as a whole number, as an id of any type would.
class WholeNumbers {
 public:
  void Add(const pb::SharedRows& rows);
  [[nodiscard]] bool AreIn(int column) const { return columns_.contains(column); }

 private:
  std::set<int> columns_;
};

// Checks and completes what the author has said, or else goes by the columns' names. Fails if the
// table may hold ids that a withdrawal could not find.
Result<pb::SharedIds> ResolveIds(const pb::Shared& shared, const WholeNumbers& numbers,
                                 const pb::State& state);

}  // namespace shellcube::cluster
