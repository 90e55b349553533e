#include "cube/layout.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <optional>

#include "cube/fragmentation.h"
#include "cube/sample.h"

namespace shellcube::cube {
namespace {

using Dimensions = std::vector<std::size_t>;

// Of the facts' bytes, for the finest cuboids. The rest of the quarter is for the coarser ones, and
// for deltas that await compaction.
constexpr double kFinestShare = 0.15;
// Even the smallest table gets a few mini-cubes.
constexpr double kMinCells = 512;
constexpr double kMinGroupCells = 64;
// Every builder sends each cell that its rows touch, so more would slow loads at any size.
constexpr double kMaxCells = 1'500'000;
// For the fragmentation dimensions together, which most dashboards ask about.
constexpr double kCoreShare = 0.1;
constexpr std::size_t kGroupDimensions = 3;
constexpr double kMinCorrelation = 0.05;
constexpr double kCellsPerFragment = 25'000;

struct Group {
  std::vector<Prefix> axes;
  std::vector<Prefix> split;
  double cells = 0;
};

class Planner {
 public:
  Planner(const Sample& sample, Dimensions fragment_by, double budget_cells)
      : sample_(&sample),
        fragment_by_(std::move(fragment_by)),
        cells_left_(budget_cells),
        is_placed_(sample.dimensions()) {
    for (std::size_t i = 0; i < sample.dimensions(); ++i) interest_left_ += Interest(sample, i);
  }

  void AddCore() {
    if (fragment_by_.size() > 1) {
      Add(FitByCutting(fragment_by_, std::max(kMinGroupCells, kCoreShare * cells_left_)));
    }
  }

  // The user's group is always made, if need be with only its first levels.
  void AddChosen(const Dimensions& dimensions) {
    Add(FitByCutting(dimensions, Allowance(dimensions)));
    Place(dimensions);
  }

  // Groups each remaining dimension with those that it is most correlated with.
  void AddTheRest() {
    for (const std::size_t dimension : Unplaced([&](auto i) { return Interest(*sample_, i); })) {
      if (is_placed_[dimension]) continue;
      if (cells_left_ < 1) return;
      Dimensions members = {dimension};
      Group group = FitByCutting(members, Allowance(members));
      Grow(members, group);
      if (group.cells <= Allowance(members)) Add(std::move(group));
      Place(members);
    }
  }

  std::vector<Group> Finish() && { return std::move(groups_); }

 private:
  template <class Score>
  [[nodiscard]] Dimensions Unplaced(Score score) const {
    std::vector<std::pair<double, std::size_t>> scored;
    for (std::size_t i = 0; i < is_placed_.size(); ++i) {
      if (!is_placed_[i]) scored.emplace_back(-score(i), i);
    }
    std::ranges::sort(scored);
    Dimensions sorted;
    for (const auto& [unused, dimension] : scored) sorted.push_back(dimension);
    return sorted;
  }

  [[nodiscard]] double Allowance(const Dimensions& dimensions) const {
    double interest = 0;
    for (const std::size_t dimension : dimensions) interest += Interest(*sample_, dimension);
    return std::max(kMinGroupCells, cells_left_ * interest / std::max(interest, interest_left_));
  }

  void Place(const Dimensions& dimensions) {
    for (const std::size_t dimension : dimensions) {
      if (!is_placed_[dimension]) interest_left_ -= Interest(*sample_, dimension);
      is_placed_[dimension] = true;
    }
  }

  void Add(Group group) {
    cells_left_ -= group.cells;
    groups_.push_back(std::move(group));
  }

  [[nodiscard]] std::vector<Prefix> Whole(const Dimensions& dimensions) const {
    std::vector<Prefix> axes;
    for (const std::size_t i : dimensions) axes.push_back({i, sample_->levels(i)});
    return axes;
  }

  // Adds as much of the split as fits.
  [[nodiscard]] Group Split(std::vector<Prefix> axes, double allowance) const {
    Group group{.axes = axes, .cells = sample_->Cells(axes)};
    for (const std::size_t dimension : fragment_by_) {
      if (group.cells > allowance) break;
      if (std::ranges::contains(group.axes, dimension, &Prefix::dimension)) continue;
      axes.push_back({.dimension = dimension, .depth = 1});
      const double cells = sample_->Cells(axes);
      if (cells > allowance) break;
      group.split.push_back(axes.back());
      group.cells = cells;
    }
    return group;
  }

  // Drops the levels with the most members until the group fits, or has only first levels.
  [[nodiscard]] Group FitByCutting(const Dimensions& dimensions, double allowance) const {
    std::vector<Prefix> axes = Whole(dimensions);
    while (true) {
      Group group = Split(axes, allowance);
      Prefix& finest = *std::ranges::max_element(
          axes, {}, [&](Prefix axis) { return axis.depth > 1 ? sample_->Members(axis) : 0; });
      if (group.cells <= allowance || finest.depth == 1) return group;
      --finest.depth;
    }
  }

