#include "cluster/cluster.h"

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <tuple>
#include <utility>
#include <vector>

#include "cluster/catalog/owned_catalog.h"
#include "cluster/commit/bootstrap.h"
#include "cluster/commit/records.h"
#include "cluster/placement/twins.h"
#include "cluster/snapshots.h"
#include "cluster/waiting.h"
#include "cluster/witness/bystanders.h"
#include "cluster/witness/witness_client.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;
using Reader = std::function<void(Result<SnapshotPtr>)>;

// A witness that restarts is back within this, so statements wait through it and don't fail.
constexpr auto kWitnessPatience = 5s;
// The most that paused nodes can delay an acknowledgement. The witnesses already have the root.
constexpr auto kAnnouncementPatience = 3s;
// A pin must be recorded well within the seconds that clean-up waits before it reads them.
constexpr auto kChoreInterval = 250ms;
// A fresh report waits for the nodes, the witnesses and the catalog, any of which may be silent.
constexpr auto kHealthTimeout = 8s;
// Only the leader knows of repairs in progress, so its report is worth a wait that no one notices.
constexpr auto kLeaderHeadStart = 300ms;

// Lets the readers that arrive during one inquiry share the next. It outlives the Cluster while an
// inquiry is open, and then only fails readers.
class ReaderQueue : public std::enable_shared_from_this<ReaderQueue> {
 public:
  ReaderQueue(std::shared_ptr<WitnessClient> witnesses, Snapshots& snapshots)
      : witnesses_(std::move(witnesses)), snapshots_(&snapshots) {}

  void Add(Reader reader) {
    std::unique_lock lock(mutex_);
    waiting_.push_back(std::move(reader));
    if (!asking_) AskForWaiting(lock);
  }

  // Serves the readers whose version isn't in memory, until stopped.
  void LoadStates(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (wanted_.wait(lock, stop, [&] { return !unloaded_.empty(); })) {
      const std::vector<Reader> readers = std::exchange(unloaded_, {});
      const RootPtr root = unloaded_root_;
      lock.unlock();
      const Result<SnapshotPtr> snapshot = snapshots_->Open(*root);
      for (const Reader& reader : readers) reader(snapshot);
      lock.lock();
    }
    snapshots_ = nullptr;
  }

 private:
  void AskForWaiting(std::unique_lock<std::mutex>& lock) {
    asking_ = !waiting_.empty();
    if (!asking_) return lock.unlock();
    asked_ = std::exchange(waiting_, {});
    lock.unlock();
    witnesses_->Start(
        Inquiry::Kind::kQuery, kWitnessPatience,
        [self = shared_from_this()](const Result<RootPtr>& root) { self->OnRead(root); });
  }

  void OnRead(const Result<RootPtr>& root) {
    std::unique_lock lock(mutex_);
    std::vector<Reader> readers = std::exchange(asked_, {});
    const Result<SnapshotPtr> snapshot =
        root.and_then([&](const RootPtr& read) -> Result<SnapshotPtr> {
          if (snapshots_ == nullptr) return Fail(code::kUnavailable, "the process is stopping");
          return snapshots_->Find(*read);
        });
    if (snapshot && *snapshot == nullptr) {
      unloaded_root_ = *root;
      std::ranges::move(std::exchange(readers, {}), std::back_inserter(unloaded_));
      wanted_.notify_one();
    }
    AskForWaiting(lock);
    for (const Reader& reader : readers) reader(snapshot);
  }

  const std::shared_ptr<WitnessClient> witnesses_;

  std::mutex mutex_;
  std::condition_variable_any wanted_;
  Snapshots* snapshots_;
  bool asking_ = false;
  std::vector<Reader> waiting_;
  std::vector<Reader> asked_;
  std::vector<Reader> unloaded_;
  RootPtr unloaded_root_;  // Published, and no older than any of those readers needs.
};

Result<pb::Root> RootOfCatalog(Catalog& catalog) {
  const StoredRoot stored = SC_TRY(ReadRoot(catalog));
  if (stored.root.version() == 0) return NoFirstVersion();
  return stored.root;
}

// The controllers' reports, as they come.
struct HealthPoll {
  std::mutex mutex;
  std::condition_variable arrived;
  std::size_t open = 0;
  Result<pb::Health> best = Fail(code::kUnavailable, "no controller answers",
                                 "Start the controllers, with `shellcube up` on their machines.");
};

}  // namespace

class Cluster::Impl {
 public:
  Impl(const Config& cluster_config, net::Network& cluster_network,
       std::shared_ptr<Catalog> cluster_catalog, std::string gateway)
      : config(cluster_config),
        network(cluster_network),
        catalog(std::move(cluster_catalog)),
        snapshots(*catalog, network, std::move(gateway)) {}

