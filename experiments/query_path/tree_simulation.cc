// The real placement, Gather and NodeTracker at both levels of the merge tree, on simulated
// nodes. The statements are a model of the `day` mix at 1.5 billion facts, and the
// defaults fit 400 virtual machines: see journal/even-waits.md.
//
// Speeds and costs are log-normal, and the options give their sigmas. Each has its own random
// numbers, so runs with one seed meet the same machines and the same statements.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <ranges>
#include <set>

#include "cluster/commit/bootstrap.h"
#include "cluster/gather/gather.h"
#include "cluster/placement/placement.h"

using namespace shellcube;
using namespace shellcube::cluster;
using namespace std::chrono_literals;

constexpr Duration kWire = 1ms;
constexpr Duration kFirst = 60s;           // The head start of merges and of cubes' answers.
constexpr double kSecondsPerByte = 30e-9;  // At each end of a tunnel.
constexpr double kGatewayCores = 4;

int nodes = 400, cores = 1, racks = 10, gateways = 4, pauses = 0, seconds = 30;
double scale = 1, rate = 0, message_us = 70, set_up_us = 300, linger_ms = 20, tree_kb = 40;
double speed_sigma = 0.15, drift_sigma = 0.15, request_sigma = 0.15, slow_share = 0;
double spell_share = 0, uncached = 1, head_start = 0.25;
std::uint32_t stand_in_price = 1;
bool chain = false, racks_in_turn = false, lose_rack = false, queue_anew = false, no_news = false;
std::uint64_t seed = 1;

Time now = Time() + 1h;
std::multimap<Time, std::function<void()>> events;
std::mt19937_64 random_bits, machine_bits, query_bits;
double Factor(double sigma, std::mt19937_64& bits) {
  return std::exp((sigma * std::normal_distribution()(bits)) - (sigma * sigma / 2));
}
double Uniform(std::mt19937_64& bits) { return std::uniform_real_distribution()(bits); }
void At(Duration delay, std::function<void()> event) {
  events.emplace(now + delay, std::move(event));
}
Duration Scaled(Duration d, double by) { return std::chrono::duration_cast<Duration>(d * by); }

struct Scan {
  Duration parcel_cost{};
  double reply_bytes = 0;
  int parcels = 0;  // Or 0 for all.
  bool is_new_request = false;
  Time turn;
};

struct Job {
  Time turn;
  Duration left{};  // On a machine of the usual speed.
  std::size_t parcels = 0;
  std::function<void()> done;
  std::function<void()> on_cancel;
  bool cancelled = false;
  int lanes = 0;
};
using JobPtr = std::shared_ptr<Job>;

struct Run {
  std::unique_ptr<Gather> gather;
  bool is_top;
  Scan scan;
  std::function<void(int replies)> done;
  std::span<const Holders> parts;
  std::vector<std::pair<int, JobPtr>> sent;
  int replies = 0;
};
using RunPtr = std::shared_ptr<Run>;

// Messages come before jobs, and the job with the earliest turn before the others.
struct Process {
  NodeTracker tracker;
  std::vector<RunPtr> runs;
  std::uint64_t changes = 0;
  double usual_slowdown = 1, slowdown = 1;
  int rack = 0;
  bool paused = false;
  Time messages_end, counted;
  std::uint64_t plans = 0;
  Duration cpu{};
  std::multimap<Time, JobPtr> queue;
  std::size_t backlog = 0;
  std::map<NodeId, double> shares;  // Of its late scans, by the parcel's first holder.
};
std::vector<Process> all;
std::vector<Holders> parcels, mergers;
std::vector<std::span<const Holders>> leaves;
std::vector<std::set<NodeId>> branch_nodes;
struct {
  double requests, probes, hedges;
} count;

void CountProgress(Process& node) {
  const Time from = std::max(std::exchange(node.counted, now), node.messages_end);
  if (from >= now) return;
  for (const JobPtr& job : node.queue | std::views::values | std::views::take(cores)) {
    job->left -= Scaled(now - from, job->lanes / node.slowdown);
    node.cpu += (now - from) * job->lanes / cores;
  }
}

