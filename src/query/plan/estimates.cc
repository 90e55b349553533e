#include "query/plan/estimates.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "query/cuboid/building.h"

namespace shellcube::query {
namespace {

constexpr double kMostValues = 0x1p64;   // A value is one word.
constexpr double kMostGroups = 0x1p256;  // Sums and products of a few estimates stay finite.

// If the key is a level, or look-ups of one.
std::optional<int> DimensionOf(const pb::Expr& key, const pb::TableSchema& schema) {
  if (key.op() == pb::Expr::LOOKUP) return DimensionOf(key.args(0), schema);
  for (int at = 0; key.op() == pb::Expr::COLUMN && at < schema.dimensions_size(); ++at) {
    if (std::ranges::contains(schema.dimensions(at).levels(), key.value(), &pb::ColumnSchema::id)) {
      return at;
    }
  }
  return std::nullopt;
}

}  // namespace

double ValuesOf(const pb::Expr& expr, const pb::Layout& layout) {
  if (IsEntity(expr)) return static_cast<double>(layout.planned_rows());
  if (expr.op() == pb::Expr::COLUMN && expr.value() < layout.values_size()) {
    return std::max(1U, layout.values(static_cast<int>(expr.value())));
  }
  if (expr.op() >= pb::Expr::IN_SET && expr.op() <= pb::Expr::LESS_OR_EQUAL) return 2;
  double values = 1;
  for (const pb::Expr& arg : expr.args()) values *= ValuesOf(arg, layout);
  // Rounding and dividing are how analysts make a few bins.
  constexpr double kBins = 100;
  const bool bins = expr.op() == pb::Expr::FLOOR || expr.op() == pb::Expr::CEILING ||
                    expr.op() == pb::Expr::ROUND || expr.op() == pb::Expr::FLOOR_DIVIDE;
  return std::min(values, bins ? kBins : kMostValues);
}

// A level's estimate counts its whole paths, so a dimension's finest key speaks for the others.
double GroupsOf(const pb::Cuboid& cuboid, std::span<const std::uint32_t> keys,
                const TableEstimates& table) {
  double groups = 1;
  std::map<int, double> members;
  for (const std::uint32_t index : keys) {
    const pb::Expr& key = cuboid.keys(static_cast<int>(index));
    const double values = ValuesOf(key, table.layout);
    if (const std::optional<int> dimension = DimensionOf(key, table.schema)) {
      members[*dimension] = std::max(members[*dimension], values);
    } else {
      groups *= values;
    }
  }
  for (const double count : members | std::views::values) groups *= count;
  return std::min(groups, kMostGroups);
}

double GroupsOf(const Lowered& lowered, std::span<const std::uint32_t> keys,
                const TableEstimates& table) {
  WorkVector<std::uint32_t> lowered_keys;
  for (const std::uint32_t index : keys) lowered_keys.push_back(lowered.key_of[index]);
  return GroupsOf(lowered.cuboid, lowered_keys, table);
}

double GroupsOf(const Lowered& lowered, const TableEstimates& table) {
  return std::min(GroupsOf(lowered, lowered.request.sets(0).keys(), table),
                  static_cast<double>(table.layout.planned_rows()));
}

}  // namespace shellcube::query
