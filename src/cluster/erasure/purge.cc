#include "cluster/erasure/purge.h"

#include <absl/functional/function_ref.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/test_point.h"
#include "cluster/commit/records.h"
#include "cluster/erasure/marking.h"
#include "cluster/erasure/marks.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/deltas.h"
#include "cluster/transfer/relayout.h"
#include "cluster/transfer/room.h"

namespace shellcube::cluster {
namespace {

// A disk has six slices or more, so an eighth of one is about a fiftieth of the disk.
constexpr std::uint32_t kMostPieces = 8;

// The next removal waits for a round, so that is kept short.
constexpr std::size_t kSlicesPerNode = 4;

// Up to `most` of them, which fit if their runs are cut into so many pieces.
std::vector<pb::Shard> Choose(std::span<const pb::Shard* const> candidates, Room& room,
                              std::size_t most, std::uint32_t pieces) {
  std::vector<pb::Shard> chosen;
  for (const pb::Shard* slice : candidates) {
    if (chosen.size() < most && room.Take(*slice, pieces)) chosen.push_back(*slice);
  }
  return chosen;
}

enum class Step : std::uint8_t { kNone, kSlices, kDictionary, kCubes };

Step NextStep(const pb::Table& table) {
  if (!SlicesToPurge(table).empty()) return Step::kSlices;
  if (!table.erasing().is_dictionary_purged()) return Step::kDictionary;
  return HasCubes(table) ? Step::kNone : Step::kCubes;
}

// A load adds no marked row, so it may go on while slices are rewritten. But it may take up a label
// that seems unused, and it adds to the cubes.
pb::TableLock LockFor(Step step) {
  return step == Step::kSlices ? pb::TABLE_LOCK_COMPACT : pb::TABLE_LOCK_REWRITE;
}

// Null unless it has a pending erasure.
const pb::Table* TableToPurge(const pb::State& state, TableId id) {
  const auto table = std::ranges::find(state.tables(), std::to_underlying(id), &pb::Table::id);
  return table == state.tables().end() || !AwaitsPurge(*table) ? nullptr : &*table;
}

// Null if the round was in vain, as when a release's drop has changed the marks.
Result<SnapshotPtr> CommitRound(Change& change, const pb::Table& base,
                                absl::FunctionRef<void(pb::Table&)> edit) {
  bool is_in_vain = false;
  const SnapshotPtr latest = SC_TRY(change.Commit([&](pb::State& state) -> Result<Effect> {
    pb::Table* table = FindTable(state, TableId{base.id()});
    is_in_vain = table == nullptr || !HaveSameMarks(*table, base);
    if (is_in_vain) return Effect::kNone;
    edit(*table);
    if (table->erasing().is_dictionary_purged()) {
      state.set_erasure_version(state.version() + 1);
      if (!HasMarks(*table) && HasCubes(*table)) table->clear_erasing();
    }
    return Effect::kNewLayout;
  }));
  return is_in_vain ? nullptr : latest;
}

// Runs that loads have added meanwhile stay.
void RecordRewritten(std::span<const pb::Shard> inputs, std::span<const pb::Shard> outputs,
                     pb::Table& table) {
  ShardIndex<pb::Shard> shards;
  for (pb::Shard& shard : *table.mutable_shards()) shards[IdOf(shard.key())] = &shard;
  SliceIds purged;
  std::uint64_t rows = 0;
  for (const auto& [input, output] : std::views::zip(inputs, outputs)) {
    pb::Shard* slice = shards[IdOf(input.key())];
    if (slice == nullptr || !ReplaceMerged(*slice, input, output)) continue;
    purged.insert(input.key().id());
    for (const pb::File& run : input.files()) rows += run.rows();
    for (const pb::File& run : output.files()) rows -= run.rows();
  }
  NotePurged(table, purged, rows);
}

// Marked rows keep their labels, so it is safe at any time, but `is_last` only after the slices. A
// dictionary that doesn't fit at once is purged over several tries.
Result<SnapshotPtr> PurgeLabels(net::Network& network, Change& change, const pb::Table& table,
                                bool is_last) {
  const Nodes& nodes = change.base()->state.nodes();
  const fragment::UsedValues used = SC_TRY(FindUsedValues(network, change.id(), nodes, table));
  Files files(network, nodes);
  const Purged purged =
      SC_TRY(PurgeDictionary(files, change.id(), SoleShard(table, pb::SHARD_KIND_DICTIONARY),
                             std::bind_front(&fragment::UsedValues::Has, &used)));
  SnapshotPtr done = SC_TRY(CommitRound(change, table, [&](pb::Table& latest) {
    ReplaceFiles(latest, {&purged.dictionary, 1});
    NotePurged(latest, {}, 0);  // Some marks may have had no slice.
    latest.mutable_erasing()->set_is_dictionary_purged(is_last && purged.outcome);
  }));
  SC_TRY(purged.outcome);
  return done;
}

Result<SnapshotPtr> RestoreCubes(net::Network& network, Change& change, const pb::Table& table) {
  const Nodes& nodes = change.base()->state.nodes();
  const std::uint64_t marked_rows = SC_TRY(CountMarkedRows(network, change.id(), nodes, table));
  std::vector<pb::Shard> cubes;
  if (!table.has_derived()) cubes = SC_TRY(Rebuild(network, change.id(), nodes, table));
  return CommitRound(change, table, [&](pb::Table& latest) {
    ReplaceFiles(latest, cubes);
    latest.mutable_erasing()->set_marked_rows(marked_rows);
    latest.mutable_erasing()->clear_marked_without_cubes();
  });
}

}  // namespace

Result<bool> PurgeRounds::Run(Cluster& cluster, ChangeOptions options) {
  net::Network& network = cluster.network();
  SnapshotPtr seen = SC_TRY(cluster.Latest());
  const pb::Table* table = TableToPurge(seen->state, options.table);
  if (table == nullptr) return false;
  const bool are_runs_done = SlicesDue(*table).empty();
  const bool is_due =
      labels_due_.erase(options.table) > 0 || (are_runs_done && NextStep(*table) == Step::kSlices);
  const Step step = is_due ? Step::kDictionary : NextStep(*table);
  if (step == Step::kNone) return false;
  if (step == Step::kSlices && SC_TRY(WaitsForCuboids(cluster, seen->state, options))) return false;
  seen.reset();

  options.lock = LockFor(step);
  const auto change = SC_TRY(Change::Begin(cluster, options));
  const pb::State& base = change->base()->state;
  table = TableToPurge(base, options.table);
  if (table == nullptr) return false;
  HoldPoint("purge.began");
  const bool is_next = NextStep(*table) == step;
  if (!is_next && step != Step::kDictionary) return false;
  if (step == Step::kSlices) {
    // It may have waited for the lock behind another removal.
    if (SC_TRY(WaitsForCuboids(cluster, base, options))) return false;
    return RewriteSlices(network, *change, *table);
  }
  const SnapshotPtr done =
      SC_TRY(step == Step::kDictionary ? PurgeLabels(network, *change, *table, is_next)
                                       : RestoreCubes(network, *change, *table));
  last_round_ = Clock::now();
  if (!done) {
    if (is_due) labels_due_.insert(options.table);
    return true;
  }
  if (is_next) most_slices_ = kAnyNumber;
  const bool are_cubes_next = is_next && step == Step::kDictionary && !HasCubes(*table);
  if (are_runs_done && !are_cubes_next) owed_.erase(options.table);
  return true;
}

// The owed ones, if the table has a debt, and otherwise all that await the purge.
SliceIds PurgeRounds::SlicesDue(const pb::Table& table) {
  SliceIds due = SlicesToPurge(table);
  const auto owed = owed_.find(TableId{table.id()});
  if (owed == owed_.end()) return due;
  if (ReadsDroppedColumn(table)) {  // Each slice has a second turn to come.
    owed->second = {kRootSlice};
    return due;
  }
  const SliceIds left = SlicesUnder(table, owed->second);
  std::erase_if(due, [&](std::uint32_t slice) { return !left.contains(slice); });
  return owed->second = due;
}

// A round that began before a removal ends by taking those facts from its cells, for which it needs
// their rows. Its change keeps them on the disks until then anyway.
Result<bool> PurgeRounds::WaitsForCuboids(Cluster& cluster, const pb::State& state,
                                          const ChangeOptions& options) {
  if (!options.fence) return false;
  const auto changes = SC_TRY(ChangesIn(SC_TRY(cluster.catalog().List(kChangesPrefix))));
  const auto build = std::ranges::find_if(changes, [&](const OpenChange& change) {
    return TableId{change.record.table()} == options.table &&
           change.record.lock() == pb::TABLE_LOCK_LEARN;
  });
  if (build == changes.end() || build->record.seen_version() >= state.erasure_version())
    return false;
  if (std::exchange(awaited_change_, build->id()) != build->id())
    spdlog::info("the {} waits for a round of cuboids", options.purpose);
  return true;
}

Result<bool> PurgeRounds::RewriteSlices(net::Network& network, Change& change,
                                        const pb::Table& table) {
  const pb::State& base = change.base()->state;
  const SliceIds pending = SlicesDue(table);
  if (pending.empty()) return false;
  Room room = Room::Measure(network, base.nodes());
  std::vector<const pb::Shard*> candidates;
  for (const pb::Shard& slice : table.shards() | std::views::filter(IsFilledSlice)) {
    if (pending.contains(slice.key().id())) candidates.push_back(&slice);
  }
  const SliceIds urgent = SlicesOfMarkedEntities(table);
  const auto is_urgent = [&](const pb::Shard& slice) { return urgent.contains(slice.key().id()); };
  std::ranges::stable_partition(candidates, [&](const pb::Shard* one) { return is_urgent(*one); });
  const std::size_t most = std::min(most_slices_, kSlicesPerNode * base.nodes_size());
  std::uint32_t pieces = 1;
  std::vector<pb::Shard> chosen = Choose(candidates, room, most, pieces);
  if (chosen.empty() && Clock::now() < last_round_ + kCleanUpTime) return false;
  // Waiting has not helped. With few slices on each disk, a run can be larger than any disk's room.
  room.DropSlack();
  for (std::uint32_t more = 1; chosen.empty() && more <= kMostPieces; more *= 2) {
    pieces = more;
    chosen = Choose(candidates, room, most, pieces);
  }
  if (chosen.empty()) {
    return Fail(code::kDiskFull, "no slice's new runs fit beside its old ones",
                "End old transactions, free some space, or add nodes.");
  }
  const auto rewritten =
      DropRows(network, change.id(), base.nodes(), table, chosen, RowsToPurge(table), pieces);
  if (!rewritten) {
    if (rewritten.error().Is(code::kDiskFull)) most_slices_ = (chosen.size() + 1) / 2;
    return std::unexpected(rewritten.error());
  }
  const SnapshotPtr done = SC_TRY(CommitRound(
      change, table, [&](pb::Table& latest) { RecordRewritten(chosen, *rewritten, latest); }));
  if (!done) return true;
  // By the next round, another removal may have marked them again.
  if (const pb::Table* after = TableToPurge(done->state, TableId{table.id()})) SlicesDue(*after);
  spdlog::info("purged {} slices of {}; {} are left", chosen.size(), table.schema().name(),
               pending.size() - chosen.size());
  last_round_ = Clock::now();
  if (chosen.size() == most_slices_) ++most_slices_;
  if (!urgent.empty() && std::ranges::count_if(chosen, is_urgent) == std::ssize(urgent)) {
    labels_due_.insert(TableId{table.id()});
  }
  return true;
}

}  // namespace shellcube::cluster
