#include "cube/constancy.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "query/merge/grouping.h"

namespace shellcube::cube {
namespace {

// Whether the rows of each group agree.
bool Agree(const query::Grouping& groups, const auto& value_of) {
  return std::ranges::all_of(std::views::iota(0UZ, groups.ids.size()), [&](std::size_t row) {
    return value_of(row) == value_of(groups.firsts[groups.ids[row]]);
  });
}

query::Grouping ByValue(const Column& column) {
  return query::GroupRows(std::array{&column}, column.size());
}

}  // namespace

Constancy::Constancy(const fragment::Facts& sample, const pb::Layout& layout) {
  Column ids;
  for (const std::int64_t entity : sample.entities) ids.push_back(entity);
  const query::Grouping entities = ByValue(ids);
  for (const fragment::DimensionFacts& dimension : sample.dimensions) {
    bool is_constant = true;
    for (std::size_t depth = 0; depth < dimension.levels.size(); ++depth) {
      const std::uint32_t level = std::to_underlying(dimension.levels[depth]);
      const Column& labels = dimension.paths[depth];
      const bool varies = std::ranges::contains(layout.varying(), level);
      is_constant = is_constant && !varies && Agree(entities, [&](std::size_t row) {
                      return labels[dimension.members[row]];
                    });
      if (is_constant) constant_.insert(level);
      for (std::size_t finer = depth + 1; !varies && finer < dimension.levels.size(); ++finer) {
        if (Agree(ByValue(dimension.paths[finer]), [&](std::size_t row) { return labels[row]; })) {
          following_.emplace(level, std::to_underlying(dimension.levels[finer]));
        }
      }
    }
  }
}

}  // namespace shellcube::cube
