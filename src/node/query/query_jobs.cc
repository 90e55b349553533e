#include "node/query/query_jobs.h"

#include <algorithm>
#include <format>
#include <optional>

#include "cube/answer.h"
#include "node/memory_watch.h"
#include "node/query/query_metrics.h"
#include "query/expression/expression.h"
#include "query/scanner.h"

namespace shellcube::node {
namespace {

using namespace std::chrono_literals;
using Clock = QueryScheduler::Clock;

void Respond(const QueryCall& query, pb::ScanReply reply, const pb::Cuboid& cuboid,
             Result<query::Partial> partial) {
  if (!partial) return query.asker->Decline(std::unexpected(partial.error()));
  reply.set_backlog(query.scheduler.backlog());
  reply.set_short_of_memory(IsShortOfMemory());
  query.asker->Answer(std::move(reply), cuboid, *std::move(partial));
}

Status Unless(const std::atomic<bool>& cancelled) {
  return cancelled ? Fail(code::kCancelled, "the query was cancelled") : Status();
}

class ScanJob final : public QueryJob {
 public:
  ScanJob(QueryCall query, store::Store& store, CachedShards slices, const ScanLimits& limits)
      : query_(std::move(query)),
        store_(store),
        slices_(std::move(slices)),
        memory_limit_bytes_(limits.memory_bytes),
        lanes_(std::min(limits.lanes, slices_.size())) {}

  [[nodiscard]] bool cancelled() const override { return query_.asker->cancelled(); }

  Progress Step(std::size_t step, std::size_t lane_index) override {
    Lane& lane = lanes_.at(lane_index);
    const auto started = Clock::now();
    if (step == 0) lane.work.set_queue_us((started - query_.received) / 1us);
    lane.outcome = Scan(*slices_[step], lane);
    lane.spent += Clock::now() - started;
    return {.go_on = lane.outcome.has_value(), .memory_bytes = memory_bytes_};
  }

  void CloseLane(std::size_t lane_index) override {
    Lane& lane = lanes_.at(lane_index);
    if (lane.scanner && lane.scanner->prefers_company()) return;
    if (lane.scanner && lane.outcome) lane.partial = std::move(*lane.scanner).Finish();
    lane.scanner.reset();
  }

  void Finish() override {
    pb::ScanReply reply;
    std::vector<query::Scanner*> company;
    std::vector<query::Partial> parts;
    for (std::size_t i = 0; i < lanes_.size(); ++i) {
      Lane& lane = lanes_[i];
      if (!lane.outcome) return query_.asker->Decline(std::unexpected(lane.outcome.error()));
      CloseLane(i);
      if (lane.scanner) company.push_back(&*lane.scanner);
      if (lane.partial) parts.push_back(*std::move(lane.partial));
      lane.work.set_scan_us(lane.spent / 1us);
      cluster::AddWork(*reply.mutable_work(), lane.work);
    }
    std::ranges::move(query::Scanner::FinishTogether(company), std::back_inserter(parts));
    Respond(query_, std::move(reply), cuboid_, query::Merge(cuboid_, std::move(parts)));
  }

 private:
  struct Lane {
    std::optional<query::Scanner> scanner;
    std::optional<query::Partial> partial;
    Status outcome;
    std::size_t memory_bytes = 0;
    Clock::duration spent{};
    pb::WorkStats work;
  };

  Result<std::shared_ptr<const query::ScanPlan>> Plan() {
    cuboid_ = SC_TRY(ParseCuboid(query_.asker->cuboid()));
    return query::PlanScan(cuboid_);
  }

  Status Scan(CachedShard& shard, Lane& lane) {
    SC_TRY(Unless(query_.asker->cancelled()));
    std::call_once(planned_, [this] { plan_ = Plan(); });
    if (!lane.scanner) lane.scanner.emplace(SC_TRY(plan_), memory_limit_bytes_);
    const auto open = SC_TRY(shard.Open());
    if (!open->slice) return Fail(code::kProtocol, "a cube fragment was named as a slice");
    const auto started = Clock::now();
    const auto stats = lane.scanner->Scan(*open->slice, query_.asker->cancelled());
    SC_TRY(shard.Vouch(*open, stats.transform([](const query::ScanStats&) {})));
    Count(*open, *stats, lane);
    CountSliceScan(shard.key(), *stats, Clock::now() - started);

    const std::size_t held = lane.scanner->memory_bytes();
    if ((memory_bytes_ += held - std::exchange(lane.memory_bytes, held)) <= memory_limit_bytes_) {
      return query_.asker->CheckProgress(held);
    }
    return Fail(code::kOutOfMemory,
                std::format("the query's groups need more than {} MiB on one node",
                            memory_limit_bytes_ >> 20),
                "Group by fewer or coarser columns, or add a filter.");
  }

