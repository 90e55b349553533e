#include "node/query/query_jobs.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <mutex>
#include <optional>
#include <ranges>

#include "cube/answer.h"
#include "node/memory_watch.h"
#include "node/query/effort.h"
#include "node/query/joint_reader.h"
#include "node/query/query_metrics.h"
#include "node/query/shard_fetch.h"
#include "query/expression/expression.h"
#include "query/relation/bundles.h"
#include "query/scan/slice_range.h"
#include "query/scanner.h"

namespace shellcube::node {
namespace {

using namespace std::chrono_literals;
using Clock = QueryScheduler::Clock;

// Answers with what `compute` gives, unless it fails.
Status Respond(const QueryCall& query, pb::ScanReply reply, const pb::Cuboid& cuboid, Work& work,
               absl::FunctionRef<Result<query::Partial>()> compute) {
  return work.Run([&]() -> Status {
    query::Partial partial = SC_TRY(compute());
    reply.set_backlog(query.scheduler.backlog());
    reply.set_stand_in_price(StandInPrice());
    return query.asker->Answer(std::move(reply), cuboid, std::move(partial));
  });
}

Status Unless(const std::atomic<bool>& cancelled) {
  return cancelled ? Fail(code::kCancelled, "the query was cancelled") : Status();
}

// In the order of their slices. It frees what was gathered.
Result<std::vector<query::Bundle>> TakeBundles(Delivery& delivery) {
  std::vector<query::Bundle> bundles;
  for (auto [sender, gathered] : std::views::zip(delivery.plan->senders, delivery.gathered)) {
    query::Partial merged = SC_TRY(gathered.Merge(sender.cuboid, 1));
    std::ranges::move(merged.bundles, std::back_inserter(bundles));
    const Work::Outside received_by_another_thread;
    gathered = {};
  }
  std::ranges::stable_sort(bundles, {}, &query::Bundle::slice);
  return bundles;
}

class ScanJob final : public QueryJob {
 public:
  // Requires: there are `slices` or joint ones, but not both.
  ScanJob(QueryCall query, store::Store& store, CachedShards slices, JointScan joint,
          const ScanLimits& limits)
      : query_(std::move(query)),
        store_(store),
        slices_(std::move(slices)),
        joint_(std::move(joint)),
        memory_limit_bytes_(limits.memory_bytes),
        lanes_(std::min(limits.lanes, slices_.size() + joint_.slices.size())) {
    for (const auto& slice : slices_)
      fetches_.emplace_back(query_.disks, CachedShards{slice}, query_.asker);
    for (const auto& slice : joint_.slices)
      fetches_.emplace_back(query_.disks, slice->shards, query_.asker);
  }

  [[nodiscard]] bool cancelled() const override { return query_.asker->cancelled(); }

  bool Step(std::size_t step, std::size_t lane_index, Work& work) override {
    Lane& lane = lanes_.at(lane_index);
    const auto started = Clock::now();
    if (step == 0 && !std::exchange(has_begun_, true))
      lane.work.set_queue_us((started - query_.received) / 1us);
    const Status scanned = Scan(step, lane, work);
    if (!fetches_[step].must_wait()) {
      Note(scanned);
      fetches_[step].Reset();
    }
    const Clock::duration took = Clock::now() - started;
    lane.spent += took;
    Effort::CountScanning(took);
    return !has_failed_;
  }

  Wait TakeWait(std::size_t step) override { return fetches_[step].TakeWait(); }

  void CloseLane(std::size_t lane_index, Work& work) override {
    if (!has_failed_) Note(work.Run([&] { return CloseAndPair(lanes_.at(lane_index)); }));
    const Work::Inside freeing(&work);
    if (has_failed_) lanes_.at(lane_index).scanner.reset();
  }

  bool Finish(Work& work) override {
    pb::ScanReply reply = joint_.delivery ? joint_.delivery->reply : pb::ScanReply();
    for (Lane& lane : lanes_) {
      lane.work.set_scan_us(lane.spent / 1us);
      cluster::AddWork(*reply.mutable_work(), lane.work);
    }
    const bool had_lanes = lanes_.size() > 1 && lanes_[1].spent > 0s;
    if (!has_failed_) Note(Respond(query_, reply, cuboid_, work, [this] { return Merge(); }));
    if (!has_failed_) return true;
    {
      const Work::Inside freeing(&work);
      lanes_.clear();
    }
    if (!had_lanes || !failure_.Is(code::kOutOfMemory)) {
      query_.asker->Decline(std::unexpected(failure_));
      return true;
    }
    lanes_ = std::vector<Lane>(1);
    unpaired_ = nullptr;
    for (ShardFetch& fetch : fetches_) fetch.Reset();
    has_failed_ = false;
    return false;
  }

