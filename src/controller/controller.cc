#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <tuple>
#include <utility>
#include <vector>

#include "base/random_id.h"
#include "cluster/catalog/upkeep.h"
#include "cluster/waiting.h"
#include "cluster/witness/witness_client.h"
#include "controller/access_keeper.h"
#include "controller/duty.h"
#include "controller/gauges.h"
#include "controller/health.h"
#include "controller/learner.h"
#include "controller/purge_laggards.h"
#include "controller/retired.h"

namespace shellcube::controller {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using net::Role;

// With three controllers a node gets three small requests a second: see journal/controller.md.
constexpr Millis kHeartbeatInterval = 1s;
constexpr Millis kWitnessPatience = 1s;
constexpr Millis kOutcomesInterval = 3s;
// Planning from scratch takes a few ms at 1,000 nodes, so twice a second costs little.
constexpr Millis kRestInterval = 500ms;

// Answers all the calls that are waiting with one piece of blocking work, begun after they came.
template <class Response>
class SharedAnswer {
 public:
  explicit SharedAnswer(std::function<Result<Response>()> work) : work_(std::move(work)) {}

  void Add(std::shared_ptr<net::Call> call) {
    const std::lock_guard lock(mutex_);
    calls_.push_back(std::move(call));
    arrived_.notify_one();
  }

 private:
  void Serve(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (arrived_.wait(lock, stop, [&] { return !calls_.empty(); })) {
      const auto calls = std::exchange(calls_, {});
      lock.unlock();
      const Result<Response> answer = work_();
      for (const auto& call : calls) answer ? call->Respond(*answer) : call->Fail(answer.error());
      lock.lock();
    }
  }

  const std::function<Result<Response>()> work_;
  std::mutex mutex_;
  std::condition_variable_any arrived_;
  std::vector<std::shared_ptr<net::Call>> calls_;
  std::jthread server_{[this](const std::stop_token& stop) { Serve(stop); }};
};

}  // namespace

class Controller::Impl {
 public:
  Impl(const cluster::Config& config, net::Network& network,
       std::shared_ptr<cluster::Catalog> catalog, std::string name)
      : name_(std::move(name)),
        cluster_(config, network, std::move(catalog)),
        office_(cluster_, config, name_),
        survey_(network),
        gateways_(config, network),
        upkeep_(config, network.credentials()) {
    network.Handle<pb::LatestRootRequest>(
        {Role::kNode},
        [this](const auto&, std::shared_ptr<net::Call> call) { root_.Add(std::move(call)); });
    network.Handle<pb::ConfirmedRootRequest>({Role::kNode},
                                             [this](const auto&, std::shared_ptr<net::Call> call) {
                                               confirmed_root_.Add(std::move(call));
                                             });
    network.Handle<pb::HealthRequest>(
        {Role::kAdmin, Role::kGateway},
        [this](const pb::HealthRequest& request, std::shared_ptr<net::Call> call) {
          (request.fresh() ? fresh_health_ : health_).Add(std::move(call));
        });
    Repeat("attending the catalog", [this](const auto&) {
      return office_.Attend(ReachesEnough()).transform([] { return false; });
    });
    Repeat("making room in the catalog",
           [this](const auto&) { return upkeep_.Run().transform([] { return false; }); });
    Repeat("asking the gateways", [this](const auto&) {
      const View view = office_.view();
      if (!gateways_.Waits(view).empty() || !view.laggards.empty())
        gateways_.Ask(view.snapshot->state);
      return false;
    });
    Repeat("recording who lags behind the purge", [this](const auto&) {
      return laggards_.Record(office_.view(), survey_.liveness()).transform([] { return false; });
    });
    Repeat("reading the outcomes of commands", [this](const std::stop_token& stop) {
      const Status read = ExportOutcomes(cluster_.catalog(), office_.view().snapshot->state);
      cluster::Sleep(stop, kOutcomesInterval);
      return read.transform([] { return true; });
    });
    threads_.emplace_back([this](const std::stop_token& stop) { SendHeartbeats(stop); });
    Lead("keeping the layout", Steward(cluster_, office_, survey_));
    Lead("moving files", Mover(cluster_, office_, survey_));
    Repeat("refilling nodes",
           [this, refill = Refiller(cluster_, survey_)](const std::stop_token& stop) {
             const View view = office_.view();
             return view.catalog_up ? false : refill(view, stop);
           });
    Lead("compaction", Compactor(cluster_, office_, survey_, purges_));
    Lead("learning cuboids", Learner(cluster_, config, [this] { return Report(); }));
    Lead("keeping cuboids up", CuboidKeeper(cluster_, office_, [this] { return Report(); }));
    Lead("clean-up", Cleaner(cluster_, config, survey_, pins_, gateways_, purges_));
    Lead("keeping the rights", AccessKeeper(cluster_));
    Lead("purging shared tables", SharedPurger(cluster_));
  }

  ~Impl() {
    for (std::jthread& thread : threads_) thread.request_stop();
    cluster_.network().Stop();
  }