  void Count(const OpenShard& open, const query::ScanStats& stats, Lane& lane) {
    if (!open.files.empty()) {
      store_.CountScan(open.files.front().disk, stats.bytes_read, stats.rows_scanned);
    }
    pb::WorkStats work;
    work.set_fragments_read(stats.fragments_read);
    work.set_fragments_skipped(stats.fragments_skipped);
    work.set_rows_scanned(stats.rows_scanned);
    work.set_rows_selected(stats.rows_selected);
    work.set_bytes_read(stats.bytes_read);
    cluster::AddWork(lane.work, work);
  }

  const QueryCall query_;
  store::Store& store_;
  const CachedShards slices_;
  const std::size_t memory_limit_bytes_;
  std::once_flag planned_;
  pb::Cuboid cuboid_;
  Result<std::shared_ptr<const query::ScanPlan>> plan_;
  std::vector<Lane> lanes_;
  std::atomic<std::size_t> memory_bytes_ = 0;
};

class OneStepJob final : public QueryJob {
 public:
  using Compute = std::move_only_function<Result<query::Partial>(const pb::Cuboid&)>;

  OneStepJob(QueryCall query, pb::ScanReply reply, Compute compute)
      : query_(std::move(query)), reply_(std::move(reply)), compute_(std::move(compute)) {}

  [[nodiscard]] bool cancelled() const override { return query_.asker->cancelled(); }

  Progress Step(std::size_t /*step*/, std::size_t /*lane*/) override {
    const auto started = Clock::now();
    partial_ = Work();
    pb::WorkStats work;
    work.set_queue_us((started - query_.received) / 1us);
    work.set_scan_us((Clock::now() - started) / 1us);
    cluster::AddWork(*reply_.mutable_work(), work);
    reply_.set_step_us(work.scan_us());
    return {};
  }

  void Finish() override { Respond(query_, reply_, cuboid_, std::move(partial_)); }

 private:
  Result<query::Partial> Work() {
    SC_TRY(Unless(query_.asker->cancelled()));
    cuboid_ = SC_TRY(ParseCuboid(query_.asker->cuboid()));
    return std::exchange(compute_, nullptr)(cuboid_);  // Its inputs aren't needed after this.
  }

  const QueryCall query_;
  pb::ScanReply reply_;
  Compute compute_;
  pb::Cuboid cuboid_;
  Result<query::Partial> partial_;
};

}  // namespace

std::shared_ptr<QueryJob> MakeScanJob(QueryCall call, store::Store& store, CachedShards slices,
                                      const ScanLimits& limits) {
  return std::make_shared<ScanJob>(std::move(call), store, std::move(slices), limits);
}

std::shared_ptr<QueryJob> MakeCubeJob(QueryCall call, std::shared_ptr<CachedShard> fragment,
                                      std::uint32_t group) {
  return std::make_shared<OneStepJob>(
      std::move(call), pb::ScanReply(),
      [fragment = std::move(fragment), group](const pb::Cuboid& cuboid) -> Result<query::Partial> {
        const auto open = SC_TRY(fragment->Open());
        auto partial = cube::Answer(open->cubes, group, cuboid);
        SC_TRY(fragment->Vouch(*open, partial.transform([](const query::Partial&) {})));
        return partial;
      });
}

std::shared_ptr<QueryJob> MakeMergeJob(QueryCall call, cluster::Gathered gathered,
                                       pb::ScanReply reply) {
  *reply.mutable_work() = gathered.work;
  return std::make_shared<OneStepJob>(
      std::move(call), std::move(reply),
      [gathered = std::move(gathered)](const pb::Cuboid& cuboid) {
        return query::Validate(cuboid).and_then([&] { return gathered.Merge(cuboid, 1); });
      });
}

}  // namespace shellcube::node
