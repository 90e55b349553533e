#include "cluster/commit/change.h"

#include <algorithm>
#include <format>
#include <map>
#include <ranges>
#include <set>
#include <thread>
#include <tuple>
#include <utility>
#include <variant>
#include <vector>

#include "base/file_digest.h"
#include "base/parallel.h"
#include "base/random_id.h"
#include "base/test_point.h"
#include "cluster/commit/arrivals.h"
#include "cluster/commit/commit_rules.h"
#include "cluster/commit/lease.h"
#include "cluster/commit/place.h"
#include "cluster/commit/pulse.h"
#include "cluster/commit/records.h"
#include "cluster/commit/standby.h"
#include "cluster/placement/holders.h"
#include "cluster/snapshots.h"
#include "cluster/transfer/ask_all.h"
#include "cluster/transfer/files.h"
#include "cluster/waiting.h"
#include "cluster/witness/bystanders.h"
#include "cluster/witness/witness_client.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// For the witnesses to confirm the catalog's root. A commit needs them, so it is long.
constexpr auto kWitnessPatience = 5s;
// Short, since a commit waits for it. A node that misses it is only passed no files.
constexpr auto kProbeTimeout = 1s;
// The nodes that are passed files at once. The threads mostly wait for them.
constexpr std::size_t kCopyThreads = 64;
// Trades a waiting writer's reads of the catalog against its delay once the lock is free.
constexpr auto kLockPollInterval = 100ms;
// For a command that has a place, and has yet to ask for the lock. Most list their files sooner.
constexpr auto kPlacePatience = 5s;
// Losing a race to commit needn't mean asking every holder again, unless it took long.
constexpr auto kConfirmationLife = 3s;
// The longest that upkeep lets others commit first, since one of them may be stuck.
constexpr auto kLongestYield = 20s;
// Ten seconds become ten minutes, in which a night's load fits.
constexpr int kMostDoublings = 6;

std::unexpected<Error> Ended() {
  return Fail(code::kConflict,
              "the change has expired, since this process was paused or cut off from the catalog",
              "Run the same command again.");
}

}  // namespace

class Change::Impl {
 public:
  Impl(Cluster& cluster, ChangeOptions options) : cluster_(cluster), options_(std::move(options)) {
    if (options_.fence) fences_.push_back(*options_.fence);
  }

  // Only etcd's leader renews leases. A partition can keep renewals from it while commits get
  // through, so the next try asks for a lease that needs none. The controller's work can wait.
  ~Impl() {
    if (lease_ && lease_->starved()) {
      ++cluster_.starved_changes();
    } else {
      cluster_.starved_changes() = 0;
    }
    KeepPlace();
  }

  Status Queue() {
    const int doublings =
        options_.fence ? 0 : std::min(cluster_.starved_changes().load(), kMostDoublings);
    change_.record.set_purpose(options_.purpose);
    change_.record.set_table(std::to_underlying(options_.table));
    change_.record.set_lock(options_.lock);
    change_.record.set_lifetime_s(static_cast<std::uint32_t>(options_.lifetime.count())
                                  << doublings);
    change_.record.set_has_pulse(doublings > 0);
    change_.revision = 0;
    while (!is_staged_) is_staged_ = SC_TRY(Patiently([&] { return TryStage(); }));
    if (place() != nullptr) *place() = {.number = PlaceOf(change_)};
    return {};
  }

  Status Begin() {
    wants_lock_ = true;
    SC_TRY(Queue());
    SC_TRY(AwaitLock());
    return ReadBase();
  }

  Status Join(std::uint64_t id) {
    const auto changes = SC_TRY(Patiently([&] { return ReadChanges(); }));
    SC_TRY(ReadBase());
    const auto found = std::ranges::find(changes, id, &OpenChange::id);
    if (found == changes.end()) return Ended();
    change_ = *found;
    Hold(change_.lease);
    lease_->SetShared(true);
    return {};
  }

