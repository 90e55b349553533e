#include "simulate/scenario.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>

#include "simulate/analysts.h"
#include "simulate/faults.h"
#include "simulate/operators.h"
#include "simulate/report.h"

namespace shellcube::simulate {
namespace {

// From the end of the last fault.
constexpr Time kTimeToRecover = 4min;
// A write may arrive after the order that would have deleted it. That is repeated in ten minutes.
constexpr Time kTimeToTidy = 11min;

// What `shellcube status` would show is left to do, or nothing.
std::string WorkLeft(cluster::Cluster& cluster) {
  const Result<pb::Health> health = cluster.Health(/*fresh=*/true);
  if (!health) return health.error().cause;
  if (!health->doubt().empty()) return health->doubt();
  if (!health->leader()) return "no controller leads";
  for (const pb::NodeHealth& node : health->nodes()) {
    if (node.state() != pb::NodeHealth::UP) return node.node().name() + " is not up";
  }
  if (health->under_replicated() > 0) return "shards are short of copies";
  if (health->misplaced_shards() > 0) return "shards are misplaced";
  if (health->slices_to_split() > 0) return "slices are yet to split";
  if (!health->purged()) return "the purge has not ended";
  if (health->shards_to_compact() > 0) return "shards are yet to be compacted";
  if (!health->changes().empty()) return std::format("the {} is open", health->changes(0));
  return {};
}

void Await(Time deadline, const std::function<std::string()>& obstacle) {
  for (std::string found; !(found = obstacle()).empty(); Sleep(1s)) {
    Require(Now() < deadline, "no progress after the faults: {}", found);
  }
}

}  // namespace

void RunScenario(int nodes) {
  // Other threads use these until the simulation ends, and no destructor may wait for those.
  World& world = *new World(nodes);
  Referee& referee = *new Referee(world);
  Faults& faults = *new Faults(world, referee);
  Operators& operators = *new Operators(world, referee);
  bool is_calm = false;
  std::map<const Machine*, Time> last_scans;  // When the last that succeeded began.

  world.serve_analysts = [&](const Machine& machine, gateway::Coordinator& coordinator) {
    Analysts analysts(world, referee, faults, machine, coordinator);
    Detach(Spawn([&] {
      while (Sleep(Between(100ms, 5s)), !is_calm) analysts.HoldTransaction();
    }));
    for (;; Sleep(Between(200ms, 5s))) {
      const Time began = Now();
      const bool scans = is_calm || OneIn(2);
      if (analysts.Ask(scans) && scans) last_scans[&machine] = began;
    }
  };
  for (auto* machines : {&world.nodes, &world.controllers, &world.gateways}) {
    for (Machine& machine : *machines) world.Start(machine);
  }
  operators.CreateTable();

  std::size_t working = world.operators.size();
  for (Machine& machine : world.operators) {
    Detach(Spawn([&] {
      operators.Work(machine, is_calm);
      --working;
    }));
  }
  faults.Run(Between(15s, 60s));
  spdlog::warn("MENDED: everything");
  is_calm = true;
  Wake(&is_calm);

  const Time deadline = Now() + kTimeToRecover;
  Await(deadline, [&] { return working > 0 ? "a command has not ended" : ""; });
  std::ignore = world.RunCommand(world.operators.front(), [&](const load::Session& session) {
    Await(deadline, [&] { return WorkLeft(session.cluster); });
    return Status();
  });
  const Time whole = Now();
  Await(whole + kTimeToTidy, [&] { return referee.Disorder(); });
  for (const Machine& gateway : world.gateways) {
    Await(whole + 1min, [&] {
      return last_scans[&gateway] < whole ? gateway.host.name + " answers nothing" : "";
    });
  }
  report->seconds = (Now() - kStart) / 1s;
}

}  // namespace shellcube::simulate
