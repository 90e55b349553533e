#include "schema/column_changes.h"

#include <algorithm>
#include <charconv>
#include <format>
#include <ranges>

#include "schema/formula.h"

namespace shellcube::schema {
namespace {

using google::protobuf::erase_if;

pb::ColumnSchema* MutableColumn(pb::TableSchema& schema, std::string_view name) {
  const std::optional<ColumnRef> found = name.empty() ? std::nullopt : FindColumn(schema, name);
  return found ? const_cast<pb::ColumnSchema*>(found->column) : nullptr;
}

auto ChangesAfter(const pb::TableSchema& schema, std::span<const std::uint64_t> seen) {
  auto first = schema.changes().end();
  while (first != schema.changes().begin() && !std::ranges::contains(seen, first[-1].id())) --first;
  return std::ranges::subrange(first, schema.changes().end());
}

void Remove(std::uint32_t id, pb::TableSchema& schema) {
  const auto is_it = [&](const pb::ColumnSchema& column) { return column.id() == id; };
  erase_if(*schema.mutable_measures(), is_it);
  for (pb::DimensionSchema& dimension : *schema.mutable_dimensions()) {
    erase_if(*dimension.mutable_levels(), is_it);
    if (!dimension.levels().empty()) continue;
    google::protobuf::erase(*schema.mutable_fragment_by(), dimension.name());
    for (auto& group : *schema.mutable_groups())
      google::protobuf::erase(*group.mutable_dimensions(), dimension.name());
  }
  erase_if(*schema.mutable_dimensions(), [](const auto& one) { return one.levels().empty(); });
  erase_if(*schema.mutable_groups(), [](const auto& one) { return one.dimensions().empty(); });
}

void FollowInDictionary(const pb::ColumnChange& change, pb::TableSchema& schema) {
  pb::DataDictionary& dictionary = *schema.mutable_data_dictionary();
  for (auto& entry : *dictionary.mutable_columns()) {
    if (entry.name() == change.from()) entry.set_name(change.to());
  }
  erase_if(*dictionary.mutable_columns(), [](const auto& entry) { return entry.name().empty(); });
  erase_if(*dictionary.mutable_dimensions(), [&](const auto& entry) {
    return !std::ranges::contains(schema.dimensions(), entry.name(), &pb::DimensionSchema::name);
  });
  erase_if(*dictionary.mutable_measures(),
           [&](const auto& entry) { return !ParseFormula(entry.sql(), schema); });
}

}  // namespace

std::string KeyOf(const pb::ColumnSchema& column) {
  return std::format("{} {} {}", column.id(), FirstName(column),
                     column.first_type().empty() ? SqlTypeName(column) : column.first_type());
}

ColumnId IdInKey(std::string_view key) {
  std::uint32_t id = 0;
  std::from_chars(key.data(), key.data() + key.size(), id);
  return ColumnId{id};
}

std::string IdentityOf(const pb::ColumnSchema& column) {
  return std::format("{} {:x}", KeyOf(column), column.stamp());
}

std::optional<ColumnRef> FindByIdentity(const pb::TableSchema& schema, std::string_view identity) {
  const std::optional<ColumnRef> found = FindColumn(schema, IdInKey(identity));
  return found && IdentityOf(*found->column) == identity ? found : std::nullopt;
}

bool HasHad(const pb::TableSchema& schema, const pb::ColumnSchema& column) {
  const std::string identity = IdentityOf(column);
  const auto is_it = [&](const pb::ColumnSchema* one) { return IdentityOf(*one) == identity; };
  return FindByIdentity(schema, identity) || std::ranges::any_of(DroppedColumns(schema), is_it);
}

std::uint64_t LastChange(const pb::TableSchema& schema) {
  return schema.changes().empty() ? 0 : schema.changes().rbegin()->id();
}

std::vector<const pb::ColumnSchema*> DroppedColumns(const pb::TableSchema& schema) {
  std::vector<const pb::ColumnSchema*> columns;
  for (const pb::ColumnChange& change : schema.changes()) {
    if (change.has_dropped()) columns.push_back(&change.dropped());
  }
  return columns;
}

bool IsDropped(const pb::TableSchema& schema, std::uint32_t column) {
  return std::ranges::any_of(schema.changes(), [&](const pb::ColumnChange& change) {
    return change.has_dropped() && change.dropped().id() == column;
  });
}

void ApplyChange(pb::ColumnChange change, pb::TableSchema& schema) {
  change.clear_dropped();
  const std::optional<ColumnRef> found = FindColumn(schema, change.from());
  if (found && !change.from().empty() && found->role != Role::kEntity &&
      MutableColumn(schema, change.to()) == nullptr) {
    pb::ColumnSchema& column = *MutableColumn(schema, change.from());
    change.set_column(IdentityOf(column));
    if (change.to().empty()) {
      *change.mutable_dropped() = column;
      change.set_was_level(found->role == Role::kLevel);
      Remove(column.id(), schema);
    } else {
      if (column.first_name().empty()) column.set_first_name(change.from());
      column.set_name(change.to());
      google::protobuf::erase(*schema.mutable_skipped(), change.to());
    }
    if (schema.has_data_dictionary()) FollowInDictionary(change, schema);
  }
  *schema.add_changes() = std::move(change);
}

void AddDropped(const pb::ColumnChange& change, pb::TableSchema& schema) {
  *(change.was_level() ? schema.add_dimensions()->add_levels() : schema.add_measures()) =
      change.dropped();
}

pb::TableSchema NamedAsOf(pb::TableSchema schema, std::span<const std::uint64_t> seen) {
  for (const pb::ColumnChange& change : ChangesAfter(schema, seen) | std::views::reverse) {
    pb::ColumnSchema* renamed = MutableColumn(schema, change.to());
    if (pb::ColumnSchema* namesake = MutableColumn(schema, change.from())) {
      if (namesake->first_name().empty()) namesake->set_first_name(change.from());
      namesake->clear_name();
    }
    // One that was never renamed came after a restore from before that change.
    if (renamed != nullptr && !renamed->first_name().empty()) renamed->set_name(change.from());
    if (change.has_dropped()) AddDropped(change, schema);
  }
  return schema;
}

std::string PresentName(const pb::TableSchema& schema, std::string name, std::uint64_t seen) {
  for (const pb::ColumnChange& change : ChangesAfter(schema, {&seen, 1})) {
    if (change.from() == name) name = change.to();
  }
  return name;
}

}  // namespace shellcube::schema
