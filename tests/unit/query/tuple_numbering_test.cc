#include "query/scan/group/tuple_numbering.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "fragment/every_target.h"
#include "query/scan/scratch.h"

namespace shellcube::query::scan {
namespace {

// Keys gain values as blocks go by, so cells give way to hashes, and 64 bits run out.
void CheckAgainstAMap(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const std::size_t keys = 2 + (random() % 9);
  const std::size_t growth = 1 + (random() % 4);
  TupleNumbering numbering(keys);
  std::map<std::vector<std::uint32_t>, std::uint32_t> expected;
  std::vector<Digits> digits(keys, {.count = 1});
  for (int block = 0; block < 14; ++block) {
    const ScratchFrame frame;
    const std::size_t rows = 1 + (random() % 3000);
    for (Digits& key : digits) {
      key.count += random() % (growth * key.count);
      auto* numbers = Take<std::uint32_t>(rows);
      std::generate_n(numbers, rows, [&] { return random() % 4 == 0 ? random() % key.count : 0; });
      key.numbers = numbers;
    }
    auto* out = Take<std::uint32_t>(rows);
    numbering.NumberAll(digits, rows, out);
    for (std::size_t row = 0; row < rows; ++row) {
      std::vector<std::uint32_t> tuple;
      for (const Digits& key : digits) tuple.push_back(key.numbers[row]);
      ASSERT_EQ(out[row], expected.try_emplace(tuple, expected.size()).first->second) << seed;
      for (std::size_t key = 0; key < keys; ++key) {
        ASSERT_EQ(numbering.NumbersOf(key)[out[row]], tuple[key]) << seed;
      }
    }
  }
  EXPECT_EQ(numbering.size(), expected.size());
}

using Tuples = testing::EveryTarget;
SC_RUN_ON_EVERY_TARGET(Tuples);

TEST_P(Tuples, AreNumberedAsTheyAreFirstSeen) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) CheckAgainstAMap(seed);
}

}  // namespace
}  // namespace shellcube::query::scan
