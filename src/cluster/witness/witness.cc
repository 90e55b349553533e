#include "cluster/witness/witness.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <tuple>
#include <utility>

#include "base/random_id.h"
#include "base/test_point.h"
#include "cluster/commit/records.h"
#include "cluster/waiting.h"
#include "cluster/witness/bystanders.h"
#include "cluster/witness/old_promises.h"
#include "cluster/witness/quorum.h"
#include "cluster/witness/witness_client.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

// A controller reads the catalog and the witnesses for this. Past it, another is asked.
constexpr auto kControllerTimeout = 3s;
// Between attempts to catch up. A bystander waits a random number of pauses, more in a larger
// cluster, so that all together make about 400 attempts a second whatever their number.
constexpr auto kPause = 100ms;
constexpr std::size_t kNodesPerPause = 20;
// Most attempts ask only a controller, which answers for many. The witnesses are asked this seldom.
constexpr std::size_t kMostAttemptsPerInquiry = 8;
// Short, since the attempt is repeated, and a silent peer mustn't delay asking a controller.
constexpr auto kPeerPatience = 500ms;
// Below the controller's heartbeat, so that `status` never long outlives a record that is gone.
constexpr auto kRecordCheckInterval = 500ms;

}  // namespace

class Witness::Impl {
 public:
  Impl(const Config& config, net::Network& network, const Member& self,
       WitnessRecord::IsUsable is_usable, WitnessRecord::MakeRoom make_room)
      : network_(network),
        controllers_(config.WithRole(net::Role::kController)),
        most_pauses_(1 + (config.WithRole(net::Role::kNode).size() / kNodesPerPause)),
        id_(self.id),
        name_(self.name),
        record_(self.disks, std::move(is_usable), std::move(make_room),
                config.LockOf(self).replace_extension("roster")),
        peers_(std::make_shared<WitnessClient>(config, network)),
        canvass_(config, network),
        memory_({}, boot_) {
    ReadRecord();
    pb::WitnessRequest promised;
    *promised.mutable_fork() = ReadOldPromises(config.LockOf(self).replace_extension("promises"));
    peers_->Learn(memory_.Answer(promised).fork());
    network.Handle<pb::WitnessRequest>(
        {net::Role::kAdmin, net::Role::kNode, net::Role::kGateway, net::Role::kController},
        [this](pb::WitnessRequest request, std::shared_ptr<net::Call> call) {
          Serve(std::move(request), std::move(call));
        });
    catcher_ = std::jthread([this](const std::stop_token& stop) {
      CatchUp(stop);
      GuardRecord(stop);
    });
  }

  bool caught_up() {
    const std::lock_guard lock(mutex_);
    return memory_.caught_up() && has_record_ && !IsPending(memory_.root());
  }

  bool MayClean(std::uint64_t incarnation) {
    const std::lock_guard lock(mutex_);
    return memory_.root().incarnation() == incarnation && !memory_.Answer({}).has_fork();
  }

  std::optional<pb::Root> Published() {
    if (!caught_up()) return std::nullopt;
    const std::lock_guard lock(mutex_);
    const pb::WitnessReply own = memory_.Answer({});
    return own.published() && !own.has_fork() ? std::optional(own.root()) : std::nullopt;
  }

 private:
  struct Waiting {
    pb::WitnessRequest request;
    std::shared_ptr<net::Call> call;
  };

  void Serve(pb::WitnessRequest request, std::shared_ptr<net::Call> call) {
    std::unique_lock lock(mutex_);
    if (memory_.Takes(request)) {
      std::erase_if(waiting_, [](const Waiting& old) { return old.call->cancelled().load(); });
      waiting_.push_back({std::move(request), std::move(call)});
      news_.notify_one();
      return;
    }
    const pb::WitnessReply reply = Answer(request);
    lock.unlock();
    call->Respond(reply);
  }

  // Requires: mutex_ is held.
  pb::WitnessReply Answer(const pb::WitnessRequest& request) {
    pb::WitnessReply reply = memory_.Answer(request);
    reply.set_cannot_sync(!has_record_ || IsPending(memory_.root()));
    reply.set_machine_boot(OwnBoot());
    reply.set_uptime_ms(UptimeMs());
    return reply;
  }