  // A dimension joins if the group then fits with all its levels and still has a split.
  void Grow(Dimensions& members, Group& group) const {
    constexpr std::size_t kTries = 4;
    const std::size_t first = members[0];
    if (group.axes[0].depth < sample_->levels(first) || group.split.empty()) return;
    std::size_t tries = 0;
    for (const std::size_t other :
         Unplaced([&](auto i) { return sample_->Correlation(first, i); })) {
      if (other == first) continue;
      if (members.size() == kGroupDimensions || tries++ == kTries ||
          sample_->Correlation(first, other) < kMinCorrelation) {
        return;
      }
      members.push_back(other);
      Group grown = Split(Whole(members), Allowance(members));
      if (grown.split.empty()) {
        members.pop_back();
      } else {
        group = std::move(grown);
      }
    }
  }

  const Sample* sample_;
  Dimensions fragment_by_;
  double cells_left_;
  double interest_left_ = 0;
  std::vector<bool> is_placed_;
  std::vector<Group> groups_;
};

std::uint32_t Count(double estimate) {
  return static_cast<std::uint32_t>(std::min(std::ceil(estimate), 4e9));
}

pb::CubeGroup Describe(const pb::TableSchema& schema, const Sample& sample, const Group& group) {
  pb::CubeGroup out;
  for (const Prefix prefix : group.axes) {
    const pb::DimensionSchema& dimension = schema.dimensions(static_cast<int>(prefix.dimension));
    out.add_dimensions(dimension.name());
    pb::CubeAxis& axis = *out.add_axes();
    for (std::size_t depth = 1; depth <= prefix.depth; ++depth) {
      axis.add_columns(dimension.levels(static_cast<int>(depth - 1)).id());
      axis.add_members(Count(sample.Members({.dimension = prefix.dimension, .depth = depth})));
    }
  }
  for (const Prefix prefix : group.split) {
    out.add_split_columns(schema.dimensions(static_cast<int>(prefix.dimension)).levels(0).id());
  }
  out.set_split_members(Count(sample.Cells(group.split)));
  out.set_cells(Count(group.cells));
  return out;
}

// Each group, the largest first, goes to the fragment with the fewest cells.
void AssignFragments(pb::Layout& layout) {
  constexpr std::size_t kMaxFragments = 32;
  std::vector<pb::CubeGroup*> groups(layout.mutable_groups()->pointer_begin(),
                                     layout.mutable_groups()->pointer_end());
  std::ranges::stable_sort(groups, std::greater(), &pb::CubeGroup::cells);
  double total = 0;
  for (const pb::CubeGroup* group : groups) total += static_cast<double>(group->cells());
  std::vector<std::uint64_t> cells(
      std::min({groups.size(), kMaxFragments, std::size_t{Count(total / kCellsPerFragment)}}));
  for (pb::CubeGroup* group : groups) {
    const auto emptiest = std::ranges::min_element(cells);
    *emptiest += group->cells();
    group->set_fragment(static_cast<std::uint32_t>(emptiest - cells.begin()));
  }
  layout.set_cube_fragments(static_cast<std::uint32_t>(cells.size()));
}

fragment::Facts Thinned(const fragment::Facts& facts) {
  std::vector<std::uint32_t> rows(std::min(facts.rows, kLayoutSampleRows));
  for (std::size_t i = 0; i < rows.size(); ++i) {
    rows[i] = static_cast<std::uint32_t>(i * facts.rows / rows.size());
  }
  return fragment::Take(facts, rows);
}

}  // namespace

pb::Layout ChooseLayout(const pb::TableSchema& schema, const fragment::Facts& sample,
                        std::uint64_t expected_rows) {
  pb::Layout layout;
  if (sample.rows == 0) {
    *layout.mutable_fragment_by() = schema.fragment_by();
    return layout;
  }
  layout.set_planned_rows(std::max<std::uint64_t>(expected_rows, sample.rows));
  const fragment::Facts facts = Thinned(sample);
  const Sample seen(facts, layout.planned_rows());
  const Dimensions fragment_by = ChooseFragmentation(schema, seen);
  for (const std::size_t dimension : fragment_by) {
    layout.add_fragment_by(schema.dimensions(static_cast<int>(dimension)).name());
  }

  const double bytes =
      kFinestShare * seen.BytesPerFact() * static_cast<double>(layout.planned_rows());
  Planner planner(seen, fragment_by, std::clamp(bytes / seen.BytesPerCell(), kMinCells, kMaxCells));
  for (const pb::TableSchema::Group& group : schema.groups()) {
    const Dimensions dimensions = PositionsOf(schema, group.dimensions());
    if (!dimensions.empty()) planner.AddChosen(dimensions);
  }
  planner.AddCore();
  planner.AddTheRest();
  for (const Group& group : std::move(planner).Finish()) {
    *layout.add_groups() = Describe(schema, seen, group);
  }
  AssignFragments(layout);
  return layout;
}

}  // namespace shellcube::cube