// As a node's scheduler does: a job takes a further core for each 200 ms left, or if one is idle.
void PlanEnd(int id) {
  Process& node = all[id];
  const std::uint64_t plan = ++node.plans;
  if (node.queue.empty()) return;
  int free = cores;
  for (const JobPtr& job : node.queue | std::views::values | std::views::take(cores))
    free -= job->lanes = std::min<int>(free, 1 + static_cast<int>(job->left / 200ms));
  node.queue.begin()->second->lanes += free;
  Duration left = 1h;
  for (const JobPtr& job : node.queue | std::views::values | std::views::take(cores)) {
    if (job->lanes == 0) break;
    left = std::min(left, Scaled(std::max<Duration>(job->left, 0s), node.slowdown / job->lanes));
  }
  At(std::max(node.messages_end, now) - now + left, [&node, id, plan] {
    if (node.plans != plan || node.paused) return;
    CountProgress(node);
    const auto ended = std::ranges::find_if(
        node.queue, [](const auto& queued) { return queued.second->left < 1us; });
    if (ended != node.queue.end()) {
      const JobPtr job = node.queue.extract(ended).mapped();
      node.backlog -= job->parcels;
      std::exchange(job->done, nullptr)();
    }
    PlanEnd(id);
  });
}

void Submit(int id, const JobPtr& job) {
  Process& node = all[id];
  CountProgress(node);
  node.backlog += job->parcels;
  const auto place = node.queue.emplace(job->turn, job);
  if (cores > 1 || place == node.queue.begin()) PlanEnd(id);
}

void Cancel(int id, const JobPtr& job) {
  Process& node = all[id];
  job->cancelled = true;
  if (job->on_cancel) std::exchange(job->on_cancel, nullptr)();
  if (!std::exchange(job->done, nullptr)) return;
  CountProgress(node);
  std::erase_if(node.queue, [&](const auto& queued) { return queued.second == job; });
  node.backlog -= job->parcels;
  PlanEnd(id);
}

Duration SpendOnMessage(Process& process, double bytes) {
  CountProgress(process);
  const Duration cost =
      Scaled(1s, process.slowdown * ((message_us / 1e6) + (bytes * kSecondsPerByte)) / cores);
  process.cpu += cost;
  process.messages_end = std::max(process.messages_end, now) + cost;
  return process.messages_end - now;
}

void Transmit(int from, int to, double bytes, bool lingers, std::function<void()> arrive) {
  if (all[from].paused) return;
  const Duration linger = Scaled(1ms, lingers ? linger_ms * Uniform(random_bits) : 0);
  At(SpendOnMessage(all[from], bytes) + kWire + linger, [to, bytes, arrive = std::move(arrive)] {
    if (!all[to].paused) At(SpendOnMessage(all[to], bytes), arrive);
  });
}

// A node's cache holds one parcel's columns, and is shared in proportion to use. A third of it
// saves two thirds of what it all would.
double CacheSlowdown(Process& node, NodeId parcel) {
  constexpr double kWeight = 1.0 / 500;
  for (auto& [other, share] : node.shares) share *= 1 - kWeight;
  return std::lerp(uncached, 1.0, std::pow(node.shares[parcel] += kWeight, 0.37));
}

using Reply = std::function<void(Gather::Report)>;
RunPtr Start(int id, std::span<const Holders> parts, bool is_top, const Scan& scan,
             const std::vector<NodeId>& silent, std::function<void(int replies)> done);
void Advance(int id, const RunPtr& run, bool stop = false);

void ServeParcels(int id, const Run& run, const Parts& parts, const JobPtr& job,
                  const Reply& reply) {
  Process& node = all[id];
  double slowdowns = 0;
  for (const std::uint32_t part : parts) slowdowns += CacheSlowdown(node, run.parts[part].front());
  slowdowns *= Factor(request_sigma, random_bits);
  job->turn = run.scan.turn;
  job->parcels = parts.size();
  job->left = Scaled(1us, set_up_us) + Scaled(3ns, run.scan.reply_bytes) +
              Scaled(run.scan.parcel_cost, slowdowns * cores);
  job->done = [&node, reply, cost = job->left,
               pace = slowdowns / static_cast<double>(parts.size())] {
    reply({.backlog = node.backlog,
           .pace = node.slowdown * pace,
           .stand_in_price = stand_in_price,
           .scanning = Scaled(cost, node.slowdown)});
  };
  Submit(id, job);
}

