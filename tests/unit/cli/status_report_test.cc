#include "cli/status/status_report.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <format>
#include <nlohmann/json.hpp>

#include "cli/members/new_cluster.h"

namespace shellcube::cli {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

Findings Healthy(int nodes, int racks = 1) {
  std::string hosts;
  for (int index = 0; index < nodes; ++index)
    hosts += std::format("h{} rack=r{}\n", index, index % racks);
  Findings findings{.config = PlanCluster("/cluster", hosts, {}).value(), .password = "secret"};
  findings.health->set_epoch(7);
  findings.health->set_catalog_up(true);
  findings.health->set_witnesses(5);
  findings.health->set_witnesses_up(5);
  for (const cluster::Member& member : findings.config.members) {
    findings.members[member.name] = {};
    if (member.role != net::Role::kNode) continue;
    pb::NodeHealth& node = *findings.health->add_nodes();
    node.mutable_node()->set_id(member.id);
    node.mutable_node()->set_name(member.name);
    node.mutable_node()->set_rack(member.rack);
    node.set_witness(member.id < 5);
    node.set_state(pb::NodeHealth::UP);
  }
  return findings;
}

TEST(Status, ASmallClusterListsItsNodes) {
  const std::string text = StatusText(Healthy(5), false);
  EXPECT_THAT(text, StartsWith("Healthy.\n"));
  EXPECT_THAT(text, HasSubstr("node-4"));
  EXPECT_THAT(text, Not(HasSubstr("secret")));
}

TEST(Status, NamesEachRackWhoseLossWouldStopSomething) {
  EXPECT_THAT(StatusText(Healthy(9, 1), false), Not(HasSubstr("rack")));
  Findings findings = Healthy(9, 3);
  EXPECT_THAT(StatusText(findings, false), Not(HasSubstr("rack")));
  findings.members["gateway-0"].health = Fail(code::kUnavailable, "down");
  findings.members["catalog-4"].health = Fail(code::kUnavailable, "down");
  findings.health->add_sole_racks("r2");
  const std::string text = StatusText(findings, false);
  EXPECT_THAT(text, HasSubstr("rack r0 would stop loads: it has too many catalog members\n"));
  EXPECT_THAT(text, HasSubstr("rack r1 would stop queries: it has every gateway\n"));
  EXPECT_THAT(text, HasSubstr("rack r2 would stop queries: it has every copy of some facts\n"));
  EXPECT_THAT(StatusText(Healthy(9, 2), false),
              HasSubstr("rack r0 would stop queries: it has too many witnesses, too many catalog"));
}

TEST(Status, AThousandNodesFitOneScreenWithTheGravestProblemFirst) {
  Findings findings = Healthy(1000);
  for (int index = 100; index < 140; ++index) {
    findings.health->mutable_nodes(index)->set_state(pb::NodeHealth::DOWN);
  }
  findings.health->add_unavailable();
  findings.health->set_under_replicated(300);
  findings.certificate_days = std::chrono::days(9);
  const std::string text = StatusText(findings, false);
  EXPECT_LE(std::ranges::count(text, '\n'), 24);
  EXPECT_THAT(text, StartsWith("4 problems:\n  ! queries fail"));
  EXPECT_THAT(
      text,
      HasSubstr("40 nodes are down: node-100, node-101, node-102, node-103, node-104 and 35 more"));
  EXPECT_THAT(text, HasSubstr("shellcube renew"));
  EXPECT_THAT(StatusText(findings, true), HasSubstr("node-999"));
}

TEST(Status, TooFewWitnessesAreAProblem) {
  Findings findings = Healthy(5);
  for (pb::NodeHealth& node : *findings.health->mutable_nodes()) node.set_in_ring(true);
  EXPECT_TRUE(Problems(findings).empty());
  for (const int node : {3, 4}) findings.health->mutable_nodes(node)->set_witness(false);
  findings.health->set_witnesses(3);
  findings.health->set_witnesses_up(3);
  EXPECT_THAT(StatusText(findings, false), HasSubstr("only 3 nodes are witnesses, where 5 should"));
}

TEST(Status, AnyPasswordFitsTheUrl) {
  Findings findings = Healthy(3);
  findings.verifying_parameters = "a=b";
  findings.password = "p@ss/w%rd";
  EXPECT_EQ(nlohmann::json::parse(StatusJson(findings))["gateways"][0]["url"],
            "postgresql://shellcube:p%40ss%2Fw%25rd@h0:5433/shellcube?a=b");
}

TEST(Status, UnknownFiguresAreNullAndNeverZero) {
  Findings findings = Healthy(3);
  findings.health = Fail(code::kUnavailable, "no controller answers");
  findings.password.reset();
  findings.verifying_parameters = "a=b";
  const auto json = nlohmann::json::parse(StatusJson(findings));
  EXPECT_TRUE(json["epoch"].is_null());
  EXPECT_TRUE(json["under_replicated"].is_null());
  EXPECT_EQ(json["healthy"], false);
  EXPECT_EQ(json["gateways"][0]["url"], "postgresql://shellcube@h0:5433/shellcube?a=b");
  EXPECT_EQ(json["nodes"][2]["disks"][1]["path"], "/cluster/data/node-2/disk-1");
}

}  // namespace
}  // namespace shellcube::cli
