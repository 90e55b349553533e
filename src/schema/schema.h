// A table's columns: their TOML form, their limits, and look-ups by name and id.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "proto/table.pb.h"

namespace shellcube::schema {

inline constexpr std::size_t kMaxColumns = 1500;  // PostgreSQL allows 1,600.
inline constexpr std::size_t kMaxLevels = 8;      // In one dimension.
inline constexpr std::size_t kMaxGroupDimensions = 4;
inline constexpr std::size_t kMaxNameBytes = 63;  // PostgreSQL cuts longer names.
inline constexpr std::uint32_t kMaxPrecision = 38;

// Parses and validates. Names are folded to lower case, as SQL folds them, but may hold any other
// character, so quote them in SQL. Ids follow Columns' order. `source` names the text in errors.
Result<pb::TableSchema> ParseSchema(std::string_view toml, std::string_view source);

// TOML that parses to the same schema, apart from ids.
std::string PrintSchema(const pb::TableSchema& schema);

Status Validate(const pb::TableSchema& schema);

// Numbers the columns of a new table.
void AssignIds(pb::TableSchema& schema);

enum class Role : std::uint8_t { kEntity, kLevel, kMeasure };

// Points into a schema, and lives as long as it does.
struct ColumnRef {
  const pb::ColumnSchema* column = nullptr;
  Role role = Role::kEntity;
  int dimension = -1;  // Of a level: its dimension's position.
  int position = 0;    // Among its dimension's levels, or among the measures.

  [[nodiscard]] ColumnId id() const { return ColumnId{column->id()}; }
  [[nodiscard]] const std::string& name() const { return column->name(); }
  [[nodiscard]] pb::Type type() const { return column->type(); }
};

// In SQL's order: the entity, each dimension's levels, then the measures. After Alter, ids no
// longer ascend in this order. kBatchColumn is not among them.
std::vector<ColumnRef> Columns(const pb::TableSchema& schema);

// These search every column. On a hot path, index Columns(schema) once.
std::optional<ColumnRef> FindColumn(const pb::TableSchema& schema, std::string_view name);
std::optional<ColumnRef> FindColumn(const pb::TableSchema& schema, ColumnId id);

inline bool IsTimestamp(pb::Type type) {
  return type == pb::TYPE_TIMESTAMP || type == pb::TYPE_TIMESTAMPTZ;
}
// Whether its values name a day.
inline bool IsDated(pb::Type type) { return type == pb::TYPE_DATE || IsTimestamp(type); }

// As PostgreSQL spells it: "text", "numeric(12,2)", "double precision".
std::string SqlTypeName(const pb::ColumnSchema& column);

// The candidate that `name` most likely misspells, if any is close.
std::optional<std::string> NearestName(std::string_view name,
                                       std::span<const std::string> candidates);

// A remedy that offers the nearest name, or `otherwise` if none is close.
std::string Suggest(std::string_view name, std::span<const std::string> candidates,
                    std::string_view otherwise = {});

}  // namespace shellcube::schema
