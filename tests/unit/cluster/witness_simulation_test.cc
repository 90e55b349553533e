// Drives the real witnesses and inquiries through lost, repeated and reordered messages, crashes,
// old, empty and late disks, a catalog that goes back, and replacements. No read may go back in
// time.
#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <ranges>
#include <vector>

#include "cluster/simulation.h"
#include "cluster/witness/quorum.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;
using simulation::Actor;
using simulation::Millis;
using std::ranges::elements_of;

constexpr std::uint32_t kNodes = 8;

enum class Disks : std::uint8_t { kOnTime, kLate, kLateAndTakenForRead };

class WitnessWorld : public simulation::World {
 public:
  explicit WitnessWorld(std::uint64_t seed, Disks disks = Disks::kOnTime)
      : World(seed), disks_(disks) {
    catalog_.set_version(1);
    SetLineage(catalog_, {}, Random());
    for (std::uint32_t node = 0; node < witness_count_; ++node) catalog_.add_witnesses(node);
    catalog_disks_ = {catalog_};
    for (std::uint32_t node = 0; node < kNodes; ++node) {
      nodes_[node].disks = {pb::Root(), catalog_};
      Start(node);
    }
    for (int writer = 0; writer < 2; ++writer) Spawn(Write());
    for (int gateway = 0; gateway < 3; ++gateway) Spawn(Read());
    Spawn(Disturb());
  }

  void Run() {
    RunFor(3s);
    calm_ = true;
    RunFor(1s);
    const auto before = std::pair(reads_, seen_);
    RunFor(500ms);
    if (has_lost_too_much_) return;  // That may take an operator.
    EXPECT_GT(reads_, before.first) << "reads are stuck";
    EXPECT_GT(seen_, before.second) << "commits are stuck";
  }

 private:
  struct Node {
    std::optional<WitnessMemory> memory;  // Empty while it is down.
    std::uint64_t boot = 0;
    std::vector<pb::Root> disks;  // All that its disk has ever held.
    bool behind = false;          // Its disk went back, and it hasn't caught up since.
    Millis slow_until{};
    Millis deaf_until{};  // Cut off from writers, though not from the other nodes.
  };

  struct Errand {
    std::shared_ptr<Hearsay> hearsay;
    Inquiry inquiry;
    bool done = false;
  };

  void Transmit(std::uint32_t node, const std::function<void()>& arrive) {
    for (int copies = calm_ ? 1 : OneIn(8) ? 0 : OneIn(8) ? 2 : 1; copies > 0; --copies) {
      const bool slow = !calm_ && (OneIn(10) || now() < nodes_[node].slow_until);
      After(UpTo(slow ? 200ms : 3ms), arrive);
    }
  }

  void Sync(std::uint32_t node, const pb::Root& root) {
    if (Outranks(root, nodes_[node].memory->root())) nodes_[node].disks.push_back(root);
    nodes_[node].memory->OnSynced(root);
  }

  void Ask(const std::shared_ptr<Errand>& errand, std::uint32_t node) {
    const int round = errand->inquiry.round();
    const auto answer = [=, this](const pb::WitnessRequest& request) {
      if (nodes_[node].memory->Takes(request)) Sync(node, request.root());
      Transmit(node, [=, this, reply = nodes_[node].memory->Answer(request)] {
        EXPECT_FALSE(reply.has_fork());
        if (!errand->done) Follow(errand, errand->inquiry.OnReply(round, node, reply));
      });
    };
    Transmit(node, [=, this, request = errand->inquiry.request()] {
      if (!nodes_[node].memory) return;
      if (request.has_root() && !calm_ && now() < nodes_[node].deaf_until) return;
      if (!nodes_[node].memory->Takes(request)) return answer(request);
      After(UpTo(5ms), [=, this, boot = nodes_[node].boot] {
        if (nodes_[node].boot == boot) answer(request);  // A crash loses what isn't synced yet.
      });
    });
  }

  void Follow(const std::shared_ptr<Errand>& errand, Inquiry::Step step, bool resend = false) {
    errand->done = step == Inquiry::Step::kDone;
    if (errand->done || (step == Inquiry::Step::kWait && !resend)) return;
    for (const std::uint32_t node : errand->inquiry.Unanswered()) Ask(errand, node);
  }

  Actor Inquire(std::shared_ptr<Hearsay> hearsay, Inquiry::Kind kind, bool& done,
                std::string name = {}, std::uint64_t boot = 0) {
    const auto errand = std::make_shared<Errand>(hearsay, Inquiry(*hearsay, kind, name, boot));
    for (int tick = 0; tick < 60 && !errand->done; ++tick) {
      if (tick % 6 == 0) Follow(errand, errand->inquiry.Decide(), /*resend=*/true);
      if (tick % 12 == 11) Ask(errand, Below(kNodes));
      co_yield 4ms;
    }
    done = std::exchange(errand->done, true);
  }

