// The real Gather and NodeTracker at both levels of the merge tree, on simulated one-core nodes.
//
// Speeds and costs are log-normal, and the options give their sigmas. Each has its own random
// numbers, so runs with one seed meet the same machines and the same queries.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>

#include "cluster/gather/gather.h"

using namespace shellcube;
using namespace shellcube::cluster;
using namespace std::chrono_literals;

constexpr Duration kWire = 1ms;

int nodes = 400, gateways = 4, pauses = 0, seconds = 8, third_holder = 2;
int second_holder = 1, trade_distance = 0, trade_every = 1;
double parcel_ms = 3.3, rate = 0, message_us = 140;
double speed_sigma = 0.2, drift_sigma = 0.2, query_sigma = 1, request_sigma = 0.2;
double uncached = 1, set_up_us = 300;
std::uint32_t stand_in_price = 1;
bool flat = false;
std::uint64_t seed = 1;

Time now = Time() + 1h;
std::multimap<Time, std::function<void()>> events;
std::mt19937_64 random_bits, machine_bits, query_bits;
double Factor(double sigma, std::mt19937_64& bits) {
  return std::exp((sigma * std::normal_distribution()(bits)) - (sigma * sigma / 2));
}
void At(Duration delay, std::function<void()> event) {
  events.emplace(now + delay, std::move(event));
}
Duration Scaled(Duration d, double by) { return std::chrono::duration_cast<Duration>(d * by); }

struct Request {
  std::function<void(Gather::Report)> reply;
  std::function<void()> on_cancel;
  Duration cost{};
  std::size_t parcels = 0;
  double luck = Factor(request_sigma, random_bits);
  bool cancelled = false;
};
using RequestPtr = std::shared_ptr<Request>;

struct Run {
  std::unique_ptr<Gather> gather;
  bool is_top;
  Time arrival;
  Duration parcel_cost;
  std::function<void()> done;
  std::span<const Holders> parts;
  std::vector<std::pair<int, RequestPtr>> sent;
};
using RunPtr = std::shared_ptr<Run>;

struct Process {
  NodeTracker tracker;
  std::set<RunPtr> runs;
  std::uint64_t changes = 0;
  double usual_slowdown = 1, slowdown = 1;
  bool paused = false, busy = false;
  Duration stolen{};  // By messages, from the scan that is running.
  Duration cpu{};
  std::multimap<Time, RequestPtr> queue;
  std::size_t backlog = 0, scanned = 0;
  std::map<NodeId, double> shares;  // Of its late scans, by the parcel's first holder.
};
std::vector<Process> all;
std::vector<Holders> mergers;
std::vector<std::vector<Holders>> leaves;
struct {
  double requests, probes, top_hedges, leaf_hedges, by_stand_ins;
} count;

void SpendOnMessage(Process& process) {
  process.stolen += Scaled(1us, message_us);
  process.cpu += Scaled(1us, message_us);
}

void Transmit(int from, int to, std::function<void()> arrive) {
  if (all[from].paused) return;
  SpendOnMessage(all[from]);
  At(kWire, [=] {
    SpendOnMessage(all[to]);
    if (!all[to].paused) arrive();
  });
}

// A node's cache holds one parcel's columns, and is shared in proportion to use. A third of it
// saves two thirds of what it all would.
double CacheSlowdown(Process& node, NodeId parcel) {
  constexpr double kWeight = 1.0 / 500;
  for (auto& [other, share] : node.shares) share *= 1 - kWeight;
  return std::lerp(uncached, 1.0, std::pow(node.shares[parcel] += kWeight, 0.37));
}

void Work(int id);
void EndScan(int id, RequestPtr request) {
  Process& node = all[id];
  if (const auto stolen = std::exchange(node.stolen, {}); stolen > 0s) {
    return At(stolen, [=] { EndScan(id, request); });
  }
  node.busy = false;
  node.scanned += request->parcels;
  if (!request->cancelled) {
    node.backlog -= std::exchange(request->parcels, 0);
    request->reply({.backlog = node.backlog,
                    .pace = node.slowdown * request->luck,
                    .stand_in_price = stand_in_price,
                    .scanning = Scaled(request->cost, node.slowdown * request->luck)});
  }
  Work(id);
}

void Work(int id) {
  Process& node = all[id];
  while (!node.busy && !node.paused && !node.queue.empty()) {
    const RequestPtr request = node.queue.extract(node.queue.begin()).mapped();
    if (request->cancelled) continue;
    node.busy = true;
    node.stolen = std::min(node.stolen, Scaled(2us, message_us));
    const Duration cost = Scaled(request->cost, node.slowdown * request->luck);
    node.cpu += cost;
    At(cost, [=] { EndScan(id, request); });
  }
}

