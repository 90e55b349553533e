#include "cluster/erasure/dropped_columns.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/random_id.h"
#include "cluster/erasure/marks.h"
#include "cluster/erasure/releases.h"
#include "cluster/placement/placement.h"
#include "cluster/rights/shared_views.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/cuboid_upkeep.h"
#include "cluster/transfer/relayout.h"
#include "cube/learned.h"
#include "cube/state_id.h"
#include "schema/alteration.h"
#include "schema/column_changes.h"

namespace shellcube::cluster {
namespace {

using google::protobuf::erase_if;

void RenameDimensions(const pb::TableSchema& before, const pb::TableSchema& after,
                      pb::Layout& layout) {
  const auto rename = [&](std::string& name) {
    name = schema::DimensionAfter(before, name, after);
  };
  std::ranges::for_each(*layout.mutable_fragment_by(), rename);
  google::protobuf::erase(*layout.mutable_fragment_by(), "");
  for (pb::CubeGroup& group : *layout.mutable_groups())
    std::ranges::for_each(*group.mutable_dimensions(), rename);
}

void ForgetGroups(const pb::State& state, pb::Table& table) {
  table.mutable_layout()->clear_groups();
  table.mutable_layout()->clear_cube_fragments();
  PlaceCubeFragments(state, table);
  // Without cubes, it may count many rows that are no facts.
  if (!HasCubes(table)) table.mutable_layout()->clear_planned_rows();
  AskForNewLayout(table);
}

Status MergeLearnedAgain(net::Network& network, std::uint64_t change, const Nodes& nodes,
                         pb::Table& table) {
  BuiltCuboids all;
  for (const cube::Kind kind : cube::kKinds) {
    const CuboidWork work{.fragments = cube::LearnedFragments(table.layout(), kind),
                          .facts = FactsCounted(table, kind)};
    if (work.facts == 0) continue;
    BuiltCuboids merged = SC_TRY(BuildCuboids(network, change, nodes, table, work));
    ReplaceFiles(table, merged.shards);
    all.sizes.merge(merged.sizes);
  }
  auto& learned = *table.mutable_layout()->mutable_learned();
  erase_if(learned, [&](const auto& cuboid) { return all.sizes[cuboid.id()].cells() == 0; });
  for (pb::LearnedCuboid& cuboid : learned) cuboid.MergeFrom(all.sizes[cuboid.id()]);
  return {};
}

void StampNewColumns(const pb::TableSchema& old, pb::TableSchema& schema) {
  for (const schema::ColumnRef& column : schema::Columns(schema)) {
    if (!schema::FindColumn(old, column.id()))
      const_cast<pb::ColumnSchema*>(column.column)->set_stamp(RandomId());
  }
}

// A statement may then read another column by the same name, or divide and round otherwise.
bool RenamesOrWidens(const pb::TableSchema& old, const pb::TableSchema& schema) {
  return std::ranges::any_of(schema::Columns(old), [&](const schema::ColumnRef& before) {
    const auto after = schema::FindColumn(schema, before.id());
    return after && (after->name() != before.name() || after->type() != before.type());
  });
}

}  // namespace

bool SetSchema(pb::State& state, TableId id, pb::TableSchema schema, Epoch epoch) {
  StampNewColumns(FindTable(state, id)->schema(), schema);
  bool has_dropped = false;
  for (pb::Table& table : *state.mutable_tables()) {
    if (TableId{table.id()} != id && TableId{table.origin()} != id) continue;
    if (table.origin() == 0) BindSharedViews(state, table);
    const pb::TableSchema old = std::exchange(*table.mutable_schema(), schema);
    if (table.origin() == 0) BindSharedViews(state, table);
    if (table.has_layout()) RenameDimensions(old, schema, *table.mutable_layout());
    if (RenamesOrWidens(old, schema)) NoteDrop(state, table, Epoch{state.epoch()});
    if (schema::DroppedColumns(old).size() == schema::DroppedColumns(schema).size()) continue;
    has_dropped = true;
    NoteDrop(state, table, epoch);
    if (!table.has_layout()) continue;
    if (table.origin() != 0) ForgetLearned(table);
    ForgetGroups(state, table);
    AwaitPurgeOfColumns(table);
  }
  return has_dropped;
}

void PurgeLearned(net::Network& network, std::uint64_t change, const pb::State& state,
                  pb::Table& table) {
  if (table.layout().learned().empty()) return;
  const auto is_dropped = std::bind_front(schema::IsDropped, std::cref(table.schema()));
  auto& learned = *table.mutable_layout()->mutable_learned();
  erase_if(learned, [&](const auto& one) { return std::ranges::any_of(one.levels(), is_dropped); });
  for (pb::LearnedCuboid& cuboid : learned) {
    erase_if(*cuboid.mutable_states(),
             [&](std::uint32_t code) { return is_dropped(cube::StateOf(code).column); });
  }
  if (const Status merged = MergeLearnedAgain(network, change, state.nodes(), table); !merged) {
    spdlog::warn("giving up the learned cuboids, since {}", merged.error().cause);
    ForgetLearned(table);
  }
  pb::Layout& layout = *table.mutable_layout();
  for (const cube::Kind kind : cube::kKinds) cube::SetLag(layout, kind, cube::LagOf(layout, kind));
  PlaceCubeFragments(state, table);
}

}  // namespace shellcube::cluster