  Result<SnapshotPtr> Commit(const Mutation& mutation) {
    for (turn_ = {.yields_until = Clock::now() + kLongestYield};; turn_.has_lost = true) {
      Prepared prepared = SC_TRY(Patiently([&] { return Prepare(mutation); }));
      if (const auto* unchanged = std::get_if<SnapshotPtr>(&prepared)) {
        SC_TRY(Patiently([&] { return Publish((*unchanged)->root); }));
        return *unchanged;
      }
      if (auto* proposal = std::get_if<Proposal>(&prepared)) {
        if (SnapshotPtr committed = SC_TRY(Settle(std::move(*proposal)))) return committed;
      }
    }
  }

  Result<SnapshotPtr> CommitLocked(pb::TableLock lock, const Mutation& mutation) {
    ChangeOptions options = options_;
    options.lock = lock;
    Impl holder(cluster_, std::move(options));
    SC_TRY(holder.Begin());
    Require(holder);
    Result<SnapshotPtr> committed = Commit(mutation);
    fences_.pop_back();
    return committed;
  }

  void Require(const Impl& other) {
    fences_.push_back({KeyUnder(kChangesPrefix, other.change_.lease), Transaction::Guard::kCreated,
                       other.change_.revision});
  }

  [[nodiscard]] std::uint64_t id() const { return change_.id(); }
  [[nodiscard]] const SnapshotPtr& base() const { return base_; }
  Lease& lease() { return *lease_; }

 private:
  struct Proposal {
    Snapshot snapshot;
    Transaction transaction;
  };
  struct LostRace {};
  // The latest version stands for a mutation that has no effect.
  using Prepared = std::variant<LostRace, SnapshotPtr, Proposal>;

  // Of one call of Commit.
  struct Turn {
    Clock::time_point yields_until;
    bool has_lost = false;
    bool has_claimed = false;
  };

  // While it stays the same, the change can't have ended and been brought back. The term alone
  // won't do: an etcd that is restored from a snapshot counts its terms from the start.
  using Tenure = std::pair<std::uint64_t, std::uint64_t>;
  [[nodiscard]] Tenure TenureIn(std::uint64_t term) const { return {term, lease_->lapses()}; }

  template <class Attempt>
  std::invoke_result_t<Attempt> Patiently(const Attempt& attempt) {
    auto result = Persist(options_.patience, attempt, [this](const std::string& reason) {
      if (options_.arrival) options_.arrival->OnHeldUp();
      if (options_.on_wait) options_.on_wait(reason);
    });
    if (!result && result.error().Is(code::kUnavailable) && options_.on_timeout)
      options_.on_timeout();
    return result;
  }

  [[nodiscard]] std::chrono::seconds lifetime() const {
    return std::chrono::seconds(change_.record.lifetime_s());
  }

  [[nodiscard]] Place* place() const {
    return options_.lock == pb::TABLE_LOCK_NONE ? nullptr : options_.place.get();
  }

  // Leaves the staging record to the command, until it has another.
  void KeepPlace() {
    if (place() == nullptr || !std::exchange(is_staged_, false)) return;
    place()->lease = std::move(lease_);
    place()->pulse = std::move(pulse_);
  }

  void Hold(LeaseId id) {
    change_.lease = id;
    lease_ = std::make_unique<Lease>(cluster_.catalog(), id, lifetime());
  }