RunPtr Start(int id, std::span<const Holders> parts, bool is_top, Time arrival, Duration cost,
             std::function<void()> done);

void Advance(int id, RunPtr run, bool stop = false) {
  if (!all[id].runs.contains(run)) return;
  const bool ending = stop || run->gather->complete();
  if (ending) run->gather->Stop();
  const Gather::Actions actions = run->gather->Advance(now);
  for (const Gather::Send& send : actions.sends) {
    ++count.requests;
    const int to = static_cast<int>(send.node);
    auto request = std::make_shared<Request>();
    run->sent.emplace_back(to, request);
    request->reply = [=, weak = std::weak_ptr(run)](Gather::Report report) {
      Transmit(to, id, [=] {
        const RunPtr asker = weak.lock();
        if (asker && asker->gather->OnAnswer(send.attempt, report, now)) Advance(id, asker);
      });
    };
    Transmit(id, to, [=] {
      if (run->is_top) {
        const auto reply = [=, reply = request->reply] {
          reply({.backlog = all[to].backlog, .stand_in_price = stand_in_price});
        };
        const auto branch =
            Start(to, leaves[send.parts[0]], false, run->arrival, run->parcel_cost, reply);
        request->on_cancel = [=] { Advance(to, branch, true); };
        return;
      }
      request->parcels = send.parts.size();
      double slowdowns = 0;
      for (const std::uint32_t part : send.parts) {
        slowdowns += CacheSlowdown(all[to], run->parts[part].front());
        count.by_stand_ins += run->parts[part].front() == send.node ? 0 : 1;
      }
      request->luck *= slowdowns / static_cast<double>(request->parcels);
      request->cost =
          Scaled(1us, set_up_us) + (run->parcel_cost * static_cast<int>(request->parcels));
      all[to].backlog += request->parcels;
      all[to].queue.emplace(run->arrival, request);
      Work(to);
    });
  }
  for (const std::uint32_t attempt : actions.cancels) {
    const auto [to, request] = run->sent[attempt];
    Transmit(id, to, [=] {
      request->cancelled = true;
      all[to].backlog -= std::exchange(request->parcels, 0);
      if (request->on_cancel) request->on_cancel();
    });
  }
  if (!ending) return;
  (run->is_top ? count.top_hedges : count.leaf_hedges) += run->gather->hedges();
  all[id].runs.erase(run);
  if (!stop) run->done();
}

RunPtr Start(int id, std::span<const Holders> parts, bool is_top, Time arrival, Duration cost,
             std::function<void()> done) {
  const Gather::Options options{.kind = is_top ? Gather::Kind::kBranches : Gather::Kind::kParcels,
                                .patience = 1h,
                                .seed = random_bits()};
  auto run = std::make_shared<Run>(std::make_unique<Gather>(parts, all[id].tracker, options),
                                   is_top, arrival, cost, std::move(done), parts);
  all[id].runs.insert(run);
  Advance(id, run);
  return run;
}

void Tick() {
  for (int id = 0; id < std::ssize(all); ++id) {
    Process& process = all[id];
    if (process.runs.empty() || process.paused) continue;
    for (const NodeId node : process.tracker.Tick(now)) {
      ++count.probes;
      const int to = static_cast<int>(node);
      Transmit(id, to,
               [=] { Transmit(to, id, [=] { all[id].tracker.OnProbe(node, true, now); }); });
    }
    const bool changed =
        std::exchange(process.changes, process.tracker.changes()) != process.tracker.changes();
    for (const RunPtr& run : std::set(process.runs)) {
      if (changed || run->gather->due() <= now) Advance(id, run);
    }
  }
  At(5ms, Tick);
}

void RunFor(Duration duration) {
  for (const Time end = now + duration; events.begin()->first <= end;) {
    const auto event = events.extract(events.begin());
    now = event.key();
    event.mapped()();
  }
}

// A machine's speed changes every two seconds or so.
void Drift(int id) {
  all[id].slowdown = all[id].usual_slowdown * Factor(drift_sigma, machine_bits);
  At(Scaled(2s, std::exponential_distribution()(machine_bits)), [id] { Drift(id); });
}

// The node with which this one trades its place as a third holder, or itself. The distance is odd.
NodeId Partner(NodeId node) {
  const int id = static_cast<int>(node);
  const int even = id % 2 == 0 ? id : id - trade_distance;
  if (trade_distance == 0 || even < 0 || even + trade_distance >= nodes ||
      even / 2 % trade_every != 0) {
    return node;
  }
  return static_cast<NodeId>(id == even ? id + trade_distance : even);
}