 private:
  void Repeat(std::string what, std::function<Result<bool>(const std::stop_token&)> round) {
    threads_.emplace_back(
        [what = std::move(what), round = std::move(round)](const std::stop_token& stop) {
          for (bool failing = false; !stop.stop_requested();) {
            const Result<bool> more = round(stop);
            if (!more && !failing) spdlog::warn("{} must wait: {}", what, more.error().cause);
            failing = !more;
            if (!more.value_or(false)) cluster::Sleep(stop, kRestInterval);
          }
        });
  }

  void Lead(std::string what, Duty duty) {
    Repeat(std::move(what), [this, duty = std::move(duty)](const std::stop_token& stop) {
      const View view = office_.view();
      return view.term ? duty(view, stop) : false;
    });
  }

  // To commit anything.
  bool ReachesEnough() {
    const Liveness liveness = survey_.liveness();
    const View view = office_.view();
    const pb::State& state = view.snapshot->state;
    const auto is_alive = [&](std::uint32_t node) { return liveness[node].alive; };
    return std::ranges::count_if(state.nodes(), is_alive, &pb::Node::id) >= cluster::kCopies &&
           cluster::HasWriteQuorum(state, is_alive);
  }

  void SendHeartbeats(const std::stop_token& stop) {
    for (auto last = Clock::now(); !stop.stop_requested();
         cluster::Sleep(stop, kHeartbeatInterval)) {
      const View view = office_.view();
      const cluster::SnapshotPtr& snapshot = view.snapshot;
      survey_.Refresh(*snapshot, /*gives_verdicts=*/view.term.has_value());
      const auto before = std::exchange(last, Clock::now());
      if (snapshot->root.version() > 0) {
        survey_.OnTime(snapshot->state, std::chrono::duration_cast<Millis>(last - before));
      }
      ExportHealth(Report(), snapshot->state);
    }
  }

  // Only the leader's clean-up keeps these up to date, and they are some seconds old.
  std::shared_ptr<const pb::State> LastRetired(const View& view) {
    return view.term ? survey_.retired() : std::make_shared<const pb::State>();
  }

  pb::Health Report() {
    const View view = office_.view();
    return Report(view, survey_.liveness(), *LastRetired(view));
  }

  pb::Health Report(const View& view, const Liveness& liveness, const pb::State& retired) {
    pb::Health health = HealthOf(*view.snapshot, liveness);
    CountRetired(retired, liveness, health);
    health.set_controller(name_);
    health.set_leader(view.term.has_value());
    health.set_catalog_up(view.catalog_up);
    purges_.Write(view, liveness, health);
    for (const cluster::OpenChange& change : view.changes)
      health.add_changes(change.record.purpose());
    return health;
  }

  // It is all of one version. A commit moves files from the state to the retired, so a mixture of
  // two would count those in neither.
  pb::Health FreshReport() {
    Status confirmed = office_.AskWitnesses();
    const View view = office_.view();
    std::shared_ptr<const pb::State> retired = LastRetired(view);
    if (confirmed && view.catalog_up) {
      if (const auto pinned = pins_.Read(*view.snapshot))
        retired = std::make_shared<const pb::State>(RetiredFiles(view.snapshot->state, *pinned));
    }
    std::jthread asking([&, &state = view.snapshot->state] {
      if (state.erasure_version() > 0) gateways_.Ask(state);
    });
    const Liveness liveness = survey_.Inspect(*view.snapshot, *retired);
    asking.join();
    // What an operator has been told outlives this controller. A failure is tried again soon.
    std::ignore = laggards_.Record(view, liveness);
    pb::Health health = Report(view, liveness, *retired);
    if (!confirmed) {
      health.set_purged(false);  // A later version may have removed more.
      health.set_doubt(confirmed.error().cause);
      health.set_doubt_remedy(confirmed.error().remedy);
    }
    return health;
  }

  // One recovery on behalf of all the nodes that wait, any of which may just have become a witness.
  Result<pb::Root> ConfirmedRoot() {
    return *SC_TRY(cluster_.witnesses().Recover(cluster::Inquiry::Kind::kCatchUp, name_, RandomId(),
                                                kWitnessPatience))
                .highest;
  }

  const std::string name_;
  cluster::Cluster cluster_;
  Office office_;
  Survey survey_;
  GatewayPurges gateways_;
  PurgeReport purges_{gateways_};
  PurgeLaggards laggards_{cluster_.catalog(), gateways_};
  cluster::CatalogUpkeep upkeep_;
  PinnedVersions pins_{cluster_};
  SharedAnswer<pb::Root> root_{[this] {
    return cluster::ReadRoot(cluster_.catalog()).transform([](auto stored) { return stored.root; });
  }};
  SharedAnswer<pb::Root> confirmed_root_{[this] { return ConfirmedRoot(); }};
  SharedAnswer<pb::Health> health_{[this] { return Report(); }};
  SharedAnswer<pb::Health> fresh_health_{[this] { return FreshReport(); }};
  std::vector<std::jthread> threads_;
};

Controller::Controller(const cluster::Config& config, net::Network& network,
                       std::shared_ptr<cluster::Catalog> catalog, std::string name)
    : impl_(std::make_unique<Impl>(config, network, std::move(catalog), std::move(name))) {}

Controller::~Controller() = default;

}  // namespace shellcube::controller
