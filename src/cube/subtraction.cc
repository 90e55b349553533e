#include "cube/subtraction.h"

#include <limits>

#include "cube/state_id.h"
#include "query/merge/grouping.h"

namespace shellcube::cube {

bool Negate(query::StateKind kind, query::States& states) {
  if (kind != query::StateKind::kCount && !IsSum(kind)) return false;
  for (std::int64_t& count : states.column.values) count = -count;
  for (Int128& sum : states.sums) sum = -sum;
  for (ExactSum& sum : states.exact) {
    const ExactSum::Scaled head = sum.head();
    if (sum.has_tail() || head.mantissa == std::numeric_limits<Int128>::min()) return false;
    sum = {};
    sum.AddScaled(-head.mantissa, head.exponent);
  }
  return true;
}

void ClearEmptySums(const Column& counts, query::States& sums) {
  for (std::size_t row = 0; row < counts.size(); ++row) {
    if (counts.values[row] == 0) sums.column.nulls[row] = 1;
  }
}

std::vector<std::uint32_t> Occupied(const Column& counts) {
  std::vector<std::uint32_t> rows;
  for (std::uint32_t row = 0; row < counts.size(); ++row) {
    if (counts.values[row] != 0) rows.push_back(row);
  }
  return rows;
}

query::GroupTable Gather(const query::GroupTable& table, std::span<const std::uint32_t> rows) {
  query::GroupTable some{.rows = rows.size()};
  for (const Column& key : table.keys) some.keys.push_back(query::Gather(key, rows));
  for (const query::States& states : table.aggregates) {
    some.aggregates.push_back(query::Gather(states, rows));
  }
  return some;
}

}  // namespace shellcube::cube
