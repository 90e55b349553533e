#include "cluster/witness/witness_client.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <set>
#include <utility>

#include "base/random_id.h"
#include "cluster/waiting.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// The other witnesses are asked after three times a round's usual time. Under the floor, ordinary
// jitter would double the messages. The ceiling is what a paused witness can add to a statement.
constexpr std::chrono::microseconds kLeastHedgeDelay = 2ms;
constexpr std::chrono::microseconds kMostHedgeDelay = 50ms;
// A witness that is catching up tries about this often, so asking sooner learns nothing.
constexpr auto kRetryInterval = 100ms;
// Long enough for a slow disk's sync, and short enough to try again within a caller's patience.
constexpr auto kRequestTimeout = 4s;
// A process that knows no witness asks nodes at large, a few more each retry. The cap keeps a
// thousand such processes, starting together, from each connecting to every node.
constexpr std::size_t kSeedsAtOnce = 5;
constexpr std::size_t kMostOpenRequests = 40;
// The nodes that answered last are remembered: all seven witnesses, and a few that replace them.
constexpr std::size_t kMostResponsive = 10;
// Over this time two machines' uptimes drift apart by some milliseconds at most.
constexpr std::int64_t kLeadHoldsMs = 60'000;

const pb::Node* FindContact(const pb::Root& root, std::uint32_t id) {
  const auto found = std::ranges::find(root.contacts(), id, &pb::Node::id);
  return found == root.contacts().end() ? nullptr : &*found;
}

std::string NamesOf(const pb::Root& root, const std::vector<std::uint32_t>& ids) {
  std::vector<std::string> names;
  for (const std::uint32_t id : ids) {
    if (const pb::Node* node = FindContact(root, id)) names.push_back(node->name());
  }
  return absl::StrJoin(names, ", ");
}

// Why an inquiry hasn't ended, and who is needed.
std::unexpected<Error> NoQuorum(const Inquiry& inquiry, const Hearsay& hearsay) {
  const pb::Root& root = inquiry.root();
  const auto fail = [](const std::string& why, const std::string& remedy) {
    return Fail(code::kUnavailable, "the epoch can't be confirmed: " + why,
                remedy + " `shellcube recover` says what going on regardless may lose.");
  };
  if (hearsay.fork.version() > 0) {
    const Error fork = Explain(hearsay.fork);
    return Fail(code::kUnavailable, "the epoch can't be confirmed: " + fork.cause, fork.remedy);
  }
  if (root.version() == 0) {
    return Fail(code::kUnavailable, "neither the nodes nor the catalog said what the epoch is",
                "Start the cluster, or see `shellcube status` and the leading controller's log.");
  }
  const Inquiry::Roll roll = inquiry.CallRoll();
  if (std::ssize(roll.empty) > kMostFaults) {
    return fail(std::format("the witnesses {} have empty disks", NamesOf(root, roll.empty)),
                "Put their disks back, and start any other witness that is down.");
  }
  const bool is_restarting = !roll.restarted.empty() || !roll.empty.empty();
  if (is_restarting && roll.has_disk_quorum) {
    return fail("the witnesses have restarted, and are asking the other nodes",
                "Start the nodes that are down: half of those, or 32, must answer.");
  }
  if (!roll.unread.empty()) {
    return fail(
        std::format("the witnesses {} have disks that they can't read", NamesOf(root, roll.unread)),
        "Mount or mend those, or replace any that is gone for good with an empty one.");
  }
  const std::string unable =
      NamesOf(root, roll.unable) + ", which await a recovery or have no working disk";
  if (!roll.silent.empty()) {
    const int all = root.witnesses_size();
    const int disks = std::max<int>(DiskQuorum(all), RootQuorum(all) + std::ssize(roll.empty));
    return fail(
        std::format("it needs the witnesses {}, which don't answer{}", NamesOf(root, roll.silent),
                    roll.unable.empty() ? "" : ", or " + unable),
        std::format("Start them: {} of the {} must answer.",
                    is_restarting ? disks : WriteQuorum(all), all));
  }
  return fail(
      roll.unable.empty() ? "too few witnesses have synced it" : "it needs the witnesses " + unable,
      "See their logs, and check their disks.");
}

}  // namespace

Error Explain(const pb::Fork& fork) {
  if (std::ranges::all_of(fork.heads(), &pb::Head::is_pending)) {
    return Fail(code::kUnavailable, "a recovery is under way, or was interrupted",
                "Unless `shellcube recover` is still running, run it again.")
        .error();
  }
  const auto describe = [](std::string* text, const pb::Head& head) {
    *text += std::format("version {} of incarnation {:x}", head.version(), head.incarnation());
  };
  return Fail(code::kUnavailable,
              std::format("{} has another history than the witnesses ({})",
                          fork.found_by().empty() ? "a member" : fork.found_by(),
                          absl::StrJoin(fork.heads(), ", against ", describe)),
              "Each keeps its files. `shellcube recover` compares them, for you to choose one.")
      .error();
}

