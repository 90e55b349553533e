#include "cluster/rights/shared_ids.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <cmath>
#include <format>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/bytes.h"
#include "cluster/rights/id_labels.h"
#include "cluster/rights/users.h"
#include "cluster/snapshot.h"
#include "schema/schema.h"

namespace shellcube::cluster {
namespace {

using Column = pb::Shared::Column;

struct Entity {
  std::string table;
  const pb::ColumnSchema* column = nullptr;
};

// Those of dropped tables come last, and only if no present one has their name.
std::vector<Entity> EntitiesOf(const pb::State& state) {
  std::vector<Entity> entities;
  std::vector<std::string> present;
  for (const pb::Table& table : LiveTables(state)) {
    entities.push_back({table.schema().name(), &table.schema().entity()});
    present.push_back(table.schema().entity().name());
  }
  for (const pb::ErasureRecord& dropped : state.dropped_tables()) {
    if (!std::ranges::contains(present, dropped.entity().name()))
      entities.push_back({dropped.table(), &dropped.entity()});
  }
  std::erase_if(entities, [](const Entity& entity) { return entity.column->name().empty(); });
  return entities;
}

std::string_view TypeOf(const Column& column) {
  return std::string_view(column.type()).substr(0, column.type().find(" COLLATE "));
}

// Such a type prints an id exactly as the fact table does.
bool HasTypeOf(const Column& column, const pb::ColumnSchema& entity) {
  const std::string_view type = TypeOf(column);
  if (entity.type() == pb::TYPE_TEXT)
    return type == "text" || (type.starts_with("character varying") && !type.ends_with("[]"));
  return type == "smallint" || type == "integer" || type == "bigint";
}

bool IsOfTimeOrTruth(const Column& column) {
  const std::string_view type = TypeOf(column);
  return type == "boolean" || type == "date" || type.starts_with("time") ||
         type.starts_with("interval");
}

bool IsText(const Column& column) {
  const std::string_view type = TypeOf(column);
  return !type.ends_with("[]") && (type == "text" || type.starts_with("character"));
}

bool IsNumber(const Column& column) {
  static constexpr auto kTypes = std::to_array<std::string_view>(
      {"smallint", "integer", "bigint", "numeric", "real", "double precision"});
  const std::string_view type = TypeOf(column);
  return !type.ends_with("[]") && std::ranges::contains(kTypes, type.substr(0, type.find('(')));
}

// Whether none of its values can be an id, whatever its name and whatever that was cast to.
bool HasNoIds(const Column& column, bool has_whole_number, const std::vector<Entity>& entities) {
  const auto is_text = [](const Entity& entity) { return entity.column->type() == pb::TYPE_TEXT; };
  return !has_whole_number &&
         (IsNumber(column) || (IsText(column) && std::ranges::none_of(entities, is_text)));
}

bool IsNamedAsLevelOrMeasure(const Column& column, const pb::State& state) {
  return std::ranges::any_of(LiveTables(state), [&](const pb::Table& table) {
    return schema::FindColumn(table.schema(), column.name()).has_value();
  });
}

std::unexpected<Error> OfOtherType(const Column& column, const Entity& entity) {
  const std::string type = schema::SqlTypeName(*entity.column);
  return Fail(code::kUnsupported,
              std::format("a withdrawal could not tell whose rows these are, since {} is {} and "
                          "the ids of {} are {}",
                          column.name(), TypeOf(column), entity.table, type),
              std::format("Give each row one id, as {}.", type));
}

Result<pb::SharedIds> Declared(const pb::Shared& shared, const std::vector<Entity>& entities) {
  pb::SharedIds ids = shared.ids();
  for (pb::IdColumn& id : *ids.mutable_columns()) {
    const auto column = std::ranges::find(shared.columns(), id.name(), &Column::name);
    const auto entity = std::ranges::find_first_of(entities, id.tables(), {}, &Entity::table);
    constexpr const char* kRemedy = "In ids, give each column of ids the name of its fact table.";
    if (column == shared.columns().end()) {
      return Fail(code::kNotFound, std::format("{} has no column \"{}\"", shared.name(), id.name()),
                  kRemedy);
    }
    if (entity == entities.end()) {
      return Fail(code::kNotFound,
                  std::format("ids names no fact table with an entity for {}", id.name()), kRemedy);
    }
    if (!HasTypeOf(*column, *entity->column)) return OfOtherType(*column, *entity);
    *id.mutable_entity() = *entity->column;
  }
  return ids;
}

Result<pb::SharedIds> NamedAsEntities(const pb::Shared& shared,
                                      const std::vector<Entity>& entities) {
  pb::SharedIds ids;
  for (const Column& column : shared.columns()) {
    auto namesakes = entities | std::views::filter([&](const Entity& entity) {
                       return entity.column->name() == column.name();
                     });
    if (namesakes.empty()) continue;
    pb::IdColumn& id = *ids.add_columns();
    id.set_name(column.name());
    for (const Entity& entity : namesakes) {
      if (!HasTypeOf(column, *entity.column)) continue;
      *id.mutable_entity() = *entity.column;
      id.add_tables(entity.table);
    }
    if (id.tables().empty()) return OfOtherType(column, namesakes.front());
  }
  return ids;
}

// Its tables all came after every table with the old entity had gone.
bool HasReplaced(const pb::ColumnSchema& entity, const pb::ColumnSchema& old,
                 const pb::State& state) {
  std::uint64_t ended = 0;
  for (const pb::ErasureRecord& dropped : state.dropped_tables()) {
    if (IsSameEntity(dropped.entity(), old)) ended = std::max(ended, dropped.dropped_epoch());
  }
  const auto lived_beside = [&](const pb::Table& other) {
    return IsSameEntity(other.schema().entity(), old) ||
           (IsSameEntity(other.schema().entity(), entity) && other.first_epoch() <= ended);
  };
  return entity.name() == old.name() && ended != 0 &&
         std::ranges::none_of(LiveTables(state), lived_beside);
}

// As a withdrawal needs them.
pb::SharedIds Bound(pb::SharedIds ids, const pb::State& state) {
  for (pb::IdColumn& column : *ids.mutable_columns()) BindEntities(column, state);
  return ids;
}

}  // namespace

EntityId IdOf(const pb::ColumnSchema& entity) {
  if (entity.name().empty()) return EntityId::kNone;
  // An integer and a bigint with one name are the same ids, whatever a schema's author chose.
  return EntityId{Checksum(entity.name() + (entity.type() == pb::TYPE_TEXT ? " text" : " bigint"))};
}

bool IsSameEntity(const pb::ColumnSchema& a, const pb::ColumnSchema& b) {
  return IdOf(a) != EntityId::kNone && IdOf(a) == IdOf(b);
}

bool HasEntities(const pb::State& state) { return !EntitiesOf(state).empty(); }

bool RefersTo(const pb::IdColumn& column, EntityId entity) {
  return std::ranges::contains(column.entities(), std::to_underlying(entity));
}

bool BindEntities(pb::IdColumn& column, const pb::State& state) {
  const int before = column.entities_size();
  const auto add = [&](const pb::ColumnSchema& entity) {
    const EntityId id = IdOf(entity);
    if (id != EntityId::kNone && !RefersTo(column, id)) column.add_entities(std::to_underlying(id));
  };
  add(column.entity());
  for (const pb::Table& table : LiveTables(state)) {
    const pb::ColumnSchema& entity = table.schema().entity();
    if (std::ranges::contains(column.tables(), table.schema().name()) ||
        HasReplaced(entity, column.entity(), state)) {
      add(entity);
    }
  }
  return column.entities_size() != before;
}

void BindSharedIds(pb::State& state) {
  bool has_changed = false;
  for (pb::Shared& shared : *state.mutable_access()->mutable_shared()) {
    for (pb::TypedIds& typed : *shared.mutable_typed_ids())
      has_changed |= BindEntities(*typed.mutable_column(), state);
    if (!shared.has_ids()) continue;
    for (pb::IdColumn& column : *shared.mutable_ids()->mutable_columns())
      has_changed |= BindEntities(column, state);
  }
  if (has_changed) NoteEditOfAccess(state);
}

void WholeNumbers::Add(const pb::SharedRows& rows) {
  for (const pb::SharedRows::Row& row : rows.rows()) {
    for (int column = 0; column < row.values_size(); ++column) {
      double number = 0;
      if (!AreIn(column) && absl::SimpleAtod(row.values(column), &number) &&
          std::isfinite(number) && number == std::trunc(number)) {
        columns_.insert(column);
      }
    }
  }
}

void CompleteIds(const google::protobuf::RepeatedPtrField<Column>& columns, const pb::State& state,
                 pb::SharedIds& ids) {
  const std::vector<Entity> entities = EntitiesOf(state);
  for (const Entity& entity : entities) {
    const std::string& name = entity.column->name();
    if (IsTellingName(name) && std::ranges::contains(columns, name, &Column::name) &&
        !std::ranges::contains(ids.columns(), name, &pb::IdColumn::name)) {
      pb::IdColumn& column = *ids.add_columns();
      column.set_name(name);
      column.add_tables(kMaybeIds);
    }
  }
  for (pb::IdColumn& column : *ids.mutable_columns()) {
    const auto own = std::ranges::find_first_of(entities, column.tables(), {}, &Entity::table);
    if (own != entities.end() && !column.has_entity()) *column.mutable_entity() = *own->column;
    // A label names one table, though the ids may have come from several.
    for (const Entity& entity : entities) {
      if (column.name() == entity.column->name() && IsSameEntity(*entity.column, column.entity()) &&
          !std::ranges::contains(column.tables(), entity.table))
        column.add_tables(entity.table);
    }
    BindEntities(column, state);
  }
}

std::vector<pb::IdColumn> Suspicions(const pb::IdColumn& column, const pb::State& state) {
  if (column.tables().empty() || !IsDoubt(column.tables(0))) return {};
  const std::string& label = column.tables(0);
  std::vector<Entity> entities = EntitiesOf(state);
  const auto given = std::ranges::find(entities, TableIn(label), &Entity::table);
  const pb::ColumnSchema* known = given != entities.end() ? given->column : nullptr;
  const auto is_other = [&](const Entity& one) {
    return (known == nullptr || one.column->name() != known->name()) &&
           (!IsTellingName(column.name()) || one.column->name() != column.name());
  };
  if (label != kMixedIds && !std::ranges::all_of(entities, is_other))
    std::erase_if(entities, is_other);
  std::map<EntityId, pb::IdColumn> all;
  for (const Entity& entity : entities) {
    pb::IdColumn& one = all[IdOf(*entity.column)];
    one.set_name(column.name());
    *one.mutable_entity() = *entity.column;
    one.add_tables(entity.table);
    BindEntities(one, state);
  }
  return all | std::views::values | std::ranges::to<std::vector>();
}

Status CheckIdsAreComplete(const pb::Shared& shared, const pb::State& state) {
  for (const pb::Table& table : LiveTables(state)) {
    const std::string& name = table.schema().entity().name();
    if (std::ranges::contains(shared.columns(), name, &Column::name) &&
        !std::ranges::contains(shared.ids().columns(), name, &pb::IdColumn::name)) {
      return Fail(code::kUnsupported,
                  std::format("{} is named as the entity of {}, and is not declared to hold ids",
                              name, table.schema().name()),
                  "Add it to ids if it does, and otherwise rename it.");
    }
  }
  return {};
}

Result<pb::SharedIds> ResolveIds(const pb::Shared& shared, const WholeNumbers& numbers,
                                 const pb::State& state) {
  const std::vector<Entity> entities = EntitiesOf(state);
  if (shared.has_ids()) {
    SC_TRY(CheckIdsAreComplete(shared, state));
    return Bound(SC_TRY(Declared(shared, entities)), state);
  }
  pb::SharedIds ids = SC_TRY(NamedAsEntities(shared, entities));
  for (int index = 0; index < shared.columns_size(); ++index) {
    const Column& column = shared.columns(index);
    if (entities.empty() || IsOfTimeOrTruth(column) ||
        std::ranges::contains(ids.columns(), column.name(), &pb::IdColumn::name)) {
      continue;
    }
    // A row that says whose it is can still name others, such as matched controls. One that doesn't
    // may have its id inside another value.
    if (HasNoIds(column, numbers.AreIn(index), entities) &&
        (!ids.columns().empty() || IsNamedAsLevelOrMeasure(column, state))) {
      continue;
    }
    nlohmann::json without = nlohmann::json::object();
    for (const pb::IdColumn& id : ids.columns()) without[id.name()] = id.tables(0);
    nlohmann::json with = without;
    with[column.name()] = ids.columns().empty() ? entities.front().table : ids.columns(0).tables(0);
    return Fail(code::kUnsupported,
                std::format("{} may hold participants' ids, and nothing says whose", column.name()),
                std::format("Call shellcube.share with ids => '{}' if it holds that table's, or "
                            "with ids => '{}' if it holds none.",
                            with.dump(), without.dump()));
  }
  return Bound(std::move(ids), state);
}

}  // namespace shellcube::cluster
