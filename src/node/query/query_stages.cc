// One place's part in a stage that receives rows: see docs/internals/exchanges.md. For each pass it
// plans, collects the rows from the earlier stages, and runs.
#include "base/test_point.h"
#include "node/query/query_service.h"
#include "query/relation/exchange.h"

namespace shellcube::node {

using query::relation::StagePlan;

// It stands in for the asker, whom it answers once it has every pass's rows. One pass runs at a
// time.
struct QueryService::Stage final : Asker, std::enable_shared_from_this<Stage> {
  Stage(QueryService& service, AskerPtr asker) : service(service), asker(std::move(asker)) {}

  [[nodiscard]] const cluster::Payload& cuboid() const override { return asker->cuboid(); }
  [[nodiscard]] const std::atomic<bool>& cancelled() const override { return asker->cancelled(); }
  void OnCancel(std::function<void()> task) override { asker->OnCancel(std::move(task)); }
  void Decline(const Result<pb::ScanReply>& why) override { asker->Decline(why); }

  [[nodiscard]] Status CheckProgress(std::uint64_t memory_bytes) const override {
    return asker->CheckProgress(kept_bytes + memory_bytes);
  }

  Status Answer(pb::ScanReply reply, const pb::Cuboid& cuboid, query::Partial partial) override {
    const std::uint64_t bytes = cluster::DecodedBytes(partial);
    std::ranges::move(partial.bundles, std::back_inserter(kept));
    cluster::AddWork(work, reply.work());
    if (pass + 1 == passes) {
      *reply.mutable_work() = work;
      partial.bundles = std::move(kept);
      return asker->Answer(std::move(reply), cuboid, std::move(partial));
    }
    kept_bytes += bytes;
    SC_TRY(asker->CheckProgress(kept_bytes / ++pass * passes));
    const Work::Outside sharing;
    service.PlanPass(shared_from_this());
    return {};
  }

  QueryService& service;
  const AskerPtr asker;
  pb::ScanRequest request;  // What is passed on.
  cluster::Branches ring;
  pb::Piece place;
  JointSlices slices;  // If it runs on them.

  std::uint32_t pass = 0;
  std::uint32_t passes = 1;
  std::vector<query::Bundle> kept;
  std::uint64_t kept_bytes = 0;
  pb::WorkStats work;
};

void QueryService::ServeStage(pb::ScanRequest request, pb::Piece place, const AskerPtr& asker) {
  if (place.parcel_size() != 2)
    return asker->Decline(Fail(code::kProtocol, "a request names an impossible stage"));
  const auto stage = std::make_shared<Stage>(*this, asker);
  const Digest parcel{.high = place.parcel(0), .low = place.parcel(1)};
  // Finding this out later would waste the senders' work.
  if (CachedShards shards; parcel != Digest() && !parcels_->Find(parcel, shards, stage->slices)) {
    pb::ScanReply reply;
    reply.set_outcome(pb::ScanReply::UNPREPARED);
    return asker->Decline(reply);
  }
  stage->ring.Swap(request.mutable_ring());
  stage->request = std::move(request);
  stage->place = std::move(place);
  PlanPass(stage);
}

void QueryService::PlanPass(const std::shared_ptr<Stage>& stage) {
  auto plan = [this, stage](pb::Cuboid whole) -> Status {
    const bool sends = query::relation::SentExchange(whole) != nullptr;
    auto own =
        std::make_shared<const StagePlan>(SC_TRY(StagePlan::Of(std::move(whole), stage->pass)));
    if (own->to_entities == stage->slices.empty() || (own->passes > 1 && !sends))
      return query::relation::MalformedExchange();
    stage->passes = own->passes;
    const Work::Outside sharing;
    if (sends) HoldPoint("exchange.stage_that_sends");
    CollectRows(stage, {.plan = std::move(own)});
    return {};
  };
  Submit(MakePlanJob(stage, std::move(plan)), TicketOf(stage->request, /*goes_first=*/true),
         *stage);
}

// All the senders are asked at once, since a piece waits for its asker only for seconds.
void QueryService::CollectRows(const std::shared_ptr<Stage>& stage, Delivery delivery) {
  struct Progress {
    void Cancel() {
      std::unique_lock lock(mutex);
      is_cancelled = true;
      const auto tasks = std::exchange(cancels, {});
      lock.unlock();
      for (const auto& cancel : tasks) cancel();
    }

    std::mutex mutex;
    Delivery delivery;
    std::size_t missing = 0;  // 0 once the asker has been declined too.
    bool is_cancelled = false;
    std::vector<std::function<void()>> cancels;
  };
  const auto plan = delivery.plan;
  const auto progress = std::make_shared<Progress>();
  progress->delivery = std::move(delivery);
  progress->delivery.gathered.resize(progress->missing = plan->senders.size());
  stage->OnCancel([progress] { progress->Cancel(); });
  for (std::size_t index = 0; index < plan->senders.size(); ++index) {
    const StagePlan::Sender& sender = plan->senders[index];
    const std::uint64_t exchange = stage->place.exchange();
    cluster::Routes routes =
        cluster::RoutesToPlace(exchange, stage->place.place(), plan->columns,
                               cluster::GridOf(stage->ring, sender.columns, exchange));
    if (sender.receives) *routes.common.mutable_ring() = stage->ring;
    auto take = [this, stage, progress, index](Collected collected) {
      std::unique_lock lock(progress->mutex);
      if (progress->missing == 0) return;
      if (!collected) {
        progress->missing = 0;
        progress->delivery = {};
        lock.unlock();
        stage->Decline(collected.error());
        return progress->Cancel();
      }
      Delivery& all = progress->delivery;
      all.reply.MergeFrom(collected->second);
      cluster::AddWork(*all.reply.mutable_work(), collected->first.work);
      all.gathered[index] = std::move(collected->first);
      if (--progress->missing != 0) return;
      lock.unlock();
      RunPass(stage, std::exchange(all, {}));
    };
    auto cancel = Collect(std::move(routes), stage->request, cluster::Payload::Of(sender.cuboid),
                          std::move(take));
    std::unique_lock lock(progress->mutex);
    progress->cancels.push_back(std::move(cancel));
    const bool is_cancelled = progress->is_cancelled;
    lock.unlock();
    if (is_cancelled) return progress->Cancel();
  }
}

void QueryService::RunPass(const std::shared_ptr<Stage>& stage, Delivery delivery) {
  if (!stage->slices.empty()) {
    return ScanJoints(stage->request, stage->slices, stage,
                      std::make_shared<Delivery>(std::move(delivery)));
  }
  Submit(MakeStageJob({.asker = stage, .scheduler = scheduler_, .disks = disks_},
                      std::move(delivery), query_memory_bytes_),
         TicketOf(stage->request, /*goes_first=*/false), *stage);
}

}  // namespace shellcube::node