  const Config config;
  net::Network& network;
  const std::shared_ptr<Catalog> catalog;
  Snapshots snapshots;
  const std::shared_ptr<WitnessClient> witnesses = std::make_shared<WitnessClient>(config, network);
  const std::shared_ptr<ReaderQueue> readers = std::make_shared<ReaderQueue>(witnesses, snapshots);
  std::atomic<int> starved_changes = 0;

 private:
  // What needs the catalog, and must therefore never be waited for. Failures are simply repeated.
  void DoChores(const std::stop_token& stop) {
    while (Sleep(stop, kChoreInterval)) {
      if (witnesses->TakeWishForNews()) {
        if (const auto stored = ReadRoot(*catalog)) witnesses->Learn(stored->root);
      }
      std::ignore = snapshots.RecordPins();
    }
  }

  std::jthread loader_{[this](const std::stop_token& stop) { readers->LoadStates(stop); }};
  std::jthread chores_{[this](const std::stop_token& stop) { DoChores(stop); }};
};

Cluster::Cluster(const Config& config, net::Network& network, std::string gateway)
    : Cluster(config, network, std::make_shared<OwnedCatalog>(config, network.credentials()),
              std::move(gateway)) {}

Cluster::Cluster(const Config& config, net::Network& network, std::shared_ptr<Catalog> catalog,
                 std::string gateway)
    : impl_(std::make_unique<Impl>(config, network, std::move(catalog), std::move(gateway))) {}

Cluster::~Cluster() = default;

Catalog& Cluster::catalog() { return *impl_->catalog; }
net::Network& Cluster::network() { return impl_->network; }
Snapshots& Cluster::snapshots() { return impl_->snapshots; }
WitnessClient& Cluster::witnesses() { return *impl_->witnesses; }
std::atomic<int>& Cluster::starved_changes() { return impl_->starved_changes; }

Status Cluster::Bootstrap(std::chrono::milliseconds patience) {
  return Persist(patience, [&] { return TryBootstrap(*this, impl_->config); });
}

void Cluster::Published(std::function<void(Result<SnapshotPtr>)> done) {
  impl_->readers->Add(std::move(done));
}

Result<SnapshotPtr> Cluster::Published() {
  return Await<SnapshotPtr>(3 * kWitnessPatience, [&](Reader done) { Published(std::move(done)); });
}

Result<SnapshotPtr> Cluster::Latest() {
  witnesses().Learn(SC_TRY(RootOfCatalog(catalog())));
  const RootPtr root = SC_TRY(witnesses().Run(Inquiry::Kind::kRead, kWitnessPatience));
  SnapshotPtr latest = SC_TRY(Open(*root));
  // Only a command reads its configuration afresh. A member's may be from before the nodes moved.
  const Config& config = impl_->config;
  if (network().credentials().certificate == config.CredentialsFor(net::Role::kAdmin).certificate) {
    SC_TRY(CheckNoTwin(config, network(), latest->state));
  }
  return latest;
}

Result<SnapshotPtr> Cluster::Unconfirmed() { return Open(SC_TRY(RootOfCatalog(catalog()))); }

Result<SnapshotPtr> Cluster::Open(const pb::Root& root) { return snapshots().Open(root); }

Status Cluster::Publish(const pb::Root& root, bool announce) {
  witnesses().Learn(root);
  const RootPtr published = SC_TRY(witnesses().Run(Inquiry::Kind::kPublish, kWitnessPatience));
  if (!Includes(*published, root)) {
    return Fail(code::kConflict, "the change is not among the versions that were last published",
                "Run the same command again.");
  }
  if (!announce) return {};
  return Announce(network(), *SC_TRY(Open(root)), kAnnouncementPatience);
}

Result<pb::Health> Cluster::Health(bool fresh) {
  const std::vector<Member> controllers = impl_->config.WithRole(net::Role::kController);
  const auto poll = std::make_shared<HealthPoll>();
  poll->open = controllers.size();
  pb::HealthRequest request;
  request.set_fresh(fresh);
  for (const Member& controller : controllers) {
    network().Send<pb::Health>({controller.Address(), net::Role::kController}, request, {},
                               kHealthTimeout, [poll](Result<net::Reply<pb::Health>> reply) {
                                 const std::lock_guard lock(poll->mutex);
                                 --poll->open;
                                 if (reply && !(poll->best && poll->best->leader())) {
                                   poll->best = std::move(reply->message);
                                 }
                                 poll->arrived.notify_one();
                               });
  }
  std::unique_lock lock(poll->mutex);
  poll->arrived.wait(lock, [&] { return poll->open == 0 || poll->best; });
  poll->arrived.wait_for(lock, kLeaderHeadStart,
                         [&] { return poll->open == 0 || poll->best->leader(); });
  return poll->best;
}

}  // namespace shellcube::cluster
