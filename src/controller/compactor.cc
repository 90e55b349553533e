#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <vector>

#include "cluster/commit/standby.h"
#include "cluster/erasure/marks.h"
#include "cluster/erasure/purge.h"
#include "cluster/erasure/thaw.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/deltas.h"
#include "cluster/transfer/relayout.h"
#include "cluster/transfer/room.h"
#include "cluster/waiting.h"
#include "controller/copy_plan.h"
#include "controller/duty.h"
#include "controller/merge_plan.h"

namespace shellcube::controller {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using cluster::Merge;

// A rewrite waits its turn behind loads, or a steady stream of them would put it off for good.
constexpr auto kRewritePatience = 1min;
constexpr Millis kLongestRest = 10s;

Result<pb::Shard> MergeDictionary(net::Network& network, const cluster::Change& change,
                                  const pb::Table& table, const pb::Shard& input) {
  cluster::Files files(network, change.base()->state.nodes());
  return StoreDeltas(files, change.id(), cluster::SoleShard(table, input.key().kind()),
                     SC_TRY(FetchDeltas(files, input)));
}

// Requires: the merges are all of one kind of shard.
Result<std::vector<pb::Shard>> RunMerges(net::Network& network, const cluster::Change& change,
                                         const pb::Table& table, std::span<const Merge> merges) {
  if (const pb::ShardKind kind = merges.front().input.key().kind();
      kind == pb::SHARD_KIND_DICTIONARY || kind == pb::SHARD_KIND_WITHDRAWN) {
    return std::vector{SC_TRY(MergeDictionary(network, change, table, merges.front().input))};
  }
  return cluster::MergeFiles(network, change.id(), change.base()->state.nodes(), table, merges);
}

class TableRound {
 public:
  TableRound(cluster::Cluster& cluster, Office& office, const View& view, const Liveness& liveness,
             const std::stop_token& stop, Clock::time_point& next_thaw)
      : cluster_(cluster),
        office_(office),
        view_(view),
        liveness_(liveness),
        stop_(stop),
        next_thaw_(next_thaw) {}

  Result<bool> Run(const pb::Table& seen, cluster::PurgeRounds& purge, PurgeReport& report) {
    if (seen.origin() != 0 && Thaw(seen)) return true;
    if (!cluster::AwaitsPurge(seen)) return Compact(seen);
    const Result<bool> round =
        purge.Run(cluster_, OptionsFor("purge", seen, pb::TABLE_LOCK_REWRITE));
    report.NoteRound(TableId{seen.id()}, round.transform([](bool) {}));
    if (!round.value_or(false)) return round;
    office_.Observe(SC_TRY(cluster_.Latest()));
    // A stream of withdrawals mustn't put merging off. But it would only spread a marked batch.
    if (seen.erasing().slices().empty() && cluster::HasCubes(seen)) SC_TRY(Compact(seen));
    return true;
  }

 private:
  // If it can't be done now, the copy is kept up as any table is.
  bool Thaw(const pb::Table& copy) {
    if (Clock::now() < next_thaw_) return false;
    cluster::ChangeOptions options = OptionsFor("migration", copy, pb::TABLE_LOCK_REWRITE);
    options.table = TableId{copy.origin()};
    const Result<bool> thawed = cluster::Thaw(cluster_, options, TableId{copy.id()});
    if (!thawed) spdlog::warn("{} failed: {}", options.purpose, thawed.error().cause);
    if (!thawed.value_or(false)) {
      next_thaw_ = Clock::now() + cluster::kCleanUpTime;
      return false;
    }
    const auto latest = cluster_.Latest();
    if (latest) office_.Observe(*latest);
    return true;
  }

  Result<bool> Compact(const pb::Table& seen) {
    if (cluster::IsStandby(view_.snapshot->state)) return false;
    if (view_.Holder(seen, pb::TABLE_LOCK_REWRITE) != nullptr) return false;
    const bool split = !PlanSplits(view_.snapshot->state, seen, liveness_).empty();
    const bool loading = view_.Holder(seen, pb::TABLE_LOCK_APPEND) != nullptr;
    if (!split && PlanCompaction(seen, liveness_, loading).empty())
      return loading ? false : Replan(seen);

    const auto change = SC_TRY(cluster::Change::Begin(
        cluster_, split ? OptionsFor("split of the slices", seen, pb::TABLE_LOCK_NONE)
                        : OptionsFor("compaction", seen, pb::TABLE_LOCK_COMPACT)));

    const pb::State& base = change->base()->state;
    const auto table = std::ranges::find(base.tables(), seen.id(), &pb::Table::id);
    if (table == base.tables().end()) return false;
    return MergeAndCommit(
        *change, *table,
        split ? PlanSplits(base, *table, liveness_) : PlanCompaction(*table, liveness_, loading));
  }

  [[nodiscard]] cluster::ChangeOptions OptionsFor(const std::string& work, const pb::Table& table,
                                                  pb::TableLock lock) const {
    cluster::ChangeOptions options =
        Office::OptionsFor(view_, work + " of " + table.schema().name());
    options.table = TableId{table.id()};
    options.lock = lock;
    options.lock_patience = lock == pb::TABLE_LOCK_COMPACT ? Millis() : kRewritePatience;
    options.stop = stop_;
    return options;
  }