  // A revision makes an id of its own only in the term in which a published root chose its base.
  Result<bool> TryStage() {
    if (options_.arrival) SC_TRY(options_.arrival->Reach(cluster_));
    HoldPoint("commit.before_queueing");
    const Outcome read = SC_TRY(cluster_.catalog().Apply({.read_prefixes = {kRootKey}}));
    const StoredRoot stored = SC_TRY(RootIn(read));
    if (stored.root.version() == 0) return NoFirstVersion();
    if (stored.MayHaveGoneBack()) {
      SC_TRY(RuleOutLostChild(cluster_, stored, kWitnessPatience));
      return false;
    }
    if (!SC_TRY(Reconcile(cluster_, stored, kWitnessPatience))) return false;
    // A command keeps its files while it waits to commit. The controller would write them again.
    if (options_.fence) SC_TRY(CheckPublishable(cluster_.network(), stored.root, kWitnessPatience));

    if (std::exchange(first_tenure_.first, stored.term) != stored.term) lease_.reset();
    if (!lease_) Hold(SC_TRY(cluster_.catalog().Grant(lifetime())));
    if (change_.record.has_pulse()) {
      pulse_.reset();
      pulse_ = SC_TRY(Pulse::Start(cluster_.catalog(), change_.lease, options_.lifetime));
    }
    change_.record.set_id_base(stored.root.id_base());
    change_.record.set_seen_version(wants_lock_ ? stored.root.version() : 0);
    if (place() != nullptr) {
      change_.record.set_place(place()->number);
      // This stands for the record's id, if that should go before this process has seen it.
      if (place()->number == 0) place()->number = stored.root.id_base() + read.revision + 1;
    }
    const std::string key = KeyUnder(kChangesPrefix, change_.lease);
    const auto staged = cluster_.catalog().Apply(
        {.guards = {{key, Transaction::Guard::kCreated, 0}},
         .puts = {{key, change_.record.SerializeAsString(), change_.lease}}});
    if (staged) {
      if (options_.arrival)
        options_.arrival->OnQueued(
            {.version = stored.root.version(), .revision = staged->revision});
      if (staged->term != stored.term || place() == nullptr) return staged->term == stored.term;
      const Result<OpenChange> own = FindOwn(SC_TRY(ReadChanges()));
      if (own) change_ = *own;
      return own.has_value();
    }
    if (!staged.error().Is(code::kNotFound)) return std::unexpected(staged.error());
    // An earlier copy may have been listed, and have expired. Only a place makes it safe to go on.
    if (!options_.fence && !options_.place) return Ended();
    lease_.reset();
    return Fail(code::kUnavailable, "the catalog is too slow to keep a lease");
  }

  Result<std::vector<OpenChange>> ReadChanges() {
    return ChangesIn(SC_TRY(cluster_.catalog().List(kChangesPrefix)));
  }

  Result<OpenChange> FindOwn(std::span<const OpenChange> changes) const {
    const auto found = std::ranges::find(changes, change_.lease, &OpenChange::lease);
    if (found == changes.end() || (change_.revision != 0 && found->revision != change_.revision)) {
      return Ended();
    }
    return *found;
  }

  // A command that only keeps its place may be stalled on its input, and has read no facts. It
  // holds back only those that must follow it.
  [[nodiscard]] bool MayPass(const OpenChange& other) const {
    return other.record.seen_version() == 0 &&
           (options_.order == Order::kAny || PlaceOf(change_) < PlaceOf(other));
  }

  Status AwaitLock() {
    const auto deadline = Clock::now() + options_.lock_patience;
    const auto passes_from = Clock::now() + kPlacePatience;
    for (std::uint64_t announced = 0;; std::this_thread::sleep_for(kLockPollInterval)) {
      auto changes = SC_TRY(Patiently([&] { return ReadChanges(); }));
      change_ = SC_TRY(FindOwn(changes));
      EndPulseless(cluster_.catalog(), changes);
      if (place() != nullptr && MustGiveWay(changes, change_)) {
        KeepPlace();
        SC_TRY(Queue());
        continue;
      }
      if (Clock::now() >= passes_from)
        std::erase_if(changes, [&](const OpenChange& other) { return MayPass(other); });
      const OpenChange* blocker = Blocker(changes, change_);
      if (blocker == nullptr) return {};
      const std::string reason =
          std::format("the table is busy with the {}", blocker->record.purpose());
      if (Clock::now() >= deadline || options_.stop.stop_requested()) {
        if (options_.on_timeout && options_.lock_patience > 0ms) options_.on_timeout();
        return Fail(code::kConflict, reason, "Try again later.");
      }
      if (std::exchange(announced, blocker->revision) != blocker->revision && options_.on_wait) {
        options_.on_wait(reason);
      }
    }
  }

  Status ReadBase() {
    base_ = SC_TRY(Patiently([&] { return cluster_.Latest(); }));
    return CheckStandby(base_->state);
  }

  // A refresh replaces tables without their locks, so it ends whatever was being made of them.
  [[nodiscard]] Status CheckStandby(const pb::State& state) const {
    if (IsStandby(state) && !options_.fence && !options_.suits_standby) return RefusedByStandby();
    const pb::Restore& last = LastRestore(state);
    if (options_.table == TableId{} || !last.has_standby() ||
        last.source() == LastRestore(base_->state).source()) {
      return {};
    }
    return Fail(code::kConflict, "the standby was refreshed meanwhile");
  }