  void Start(std::uint32_t node) {
    nodes_[node].boot = Random();
    nodes_[node].memory.emplace(nodes_[node].disks.back(), nodes_[node].boot);
    if (disks_ != Disks::kOnTime && !calm_ && OneIn(2)) MountLate(node);
    Spawn(CatchUp(node, nodes_[node].boot));
  }

  // For a while it can read only another disk, which has nothing or a leftover.
  void MountLate(std::uint32_t id) {
    Node& node = nodes_[id];
    node.memory->OnRead(node.disks[Below(node.disks.size())],
                        /*is_whole=*/disks_ == Disks::kLateAndTakenForRead, /*has_past=*/true);
    After(UpTo(OneIn(4) ? 600ms : 30ms), [&node, boot = node.boot] {
      if (node.boot == boot) node.memory->OnRead(node.disks.back(), true, true);
    });
  }

  Actor CatchUp(std::uint32_t node, std::uint64_t boot) {
    const auto hearsay = std::make_shared<Hearsay>();
    for (bool done = false; !done;) {
      hearsay->Learn(nodes_[node].memory->root());
      const bool with_catalog = (calm_ || catalog_up_) && OneIn(3);
      if (with_catalog) hearsay->Learn(catalog_);
      // With more than two empty disks too, nothing tells such a cluster from a new one.
      const bool is_new = with_catalog && catalog_.version() == 1 && !empties_many_;
      const auto kind = is_new ? Inquiry::Kind::kFound : Inquiry::Kind::kRecover;
      co_yield elements_of(Inquire(hearsay, kind, done, std::to_string(node), boot));
      co_yield UpTo(5ms);
      if (nodes_[node].boot != boot) co_return;
    }
    Sync(node, *hearsay->highest);
    // The late disk is off the roster now, whatever it has.
    if (const pb::Root& root = nodes_[node].memory->root();
        Outranks(root, nodes_[node].disks.back()) || Outranks(nodes_[node].disks.back(), root)) {
      nodes_[node].disks.push_back(root);
    }
    nodes_[node].memory->OnCaughtUp();
    nodes_[node].behind = false;
    CheckQuorums();
  }

  void See(const pb::Root& root) {
    for (std::uint64_t version = root.version(); const std::uint32_t id : root.lineage()) {
      const auto [known, is_news] = history_.try_emplace(version--, id);
      EXPECT_EQ(known->second, id) << "two versions were published as " << known->first;
      if (!is_news) break;
    }
    seen_ = std::max(seen_, root.version());
    for (const auto* nodes : {&root.witnesses(), &root.outgoing_witnesses()}) {
      std::uint64_t& told = told_[{nodes->begin(), nodes->end()}];
      told = std::max(told, root.version());
    }
    CheckQuorums();
  }

  // Stricter than watching reads: no read could go back, whichever quorum it happened to ask.
  void CheckQuorums() {
    for (const auto& [witnesses, version] : told_) {
      const auto stale = std::ranges::count_if(witnesses, [&](std::uint32_t node) {
        const auto& memory = nodes_[node].memory;
        return memory && memory->caught_up() && memory->root().version() < version;
      });
      EXPECT_LT(stale, ReadQuorum(static_cast<int>(witnesses.size())))
          << "a quorum lacks " << version;
    }
  }

  void Commit() {
    catalog_disks_.push_back(catalog_);
    catalog_.set_version(catalog_.version() + 1);
    catalog_.clear_published();
    SetLineage(catalog_, catalog_disks_.back(), Random());
    if (!catalog_.outgoing_witnesses().empty()) {
      if (OneIn(2)) catalog_.clear_outgoing_witnesses();
    } else if (OneIn(5)) {
      catalog_.mutable_outgoing_witnesses()->Swap(catalog_.mutable_witnesses());
      const std::uint32_t first = Below(kNodes);
      for (std::uint32_t i = 0; i < witness_count_; ++i)
        catalog_.add_witnesses((first + i) % kNodes);
    }
  }

  Actor Write() {
    while (true) {
      co_yield UpTo(20ms);
      if (!catalog_up_ && !calm_) continue;
      const auto hearsay = std::make_shared<Hearsay>();
      const pb::Root parent = catalog_;
      hearsay->Learn(parent);
      bool done = false;
      co_yield elements_of(Inquire(hearsay, Inquiry::Kind::kRead, done));
      if (!done || !SameVersion(catalog_, parent)) continue;
      if (!SameVersion(*hearsay->published, parent)) {
        catalog_ = *hearsay->published;
        continue;
      }
      Commit();
      if (OneIn(4)) continue;  // The writer dies.
      const pb::Root own = catalog_;
      hearsay->Learn(own);
      co_yield elements_of(Inquire(hearsay, Inquiry::Kind::kPublish, done));
      if (!done || !Includes(*hearsay->published, own)) continue;
      See(own);
      if (OneIn(2)) Announce(own);
    }
  }

  void Announce(const pb::Root& root) {
    pb::WitnessRequest request;
    *request.mutable_root() = root;
    request.mutable_root()->set_published(true);
    for (std::uint32_t node = 0; node < kNodes; ++node) {
      Transmit(node, [=, this] {
        if (nodes_[node].memory && nodes_[node].memory->Takes(request)) Sync(node, request.root());
      });
    }
  }

