#include "cluster/commit/commit_rules.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "cluster/placement/holders.h"
#include "cluster/witness/lineage.h"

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

TEST(Lineage, TellsAncestorsFromRivalsAndForks) {
  const auto child = [](const pb::Root& parent, std::uint64_t id) {
    return EmptyChild({.root = parent}, id);
  };
  const auto published = [](pb::Root root) {
    root.set_published(true);
    return root;
  };
  const pb::Root parent = child({}, 1);
  const pb::Root ours = child(parent, 2);
  const pb::Root lost = child(parent, 3);
  EXPECT_TRUE(Includes(child(ours, 4), parent));
  EXPECT_FALSE(Includes(child(ours, 4), lost));
  EXPECT_FALSE(Includes(parent, ours));
  EXPECT_TRUE(Replaces(published(ours), lost));

  // An endorsement outranks a higher ballot, but must outbid it too.
  pb::Root endorsed = ours;
  endorsed.set_endorsed(1);
  EXPECT_TRUE(Replaces(lost, ours));
  EXPECT_FALSE(Replaces(lost, endorsed));
  EXPECT_FALSE(Replaces(endorsed, lost));
  const pb::Root merged = MergeRoots(lost, endorsed);
  EXPECT_TRUE(SameVersion(merged, ours));
  EXPECT_TRUE(Replaces(merged, lost) && Replaces(merged, endorsed));
  EXPECT_FALSE(IsEndorsed(merged));
  EXPECT_EQ(child(merged, 4).ballot() + child(merged, 4).endorsed(), 0);

  EXPECT_FALSE(Diverge(child(ours, 4), lost));
  EXPECT_FALSE(Diverge(published(ours), lost));
  EXPECT_TRUE(Diverge(published(ours), published(lost)));
  EXPECT_TRUE(Diverge(published(ours), child(lost, 5)));

  pb::Root late = ours;
  for (int id = 10; late.lineage_size() < kLineageLength; ++id) late = child(late, id);
  EXPECT_TRUE(Diverge(late, published(lost)));
  EXPECT_EQ(child(late, 6).lineage_size(), kLineageLength);
}

}  // namespace
}  // namespace shellcube::cluster