  // The controller acknowledges nothing, and announces every version anyway.
  Status Publish(const pb::Root& root) { return cluster_.Publish(root, !options_.fence); }

  Result<Prepared> Prepare(const Mutation& mutation) {
    const std::optional<StoredRoot> stored = SC_TRY(ReadPublishedRoot());
    if (!stored) return LostRace();
    const SnapshotPtr parent = SC_TRY(cluster_.Open(stored->root));
    SC_TRY(CheckStandby(parent->state));
    pb::State state = parent->state;
    const Effect effect = SC_TRY(mutation(state));
    if (effect != Effect::kNone) SC_TRY(CheckNotOvertaken(parent->state, options_));
    auto notes = SC_TRY(NoteArrival(cluster_.catalog(), options_, effect, stored->revision));
    if (!notes) return LostRace();
    notes_ = *std::move(notes);
    if (effect == Effect::kNone) return parent;
    NoteServed(state, options_);
    // Or each attempt would leave a state on the disks.
    SC_TRY(CheckPublishable(cluster_.network(), RootOf(state, {}), kWitnessPatience));
    Advance(state, effect);
    if (state.epoch() != parent->state.epoch()) SetLineage(state, RandomId());
    // `recover` may have nothing else to tell it from an abandoned rival.
    if (!options_.fence) state.add_commands(static_cast<std::uint32_t>(RandomId()));
    if (!options_.moves_files) KeepHolders(parent->state, state);
    if (const Tenure now = TenureIn(stored->term); std::exchange(confirmed_tenure_, now) != now) {
      confirmed_until_ = {};
      retagged_.clear();
    }
    SC_TRY(SecureNewFiles(parent->state, state));
    return Propose(*stored, std::move(state));
  }

  // The catalog's root, once it is published: no version commits before its parent is, so a change
  // of witnesses always reaches the old ones. Nothing, if the witnesses have a later version, or
  // it is another change's turn.
  Result<std::optional<StoredRoot>> ReadPublishedRoot() {
    const Transaction read{.guards = fences_, .read_prefixes = {kRootKey, kChangesPrefix}};
    const Outcome outcome = SC_TRY(cluster_.catalog().Apply(read));
    if (!outcome.applied) return Ended();
    const std::vector<OpenChange> changes = SC_TRY(ChangesIn(outcome.reads[1]));
    const OpenChange own = SC_TRY(FindOwn(changes));
    StoredRoot stored = SC_TRY(RootIn(outcome));
    if (options_.moves_files && TenureIn(stored.term) != first_tenure_) return Ended();
    if (!TakeTurn(own, changes, stored)) return std::nullopt;
    if (!SC_TRY(Reconcile(cluster_, stored, kWitnessPatience))) return std::nullopt;
    return stored;
  }

  // Commits race, and upkeep makes one after another, so a slower writer would lose every time.
  // Commands go before repair, and that before the rest. False means that this one must wait.
  bool TakeTurn(OpenChange own, std::span<const OpenChange> changes, const StoredRoot& stored) {
    const bool is_command = !options_.fence && !options_.is_minor;
    const std::uint32_t rank = is_command ? 2 : options_.moves_files || options_.is_minor ? 1 : 0;
    if (rank > 0 && turn_.has_lost && !turn_.has_claimed) {
      own.record.set_claimed_rank(rank);
      const std::string key = KeyUnder(kChangesPrefix, own.lease);
      // The root's guard keeps a late copy of this from undoing the commit's own record.
      const Result<Outcome> claim =
          cluster_.catalog().Apply({.guards = {{key, Transaction::Guard::kCreated, own.revision},
                                               {.key = kRootKey, .revision = stored.revision}},
                                    .puts = {{key, own.record.SerializeAsString(), own.lease}}});
      turn_.has_claimed = claim && claim->applied;
    }
    const auto outranks = [&](const OpenChange& one) { return one.record.claimed_rank() > rank; };
    if (Clock::now() > turn_.yields_until || std::ranges::none_of(changes, outranks)) return true;
    std::this_thread::sleep_for(kLockPollInterval);
    return false;
  }

