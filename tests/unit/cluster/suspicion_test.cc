// What a process does about silent nodes must not make more of them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "cluster/gather/gather.h"

namespace shellcube::cluster {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr NodeId kFirst{0};
constexpr NodeId kSecond{1};
constexpr NodeId kThird{2};

auto IsTo(NodeId node) { return ElementsAre(Field(&Gather::Send::node, node)); }

class Suspicion : public testing::Test {
 protected:
  // Every probe is refused. Gives how many each node had.
  std::map<NodeId, int> Refuse(Duration time, const std::function<void()>& before_tick = [] {}) {
    std::map<NodeId, int> probes;
    for (const Time end = now_ + time; now_ < end; now_ += 5ms) {
      before_tick();
      for (const NodeId node : tracker_.Tick(now_)) {
        ++probes[node];
        tracker_.OnProbe(node, false, now_);
      }
    }
    return probes;
  }

  // It has answered once, and now owes a request and a probe.
  void AwaitProbe(NodeId node) {
    tracker_.OnAnswer(node, 0, 1ms, now_);
    tracker_.OnSent(node, 1, now_);
    ASSERT_THAT(tracker_.Tick(now_ += 1s), testing::Contains(node));
  }

  NodeTracker tracker_;
  Time now_ = Time() + 1h;
  std::vector<Holders> parts_ = {{kFirst, kSecond, kThird}};
};

TEST_F(Suspicion, AReportedNodeIsNeitherAskedNorProbedNorPassedOn) {
  for (const auto kind : {Gather::Kind::kParcels, Gather::Kind::kPieces}) {
    Gather gather(parts_, tracker_, {.kind = kind, .reported = {kThird, kFirst, NodeId{900}}});
    EXPECT_THAT(gather.Advance(now_).sends, IsTo(kSecond));
    ASSERT_TRUE(gather.OnAnswer(0, {}, now_));
    EXPECT_THAT(Refuse(5s), IsEmpty());
    EXPECT_THAT(tracker_.Rumours(now_), IsEmpty());
  }
}

TEST_F(Suspicion, AReportedNodeIsAskedIfNoOtherIsLeft) {
  Gather gather(parts_, tracker_, {.patience = 1s, .reported = {kFirst, kSecond}});
  ASSERT_THAT(gather.Advance(now_).sends, IsTo(kThird));
  gather.OnFailure(0, true, now_);
  ASSERT_THAT(gather.Advance(now_).sends, testing::SizeIs(1));
  EXPECT_TRUE(gather.OnAnswer(1, {}, now_));
}

TEST_F(Suspicion, ARumourOnlyCausesAProbe) {
  tracker_.OnRumour(kFirst, now_);
  EXPECT_FALSE(tracker_.IsSilent(kFirst));
  ASSERT_THAT(tracker_.Tick(now_), ElementsAre(kFirst));
  tracker_.OnProbe(kFirst, true, now_);
  EXPECT_THAT(Refuse(5s), IsEmpty());
  EXPECT_EQ(tracker_.changes(), 0);
}

TEST_F(Suspicion, OnlyANodeThatWouldBeAskedIsProbedAndPassedOn) {
  tracker_.OnUnreachable(kFirst, now_);
  tracker_.OnUnreachable(kThird, now_);
  Refuse(1min);
  EXPECT_THAT(tracker_.Rumours(now_), IsEmpty());
  Gather gather(parts_, tracker_, {.kind = Gather::Kind::kPieces});
  ASSERT_THAT(gather.Advance(now_).sends, IsTo(kSecond));
  ASSERT_TRUE(gather.OnAnswer(0, {}, now_));
  EXPECT_THAT(Refuse(1s), ElementsAre(testing::Key(kFirst)));
  EXPECT_THAT(tracker_.Rumours(now_), ElementsAre(kFirst));
}

TEST_F(Suspicion, ADeadNodeIsDialledLessAndLessUnlessAStatementWaitsForIt) {
  for (const NodeId node : parts_[0]) tracker_.OnUnreachable(node, now_);
  EXPECT_THAT(Refuse(1min, [&] { tracker_.Want(kFirst, now_); })[kFirst],
              testing::AllOf(testing::Ge(30), testing::Le(40)));
  Gather gather(parts_, tracker_, {.patience = 10s});
  EXPECT_GE(Refuse(1s, [&] { gather.Advance(now_); })[kFirst], 9);
}

TEST_F(Suspicion, ManyDeadNodesAreDialledAFewAtATime) {
  for (std::uint32_t node = 0; node < 1000; ++node) tracker_.OnUnreachable(NodeId{node}, now_);
  EXPECT_THAT(Refuse(5ms), testing::SizeIs(testing::Le(4)));
  EXPECT_THAT(Refuse(2s), testing::SizeIs(1000));
}

TEST_F(Suspicion, AProcessThatIsBehindSuspectsNobodyUntilItHasCaughtUp) {
  AwaitProbe(kFirst);
  tracker_.Tick(now_ += 30s, 30s);
  EXPECT_FALSE(tracker_.IsSilent(kFirst));
  Refuse(5s);
  EXPECT_TRUE(tracker_.IsLongSilent(kFirst, now_));
}

TEST_F(Suspicion, AFalseVerdictMakesTheNextWaitLonger) {
  for (const auto& [node, is_passed_on] : {std::pair(kFirst, true), {kSecond, false}}) {
    AwaitProbe(node);
    tracker_.Tick(now_ += 1100ms);
    ASSERT_TRUE(tracker_.IsSilent(node));
    tracker_.Tick(now_ += 1s);
    EXPECT_EQ(tracker_.Rumours(now_).size(), is_passed_on ? 1 : 0);
    tracker_.OnProbe(node, true, now_ += 2s);
  }
}

TEST_F(Suspicion, AFirstHandshakeHasLongerBeforeAnotherNodeIsDialled) {
  Gather gather(parts_, tracker_, {.kind = Gather::Kind::kPieces});
  ASSERT_THAT(gather.Advance(now_).sends, IsTo(kFirst));
  ASSERT_THAT(tracker_.Tick(now_ += 200ms), ElementsAre(kFirst));
  tracker_.Tick(now_ += 200ms);
  ASSERT_TRUE(tracker_.IsSilent(kFirst));
  EXPECT_THAT(gather.Advance(now_ += 1s).sends, IsEmpty());
  EXPECT_THAT(gather.Advance(now_ += 1s).sends, IsTo(kSecond));
}

}  // namespace
}  // namespace shellcube::cluster
