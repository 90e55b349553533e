// Drives the real Gather and NodeTracker against simulated nodes, from a seed.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <vector>

#include "cluster/gather/gather.h"

namespace shellcube::cluster {

using namespace std::chrono_literals;

// Node i holds parts i - 2 to i, and works through its requests in order, on one core.
class GatherSimulation {
 public:
  struct Node {
    bool paused = false;
    bool dead = false;
    double refusal_chance = 0;
    double slowdown = 1;
    std::size_t parts_scanned = 0;
    std::set<std::uint32_t> parts_read;

   private:
    friend class GatherSimulation;
    struct Request {
      std::size_t query;
      Gather::Send send;
    };
    std::deque<Request> queue;
    bool busy = false;
  };
  struct Query {
    std::unique_ptr<Gather> gather;
    Time started;
    Duration part_cost{};
    std::vector<int> counted;  // How often each part was accepted.
    std::size_t requests = 0;
    std::optional<Time> ended;
  };

  GatherSimulation(std::size_t node_count, std::uint64_t seed) : nodes(node_count), random(seed) {
    for (std::size_t part = 0; part < node_count; ++part) {
      Holders& holders = holders_.emplace_back();
      for (std::size_t i = 0; i < 3; ++i) {
        holders.push_back(static_cast<NodeId>((part + i) % node_count));
      }
    }
    Tick();
  }

  void At(Duration delay, std::function<void()> event) {
    events_.emplace(now + delay, std::move(event));
  }

  void RunFor(Duration duration) {
    const Time end = now + duration;
    while (events_.begin()->first <= end) {
      const auto event = events_.extract(events_.begin());
      now = event.key();
      event.mapped()();
    }
    now = end;
  }

  void StartQuery(Duration part_cost, bool spread = false) {
    const Gather::Options options{.spread = spread, .patience = patience, .seed = random()};
    open_.insert(queries.size());
    queries.push_back({.gather = std::make_unique<Gather>(holders_, tracker, options),
                       .started = now,
                       .part_cost = part_cost,
                       .counted = std::vector<int>(holders_.size())});
    Advance(queries.size() - 1);
  }

  bool Chance(double chance) { return std::bernoulli_distribution(chance)(random); }

  std::vector<Node> nodes;
  std::deque<Query> queries;
  NodeTracker tracker;
  std::mt19937_64 random;
  Time now = Time() + 1h;
  Duration patience = 10s;
  std::uint32_t stand_in_price = 1;
  double drop_chance = 0;
  double repeat_chance = 0;
  Duration jitter = 200us;
  std::function<void()> on_query_end;

 private:
  // The transport reports a lost message to the asker, but only after a long while.
  void Transmit(const std::function<void()>& arrive, const std::function<void()>& lost) {
    const auto delay = [&] { return 400us + Duration(random() % jitter.count()); };
    if (Chance(drop_chance)) return At(1s, lost);
    At(delay(), arrive);
    if (Chance(repeat_chance)) At(delay(), arrive);
  }

  std::function<void()> Failing(std::size_t query, std::uint32_t attempt, bool unreachable) {
    return [=, this] {
      queries[query].gather->OnFailure(attempt, unreachable, now);
      Advance(query);
    };
  }

  void Advance(std::size_t index) {
    Query& query = queries[index];
    const bool ending = !query.ended && (query.gather->complete() || query.gather->stuck());
    if (ending) query.gather->Stop();
    const Gather::Actions actions = query.gather->Advance(now);
    for (const Gather::Send& send : actions.sends) {
      ++query.requests;
      sent_to_[{index, send.attempt}] = send.node;
      Transmit([=, this] { Deliver(index, send); }, Failing(index, send.attempt, true));
    }
    for (const std::uint32_t attempt : actions.cancels) {
      Node& node = nodes[std::to_underlying(sent_to_.at({index, attempt}))];
      const auto same = [=](const auto& r) {
        return r.query == index && r.send.attempt == attempt;
      };
      Transmit([&node, same] { std::erase_if(node.queue, same); }, [] {});
    }
    if (!ending) return;
    query.ended = now;
    open_.erase(index);
    if (on_query_end) At(0s, on_query_end);
  }

  void Deliver(std::size_t query, const Gather::Send& send) {
    Node& node = nodes[std::to_underlying(send.node)];
    node.queue.push_back({query, send});
    Work(node);
  }

  void Work(Node& node) {
    for (; node.dead && !node.queue.empty(); node.queue.pop_front()) {
      At(1ms, Failing(node.queue.front().query, node.queue.front().send.attempt, true));
    }
    if (node.busy || node.paused || node.queue.empty()) return;
    const Node::Request request = node.queue.front();
    node.queue.pop_front();
    node.busy = true;
    const auto parts = static_cast<double>(request.send.parts.size());
    const auto cost = (queries[request.query].part_cost * parts * node.slowdown) + 200us;
    At(std::chrono::duration_cast<Duration>(cost), [this, &node, request] {
      node.busy = false;
      node.paused || node.dead ? node.queue.push_front(request) : Reply(node, request);
      Work(node);
    });
  }

  void Reply(Node& node, const Node::Request& request) {
    const auto lost = Failing(request.query, request.send.attempt, true);
    if (Chance(node.refusal_chance)) {
      return Transmit(Failing(request.query, request.send.attempt, false), lost);
    }
    node.parts_scanned += request.send.parts.size();
    node.parts_read.insert(request.send.parts.begin(), request.send.parts.end());
    std::size_t backlog = 0;
    for (const auto& queued : node.queue) backlog += queued.send.parts.size();
    const auto arrive = [this, request,
                         report = Gather::Report{backlog, node.slowdown, stand_in_price}] {
      Query& query = queries[request.query];
      if (query.gather->OnAnswer(request.send.attempt, report, now)) {
        for (const std::uint32_t part : request.send.parts) ++query.counted[part];
      }
      Advance(request.query);
    };
    Transmit(arrive, lost);
  }

  void Probe(NodeId id) {
    const Node& node = nodes[std::to_underlying(id)];
    if (node.paused) return At(20ms, [=, this] { Probe(id); });
    const bool lost = Chance(drop_chance);
    At(lost ? 1s : 1ms, [=, this, dead = node.dead] { tracker.OnProbe(id, !lost && !dead, now); });
  }

  void Tick() {
    for (const NodeId node : tracker.Tick(now)) Probe(node);
    for (Node& node : nodes) Work(node);
    const bool changed = std::exchange(changes_seen_, tracker.changes()) != tracker.changes();
    for (const std::size_t query : std::set(open_)) {
      if (changed || queries[query].gather->due() <= now) Advance(query);
    }
    At(5ms, [this] { Tick(); });
  }

  std::vector<Holders> holders_;
  std::multimap<Time, std::function<void()>> events_;
  std::set<std::size_t> open_;
  std::uint64_t changes_seen_ = 0;
  std::map<std::pair<std::size_t, std::uint32_t>, NodeId> sent_to_;
};

}  // namespace shellcube::cluster
