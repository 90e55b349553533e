#include "cluster/rights/shared_ids.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <cmath>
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

}  // namespace

bool IsSameEntity(const pb::ColumnSchema& a, const pb::ColumnSchema& b) {
  // An integer and a bigint with one name are the same ids, whatever a schema's author chose.
  return !a.name().empty() && a.name() == b.name() &&
         (a.type() == pb::TYPE_TEXT) == (b.type() == pb::TYPE_TEXT);
}

bool HasEntities(const pb::State& state) { return !EntitiesOf(state).empty(); }

std::vector<pb::ColumnSchema> EntitiesOf(const pb::IdColumn& column, const pb::State& state) {
  std::vector entities{column.entity()};
  // It came after every table with the recorded entity had gone, and none of its kind before that.
  const auto is_successor = [&](const pb::Table& table) {
    const pb::ColumnSchema& entity = table.schema().entity();
    std::uint64_t ended = 0;
    for (const pb::ErasureRecord& dropped : state.dropped_tables()) {
      if (IsSameEntity(dropped.entity(), column.entity()))
        ended = std::max(ended, dropped.dropped_epoch());
    }
    const auto lived_beside = [&](const pb::Table& other) {
      return IsSameEntity(other.schema().entity(), column.entity()) ||
             (IsSameEntity(other.schema().entity(), entity) && other.first_epoch() <= ended);
    };
    return entity.name() == column.entity().name() && ended != 0 &&
           std::ranges::none_of(LiveTables(state), lived_beside);
  };
  for (const pb::Table& table : LiveTables(state)) {
    const pb::ColumnSchema& entity = table.schema().entity();
    if (!entity.name().empty() &&
        (std::ranges::contains(column.tables(), table.schema().name()) || is_successor(table)) &&
        std::ranges::none_of(entities, std::bind_front(IsSameEntity, entity))) {
      entities.push_back(entity);
    }
  }
  return entities;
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
    return Declared(shared, entities);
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
  return ids;
}

}  // namespace shellcube::cluster
