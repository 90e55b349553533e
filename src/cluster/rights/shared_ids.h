// Which columns of a shared table hold whose ids: see docs/guide/groups.md.
#pragma once

#include <set>
#include <vector>

#include "base/error.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

// Whether two tables are about the same people: their entities have the same name and type.
bool IsSameEntity(const pb::ColumnSchema& a, const pb::ColumnSchema& b);

// Whether any table, present or dropped, has one. Until then nothing can hold ids.
bool HasEntities(const pb::State& state);

// The one that was recorded, and any other with which one of its tables has been made again.
std::vector<pb::ColumnSchema> EntitiesOf(const pb::IdColumn& column, const pb::State& state);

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
