#include "cluster/gather/node_tracker.h"

#include <algorithm>
#include <cmath>

#include "base/bytes.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;

// Finding silent nodes. See journal/stragglers.md.

// A node that owes an answer is probed after twice the typical latency, within these bounds. Sooner
// than the first, probes would rival the queries' own messages. The second is what a paused node
// can add to a query under full load, before its probe has even been sent.
constexpr Duration kLeastQuiet = 10ms;
constexpr Duration kMostQuiet = 300ms;
// One that has answered probes since its last reply gets up to half of the typical latency.
constexpr Duration kMostQuietOfBusy = 1s;
constexpr int kMostQuietDoublings = 5;  // Enough to get from the least to the most.
// In an exchange every node waits for dozens, for seconds. Those are probed at this gap in all. A
// dead one is soon among the last few that owe an answer, and then has most of the probes.
constexpr Duration kBetweenProbesOfLong = 100ms;
constexpr Duration kMostQuietOfLong = 10s;
// A probe may take its usual time and so many deviations, which is more than TCP's four since a
// false alarm repeats whole scans. The floor is a few of the kernel's time slices, which a busy
// node's network thread may have to wait for. The ceiling keeps a pause within a 3 s answer.
constexpr double kProbeDeviations = 6;
constexpr double kLeastProbePatienceSeconds = 0.025;
constexpr double kMostProbePatienceSeconds = 1;
// Delays come in bursts of seconds, as when many connections open at once.
constexpr double kAlarmMemorySeconds = 5;
// While a process doubts its own link, a probe has time for TCP to send it again three times.
// Asking other holders meanwhile would use that same link, and double every node's work.
constexpr double kDoubtingPatienceSeconds = 2;
constexpr std::size_t kLeastLateForDoubt = 3;  // Any two may really be down.
constexpr Duration kLatelyHeard = 3s;
// Ten probes a second cost nothing, and a node that returns is used again within a query's time.
constexpr Duration kProbeAgainAfter = 100ms;
// A false alarm is mostly over by then, and so isn't passed along the merge tree.
constexpr Duration kRumourAfter = 500ms;
// Having heard a node outweighs a rumour for longer than the rumour took to arise.
constexpr Duration kFirstHandFor = 2 * kRumourAfter;

// Pricing nodes. Each memory is the time in which the figure fades to 1/e. Same entry.

// At 400 nodes a merger hears from each neighbour about twice a second. With 0.5 s it chose
// blindly.
constexpr double kBacklogMemorySeconds = 3;
// A refusal speaks of a queue, which drains in seconds. Pace is the machine's, and lasts longer.
constexpr double kPenaltyMemorySeconds = 2;
constexpr double kPaceMemorySeconds = 10;
// A pace within this of the others' is taken for noise. With 1.5, the simulated p99 was 11% longer.
constexpr double kPaceNoise = 1.1;
// Enough to shun a node, and little enough to fade within seconds of its recovery.
constexpr double kMostPenalty = 30;
// In parcels. It keeps a queue of one from seeming infinitely worse than none, and gives an idle
// node's slowness something to multiply.
constexpr double kIdlePrice = 3;
// Times the usual queue. From 2 to 4 did as well: see journal/choked-stretches.md.
constexpr double kCrowded = 3;

// Among fewer, a pace is measured against only a few other replies, and one stall can double it.
constexpr std::size_t kLeastNodesToSpare = 16;
// Older news may be no better than what its hearer has.
constexpr Duration kNewsLasts = 1s;

// Choosing mergers. See journal/tree-or-flat.md.

// Fixed favourites used 1.22 times the mean CPU. With turns this long it was 1.13, as with none.
constexpr Duration kFavourLasts = 2s;
// Well within a turn, so that a favourite which has too much is relieved in that turn.
constexpr double kMergingMemorySeconds = 0.5;
// Of a core. Every scan waits for its slowest node, so none may lose much more to merging.
constexpr double kFullMergingShare = 0.1;

double Seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

