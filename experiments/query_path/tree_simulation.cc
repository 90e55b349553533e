// The real Gather and NodeTracker at both levels of the merge tree, on simulated one-core nodes.
//
//   tree_simulation NODES PARCEL_MS SPEED_SPREAD RATE [PAUSED_NODE]
//
// A rate of 0 is a closed loop of 250 clients. Speeds are log-normal, with that sigma.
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

constexpr Duration kSend = 180us, kReceive = 100us, kSetUp = 300us, kWire = 1ms;
constexpr int kGateways = 4;

Time now = Time() + 1h;
std::multimap<Time, std::function<void()>> events;
std::mt19937_64 random_bits(1);
void At(Duration delay, std::function<void()> event) {
  events.emplace(now + delay, std::move(event));
}
Duration Scaled(Duration d, double by) { return std::chrono::duration_cast<Duration>(d * by); }

struct Request {
  std::function<void(Gather::Report)> reply;
  std::function<void()> on_cancel;
  Duration cost{};
  std::size_t parcels = 0;
  bool cancelled = false;
};
using RequestPtr = std::shared_ptr<Request>;

struct Run {
  std::unique_ptr<Gather> gather;
  bool is_top;
  Time arrival;
  Duration parcel_cost;
  std::function<void()> done;
  std::vector<std::pair<int, RequestPtr>> sent;
};
using RunPtr = std::shared_ptr<Run>;

struct Process {
  NodeTracker tracker;
  std::set<RunPtr> runs;
  std::uint64_t changes = 0;
  double slowdown = 1;
  bool paused = false, busy = false;
  Duration stolen{};  // By messages, from the scan that is running.
  std::multimap<Time, RequestPtr> queue;
  std::size_t backlog = 0, scanned = 0;
};
std::vector<Process> all;
int nodes;
std::vector<Holders> mergers;
std::vector<std::vector<Holders>> leaves;
struct {
  double requests, probes, top_hedges, leaf_hedges;
} count;

void Transmit(int from, int to, std::function<void()> arrive) {
  if (all[from].paused) return;
  all[from].stolen += kSend;
  At(kWire, [=] {
    all[to].stolen += kReceive;
    if (!all[to].paused) arrive();
  });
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
    request->reply({.backlog = node.backlog, .pace = node.slowdown});
  }
  Work(id);
}

void Work(int id) {
  Process& node = all[id];
  while (!node.busy && !node.paused && !node.queue.empty()) {
    const RequestPtr request = node.queue.extract(node.queue.begin()).mapped();
    if (request->cancelled) continue;
    node.busy = true;
    node.stolen = std::min(node.stolen, kSend + kReceive);
    At(Scaled(request->cost, node.slowdown), [=] { EndScan(id, request); });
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
        const auto reply = [=, reply = request->reply] { reply({.backlog = all[to].backlog}); };
        const auto branch =
            Start(to, leaves[send.parts[0]], false, run->arrival, run->parcel_cost, reply);
        request->on_cancel = [=] { Advance(to, branch, true); };
        return;
      }
      request->parcels = send.parts.size();
      request->cost = kSetUp + (run->parcel_cost * static_cast<int>(request->parcels));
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
  const Gather::Options options{.reads_files = !is_top, .patience = 1h, .seed = random_bits()};
  auto run = std::make_shared<Run>(std::make_unique<Gather>(parts, all[id].tracker, options),
                                   is_top, arrival, cost, std::move(done));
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

int main(int argc, char** argv) {
  nodes = std::atoi(argv[1]);
  const double parcel_ms = std::atof(argv[2]), spread = std::atof(argv[3]),
               rate = std::atof(argv[4]);
  all = std::vector<Process>(nodes + kGateways);
  double capacity = 0;
  for (int id = 0; id < nodes; ++id) {
    all[id].slowdown = std::exp(spread * std::normal_distribution()(random_bits));
    capacity += 1 / all[id].slowdown;
  }
  const int branches = static_cast<int>(std::ceil(std::sqrt(nodes / 3.0)));
  mergers.resize(branches);
  leaves.resize(branches);
  for (int part = 0; part < nodes; ++part) {
    const auto holder = [&](int i) { return static_cast<NodeId>((part + i) % nodes); };
    mergers[part * branches / nodes].push_back(holder(0));
    leaves[part * branches / nodes].push_back({holder(0), holder(1), holder(2)});
  }

  std::vector<double> latencies;
  std::function<void(int)> ask = [&](int client) {
    const double cost = parcel_ms * std::lognormal_distribution(-0.125, 0.5)(random_bits);
    Start(nodes + (client % kGateways), mergers, true, now, Scaled(1ms, cost),
          [&, client, began = now] {
            latencies.push_back((now - began) / 1.0ms);
            if (rate == 0) At(2ms, [&, client] { ask(client); });
          });
  };
  std::function<void()> arrive = [&] {
    ask(static_cast<int>(random_bits() % kGateways));
    At(Scaled(1s, std::exponential_distribution(rate)(random_bits)), arrive);
  };
  for (int client = 0; rate == 0 && client < 250; ++client) ask(client);
  if (rate > 0) arrive();
  Tick();
  RunFor(6s);
  latencies.clear();
  count = {};
  for (Process& process : all) process.scanned = 0;
  if (argc > 5) all[std::atoi(argv[5])].paused = true;
  constexpr int kSeconds = 10;
  RunFor(kSeconds * 1s);

  std::ranges::sort(latencies);
  const double queries = static_cast<double>(latencies.size());
  double most = 0;
  for (int id = 0; id < nodes; ++id) most = std::max<double>(most, all[id].scanned);
  std::printf(
      "%.0f/s (%.0f%% of the ideal), p50 %.0f p99 %.0f ms, busiest %.2f; a query: %.0f requests, "
      "%.0f probes, hedges %.2f of branches and %.1f of leaves\n",
      queries / kSeconds, queries / kSeconds * parcel_ms * nodes / capacity / 10,
      latencies[latencies.size() / 2], latencies[latencies.size() * 99 / 100], most / queries,
      count.requests / queries, count.probes / queries, count.top_hedges / queries,
      count.leaf_hedges / queries);
}
