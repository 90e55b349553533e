#include "load/commit/replacement.h"

#include <absl/strings/ascii.h>

#include <format>
#include <ranges>
#include <set>

#include "cluster/erasure/marks.h"
#include "load/cells.h"
#include "load/session.h"
#include "schema/schema.h"

namespace shellcube::load {

Result<std::vector<std::uint32_t>> KeyColumns(const pb::TableSchema& schema,
                                              std::span<const std::string> names) {
  std::set<std::uint32_t> ids;
  for (const std::string& name : names) {
    const std::string folded = absl::AsciiStrToLower(absl::StripAsciiWhitespace(name));
    const auto column = schema::FindColumn(schema, folded);
    if (!column) {
      const auto known = schema::Columns(schema) | std::views::transform(&schema::ColumnRef::name) |
                         std::ranges::to<std::vector>();
      return Fail(
          code::kNotFound,
          std::format("table {} has no column {} to replace by", schema.name(), Excerpt(name)),
          schema::Suggest(folded, known, "Separate the columns' names by commas."));
    }
    ids.insert(column->column->id());
    if (schema.has_entity()) ids.insert(schema.entity().id());
  }
  return std::vector(ids.begin(), ids.end());
}

std::uint64_t RowsOnTheirWayOut(const pb::Table& table, std::string_view replaced) {
  const pb::Batch* batch = FindBatch(table, replaced);
  return table.erasing().marked_rows() + (batch != nullptr ? batch->rows() : 0);
}

Result<cluster::Marking> FindReplaced(net::Network& network, const cluster::Change& change,
                                      const pb::Table& loaded, std::span<const pb::Shard> additions,
                                      std::uint32_t replaced) {
  if (replaced == 0) {
    const pb::Batch& last = *loaded.batch_log().rbegin();
    return cluster::FindReplacedFacts(network, change, loaded, additions, last.replace_by());
  }
  pb::RowDrop rows;
  *rows.add_marks() = cluster::MarkOfBatches(replaced, replaced);
  return cluster::FindFacts(network, change, loaded, rows);
}

}  // namespace shellcube::load
