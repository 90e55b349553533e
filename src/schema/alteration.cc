#include "schema/alteration.h"

#include <algorithm>
#include <format>
#include <map>

#include "schema/column_changes.h"

namespace shellcube::schema {
namespace {

// Whether it is still to be made.
Result<bool> IsDue(const pb::ColumnChange& change, const pb::TableSchema& current,
                   const pb::TableSchema& wanted) {
  const std::string& from = change.from();
  // A repeat could not tell the name's new column from its old one.
  if (FindColumn(wanted, from)) {
    return Fail(code::kInvalid, std::format("the new schema still has a column '{}'", from),
                "Edit the file too. To give the name to another column, use a second command.");
  }
  if (!change.to().empty() && !FindColumn(wanted, change.to())) {
    return Fail(code::kInvalid, std::format("the new schema has no column '{}'", change.to()),
                "Give the column its new name in the file too.");
  }
  const std::optional<ColumnRef> column = FindColumn(current, from);
  if (!column) {
    const auto last = std::ranges::find_last(current.changes(), from, &pb::ColumnChange::from);
    if (!last.empty() && last.front().to() == change.to()) return false;
    std::vector<std::string> known;
    for (const ColumnRef& one : Columns(current)) known.push_back(one.name());
    return Fail(code::kNotFound, std::format("table '{}' has no column '{}'", current.name(), from),
                Suggest(from, known));
  }
  if (column->role == Role::kEntity) {
    return Fail(code::kUnsupported,
                std::format("'{}' is the entity, whose name says which tables a withdrawal or a "
                            "policy reaches",
                            from),
                "Give it another name in a view, or create a new table.");
  }
  if (FindColumn(current, change.to())) {
    return Fail(code::kDuplicate,
                std::format("table '{}' already has a column '{}'", current.name(), change.to()),
                "Rename or drop that one first, with a command of its own.");
  }
  return true;
}

bool Widens(const pb::ColumnSchema& old, const pb::ColumnSchema& wanted) {
  if (old.type() == pb::TYPE_INTEGER) return wanted.type() == pb::TYPE_BIGINT;
  return old.type() == pb::TYPE_NUMERIC && wanted.type() == pb::TYPE_NUMERIC &&
         old.scale() == wanted.scale() && old.precision() < wanted.precision();
}

// Requires: `current` has the names that `wanted` gives its columns.
Status CheckKept(const pb::TableSchema& current, const pb::TableSchema& wanted) {
  std::map<int, int> new_dimensions;
  std::map<int, int> old_dimensions;
  for (int parent = 0; const ColumnRef& old : Columns(current)) {
    const auto refuse = [&](std::string_view change,
                            std::string remedy = "For that, create a new table.") {
      return Fail(code::kUnsupported,
                  std::format("table '{}' has column '{}', and the new schema {}", current.name(),
                              old.name(), change),
                  std::move(remedy));
    };
    const std::optional<ColumnRef> kept = FindColumn(wanted, old.name());
    if (!kept && old.role == Role::kEntity) return refuse("removes it");
    if (!kept) {
      return refuse("removes it",
                    std::format("Add --rename {0}=NAME if it has a new name, or --drop {0} to "
                                "delete its values for good.",
                                old.name()));
    }
    if (SqlTypeName(*kept->column) != SqlTypeName(*old.column) &&
        !Widens(*old.column, *kept->column)) {
      return refuse("changes its type",
                    "An integer can become a bigint, and a numeric can gain precision at the same "
                    "scale. For other changes, add a column or create a new table.");
    }
    if (kept->role != old.role) return refuse("changes its role");
    if (old.role != Role::kLevel) continue;
    if (new_dimensions.emplace(old.dimension, kept->dimension).first->second != kept->dimension ||
        old_dimensions.emplace(kept->dimension, old.dimension).first->second != old.dimension) {
      return refuse("moves it to another dimension");
    }
    if (std::exchange(parent, kept->position) > kept->position && old.position > 0)
      return refuse("puts it above its parent");
  }
  if (wanted.has_entity() == current.has_entity()) return {};
  return Fail(code::kUnsupported,
              std::format("table '{}' has no entity, and can't gain one", current.name()),
              "Create a new table.");
}

}  // namespace

Result<Alteration> Alter(const pb::TableSchema& current, pb::TableSchema wanted,
                         std::span<const pb::ColumnChange> changes) {
  Alteration done;
  pb::TableSchema changed = current;
  for (const pb::ColumnChange& change : changes) {
    if (!SC_TRY(IsDue(change, changed, wanted))) continue;
    ApplyChange(change, changed);
    if (change.to().empty()) {
      done.dropped.push_back(change.from());
    } else {
      done.renamed.push_back(change.from() + " to " + change.to());
    }
  }
  SC_TRY(CheckKept(changed, wanted));

  const std::vector<const pb::ColumnSchema*> dropped = DroppedColumns(changed);
  if (const std::size_t ever = Columns(wanted).size() + dropped.size(); ever > kMaxColumnsEver) {
    return Fail(code::kLimit,
                std::format("the table would have had {} columns, with the dropped ones, and the "
                            "limit is {}",
                            ever, kMaxColumnsEver),
                "Put the new ones in another table.");
  }
  std::uint32_t next = std::to_underlying(kFirstUserColumn);
  for (const ColumnRef& old : Columns(changed)) next = std::max(next, old.column->id() + 1);
  for (const pb::ColumnSchema* old : dropped) next = std::max(next, old->id() + 1);
  for (const ColumnRef& ref : Columns(wanted)) {
    auto& column = const_cast<pb::ColumnSchema&>(*ref.column);
    const std::optional<ColumnRef> old = FindColumn(changed, column.name());
    column.set_id(old ? old->column->id() : next++);
    if (!old) {
      done.added.push_back(column.name());
      continue;
    }
    column.set_stamp(old->column->stamp());
    column.set_first_name(old->column->first_name());
    column.set_first_type(old->column->first_type());
    if (!Widens(*old->column, column)) continue;
    if (column.first_type().empty()) column.set_first_type(SqlTypeName(*old->column));
    done.widened.push_back(column.name() + " to " + SqlTypeName(column));
  }
  *wanted.mutable_changes() = changed.changes();
  // An empty one tells gateways to remove the comments that the last one gave.
  if (current.has_data_dictionary()) wanted.mutable_data_dictionary();
  done.schema = std::move(wanted);
  return done;
}

std::string DimensionAfter(const pb::TableSchema& before, std::string_view dimension,
                           const pb::TableSchema& after) {
  for (const pb::DimensionSchema& old : before.dimensions()) {
    if (old.name() != dimension) continue;
    for (const pb::ColumnSchema& level : old.levels()) {
      if (const auto kept = FindColumn(after, ColumnId{level.id()}))
        return after.dimensions(kept->dimension).name();
    }
  }
  return "";
}

}  // namespace shellcube::schema
