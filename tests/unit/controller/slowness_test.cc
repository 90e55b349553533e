#include "controller/slowness.h"

#include <gmock/gmock.h>

#include <array>

namespace shellcube::controller {
namespace {

using namespace std::chrono_literals;

class SlownessTest : public testing::Test {
 protected:
  struct Node {
    Slowness slowness;
    pb::NodeStatus status;
    std::chrono::microseconds round_trip = 1ms;
  };

  SlownessTest() {
    for (Node& node : nodes_) node.status.add_disks()->set_path("/a");
  }

  void Pass(int rounds) {
    std::vector<Slowness::Sample> round;
    for (Node& node : nodes_) round.emplace_back(node.slowness, node.status, node.round_trip);
    for (; rounds > 0; --rounds) Slowness::Judge(round);
  }

  std::array<Node, 3> nodes_;
  Node& first_ = nodes_[0];
};

TEST_F(SlownessTest, AStarvedNodeIsNotBlamedOnItsLinkAndIsTakenBack) {
  first_.round_trip = 300ms;
  for (int trial = 1; trial <= 3; ++trial) {
    EXPECT_FALSE(first_.slowness.any());
    first_.status.set_cpu_trial_us(500'000 + trial);
    Pass(10);
  }
  EXPECT_TRUE(first_.slowness.of_cpu());
  EXPECT_FALSE(first_.slowness.of_link());
  first_.status.set_cpu_trial_us(10'000);
  first_.round_trip = 1ms;
  Pass(4);
  EXPECT_FALSE(first_.slowness.any());
}

TEST_F(SlownessTest, StarvationExcusesALateWriteButNoStall) {
  const auto pass = [&](std::uint64_t wait_us) {
    for (int round = 1; round <= 4; ++round) {
      first_.status.set_cpu_trial_us(500'000 + round);
      first_.status.mutable_disks(0)->set_last_write_us(wait_us + round);
      Pass(1);
    }
  };
  pass(2'000'000);
  EXPECT_THAT(first_.slowness.disks(), testing::IsEmpty());
  pass(7'000'000);
  EXPECT_THAT(first_.slowness.disks(), testing::ElementsAre("/a"));
}

TEST_F(SlownessTest, WhatSlowsAllIsBlamedOnNone) {
  for (int round = 0; round < 40; ++round) {
    for (Node& node : nodes_) {
      node.status.set_cpu_trial_us(500'000 + round);
      node.round_trip = 900ms;
    }
    Pass(1);
  }
  EXPECT_FALSE(first_.slowness.any());
}

TEST_F(SlownessTest, ALinkThatLosesPacketsStaysNamedBetweenTheLosses) {
  for (int loss = 1; loss <= 20; ++loss) {
    first_.round_trip = 205ms;
    Pass(1);
    first_.round_trip = 1ms;
    Pass(5);
    EXPECT_EQ(first_.slowness.of_link(), loss >= 5);
  }
  Pass(30);
  EXPECT_FALSE(first_.slowness.any());
}

TEST_F(SlownessTest, OneSlowWriteCondemnsNoDisk) {
  pb::DiskStatus& disk = *first_.status.mutable_disks(0);
  disk.set_last_write_us(2'000'000);
  for (int writes = 1; writes <= 3; ++writes) {
    EXPECT_FALSE(first_.slowness.any());
    disk.set_writes(writes);
    Pass(10);
  }
  EXPECT_THAT(first_.slowness.disks(), testing::ElementsAre("/a"));
}

}  // namespace
}  // namespace shellcube::controller