void ServeBranch(int id, const Scan& scan, std::size_t branch, Job& job, const Reply& reply,
                 const std::vector<NodeId>& silent) {
  const RunPtr run = Start(id, leaves[branch], false, scan, silent, [=](int replies) {
    const auto done = [=] {
      reply({.backlog = all[id].backlog, .stand_in_price = stand_in_price});
    };
    const Duration cost = Scaled(2ns, replies * scan.reply_bytes);
    Submit(id, std::make_shared<Job>(scan.turn - kFirst, cost, 0, done));
  });
  job.on_cancel = [id, weak = std::weak_ptr(run)] {
    if (const RunPtr open = weak.lock()) Advance(id, open, true);
  };
}

void Send(int id, const RunPtr& run, const Gather::Send& send, bool is_first) {
  ++count.requests;
  const int to = static_cast<int>(send.node);
  const auto job = std::make_shared<Job>();
  run->sent.emplace_back(to, job);
  const bool lingers = is_first && !run->is_top;
  const Reply reply = [=, attempt = send.attempt, bytes = run->scan.reply_bytes,
                       weak = std::weak_ptr(run)](Gather::Report report) {
    Transmit(to, id, bytes, lingers, [=] {
      const RunPtr asker = weak.lock();
      if (!asker || !asker->gather->OnAnswer(attempt, report, now)) return;
      ++asker->replies;
      Advance(id, asker);
    });
  };
  std::vector<NodeId> silent;
  std::vector<NodeTracker::News> news;
  if (run->is_top) {
    for (const NodeId node : branch_nodes[send.parts[0]]) {
      if (all[id].tracker.IsLongSilent(node, now)) silent.push_back(node);
      if (const auto known = all[id].tracker.NewsOf(node, now); known && !no_news)
        news.push_back(*known);
    }
  }
  Transmit(id, to, 500, lingers, [=] {
    if (job->cancelled) return;
    for (const NodeTracker::News& known : news) all[to].tracker.OnNews(known, now);
    run->is_top ? ServeBranch(to, run->scan, send.parts[0], *job, reply, silent)
                : ServeParcels(to, *run, send.parts, job, reply);
  });
}

void Advance(int id, const RunPtr& run, bool stop) {
  if (!run->done) return;
  const bool ending = stop || run->gather->complete();
  if (ending) run->gather->Stop();
  const bool is_first = run->sent.empty();
  const Gather::Actions actions = run->gather->Advance(now);
  for (const Gather::Send& send : actions.sends) Send(id, run, send, is_first);
  for (const std::uint32_t attempt : actions.cancels) {
    const auto [to, job] = run->sent[attempt];
    Transmit(id, to, 0, false, [=] { Cancel(to, job); });
  }
  if (!ending) return;
  count.hedges += run->gather->hedges();
  std::erase(all[id].runs, run);
  const auto done = std::exchange(run->done, nullptr);
  if (!stop) done(run->replies);
}

RunPtr Start(int id, std::span<const Holders> parts, bool is_top, const Scan& scan,
             const std::vector<NodeId>& silent, std::function<void(int replies)> done) {
  const Gather::Options options{.kind = is_top ? Gather::Kind::kBranches : Gather::Kind::kParcels,
                                .patience = 1h,
                                .seed = random_bits(),
                                .reported = silent};
  auto run = std::make_shared<Run>(std::make_unique<Gather>(parts, all[id].tracker, options),
                                   is_top, scan, std::move(done), parts);
  all[id].runs.push_back(run);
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
      Transmit(id, to, 0, false, [=] {
        Transmit(to, id, 0, false, [=] { all[id].tracker.OnProbe(node, true, now); });
      });
    }
    const bool changed =
        std::exchange(process.changes, process.tracker.changes()) != process.tracker.changes();
    for (const RunPtr& run : std::vector(process.runs)) {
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
  CountProgress(all[id]);
  all[id].slowdown = all[id].usual_slowdown * Factor(drift_sigma, machine_bits);
  if (spell_share > 0 && Uniform(machine_bits) < spell_share) all[id].slowdown *= 2.5;
  PlanEnd(id);
  At(Scaled(2s, std::exponential_distribution()(machine_bits)), [id] { Drift(id); });
}