double Fade(Duration age, double memory_seconds) {
  return std::exp(-std::max(Seconds(age), 0.0) / memory_seconds);
}

void Blend(double& average, double sample, double weight) {
  average += (sample - average) * weight;
}

}  // namespace

double Noise(std::uint64_t seed, NodeId node) {
  return 1 + (static_cast<double>(Mix(seed + std::to_underlying(node)) % 1024) / 10240);
}

double NodeTracker::Node::Pace(Time now) const {
  return std::max(1.0, std::exp(log_pace * Fade(now - paced, kPaceMemorySeconds)) / kPaceNoise);
}

double NodeTracker::Node::Penalty(Time now) const {
  return penalty * Fade(now - penalized, kPenaltyMemorySeconds);
}

void NodeTracker::OnSent(NodeId node, std::size_t parcels, Time now, bool is_long) {
  Node& known = nodes_[node];
  known.long_open += is_long ? 1 : 0;
  known.in_flight += parcels;
  known.open.push_back(now);
  if (!known.unanswered_since) known.unanswered_since = now;
  hedges_ = std::min(kHedgeBurst, hedges_ + kHedgeShare);
  moves_ = std::min(kMoveBurst, moves_ + kMoveShare);
}

void NodeTracker::OnEnded(NodeId node, std::size_t parcels, Time sent, bool is_long) {
  Node& known = nodes_[node];
  known.long_open -= is_long ? 1 : 0;
  known.in_flight -= parcels;
  known.open.erase(std::ranges::find(known.open, sent));
}

bool NodeTracker::HasEarlierOpen(NodeId node, Time sent) const {
  return nodes_.at(node).open.front() < sent;
}

void NodeTracker::OnAnswer(NodeId node, std::size_t backlog, Duration latency, Time now) {
  Node& known = nodes_[node];
  Hear(known, now);
  known.idle_probes = 0;
  OnBacklog(known, static_cast<double>(backlog), now);
  Blend(latency_s_, Seconds(latency), 1 / std::min(++answers_, 64.0));
}

// The mean is geometric, so that one node which reads its disks doesn't speak for all.
void NodeTracker::OnStandInPrice(double price) {
  stand_in_price_ *= std::pow(price / stand_in_price_, 1 / std::clamp(answers_, 1.0, 64.0));
}

void NodeTracker::OnPace(NodeId node, double ratio, Time now) {
  Node& known = nodes_[node];
  known.log_pace *= Fade(now - std::exchange(known.paced, now), kPaceMemorySeconds);
  Blend(known.log_pace, std::log(ratio), 1.0 / 4);
}

void NodeTracker::OnMerging(NodeId node, Duration cost, Time now) {
  Node& known = nodes_[node];
  known.merging_s *= Fade(now - std::exchange(known.merged, now), kMergingMemorySeconds);
  known.merging_s += Seconds(cost);
}

void NodeTracker::Penalize(NodeId node, Time now) {
  Node& known = nodes_[node];
  known.penalty = std::min(kMostPenalty, (1.25 * known.Penalty(now)) + 0.25);
  known.penalized = now;
}

void NodeTracker::OnUnreachable(NodeId node, Time now) {
  Node& known = nodes_[node];
  if (!known.silent) known.next_probe = now;
  SetSilent(known, true, now);
}

void NodeTracker::OnRumour(NodeId node, Time now) {
  const std::optional<Time> heard = nodes_[node].heard;
  if (!heard || now - *heard > kFirstHandFor) OnUnreachable(node, now);
}

std::optional<NodeTracker::News> NodeTracker::NewsOf(NodeId node, Time now) const {
  const auto found = nodes_.find(node);
  if (found == nodes_.end() || found->second.paced + kNewsLasts < now) return std::nullopt;
  const Node& known = found->second;
  return News{.node = node,
              .backlog = known.others + static_cast<double>(known.in_flight),
              .pace = std::exp(known.log_pace)};
}

void NodeTracker::OnNews(const News& news, Time now) {
  Node& known = nodes_[news.node];
  OnBacklog(known, news.backlog, now);
  known.log_pace = std::log(news.pace);
  known.paced = now;
}

