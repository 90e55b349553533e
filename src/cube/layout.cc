#include "cube/layout.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "cube/fragmentation.h"
#include "cube/groups.h"
#include "cube/sample.h"

namespace shellcube::cube {
namespace {

using Dimensions = std::vector<std::size_t>;

// Of the facts' bytes, for the finest cuboids. The rest of the quarter is for the coarser ones, and
// for deltas that await compaction.
constexpr double kFinestShare = 0.15;
// Even the smallest table gets a few mini-cubes.
constexpr double kMinCells = 512;
// Every builder sends each cell that its rows touch, so more would slow loads at any size.
constexpr double kMaxCells = 1'000'000;
constexpr double kCellsPerFragment = 20'000;
// One core merges a fragment's pieces from every node, and a larger table has more nodes.
constexpr double kRowsPerFragment = 25e6;

Dimensions PositionsOf(const pb::TableSchema& schema,
                       const google::protobuf::RepeatedPtrField<std::string>& names) {
  Dimensions positions;
  for (const std::string& name : names) {
    const auto found = std::ranges::find(schema.dimensions(), name, &pb::DimensionSchema::name);
    SC_CHECK(found != schema.dimensions().end());
    positions.push_back(static_cast<std::size_t>(found - schema.dimensions().begin()));
  }
  return positions;
}

std::uint32_t Count(double estimate) {
  return static_cast<std::uint32_t>(std::min(std::ceil(estimate), 4e9));
}

// The first levels of fragmentation dimensions make the split, unless the group has nothing else.
pb::CubeGroup Describe(const pb::TableSchema& schema, const Sample& sample,
                       const Dimensions& fragment_by, const Combination& group) {
  const auto splits = [&](Prefix prefix) {
    return prefix.depth == 1 && std::ranges::contains(fragment_by, prefix.dimension);
  };
  const bool has_split = !std::ranges::all_of(group, splits);
  pb::CubeGroup out;
  Combination split;
  for (const Prefix prefix : group) {
    const pb::DimensionSchema& dimension = schema.dimensions(static_cast<int>(prefix.dimension));
    if (has_split && splits(prefix)) {
      out.add_split_columns(dimension.levels(0).id());
      split.push_back(prefix);
      continue;
    }
    out.add_dimensions(dimension.name());
    pb::CubeAxis& axis = *out.add_axes();
    for (std::size_t depth = 1; depth <= prefix.depth; ++depth) {
      axis.add_columns(dimension.levels(static_cast<int>(depth - 1)).id());
      axis.add_members(Count(sample.Members({.dimension = prefix.dimension, .depth = depth})));
    }
  }
  out.set_split_members(Count(sample.MaxCells(split)));
  out.set_cells(Count(sample.Cells(group)));
  return out;
}

// Each group, the largest first, goes to the fragment with the fewest cells.
void AssignFragments(pb::Layout& layout) {
  // More would spread reads over more nodes, but each is another file in every batch.
  constexpr std::size_t kMaxFragments = 32;
  std::vector<pb::CubeGroup*> groups(layout.mutable_groups()->pointer_begin(),
                                     layout.mutable_groups()->pointer_end());
  std::ranges::stable_sort(groups, std::greater(), &pb::CubeGroup::cells);
  double total = 0;
  for (const pb::CubeGroup* group : groups) total += static_cast<double>(group->cells());
  const std::size_t wanted = Count(std::max(
      total / kCellsPerFragment, static_cast<double>(layout.planned_rows()) / kRowsPerFragment));
  std::vector<std::uint64_t> cells(std::min({groups.size(), kMaxFragments, wanted}));
  for (pb::CubeGroup* group : groups) {
    const auto emptiest = std::ranges::min_element(cells);
    *emptiest += group->cells();
    group->set_fragment(static_cast<std::uint32_t>(emptiest - cells.begin()));
  }
  layout.set_cube_fragments(static_cast<std::uint32_t>(cells.size()));
}

void NoteValues(const fragment::Facts& facts, const Sample& sample, pb::Layout& layout) {
  const auto note = [&](ColumnId column, double values) {
    const auto id = static_cast<int>(column);
    while (layout.values_size() <= id) layout.add_values(0);
    layout.set_values(id, Count(values));
  };
  for (std::size_t i = 0; i < facts.dimensions.size(); ++i) {
    for (std::size_t depth = 0; const ColumnId level : facts.dimensions[i].levels) {
      note(level, sample.Members({.dimension = i, .depth = ++depth}));
    }
  }
  for (std::size_t i = 0; i < facts.measures.size(); ++i) {
    note(facts.measures[i].id, sample.Values(i));
  }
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
  const double bytes =
      kFinestShare * seen.BytesPerFact() * static_cast<double>(layout.planned_rows());
  GroupRequest request{
      .interest = Interest(schema, seen),
      .fragment_by = schema.fragment_by().empty() ? ChooseFragmentation(schema, seen)
                                                  : PositionsOf(schema, schema.fragment_by()),
      .budget_cells = std::clamp(bytes / seen.BytesPerCell(), kMinCells, kMaxCells)};
  for (const pb::TableSchema::Group& group : schema.groups()) {
    request.required.push_back(PositionsOf(schema, group.dimensions()));
  }

  for (const std::size_t dimension : request.fragment_by) {
    layout.add_fragment_by(schema.dimensions(static_cast<int>(dimension)).name());
  }
  for (const Combination& group : ChooseGroups(seen, request)) {
    *layout.add_groups() = Describe(schema, seen, request.fragment_by, group);
  }
  AssignFragments(layout);
  NoteValues(facts, seen, layout);
  return layout;
}

}  // namespace shellcube::cube