void MakeCluster() {
  all = std::vector<Process>(nodes + gateways);
  for (Process& process : all) process.tracker = NodeTracker(random_bits());
  const int branches = flat ? 1 : static_cast<int>(std::ceil(std::sqrt(nodes / 3.0)));
  mergers.resize(branches);
  leaves.resize(branches);
  for (int id = 0; id < nodes; ++id) {
    all[id].usual_slowdown = Factor(speed_sigma, machine_bits);
    Drift(id);
    all[id].shares[static_cast<NodeId>(id)] = 1;
    const auto holder = [&](int i) { return static_cast<NodeId>((id + i) % nodes); };
    mergers[id * branches / nodes].push_back(holder(0));
    leaves[id * branches / nodes].push_back(
        {holder(0), holder(second_holder), Partner(holder(third_holder))});
  }
}

std::vector<double> latencies;

void Ask(int client) {
  const Duration cost = Scaled(1ms, parcel_ms * Factor(query_sigma, query_bits));
  Start(nodes + (client % gateways), flat ? leaves[0] : mergers, !flat, now, cost,
        [client, began = now] {
          latencies.push_back((now - began) / 1.0ms);
          if (rate == 0) At(2ms, [client] { Ask(client); });
        });
}

void Arrive() {
  Ask(static_cast<int>(query_bits() % gateways));
  At(Scaled(1s, std::exponential_distribution(rate)(query_bits)), Arrive);
}

void Report() {
  std::ranges::sort(latencies);
  const auto queries = static_cast<double>(latencies.size());
  double rows = 0, most_rows = 0, cpu = 0, most_cpu = 0;
  for (const Process& node : std::span(all).first(nodes)) {
    rows += static_cast<double>(node.scanned);
    most_rows = std::max<double>(most_rows, node.scanned);
    cpu += node.cpu / 1.0s;
    most_cpu = std::max<double>(most_cpu, node.cpu / 1.0s);
  }
  std::printf(
      "%.0f/s, p50 %.0f p99 %.0f ms, busy %.2f, busiest by rows %.2f by CPU %.2f; a query: %.0f "
      "requests, %.0f probes, hedges %.2f of branches and %.1f of leaves, %.0f parcels by "
      "stand-ins\n",
      queries / seconds, latencies[latencies.size() / 2], latencies[latencies.size() * 99 / 100],
      cpu / nodes / seconds, most_rows * nodes / rows, most_cpu * nodes / cpu,
      count.requests / queries, count.probes / queries, count.top_hedges / queries,
      count.leaf_hedges / queries, count.by_stand_ins / queries);
}

int main(int argc, char** argv) {
  CLI::App app("Simulates scans on one-core nodes.");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", nodes);
  app.add_option("--gateways", gateways);
  app.add_flag("--flat", flat, "No merge tree");
  app.add_option("--rate", rate, "Queries a second, or 0 for a closed loop of 250 clients");
  app.add_option("--parcel-ms", parcel_ms);
  app.add_option("--message-us", message_us, "CPU to send one, and again to receive it");
  app.add_option("--set-up-us", set_up_us, "CPU for each request");
  app.add_option("--uncached", uncached, "How many times as long a parcel takes with no cache");
  app.add_option("--stand-in-price", stand_in_price);
  app.add_option("--speed-sigma", speed_sigma, "Between machines");
  app.add_option("--drift-sigma", drift_sigma, "Of one machine over time");
  app.add_option("--query-sigma", query_sigma);
  app.add_option("--request-sigma", request_sigma);
  app.add_option("--second-holder", second_holder);
  app.add_option("--third-holder", third_holder, "Its distance along the ring from the first");
  app.add_option("--trade-distance", trade_distance, "Between nodes that trade third copies");
  app.add_option("--trade-every", trade_every, "One pair in so many does");
  app.add_option("--pauses", pauses, "Neighbours that are paused");
  app.add_option("--seconds", seconds);
  app.add_option("--seed", seed);
  CLI11_PARSE(app, argc, argv);

  random_bits.seed(seed);
  machine_bits.seed(seed + 1000);
  query_bits.seed(seed + 2000);
  MakeCluster();
  for (int client = 0; rate == 0 && client < 250; ++client) Ask(client);
  if (rate > 0) Arrive();
  Tick();
  RunFor(std::max(5, seconds) * 1s);
  latencies.clear();
  count = {};
  for (Process& process : all) {
    process.scanned = 0;
    process.cpu = {};
  }
  for (int i = 0; i < pauses; ++i) all[(nodes / 2) + i].paused = true;
  RunFor(seconds * 1s);
  Report();
}
