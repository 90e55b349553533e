#include "fragment/key_rows.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

#include "fragment/run_columns.h"
#include "schema/schema.h"

namespace shellcube::fragment {

Result<pb::Mark> TallyOf(const Run& run, const RowNumbers& rows) {
  const Column batches = SC_TRY(ColumnOf(run, kBatchColumn, rows));
  pb::Mark tally;
  tally.set_facts(rows.size());
  tally.set_first_batch(static_cast<std::int32_t>(std::ranges::min(batches.values)));
  tally.set_last_batch(static_cast<std::int32_t>(std::ranges::max(batches.values)));
  return tally;
}

Result<Facts> KeyRows(const pb::TableSchema& schema, std::span<const std::uint32_t> columns,
                      const Keys& values, std::int32_t batch) {
  Facts facts{.rows = values.front().size()};
  std::map<int, DimensionFacts> dimensions;
  for (const auto& [id, column] : std::views::zip(columns, values)) {
    const auto known = schema::FindColumn(schema, ColumnId{id});
    if (!known) return Fail(code::kProtocol, "a mark's key is no column of its table");
    if (known->role == schema::Role::kEntity) {
      facts.entities.assign(column.values.begin(), column.values.end());
    } else if (known->role == schema::Role::kMeasure) {
      facts.measures.emplace_back(known->id(), known->type() == pb::TYPE_DOUBLE, column);
    } else {
      dimensions[known->dimension].levels.push_back(known->id());
      dimensions[known->dimension].paths.push_back(column);
    }
  }
  for (DimensionFacts& dimension : dimensions | std::views::values) {
    dimension.members.resize(facts.rows);
    std::ranges::iota(dimension.members, 0);
    facts.dimensions.push_back(std::move(dimension));
  }
  Column& batches = facts.measures.emplace_back(kBatchColumn).column;
  batches.resize(facts.rows);
  std::ranges::fill(batches.values, batch);
  return facts;
}

}  // namespace shellcube::fragment