  // Gives each new file in `state` three holders that have just been seen to have it. They are in
  // service in this very version, so an order to drain them either finds the file or came first.
  Status SecureNewFiles(const pb::State& parent, pb::State& state) {
    std::vector<pb::Shard> added = NewFiles(parent, state);
    if (added.empty()) return {};
    Files files(cluster_.network(), state.nodes(), RelievedNodes(state));
    if (Clock::now() > confirmed_until_ || !AreSecure(confirmed_, added, state)) {
      if (confirmed_tenure_ != first_tenure_) SC_TRY(Retag(files, state, added));
      SC_TRY(files.Confirm(id(), added));
      confirmed_until_ = Clock::now() + kConfirmationLife;
      confirmed_ = std::move(added);
    }
    DropLeavers(state, confirmed_);
    ApplyHolders(confirmed_, state);
    // Against every parent, since the commit that got in first may have been a move. A draining
    // node that this adds holds older files, so its drain is not over.
    confirmed_ = NewFiles(parent, state);
    Unstrand(files, state, confirmed_);
    ApplyHolders(confirmed_, state);
    return CheckAnswerable(state, confirmed_);
  }

  // The change may have ended before the catalog went back, and an order to delete its files may
  // still be on its way. That spares what is written again, so only such holders are kept.
  Status Retag(Files& files, const pb::State& state, std::vector<pb::Shard>& added) {
    const std::vector<pb::Node> nodes(state.nodes().begin(), state.nodes().end());
    for (const pb::Node& node : nodes) retagged_.try_emplace(node.id());
    const auto statuses = Probe(cluster_.network(), nodes, kProbeTimeout);
    std::ignore = ParallelFor(nodes.size(), kCopyThreads, [&](std::size_t i) -> Status {
      if (!statuses[i]) return {};
      const std::uint32_t node = nodes[i].id();
      std::set<Digest>& done = retagged_.at(node);
      for (const pb::Shard& shard : added) {
        for (const pb::File& file : shard.files()) {
          if (!std::ranges::contains(file.holders(), node) || done.contains(DigestOf(file)))
            continue;
          if (!files.Copy(id(), shard.key(), file, NodeId{node})) return {};
          done.insert(DigestOf(file));
        }
      }
      return {};
    });
    std::set<std::uint32_t> awaited = NodesInService(state);
    for (const auto& [node, status] : std::views::zip(nodes, statuses)) {
      if (status) awaited.erase(node.id());
    }
    const auto may_return = [&](std::uint32_t node) { return awaited.contains(node); };
    for (pb::Shard& shard : added) {
      for (pb::File& file : *shard.mutable_files()) {
        const auto lacks_it = [&](std::uint32_t node) {
          return !retagged_[node].contains(DigestOf(file));
        };
        if (std::ranges::all_of(file.holders(), lacks_it)) {
          if (std::ranges::none_of(file.holders(), may_return)) return Ended();
          return Fail(code::kUnavailable, "no node has the new file " + DigestOf(file).Hex(),
                      "See 'shellcube status', and run the command again.");
        }
        erase_if(*file.mutable_holders(), lacks_it);
      }
    }
    return {};
  }

  // The race is lost if the catalog has moved on, or back, since `parent` was read.
  Result<Prepared> Propose(const StoredRoot& parent, pb::State state) {
    pb::Root root =
        SC_TRY(StoreState(cluster_.network(), id(), state, cluster_.witnesses().Responsive()));
    Descend(parent, RandomId(), root);
    NoteInRoot(parent.root, options_, root);
    Transaction commit = CommitOf(root, parent.revision, change_);
    std::ranges::copy(fences_, std::back_inserter(commit.guards));
    std::ranges::copy(notes_, std::back_inserter(commit.guards));
    // A version that is committed and can't be published stops every query.
    SC_TRY(CheckPublishable(cluster_.network(), root, kWitnessPatience));
    const Outcome notice = SC_TRY(cluster_.catalog().Apply(NoticeOf(commit)));
    if (!notice.applied || TenureIn(notice.term) != confirmed_tenure_) return LostRace();
    return Proposal{{std::move(root), std::move(state)}, std::move(commit)};
  }

