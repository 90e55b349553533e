#include "node/query/query_parcels.h"

#include <gtest/gtest.h>

#include "base/file_digest.h"
#include "cluster/gather/routes.h"
#include "fragment/random_facts.h"
#include "fragment/run_builder.h"
#include "store/forgetful_file_system.h"

namespace shellcube::node {
namespace {

class ParcelCacheTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kOpenBytes = 50'000;

  ParcelCacheTest() {
    key_.set_kind(pb::SHARD_KIND_SLICE);
    store_.OnDrop([this](const Digest& file) { cache_.OnDrop(file); });
  }

  pb::File StoreRun(std::size_t rows) {
    const fragment::Facts facts = table_.Make(rows, 50);
    const std::string bytes = fragment::BuildRun(table_.schema, table_.layout,
                                                 fragment::Concatenate(table_.schema, {&facts, 1}));
    store_.Put(1, key_, DigestOf(bytes), Bytes::Own(std::string(bytes))).value();
    return FileNamed(DigestOf(bytes), bytes.size());
  }

  std::shared_ptr<CachedShard> NextVersion(const std::vector<pb::File>& files) {
    pb::PrepareRequest request;
    request.set_version(++version_);
    pb::Shard& shard = *request.add_parcels()->add_shards();
    *shard.mutable_key() = key_;
    shard.mutable_files()->Assign(files.begin(), files.end());
    cache_.Prepare(request);
    CachedShards found;
    JointSlices joints;
    last_parcel_ = cluster::DigestOf(request.parcels(0));
    EXPECT_TRUE(cache_.Find(last_parcel_, found, joints));
    return found.at(0);
  }

  testing::RandomTable table_{3};
  store::ForgetfulFileSystem disks_;
  store::Store store_{{"a"}, "me", disks_};
  ParcelCache cache_{store_, kOpenBytes};
  pb::ShardKey key_;
  std::uint64_t version_ = 0;
  Digest last_parcel_;
};

TEST_F(ParcelCacheTest, ASliceKeepsItsOpenRunsThroughLoadsAndCompaction) {
  const pb::File large = StoreRun(1000);
  const auto run = NextVersion({large})->Open().value()->runs.at(0);
  NextVersion({large, StoreRun(20)});  // No query opens this one.
  for (const std::size_t rows : {30, 40}) {
    const ShardReading open = NextVersion({StoreRun(rows), large})->Open().value();
    EXPECT_EQ(open->runs.at(1), run);
    EXPECT_EQ(open->slice->rows(), 1000 + rows);
  }
}

TEST_F(ParcelCacheTest, SlicesPastTheRoomAreOpenOnlyWhileTheyAreRead) {
  CachedShards shards;
  std::size_t kept_bytes = 0;
  for (std::uint32_t id = 1; shards.empty() || shards.back()->IsLastOpened(); ++id) {
    ASSERT_LT(id, 1000);
    key_.set_id(id);
    const ShardReading open = shards.emplace_back(NextVersion({StoreRun(1000)}))->Open().value();
    EXPECT_EQ(open->slice->rows(), 1000);
    if (shards.back()->IsLastOpened()) kept_bytes += open->slice->memory_bytes();
  }
  EXPECT_LE(kept_bytes, kOpenBytes);
  EXPECT_GT(kept_bytes, kOpenBytes / 2);

  shards[0]->Close();
  shards[1]->Close();
  ASSERT_TRUE(shards.back()->Open());
  EXPECT_TRUE(shards.back()->IsLastOpened());
}

TEST_F(ParcelCacheTest, AChildWithItsParentsFilesHasItsOwnId) {
  const pb::File run = StoreRun(100);
  for (const std::uint32_t id : {1, 3}) {
    key_.set_id(id);
    EXPECT_EQ(NextVersion({run})->Open().value()->slice->id(), SliceId{id});
  }
}

TEST_F(ParcelCacheTest, AnOpenSliceIsChargedForAllThatItHolds) {
  const ShardReading open = NextVersion({StoreRun(1000)})->Open().value();
  const Column& entities = open->slice->entities();
  EXPECT_EQ(entities.values.capacity(), entities.size());
  EXPECT_EQ(entities.nulls.capacity(), entities.size());
}

TEST_F(ParcelCacheTest, TheLeastRecentlyUsedShardsAreClosedFirst) {
  CachedShards shards;
  for (const std::uint32_t id : {4, 5, 6}) {
    key_.set_id(id);
    ASSERT_TRUE(shards.emplace_back(NextVersion({StoreRun(100)}))->Open());
  }
  ASSERT_TRUE(shards[0]->Open());
  int closed = 0;
  cache_.CloseWhile([&](const CachedShard&) { return ++closed <= 2; });
  EXPECT_TRUE(shards[0]->is_open());
  EXPECT_FALSE(shards[1]->is_open() || shards[2]->is_open());
}

TEST_F(ParcelCacheTest, TheNextVersionFindsAWarmedRunOpen) {
  const pb::File large = StoreRun(1000);
  cache_.Warm(key_, DigestOf(large));
  cache_.Sweep();
  EXPECT_TRUE(NextVersion({large})->IsLastOpened());

  const pb::File night = StoreRun(20);
  cache_.Warm(key_, DigestOf(night));
  EXPECT_EQ(NextVersion({large})->Open().value()->slice->rows(), 1000);
  const auto next = NextVersion({large, night});
  EXPECT_TRUE(next->IsLastOpened());
  EXPECT_EQ(next->Open().value()->slice->rows(), 1020);
}

TEST_F(ParcelCacheTest, AReplacedParcelIsClosedButKnownForAsLongAsItsFilesStay) {
  const auto later = [] { return ParcelCache::Clock::now() + std::chrono::hours(1); };
  const pb::File old_run = StoreRun(1000);
  const std::weak_ptr run = NextVersion({old_run})->Open().value()->runs.at(0);
  const Digest old_parcel = last_parcel_;
  const auto merged = NextVersion({StoreRun(1020)});
  ASSERT_TRUE(merged->Open());
  cache_.Sweep(later());
  EXPECT_TRUE(run.expired());
  EXPECT_TRUE(merged->IsLastOpened());
  CachedShards found;
  JointSlices joints;
  ASSERT_TRUE(cache_.Find(old_parcel, found, joints));
  EXPECT_EQ(found.at(0)->Open().value()->slice->rows(), 1000);

  pb::CleanRequest order;
  order.set_horizon(2);
  store_.Clean(order);
  cache_.Sweep(later());
  EXPECT_FALSE(cache_.Find(old_parcel, found, joints));
}

TEST_F(ParcelCacheTest, AWarmedRunThatIsNeverCommittedIsLetGo) {
  const pb::File abandoned = StoreRun(1000);
  cache_.Warm(key_, DigestOf(abandoned));
  const std::weak_ptr run = NextVersion({abandoned})->Open().value()->runs.at(0);
  EXPECT_FALSE(run.expired());
  pb::CleanRequest order;
  order.set_horizon(2);
  store_.Clean(order);
  EXPECT_TRUE(run.expired());
}

TEST_F(ParcelCacheTest, ARunThatTheStoreHasDroppedIsNotHandedOn) {
  const pb::File gone = StoreRun(1000);
  const auto first = NextVersion({gone});
  const ShardReading in_use = first->Open().value();
  pb::CleanRequest order;
  order.set_horizon(2);
  store_.Clean(order);
  const auto open = NextVersion({gone, StoreRun(20)})->Open();
  ASSERT_FALSE(open);
  EXPECT_TRUE(open.error().Is(code::kNotFound));
}

}  // namespace
}  // namespace shellcube::node
