#include "cluster/catalog/shared_ids.h"

#include <algorithm>
#include <format>
#include <nlohmann/json.hpp>
#include <ranges>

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

// Whether its type, or its being a fact table's level or measure, shows that it holds no ids.
bool IsPlain(const Column& column, const pb::State& state) {
  const std::string_view type = TypeOf(column);
  return type == "boolean" || type == "date" || type.starts_with("time") ||
         std::ranges::any_of(LiveTables(state), [&](const pb::Table& table) {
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

}  // namespace

bool IsSameEntity(const pb::ColumnSchema& a, const pb::ColumnSchema& b) {
  // An integer and a bigint with one name are the same ids, whatever a schema's author chose.
  return !a.name().empty() && a.name() == b.name() &&
         (a.type() == pb::TYPE_TEXT) == (b.type() == pb::TYPE_TEXT);
}

bool HasEntities(const pb::State& state) { return !EntitiesOf(state).empty(); }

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

Result<pb::SharedIds> ResolveIds(const pb::Shared& shared, const pb::State& state) {
  const std::vector<Entity> entities = EntitiesOf(state);
  if (shared.has_ids()) {
    SC_TRY(CheckIdsAreComplete(shared, state));
    return Declared(shared, entities);
  }
  pb::SharedIds ids = SC_TRY(NamedAsEntities(shared, entities));
  for (const Column& column : shared.columns()) {
    if (entities.empty() || IsPlain(column, state) ||
        std::ranges::contains(ids.columns(), column.name(), &pb::IdColumn::name)) {
      continue;
    }
    // A row that says whose it is can still name others, such as matched controls.
    const auto is_alike = [&](const pb::IdColumn& id) {
      return TypeOf(column).starts_with(schema::SqlTypeName(id.entity()));
    };
    if (!ids.columns().empty() && std::ranges::none_of(ids.columns(), is_alike)) continue;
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
  return ids;
}

}  // namespace shellcube::cluster
