#include "query/scan/group/path_key.h"

#include <algorithm>
#include <ranges>

#include "query/cuboid/building.h"

namespace shellcube::query::scan {

std::optional<PathKey> PathKey::Among(std::span<const pb::Expr* const> keys, const pb::Expr& key,
                                      const Source& source) {
  if (key.op() != pb::Expr::COLUMN || keys.size() < 2 || source.is_of_entities) return std::nullopt;
  const fragment::Run* run = source.entities.slice.parts().front().run.get();
  const auto id = static_cast<ColumnId>(key.value());
  const pb::RunDimension* dimension = run != nullptr ? run->DimensionOf(id) : nullptr;
  if (dimension == nullptr) return std::nullopt;
  PathKey path;
  for (const auto& level : dimension->levels() | std::views::take(fragment::kMostPathLevels)) {
    const auto is_it = [&](const pb::Expr* other) {
      return other->op() == pb::Expr::COLUMN && other->value() == level.column();
    };
    if (std::ranges::none_of(keys, is_it)) break;
    path.levels_.push_back(ColumnId{level.column()});
  }
  if (path.levels_.size() < 2 || !std::ranges::contains(path.levels_, id)) return std::nullopt;
  path.codebook_ = run->codebook();
  path.expr_ = Node(pb::Expr::COLUMN, false);
  path.expr_.set_value(std::to_underlying(fragment::PathOf(path.levels_.back())));
  return path;
}

bool PathKey::Suits(Source& source) const {
  // Nobody has waited for its column to be read from a disk.
  if (source.entities.has_parts != nullptr) return false;
  // A table's runs may be from before and after a level was added or dropped.
  const auto has_the_levels = [this](const Slice::Part& part) {
    const pb::RunDimension* dimension = part.run ? part.run->DimensionOf(levels_.back()) : nullptr;
    return dimension != nullptr && part.run->codebook() == codebook_ &&
           std::ranges::equal(dimension->levels() | std::views::take(levels_.size()), levels_, {},
                              [](const pb::RunLevel& level) { return ColumnId{level.column()}; });
  };
  return std::ranges::all_of(source.entities.slice.parts(), has_the_levels) &&
         std::ranges::all_of(source.Find(expr_)->parts, [](const SliceColumn::InPart& part) {
           return !part.is_viewed || part.level;
         });
}

Column PathKey::LabelsOf(ColumnId level, const Column& paths) const {
  const std::size_t depth = std::ranges::find(levels_, level) - levels_.begin();
  const fragment::Labels labels = codebook_->Of(level).labels();
  Column column;
  column.resize(paths.size());
  for (std::size_t row = 0; row < paths.size(); ++row) {
    // Only a group that has no rows has no path.
    const std::uint32_t code =
        paths.nulls[row] != 0 ? 0 : fragment::CodeInPath(paths.values[row], depth);
    column.values[row] = labels.values[code];
    column.nulls[row] = code == 0 ? 1 : 0;
  }
  return column;
}

}  // namespace shellcube::query::scan