  void SyncNews(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (news_.wait(lock, stop, [&] { return !waiting_.empty(); })) {
      std::vector<Waiting> batch = std::exchange(waiting_, {});
      // The highest goes first, so that one sync serves them all.
      std::ranges::stable_sort(batch, Outranks, [](const Waiting& one) -> const pb::Root& {
        return one.request.root();
      });
      for (const Waiting& one : batch) {
        const bool takes = memory_.Takes(one.request);
        lock.unlock();
        // If this fails, the answer shows the old version, and so acknowledges nothing.
        const bool is_order = takes && one.request.is_order();
        const bool synced =
            takes && (!is_order || FailPoint("recover.node_takes")) && Sync(one.request.root());
        if (synced && is_order) HoldPoint("recover.node_answers");
        lock.lock();
        if (synced && is_order) memory_.OnCaughtUp();
        const pb::WitnessReply reply = Answer(one.request);
        lock.unlock();
        one.call->Respond(reply);
        lock.lock();
      }
    }
  }

  // Even a root that it remembers is written, since that may have come from a leftover.
  bool Sync(const pb::Root& root, bool is_confirmed = false) {
    const std::lock_guard writing(disk_mutex_);
    const pb::Root own = Remembered();
    if (Diverge(root, own)) return false;
    if (!record_.Write(Outranks(root, own) ? root : own, is_confirmed || HasCaughtUp())) {
      spdlog::warn("no disk can keep the witness's record of version {}", root.version());
      return false;
    }
    const std::lock_guard lock(mutex_);
    memory_.OnSynced(root);
    return true;
  }

  void ReadRecord() {
    const std::lock_guard writing(disk_mutex_);
    WitnessRecord::Reading reading = record_.Read();
    const std::lock_guard lock(mutex_);
    memory_.OnRead(std::move(reading.root), reading.is_whole, reading.has_past);
  }

  // A disk may be emptied, damaged or swapped under a running node, and one may come late.
  void GuardRecord(const std::stop_token& stop) {
    while (Sleep(stop, kRecordCheckInterval)) {
      const WitnessRecord::Reading reading = record_.Read();
      std::ranges::for_each(reading.roots, std::bind_front(&Impl::HearFromDisk, this));
      const std::lock_guard writing(disk_mutex_);
      const pb::Root root = Remembered();
      const auto differs = [&](const pb::Root& stored) {
        return Outranks(root, stored) || Outranks(stored, root);
      };
      const bool is_kept = reading.is_whole && reading.matches_roster &&
                           std::ranges::none_of(reading.roots, differs);
      has_record_ = is_kept || record_.Write(root, true);
    }
  }

  // As from any other source: a later root is taken, and one of another history stops everything.
  void HearFromDisk(const pb::Root& stored) {
    pb::WitnessRequest request;
    *request.mutable_root() = stored;
    std::unique_lock lock(mutex_);
    std::ignore = memory_.Answer(request);
    if (!memory_.Takes(request)) return;
    lock.unlock();
    Sync(stored);
  }

  pb::Root Remembered() {
    const std::lock_guard lock(mutex_);
    return memory_.root();
  }

  // Whether it would still know of a fork, if it had that root.
  bool IsUnsettled(const pb::Root& root) {
    const std::lock_guard lock(mutex_);
    return !std::ranges::all_of(memory_.Answer({}).fork().heads(),
                                [&](const pb::Head& head) { return Settles(root, head); });
  }

  bool HasCaughtUp() {
    const std::lock_guard lock(mutex_);
    return memory_.caught_up();
  }

  void CatchUp(const std::stop_token& stop) {
    for (std::size_t attempt = 0; !stop.stop_requested() && !HasCaughtUp(); ++attempt) {
      ReadRecord();
      const Result<pb::Root> root = TryToCatchUp(attempt);
      if (root && CheckHistory(*root) && Sync(*root, true)) {
        spdlog::info("the witness has caught up, at version {}", root->version());
        const std::lock_guard lock(mutex_);
        return memory_.OnCaughtUp();
      }
      // A thousand nodes may be starting, and they mustn't crowd out the few that all wait for.
      for (auto pauses = 1 + (RandomId() % most_pauses_); pauses > 0; --pauses) {
        if (!Sleep(stop, kPause) || IsWitness()) break;
      }
    }
  }

  // After a long absence, only the state reaches back to this node's own root.
  Status CheckHistory(const pb::Root& root) {
    const pb::Root own = Remembered();
    if (own.epoch_lineage() == 0 || own.version() + kLineageLength > root.version()) return {};
    if (!Diverge(SC_TRY(ReadState(network_, root)), own)) return {};
    peers_->Dispute(root);
    std::ignore = FromPeers(Inquiry::Kind::kCatchUp);  // That tells the witnesses.
    return Fail(code::kConflict, "this node has another history");
  }

