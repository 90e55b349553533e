#include "cluster/gather/node_tracker.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <tuple>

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

// Keeping suspicion from feeding itself. See journal/suspicion.md.

// A probe of a dead node is a dial. The pause before the next grows with each failure, unless a
// statement is waiting for that node.
constexpr Duration kLeastPause = 100ms;
constexpr Duration kMostPause = 2s;
constexpr double kPauseGrowth = 1.6;
// How long a silent node stays wanted, and how long the evidence against it is worth passing on.
constexpr Duration kOutlastsPause = 2 * kMostPause;
constexpr Duration kNeedLasts = 1s;  // A waiting gather repeats it sooner.
// A thousand nodes that return together are still all found within two seconds.
constexpr std::size_t kMostProbesOfSilent = 4;  // In a tick.
// A false alarm is mostly over by then. Only a longer silence is passed on, or moves a piece to
// another merger, both of which make new connections.
constexpr double kLeastLongSilenceSeconds = 0.5;
// A node that was never heard has a handshake to make, perhaps with hundreds of others.
constexpr double kFirstContactSeconds = 2;
// This process's delays may hide an answer, and the others are likely to have them too. A silence
// must outlast the worst of the last second or so this many times, and a long one the second.
constexpr double kDelayMemorySeconds = 1;
constexpr double kDelaysOfSilence = 2;
constexpr double kDelaysOfLongSilence = 8;
constexpr double kFalseAlarmMargin = 1.5;
// Having heard a node outweighs a rumour for longer than the rumour took to arise.
constexpr Duration kFirstHandFor = 1s;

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

double NodeTracker::Peak::At(Time now) const { return value * Fade(now - since, memory_s); }

void NodeTracker::Peak::Note(double figure, Time now) {
  value = std::max(figure, At(now));
  since = now;
}

NodeTracker::NodeTracker(std::uint64_t seed)
    : seed_(seed),
      false_alarm_s_{.memory_s = kAlarmMemorySeconds},
      false_silence_s_{.memory_s = kAlarmMemorySeconds},
      own_delay_s_{.memory_s = kDelayMemorySeconds} {}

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
  Hear(node, known, now);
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
  known.failures = std::max(known.failures, 1);
  Miss(node, known, now);
}

void NodeTracker::OnRumour(NodeId node, Time now) {
  if (!IsSilent(node) && !Disproves(node, now)) nodes_[node].is_rumoured = true;
}

