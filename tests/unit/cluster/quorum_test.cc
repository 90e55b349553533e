// The quorums' sizes, and what happens once there have been more faults than they allow for.
#include "cluster/witness/quorum.h"

#include <gtest/gtest.h>

#include <vector>

#include "cluster/commit/records.h"

namespace shellcube::cluster {
namespace {

TEST(Quorums, IntersectAsTheProofNeeds) {
  for (int n = 3; n <= 7; ++n) {
    EXPECT_GT(2 * WriteQuorum(n), n);
    EXPECT_GT(WriteQuorum(n) + ReadQuorum(n), n);
    EXPECT_GT(WriteQuorum(n) + DiskQuorum(n) - n, kMostFaults);
    EXPECT_LE(DiskQuorum(n), n);
    EXPECT_LE(ReadQuorum(n), 3);
  }
}

pb::Root After(pb::Root root, int versions, std::uint64_t first_id) {
  for (int i = 0; i < versions; ++i) {
    const pb::Root parent = root;
    root.set_version(root.version() + 1);
    SetLineage(root, parent, first_id + i);
  }
  root.set_published(true);
  return root;
}

TEST(Lineage, AStateKnowsEveryEpochOfItsHistorySinceARecovery) {
  pb::State state;
  const auto commit = [&](std::uint64_t lineage) {
    state.set_epoch(state.epoch() + 1);
    SetLineage(state, lineage);
    pb::Root root = RootOf(state, {});
    root.set_published(true);
    return root;
  };
  const pb::Root shared = commit(1);
  const pb::State before = state;
  const pb::Root lost = commit(2);
  state = before;
  for (std::uint64_t epoch = 0; epoch < 2000; ++epoch) commit(100 + epoch);
  EXPECT_FALSE(Diverge(state, shared));
  const pb::Root latest = commit(3);
  EXPECT_FALSE(Diverge(state, latest));
  EXPECT_TRUE(Diverge(state, lost));
  pb::Root unpublished = lost;
  unpublished.clear_published();
  SetLineage(unpublished, shared, 1);
  EXPECT_FALSE(Diverge(state, unpublished));
  SetLineage(unpublished, lost, 1);
  EXPECT_TRUE(Diverge(state, unpublished));
  state.clear_earlier_lineages();
  EXPECT_FALSE(Diverge(state, lost));
}

// Five witnesses that all went back to one version, and a gateway that didn't.
class Rollback : public testing::Test {
 protected:
  Rollback() {
    for (std::uint32_t node = 0; node < 5; ++node) base_.add_witnesses(node);
    base_ = After(base_, 1, 1);
    witnesses_.assign(5, WitnessMemory(base_, 1));
    for (WitnessMemory& witness : witnesses_) witness.OnCaughtUp();
  }

  void GoOn(const pb::Root& root) {
    for (WitnessMemory& witness : witnesses_) witness.OnSynced(root);
  }

  // The version that a gateway which knows `known` reads, or 0 if it must wait.
  std::uint64_t Read(const pb::Root& known) {
    Hearsay hearsay;
    hearsay.Learn(known);
    Inquiry inquiry(hearsay, Inquiry::Kind::kRead);
    for (std::uint32_t visit = 0; visit < 30; ++visit) {
      WitnessMemory& witness = witnesses_[visit % 5];
      if (witness.Takes(inquiry.request())) witness.OnSynced(inquiry.request().root());
      const pb::WitnessReply reply = witness.Answer(inquiry.request());
      if (inquiry.OnReply(inquiry.round(), visit % 5, reply) == Inquiry::Step::kDone) {
        return hearsay.published->version();
      }
    }
    return 0;
  }

  pb::Root base_;
  std::vector<WitnessMemory> witnesses_;
};

TEST_F(Rollback, ALaterVersionOfTheSameHistoryIsGivenBack) {
  EXPECT_EQ(Read(After(base_, 3, 100)), 4);
  EXPECT_EQ(Read(base_), 4);
}

class Fork : public Rollback, public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(Fork, StopsEveryReaderUntilARecovery) {
  const auto [gateways, witnesses] = GetParam();
  const pb::Root other = After(base_, gateways, 10'000);
  const pb::Root own = After(base_, witnesses, 20'000);
  GoOn(own);
  EXPECT_EQ(Read(other), 0);
  EXPECT_EQ(Read(base_), 0);

  pb::Root leap = base_;
  leap.set_version(1'000'000);
  SetLineage(leap, {}, 7);
  leap.set_incarnation(7);
  AddHead(*leap.mutable_superseded(), HeadOf(own));
  const pb::Fork fork = witnesses_[0].Answer({}).fork();
  for (const pb::Head& head : fork.heads()) {
    AddHead(*leap.mutable_superseded(), head);
  }
  GoOn(leap);
  EXPECT_EQ(Read(other), leap.version());
}

INSTANTIATE_TEST_SUITE_P(VersionsSince, Fork,
                         testing::Values(std::pair(1, 1), std::pair(1, 400), std::pair(400, 1),
                                         std::pair(kLineageLength + 1, 1), std::pair(2000, 1)));

// Seven witnesses, of which four have synced a commit when the other three are lost.
class LostQuorum : public testing::Test {
 protected:
  LostQuorum() {
    for (std::uint32_t node = 0; node < 7; ++node) parent_.add_witnesses(node);
    parent_ = After(parent_, 2, 1);
    child_ = After(parent_, 1, 10);
    child_.clear_published();
    witnesses_.assign(4, WitnessMemory(parent_, 1));
    for (WitnessMemory& witness : witnesses_) {
      witness.OnCaughtUp();
      witness.OnSynced(child_);
    }
  }

  // As in Rollback, for a process that knows only of the commit.
  std::uint64_t Read(Inquiry::Kind kind) {
    Hearsay hearsay;
    hearsay.Learn(child_);
    Inquiry inquiry(hearsay, kind);
    for (std::uint32_t visit = 0; visit < 30; ++visit) {
      const pb::WitnessReply reply = witnesses_[visit % 4].Answer(inquiry.request());
      if (inquiry.OnReply(inquiry.round(), visit % 4, reply) == Inquiry::Step::kDone) {
        return hearsay.published->version();
      }
    }
    return 0;
  }

  pb::Root parent_;
  pb::Root child_;
  std::vector<WitnessMemory> witnesses_;
};

TEST_F(LostQuorum, AQueryReadsTheParentWhereAWriterWaits) {
  EXPECT_EQ(Read(Inquiry::Kind::kQuery), parent_.version());
  EXPECT_EQ(Read(Inquiry::Kind::kRead), 0);
}

TEST_F(LostQuorum, NobodyPassesOverAVersionThatMayHaveBeenPublished) {
  pb::Root endorsed = child_;
  endorsed.set_endorsed(1);
  witnesses_[2].OnSynced(endorsed);
  EXPECT_EQ(Read(Inquiry::Kind::kQuery), 0);
}

}  // namespace
}  // namespace shellcube::cluster
