// Totals the rows of one hash partition, whose groups fit the cache.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/work_vector.h"
#include "query/merge/code_numbering.h"
#include "query/scan/group/many_groups_plan.h"

namespace shellcube::query::scan {

// Groups that are known by their codes, without flags.
struct CodedGroups {
  WorkVector<std::uint64_t> codes;
  std::vector<States> states;  // One for each of the plan's outputs, unless there are no groups.
};

class QueueTotals {
 public:
  // `plan` must outlive this.
  QueueTotals(const ManyGroupsPlan& plan, std::size_t expected_groups);

  void Add(const CodedGroups& groups);
  // The pages that follow have that many rows, and none of the entities of earlier ones.
  void BeginQueue(std::size_t rows);
  // Takes some rows of a page, from the one at `page` on. `codes` are theirs, without flags.
  void Add(std::span<const std::uint64_t> codes, const std::uint64_t* page);

  CodedGroups Finish() &&;

 private:
  std::span<const std::uint32_t> Number(std::span<const std::uint64_t> codes);

  const ManyGroupsPlan& plan_;
  std::size_t room_;  // The groups that have states.
  CodeNumbering numbering_;
  WorkVector<std::uint32_t> groups_;
  std::vector<States> states_;
  std::vector<CodeNumbering> pairs_;  // Of a group and an entity, for each count of entities.
};

}  // namespace shellcube::query::scan