void MakeCluster() {
  constexpr double kHostsPart = 1.1;
  all = std::vector<Process>(nodes + gateways);
  for (Process& process : all) process.tracker = NodeTracker(random_bits());
  for (Process& gateway : all | std::views::drop(nodes)) gateway.slowdown = cores / kGatewayCores;
  std::vector<shellcube::pb::Node> members(nodes);
  for (int id = 0; id < nodes; ++id) {
    all[id].rack = racks_in_turn ? id % racks : id * racks / nodes;
    all[id].usual_slowdown = kHostsPart * Factor(speed_sigma, machine_bits);
    if (Uniform(machine_bits) < slow_share) all[id].usual_slowdown *= 3;
    all[id].shares[static_cast<NodeId>(id)] = 1;
    members[id].set_id(id);
    members[id].set_rack(std::to_string(all[id].rack));
  }
  for (int id = 0; id < nodes; ++id) Drift(id);

  const auto state = FirstState(members);
  for (int place = 0; const auto& [first, second, third] : WindowsOf(state)) {
    const std::uint32_t neighbour = state.ring((place++ + 2) % nodes);
    parcels.push_back({NodeId{first}, NodeId{second}, NodeId{chain ? neighbour : third}});
  }
  const int branches = static_cast<int>(std::ceil(std::sqrt(nodes / 3.0)));
  for (int branch = 0; branch < branches; ++branch) {
    const int begin = branch * nodes / branches;
    leaves.push_back(std::span(parcels).subspan(begin, ((branch + 1) * nodes / branches) - begin));
    mergers.emplace_back();
    for (const Holders& holders : leaves.back()) mergers.back().push_back(holders.front());
    branch_nodes.push_back(std::views::join(leaves.back()) | std::ranges::to<std::set>());
  }
}

enum Kind : std::uint8_t { kCube, kPlain, kSeveralRequests, kWideGroups, kWideTop, kKinds };
struct Statement {
  Kind kind = kPlain;
  std::deque<Scan> scans;
  Duration finishing = 4ms;  // After each scan.
  Time began = now;
  Time turn = now;
};
std::vector<std::pair<double, Kind>> waits;

Statement Draw() {
  const auto scan = [](double ms, double sigma, double kb, double most_kb) -> Scan {
    const double cost = scale * std::min(ms * Factor(sigma, query_bits), 40 + (3 * ms));
    return {Scaled(1ms, cost), 1000 * std::min(kb * Factor(1, query_bits), most_kb)};
  };
  const auto plain = [&] { return scan(2.6, 0.95, 2.5, 100); };
  const double lot = Uniform(query_bits);
  if (lot < 0.17) return {.kind = kCube, .scans = {{500us, 2000, 1}}, .turn = now - kFirst};
  if (lot < 0.955) return {.scans = {plain()}};
  if (lot < 0.965) {
    Statement several{.kind = kSeveralRequests};
    for (auto left = 2 + (query_bits() % 2); left > 0; --left)
      several.scans.emplace_back(plain()).is_new_request = true;
    return several;
  }
  if (lot < 0.98) {
    const Scan wide = scan(20, 0.6, 200, 800);
    return {.kind = kWideGroups, .scans = {wide}, .finishing = Scaled(200ns, wide.reply_bytes)};
  }
  const Scan census = scan(22, 0.6, 80, 1000);
  const Duration sampling = Scaled(census.parcel_cost, 0.4);
  Statement top{.kind = kWideTop, .scans = {{sampling, 50e3, 2}}, .finishing = 50ms};
  if (Uniform(query_bits) < 0.6) top.scans.push_back({sampling, 50e3, std::min(32, nodes - 1)});
  top.scans.push_back(census);
  if (Uniform(query_bits) < 0.35) top.scans.push_back({Scaled(census.parcel_cost, 0.6), 20e3});
  return top;
}

void Ask(int client);
void Continue(int client, Statement statement) {
  if (statement.scans.empty()) {
    waits.emplace_back((now - statement.began) / 1.0s, statement.kind);
    if (rate == 0) At(2ms, [client] { Ask(client); });
    return;
  }
  Scan scan = statement.scans.front();
  statement.scans.pop_front();
  if (scan.is_new_request && queue_anew) statement.turn = now;
  scan.turn = statement.turn;
  const bool is_top = nodes >= 100 && scan.parcels == 0 && scan.reply_bytes > 1000 * tree_kb;
  std::span<const Holders> parts = is_top ? mergers : parcels;
  if (scan.parcels > 0) parts = parts.subspan(random_bits() % (nodes - scan.parcels), scan.parcels);
  Start(nodes + (client % gateways), parts, is_top, scan, {}, [=](int replies) {
    At(statement.finishing + Scaled(3ns, replies * scan.reply_bytes),
       [=] { Continue(client, statement); });
  });
}

