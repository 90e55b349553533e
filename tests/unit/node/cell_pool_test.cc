#include "node/build/cell_pool.h"

#include <gtest/gtest.h>

#include <random>

#include "cube/list_merge.h"

namespace shellcube::node {
namespace {

constexpr std::uint32_t kFirstCuboid = 1 << 16;
constexpr std::size_t kCells = 4000;
constexpr std::uint64_t kMemoryBytes = 256 << 10;
constexpr CellPool::Key kKey{.change = 1, .pool = 2};

class CellPoolTest : public ::testing::Test {
 protected:
  // Each has every cell.
  Status Send(std::uint64_t feed, std::uint32_t cuboids, std::size_t feeders) {
    feeds_.insert(feed);
    for (std::uint32_t place = 0; place < cuboids; ++place) {
      pb::LearnedCuboid cuboid;
      cuboid.set_id(kFirstCuboid + place);
      cuboid.add_levels(2);
      query::GroupTable table{.rows = kCells,
                              .keys = std::vector<Column>(1),
                              .aggregates = std::vector<query::States>(1)};
      std::int64_t facts = 0;
      for (std::size_t cell = 0; cell < kCells; ++cell) {
        table.keys[0].push_back(cell);
        table.aggregates[0].column.push_back(1 + (random_() % 1'000'000));
        facts += table.aggregates[0].column.values.back();
      }
      facts_[cuboid.id()] += facts;
      const std::string list =
          cube::ListCells({}, cuboid, std::array{cube::kRowCount}, facts, table).bytes;
      SC_TRY(pool_.AwaitRoom());
      pool_.Add(kKey, feed, feeders, list);
      ++lists_;
      sent_bytes_ += list.size();
      most_bytes_ = std::max(most_bytes_, pool_.bytes());
    }
    return {};
  }

  // Gives the bytes of the merged lists.
  std::uint64_t ExpectAllFacts() {
    std::map<std::uint32_t, std::int64_t> facts;
    std::uint64_t bytes = 0;
    for (const auto pooled = pool_.Get(kKey, feeds_, lists_);
         const auto& [id, lists] : pooled.value()) {
      const Bytes merged = Bytes::Own(cube::MergeLists(lists, {}).value().bytes);
      bytes += merged.view.size();
      const cube::CellList list = cube::CellList::Open(merged).value();
      cube::CellList::Cells cells;
      for (const cube::CellList::Block& block : list.blocks()) {
        EXPECT_TRUE(list.Read(block, cells));
        for (const std::int64_t count : cells.states[0].states.column.values) facts[id] += count;
      }
    }
    EXPECT_EQ(facts, facts_);
    return bytes;
  }

  Result<Bytes> Spill(const Bytes& bytes) {
    const std::uint64_t size = bytes.view.size();
    if (on_disk_ + size > disk_bytes_) return Fail(code::kDiskFull, "the disk is full");
    on_disk_ += size;
    return Bytes{
        .view = bytes.view,
        .owner = std::shared_ptr<void>(nullptr, [this, bytes, size](void*) { on_disk_ -= size; })};
  }

  std::mt19937_64 random_{1};
  absl::flat_hash_set<std::uint64_t> feeds_;
  std::map<std::uint32_t, std::int64_t> facts_;
  std::uint64_t lists_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t most_bytes_ = 0;
  std::atomic<std::uint64_t> disk_bytes_ = 0;
  std::atomic<std::uint64_t> on_disk_ = 0;
  CellPool pool_{{.memory_bytes = kMemoryBytes,
                  .threads = 2,
                  .spill = std::bind_front(&CellPoolTest::Spill, this)}};
};

TEST_F(CellPoolTest, ListsOfManyTimesItsMemoryNeedNoDisk) {
  for (std::uint64_t feed = 1; feed <= 100; ++feed) ASSERT_TRUE(Send(feed, 3, 100));
  EXPECT_GT(sent_bytes_, 10 * kMemoryBytes);
  EXPECT_LT(most_bytes_, 2 * kMemoryBytes);
  ExpectAllFacts();
}

TEST_F(CellPoolTest, ItsDiskFollowsTheCellsAndNotTheFeeders) {
  disk_bytes_ = 16 * kMemoryBytes;
  for (std::uint64_t feed = 1; feed <= 50; ++feed) ASSERT_TRUE(Send(feed, 40, 50));
  EXPECT_GT(sent_bytes_, 5 * disk_bytes_);
  const std::uint64_t merged_bytes = ExpectAllFacts();
  EXPECT_GT(merged_bytes, 2 * kMemoryBytes);
  EXPECT_LT(most_bytes_, 5 * merged_bytes);
}

TEST_F(CellPoolTest, WithAFullDiskItRefusesWhatExceedsItsMemory) {
  const Status sent = Send(1, 100, 1);
  ASSERT_FALSE(sent);
  EXPECT_TRUE(sent.error().Is(code::kDiskFull));
  EXPECT_LT(most_bytes_, 2 * kMemoryBytes);
}

TEST_F(CellPoolTest, AFailedFeedIsLeftOutUnlessItHasBeenMerged) {
  ASSERT_TRUE(Send(7, 1, 2));
  feeds_.clear();
  facts_.clear();
  lists_ = 0;
  ASSERT_TRUE(Send(1, 1, 2));
  ExpectAllFacts();
  EXPECT_TRUE(pool_.Get(kKey, feeds_, lists_ + 1).error().Is(code::kUnavailable));

  pool_.Drop(kKey.change);
  for (std::uint64_t feed = 1; feed <= 60; ++feed) ASSERT_TRUE(Send(feed, 1, 2));
  feeds_.erase(1);
  EXPECT_TRUE(pool_.Get(kKey, feeds_, 59).error().Is(code::kUnavailable));
}

}  // namespace
}  // namespace shellcube::node