  // Copies new files to the nodes that have the rest of their shards. If that fails, repair does
  // it. So only a shard that no node could answer for waits for a slow one.
  void Unstrand(Files& files, const pb::State& state, std::vector<pb::Shard>& added) {
    struct Want {
      const pb::Shard* shard;
      pb::File* file;
      bool is_vital;
    };
    const ShardIndex<const pb::Shard> shards = IndexShards(state);
    // The threads below only read: even a message's mutable accessor writes to it.
    std::map<std::uint32_t, std::vector<Want>> wants;
    for (pb::Shard& shard : added) {
      const pb::Shard& whole = *shards.at(IdOf(shard.key()));
      const bool is_vital = CompleteHolders(whole).empty();
      for (const std::uint32_t node : Stranded(whole, shard)) {
        if (!is_vital && laggards_.contains(node)) continue;
        for (pb::File& file : *shard.mutable_files()) {
          if (!std::ranges::contains(file.holders(), node)) {
            wants[node].emplace_back(&shard, &file, is_vital);
          }
        }
      }
    }
    std::vector<pb::Node> nodes;
    std::ranges::copy_if(state.nodes(), std::back_inserter(nodes),
                         [&](const pb::Node& node) { return wants.contains(node.id()); });
    for (auto& [node, list] : wants) std::ranges::stable_partition(list, &Want::is_vital);
    const auto statuses = Probe(cluster_.network(), nodes, kProbeTimeout);
    std::vector<std::size_t> copied(nodes.size());
    std::ignore = ParallelFor(nodes.size(), kCopyThreads, [&](std::size_t i) -> Status {
      if (!statuses[i]) return {};
      for (const auto& [shard, file, is_vital] : wants.at(nodes[i].id())) {
        if (!is_vital && (statuses[i]->is_slow() || statuses[i]->starved_ms() > 0)) break;
        const auto copy = is_vital ? &Files::Copy : &Files::CopyQuickly;
        if (!(files.*copy)(id(), shard->key(), *file, NodeId{nodes[i].id()})) break;
        ++copied[i];
      }
      return {};
    });
    for (const auto& [node, count] : std::views::zip(nodes, copied)) {
      const std::span<const Want> wanted = wants.at(node.id());
      for (const Want& want : wanted.first(count)) want.file->add_holders(node.id());
      if (count < wanted.size()) laggards_.insert(node.id());
    }
  }

  // Sends the commit, and publishes it. Null means that it never will be. The catalog's answer
  // can't settle that: it may have refused only a second copy, and it may lose what it took.
  Result<SnapshotPtr> Settle(Proposal proposal) {
    HoldPoint("commit.before_catalog");
    const Result<Outcome> sent = cluster_.catalog().Apply(proposal.transaction);
    SnapshotPtr own;
    if (sent && sent->applied) {
      own = cluster_.snapshots().Adopt(std::exchange(proposal.snapshot, {}));
      if (FailPoint("commit.publish") && Publish(own->root)) {
        HoldPoint("commit.published");
        return own;
      }
    }
    const auto found = Patiently([&] { return LookFor(own ? *own : proposal.snapshot); });
    if (!found) return Unknown(found.error());
    if (!*found) return nullptr;
    return own ? own : cluster_.snapshots().Adopt(std::move(proposal.snapshot));
  }

  // Whether the published history has it. That is certain once any version has its number.
  Result<bool> LookFor(const Snapshot& proposed) {
    SnapshotPtr latest = SC_TRY(cluster_.Latest());
    while (latest->root.version() < proposed.root.version()) {
      SC_TRY(RuleOutLostChild(cluster_, SC_TRY(ReadRoot(cluster_.catalog())), kWitnessPatience));
      latest = SC_TRY(cluster_.Latest());
    }
    if (options_.fence) {  // Only the roots name the controller's commits, and only recent ones.
      const std::uint64_t age = latest->root.version() - proposed.root.version();
      if (std::cmp_less(age, latest->root.lineage_size()))
        return Includes(latest->root, proposed.root);
      return Fail(code::kLimit, "too many versions have followed");
    }
    if (!HasCommandsOf(latest->state, proposed.state)) return false;
    SC_TRY(Publish(latest->root));
    return true;
  }

