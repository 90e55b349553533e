#include "cluster/erasure/marking.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "cluster/erasure/marks.h"
#include "cluster/erasure/releases.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/relayout.h"
#include "cluster/transfer/room.h"
#include "schema/schema.h"

namespace shellcube::cluster {
namespace {

// Past one row in so many, groups would lose most of their minima and maxima, so they are rebuilt.
constexpr std::uint64_t kRowsPerSubtracted = 16;
// That takes about a CPU second. With more facts left, it is done after the commit.
constexpr std::uint64_t kMostRebuiltAtOnce = 1 << 18;

bool HasRoomForCubes(net::Network& network, const Nodes& nodes, const pb::Table& table) {
  Room room = Room::Measure(network, nodes);
  return std::ranges::all_of(table.shards(), [&](const pb::Shard& shard) {
    return shard.key().kind() != pb::SHARD_KIND_CUBE || room.Take(shard);
  });
}

std::vector<pb::Shard> SlicesHolding(const pb::Table& table, const pb::RowDrop& rows) {
  const SliceIds slices = SlicesThatMayHold(table, rows);
  std::vector<pb::Shard> holding;
  std::ranges::copy_if(table.shards(), std::back_inserter(holding), [&](const pb::Shard& shard) {
    return IsFilledSlice(shard) && slices.contains(shard.key().id());
  });
  return holding;
}

// Gives how many rows the marking then covers.
std::uint64_t AddKeyRuns(const Marking& marking, pb::Table& table) {
  const std::uint64_t before = RowsOf(table);
  AppendFiles(table, marking.key_runs);
  return marking.facts + RowsOf(table) - before;
}

// The rows that it leaves out are marked already.
void NarrowTo(const pb::Mark& tally, pb::Mark& mark) {
  *mark.mutable_slices() = tally.slices();
  mark.set_facts(tally.facts());
  if (tally.facts() == 0) return;
  mark.set_first_batch(tally.first_batch());
  mark.set_last_batch(tally.last_batch());
}

Result<Marking::Cubes> CubesWithout(net::Network& network, const Change& change,
                                    const pb::Table& table, const Marking& marking) {
  const Nodes& nodes = change.base()->state.nodes();
  pb::Table marked = table;
  Mark(marked, marking.rows, AddKeyRuns(marking, marked));
  const std::vector<pb::Shard> holding = SlicesHolding(marked, marking.rows);
  const bool is_large = marking.facts > RowsOf(table) / kRowsPerSubtracted;
  bool is_worn = false;
  const auto groups = [&]() -> Result<std::vector<pb::Shard>> {
    if (!is_large || RowsOf(marked) > std::max(marking.facts, kMostRebuiltAtOnce)) {
      const CuboidWork work{.fragments = std::views::iota(0U, table.layout().cube_fragments()) |
                                         std::ranges::to<std::set>(),
                            .slices = holding,
                            .drop = marking.rows,
                            .facts = RowsOf(table) - marking.facts};
      auto left = BuildCuboids(network, change.id(), nodes, table, work);
      is_worn = left && is_large;
      if (left) return std::move(left->shards);
      if (left.error().Is(code::kDiskFull)) return std::unexpected(left.error());
      spdlog::info("can't subtract from the cubes: {}", left.error().cause);
    }
    return Rebuild(network, change.id(), nodes, marked);
  };
  Marking::Cubes cubes{.groups = SC_TRY(groups())};
  cubes.is_worn = is_worn;
  const Removal removal{.rows = marking.rows, .slices = holding, .facts = marking.facts};
  for (const cube::Kind kind : cube::kKinds) {
    cubes.learned.push_back(
        SC_TRY(CuboidsWithout(network, change.id(), nodes, table, kind, removal)));
  }
  return cubes;
}

}  // namespace

void Marking::ApplyTo(pb::State& state, TableId id, Epoch epoch) const {
  pb::Table& table = *FindTable(state, id);
  pb::RowDrop dated = rows;
  for (pb::Mark& mark : *dated.mutable_marks()) {
    mark.set_epoch(std::to_underlying(epoch));
    mark.set_kept_through(LastBatchReleased(state, id, epoch));
  }
  const std::uint64_t marked = AddKeyRuns(*this, table);
  if (!cubes)
    return MarkAndGiveUpCubes(table, dated, is_counted ? std::optional(marked) : std::nullopt);
  Mark(table, dated, marked);
  ReplaceFiles(table, cubes->groups);
  if (cubes->is_worn) AskForNewLayout(table);
  for (const CuboidSet& set : cubes->learned) set.ApplyTo(table);
}

Result<Marking> FindFacts(net::Network& network, const Change& change, const pb::Table& table,
                          const pb::RowDrop& rows) {
  if (IsEmpty(rows) || !table.has_layout()) return Marking();
  const pb::Mark tally = SC_TRY(CountFacts(network, change.id(), change.base()->state.nodes(),
                                           table, SlicesHolding(table, rows), rows));
  Marking marking{.rows = rows, .facts = tally.facts(), .is_counted = true};
  for (pb::Mark& mark : *marking.rows.mutable_marks()) NarrowTo(tally, mark);
  if (marking.facts != 0) return marking;
  // An entity may still have rows behind another mark, or a text id in the dictionary. A batch's
  // mark also tells that its rows were kept in place: see thaw.h.
  const bool has_labels =
      !rows.entities().empty() && table.schema().entity().type() == pb::TYPE_TEXT;
  const bool has_tests = !rows.marks().empty() && !rows.marks(0).tests().empty();
  return has_labels || (HasMarks(table) && !has_tests) ? marking : Marking();
}

Result<std::vector<std::int64_t>> FindStoredValues(net::Network& network, std::uint64_t change,
                                                   const Nodes& nodes, const pb::Table& table,
                                                   const pb::RowDrop& rows, ColumnId column) {
  if (IsEmpty(rows) || !table.has_layout()) return std::vector<std::int64_t>();
  return FindValues(network, change, nodes, table, SlicesHolding(table, rows), rows, column);
}

Result<Marking> FindReplacedFacts(net::Network& network, const Change& change,
                                  const pb::Table& table, std::span<const pb::Shard> batch_runs,
                                  std::span<const std::uint32_t> columns) {
  pb::Mark mark;
  pb::Mark::Keys& keys = *mark.mutable_keys();
  keys.set_batch(static_cast<std::int32_t>(table.batches()));
  for (const std::uint32_t id : columns) {
    keys.add_columns(id);
    const auto column = schema::FindColumn(table.schema(), ColumnId{id});
    if (column && column->type() == pb::TYPE_DOUBLE) keys.add_doubles(id);
  }
  Replaced replaced = SC_TRY(
      FindReplaced(network, change.id(), change.base()->state.nodes(), table, batch_runs, keys));
  if (replaced.tally.facts() == 0) return Marking();
  NarrowTo(replaced.tally, mark);
  keys.set_batch(-keys.batch());
  Marking marking{
      .facts = mark.facts(), .is_counted = true, .key_runs = std::move(replaced.key_runs)};
  *marking.rows.add_marks() = std::move(mark);
  return marking;
}

Result<std::uint64_t> CountMarkedRows(net::Network& network, std::uint64_t change,
                                      const Nodes& nodes, const pb::Table& table) {
  const pb::RowDrop& marks = table.erasing().rows();
  if (IsEmpty(marks)) return 0;
  pb::Table unmarked = table;
  *unmarked.mutable_schema() = StoredSchema(table);
  unmarked.clear_erasing();
  return SC_TRY(CountFacts(network, change, nodes, unmarked, SlicesHolding(table, marks), marks))
      .facts();
}

void RecountFacts(net::Network& network, std::uint64_t change, const Nodes& nodes,
                  pb::Table& table) {
  if (FactsOf(table)) return;
  if (const auto marked = CountMarkedRows(network, change, nodes, table)) {
    table.mutable_erasing()->set_marked_without_cubes(*marked);
  } else {
    spdlog::warn("can't count the facts of {}: {}", table.schema().name(), marked.error().cause);
  }
}

Status AdjustCubes(net::Network& network, const Change& change, const pb::Table& table,
                   Marking& marking) {
  if (IsEmpty(marking.rows) || !HasCubes(table)) return {};
  if (marking.facts == 0) {
    marking.cubes.emplace();
  } else if (HasRoomForCubes(network, change.base()->state.nodes(), table)) {
    auto cubes = CubesWithout(network, change, table, marking);
    if (cubes || !cubes.error().Is(code::kDiskFull)) marking.cubes = SC_TRY(std::move(cubes));
  }
  return {};
}

bool CanExtend(const pb::Table& before, const pb::Table& now) {
  const auto bytes = [](const auto& message) { return message.SerializeAsString(); };
  return HasCubes(now) && HasOnlyGained(before, now) &&
         bytes(before.schema()) == bytes(now.schema()) &&
         std::ranges::equal(before.layout().groups(), now.layout().groups(), {}, bytes, bytes) &&
         std::ranges::equal(before.layout().learned(), now.layout().learned(), {},
                            &pb::LearnedCuboid::id, &pb::LearnedCuboid::id);
}

Result<Marking> Extend(net::Network& network, std::uint64_t change, const Nodes& nodes,
                       const pb::Table& before, const pb::Table& now, Marking marking,
                       const pb::Mark& mark) {
  if (now.batches() == before.batches()) return marking;
  const std::uint64_t counted = RowsOf(before) - marking.facts;
  pb::Mark tally = std::exchange(*marking.rows.mutable_marks(0), mark);
  pb::Table gained = LaterBatches(before, now);
  AddTally(SC_TRY(CountFacts(network, change, nodes, gained, SlicesHolding(gained, marking.rows),
                             marking.rows)),
           tally);
  const SliceIds slices(tally.slices().begin(), tally.slices().end());
  tally.mutable_slices()->Assign(slices.begin(), slices.end());
  NarrowTo(tally, *marking.rows.mutable_marks(0));
  marking.facts = tally.facts();

  // Compaction may have merged those batches' deltas into the files that are being replaced.
  *gained.mutable_erasing()->mutable_rows()->add_marks() = mark;
  Marking::Cubes& cubes = marking.cubes.value();
  pb::Table groups;
  AppendFiles(groups, cubes.groups);
  AppendFiles(groups, SC_TRY(Rebuild(network, change, nodes, gained)));
  cubes.groups.assign(groups.shards().begin(), groups.shards().end());
  for (CuboidSet& set : cubes.learned)
    set.lag = set.lag.value_or(cube::LagFrom(before.batches() + 1, counted));
  return marking;
}

}  // namespace shellcube::cluster
