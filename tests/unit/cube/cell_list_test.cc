#include "cube/cell_list.h"

#include <gtest/gtest.h>

#include <limits>
#include <map>
#include <random>

#include "cube/list_merge.h"
#include "cube/skewed_ints.h"

namespace shellcube::cube {
namespace {

using query::StateKind;

TEST(SkewedInts, ComeBackAtEveryWidthAndLength) {
  std::mt19937_64 random(1);
  for (int widest = 0; widest <= 64; ++widest) {
    for (const std::size_t count : {0UZ, 1UZ, 7UZ, 100UZ, kMostSkewedInts}) {
      for (const int one_in : {1, 200}) {
        const std::uint64_t base = widest % 2 == 0 ? 0 : random();
        std::vector<std::int64_t> values(count);
        for (std::int64_t& value : values) {
          const int width = random() % one_in == 0 ? widest : 0;
          value = static_cast<std::int64_t>(base + (width == 0 ? 0 : random() >> (64 - width)));
        }
        Packer out;
        PackSkewed(values, out);
        const std::string bytes = std::move(out).Finish();
        Unpacker in(bytes);
        std::vector<std::int64_t> read(count);
        UnpackSkewed(in, read);
        ASSERT_TRUE(in.finished()) << widest;
        ASSERT_EQ(read, values) << widest;
      }
    }
  }
}

TEST(SkewedInts, AFewLargeOnesDoNotWidenTheRest) {
  std::vector<std::int64_t> values(kMostSkewedInts, 1);
  for (std::size_t i = 1; i < values.size(); i += 64) values[i] = 1'000'000;
  Packer out;
  PackSkewed(values, out);
  EXPECT_LT(out.size(), values.size() / 4);
}

constexpr std::array kStates{kRowCount, StateId{.column = 9},
                             StateId{.column = 9, .kind = StateKind::kMax},
                             StateId{.column = 9, .kind = StateKind::kSum}};

class CellListTest : public ::testing::Test {
 protected:
  struct Cell {
    std::int64_t facts = 0;
    std::int64_t count = 0;
    Value most;
    Int128 sum = 0;

    bool operator==(const Cell&) const = default;
  };
  using Cells = std::map<std::vector<Value>, Cell>;

  // The first two levels are of one dimension.
  CellListTest() {
    cuboid_.set_id(1 << 16);
    pb::DimensionSchema& dimension = *schema_.add_dimensions();
    for (const std::uint32_t level : {2, 3, 4}) {
      cuboid_.add_levels(level);
      if (level < 4) dimension.add_levels()->set_id(level);
    }
  }

  // A row for each fact, which it adds to `expected_`.
  Bytes Draw(std::size_t rows, std::int64_t labels) {
    query::GroupTable table{.rows = rows, .keys = std::vector<Column>(cuboid_.levels_size())};
    for (const StateId id : kStates) table.aggregates.push_back(query::EmptyStates(id.kind, rows));
    for (std::size_t row = 0; row < rows; ++row) {
      std::vector<Value> key;
      for (Column& level : table.keys) {
        const auto label = static_cast<std::int64_t>(random_() % labels) - 2;
        level.push_back(key.emplace_back(label == 1 ? Value() : label));
      }
      Cell& cell = expected_[key];
      cell.facts += table.aggregates[0].column.values[row] = 1;
      if (random_() % 3 == 0) continue;
      const auto value = static_cast<std::int64_t>(random_() >> (row % 5000 == 0 ? 0 : 50));
      cell.count += table.aggregates[1].column.values[row] = 1;
      cell.most = std::max(cell.most, Value(table.aggregates[2].column.values[row] = value));
      cell.sum += table.aggregates[3].sums[row] = Int128{value} * 4;
      table.aggregates[2].column.nulls[row] = table.aggregates[3].column.nulls[row] = 0;
    }
    return Bytes::Own(
        ListCells(schema_, cuboid_, kStates, static_cast<std::int64_t>(rows), table).bytes);
  }

  static Bytes Merged(const std::vector<Bytes>& lists) {
    return Bytes::Own(MergeLists(lists, BuildMemory(32 << 20)).value().bytes);
  }

  static Cells CellsOf(const Bytes& bytes) {
    const std::array lists = {CellList::Open(bytes).value()};
    const ListMerge merge = ListMerge::Of(lists, kStates).value();
    Cells cells;
    const auto take = [&](const CodedCells& some) {
      const query::GroupTable table = merge.TableOf(some);
      for (std::size_t row = 0; row < table.rows; ++row) {
        const std::vector key = {table.keys[0][row], table.keys[1][row], table.keys[2][row]};
        EXPECT_TRUE(cells.empty() || cells.rbegin()->first < key);
        EXPECT_EQ(table.aggregates[3].column.nulls[row], table.aggregates[2].column.nulls[row]);
        cells[key] = {.facts = table.aggregates[0].column.values[row],
                      .count = table.aggregates[1].column.values[row],
                      .most = table.aggregates[2].column[row],
                      .sum = table.aggregates[3].sums[row]};
      }
      return Status();
    };
    EXPECT_TRUE(merge.Run({}, take));
    return cells;
  }

  std::mt19937_64 random_{1};
  pb::TableSchema schema_;
  pb::LearnedCuboid cuboid_;
  Cells expected_;
};

TEST_F(CellListTest, MergesOfMergesHaveEachCellOnceAndInOrder) {
  const Bytes some = Merged({Draw(40'000, 40), Draw(0, 5), Draw(1, 5), Draw(9000, 7)});
  const Bytes all = Merged({Draw(700, 90), some, Draw(30'000, 33)});
  EXPECT_EQ(CellList::Open(all).value().header().facts, 79'701);
  EXPECT_TRUE(CellsOf(all) == expected_);
}

TEST_F(CellListTest, ACuboidWhoseMembersOutgrowACodeIsGivenUp) {
  for (std::uint32_t level = 10; level < 15; ++level) cuboid_.add_levels(level);
  const auto is_given_up = [](const Bytes& list) {
    return CellList::Open(list).value().header().is_given_up;
  };
  const Bytes fits = Draw(500, 1 << 30);
  EXPECT_FALSE(is_given_up(fits));
  EXPECT_TRUE(is_given_up(Merged({fits, Draw(500, 1 << 30)})));
  EXPECT_TRUE(is_given_up(Merged({fits, Draw(1000, 1 << 30)})));
}

TEST_F(CellListTest, DamageIsRefusedOrHarmless) {
  const std::string sound(Draw(700, 9).view);
  const std::size_t body = sound.size() - sizeof(std::uint64_t);
  for (std::size_t byte = 0; byte < body; ++byte) {
    std::string damaged = sound;
    damaged[byte] = static_cast<char>(damaged[byte] ^ (1 << (random_() % 8)));
    EXPECT_FALSE(CellList::Open(Bytes::Own(std::string(damaged))));
    const std::uint64_t checksum = Checksum(std::string_view(damaged).substr(0, body));
    std::memcpy(&damaged[body], &checksum, sizeof checksum);
    const auto merged = MergeLists(std::array{Bytes::Own(std::move(damaged))}, {});
    EXPECT_TRUE(merged || merged.error().Is(code::kCorrupt));
  }
}

}  // namespace
}  // namespace shellcube::cube