  Result<bool> Replan(const pb::Table& table) {
    if (!cluster::Outgrows(table, cluster::RowsOf(table)) ||
        !std::ranges::all_of(table.shards(),
                             [&](const pb::Shard& shard) { return IsSettled(shard, liveness_); })) {
      return false;
    }
    SC_TRY(cluster::Relayout(cluster_, OptionsFor("new layout", table, pb::TABLE_LOCK_NONE)));
    office_.Observe(SC_TRY(cluster_.Latest()));
    return true;
  }

  // Loads go on while slices are split, and wait only while their own runs are split too.
  Status CatchUp(const cluster::Change& change, const pb::State& state, const pb::Table& table,
                 std::span<Merge> splits, std::span<pb::Shard> outputs) {
    std::vector<Merge> left = LeftToSplit(table, splits);
    if (std::ranges::all_of(left, [](const Merge& one) { return one.input.files().empty(); }))
      return {};
    for (auto [target, output] : std::views::zip(
             left | std::views::transform(&Merge::outputs) | std::views::join, outputs)) {
      *target.mutable_files() = output.files();
    }
    const std::vector<pb::Shard> more =
        SC_TRY(cluster::MergeFiles(cluster_.network(), change.id(), state.nodes(), table, left));
    for (auto [split, gained] : std::views::zip(splits, left))
      split.input.mutable_files()->MergeFrom(gained.input.files());
    for (auto [output, added] : std::views::zip(outputs, more))
      output.mutable_files()->MergeFrom(added.files());
    return {};
  }

  Result<bool> MergeAndCommit(cluster::Change& change, const pb::Table& table,
                              std::vector<Merge> merges) {
    cluster::Room room = cluster::Room::Measure(cluster_.network(), change.base()->state.nodes());
    std::erase_if(merges, [&](const Merge& merge) { return !room.Take(merge.input); });
    if (merges.empty()) return false;
    const bool is_split = !merges.front().outputs.empty();
    const auto kind = [](const Merge& merge) { return merge.input.key().kind(); };
    std::ranges::stable_sort(merges, {}, kind);
    std::vector<pb::Shard> outputs;
    for (const auto alike :
         merges | std::views::chunk_by([&](auto& a, auto& b) { return kind(a) == kind(b); })) {
      std::ranges::move(SC_TRY(RunMerges(cluster_.network(), change, table, alike)),
                        std::back_inserter(outputs));
    }
    const auto record = [&](pb::State& state) -> Result<cluster::Effect> {
      pb::Table* latest = cluster::FindTable(state, TableId{table.id()});
      if (latest == nullptr) return cluster::Effect::kNone;
      if (is_split) {
        if (WantedSlices(state, *latest) < WantedSlices(change.base()->state, table))
          return cluster::Effect::kNone;
        SC_TRY(CatchUp(change, state, *latest, merges, outputs));
      }
      return RecordMerges(*latest, merges, outputs) ? cluster::Effect::kNewLayout
                                                    : cluster::Effect::kNone;
    };
    const cluster::SnapshotPtr done = SC_TRY(
        is_split ? change.CommitLocked(pb::TABLE_LOCK_REWRITE, record) : change.Commit(record));
    spdlog::info("merged {} shards of {}, as of version {}", merges.size(), table.schema().name(),
                 done->root.version());
    office_.Observe(done);
    return !merges.empty();
  }

  cluster::Cluster& cluster_;
  Office& office_;
  const View& view_;
  const Liveness& liveness_;
  const std::stop_token& stop_;
  Clock::time_point& next_thaw_;
};

}  // namespace

Duty Compactor(cluster::Cluster& cluster, Office& office, Survey& survey, PurgeReport& report) {
  return [&, purge = cluster::PurgeRounds(), next_thaw = Clock::time_point()](
             const View& view, const std::stop_token& stop) mutable -> Result<bool> {
    const auto began = Clock::now();
    const Liveness liveness = survey.liveness();
    if (IsRepairing(view.snapshot->state, liveness)) return false;
    bool worked = false;
    bool is_full = false;
    for (const pb::Table& table : view.snapshot->state.tables()) {
      const Result<bool> round =
          TableRound(cluster, office, view, liveness, stop, next_thaw).Run(table, purge, report);
      if (!round)
        spdlog::warn("merging in {} failed: {}", table.schema().name(), round.error().cause);
      is_full |= !round && round.error().Is(code::kDiskFull);
      worked |= round.value_or(false);
    }
    // It works at most half the time, and leaves the rest to queries.
    const Millis rest =
        std::min(std::chrono::duration_cast<Millis>(Clock::now() - began), kLongestRest);
    // Trying again at once would tag what it wrote as new, and so keep that from clean-up for ever.
    cluster::Sleep(stop, is_full ? cluster::kCleanUpTime : rest);
    return worked;
  };
}

}  // namespace shellcube::controller