struct WitnessClient::Errand {
  Inquiry inquiry;
  Clock::time_point began;
  Clock::time_point deadline;
  Callback done;  // Empty once finished.
  std::function<void()> cancel_timer;
  std::set<std::uint32_t> open;    // Asked in this round, with no reply yet.
  std::set<std::uint32_t> rested;  // Not to be asked again before the next tick.
  bool has_moved_on = false;       // To other seeds.
};

WitnessClient::WitnessClient(const Config& config, net::Network& network)
    : network_(network), next_seed_(RandomId()) {
  for (const Member& node : config.WithRole(net::Role::kNode)) {
    seeds_.push_back({node.id, node.Address()});
    network.Suggest(node.id, node.Address());  // Every stored root may have an earlier address.
  }
}

void WitnessClient::Learn(const pb::Root& root) {
  const Lock lock(mutex_);
  hearsay_.Learn(root);
}

void WitnessClient::Learn(const pb::Fork& fork) {
  const Lock lock(mutex_);
  hearsay_.Learn(fork);
}

void WitnessClient::Dispute(const pb::Root& root) {
  const Lock lock(mutex_);
  hearsay_.Learn(root);
  hearsay_.Dispute();
}

RootPtr WitnessClient::Highest() {
  const Lock lock(mutex_);
  return hearsay_.highest;
}

bool WitnessClient::TakeWishForNews() {
  const Lock lock(mutex_);
  return std::exchange(wishes_for_news_, false);
}

std::vector<std::uint32_t> WitnessClient::Responsive() {
  const Lock lock(mutex_);
  return responsive_;
}

Leads WitnessClient::Uptimes() {
  Leads leads{{OwnBoot(), {}}};
  const Lock lock(mutex_);
  for (const auto& [boot, timed] : uptimes_)
    if (UptimeMs() - timed.asked_ms < kLeadHoldsMs) leads.emplace(boot, timed.lead);
  return leads;
}

void WitnessClient::NoteUptime(const pb::WitnessReply& reply, std::int64_t asked_ms) {
  if (reply.machine_boot() == 0) return;
  const std::int64_t now_ms = UptimeMs();
  const Lock lock(mutex_);
  std::erase_if(uptimes_,
                [&](const auto& one) { return now_ms - one.second.asked_ms >= kLeadHoldsMs; });
  uptimes_[reply.machine_boot()] = {
      .lead = {.least_ms = reply.uptime_ms() - now_ms, .most_ms = reply.uptime_ms() - asked_ms},
      .asked_ms = asked_ms};
}

void WitnessClient::Start(Inquiry::Kind kind, std::chrono::milliseconds patience, Callback done) {
  Start(kind, {}, 0, patience, std::move(done));
}

Result<RootPtr> WitnessClient::Run(Inquiry::Kind kind, std::chrono::milliseconds patience) {
  return Await<RootPtr>(patience, [&](Callback done) { Start(kind, patience, std::move(done)); });
}

Result<WitnessClient::Recovery> WitnessClient::Recover(Inquiry::Kind kind, std::string name,
                                                       std::uint64_t boot,
                                                       std::chrono::milliseconds patience) {
  ErrandPtr errand;
  RootPtr highest = SC_TRY(Await<RootPtr>(patience, [&](Callback done) {
    errand = Start(kind, std::move(name), boot, patience, std::move(done));
  }));
  const Lock lock(mutex_);
  return Recovery{std::move(highest), errand->inquiry.rests_on_disks()};
}

WitnessClient::ErrandPtr WitnessClient::Start(Inquiry::Kind kind, std::string name,
                                              std::uint64_t boot,
                                              std::chrono::milliseconds patience, Callback done) {
  const auto now = Clock::now();
  Lock lock(mutex_);
  auto errand = std::make_shared<Errand>(Inquiry(hearsay_, kind, std::move(name), boot), now,
                                         now + patience, std::move(done));
  const auto hedge_delay = std::clamp(3 * usual_time_, kLeastHedgeDelay, kMostHedgeDelay);
  const pb::WitnessRequest& request = errand->inquiry.request();
  const Reach reach = errand->inquiry.root().version() == 0      ? Reach::kOtherNodesToo
                      : request.has_root() || request.has_fork() ? Reach::kAllWitnesses
                                                                 : Reach::kQuorum;
  Advance(errand, errand->inquiry.Decide(), reach, lock);
  Arm(errand, hedge_delay);
  return errand;
}

void WitnessClient::Arm(const ErrandPtr& errand, std::chrono::microseconds delay) {
  auto cancel =
      network_.After(delay, [self = shared_from_this(), errand] { self->OnTick(errand); });
  Lock lock(mutex_);
  if (errand->done) {
    errand->cancel_timer = std::move(cancel);
    return;
  }
  lock.unlock();
  cancel();
}