  [[nodiscard]] std::unexpected<Error> Unknown(const Error& why) const {
    return Fail(
        code::kOutcomeUnknown,
        std::format("the {} may or may not be committed, since {}", options_.purpose, why.cause),
        std::format("{}{}Check whether it is before you run the command again.", why.remedy,
                    why.remedy.empty() ? "" : " "));
  }

  Cluster& cluster_;
  const ChangeOptions options_;
  std::vector<Transaction::Guard> fences_;  // Further conditions of a commit.
  OpenChange change_;
  bool wants_lock_ = false;  // Otherwise its record only keeps a place, and has seen no version.
  bool is_staged_ = false;
  Tenure first_tenure_;
  std::unique_ptr<Lease> lease_;
  std::unique_ptr<Pulse> pulse_;
  SnapshotPtr base_;

  Turn turn_;
  std::vector<Transaction::Guard> notes_;  // See arrivals.h.
  std::vector<pb::Shard> confirmed_;
  Clock::time_point confirmed_until_;
  Tenure confirmed_tenure_;
  std::map<std::uint32_t, std::set<Digest>> retagged_;  // On each node, in that tenure.
  std::set<std::uint32_t> laggards_;  // Each has failed to take a stranded file in time.
};

Change::Change(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
Change::~Change() = default;

Result<std::unique_ptr<Change>> Change::Begin(Cluster& cluster, ChangeOptions options) {
  auto impl = std::make_unique<Impl>(cluster, std::move(options));
  SC_TRY(impl->Begin());
  return std::unique_ptr<Change>(new Change(std::move(impl)));
}

Status Change::Queue(Cluster& cluster, ChangeOptions options) {
  return Impl(cluster, std::move(options)).Queue();
}

Result<std::unique_ptr<Change>> Change::Join(Cluster& cluster, std::uint64_t id,
                                             ChangeOptions options) {
  auto impl = std::make_unique<Impl>(cluster, std::move(options));
  SC_TRY(impl->Join(id));
  return std::unique_ptr<Change>(new Change(std::move(impl)));
}

std::uint64_t Change::id() const { return impl_->id(); }
LeaseId Change::lease() const { return impl_->lease().id(); }
const SnapshotPtr& Change::base() const { return impl_->base(); }
void Change::SetShared(bool shared) { impl_->lease().SetShared(shared); }
void Change::Require(const Change& other) { impl_->Require(*other.impl_); }
Result<SnapshotPtr> Change::Commit(const Mutation& mutation) { return impl_->Commit(mutation); }
Result<SnapshotPtr> Change::CommitLocked(pb::TableLock lock, const Mutation& mutation) {
  return impl_->CommitLocked(lock, mutation);
}

Result<SnapshotPtr> CommitChange(Cluster& cluster, ChangeOptions options,
                                 const Mutation& mutation) {
  return SC_TRY(Change::Begin(cluster, std::move(options)))->Commit(mutation);
}

Result<bool> Reconcile(Cluster& cluster, const StoredRoot& stored,
                       std::chrono::milliseconds patience) {
  cluster.witnesses().Learn(stored.root);
  const RootPtr published = SC_TRY(cluster.witnesses().Run(Inquiry::Kind::kRead, patience));
  if (SameVersion(*published, stored.root)) return true;
  // Nearly always there has just been another commit, and this write's guard fails.
  SC_TRY(cluster.catalog().Apply(RestoreRoot(*published, stored.revision)));
  return false;
}

Status RuleOutLostChild(Cluster& cluster, const StoredRoot& stored,
                        std::chrono::milliseconds patience) {
  // One that a witness has is published instead, so that its writer needn't start again.
  const std::vector<pb::Node> nodes(stored.root.contacts().begin(), stored.root.contacts().end());
  for (const auto& reply : AskForRoots(cluster.network(), nodes)) {
    if (reply) cluster.witnesses().Learn(reply->root());
  }
  if (SC_TRY(Reconcile(cluster, stored, patience))) {
    SC_TRY(CheckPublishable(cluster.network(), stored.root, patience));
    SC_TRY(cluster.catalog().Apply(ReplaceRoot(EmptyChild(stored, RandomId()), stored.revision)));
  }
  return {};
}

}  // namespace shellcube::cluster
