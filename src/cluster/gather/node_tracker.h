// What one process believes about the nodes that it asks: how loaded each is, and which have
// fallen silent. It uses no clock or socket. Thread-safety: one owner at a time.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <chrono>
#include <cstddef>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace shellcube::cluster {

using Duration = std::chrono::steady_clock::duration;
using Time = std::chrono::steady_clock::time_point;

// From 1 to 1.1. It keeps processes that know the same from all choosing the same.
double Noise(std::uint64_t seed, NodeId node);

// A busy node answers a probe at once, since probes skip its queue. A paused, dead or cut-off one
// doesn't, and is silent until it is next heard from. If most are late at once, the fault is more
// likely this process's own link, and they are given longer. So they are while it is behind itself.
// A node is silent only on this process's own evidence, and is probed again only while it is
// wanted.
class NodeTracker {
 public:
  // Hedges of slow requests are at most this share of all requests, plus a few each second.
  static constexpr double kHedgeShare = 0.05;
  static constexpr double kHedgesPerSecond = 4;
  static constexpr double kHedgeBurst = 20;
  // A move costs only its messages. The burst is a few nodes' whole queues.
  static constexpr double kMoveShare = 0.15;
  static constexpr double kMoveBurst = 1000;

  // What one tracker can tell another of a node.
  struct News {
    NodeId node{};
    double backlog = 0;
    double pace = 1;
  };

  // Trackers with different seeds favour different mergers.
  explicit NodeTracker(std::uint64_t seed = 0);

  // A request `is_long` if it is expected to take seconds, as an exchange's do.
  void OnSent(NodeId node, std::size_t parcels, Time now, bool is_long = false);
  // Once for each OnSent, however the request ended.
  void OnEnded(NodeId node, std::size_t parcels, Time sent, bool is_long = false);
  // After OnEnded. `backlog` counts the parcels that the node has yet to scan.
  void OnAnswer(NodeId node, std::size_t backlog, Duration latency, Time now);
  // With each answer. Requires: it is at least 1.
  void OnStandInPrice(double price);
  // It took `ratio` times as long for each row as the other nodes did in the same query.
  void OnPace(NodeId node, double ratio, Time now);
  // Gathering and merging a branch for this process takes that much more of its CPU.
  void OnMerging(NodeId node, Duration cost, Time now);
  // The node refused a request, or lost to a hedge.
  void Penalize(NodeId node, Time now);
  void OnUnreachable(NodeId node, Time now);
  // Another process finds it silent, so it is probed.
  void OnRumour(NodeId node, Time now);
  // It would have been asked, were it not silent. It `is_needed` if no other node will do.
  void Want(NodeId node, Time now, bool is_needed = false);
  // Nothing unless the node has just scanned for this process.
  [[nodiscard]] std::optional<News> NewsOf(NodeId node, Time now) const;
  // Requires: the pace is positive.
  void OnNews(const News& news, Time now);

  // Call it every few milliseconds while requests are open. Returns the nodes to probe, each of
  // which needs one OnProbe. The call comes `late` by so much after it was due.
  std::vector<NodeId> Tick(Time now, Duration late = {});
  void OnProbe(NodeId node, bool answered, Time now);
  // A probe's answer may be stuck behind long replies, so before each Tick, say when bytes last
  // came from each of the nodes that have a probe open.
  [[nodiscard]] const absl::flat_hash_set<NodeId>& probed() const { return probed_; }
  void OnBytes(NodeId node, Time when);