void WitnessClient::OnTick(const ErrandPtr& errand) {
  const auto now = Clock::now();
  Lock lock(mutex_);
  if (!errand->done) return;
  if (now >= errand->deadline) return Finish(errand, NoQuorum(errand->inquiry, hearsay_), lock);
  errand->rested.clear();
  const bool slow = now - errand->began > 2 * kRetryInterval;
  Advance(
      errand, errand->inquiry.Decide(),
      slow || errand->inquiry.root().version() == 0 ? Reach::kOtherNodesToo : Reach::kAllWitnesses,
      lock);
  Arm(errand, kRetryInterval);
}

void WitnessClient::OnReply(const ErrandPtr& errand, int round, std::uint32_t node,
                            const Result<net::Reply<pb::WitnessReply>>& reply) {
  Lock lock(mutex_);
  if (!errand->done) return;
  const bool useful = reply && reply->message.caught_up();
  std::erase(responsive_, node);
  if (useful) {
    responsive_.insert(responsive_.begin(), node);
    if (responsive_.size() > kMostResponsive) responsive_.pop_back();
  }
  if (round == errand->inquiry.round()) {
    errand->open.erase(node);
    errand->rested.insert(node);
  }
  Advance(errand,
          reply ? errand->inquiry.OnReply(round, node, reply->message) : Inquiry::Step::kWait,
          useful ? Reach::kNobody : Reach::kAllWitnesses, lock);
}

void WitnessClient::Advance(const ErrandPtr& errand, Inquiry::Step step, Reach reach, Lock& lock) {
  if (step == Inquiry::Step::kDone) {
    const auto took =
        std::chrono::duration_cast<std::chrono::microseconds>(Clock::now() - errand->began);
    usual_time_ += (std::min(took, kMostHedgeDelay) - usual_time_) / 8;
    return Finish(errand, errand->inquiry.is_recovery() ? hearsay_.highest : hearsay_.published,
                  lock);
  }
  if (step == Inquiry::Step::kNewRound) {
    errand->open.clear();
    errand->rested.clear();
    reach = Reach::kAllWitnesses;
  }
  if (reach == Reach::kNobody) return lock.unlock();

  const std::vector<Target> targets = ChooseTargets(*errand, reach);
  const pb::WitnessRequest request = errand->inquiry.request();
  const int round = errand->inquiry.round();
  lock.unlock();
  for (const Target& target : targets) {
    network_.Send<pb::WitnessReply>(net::NodeAt(target.address, target.node), request, {},
                                    kRequestTimeout,
                                    [self = shared_from_this(), errand, round, node = target.node,
                                     asked_ms = UptimeMs()](const auto& reply) {
                                      if (reply) self->NoteUptime(reply->message, asked_ms);
                                      self->OnReply(errand, round, node, reply);
                                    });
  }
}

void WitnessClient::Finish(const ErrandPtr& errand, Result<RootPtr> result, Lock& lock) {
  const Callback done = std::exchange(errand->done, nullptr);
  const auto cancel_timer = std::exchange(errand->cancel_timer, nullptr);
  lock.unlock();
  if (cancel_timer) cancel_timer();
  done(std::move(result));
}

std::vector<WitnessClient::Target> WitnessClient::ChooseTargets(Errand& errand, Reach reach) {
  const pb::Root& root = errand.inquiry.root();
  std::vector<std::uint32_t> nodes = errand.inquiry.Unanswered();
  if (reach == Reach::kQuorum && root.outgoing_witnesses().empty()) {
    std::ranges::stable_sort(nodes, {}, [&](std::uint32_t node) {
      return std::ranges::find(responsive_, node) - responsive_.begin();
    });
    nodes.resize(std::min<std::size_t>(nodes.size(), ReadQuorum(root.witnesses_size())));
  }

  std::vector<Target> targets;
  const auto add = [&](Target target) {
    if (!errand.rested.contains(target.node) && errand.open.insert(target.node).second) {
      targets.push_back(std::move(target));
    }
  };
  for (const std::uint32_t id : nodes) {
    if (const pb::Node* node = FindContact(root, id)) add({id, node->address()});
  }
  if (reach != Reach::kOtherNodesToo) return targets;
  wishes_for_news_ = true;
  for (std::size_t i = 0; i < std::min(kSeedsAtOnce, seeds_.size()); ++i) {
    if (errand.open.size() < kMostOpenRequests) add(seeds_[(next_seed_ + i) % seeds_.size()]);
  }
  // Every node may be recovering at once, and each would soon be connected to all the others.
  if (!errand.inquiry.is_recovery() ||
      (root.version() == 0 && !std::exchange(errand.has_moved_on, true))) {
    next_seed_ += kSeedsAtOnce;
  }
  return targets;
}

}  // namespace shellcube::cluster
