#include "cluster/witness/promises.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <format>
#include <string_view>

#include "cluster/witness/quorum.h"

namespace shellcube::cluster {
namespace {

constexpr std::uint64_t kStamp = std::uint64_t{9} << 32U;

pb::Root RootAt(std::uint64_t version, std::uint32_t id) {
  pb::Root root;
  root.set_version(version);
  root.add_lineage(id);
  return root;
}

class Promising : public testing::Test {
 protected:
  Promising() {
    *proposal_.mutable_takeover()->mutable_root() = RootAt(1'000'005, 77);
    proposal_.mutable_takeover()->add_juries()->add_nodes(0);
    proposal_.add_heard(5);
    proposal_.set_stamp(kStamp);
    request_.set_version(1'000'005);
    request_.set_id(77);
  }
  ~Promising() override { unlink(file_.c_str()); }

  bool Propose(std::uint32_t own = 5, std::uint64_t stamp = kStamp) {
    return promises_.Vote(proposal_, RootAt(own, own), stamp).value();
  }

  std::filesystem::path file_ = std::format("{}promises-{}", testing::TempDir(), getpid());
  Promises promises_{file_};
  pb::TakeoverProposal proposal_;
  pb::TakeoverVoteRequest request_;
};

TEST_F(Promising, BindsTheNodeThroughARestart) {
  ASSERT_TRUE(Propose());
  Promises restarted(file_);
  EXPECT_TRUE(restarted.is_bound(6));
  EXPECT_FALSE(restarted.is_bound(1'000'005));
  EXPECT_TRUE(restarted.Vote(request_, RootAt(5, 5)).value());
}

TEST_F(Promising, APausedCommandIsRefusedAfterACommit) {
  EXPECT_FALSE(Propose(6));
  EXPECT_FALSE(promises_.is_bound(7));
}

TEST_F(Promising, APausedCommandIsRefusedAfterARestart) { EXPECT_FALSE(Propose(5, 2 * kStamp)); }

TEST_F(Promising, APausedCommandIsRefusedAfterACount) {
  EXPECT_FALSE(promises_.Vote(request_, RootAt(5, 5)).value());
  EXPECT_FALSE(Propose());
}

TEST_F(Promising, ASecondTakeoverMustKnowOfTheFirst) {
  ASSERT_TRUE(Propose());
  *proposal_.mutable_takeover()->mutable_root() = RootAt(1'000'005, 78);
  EXPECT_FALSE(Propose());
  *proposal_.mutable_takeover()->mutable_root() = RootAt(2'000'005, 79);
  proposal_.add_heard(77);
  EXPECT_TRUE(Propose());
}

// Seven new witnesses, of which the first four are old ones.
Verdict Count(std::string_view cast) {
  pb::Takeover takeover;
  takeover.add_juries();
  takeover.add_juries();
  std::vector<Result<pb::TakeoverVote>> votes;
  for (std::uint32_t node = 0; node < cast.size(); ++node) {
    takeover.add_nodes()->set_id(node);
    takeover.mutable_juries(0)->add_nodes(node);
    if (node < 4) takeover.mutable_juries(1)->add_nodes(node);
    votes.emplace_back()->set_is_for(cast[node] == 'y');
    if (cast[node] == '?') votes.back() = Fail(code::kUnavailable, "it is silent");
  }
  return CountVotes(takeover, votes);
}

TEST(TakeoverVotes, MustStopTheOldWitnessesToo) {
  EXPECT_EQ(Count("yyyny?y"), Verdict::kAgreed);
  EXPECT_EQ(Count("yy?nyyy"), Verdict::kOpen);
  EXPECT_EQ(Count("yynnyyy"), Verdict::kRefused);
  EXPECT_EQ(Count("yyyynnn"), Verdict::kRefused);
}

TEST(TakeoverOrder, IsVoidAfterARestart) {
  pb::WitnessRequest order;
  order.set_takeover(true);
  *order.mutable_root() = RootAt(1'000'005, 77);
  WitnessMemory voter({}, 1);
  order.set_boot(voter.Answer({}).stamp());
  EXPECT_TRUE(voter.Takes(order));
  EXPECT_FALSE(WitnessMemory({}, 2).Takes(order));
}

}  // namespace
}  // namespace shellcube::cluster
