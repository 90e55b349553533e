#include "node/query/removed_rows.h"

#include <gtest/gtest.h>

#include "fragment/random_facts.h"
#include "fragment/run_builder.h"

namespace shellcube::node {
namespace {

// Batch 2 has the same facts as batch 1, and replaces them by a key.
class RemovedByKey : public ::testing::Test {
 protected:
  RemovedByKey() {
    pb::Mark& mark = *marks_.add_marks();
    mark.set_first_batch(1);
    mark.set_last_batch(1);
    mark.mutable_keys()->set_batch(2);
    mark.mutable_keys()->add_columns(table_.schema.measures(0).id());
  }

  std::shared_ptr<const fragment::Run> RunOf(int batch) {
    fragment::Facts facts = facts_;
    Column& batches = facts.measures.emplace_back(kBatchColumn).column;
    while (batches.size() < facts.rows) batches.push_back(batch);
    const fragment::Facts all = fragment::Concatenate(table_.schema, {&facts, 1});
    return fragment::Run::Open(Bytes::Own(fragment::BuildRun(table_.schema, table_.layout, all)))
        .value();
  }

  MarkedRuns Open(std::vector<std::shared_ptr<const fragment::Run>> runs,
                  const MarkedRuns* earlier = nullptr) {
    MarkedRuns open{.runs = std::move(runs), .marks = marks_};
    EXPECT_TRUE(open.FindRemoved(earlier));
    return open;
  }

  testing::RandomTable table_{1};
  fragment::Facts facts_ = table_.Make(100, 10);
  std::shared_ptr<const fragment::Run> old_ = RunOf(1);
  std::shared_ptr<const fragment::Run> keys_ = RunOf(2);
  pb::RowDrop marks_;
};

TEST_F(RemovedByKey, FollowTheRunThatHasTheKeys) {
  const MarkedRuns without = Open({old_});
  const MarkedRuns with = Open({old_, keys_}, &without);
  ASSERT_NE(with.removed[0], nullptr);
  EXPECT_EQ(*with.removed[0], *Open({old_, keys_}).removed[0]);
  EXPECT_EQ(Open({old_}, &with).removed[0], nullptr);
}

TEST_F(RemovedByKey, AreSharedIfALoadLeavesThemAsTheyWere) {
  const MarkedRuns before = Open({old_, keys_});
  ASSERT_NE(before.removed[0], nullptr);
  EXPECT_EQ(Open({old_, keys_, RunOf(3)}, &before).removed[0], before.removed[0]);
}

}  // namespace
}  // namespace shellcube::node