 private:
  struct Lane {
    std::optional<query::Scanner> scanner;
    std::optional<query::Partial> partial;
    std::optional<JointReader> reader;
    std::size_t slices = 0;  // That it has scanned.
    Clock::duration spent{};
    pb::WorkStats work;
  };

  void Note(const Status& outcome) {
    if (!outcome && !has_failed_.exchange(true)) failure_ = outcome.error();
  }

  static Status Close(Lane& lane) {
    if (!lane.scanner || lane.scanner->prefers_company()) return {};
    lane.partial = std::move(*lane.scanner).Finish();
    lane.scanner.reset();
    return {};
  }

  // Lanes end at about the same time, so merging them in pairs leaves the last thread little to do.
  Status CloseAndPair(Lane& lane) {
    SC_TRY(Close(lane));
    while (lane.partial) {
      std::unique_lock lock(unpaired_mutex_);
      Lane* other = std::exchange(unpaired_, unpaired_ == nullptr ? &lane : nullptr);
      lock.unlock();
      if (other == nullptr) break;
      std::vector<query::Partial> both;
      for (Lane* one : {other, &lane}) both.push_back(*std::exchange(one->partial, {}));
      lane.partial = query::Merge(cuboid_, std::move(both));
    }
    return {};
  }

  Result<query::Partial> Merge() {
    std::vector<query::Scanner*> company;
    std::vector<query::Partial> parts;
    for (Lane& lane : lanes_) {
      SC_TRY(Close(lane));
      if (lane.scanner) company.push_back(&*lane.scanner);
      if (lane.partial) parts.push_back(*std::move(lane.partial));
    }
    std::ranges::move(query::Scanner::FinishTogether(company), std::back_inserter(parts));
    const auto threads = std::ranges::count_if(lanes_, [](auto& lane) { return lane.slices != 0; });
    lanes_.clear();
    return query::Merge(cuboid_, std::move(parts), std::max(threads, 1Z));
  }

  Result<std::shared_ptr<const query::ScanPlan>> Plan() {
    cuboid_ = joint_.delivery ? joint_.delivery->plan->receiving
                              : SC_TRY(ParseCuboid(query_.asker->cuboid()));
    if (joint_.delivery) returned_ = SC_TRY(TakeBundles(*joint_.delivery));
    source_names_ = query::relation::SourcesOf(cuboid_);
    return query::PlanScan(cuboid_);
  }

  Status Scan(std::size_t step, Lane& lane, Work& work) {
    std::call_once(planned_, [&] {
      plan_ = Unless(query_.asker->cancelled()).and_then([&] {
        return work.Run([this] { return Plan(); });
      });
    });
    if (!plan_) return std::unexpected(plan_.error());
    SC_TRY(Unless(query_.asker->cancelled()));
    SC_TRY(work.status());
    ShardFetch& fetch = fetches_[step];
    SC_TRY(fetch.Open());
    const query::HasParts has_parts = std::bind_front(&ShardFetch::Has, &fetch);
    const query::HasParts* asked = fetch.IsResident() ? nullptr : &has_parts;
    SC_TRY(slices_.empty() ? ScanJoint(*joint_.slices[step], asked, lane, work)
                           : ScanShard(*slices_[step], fetch, asked, lane, work));
    return query_.asker->CheckProgress(lane.scanner->ForeseenBytes(++lane.slices, fetches_.size()));
  }

  Status ScanShard(CachedShard& shard, const ShardFetch& fetch, const query::HasParts* asked,
                   Lane& lane, Work& work) {
    const ShardReading open = SC_TRY(fetch.first());
    if (!open->slice) return Fail(code::kProtocol, "a cube fragment was named as a slice");
    const auto scan = [&](query::Scanner& own) {
      return own.Scan(*open->slice, query_.asker->cancelled(), asked);
    };
    return shard.Vouch(*open, Read(scan, open->slice->id(), shard.key(), &*open, lane, work));
  }

  Status ScanJoint(const JointSlice& joint, const query::HasParts* asked, Lane& lane, Work& work) {
    if (!lane.reader) lane.reader.emplace(*joint_.network);
    auto sources = SC_TRY(lane.reader->Open(joint, source_names_, joint_.supplied));
    const auto scan = [&](query::Scanner& own) -> Result<query::ScanStats> {
      query::relation::ReturnedRows returned;
      if (joint_.delivery) {
        returned = SC_TRY(query::relation::ReturnedRows::Of(*joint_.delivery->plan, returned_,
                                                            sources.id, memory_limit_bytes_));
      }
      sources.returned = &returned;
      return own.Scan(sources, query_.asker->cancelled(), asked);
    };
    return lane.reader->Vouch(Read(scan, sources.id, joint.description.shards(0).key(),
                                   lane.reader->first_held(), lane, work));
  }

