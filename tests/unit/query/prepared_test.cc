#include "query/scan/prepared.h"

#include <gtest/gtest.h>

#include <random>

#include "query/cuboid/building.h"
#include "query/expression/vector_kernels.h"
#include "query/naive.h"
#include "query/scan/scratch.h"

namespace shellcube::query::scan {
namespace {

using pb::Expr;

constexpr std::size_t kRows = 200;  // In a block.
constexpr std::int64_t kKeys = 700;

bool IsNoLeaf(const Expr& /*look_up*/) { return false; }

// The parameter is the distance between keys, which decides what table they get.
class PreparedTest : public ::testing::TestWithParam<std::int64_t> {
 protected:
  static std::int64_t Key(std::int64_t number) { return (number - 100) * GetParam(); }

  // Keys, their neighbours, values beyond both ends, and NULLs.
  Column Block() {
    Column block;
    for (std::size_t row = 0; row < kRows; ++row) {
      const std::int64_t near = Key(Below(kKeys + 20) - 10) + (Below(4) == 0 ? 1 : 0);
      block.push_back(Below(10) == 0 ? Value() : near);
    }
    return block;
  }
  std::int64_t Below(std::int64_t end) { return static_cast<std::int64_t>(random_() % end); }

  Prepared prepared_;
  std::minstd_rand random_{1};
};

TEST_P(PreparedTest, ALookUpIsTheSameAsItsTableGrows) {
  const Expr column = Node(Expr::COLUMN, false);
  Expr look_up = Node(Expr::LOOKUP, false, {&column});
  pb::ValueMap& map = *look_up.mutable_map();
  map.set_null_to(-1);
  for (std::int64_t number = 0; number < kKeys; ++number) {
    map.add_from(Key(number));
    map.add_to(number);
    if (number % 7 == 0) map.add_null_at(number);
  }
  for (int turn = 0; turn < 80; ++turn) {
    const ScratchFrame frame;
    const Column block = Block();
    const Formula& formula = prepared_.FormulaOf(look_up, kRows, IsNoLeaf);
    Column found;
    Append(found, formula.Run(std::array{ToVector(block, 0, kRows)}, kRows).value(), kRows);
    for (std::size_t row = 0; row < kRows; ++row)
      ASSERT_EQ(found[row], testing::NaiveLookup(map, block[row])) << turn;
  }
}

TEST_P(PreparedTest, ALongListGetsATableOnceEnoughRowsHaveMetIt) {
  WorkVector<std::int64_t> keys;
  for (std::int64_t number = 0; number < 40 * kKeys; ++number) keys.push_back(Key(number));
  const pb::ValueSet set = SetOf(keys);
  EXPECT_FALSE(Prepared().FilterOf(set, kRows).has_table());
  for (int turn = 0; turn < 20; ++turn) {
    const ScratchFrame frame;
    const Column block = Block();
    Word* bits = Take<Word>(kRows);
    prepared_.FilterOf(set, kRows).Mark({ToVector(block, 0, kRows).values, kRows}, bits);
    for (std::size_t row = 0; row < kRows; ++row)
      ASSERT_EQ(fragment::TestBit(bits, row), std::ranges::binary_search(keys, block.values[row]));
  }
  EXPECT_TRUE(prepared_.FilterOf(set, kRows).has_table());
}

INSTANTIATE_TEST_SUITE_P(Gaps, PreparedTest, ::testing::Values(3, 1'000'003));

// A column that is a level in one slice is missing from a slice of older runs.
TEST(Prepared, AFormulaFollowsItsLeaves) {
  const Expr column = Node(Expr::COLUMN, false);
  const Expr look_up = Node(Expr::LOOKUP, false, {&column});
  Prepared prepared;
  for (const bool is_leaf : {true, false, true}) {
    const Formula& formula = prepared.FormulaOf(look_up, 1, [=](const Expr&) { return is_leaf; });
    EXPECT_EQ(formula.leaves()[0], is_leaf ? &look_up : &look_up.args(0));
  }
}

}  // namespace
}  // namespace shellcube::query::scan
