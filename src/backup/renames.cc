#include "backup/renames.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <utility>

#include "load/erasure/records.h"
#include "schema/column_changes.h"

namespace shellcube::backup {
namespace {

// Makes the changes in `schema`. In the result, a rename that came after a later one of its column
// has no column.
std::vector<pb::ColumnChange> Repeat(std::vector<pb::ColumnChange> changes,
                                     pb::TableSchema& schema) {
  std::map<std::string, std::uint64_t> named;
  for (pb::ColumnChange& change : changes) {
    if (!change.to().empty() && change.stamp() < named[change.column()]) change.clear_column();
    schema::RepeatChange(change, schema);
    if (!schema.changes().rbegin()->from().empty()) named[change.column()] = change.stamp();
  }
  return changes;
}

// The last of those that gave the columns of `altered` their names, if any is in no naming.
pb::ColumnChange* LastStale(const pb::TableSchema& altered, std::span<const Naming> namings,
                            std::vector<pb::ColumnChange>& changes) {
  for (auto [change, logged] :
       std::views::zip(changes | std::views::reverse, altered.changes() | std::views::reverse)) {
    const auto column = schema::FindByIdentity(altered, logged.column());
    if (column && column->name() == logged.to() &&
        !std::ranges::contains(namings | std::views::join,
                               Naming::value_type(logged.column(), logged.to()))) {
      return &change;
    }
  }
  return nullptr;
}

}  // namespace

// A drop holds in every history. A column keeps a name that a later load has used.
void TakeColumnChanges(const pb::ErasureRecord& record, const pb::Table& saved, bool is_sequel,
                       std::vector<pb::ColumnChange>& taken) {
  // A retracted load counts, or a rename that it has once overruled would return.
  std::uint64_t last_load = 0;
  for (const pb::Batch& batch : saved.batch_log()) last_load = std::max(last_load, batch.stamp());
  const auto has = [](const auto& changes, const pb::ColumnChange& change) {
    return std::ranges::contains(changes, change.id(), &pb::ColumnChange::id);
  };
  const bool has_forked = std::ranges::any_of(saved.schema().changes(), [&](const auto& own) {
    return !own.from().empty() && !has(record.column_changes(), own);
  });
  for (pb::ColumnChange change : record.column_changes()) {
    if (has(saved.schema().changes(), change)) continue;
    change.set_column(load::ColumnMeant(saved, record, change, is_sequel));
    if (!change.to().empty() && (has_forked || change.stamp() < last_load)) change.clear_column();
    const auto known = std::ranges::find(taken, change.id(), &pb::ColumnChange::id);
    if (known == taken.end()) {
      taken.push_back(std::move(change));
    } else if (!schema::FindByIdentity(saved.schema(), known->column())) {
      *known = std::move(change);
    }
  }
}

void UpdateNaming(const pb::ErasureRecord& record, const pb::Table& saved, bool is_sequel,
                  Naming& naming) {
  Naming known;
  for (const schema::ColumnRef& one : schema::Columns(saved.schema())) {
    if (one.column->stamp() == 0)
      known[schema::IdentityOf(*one.column)] = schema::FirstName(*one.column);
  }
  for (const pb::ColumnChange& change : record.column_changes()) {
    if (!change.from().empty())
      known[load::ColumnMeant(saved, record, change, is_sequel)] = change.to();
  }
  std::erase_if(naming, [&](const auto& entry) {
    return std::ranges::contains(known | std::views::values, entry.second);
  });
  known.merge(naming);
  naming = std::move(known);
}

std::vector<std::string> PassOverStale(const pb::TableSchema& saved,
                                       std::span<const Naming> namings,
                                       std::vector<pb::ColumnChange>& changes) {
  std::vector<std::string> warnings;
  for (;;) {
    pb::TableSchema altered = saved;
    std::vector<pb::ColumnChange> repeated = Repeat(changes, altered);
    pb::ColumnChange* rename = LastStale(altered, namings, changes);
    if (rename == nullptr) {
      changes = std::move(repeated);
      return warnings;
    }
    warnings.push_back(std::format(
        "column {} of {} is not renamed to {}, which it has given up again",
        schema::FindByIdentity(saved, rename->column())->name(), saved.name(), rename->to()));
    rename->clear_column();
  }
}

}  // namespace shellcube::backup
