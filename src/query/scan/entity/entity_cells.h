// An aggregate's value for each entity of a slice, in one plain array.
//
// An entity has few facts, so a new least value is common and no two neighbours need wait for each
// other for long. The Aggregator's cells are built for the opposite.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>

#include "base/error.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/scan/group/grouper.h"
#include "query/scan/selection.h"

namespace shellcube::query::scan {

// The entity of each chosen row, in scratch memory.
Groups OwnersOf(Selection& selection);

std::unexpected<Error> EntitySumOverflow();

class EntityCells {
 public:
  static bool Handles(const pb::Aggregate& aggregate);

  // Ignores the aggregate's filter. Requires: Handles(aggregate), which outlives this.
  EntityCells(const pb::Aggregate& aggregate, std::size_t entities);

  // Reads each different argument once.
  static Status Add(Selection& selection, std::span<EntityCells> all);

  // A LIST appends its values to `listed`.
  Result<Column> Finish(WorkVector<std::int64_t>& listed) &&;

 private:
  void CountRows(Selection& selection);
  void AddValues(const Groups& owners, const std::int64_t* values);
  void SortLists(WorkVector<std::int64_t>& listed);

  const pb::Aggregate* aggregate_;
  Column column_;
  absl::flat_hash_map<std::uint32_t, std::int64_t> carries_;  // Of sums that have wrapped round.
  WorkVector<std::uint32_t> list_owners_;
  WorkVector<std::int64_t> list_values_;
};

}  // namespace shellcube::query::scan