  // Grows whenever a node falls silent or is heard again.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  [[nodiscard]] bool IsSilent(NodeId node) const { return silent_.contains(node); }
  [[nodiscard]] std::optional<Time> LastHeard(NodeId node) const;
  [[nodiscard]] const absl::flat_hash_set<NodeId>& silent() const { return silent_; }
  // Whether it has been silent for longer than a false alarm would last.
  [[nodiscard]] bool IsLongSilent(NodeId node, Time now) const;
  // Those that others should be told of: they are long silent, and have just shown it again.
  [[nodiscard]] std::vector<NodeId> Rumours(Time now) const;
  // Whether it was heard so lately that a rumour of its silence is out of date.
  [[nodiscard]] bool Disproves(NodeId node, Time now) const;
  [[nodiscard]] std::size_t ParcelsInFlight(NodeId node) const;
  // Whether an open request to it has another ahead of it.
  [[nodiscard]] bool HasEarlierOpen(NodeId node, Time sent) const;
  // Whether its queue is several times as long, in time, as most nodes' are.
  [[nodiscard]] bool IsCrowded(NodeId node, Time now) const;
  // Proportional to how long a further parcel might take there.
  [[nodiscard]] double Price(NodeId node, Time now) const;
  // Low for the same few nodes of a branch, until they spend a tenth of a core on merging. A merger
  // that is seldom asked has old news of its neighbours' queues, and so chooses badly among them.
  [[nodiscard]] double MergerPrice(NodeId node, Time now) const;
  // Not while queues are long, since a new favourite would choose blindly until its first replies.
  [[nodiscard]] bool FavoursMergers() const;
  // Those that take longer over a parcel than a stand-in would over that and its own.
  [[nodiscard]] std::vector<NodeId> SlowNodes(Time now) const;
  // How many times dearer a parcel is on another holder than its first, as the nodes say. Sharing
  // it among its holders keeps it in three caches, which is free only while they have room.
  [[nodiscard]] double stand_in_price() const { return stand_in_price_; }
  [[nodiscard]] Duration typical_latency() const;

  // Each spends from its budget, if it can.
  bool TryHedge(Time now);
  bool TryMove();

 private:
  struct Node {
    std::size_t in_flight = 0;
    std::vector<Time> open;  // When each open request was sent, in order.
    std::size_t long_open = 0;
    double others = 0;  // The part of its backlog that isn't ours, when last reported.
    Time reported;
    double penalty = 0;
    Time penalized;
    double log_pace = 0;
    Time paced;
    double merging_s = 0;  // Lately.
    Time merged;

    Time silent_since;
    Time last_missed;
    std::optional<Time> heard;
    std::optional<Time> unanswered_since;
    std::optional<Time> probed;  // While a probe is open.
    Time probe_ended;
    int failures = 0;  // Of requests and probes, since it was last heard.
    bool is_rumoured = false;
    Time wanted_until;
    Time needed_until;
    int idle_probes = 0;  // Answered since it last answered a request.

    // How many times as long it takes for a row as the others, or 1 if about the same or less.
    [[nodiscard]] double Pace(Time now) const;
    [[nodiscard]] double Penalty(Time now) const;
    [[nodiscard]] bool has_only_long() const { return long_open > 0 && long_open == open.size(); }
  };

  // The greatest of recent figures, each of which fades.
  struct Peak {
    [[nodiscard]] double At(Time now) const;
    void Note(double figure, Time now);

    double memory_s = 0;
    double value = 0;
    Time since;
  };

  [[nodiscard]] Duration PauseAfterProbe(NodeId id, const Node& node, Time now) const;
  [[nodiscard]] Duration QuietAllowed(const Node& node, Duration if_only_long) const;
  [[nodiscard]] double Queue(const Node& node, Time now) const;
  void OnBacklog(Node& node, double backlog, Time now);
  void Hear(NodeId id, Node& node, Time now);
  void Miss(NodeId id, Node& node, Time now);
  [[nodiscard]] bool DoubtsOwnLink(Time now) const;
  [[nodiscard]] double ProbePatienceSeconds(Time now) const;

  std::uint64_t seed_;
  absl::flat_hash_map<NodeId, Node> nodes_;
  absl::flat_hash_set<NodeId> probed_;
  absl::flat_hash_set<NodeId> silent_;
  std::uint64_t changes_ = 0;
  double answers_ = 0;
  double latency_s_ = 0.005;
  double others_ = 0;
  double usual_backlog_ = 0;
  double stand_in_price_ = 1000;  // Until a node has answered.
  double probe_s_ = 0.005;
  double probe_deviation_s_ = 0.01;
  Peak false_alarm_s_;    // How long the probe took.
  Peak false_silence_s_;  // How long the verdict stood.
  Peak own_delay_s_;
  double hedges_ = kHedgeBurst;
  Time hedges_counted_;
  double moves_ = 0;
};

}  // namespace shellcube::cluster
