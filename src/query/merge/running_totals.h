// Merges tables one at a time into totals that stay in the cache. Hundreds of nodes send much the
// same groups, so this holds one copy of them where a merge of all at once would hold hundreds.
#pragma once

#include <cstdint>
#include <vector>

#include "base/work_vector.h"
#include "query/aggregate/states.h"
#include "query/merge/code_numbering.h"

namespace shellcube::query {

class RunningTotals {
 public:
  RunningTotals(std::size_t keys, std::vector<StateKind> kinds);

  // False, changing nothing, if the groups are too many for the cache, or their keys are negative
  // or too wide for one code. Without keys, rows are matched by their position.
  [[nodiscard]] bool TryAdd(const GroupTable& table);

  GroupTable Finish() &&;

 private:
  // A group's code has a field for each key: 0 for NULL, and otherwise its value plus one.
  [[nodiscard]] bool MakeFieldsFor(const GroupTable& table);
  void Number(const std::vector<Column>& keys, std::size_t rows);
  [[nodiscard]] std::vector<Column> Keys() const;

  std::vector<StateKind> kinds_;
  std::vector<int> field_bits_;
  CodeNumbering numbering_{0};
  GroupTable totals_;  // Without its keys.
  WorkVector<std::uint32_t> ids_;
};

}  // namespace shellcube::query
