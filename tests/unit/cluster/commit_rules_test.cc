#include "cluster/catalog/commit_rules.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "cluster/placement/holders.h"

namespace shellcube::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

template <class Message>
Message Parse(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

OpenChange Locking(std::uint64_t revision, pb::TableLock lock, std::uint32_t table = 1) {
  OpenChange change{.revision = revision};
  change.record.set_lock(lock);
  change.record.set_table(table);
  return change;
}

TEST(Locks, LoadsQueueAndPassCompactionButNotRewrites) {
  const std::vector changes = {
      Locking(1, pb::TABLE_LOCK_COMPACT), Locking(2, pb::TABLE_LOCK_APPEND),
      Locking(3, pb::TABLE_LOCK_APPEND),  Locking(4, pb::TABLE_LOCK_REWRITE),
      Locking(5, pb::TABLE_LOCK_NONE),    Locking(6, pb::TABLE_LOCK_APPEND, 2)};
  std::vector<std::uint64_t> blockers;
  for (const OpenChange& change : changes) {
    const OpenChange* blocker = Blocker(changes, change);
    blockers.push_back(blocker == nullptr ? 0 : blocker->revision);
  }
  EXPECT_THAT(blockers, ElementsAre(0, 0, 2, 1, 0, 0));
}

TEST(Commit, AWriterCannotPutBackHoldersFromBeforeAMove) {
  const auto parent =
      Parse<pb::State>("tables { shards { files { hash_low: 1 holders: [4, 5, 6] } } }");
  auto state = Parse<pb::State>(
      "tables { shards { files { hash_low: 1 holders: [1, 2, 3] } files { hash_low: 2 holders: [1, "
      "2, 3] } } }");
  KeepHolders(parent, state);
  const pb::Shard& shard = state.tables(0).shards(0);
  EXPECT_THAT(shard.files(0).holders(), ElementsAre(4, 5, 6));

  const std::vector<pb::Shard> added = NewFiles(parent, state);
  ASSERT_EQ(added.size(), 1);
  ASSERT_EQ(added[0].files_size(), 1);
  EXPECT_THAT(CompleteHolders(shard), IsEmpty());
  EXPECT_THAT(Stranded(shard, added[0]), ElementsAre(4, 5, 6));
  EXPECT_FALSE(CheckAnswerable(state, added));
  state.mutable_tables(0)->mutable_shards(0)->mutable_files(1)->add_holders(5);
  EXPECT_TRUE(CheckAnswerable(state, NewFiles(parent, state)));
}

TEST(Records, AnyFlippedByteIsNoticed) {
  const std::string bytes = EncodeRoot(Parse<pb::Root>("version: 7 epoch: 3 witnesses: [0, 1, 2]"));
  EXPECT_EQ(DecodeRoot(bytes)->version(), 7);
  EXPECT_FALSE(DecodeState(bytes));
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    std::string damaged = bytes;
    damaged[i] ^= 1;
    EXPECT_FALSE(DecodeRoot(damaged)) << i;
    EXPECT_FALSE(DecodeRoot(bytes.substr(0, i))) << i;
  }
}

TEST(SkipVersion, OnlySkippedVersionsAreDisowned) {
  pb::State state;
  pb::Root root;
  const auto commit = [&](bool skips) {
    skips ? SkipVersion(state) : Advance(state, Effect::kNewEpoch);
    const pb::Root parent = std::exchange(root, RootOf(state, {}));
    Descend(parent, 7, root);
  };
  for (const bool skips : {false, true, false, false}) commit(skips);
  EXPECT_EQ(root.epoch(), 3);
  for (std::uint64_t version = 1; version <= root.version(); ++version) {
    EXPECT_EQ(MayHaveSkipped(root, version), version == 2);
  }
  for (int election = 0; election < 100; ++election) commit(true);
  EXPECT_TRUE(MayHaveSkipped(root, 2));
  EXPECT_FALSE(MayHaveSkipped(root, root.version() - 2));
  EXPECT_LT(root.skipped_versions_size(), 10);
}

}  // namespace
}  // namespace shellcube::cluster
