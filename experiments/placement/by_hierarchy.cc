// Participant slices against placement by hierarchy code. Recorded cuboids are really scanned and
// merged on each placement's disks, and the measured times then drive a queueing model.
#include "by_hierarchy.h"

#include <CLI/CLI.hpp>
#include <ctime>
#include <print>
#include <queue>
#include <random>

#include "../scan_replay/recorded.h"
#include "query/scanner.h"

namespace shellcube::experiment {
namespace {

// What one cuboid cost on one placement.
struct Cost {
  std::vector<double> ms;  // By disk: scanning, and encoding the groups. 0 if it is not asked.
  std::vector<double> bytes_read;
  double merge_ms = 0;
  double bytes_sent = 0;
  std::array<std::int64_t, 3>
      answer{};  // Groups, and the totals of their counts of facts and people.
};

double ThreadMs() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return 1e3 * now.tv_sec + 1e-6 * now.tv_nsec;
}

double Sum(const auto& values) { return std::accumulate(values.begin(), values.end(), 0.0); }
double Peak(const std::vector<double>& values) {
  return std::ranges::max(values) * values.size() / Sum(values);
}

bool CountsPeople(const pb::Aggregate& one) {
  return one.function() == pb::Aggregate::COUNT_ENTITIES;
}

// These need all of a participant's facts in one place. The mixed workload has none.
bool NeedsExchange(const pb::Cuboid& cuboid) {
  return !cuboid.entity_aggregates().empty() || cuboid.grain() == pb::Cuboid::ENTITIES ||
         cuboid.has_top() || !cuboid.having().empty();
}

// Where participants span disks, each distinct count becomes a set of (group, participant) pairs.
pb::Cuboid WithPairs(const pb::Cuboid& cuboid, std::uint32_t entity) {
  pb::Cuboid paired = cuboid;
  pb::Expr& key = *paired.add_keys();
  key.set_op(pb::Expr::COLUMN);
  key.set_value(entity);
  for (int index = 0; index < cuboid.sets_size(); ++index) {
    pb::GroupingSet pairs;
    paired.mutable_sets(index)->clear_aggregates();
    for (const std::uint32_t one : cuboid.sets(index).aggregates()) {
      (CountsPeople(cuboid.aggregates(one)) ? pairs : *paired.mutable_sets(index))
          .add_aggregates(one);
    }
    if (pairs.aggregates().empty()) continue;
    *pairs.mutable_keys() = cuboid.sets(index).keys();
    pairs.add_keys(cuboid.keys_size());
    *paired.add_sets() = pairs;
  }
  for (pb::Aggregate& one : *paired.mutable_aggregates()) {
    if (CountsPeople(one)) one.set_function(pb::Aggregate::COUNT);
  }
  return paired.sets_size() > cuboid.sets_size() ? paired : cuboid;
}

void Summarise(const pb::Cuboid& cuboid, const pb::Cuboid& asked, const query::Partial& merged,
               Cost& cost) {
  for (int set = 0; set < asked.sets_size(); ++set) {
    const query::GroupTable& table = merged.tables[set];
    const bool of_pairs = set >= cuboid.sets_size();
    if (!of_pairs && !table.keys.empty()) cost.answer[0] += table.rows;
    for (int at = 0; at < asked.sets(set).aggregates_size(); ++at) {
      const pb::Aggregate& aggregate = cuboid.aggregates(asked.sets(set).aggregates(at));
      for (const std::int64_t count : table.aggregates[at].column.values) {
        if (aggregate.function() == pb::Aggregate::COUNT) cost.answer[1] += count;
        if (CountsPeople(aggregate)) cost.answer[2] += of_pairs ? count > 0 : count;
      }
    }
  }
}

// A disk whose fragments are all skipped is not asked, as if the gateway knew every zone.
Result<Cost> Measure(const Placement& placement, const pb::Cuboid& cuboid, std::uint32_t entity,
                     bool free_exchange) {
  const pb::Cuboid asked =
      placement.disk_of.empty() || free_exchange ? cuboid : WithPairs(cuboid, entity);
  const auto plan = SC_TRY(query::PlanScan(asked));
  const std::atomic<bool> cancelled = false;
  Cost cost{.ms = std::vector(placement.disks.size(), 0.0), .bytes_read = cost.ms};
  std::vector<std::string> replies;
  for (std::size_t disk = 0; disk < placement.disks.size(); ++disk) {
    if (!placement.disks[disk]) continue;
    const double began = ThreadMs();
    query::Scanner scanner(plan, std::size_t{4} << 30);
    const query::ScanStats stats = SC_TRY(scanner.Scan(*placement.disks[disk], cancelled));
    if (stats.rows_scanned == 0) continue;
    cost.bytes_sent += replies.emplace_back(query::Encode(std::move(scanner).Finish())).size();
    cost.ms[disk] = ThreadMs() - began;
    cost.bytes_read[disk] = stats.bytes_read;
  }
  const double began = ThreadMs();
  std::vector<query::Partial> parts;
  for (const std::string& reply : replies)
    parts.push_back(SC_TRY(query::DecodePartial(asked, reply)));
  const query::Partial merged = query::Merge(asked, std::move(parts));
  cost.merge_ms = ThreadMs() - began;
  Summarise(cuboid, asked, merged, cost);
  return cost;
}

// One core beside each disk, first come first served, and 250 clients in a closed loop. A disk's
// facts are on it and the next two, and the least busy of them is asked. The merge is shared
// evenly by the nodes asked. Returns queries a second, and the p99 in ms.
std::pair<double, double> Model(const std::vector<const Cost*>& costs) {
  constexpr double kRequestMs = 0.1;
  constexpr int kClients = 250;
  constexpr int kWarmUp = 5'000;
  constexpr int kQueries = 100'000;
  std::mt19937 random(1);
  std::vector<double> free_at(costs[0]->ms.size());
  std::priority_queue<double, std::vector<double>, std::greater<>> clients;
  for (int client = 0; client < kClients; ++client) clients.push(0);
  std::vector<double> latencies;
  double began = 0;
  for (int query = -kWarmUp; query < kQueries; ++query) {
    const double now = clients.top();
    clients.pop();
    const Cost& cost = *costs[random() % costs.size()];
    const double asked = cost.ms.size() - std::ranges::count(cost.ms, 0.0);
    double done = now;
    for (std::size_t disk = 0; disk < cost.ms.size(); ++disk) {
      if (cost.ms[disk] == 0) continue;
      const auto at = [&](std::size_t step) -> double& {
        return free_at[(disk + step) % free_at.size()];
      };
      double& node = at(std::ranges::min({0, 1, 2}, {}, at));
      node = std::max(node, now) + kRequestMs + cost.ms[disk] + cost.merge_ms / asked;
      done = std::max(done, node);
    }
    clients.push(done);
    if (query == 0) began = now;
    if (query >= 0) latencies.push_back(done - now);
  }
  std::ranges::sort(latencies);
  return {1e3 * kQueries / (clients.top() - began), latencies[kQueries * 99 / 100]};
}

void Report(const std::string& name, const std::vector<const Cost*>& costs) {
  std::vector<double> ms(costs[0]->ms.size());
  std::vector<double> read = ms;
  double asked = 0;
  double merge_ms = 0;
  double sent = 0;
  for (const Cost* cost : costs) {
    std::ranges::transform(ms, cost->ms, ms.begin(), std::plus());
    std::ranges::transform(read, cost->bytes_read, read.begin(), std::plus());
    asked += ms.size() - std::ranges::count(cost->ms, 0.0);
    merge_ms += cost->merge_ms;
    sent += cost->bytes_sent;
  }
  const double count = costs.size();
  const auto [per_second, p99_ms] = Model(costs);
  std::println("| {} | {:.1f} | {:.2f} | {:.2f} | {:.1f} | {:.1f} | {:.0f} | {:.0f} | {:.0f} |",
               name, asked / count, Peak(read), Peak(ms), Sum(ms) / count, merge_ms / count,
               sent / count / 1e3, per_second, p99_ms);
}

// Whether the filter names just this value of the column.
bool Picks(const pb::Expr& expr, std::uint32_t column, std::int64_t value) {
  if (expr.op() == pb::Expr::AND) {
    return std::ranges::any_of(expr.args(), [&](auto& arg) { return Picks(arg, column, value); });
  }
  return expr.op() == pb::Expr::IN_SET && expr.args(0).op() == pb::Expr::COLUMN &&
         expr.args(0).value() == column &&
         std::ranges::equal(expr.set().bounds(), std::array{value, value});
}

std::int64_t Heaviest(const Census& census, int place) {
  std::map<std::int64_t, std::uint64_t> rows_by_value;
  for (const auto& [path, rows] : census) rows_by_value[path[place]] += rows;
  return std::ranges::max_element(rows_by_value, {}, [](auto& one) { return one.second; })->first;
}

Status Run(const std::string& schema_path, const std::string& recorded,
           const std::vector<std::string>& runs, std::size_t disks, bool free_exchange) {
  const auto schema = SC_TRY(schema::ParseSchema(SC_TRY(ReadFile(schema_path)), schema_path));
  const auto cuboids = SC_TRY(ReadCuboids(recorded, SIZE_MAX));
  SC_CHECK(std::ranges::none_of(cuboids, NeedsExchange));
  Census census;
  std::mutex mutex;
  SC_TRY(ForEachRun(schema, runs, [&](const fragment::Facts& facts) {
    const std::scoped_lock lock(mutex);
    for (std::size_t row = 0; row < facts.rows; ++row) ++census[PathOf(facts, row)];
  }));
  std::array placements = {Placement{.name = "participants"}, RoundRobin(census, disks),
                           Ranges(census, disks), Packed(census, disks)};
  for (Placement& placement : placements) {
    SC_TRY(Build(schema, runs, disks, placement));
    std::println("{}: {:.0f} MB, and the fullest disk has {:.2f} times the mean", placement.name,
                 Sum(placement.bytes) / 1e6, Peak(placement.bytes));
  }

  // The placements take turns, so that other work on the machine slows them alike.
  std::vector<std::array<Cost, 4>> costs(cuboids.size());
  SC_TRY(ParallelFor(cuboids.size(), 8, [&](std::size_t query) -> Status {
    for (std::size_t turn = 0; turn < placements.size(); ++turn) {
      const std::size_t one = (query + turn) % placements.size();
      costs[query][one] =
          SC_TRY(Measure(placements[one], cuboids[query], schema.entity().id(), free_exchange));
    }
    for (const Cost& cost : costs[query]) {
      const auto& expected = costs[query][0].answer;
      SC_CHECK(cost.answer[0] == expected[0] && cost.answer[1] == expected[1]);
      SC_CHECK(free_exchange || cost.answer[2] == expected[2]);
    }
    return {};
  }));

  const std::int64_t region = Heaviest(census, 0);
  const std::int64_t compound = Heaviest(census, 2);
  const std::vector<std::pair<std::string, std::function<bool(const pb::Cuboid&)>>> selections = {
      {"All", [](auto&) { return true; }},
      {"With no distinct count",
       [](auto& one) { return std::ranges::none_of(one.aggregates(), CountsPeople); }},
      {"On the heaviest region or compound", [&](auto& one) {
         return Picks(one.filter(), schema.dimensions(0).levels(0).id(), region) ||
                Picks(one.filter(), schema.dimensions(1).levels(1).id(), compound);
       }}};
  for (const auto& [title, has] : selections) {
    std::println(
        "\n{}: {} cuboids\n| Placement | Disks asked | Busiest: bytes read | CPU | Scan ms | "
        "Merge ms | kB sent | A second | p99 ms |",
        title, std::ranges::count_if(cuboids, has));
    for (std::size_t one = 0; one < placements.size(); ++one) {
      std::vector<const Cost*> chosen;
      for (std::size_t query = 0; query < cuboids.size(); ++query) {
        if (has(cuboids[query])) chosen.push_back(&costs[query][one]);
      }
      if (!chosen.empty()) Report(placements[one].name, chosen);
    }
  }
  return {};
}

}  // namespace
}  // namespace shellcube::experiment

int main(int argc, char** argv) {
  std::string schema;
  std::string cuboids;
  std::vector<std::string> runs;
  std::size_t disks = 32;
  bool free_exchange = false;
  CLI::App app("Compares placements by participant and by hierarchy, on generated facts");
  app.add_option("--schema", schema)->required();
  app.add_option("--cuboids", cuboids)->required();
  app.add_option("--disks", disks);
  app.add_flag("--free-exchange", free_exchange,
               "Adds distinct counts across disks, wrongly, for a bound");
  app.add_option("runs", runs)->required();
  CLI11_PARSE(app, argc, argv);
  const shellcube::Status status =
      shellcube::experiment::Run(schema, cuboids, runs, disks, free_exchange);
  if (!status) std::println(stderr, "{}", status.error().Text());
  return status ? 0 : 1;
}