void Ask(int client) {
  Statement statement = Draw();
  if (statement.kind >= kWideGroups) {
    statement.turn -=
        Scaled(all[nodes + (client % gateways)].tracker.typical_latency(), head_start);
  }
  Continue(client, std::move(statement));
}

void Arrive() {
  Ask(static_cast<int>(query_bits() % gateways));
  At(Scaled(1s, std::exponential_distribution(rate)(query_bits)), Arrive);
}

void Report() {
  std::ranges::sort(waits);
  const auto statements = static_cast<double>(waits.size());
  const auto mean = [](auto figures) {
    return std::ranges::fold_left(figures, 0.0, std::plus()) /
           static_cast<double>(std::ranges::distance(figures));
  };
  const auto busy = [&](std::span<const Process> some) {
    return mean(some | std::views::filter(std::not_fn(&Process::paused)) |
                std::views::transform([](const Process& one) {
                  return std::chrono::duration<double>(one.cpu).count() / seconds;
                }));
  };
  const double p99 = waits[waits.size() * 99 / 100].first;
  std::printf(
      "%.0f/s, p99 %.2f s, %.2f times the mean, longest %.2f s; busy: nodes %.2f, gateways %.2f; a "
      "statement: %.0f requests, %.1f probes, %.1f hedges; means by kind:",
      statements / seconds, p99, p99 / mean(std::views::keys(waits)), waits.back().first,
      busy(std::span(all).first(nodes)), busy(std::span(all).subspan(nodes)),
      count.requests / statements, count.probes / statements, count.hedges / statements);
  for (int kind = 0; kind < kKinds; ++kind) {
    const auto is_of_kind = [kind](const auto& wait) { return wait.second == kind; };
    std::printf(" %.2f", mean(waits | std::views::filter(is_of_kind) | std::views::keys));
  }
  std::puts("");
}

int main(int argc, char** argv) {
  CLI::App app("Simulates statements on nodes.");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", nodes);
  app.add_option("--cores", cores, "Of each node, which has that many times the facts");
  app.add_option("--racks", racks);
  app.add_flag("--racks-in-turn", racks_in_turn, "Nodes aren't numbered rack by rack");
  app.add_option("--gateways", gateways);
  app.add_option("--tree-kb", tree_kb, "Scans with larger replies go through the merge tree");
  app.add_option("--rate", rate, "Statements a second, or 0 for a closed loop of 250 clients");
  app.add_option("--scale", scale, "Of the facts on each node");
  app.add_option("--message-us", message_us, "CPU to send one, and again to receive it");
  app.add_option("--linger-ms", linger_ms);
  app.add_option("--set-up-us", set_up_us, "CPU for each request");
  app.add_option("--uncached", uncached, "How many times as long a parcel takes with no cache");
  app.add_option("--stand-in-price", stand_in_price);
  app.add_option("--speed-sigma", speed_sigma, "Between machines");
  app.add_option("--drift-sigma", drift_sigma, "Of one machine over time");
  app.add_option("--request-sigma", request_sigma);
  app.add_option("--slow-share", slow_share, "Of the machines, at a third of their speed");
  app.add_option("--spell-share", spell_share,
                 "Of the time, for which a machine is 2.5 times slower");
  app.add_option("--head-start", head_start, "Of wide statements, in typical latencies");
  app.add_flag("--queue-anew", queue_anew, "A statement's later requests lose its place");
  app.add_flag("--no-news", no_news, "Mergers know only what they have heard themselves");
  app.add_flag("--chain", chain, "Third homes aren't traded");
  app.add_option("--pauses", pauses, "Neighbours that are paused");
  app.add_flag("--lose-rack", lose_rack);
  app.add_option("--seconds", seconds);
  app.add_option("--seed", seed);
  CLI11_PARSE(app, argc, argv);

  random_bits.seed(seed);
  machine_bits.seed(seed + 1000);
  query_bits.seed(seed + 2000);
  MakeCluster();
  for (int client = 0; rate == 0 && client < 250; ++client)
    At(Scaled(1s, Uniform(random_bits)), [client] { Ask(client); });
  if (rate > 0) Arrive();
  Tick();
  RunFor(8s);
  waits.clear();
  count = {};
  for (Process& process : all) process.cpu = {};
  for (int i = 0; i < pauses; ++i) all[static_cast<int>(parcels[(nodes / 2) + i][0])].paused = true;
  for (Process& node : std::span(all).first(nodes)) node.paused |= lose_rack && node.rack == 1;
  RunFor(seconds * 1s);
  Report();
}
