#include "query/relation/supplied_rows.h"

#include <ranges>

#include "base/packing.h"
#include "fragment/run_builder.h"

namespace shellcube::query::relation {

void SuppliedRows::Append(const SuppliedRows& from, std::span<const std::uint32_t> rows) {
  const auto append = [&](auto& to, const auto& values) {
    std::size_t at = to.size();
    to.resize(at + rows.size());
    for (const std::uint32_t row : rows) to[at++] = values[row];
  };
  append(entities, from.entities);
  columns.resize(from.columns.size());
  for (const auto& [to, column] : std::views::zip(columns, from.columns)) {
    append(to.values, column.values);
    append(to.nulls, column.nulls);
  }
}

std::string Pack(const SuppliedRows& rows) {
  Packer packer;
  packer.Number(rows.size());
  packer.Number(rows.columns.size());
  packer.Ints(rows.entities);
  for (const Column& column : rows.columns) packer.Values(column);
  return std::move(packer).Finish();
}

Result<SuppliedRows> Unpack(std::string_view bytes) {
  Unpacker unpacker(bytes);
  const std::uint64_t count = unpacker.Number();
  const std::uint64_t columns = unpacker.Number();
  SuppliedRows rows{.entities = unpacker.Ints(count)};
  while (rows.columns.size() < columns && unpacker.ok()) {
    rows.columns.push_back(unpacker.Values(count));
  }
  if (!unpacker.finished()) return Fail(code::kProtocol, "supplied rows are malformed");
  return rows;
}

std::string BuildRun(SuppliedRows rows, std::span<const bool> is_double) {
  pb::TableSchema schema;
  schema.mutable_entity()->set_type(pb::TYPE_BIGINT);
  fragment::Facts facts{.rows = rows.size(),
                        .entities = {rows.entities.begin(), rows.entities.end()}};
  for (std::uint32_t id = std::to_underlying(kFirstUserColumn);
       const auto& [column, doubles] : std::views::zip(rows.columns, is_double)) {
    pb::ColumnSchema& measure = *schema.add_measures();
    measure.set_id(id);
    measure.set_type(doubles ? pb::TYPE_DOUBLE : pb::TYPE_BIGINT);
    facts.measures.emplace_back(ColumnId{id++}, doubles, std::move(column));
  }
  Column& has_key = facts.measures.emplace_back(kBatchColumn).column;
  for (const std::int64_t entity : facts.entities) has_key.push_back(entity != kNullEntity ? 1 : 0);
  return fragment::BuildRun(schema, {}, std::move(facts));
}

}  // namespace shellcube::query::relation
