#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <ranges>

#include "base/bytes.h"
#include "cluster/gather/routes.h"
#include "cluster/gather_simulation.h"

namespace shellcube::cluster {
namespace {

using Simulation = GatherSimulation;

void InjectFault(Simulation& simulation) {
  Simulation::Node& node = simulation.nodes[simulation.random() % simulation.nodes.size()];
  switch (simulation.random() % 4) {
    case 0:
      node.paused = !node.paused;
      break;
    case 1:
      node.dead = !node.dead;
      break;
    case 2:
      node.refusal_chance = 0.7;
      break;
    default:
      node.slowdown = 30;
  }
}

void RunWithFaults(std::size_t nodes, std::uint64_t seed) {
  SCOPED_TRACE(testing::Message() << nodes << " nodes, seed " << seed);
  Simulation simulation(nodes, seed);
  simulation.patience = 1h;
  simulation.drop_chance = 0.02 * static_cast<double>(seed % 4);
  simulation.repeat_chance = 0.1;
  simulation.jitter = 30ms;
  for (int round = 0; round < 8; ++round) {
    for (std::size_t i = 0; i <= nodes / 20; ++i) InjectFault(simulation);
    simulation.StartQuery(1ms, simulation.Chance(0.3));
    simulation.RunFor(std::chrono::milliseconds(simulation.random() % 80));
  }
  simulation.drop_chance = 0;
  for (Simulation::Node& node : simulation.nodes) {
    node.paused = node.dead = false;
    node.refusal_chance = 0;
  }
  simulation.RunFor(4s);

  for (const Simulation::Query& query : simulation.queries) {
    ASSERT_TRUE(query.gather->complete());
    ASSERT_THAT(query.counted, testing::Each(1));
  }
  for (std::size_t node = 0; node < nodes; ++node) {
    ASSERT_EQ(simulation.tracker.ParcelsInFlight(static_cast<NodeId>(node)), 0);
    ASSERT_FALSE(simulation.tracker.IsSilent(static_cast<NodeId>(node)));
  }
}

TEST(GatherSimulation, EveryPartCountsOnceAndEveryQueryEndsWhenFaultsStop) {
  for (std::uint64_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    RunWithFaults(3 + (seed % 14), seed);
  }
}

TEST(GatherSimulation, TheSameWithAThousandNodes) {
  for (std::uint64_t seed = 0; seed < 12 && !HasFailure(); ++seed) RunWithFaults(1000, seed);
}

TEST(GatherSimulation, APartWithNoHolderWaitsAndIsThenNamed) {
  Simulation simulation(10, 1);
  simulation.nodes[4].dead = simulation.nodes[5].paused = true;
  simulation.nodes[6].refusal_chance = 1;
  simulation.StartQuery(1ms);
  simulation.RunFor(simulation.patience - 1s);
  EXPECT_FALSE(simulation.queries[0].ended);
  simulation.StartQuery(1ms);
  simulation.RunFor(2s);
  EXPECT_EQ(simulation.queries[0].gather->stuck(), 4);
  simulation.nodes[4].dead = false;
  simulation.RunFor(1s);
  EXPECT_THAT(simulation.queries[1].counted, testing::Each(1));
}

TEST(GatherSimulation, ANodeThatAnswersOnlyProbesIsHedgedUntilAnotherHelps) {
  Simulation simulation(3, 1);
  simulation.nodes[0].slowdown = 1e9;
  simulation.nodes[1].refusal_chance = simulation.nodes[2].refusal_chance = 1;
  simulation.StartQuery(1ms);
  simulation.RunFor(5s);
  simulation.nodes[1].refusal_chance = 0;
  simulation.RunFor(5s);
  EXPECT_THAT(simulation.queries[0].counted, testing::Each(1));
}

TEST(GatherSimulation, ABusyClusterIsAskedThinlyAndAnIdleOneWidely) {
  for (const auto& [nodes, few] : {std::pair(5, 2), {16, 6}, {400, 134}}) {
    Simulation simulation(nodes, 1);
    simulation.StartQuery(1ms, true);
    simulation.RunFor(1s);
    simulation.StartQuery(1ms, false);
    EXPECT_EQ(simulation.queries[0].requests, nodes);
    EXPECT_THAT(simulation.queries[1].requests,
                testing::AllOf(testing::Ge(few), testing::Le(few * 1.05 + 1)));
  }
}

TEST(GatherSimulation, EqualNodesScanEquallyAtAnyLoad) {
  for (const auto& [gap, spread] : {std::pair(3ms, true), {3ms, false}, {30ms, false}}) {
    Simulation simulation(16, 1);
    for (int query = 0; query < 3000; ++query) {
      simulation.StartQuery(2ms, spread && query % 2 == 0);
      simulation.RunFor(gap);
    }
    const auto& busiest = std::ranges::max(simulation.nodes, {}, &Simulation::Node::parts_scanned);
    EXPECT_LT(busiest.parts_scanned, 1.1 * 3000) << gap << spread;
  }
}

TEST(GatherSimulation, NodesShortOfMemoryReadOneCopyUnlessItsHolderFails) {
  Simulation simulation(16, 1);
  simulation.stand_in_price = 128;
  simulation.nodes[7].slowdown = 1.3;
  simulation.on_query_end = [&] { simulation.StartQuery(1ms, simulation.Chance(0.5)); };
  for (int client = 0; client < 250; ++client) simulation.on_query_end();
  simulation.RunFor(5s);
  for (std::uint32_t node = 0; node < 16; ++node) {
    EXPECT_THAT(simulation.nodes[node].parts_read, testing::ElementsAre(node));
  }

  simulation.nodes[3].paused = true;
  const std::size_t asked = simulation.queries.size();
  simulation.RunFor(3s);
  EXPECT_THAT(simulation.queries[asked].counted, testing::Each(1));
}

TEST(GatherSimulation, NodesWithFullCachesMostlyScanTheirOwnYetASlowOneShedsLoad) {
  Simulation simulation(16, 1);
  simulation.stand_in_price = 2;
  simulation.on_query_end = [&] { simulation.StartQuery(3ms); };
  for (int client = 0; client < 250; ++client) simulation.on_query_end();
  simulation.RunFor(5s);
  for (std::uint32_t node = 0; node < 16; ++node) {
    EXPECT_THAT(simulation.nodes[node].parts_read, testing::ElementsAre(node));
  }

  const std::size_t healthy = simulation.queries.size() - 250;
  simulation.nodes[7].slowdown = 1.3;
  simulation.RunFor(5s);
  const std::size_t asked = simulation.queries.size();
  simulation.RunFor(5s);
  EXPECT_GT(simulation.queries.size() - asked, 0.95 * static_cast<double>(healthy));
}

TEST(Gather, AskersOfPiecesAllChooseTheFirstHolderThatAnswers) {
  const std::vector<Holders> parts = {{NodeId{0}, NodeId{1}}, {NodeId{1}, NodeId{2}}};
  const Time now = Time() + 1h;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    NodeTracker tracker(seed);
    tracker.OnSent(NodeId{1}, seed, now);
    tracker.OnUnreachable(NodeId{0}, now - 1s);
    Gather gather(parts, tracker, {.kind = Gather::Kind::kPieces, .seed = seed});
    const auto to_node_1 = testing::Field(&Gather::Send::node, NodeId{1});
    EXPECT_THAT(gather.Advance(now).sends, testing::ElementsAre(to_node_1, to_node_1));
    EXPECT_THAT(gather.Advance(now + 10s).sends, testing::IsEmpty());
    EXPECT_THAT(gather.Advance(now + 1min).sends, testing::SizeIs(1));
  }
}

TEST(Gather, APieceIsAskedForElsewhereOnlyAfterALongSilence) {
  const std::vector<Holders> parts = {{NodeId{0}, NodeId{1}}};
  const Time now = Time() + 1h;
  for (const bool silent_before_asked : {false, true}) {
    NodeTracker tracker;
    Gather gather(parts, tracker, {.kind = Gather::Kind::kPieces});
    if (silent_before_asked) tracker.OnUnreachable(NodeId{0}, now);
    ASSERT_THAT(gather.Advance(now).sends, testing::SizeIs(1));
    tracker.OnUnreachable(NodeId{0}, now);
    EXPECT_THAT(gather.Advance(now + 100ms).sends, testing::IsEmpty());
    ASSERT_LE(gather.due(), now + 1s);
    EXPECT_THAT(gather.Advance(now + 1s).sends, testing::SizeIs(1));
  }
}

TEST(Gather, LateRepliesDoNotExcuseTheLaterOnes) {
  std::vector<Holders> parts;
  for (std::uint32_t part = 0; part < 100; ++part) {
    parts.push_back({NodeId{2 * part}, NodeId{(2 * part) + 1}});
  }
  const Time start = Time() + 1h;
  NodeTracker tracker;
  Gather gather(parts, tracker, {.kind = Gather::Kind::kParcels});
  ASSERT_THAT(gather.Advance(start).sends, testing::SizeIs(100));
  for (std::uint32_t attempt = 0; attempt < 98; ++attempt) {
    ASSERT_TRUE(gather.OnAnswer(attempt, {}, start + 100ms));
  }
  ASSERT_TRUE(gather.OnAnswer(98, {}, start + 250ms));
  EXPECT_THAT(gather.Advance(start + 260ms).sends, testing::IsEmpty());
  EXPECT_THAT(gather.Advance(start + 400ms).sends, testing::SizeIs(1));
}

TEST(Gather, ARequestLeftBehindMovesUnlessItMayHaveBegun) {
  std::vector<Holders> parts;
  for (std::uint32_t part = 0; part < 20; ++part) {
    parts.push_back({NodeId{2 * part}, NodeId{(2 * part) + 1}});
  }
  const Time start = Time() + 1h;
  const auto moves = [&](bool has_one_ahead, Duration scanning) {
    NodeTracker tracker;
    Gather gather(parts, tracker, {.kind = Gather::Kind::kParcels});
    for (const NodeId node : std::views::join(parts)) {
      if (has_one_ahead) tracker.OnSent(node, 1, start - 1ms);
    }
    const Gather::Send last = gather.Advance(start).sends.back();
    for (std::uint32_t attempt = 0; attempt < last.attempt; ++attempt) {
      EXPECT_TRUE(gather.OnAnswer(attempt, {.scanning = scanning}, start + 100ms));
    }
    EXPECT_THAT(gather.Advance(start + 140ms).sends, testing::IsEmpty());
    const Gather::Actions actions = gather.Advance(start + 160ms);
    if (actions.sends.empty()) return false;
    EXPECT_NE(actions.sends.front().node, last.node);
    EXPECT_THAT(actions.cancels, testing::ElementsAre(last.attempt));
    EXPECT_FALSE(gather.OnAnswer(last.attempt, {}, start + 170ms));
    EXPECT_TRUE(gather.OnAnswer(actions.sends.front().attempt, {}, start + 170ms));
    return gather.complete();
  };
  EXPECT_TRUE(moves(true, 5ms));
  EXPECT_FALSE(moves(false, 5ms));
  EXPECT_FALSE(moves(true, 50ms));
}

TEST(Gather, ACrowdedHolderGetsAHedgeOnlyIfTheRequestMayBeStuck) {
  std::vector<Holders> parts;
  for (std::uint32_t part = 0; part < 20; ++part) {
    parts.push_back({NodeId{2 * part}, NodeId{(2 * part) + 1}});
  }
  const Time start = Time() + 1h;
  const auto hedges = [&](std::size_t others_queue, Duration after) {
    NodeTracker tracker;
    Gather gather(parts, tracker, {.kind = Gather::Kind::kParcels});
    const Gather::Send last = gather.Advance(start).sends.back();
    for (std::uint32_t attempt = 0; attempt < last.attempt; ++attempt) {
      EXPECT_TRUE(gather.OnAnswer(attempt, {}, start + 100ms));
    }
    tracker.OnSent(NodeId{std::to_underlying(last.node) ^ 1}, others_queue, start);
    return !gather.Advance(start + after).sends.empty();
  };
  EXPECT_TRUE(hedges(2, 400ms));
  EXPECT_FALSE(hedges(50, 400ms));
  EXPECT_TRUE(hedges(50, 1300ms));
}

TEST(GatherSimulation, AnIdleClusterDoublesANodesWorkOnlyToSpareAFarSlowerOne) {
  Simulation simulation(40, 1);
  for (std::size_t node = 0; node < 40; node += 5) simulation.nodes[node].slowdown = 1.6;
  simulation.nodes[12].slowdown = 10;
  for (int query = 0; query < 200; ++query) {
    simulation.StartQuery(2ms, true);
    simulation.RunFor(50ms);
  }
  for (std::size_t node = 0; node < 40; ++node) {
    EXPECT_EQ(simulation.nodes[node].parts_scanned >= 200, node != 12) << node;
  }
  EXPECT_LT(simulation.nodes[12].parts_scanned, 40);
}

TEST(Gather, FewMergersAreAskedAtOnceAndAllInTurn) {
  std::vector<Holders> branch(1);
  for (std::uint32_t node = 0; node < 30; ++node) branch[0].push_back(NodeId{node});
  const auto mergers_asked = [&](Duration gap, int queries) {
    NodeTracker tracker(1);
    std::set<NodeId> asked;
    for (int query = 0; query < queries; ++query) {
      Gather gather(branch, tracker, {.kind = Gather::Kind::kBranches, .seed = Mix(query)});
      asked.insert(gather.Advance(Time() + 1h + (gap * query)).sends.at(0).node);
    }
    return asked.size();
  };
  EXPECT_EQ(mergers_asked(50ms, 30), 1);
  EXPECT_GT(mergers_asked(1ms, 1500), 15);
  EXPECT_EQ(mergers_asked(1s, 600), 30);
}

struct Window {
  double queries_per_second = 0;
  double p99_ms = 0;
  double hedges_per_request = 0;
};

Window Measure(Simulation& simulation) {
  const std::size_t first = simulation.queries.size();
  const Time start = simulation.now;
  simulation.RunFor(10s);
  std::vector<double> latencies;
  double hedges = 0;
  double requests = 0;
  for (const Simulation::Query& query : simulation.queries) {
    if (query.ended && *query.ended < start) continue;
    latencies.push_back((query.ended.value_or(simulation.now) - query.started) / 1.0ms);
    hedges += query.gather->hedges();
    requests += static_cast<double>(query.requests);
  }
  std::ranges::sort(latencies);
  return {.queries_per_second = static_cast<double>(simulation.queries.size() - first) / 10,
          .p99_ms = latencies[latencies.size() * 99 / 100],
          .hedges_per_request = hedges / requests};
}

// Times here are simulated, so these limits hold on any machine.
void CheckFaultAtPeakLoad(const std::function<void(Simulation::Node&)>& fault) {
  Simulation simulation(12, 5);
  simulation.on_query_end = [&] {
    const double cost_ms = std::lognormal_distribution(0.0, 1.0)(simulation.random);
    simulation.StartQuery(std::chrono::duration_cast<Duration>(cost_ms * 0.3ms));
  };
  for (int client = 0; client < 250; ++client) simulation.on_query_end();
  simulation.RunFor(2s);
  const Window healthy = Measure(simulation);
  const auto [least, most] =
      std::ranges::minmax(simulation.nodes, {}, &Simulation::Node::parts_scanned);
  EXPECT_LT(most.parts_scanned, 1.1 * static_cast<double>(least.parts_scanned));

  fault(simulation.nodes[3]);
  const Window faulty = Measure(simulation);
  std::printf("healthy %.0f/s, p99 %.0f ms; faulty %.0f/s, p99 %.0f ms\n",
              healthy.queries_per_second, healthy.p99_ms, faulty.queries_per_second, faulty.p99_ms);
  EXPECT_LT(faulty.p99_ms, 1.5 * healthy.p99_ms);
  EXPECT_GT(faulty.queries_per_second, 0.85 * healthy.queries_per_second);
  EXPECT_LT(faulty.hedges_per_request, NodeTracker::kHedgeShare);
}

TEST(GatherSimulation, APausedNodeCostsLittle) {
  CheckFaultAtPeakLoad([](Simulation::Node& node) { node.paused = true; });
}

TEST(GatherSimulation, ADeadNodeCostsLittle) {
  CheckFaultAtPeakLoad([](Simulation::Node& node) { node.dead = true; });
}

TEST(GatherSimulation, ASlowNodeCostsLittle) {
  CheckFaultAtPeakLoad([](Simulation::Node& node) { node.slowdown = 10; });
}

TEST(GatherSimulation, ASlowNodesQueueIsShorterInTimeToo) {
  Simulation simulation(12, 1);
  simulation.nodes[3].slowdown = 3;
  simulation.on_query_end = [&] { simulation.StartQuery(1ms); };
  for (int client = 0; client < 250; ++client) simulation.on_query_end();
  simulation.RunFor(3s);
  const std::size_t scanned = simulation.nodes[3].parts_scanned;
  double slow = 0;
  double quick = 0;
  for (int look = 0; look < 30; ++look) {
    simulation.RunFor(100ms);
    for (std::uint32_t node = 0; node < 12; ++node) {
      (node == 3 ? slow : quick) +=
          static_cast<double>(simulation.tracker.ParcelsInFlight(NodeId{node}));
    }
  }
  EXPECT_LT(3 * slow, 0.6 * quick / 11);
  EXPECT_GT(simulation.nodes[3].parts_scanned - scanned, 0.85 * (3s / 3ms)) << "it stays busy";
}

TEST(NodeTracker, FreshNewsGivesAMergerTheGatewaysPrices) {
  const Time now = Time() + 1h;
  NodeTracker gateway;
  NodeTracker merger;
  for (const auto& [id, backlog, pace] : {std::tuple(0U, 10, 1.0), {1U, 90, 1.0}, {2U, 10, 9.0}}) {
    const NodeId node{id};
    gateway.OnSent(node, 5, now);
    gateway.OnAnswer(node, backlog, 1s, now);
    EXPECT_FALSE(gateway.NewsOf(node, now)) << "it has only merged";
    gateway.OnPace(node, pace, now);
    merger.OnNews(gateway.NewsOf(node, now).value(), now);
    EXPECT_NEAR(merger.Price(node, now), gateway.Price(node, now), 1e-6);
    EXPECT_FALSE(gateway.NewsOf(node, now + 5s));
  }
}

TEST(GatherSimulation, AnExchangeSparesOnlyTheFarSlowerNodes) {
  Simulation simulation(24, 1);
  simulation.nodes[3].slowdown = simulation.nodes[5].slowdown = simulation.nodes[6].slowdown = 4;
  simulation.nodes[15].slowdown = 1.5;
  simulation.on_query_end = [&] { simulation.StartQuery(1ms); };
  for (int client = 0; client < 100; ++client) simulation.on_query_end();
  simulation.RunFor(2s);
  const std::vector<NodeId> slow = simulation.tracker.SlowNodes(simulation.now);
  ASSERT_THAT(slow, testing::UnorderedElementsAre(NodeId{3}, NodeId{5}, NodeId{6}));

  std::vector<PlacedParcel> parcels(24);
  for (std::uint32_t first = 0; first < 24; ++first)
    parcels[first].holders = {NodeId{first}, NodeId{(first + 1) % 24}, NodeId{(first + 2) % 24}};
  for (const bool through_tree : {false, true}) {
    const Routes routes = ShareRoutes({}, parcels, through_tree, slow);
    for (const Holders& mergers : routes.holders)
      EXPECT_THAT(slow, testing::Not(testing::Contains(mergers.front())));
    std::map<NodeId, int> scans;
    for (const Holders& holders : PieceRoutes({}, routes.common.share().branches()).holders) {
      EXPECT_EQ(std::set(holders.begin(), holders.end()).size(), 3);
      ++scans[holders.front()];
    }
    EXPECT_THAT(scans, testing::Each(
                           testing::Pair(testing::Not(testing::AnyOfArray(slow)), testing::Le(2))));
  }
}

TEST(NodeTracker, OneDelayCausesOnlyOneFalseAlarm) {
  NodeTracker tracker;
  Time now = Time() + 1h;
  tracker.OnSent(NodeId{0}, 1, now);
  for (const bool alarmed : {true, false}) {
    ASSERT_THAT(tracker.Tick(now += 1s), testing::ElementsAre(NodeId{0}));
    tracker.Tick(now += 400ms);
    EXPECT_EQ(tracker.IsSilent(NodeId{0}), alarmed);
    EXPECT_FALSE(tracker.IsLongSilent(NodeId{0}, now));
    tracker.OnProbe(NodeId{0}, true, now);
  }
}

TEST(NodeTracker, DoubtsItsOwnLinkOnlyIfMostNodesAreLate) {
  for (const auto& [late, silent_soon] : {std::pair(2U, 2U), {4, 4}, {12, 0}}) {
    NodeTracker tracker;
    Time now = Time() + 1h;
    for (std::uint32_t node = 0; node < 12; ++node) tracker.OnSent(NodeId{node}, 1, now);
    ASSERT_EQ(tracker.Tick(now += 1s).size(), 12);
    now += 1ms;
    for (std::uint32_t node = late; node < 12; ++node) tracker.OnProbe(NodeId{node}, true, now);
    tracker.Tick(now + 1500ms);
    EXPECT_EQ(tracker.silent().size(), silent_soon);
    tracker.Tick(now + 2500ms);
    EXPECT_EQ(tracker.silent().size(), late);
  }
}

TEST(GatherSimulation, HoldersThatAreHeardNowAndThenAreNeverGivenUp) {
  Simulation simulation(3, 1);
  simulation.StartQuery(20s);
  for (int round = 0; round < 6; ++round) {
    for (const auto& [paused, lasts] : {std::pair(true, 4000ms), {false, 50ms}}) {
      for (Simulation::Node& node : simulation.nodes) node.paused = paused;
      simulation.RunFor(lasts);
    }
  }
  simulation.RunFor(200s);
  EXPECT_THAT(simulation.queries[0].counted, testing::Each(1));
}

TEST(NodeTracker, ANodeIsNotSilentWhileItsBytesArrive) {
  NodeTracker tracker;
  Time now = Time() + 1h;
  tracker.OnSent(NodeId{0}, 1, now);
  ASSERT_THAT(tracker.Tick(now += 1s), testing::ElementsAre(NodeId{0}));
  ASSERT_THAT(tracker.probed(), testing::ElementsAre(NodeId{0}));
  for (int tick = 0; tick < 400; ++tick) {
    tracker.OnBytes(NodeId{0}, now += 5ms);
    tracker.Tick(now);
  }
  EXPECT_EQ(tracker.changes(), 0);
  tracker.OnBytes(NodeId{0}, now);
  tracker.Tick(now + 2s);
  EXPECT_TRUE(tracker.IsSilent(NodeId{0}));
}

TEST(NodeTracker, ANodeThatIsOnlyBusyIsProbedLessAndLess) {
  NodeTracker tracker;
  Time now = Time() + 1h;
  tracker.OnSent(NodeId{0}, 1, now);
  int probes = 0;
  for (int tick = 0; tick < 400; ++tick) {
    for (const NodeId node : tracker.Tick(now += 5ms)) {
      ++probes;
      tracker.OnProbe(node, true, now);
    }
  }
  EXPECT_THAT(probes, testing::AllOf(testing::Ge(2000 / 300), testing::Le(12)));
}

TEST(Gather, AnExchangeProbesLittleAndStillFindsADeadNode) {
  std::vector<Holders> parts;
  for (std::uint32_t node = 0; node < 64; ++node) parts.push_back({NodeId{node}, NodeId{node + 1}});
  NodeTracker tracker;
  Gather gather(parts, tracker, {.kind = Gather::Kind::kPieces});
  Time now = Time() + 1h;
  const Gather::Actions first = gather.Advance(now);
  const auto probes_in = [&](Duration time, std::optional<NodeId> dead) {
    int probes = 0;
    for (const Time end = now + time; now < end; now += 5ms) {
      for (const NodeId node : tracker.Tick(now)) {
        ++probes;
        if (node != dead) tracker.OnProbe(node, true, now);
      }
    }
    return probes;
  };
  EXPECT_THAT(probes_in(20s, {}), testing::AllOf(testing::Gt(0), testing::Le(200)));
  for (const Gather::Send& send : first.sends | std::views::drop(1))
    ASSERT_TRUE(gather.OnAnswer(send.attempt, {}, now));
  probes_in(3s, first.sends.front().node);
  EXPECT_THAT(gather.Advance(now).sends, testing::SizeIs(1));
}

TEST(NodeTracker, HedgesAreAShareOfRequests) {
  NodeTracker tracker;
  const Time now = Time() + 1h;
  int hedges = 0;
  for (int request = 0; request < 10'000; ++request) {
    tracker.OnSent(NodeId{0}, 1, now);
    hedges += tracker.TryHedge(now) ? 1 : 0;
  }
  EXPECT_NEAR(hedges, (10'000 * NodeTracker::kHedgeShare) + NodeTracker::kHedgeBurst, 2);
}

}  // namespace
}  // namespace shellcube::cluster
