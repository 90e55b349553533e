// Which roots a recovery's root may replace, and which states an operator is asked about.
#include <gtest/gtest.h>

#include <initializer_list>
#include <set>
#include <string>
#include <vector>

#include "cluster/witness/quorum.h"
#include "cluster/witness/rival_states.h"

namespace shellcube::cluster {
namespace {

constexpr std::uint64_t kBoot = 3;

pb::Root Published(pb::Root root) {
  root.set_published(true);
  return root;
}

pb::Root Child(const pb::Root& parent, std::uint64_t id) {
  pb::Root root;
  root.set_version(parent.version() + 1);
  SetLineage(root, parent, id);
  return root;
}

pb::Root RecoveryOf(std::initializer_list<pb::Root> heard, std::uint64_t incarnation) {
  pb::Root root;
  SetLineage(root, {}, incarnation);
  root.set_incarnation(incarnation);
  for (const pb::Root& one : heard) {
    root.set_version(std::max(root.version(), one.version() + 1'000'000));
    AddHead(*root.mutable_superseded(), HeadOf(one));
  }
  return root;
}

pb::WitnessRequest Offer(const pb::Root& root) {
  pb::WitnessRequest request;
  *request.mutable_root() = root;
  return request;
}

pb::WitnessRequest Order(const pb::Root& root, std::uint64_t boot = kBoot) {
  pb::WitnessRequest order = Offer(root);
  order.set_is_order(true);
  order.set_boot(boot << 32U);
  return order;
}

WitnessMemory Holding(const pb::Root& root) {
  WitnessMemory witness(root, kBoot);
  witness.OnCaughtUp();
  return witness;
}

class Recovery : public testing::Test {
 protected:
  const pb::Root old_ = Published(Child(Child({}, 1), 2));
  const pb::Root pending_ = RecoveryOf({old_}, 7);
};

TEST_F(Recovery, OnlyAnOrderGivesAPendingRoot) {
  EXPECT_TRUE(Holding(old_).Takes(Order(pending_)));
  EXPECT_FALSE(Holding(old_).Takes(Offer(pending_)));
  EXPECT_TRUE(Holding(old_).Takes(Offer(Published(pending_))));
}

TEST_F(Recovery, AnOrderIsVoidAfterARestart) {
  EXPECT_FALSE(Holding(old_).Takes(Order(pending_, kBoot + 1)));
}

TEST_F(Recovery, NoReaderPublishesAPendingRoot) {
  Hearsay hearsay;
  hearsay.Learn(old_);
  hearsay.Learn(pending_);
  EXPECT_EQ(hearsay.highest->version(), old_.version());
  EXPECT_EQ(hearsay.fork.heads_size(), 1);
  hearsay.Learn(Published(pending_));
  EXPECT_EQ(hearsay.published->version(), pending_.version());
  EXPECT_EQ(hearsay.fork.heads_size(), 0);
}

TEST_F(Recovery, APendingRootBindsTheNodeThroughARestart) {
  WitnessMemory witness = Holding(pending_);
  EXPECT_FALSE(witness.Takes(Offer(Child(old_, 3))));
  EXPECT_TRUE(witness.Answer({}).has_fork());
  witness.OnSynced(Published(pending_));
  EXPECT_FALSE(witness.Answer({}).has_fork());
}

TEST_F(Recovery, ItReplacesNothingUnheardOfThatMayHaveBeenAcknowledged) {
  pb::Root later = Child(old_, 3);
  EXPECT_TRUE(Holding(later).Takes(Order(pending_)));
  later.set_endorsed(1);
  for (const pb::Root& root : {later, Published(later), Child(later, 4)}) {
    WitnessMemory witness = Holding(root);
    EXPECT_FALSE(witness.Takes(Order(pending_)));
    const pb::WitnessRequest offer = Offer(Child(Published(pending_), 8));
    EXPECT_FALSE(witness.Takes(offer));
    EXPECT_EQ(witness.Answer(offer).fork().heads_size(), 2);
  }
}

TEST_F(Recovery, ARivalOfTheLastVersionThatItHeardOfIsAnotherHistory) {
  const pb::Root recovered = Published(RecoveryOf({Child(old_, 3)}, 7));
  EXPECT_FALSE(Diverge(recovered, Published(Child(old_, 3))));
  EXPECT_TRUE(Diverge(recovered, Published(Child(old_, 4))));
}

TEST_F(Recovery, ASecondMustKnowOfTheFirst) {
  EXPECT_FALSE(Holding(pending_).Takes(Order(RecoveryOf({Child(old_, 3)}, 8))));
  EXPECT_TRUE(Holding(pending_).Takes(Order(RecoveryOf({old_, pending_}, 8))));
}

Rival Stored(std::uint64_t version, std::initializer_list<std::uint32_t> commands) {
  Rival rival;
  rival.snapshot.root.set_version(version);
  rival.snapshot.state.set_version(version);
  rival.snapshot.state.mutable_commands()->Assign(commands.begin(), commands.end());
  return rival;
}

std::set<std::uint32_t> LastCommands(const std::vector<Rival>& found) {
  std::set<std::uint32_t> last;
  for (const Rival& one : NarrowDown(found, /*has_histories=*/false)) {
    last.insert(*one.snapshot.state.commands().rbegin());
  }
  return last;
}

TEST(RivalStates, AParentStaysUntilAChildIsKnownToHaveCommitted) {
  std::vector found = {Stored(1, {1}), Stored(2, {1, 2}), Stored(3, {1, 2, 3}),
                       Stored(3, {1, 2, 4})};
  EXPECT_EQ(LastCommands(found), (std::set<std::uint32_t>{2, 3, 4}));
  found.pop_back();
  found.push_back(Stored(4, {1, 2, 3}));  // Upkeep's.
  EXPECT_EQ(LastCommands(found), std::set<std::uint32_t>{3});
}

TEST(RivalStates, AFailedRecoveryProvesNothingOfItsBase) {
  std::vector found = {Stored(1, {1}), Stored(2, {1, 2}), Stored(1'000'002, {1, 2})};
  found.back().is_leftover = true;
  EXPECT_EQ(LastCommands(found), (std::set<std::uint32_t>{1, 2}));
}

}  // namespace
}  // namespace shellcube::cluster