  // `held` tells which disk was read, if any.
  Status Read(absl::FunctionRef<Result<query::ScanStats>(query::Scanner&)> scan, SliceId id,
              const pb::ShardKey& key, const OpenShard* held, Lane& lane, Work& work) {
    const auto started = Clock::now();
    const query::ScanStats stats = SC_TRY(work.Run([&] {
      if (!lane.scanner) lane.scanner.emplace(*plan_, memory_limit_bytes_);
      return scan(*lane.scanner);
    }));
    if (held != nullptr && !held->files.empty()) {
      store_.CountScan(key, held->files.front().disk, stats.bytes_read, stats.rows_scanned);
    }
    CountSliceScan(key, stats, Clock::now() - started);
    Count(stats, lane);
    if (cuboid_.has_slices() && query::scan::Takes(cuboid_, id)) {
      lane.work.set_slice_prints(lane.work.slice_prints() + query::scan::PrintOf(id));
    }
    return {};
  }

  static void Count(const query::ScanStats& stats, Lane& lane) {
    pb::WorkStats work;
    work.set_fragments_read(stats.fragments_read);
    work.set_fragments_skipped(stats.fragments_skipped);
    work.set_rows_scanned(stats.rows_scanned);
    work.set_rows_selected(stats.rows_selected);
    work.set_bytes_read(stats.bytes_read);
    work.set_cells_read(stats.cells_read);
    cluster::AddWork(lane.work, work);
  }

  const QueryCall query_;
  store::Store& store_;
  const CachedShards slices_;
  const JointScan joint_;
  const std::size_t memory_limit_bytes_;
  std::once_flag planned_;
  pb::Cuboid cuboid_;
  std::vector<query::relation::SourceName> source_names_;
  std::vector<query::Bundle> returned_;
  Result<std::shared_ptr<const query::ScanPlan>> plan_;
  std::vector<Lane> lanes_;
  std::mutex unpaired_mutex_;
  Lane* unpaired_ = nullptr;         // It is closed, and has a partial.
  std::vector<ShardFetch> fetches_;  // By step.
  bool has_begun_ = false;
  std::atomic<bool> has_failed_ = false;
  Error failure_;  // The first.
};

class OneStepJob final : public QueryJob {
 public:
  using Compute =
      std::move_only_function<Result<query::Partial>(const pb::Cuboid&, ShardFetch&, Work&)>;

  // It opens the shards first.
  OneStepJob(QueryCall query, pb::ScanReply reply, Compute compute, const CachedShards& shards = {})
      : query_(std::move(query)),
        reply_(std::move(reply)),
        compute_(std::move(compute)),
        fetch_(query_.disks, shards, query_.asker) {}

  [[nodiscard]] bool cancelled() const override { return query_.asker->cancelled(); }

  bool Step(std::size_t /*step*/, std::size_t /*lane*/, Work& work) override {
    const auto started = Clock::now();
    partial_ = Solve(work);
    if (fetch_.must_wait()) return true;
    pb::WorkStats stats;
    stats.set_queue_us((started - query_.received) / 1us);
    stats.set_scan_us((Clock::now() - started) / 1us);
    cluster::AddWork(*reply_.mutable_work(), stats);
    reply_.set_step_us(stats.scan_us());
    return true;
  }

  Wait TakeWait(std::size_t /*step*/) override { return fetch_.TakeWait(); }

  bool Finish(Work& work) override {
    const Status sent = Respond(query_, reply_, cuboid_, work, [&] { return std::move(partial_); });
    if (!sent) query_.asker->Decline(std::unexpected(sent.error()));
    return true;
  }

 private:
  Result<query::Partial> Solve(Work& work) {
    SC_TRY(Unless(query_.asker->cancelled()));
    SC_TRY(work.status());
    SC_TRY(fetch_.Open());
    cuboid_ = SC_TRY(work.Run([this] { return ParseCuboid(query_.asker->cuboid()); }));
    Result<query::Partial> partial = compute_(cuboid_, fetch_, work);
    if (!fetch_.must_wait()) compute_ = nullptr;  // Its inputs go with it.
    return partial;
  }

  const QueryCall query_;
  pb::ScanReply reply_;
  Compute compute_;
  ShardFetch fetch_;
  pb::Cuboid cuboid_;
  Result<query::Partial> partial_;
};

// Planning takes as long as the statement is, and a network thread has probes to answer.
class PlanJob final : public QueryJob {
 public:
  using Plan = std::move_only_function<Status(pb::Cuboid)>;

