#include "load/erasure/records.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <vector>

#include "schema/column_changes.h"

namespace shellcube::load {
namespace {

// Release 0.4.0 recorded columns only by name. This adds the identities of those that `schema`, of
// the same table, has or had.
void IdentifyColumns(const pb::TableSchema& schema, pb::ErasureRecord& record) {
  pb::TableSchema names = schema::NamedAsOf(schema, {});
  bool is_shared = true;
  for (auto [place, change] : std::views::enumerate(*record.mutable_column_changes())) {
    if (!change.column().empty()) return;  // So has all that came after it.
    if (change.has_dropped()) {
      change.set_column(schema::IdentityOf(change.dropped()));
    } else if (const auto found = schema::FindColumn(names, change.from());
               found && !change.from().empty()) {
      change.set_column(schema::IdentityOf(*found->column));
    }
    is_shared = is_shared && place < schema.changes_size() &&
                schema.changes(static_cast<int>(place)).id() == change.id();
    if (is_shared) {
      names = schema::NamedAsOf(schema, std::array{change.id()});
    } else {
      schema::ApplyChange(change, names);
    }
  }
}

}  // namespace

void RecordRemovals(const pb::Table& table, pb::ErasureRecord& record) {
  *record.mutable_retractions() = table.retractions();
  *record.mutable_column_changes() = table.schema().changes();
  IdentifyColumns(table.schema(), record);
  std::uint32_t needed = 0;
  for (const pb::Batch& batch : table.batch_log()) {
    if (batch.retracted_epoch() != 0) *record.add_retracted() = batch;
    if (IsCorrection(batch)) needed = batch.number();
  }
  for (const pb::Retraction& retraction : table.retractions())
    needed = std::max(needed, retraction.last_batch());
  for (const pb::Batch& batch : table.batch_log() | std::views::take(needed))
    *record.add_batches() = batch;
}

pb::TableSchema NamedAsRecorded(const pb::TableSchema& schema, pb::ErasureRecord record) {
  IdentifyColumns(schema, record);
  std::vector<const pb::ColumnSchema*> columns = schema::DroppedColumns(schema);
  for (const schema::ColumnRef& one : schema::Columns(schema)) columns.push_back(one.column);
  const auto last_change = [&](const pb::ColumnSchema* column) {
    return std::ranges::find_last(record.column_changes(), schema::IdentityOf(*column),
                                  &pb::ColumnChange::column);
  };
  // The first of a name is found. Any others came after the histories had parted.
  std::ranges::sort(columns, {}, [&](const pb::ColumnSchema* column) {
    return std::pair(last_change(column).empty(), column->id());
  });
  pb::TableSchema named;
  named.set_name(schema.name());
  for (const pb::ColumnSchema* column : columns) {
    const auto change = last_change(column);
    pb::ColumnSchema& added = *named.add_measures() = *column;
    added.set_first_name(schema::FirstName(*column));
    added.set_name(change.empty() ? added.first_name() : change.front().to());
  }
  return named;
}

}  // namespace shellcube::load
