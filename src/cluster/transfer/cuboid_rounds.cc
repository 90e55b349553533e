#include "cluster/transfer/cuboid_rounds.h"

#include <absl/functional/function_ref.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

#include "cluster/erasure/marks.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/relayout.h"
#include "cluster/transfer/room.h"
#include "cube/learned.h"

namespace shellcube::cluster {
namespace {

using google::protobuf::erase_if;

Result<const pb::Table*> TableIn(const pb::State& state, TableId id) {
  if (const pb::Table* table = TableForCuboids(state, id)) return table;
  return Fail(code::kConflict, "facts were removed while the table's cuboids were being built");
}

// A load or an erasure keeps up just the cuboids that the table had when it began, so none may be
// under way.
Result<SnapshotPtr> CommitEdit(Change& change, TableId id,
                               absl::FunctionRef<void(pb::Table&)> edit) {
  return change.CommitLocked(pb::TABLE_LOCK_APPEND, [&](pb::State& state) -> Result<Effect> {
    pb::Table* table = FindTable(state, id);
    if (table == nullptr || !HasCubes(*table)) return Effect::kNone;
    edit(*table);
    PlaceCubeFragments(state, *table);
    return Effect::kNewLayout;
  });
}

Result<pb::Layout> LayoutIn(const SnapshotPtr& version, TableId id) {
  return SC_TRY(TableIn(version->state, id))->layout();
}

void ErasePending(pb::Table& table) {
  erase_if(*table.mutable_layout()->mutable_learned(), std::mem_fn(&pb::LearnedCuboid::is_pending));
}

std::set<std::uint32_t> PendingFragments(const pb::Layout& layout) {
  std::set<std::uint32_t> fragments;
  for (const pb::LearnedCuboid& cuboid : layout.learned()) {
    if (cuboid.is_pending()) fragments.insert(cuboid.fragment());
  }
  return fragments;
}

// Cuboids must never take the room that the next batch needs.
Status CheckRoom(net::Network& network, const pb::State& state, const pb::Table& planned) {
  constexpr std::uint64_t kTimesTheirBytes = 4;  // For pieces, old files, and some to spare.
  const std::set<std::uint32_t> fragments = PendingFragments(planned.layout());
  std::map<std::uint32_t, std::uint64_t> bytes;
  for (const auto& cuboid : planned.layout().learned()) bytes[cuboid.fragment()] += cuboid.bytes();
  Room room = Room::Measure(network, state.nodes());
  for (pb::Shard shard : planned.shards()) {
    if (!cube::IsLearned(shard.key()) || !fragments.contains(shard.key().id())) continue;
    shard.clear_files();
    shard.add_files()->set_bytes(kTimesTheirBytes * bytes[shard.key().id()]);
    if (!room.Take(shard)) {
      return Fail(code::kDiskFull, "the disks are too full for new cuboids",
                  "Free some space, or add nodes.");
    }
  }
  return {};
}

// A file for each fragment, with only its pending cuboids.
Result<BuiltCuboids> BuildPending(net::Network& network, const Change& change, const Nodes& nodes,
                                  pb::Table table, const Round& round) {
  const auto& learned = table.layout().learned();
  const CuboidWork work{
      .fragments = PendingFragments(table.layout()),
      .slices = {table.shards().begin(), table.shards().end()},
      .first_cuboid = std::ranges::find_if(learned, &pb::LearnedCuboid::is_pending)->id(),
      .facts = RowsOf(table),
      .may_retry = round.may_retry};
  for (pb::Shard& shard : *table.mutable_shards()) shard.clear_files();
  return BuildCuboids(network, change.id(), nodes, table, work);
}

// Facts come only in batches, so the count shows any removal.
bool HasOnlyGained(const pb::Table& before, const pb::Table& after) {
  std::uint64_t rows = RowsOf(before);
  for (const pb::Batch& batch : after.batch_log()) {
    if (batch.number() > before.batches()) rows += batch.rows();
  }
  return rows == RowsOf(after);
}

RoundOutcome RecordBuilt(const BuiltCuboids& built, pb::Table& table) {
  RoundOutcome outcome;
  pb::Layout& layout = *table.mutable_layout();
  for (pb::LearnedCuboid& cuboid : *layout.mutable_learned()) {
    const auto size = built.sizes.find(cuboid.id());
    if (size == built.sizes.end()) continue;
    if (size->second.cells() == 0) {
      cube::NoteOversized(cuboid.levels(), layout);
      ++outcome.given_up;
    } else {
      cuboid.MergeFrom(size->second);
      cuboid.set_is_pending(false);
      outcome.fragments.insert(cuboid.fragment());
      ++outcome.built;
    }
  }
  std::vector<pb::Shard> filled;
  std::ranges::copy_if(built.shards, std::back_inserter(filled), [&](const pb::Shard& shard) {
    return outcome.fragments.contains(shard.key().id());
  });
  AppendFiles(table, filled);
  return outcome;
}

// Puts each merged file in place of those that `before` had. Returns the fragments that compaction
// has got to first.
std::set<std::uint32_t> RecordMerged(const pb::Table& before, const BuiltCuboids& merged,
                                     pb::Table& table) {
  std::map<std::uint32_t, const pb::Shard*> outputs;
  for (const pb::Shard& output : merged.shards) outputs[output.key().id()] = &output;
  std::set<std::uint32_t> overtaken;
  for (pb::Shard& shard : *table.mutable_shards()) {
    const std::uint32_t id = shard.key().id();
    if (!cube::IsLearned(shard.key()) || !outputs.contains(id)) continue;
    const pb::Shard& input = *FindShard(before, pb::SHARD_KIND_CUBE, id);
    if (ReplaceMerged(shard, input, *outputs[id])) continue;
    overtaken.insert(id);
    outputs.erase(id);
  }
  auto& learned = *table.mutable_layout()->mutable_learned();
  for (pb::LearnedCuboid& cuboid : std::exchange(learned, {})) {
    if (outputs.contains(cuboid.fragment())) {
      const auto size = merged.sizes.find(cuboid.id());
      if (size == merged.sizes.end() || size->second.cells() == 0) continue;
      cuboid.MergeFrom(size->second);
    }
    learned.Add(std::move(cuboid));
  }
  return overtaken;
}

}  // namespace

const pb::Table* TableForCuboids(const pb::State& state, TableId id) {
  const auto found = std::ranges::find(state.tables(), std::to_underlying(id), &pb::Table::id);
  if (found == state.tables().end() || !HasCubes(*found) || RowsOf(*found) == 0) return nullptr;
  return &*found;
}

Result<RoundOutcome> BuildRound(net::Network& network, Change& change, TableId id,
                                const Round& round) {
  const auto declare = [&](pb::Table& table) {
    ErasePending(table);
    pb::Layout& layout = *table.mutable_layout();
    const int ready = layout.learned_size();
    cube::AddCuboids(round.cuboids, round.fragments, layout, round.spread);
    for (auto& added : *layout.mutable_learned() | std::views::drop(ready))
      added.set_is_pending(true);
  };
  const pb::State& base = change.base()->state;
  pb::Table planned = *SC_TRY(TableIn(base, id));
  declare(planned);
  PlaceCubeFragments(base, planned);
  SC_TRY(CheckRoom(network, base, planned));

  const SnapshotPtr pinned = SC_TRY(CommitEdit(change, id, declare));
  const pb::Table& declared = *SC_TRY(TableIn(pinned->state, id));
  spdlog::info("scanning version {} for {} cuboids", pinned->state.version(), round.cuboids.size());
  const auto built = BuildPending(network, change, pinned->state.nodes(), declared, round);
  if (!built) {
    std::ignore = DropPending(change, id);  // Or else the next choice does.
    return std::unexpected(built.error());
  }
  RoundOutcome outcome;
  const SnapshotPtr done = SC_TRY(CommitEdit(change, id, [&](pb::Table& table) {
    outcome = HasOnlyGained(declared, table) ? RecordBuilt(*built, table) : RoundOutcome();
    ErasePending(table);
  }));
  outcome.layout = SC_TRY(LayoutIn(done, id));
  return outcome;
}

Result<pb::Layout> DropPending(Change& change, TableId id) {
  return LayoutIn(SC_TRY(CommitEdit(change, id, ErasePending)), id);
}

Result<pb::Layout> DropAndMerge(net::Network& network, Change& change, TableId id,
                                std::span<const std::uint32_t> dropped,
                                const std::set<std::uint32_t>& grown) {
  const auto is_dropped = [&](const pb::LearnedCuboid& cuboid) {
    return std::ranges::contains(dropped, cuboid.id());
  };
  SnapshotPtr pinned = change.base();
  const pb::Table& base = *SC_TRY(TableIn(pinned->state, id));
  std::set<std::uint32_t> left;
  for (const pb::LearnedCuboid& cuboid : base.layout().learned()) {
    if (is_dropped(cuboid)) left.insert(cuboid.fragment());
  }
  for (const pb::Shard& shard : base.shards()) {
    if (cube::IsLearned(shard.key()) && grown.contains(shard.key().id()) &&
        shard.files_size() > 1) {
      left.insert(shard.key().id());
    }
  }
  if (!dropped.empty()) {
    pinned = SC_TRY(CommitEdit(change, id, [&](pb::Table& table) {
      erase_if(*table.mutable_layout()->mutable_learned(), is_dropped);
    }));
  }
  // A compaction that overtakes the second try began after the drop, and so does the same work.
  for (int tries = 0; tries < 2 && !left.empty(); ++tries) {
    const pb::Table& before = *SC_TRY(TableIn(pinned->state, id));
    const BuiltCuboids merged =
        SC_TRY(BuildCuboids(network, change.id(), pinned->state.nodes(), before,
                            {.fragments = left, .facts = RowsOf(before)}));
    pinned = SC_TRY(CommitEdit(
        change, id, [&](pb::Table& table) { left = RecordMerged(before, merged, table); }));
  }
  return LayoutIn(pinned, id);
}

}  // namespace shellcube::cluster