std::vector<NodeId> NodeTracker::Tick(Time now) {
  const double patience = DoubtsOwnLink(now) ? kDoubtingPatienceSeconds : ProbePatienceSeconds(now);
  const auto owing_long = std::ranges::count_if(nodes_, [](const auto& named) {
    return named.second.has_only_long() && !named.second.silent;
  });
  const Duration quiet_of_long = std::min(owing_long * kBetweenProbesOfLong, kMostQuietOfLong);
  std::vector<NodeId> probes;
  for (auto& [id, node] : nodes_) {
    if (node.probed) {
      const Time since = std::max(*node.probed, node.heard.value_or(*node.probed));
      if (Seconds(now - since) > patience) SetSilent(node, true, now);
    } else if (node.silent ? now >= node.next_probe
                           : node.unanswered_since &&
                                 now - *node.unanswered_since > QuietAllowed(node, quiet_of_long)) {
      node.probed = now;
      probed_.insert(id);
      probes.push_back(id);
    }
  }
  std::ranges::sort(probes);  // The map's order differs between runs.
  return probes;
}

void NodeTracker::OnProbe(NodeId node, bool answered, Time now) {
  Node& known = nodes_[node];
  const Duration took = now - std::exchange(known.probed, std::nullopt).value_or(now);
  probed_.erase(node);
  known.next_probe = now + kProbeAgainAfter;
  if (!answered) return SetSilent(known, true, now);
  Hear(known, now);
  known.idle_probes = std::min(known.idle_probes + 1, kMostQuietDoublings);
  // The answer of a node that was paused for long says little about the next one.
  if (Seconds(took) > 2 * kMostProbePatienceSeconds) return;
  const double patience = ProbePatienceSeconds(now);
  const double sample = std::min(Seconds(took), 2 * patience);
  Blend(probe_deviation_s_, std::abs(sample - probe_s_), 1.0 / 8);
  Blend(probe_s_, sample, 1.0 / 16);
  // A false alarm repeats work without any budget, so the same delay must not soon cause another.
  if (Seconds(took) > patience) {
    false_alarm_s_ = Seconds(took);
    false_alarm_at_ = now;
  }
}

void NodeTracker::OnBytes(NodeId node, Time when) {
  Node& known = nodes_[node];
  if (known.probed && when > *known.probed && when > known.heard) Hear(known, when);
}

bool NodeTracker::IsSilent(NodeId node) const {
  const auto known = nodes_.find(node);
  return known != nodes_.end() && known->second.silent;
}

std::optional<Time> NodeTracker::LastHeard(NodeId node) const {
  const auto known = nodes_.find(node);
  return known == nodes_.end() ? std::nullopt : known->second.heard;
}

std::vector<NodeId> NodeTracker::SilentNodes() const {
  std::vector<NodeId> silent;
  for (const auto& [id, node] : nodes_) {
    if (node.silent) silent.push_back(id);
  }
  return silent;
}

bool NodeTracker::IsLongSilent(NodeId node, Time now) const {
  return IsSilent(node) && now - nodes_.at(node).silent_since >= kRumourAfter;
}

std::size_t NodeTracker::ParcelsInFlight(NodeId node) const {
  const auto known = nodes_.find(node);
  return known == nodes_.end() ? 0 : known->second.in_flight;
}

bool NodeTracker::IsCrowded(NodeId node, Time now) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() &&
         Queue(found->second, now) > kCrowded * (kIdlePrice + usual_backlog_);
}

// In parcels of the usual pace. As a report ages, the node is more and more likely to be like the
// others.
double NodeTracker::Queue(const Node& node, Time now) const {
  const double others =
      std::lerp(others_, node.others, Fade(now - node.reported, kBacklogMemorySeconds));
  return (static_cast<double>(node.in_flight) + others) * node.Pace(now);
}

