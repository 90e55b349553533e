#include "cube/subtraction.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "cube/file.h"
#include "query/merge/grouping.h"

namespace shellcube::cube {
namespace {

using query::StateKind;

std::int64_t Lost(StateKind kind) {
  using Limits = std::numeric_limits<std::int64_t>;
  return kind == StateKind::kMin ? Limits::min() : Limits::max();
}

// Row i of `removed` is of cell ids[i]. A tie loses it too, since nothing counts the holders.
void LoseExtremes(StateKind kind, const Column& removed, std::span<const std::uint32_t> ids,
                  Column& cells) {
  for (std::size_t row = 0; row < ids.size(); ++row) {
    if (removed.nulls[row] != 0) continue;
    const std::int64_t gone = removed.values[row];
    std::int64_t& kept = cells.values[ids[row]];
    const bool is_beaten =
        cells.nulls[ids[row]] == 0 && (kind == StateKind::kMin ? kept < gone : kept > gone);
    if (is_beaten) continue;
    kept = Lost(kind);
    cells.nulls[ids[row]] = 0;
  }
}

}  // namespace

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

Result<query::GroupTable> Subtract(std::span<const StateId> states, query::GroupTable cells,
                                   query::GroupTable removed) {
  for (auto [key, more] : std::views::zip(cells.keys, removed.keys)) query::Append(key, more);
  // Cells are numbered by their first rows, so those that were there keep their places.
  const query::Grouping both = query::KeepDistinctRows(cells.keys, cells.rows + removed.rows);
  const auto ids = std::span(both.ids).subspan(cells.rows);
  cells.rows = both.groups();
  for (auto [id, kept, gone] : std::views::zip(states, cells.aggregates, removed.aggregates)) {
    query::Resize(id.kind, cells.rows, kept);
    if (IsExtreme(id.kind)) {
      LoseExtremes(id.kind, gone.column, ids, kept.column);
    } else if (Negate(id.kind, gone)) {
      query::Fold(id.kind, gone, ids, kept);
    } else {
      return Fail(kLacking, "a sum of the removed facts can't be taken away");
    }
  }
  return cells;
}

bool HasLostExtreme(StateKind kind, const query::States& states) {
  return IsExtreme(kind) && std::ranges::contains(states.column.values, Lost(kind));
}

void ClearEmptySums(const Column& counts, query::States& sums) {
  for (std::size_t row = 0; row < counts.size(); ++row) {
    if (counts.values[row] != 0) continue;
    sums.column.values[row] = 0;
    sums.column.nulls[row] = 1;
  }
}

WorkVector<std::uint32_t> Occupied(const Column& counts) {
  WorkVector<std::uint32_t> rows;
  for (std::uint32_t row = 0; row < counts.size(); ++row) {
    if (counts.values[row] != 0) rows.push_back(row);
  }
  return rows;
}

WorkVector<std::uint32_t> ClearEmptied(std::span<const StateId> states, query::GroupTable& table) {
  const auto counts_of = [&](std::uint32_t column) -> const Column* {
    const auto found = std::ranges::find(states, StateId{.column = column});
    return found == states.end() ? nullptr : &table.aggregates[found - states.begin()].column;
  };
  for (auto [id, cells] : std::views::zip(states, table.aggregates)) {
    const Column* counts = counts_of(id.column);
    SC_CHECK(counts != nullptr || IsExtreme(id.kind));
    if (id.kind != StateKind::kCount && counts != nullptr) ClearEmptySums(*counts, cells);
  }
  const Column* facts = counts_of(kRowCount.column);
  SC_CHECK(facts != nullptr);
  return Occupied(*facts);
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
