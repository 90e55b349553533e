#include "schema/schema.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <format>
#include <numeric>

namespace shellcube::schema {
namespace {

using Names = absl::flat_hash_set<std::string>;

// PostgreSQL gives every table these columns, and refuses others of the same names.
constexpr std::string_view kSystemColumns[] = {"tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"};

std::size_t EditDistance(std::string_view a, std::string_view b) {
  std::vector<std::size_t> costs(b.size() + 1);
  std::ranges::iota(costs, 0);
  for (const char letter : a) {
    std::size_t diagonal = costs[0]++;
    for (std::size_t j = 0; j < b.size(); ++j) {
      const std::size_t best =
          std::min({costs[j] + 1, costs[j + 1] + 1, diagonal + (letter == b[j] ? 0 : 1)});
      diagonal = std::exchange(costs[j + 1], best);
    }
  }
  return costs.back();
}

Status CheckName(std::string_view kind, const std::string& name, Names& taken) {
  if (name.empty()) return Fail(code::kInvalid, std::format("a {} has no name", kind));
  if (name.size() > kMaxNameBytes) {
    return Fail(code::kLimit, std::format("the {} name '{}' is too long", kind, name),
                std::format("Use at most {} bytes.", kMaxNameBytes));
  }
  if (std::ranges::any_of(name, [](unsigned char c) { return c < ' '; })) {
    return Fail(code::kInvalid,
                std::format("the {} name '{}' has a control character", kind, name));
  }
  if (!taken.insert(name).second) {
    return Fail(code::kDuplicate, std::format("two {}s are named '{}'", kind, name), "Rename one.");
  }
  return {};
}

Status CheckType(const ColumnRef& ref) {
  const auto refuse = [&](std::string_view role, std::string_view allowed) {
    return Fail(
        code::kInvalid,
        std::format("{} '{}' can't be of type {}", role, ref.name(), SqlTypeName(*ref.column)),
        std::format("Use {}.", allowed));
  };
  const pb::Type type = ref.type();
  if (type == pb::TYPE_INTEGER || type == pb::TYPE_BIGINT) return {};
  switch (ref.role) {
    case Role::kEntity:
      if (type == pb::TYPE_TEXT) return {};
      return refuse("entity", "integer, bigint or text");
    case Role::kLevel:
      if (type == pb::TYPE_TEXT || type == pb::TYPE_DATE || type == pb::TYPE_BOOLEAN) return {};
      return refuse("level", IsTimestamp(type) ? "it as a measure, or a date as the level"
                                               : "text, integer, bigint, date or boolean");
    case Role::kMeasure:
      if (type == pb::TYPE_DOUBLE || IsTimestamp(type)) return {};
      if (type != pb::TYPE_NUMERIC) {
        return refuse("measure",
                      "integer, bigint, numeric(p,s), double precision, timestamp or timestamptz");
      }
      if (const std::uint32_t precision = ref.column->precision();
          precision >= 1 && precision <= kMaxPrecision && ref.column->scale() <= precision) {
        return {};
      }
      return refuse("measure", std::format("a precision of 1 to {}, and a scale no greater than it",
                                           kMaxPrecision));
  }
  return {};
}

Status CheckColumns(const pb::TableSchema& schema) {
  const std::vector<ColumnRef> columns = Columns(schema);
  if (columns.size() > kMaxColumns) {
    return Fail(
        code::kLimit,
        std::format("the table has {} columns, and the limit is {}", columns.size(), kMaxColumns),
        "Split it into two tables.");
  }
  Names names;
  for (const ColumnRef& ref : columns) {
    SC_TRY(CheckName("column", ref.name(), names));
    if (std::ranges::contains(kSystemColumns, ref.name())) {
      return Fail(code::kInvalid, std::format("PostgreSQL reserves the name '{}'", ref.name()),
                  "Rename the column.");
    }
    SC_TRY(CheckType(ref));
  }
  for (const std::string& name : schema.skipped()) {
    if (!names.contains(name)) continue;
    return Fail(code::kDuplicate, std::format("column '{}' is both declared and skipped", name),
                "Remove it from one of the two lists.");
  }
  return {};
}

Status CheckDimensions(const pb::TableSchema& schema) {
  if (schema.dimensions().empty()) {
    return Fail(code::kInvalid, "the table has no dimensions",
                "List at least one under [dimensions].");
  }
  Names names;
  for (const pb::DimensionSchema& dimension : schema.dimensions()) {
    SC_TRY(CheckName("dimension", dimension.name(), names));
    const std::size_t levels = dimension.levels_size();
    if (levels == 0 || levels > kMaxLevels) {
      return Fail(levels == 0 ? code::kInvalid : code::kLimit,
                  std::format("dimension '{}' has {} levels", dimension.name(), levels),
                  std::format("Give it 1 to {}.", kMaxLevels));
    }
  }
  return {};
}

// Each of `listed` must be a dimension that isn't yet in `used`.
Status CheckOverride(const pb::TableSchema& schema, std::string_view key,
                     const google::protobuf::RepeatedPtrField<std::string>& listed, Names& used) {
  std::vector<std::string> known;
  for (const auto& dimension : schema.dimensions()) known.push_back(dimension.name());
  for (const std::string& name : listed) {
    if (!std::ranges::contains(known, name)) {
      return Fail(code::kNotFound,
                  std::format("{} lists '{}', which is not a dimension", key, name),
                  Suggest(name, known));
    }
    if (!used.insert(name).second) {
      return Fail(code::kDuplicate, std::format("{} lists '{}' twice", key, name));
    }
  }
  return {};
}

Status CheckOverrides(const pb::TableSchema& schema) {
  Names fragmented;
  SC_TRY(CheckOverride(schema, "fragment_by", schema.fragment_by(), fragmented));
  Names grouped;
  for (const auto& group : schema.groups()) {
    const std::size_t size = group.dimensions_size();
    if (size == 0 || size > kMaxGroupDimensions) {
      return Fail(code::kLimit, std::format("a group has {} dimensions", size),
                  std::format("Give it 1 to {}.", kMaxGroupDimensions));
    }
    SC_TRY(CheckOverride(schema, "groups", group.dimensions(), grouped));
  }
  return {};
}

template <class Key, class Projection>
std::optional<ColumnRef> FindBy(const pb::TableSchema& schema, Key key, Projection projection) {
  const std::vector<ColumnRef> columns = Columns(schema);
  const auto found = std::ranges::find(columns, key, projection);
  return found == columns.end() ? std::nullopt : std::optional(*found);
}

}  // namespace

Status Validate(const pb::TableSchema& schema) {
  Names tables;
  SC_TRY(CheckName("table", schema.name(), tables));
  // PostgreSQL looks in its own catalog first, so a query could read another table of that name.
  if (schema.name().starts_with("pg_")) {
    return Fail(code::kInvalid, "PostgreSQL reserves table names that begin with 'pg_'",
                "Choose another name.");
  }
  SC_TRY(CheckDimensions(schema));
  SC_TRY(CheckColumns(schema));
  return CheckOverrides(schema);
}

void AssignIds(pb::TableSchema& schema) {
  std::uint32_t next = std::to_underlying(kFirstUserColumn);
  const auto assign = [&](pb::ColumnSchema& column) { column.set_id(next++); };
  if (schema.has_entity()) schema.mutable_entity()->set_id(std::to_underlying(kEntityColumn));
  for (pb::DimensionSchema& dimension : *schema.mutable_dimensions()) {
    std::ranges::for_each(*dimension.mutable_levels(), assign);
  }
  std::ranges::for_each(*schema.mutable_measures(), assign);
}

std::vector<ColumnRef> Columns(const pb::TableSchema& schema) {
  std::vector<ColumnRef> columns;
  if (schema.has_entity()) columns.push_back({.column = &schema.entity(), .role = Role::kEntity});
  for (int d = 0; d < schema.dimensions_size(); ++d) {
    for (int i = 0; i < schema.dimensions(d).levels_size(); ++i) {
      columns.push_back({.column = &schema.dimensions(d).levels(i),
                         .role = Role::kLevel,
                         .dimension = d,
                         .position = i});
    }
  }
  for (int i = 0; i < schema.measures_size(); ++i) {
    columns.push_back({.column = &schema.measures(i), .role = Role::kMeasure, .position = i});
  }
  return columns;
}

std::optional<ColumnRef> FindColumn(const pb::TableSchema& schema, std::string_view name) {
  return FindBy(schema, name, &ColumnRef::name);
}

std::optional<ColumnRef> FindColumn(const pb::TableSchema& schema, ColumnId id) {
  return FindBy(schema, id, &ColumnRef::id);
}

std::string SqlTypeName(const pb::ColumnSchema& column) {
  switch (column.type()) {
    case pb::TYPE_TEXT:
      return "text";
    case pb::TYPE_INTEGER:
      return "integer";
    case pb::TYPE_BIGINT:
      return "bigint";
    case pb::TYPE_DATE:
      return "date";
    case pb::TYPE_BOOLEAN:
      return "boolean";
    case pb::TYPE_NUMERIC:
      return std::format("numeric({},{})", column.precision(), column.scale());
    case pb::TYPE_DOUBLE:
      return "double precision";
    case pb::TYPE_TIMESTAMP:
      return "timestamp without time zone";
    case pb::TYPE_TIMESTAMPTZ:
      return "timestamp with time zone";
    default:
      return "unknown";
  }
}

std::optional<std::string> NearestName(std::string_view name,
                                       std::span<const std::string> candidates) {
  std::optional<std::string> nearest;
  std::size_t least = std::max<std::size_t>(2, name.size() / 3) + 1;
  for (const std::string& candidate : candidates) {
    if (const std::size_t distance = EditDistance(name, candidate); distance < least) {
      least = distance;
      nearest = candidate;
    }
  }
  return nearest;
}

std::string Suggest(std::string_view name, std::span<const std::string> candidates,
                    std::string_view otherwise) {
  const std::optional<std::string> nearest = NearestName(name, candidates);
  return nearest ? std::format("Did you mean '{}'?", *nearest) : std::string(otherwise);
}

}  // namespace shellcube::schema