double NodeTracker::Price(NodeId node, Time now) const {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return kIdlePrice + others_;
  const Node& known = found->second;
  // A slow node's queue has few parcels, so one costly scan can double its wait. It is therefore
  // kept shorter in time too, and not just in parcels. See journal/even-waits.md.
  return (kIdlePrice + Queue(known, now)) * known.Pace(now) * (1 + known.Penalty(now));
}

double NodeTracker::MergerPrice(NodeId node, Time now) const {
  const auto turn = static_cast<std::uint64_t>(now.time_since_epoch() / kFavourLasts);
  const double favour = Noise(Mix(seed_ + turn), node);
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return favour;
  const Node& known = found->second;
  const double share =
      known.merging_s * Fade(now - known.merged, kMergingMemorySeconds) / kMergingMemorySeconds;
  return favour * known.Pace(now) * (1 + known.Penalty(now)) *
         std::max(1.0, share / kFullMergingShare);
}

bool NodeTracker::FavoursMergers() const { return typical_latency() < kFavourLasts / 8; }

std::vector<NodeId> NodeTracker::SlowNodes(Time now) const {
  std::vector<NodeId> slow;
  if (nodes_.size() < kLeastNodesToSpare) return slow;
  for (const auto& [id, node] : nodes_) {
    if (node.Pace(now) > 1 + stand_in_price_) slow.push_back(id);
  }
  return slow;
}

Duration NodeTracker::typical_latency() const {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(latency_s_));
}

bool NodeTracker::TryHedge(Time now) {
  const double earned = kHedgesPerSecond * Seconds(now - std::exchange(hedges_counted_, now));
  hedges_ = std::min(kHedgeBurst, hedges_ + earned);
  if (hedges_ < 1) return false;
  hedges_ -= 1;
  return true;
}

bool NodeTracker::TryMove() {
  if (moves_ < 1) return false;
  moves_ -= 1;
  return true;
}

// After a burst of queries the typical latency is far too short, and every node of a branch probes
// every other. Unless they slow down, the probes take the cores that the answers need.
Duration NodeTracker::QuietAllowed(const Node& node, Duration if_only_long) const {
  const Duration first = std::clamp(2 * typical_latency(), kLeastQuiet, kMostQuiet);
  const Duration most = std::clamp(typical_latency() / 2, kMostQuiet, kMostQuietOfBusy);
  const Duration quiet = std::min(first * (1 << node.idle_probes), most);
  return node.has_only_long() ? std::max(quiet, if_only_long) : quiet;
}

void NodeTracker::OnBacklog(Node& node, double backlog, Time now) {
  node.others = std::max(backlog - static_cast<double>(node.in_flight), 0.0);
  node.reported = now;
  Blend(others_, node.others, 1.0 / 32);
  Blend(usual_backlog_, backlog, 1.0 / 256);
}

void NodeTracker::Hear(Node& node, Time now) {
  SetSilent(node, false, now);
  node.heard = now;
  node.unanswered_since = node.in_flight > 0 ? std::optional(now) : std::nullopt;
}

void NodeTracker::SetSilent(Node& node, bool silent, Time now) {
  if (std::exchange(node.silent, silent) == silent) return;
  node.silent_since = now;
  ++changes_;
}

// A lost rack is a minority, and the others go on answering.
bool NodeTracker::DoubtsOwnLink(Time now) const {
  if (probed_.size() < kLeastLateForDoubt) return false;
  std::size_t late = 0;
  std::size_t answering = 0;
  for (const auto& [id, node] : nodes_) {
    if (node.silent) continue;
    if (node.probed && node.heard < node.probed) {
      ++late;
    } else if (node.heard > now - kLatelyHeard) {
      ++answering;
    }
  }
  return late >= kLeastLateForDoubt && late > answering;
}

double NodeTracker::ProbePatienceSeconds(Time now) const {
  const double usual = probe_s_ + (kProbeDeviations * probe_deviation_s_);
  const double lately = 1.5 * false_alarm_s_ * Fade(now - false_alarm_at_, kAlarmMemorySeconds);
  return std::clamp(std::max(usual, lately), kLeastProbePatienceSeconds, kMostProbePatienceSeconds);
}

}  // namespace shellcube::cluster
