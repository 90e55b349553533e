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
// doesn't, and is silent until it is next heard from.
class NodeTracker {
 public:
  // Hedges of slow requests are at most this share of all requests, plus a few each second.
  static constexpr double kHedgeShare = 0.05;
  static constexpr double kHedgesPerSecond = 4;
  static constexpr double kHedgeBurst = 20;
  // A move costs only its messages. The burst is a few nodes' whole queues.
  static constexpr double kMoveShare = 0.15;
  static constexpr double kMoveBurst = 1000;

  // Trackers with different seeds favour different mergers.
  explicit NodeTracker(std::uint64_t seed = 0) : seed_(seed) {}

  void OnSent(NodeId node, std::size_t parcels, Time now);
  // Once for each OnSent, however the request ended.
  void OnEnded(NodeId node, std::size_t parcels, Time sent);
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
  // Another process finds it silent.
  void OnRumour(NodeId node, Time now);

  // Call it every few milliseconds while requests are open. Returns the nodes to probe, each of
  // which needs one OnProbe.
  std::vector<NodeId> Tick(Time now);
  void OnProbe(NodeId node, bool answered, Time now);
  // A probe's answer may be stuck behind long replies, so before each Tick, say when bytes last
  // came from each of the nodes that have a probe open.
  [[nodiscard]] const absl::flat_hash_set<NodeId>& probed() const { return probed_; }
  void OnBytes(NodeId node, Time when);

  // Grows whenever a node falls silent or is heard again.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  [[nodiscard]] bool IsSilent(NodeId node) const;
  [[nodiscard]] std::vector<NodeId> SilentNodes() const;
  // Whether it has been silent for long enough that others should be told.
  [[nodiscard]] bool IsLongSilent(NodeId node, Time now) const;
  [[nodiscard]] std::size_t ParcelsInFlight(NodeId node) const;
  // Whether an open request to it has another ahead of it.
  [[nodiscard]] bool HasEarlierOpen(NodeId node, Time sent) const;
  // Proportional to how long a further parcel would take there.
  [[nodiscard]] double Price(NodeId node, Time now) const;
  // Low for the same few nodes of a branch, until they spend a tenth of a core on merging. A merger
  // that is seldom asked has old news of its neighbours' queues, and so chooses badly among them.
  [[nodiscard]] double MergerPrice(NodeId node, Time now) const;
  // Not while queues are long, since a new favourite would choose blindly until its first replies.
  [[nodiscard]] bool FavoursMergers() const;
  // The part of the price that isn't its queue: 1 for a sound node, and more for others.
  [[nodiscard]] double Slowness(NodeId node, Time now) const;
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
    double others = 0;       // The part of its backlog that isn't ours, when last reported.
    Time reported;
    double penalty = 0;
    Time penalized;
    double log_pace = 0;
    Time paced;
    double merging_s = 0;  // Lately.
    Time merged;

    bool silent = false;
    Time silent_since;
    std::optional<Time> heard;
    std::optional<Time> unanswered_since;
    std::optional<Time> probed;  // While a probe is open.
    Time next_probe;
    int idle_probes = 0;  // Answered since it last answered a request.
  };

  [[nodiscard]] Duration QuietAllowed(const Node& node) const;
  void Hear(Node& node, Time now);
  void SetSilent(Node& node, bool silent, Time now);
  [[nodiscard]] double ProbePatienceSeconds(Time now) const;

  std::uint64_t seed_;
  absl::flat_hash_map<NodeId, Node> nodes_;
  absl::flat_hash_set<NodeId> probed_;
  std::uint64_t changes_ = 0;
  double answers_ = 0;
  double latency_s_ = 0.005;
  double others_ = 0;
  double stand_in_price_ = 1000;  // Until a node has answered.
  double probe_s_ = 0.005;
  double probe_deviation_s_ = 0.01;
  double false_alarm_s_ = 0;
  Time false_alarm_at_;
  double hedges_ = kHedgeBurst;
  Time hedges_counted_;
  double moves_ = 0;
};

}  // namespace shellcube::cluster