  bool IsWitness() {
    peers_->Learn(Remembered());
    return std::ranges::contains(WitnessesOf(*peers_->Highest()), id_);
  }

  // The catalog only says who the witnesses are, or that the cluster is new. It is never a vote.
  Result<pb::Root> TryToCatchUp(std::size_t attempt) {
    if (IsWitness() && peers_->Highest()->version() > 1) {
      if (auto root = FromPeers(Inquiry::Kind::kRecover)) return root;
    }
    const Result<pb::Root> catalogs = AskController(attempt, pb::LatestRootRequest());
    if (catalogs) peers_->Learn(*catalogs);
    if (IsWitness()) {
      const bool is_new = catalogs && catalogs->version() == 1;
      return FromPeers(is_new ? Inquiry::Kind::kFound : Inquiry::Kind::kRecover);
    }
    if (catalogs && catalogs->version() > 0) {
      if (const auto confirmed = AskController(attempt, pb::ConfirmedRootRequest())) {
        const pb::Root own = Remembered();
        const bool follows = Outranks(*confirmed, own) || SameVersion(*confirmed, own);
        if (follows && !Diverge(*confirmed, own) && !IsUnsettled(*confirmed)) return *confirmed;
        return FromPeers(Inquiry::Kind::kCatchUp);  // They must hear of this node's root.
      }
    }
    // The catalog may be down or emptied, or this node's idea of who the witnesses are may be old.
    const bool looks_new = catalogs && peers_->Highest()->version() == 0;
    const std::size_t period =
        looks_new ? kMostAttemptsPerInquiry : std::min(most_pauses_, kMostAttemptsPerInquiry);
    if ((attempt + 1) % period == 0) {
      return FromPeers(Inquiry::Kind::kCatchUp);
    }
    return Fail(code::kUnavailable, "the witnesses have yet to catch up");
  }

  Result<pb::Root> AskController(std::size_t attempt, const google::protobuf::Message& request) {
    if (controllers_.empty()) return Fail(code::kUnavailable, "there is no controller");
    const net::Peer controller(controllers_[(boot_ + attempt) % controllers_.size()].Address(),
                               net::Role::kController);
    return SC_TRY(network_.Ask<pb::Root>(controller, request, {}, kControllerTimeout)).message;
  }

  Result<pb::Root> FromPeers(Inquiry::Kind kind) {
    const auto [root, rests_on_disks] = SC_TRY(peers_->Recover(kind, name_, boot_, kPeerPatience));
    const bool is_new = kind == Inquiry::Kind::kFound && root->version() == 1;
    if (rests_on_disks && !is_new) SC_TRY(ConfirmWithOthers(*root));
    return *root;
  }

  Status ConfirmWithOthers(const pb::Root& root) {
    const pb::Root highest = SC_TRY(canvass_.Continue(root));
    if (highest.version() == root.version()) return {};
    spdlog::warn("the witnesses' disks have version {}, but another node has {}", root.version(),
                 highest.version());
    peers_->Learn(highest);
    return Fail(code::kUnavailable, "that version's witnesses must be asked");
  }

  net::Network& network_;
  const std::vector<Member> controllers_;
  const std::size_t most_pauses_;
  const std::uint32_t id_;
  const std::string name_;
  WitnessRecord record_;
  const std::uint64_t boot_ = RandomId();
  const std::shared_ptr<WitnessClient> peers_;
  Canvass canvass_;

  std::mutex disk_mutex_;  // Taken before mutex_.
  std::mutex mutex_;
  std::condition_variable_any news_;
  WitnessMemory memory_;
  std::vector<Waiting> waiting_;
  std::atomic<bool> has_record_ = true;

  std::jthread syncer_{[this](const std::stop_token& stop) { SyncNews(stop); }};
  std::jthread catcher_;
};

Witness::Witness(const Config& config, net::Network& network, const Member& self,
                 WitnessRecord::IsUsable is_usable, WitnessRecord::MakeRoom make_room)
    : impl_(std::make_unique<Impl>(config, network, self, std::move(is_usable),
                                   std::move(make_room))) {}

Witness::~Witness() = default;

bool Witness::caught_up() const { return impl_->caught_up(); }
bool Witness::MayClean(std::uint64_t incarnation) const { return impl_->MayClean(incarnation); }
std::optional<pb::Root> Witness::Published() const { return impl_->Published(); }

}  // namespace shellcube::cluster