  PlanJob(AskerPtr asker, Plan plan) : asker_(std::move(asker)), plan_(std::move(plan)) {}

  [[nodiscard]] bool cancelled() const override { return asker_->cancelled(); }

  bool Step(std::size_t /*step*/, std::size_t /*lane*/, Work& work) override {
    const Status planned = work.Run([this]() -> Status {
      SC_TRY(Unless(asker_->cancelled()));
      return plan_(SC_TRY(ParseCuboid(asker_->cuboid())));
    });
    if (!planned) asker_->Decline(std::unexpected(planned.error()));
    return true;
  }

  bool Finish(Work& /*work*/) override { return true; }

 private:
  const AskerPtr asker_;
  Plan plan_;
};

}  // namespace

std::shared_ptr<QueryJob> MakePlanJob(AskerPtr asker,
                                      std::move_only_function<Status(pb::Cuboid)> plan) {
  return std::make_shared<PlanJob>(std::move(asker), std::move(plan));
}

std::shared_ptr<QueryJob> MakeScanJob(QueryCall call, store::Store& store, CachedShards slices,
                                      const ScanLimits& limits) {
  return std::make_shared<ScanJob>(std::move(call), store, std::move(slices), JointScan(), limits);
}

std::shared_ptr<QueryJob> MakeScanJob(QueryCall call, store::Store& store, JointScan joint,
                                      const ScanLimits& limits) {
  return std::make_shared<ScanJob>(std::move(call), store, CachedShards(), std::move(joint),
                                   limits);
}

std::shared_ptr<QueryJob> MakeCubeJob(QueryCall call, std::shared_ptr<CachedShard> fragment,
                                      std::uint32_t group, std::uint64_t facts) {
  return std::make_shared<OneStepJob>(
      std::move(call), pb::ScanReply(),
      [fragment, group, facts](const pb::Cuboid& cuboid, ShardFetch& fetch,
                               Work& work) -> Result<query::Partial> {
        const auto open = SC_TRY(fetch.first());
        if (!fetch.IsResident() && !fetch.Has(cube::MissingParts(open->cubes, group, cuboid))) {
          return Fail(code::kUnavailable, "a cuboid has yet to be read from its disk");
        }
        auto partial = work.Run([&] { return cube::Answer(open->cubes, group, facts, cuboid); });
        SC_TRY(fragment->Vouch(*open, partial.transform([](const query::Partial&) {})));
        return partial;
      },
      CachedShards{fragment});
}

std::shared_ptr<QueryJob> MakeStageJob(QueryCall call, Delivery delivery,
                                       std::size_t memory_bytes) {
  pb::ScanReply reply = delivery.reply;
  auto compute = [delivery = std::move(delivery), memory_bytes, asker = call.asker](
                     const pb::Cuboid& /*whole*/, ShardFetch& /*fetch*/, Work& work) mutable {
    return work.Run([&]() -> Result<query::Partial> {
      const query::relation::StagePlan& plan = *delivery.plan;
      const std::vector<query::Bundle> bundles = SC_TRY(TakeBundles(delivery));
      query::Scanner scanner(SC_TRY(query::PlanScan(plan.receiving)), memory_bytes);
      const auto share_slice = [](const auto& a, const auto& b) { return a.slice == b.slice; };
      for (const auto some : bundles | std::views::chunk_by(share_slice)) {
        const auto rows = SC_TRY(query::relation::ReceivedRows::Of(plan, some, memory_bytes));
        SC_TRY(scanner.Scan({.id = rows.id(), .received = &rows}, asker->cancelled()));
        SC_TRY(asker->CheckProgress(scanner.memory_bytes()));
      }
      return std::move(scanner).Finish();
    });
  };
  return std::make_shared<OneStepJob>(std::move(call), std::move(reply), std::move(compute));
}

std::shared_ptr<QueryJob> MakeMergeJob(QueryCall call, cluster::Gathered gathered,
                                       pb::ScanReply reply) {
  *reply.mutable_work() = gathered.work;
  reply.mutable_last_stays()->Assign(gathered.last_stays.begin(), gathered.last_stays.end());
  return std::make_shared<OneStepJob>(
      std::move(call), std::move(reply),
      [gathered = std::move(gathered)](const pb::Cuboid& cuboid, ShardFetch& /*fetch*/,
                                       Work& work) {
        const auto started = Clock::now();
        auto merged = work.Run([&] {
          return query::Validate(cuboid).and_then([&] { return gathered.Merge(cuboid, 1); });
        });
        Effort::CountMerging(Clock::now() - started, gathered.bytes);
        return merged;
      });
}

}  // namespace shellcube::node