void NodeTracker::Want(NodeId node, Time now, bool is_needed) {
  if (!IsSilent(node)) return;
  Node& known = nodes_.at(node);
  known.wanted_until = now + kOutlastsPause;
  if (is_needed) known.needed_until = now + kNeedLasts;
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

std::vector<NodeId> NodeTracker::Tick(Time now, Duration late) {
  own_delay_s_.Note(Seconds(late), now);
  const double patience =
      std::max(DoubtsOwnLink(now) ? kDoubtingPatienceSeconds : ProbePatienceSeconds(now),
               kDelaysOfSilence * own_delay_s_.At(now));
  const auto owing_long = std::ranges::count_if(nodes_, [this](const auto& named) {
    return named.second.has_only_long() && !IsSilent(named.first);
  });
  const Duration quiet_of_long = std::min(owing_long * kBetweenProbesOfLong, kMostQuietOfLong);
  std::vector<NodeId> probes;
  std::vector<std::tuple<bool, Time, NodeId>> due;  // Of the silent, the most pressing first.
  for (auto& [id, node] : nodes_) {
    if (node.probed) {
      const Time since = std::max(*node.probed, node.heard.value_or(*node.probed));
      if (Seconds(now - since) > patience) Miss(id, node, now);
    } else if (IsSilent(id)) {
      if ((now < node.wanted_until || !node.open.empty()) &&
          now >= node.probe_ended + PauseAfterProbe(id, node, now))
        due.emplace_back(now >= node.needed_until, node.probe_ended, id);
    } else if (node.is_rumoured ||
               (node.unanswered_since &&
                now - *node.unanswered_since > QuietAllowed(node, quiet_of_long))) {
      probes.push_back(id);
    }
  }
  std::ranges::sort(due);
  for (const NodeId id : due | std::views::take(kMostProbesOfSilent) | std::views::elements<2>)
    probes.push_back(id);
  for (const NodeId id : probes) {
    Node& node = nodes_.at(id);
    node.probed = now;
    node.is_rumoured = false;
    probed_.insert(id);
  }
  std::ranges::sort(probes);  // The map's order differs between runs.
  return probes;
}

void NodeTracker::OnProbe(NodeId node, bool answered, Time now) {
  Node& known = nodes_[node];
  const Duration took = now - std::exchange(known.probed, std::nullopt).value_or(now);
  probed_.erase(node);
  known.probe_ended = now;
  if (!answered) {
    ++known.failures;
    return Miss(node, known, now);
  }
  Hear(node, known, now);
  known.idle_probes = std::min(known.idle_probes + 1, kMostQuietDoublings);
  // The answer of a node that was paused for long says little about the next one.
  if (Seconds(took) > 2 * kMostProbePatienceSeconds) return;
  const double patience = ProbePatienceSeconds(now);
  const double sample = std::min(Seconds(took), 2 * patience);
  Blend(probe_deviation_s_, std::abs(sample - probe_s_), 1.0 / 8);
  Blend(probe_s_, sample, 1.0 / 16);
  // A false alarm repeats work without any budget, so the same delay must not soon cause another.
  if (Seconds(took) > patience) false_alarm_s_.Note(Seconds(took), now);
}

void NodeTracker::OnBytes(NodeId node, Time when) {
  Node& known = nodes_[node];
  if (known.probed && when > *known.probed && when > known.heard) Hear(node, known, when);
}

std::optional<Time> NodeTracker::LastHeard(NodeId node) const {
  const auto known = nodes_.find(node);
  return known == nodes_.end() ? std::nullopt : known->second.heard;
}

bool NodeTracker::IsLongSilent(NodeId node, Time now) const {
  if (!IsSilent(node)) return false;
  const Node& known = nodes_.at(node);
  const double silence_s = Seconds(now - known.silent_since);
  if (known.failures > 0) return silence_s >= kLeastLongSilenceSeconds;
  return silence_s >= std::max({known.heard ? kLeastLongSilenceSeconds : kFirstContactSeconds,
                                kFalseAlarmMargin * false_silence_s_.At(now),
                                kDelaysOfLongSilence * own_delay_s_.At(now)});
}

std::vector<NodeId> NodeTracker::Rumours(Time now) const {
  std::vector<NodeId> nodes;
  for (const NodeId node : silent_) {
    if (now - nodes_.at(node).last_missed <= kOutlastsPause && IsLongSilent(node, now))
      nodes.push_back(node);
  }
  std::ranges::sort(nodes);
  return nodes;
}

bool NodeTracker::Disproves(NodeId node, Time now) const {
  return !IsSilent(node) && LastHeard(node) >= now - kFirstHandFor;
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

Duration NodeTracker::PauseAfterProbe(NodeId id, const Node& node, Time now) const {
  if (now < node.needed_until) return kLeastPause;
  const auto grown = kLeastPause * std::pow(kPauseGrowth, std::clamp(node.failures - 1, 0, 16));
  return std::chrono::duration_cast<Duration>(std::min<decltype(grown)>(grown, kMostPause) /
                                              Noise(seed_, id));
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

void NodeTracker::Hear(NodeId id, Node& node, Time now) {
  if (silent_.erase(id) != 0) {
    ++changes_;
    if (node.failures == 0) false_silence_s_.Note(Seconds(now - node.silent_since), now);
  }
  node.failures = 0;
  node.is_rumoured = false;
  node.heard = now;
  node.unanswered_since = node.in_flight > 0 ? std::optional(now) : std::nullopt;
}

void NodeTracker::Miss(NodeId id, Node& node, Time now) {
  node.last_missed = now;
  if (!silent_.insert(id).second) return;
  node.silent_since = now;
  Want(id, now);
  ++changes_;
}

// A lost rack is a minority, and the others go on answering.
bool NodeTracker::DoubtsOwnLink(Time now) const {
  if (probed_.size() < kLeastLateForDoubt) return false;
  std::size_t late = 0;
  std::size_t answering = 0;
  for (const auto& [id, node] : nodes_) {
    if (IsSilent(id)) continue;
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
  const double lately = kFalseAlarmMargin * false_alarm_s_.At(now);
  return std::clamp(std::max(usual, lately), kLeastProbePatienceSeconds, kMostProbePatienceSeconds);
}

}  // namespace shellcube::cluster