  Actor Read() {
    for (auto hearsay = std::make_shared<Hearsay>();;) {
      co_yield UpTo(40ms);
      if (OneIn(3)) {  // The gateway restarts, and first hears of some old root.
        hearsay = std::make_shared<Hearsay>();
        const std::vector<pb::Root>& old = nodes_[Below(kNodes)].disks;
        hearsay->Learn(old[Below(old.size())]);
      }
      const std::uint64_t floor = seen_;
      bool done = false;
      const auto kind = OneIn(4) ? Inquiry::Kind::kRead : Inquiry::Kind::kQuery;
      co_yield elements_of(Inquire(hearsay, kind, done));
      if (!done) continue;
      EXPECT_GE(hearsay->published->version(), floor) << "a read went back, at " << now();
      See(*hearsay->published);
      ++reads_;
    }
  }

  void Crash(std::uint32_t id, bool loses_disk, std::optional<Millis> downtime = {}) {
    Node& node = nodes_[id];
    if (!node.memory) return;
    node.memory.reset();
    node.boot = 0;
    const auto behind = std::ranges::count(nodes_, true, &Node::behind);
    if (loses_disk && (behind < kMostFaults || (empties_many_ && now() > 1s))) {
      node.disks.resize(empties_many_ ? 1 : 1 + Below(node.disks.size()));
      node.behind = true;
      has_lost_too_much_ |= behind >= kMostFaults;
    }
    After(downtime.value_or(UpTo(OneIn(4) ? 200ms : 5ms)), [this, id] { Start(id); });
  }

  // Two witnesses miss some commits. All stop, and those two return first, with those that have
  // lost their disks. Faults drawn one by one hardly ever line up like that.
  Actor Blackout() {
    catalog_up_ = true;
    co_yield 300ms;
    std::vector<std::uint32_t> order = WitnessesOf(catalog_);
    std::ranges::rotate(order, order.begin() + Below(order.size()));
    const pb::Root before = catalog_;
    for (const std::uint32_t node : order | std::views::take(2)) Crash(node, false, 700ms);
    co_yield 695ms;
    for (const std::uint32_t node :
         order | std::views::drop(2) | std::views::take(empties_many_ ? 3 : 2)) {
      Crash(node, true, 5ms);
    }
    for (std::uint32_t node = 0; node < kNodes; ++node) Crash(node, false, 500ms);
    if (catalog_goes_back_) catalog_ = before;
    catalog_up_ = !empties_many_;
    co_yield 500ms;
  }

  Actor Disturb() {
    while (!calm_) {
      if (now() < 1500ms && OneIn(60)) co_yield elements_of(Blackout());
      if (OneIn(4)) catalog_up_ = !catalog_up_;
      if (catalog_goes_back_ && OneIn(3)) {
        catalog_ = OneIn(2) ? catalog_disks_.back() : catalog_disks_[Below(catalog_disks_.size())];
      }
      if (OneIn(2)) nodes_[Below(kNodes)].slow_until = now() + UpTo(300ms);
      if (OneIn(2)) nodes_[Below(kNodes)].deaf_until = now() + UpTo(300ms);
      if (OneIn(20)) {
        for (std::uint32_t node = 0; node < kNodes; ++node) Crash(node, OneIn(2));
      } else {
        Crash(Below(kNodes), !OneIn(4));
      }
      co_yield UpTo(50ms);
    }
  }

  const Disks disks_;
  const std::uint32_t witness_count_ = 3 + Below(5);
  const bool catalog_goes_back_ = OneIn(2);
  // Any number of disks may be emptied, though none goes back to an old copy.
  const bool empties_many_ = OneIn(5);
  bool has_lost_too_much_ = false;
  std::array<Node, kNodes> nodes_;
  std::vector<pb::Root> catalog_disks_;  // What it held before each commit.
  pb::Root catalog_;
  bool catalog_up_ = true;
  bool calm_ = false;
  std::uint64_t seen_ = 1;
  std::map<std::vector<std::uint32_t>, std::uint64_t>
      told_;                                        // The last version seen under each set.
  std::map<std::uint64_t, std::uint32_t> history_;  // The id of each published version.
  std::uint64_t reads_ = 0;
};

TEST(WitnessSimulation, NoReadGoesBackAndAllResumesAfterFaults) {
  simulation::ForEachSeed(2000, [](std::uint64_t seed) { WitnessWorld(seed).Run(); });
}

TEST(WitnessSimulation, AnyNumberOfDisksMayComeLate) {
  simulation::ForEachSeed(500, [](std::uint64_t seed) { WitnessWorld(seed, Disks::kLate).Run(); });
}

TEST(WitnessSimulation, AVoteOnUnreadDisksLosesAVersion) {
  EXPECT_TRUE(simulation::SomeSeedFailsWith("a quorum lacks", 500, [](std::uint64_t seed) {
    WitnessWorld(seed, Disks::kLateAndTakenForRead).Run();
  }));
}

}  // namespace
}  // namespace shellcube::cluster
