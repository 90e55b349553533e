// The kernels that choose rows, against one row at a time.
#include "fragment/planes.h"

#include <gtest/gtest.h>

#include <random>

#include "fragment/every_target.h"
#include "fragment/packed.h"

namespace shellcube::fragment {
namespace {

using KernelTest = testing::EveryTarget;
SC_RUN_ON_EVERY_TARGET(KernelTest);

constexpr std::size_t kWords = 70;
constexpr std::size_t kRows = 64 * kWords;

// About one bit in `sparseness` is set, and there is room for kernels to overrun.
std::vector<Word> RandomBits(std::size_t bits, std::size_t sparseness, std::mt19937_64& random) {
  std::vector<Word> words(WordsFor(bits) + kMatchWords);
  for (std::size_t bit = 0; bit < bits; ++bit) {
    if (random() % sparseness == 0) SetBit(words.data(), bit);
  }
  return words;
}

TEST_P(KernelTest, MatchesSetsOfCodesOfEveryLength) {
  std::mt19937_64 random(GTEST_FLAG_GET(random_seed));
  for (std::uint32_t bits = 1; bits <= 18; ++bits) {
    for (const std::size_t sparseness : {2, 3000}) {
      std::vector<std::uint32_t> codes(kRows);
      for (std::uint32_t& code : codes) code = random() % (1U << bits);
      std::vector<Word> wanted = RandomBits(1U << bits, sparseness, random);
      SetBit(wanted.data(), codes[0]);
      std::vector<Word> planes = ToPlanes(codes, bits);
      planes.resize(planes.size() + kReadAheadBytes / sizeof(Word));
      const std::vector<Word> before = RandomBits(kRows, 1 + bits % 2, random);
      std::vector<Word> mask = before;
      MatchSet({.first = planes.data(), .stride = PlaneStride(kRows), .bits = bits}, kWords,
               wanted.data(), mask.data());
      for (std::size_t row = 0; row < kRows; ++row) {
        ASSERT_EQ(TestBit(mask.data(), row),
                  TestBit(before.data(), row) && TestBit(wanted.data(), codes[row]))
            << bits << " bits, row " << row;
      }
    }
  }
}

TEST_P(KernelTest, ListsAndSelectsTheChosenRowsAtEveryWidth) {
  std::mt19937_64 random(GTEST_FLAG_GET(random_seed));
  for (std::uint32_t width = 1; width <= 63; ++width) {
    std::vector<std::int64_t> values(kRows);
    for (auto& value : values) value = static_cast<std::int64_t>(random() >> (64 - width)) - 5;
    std::string packed;
    const Packing packing = Pack(values, packed);
    packed.append(kReadAheadBytes, '\0');
    const PackedInts ints{.data = packed.data(), .count = kRows, .packing = packing};

    // A few words are full however sparse the rest are.
    std::vector<Word> chosen = RandomBits(kRows, std::size_t{1} << width % 9, random);
    chosen[random() % kWords] = ~Word{0};
    std::vector<std::uint16_t> rows;
    std::vector<std::int64_t> expected;
    for (std::size_t row = 0; row < kRows; ++row) {
      if (!TestBit(chosen.data(), row)) continue;
      rows.push_back(row);
      expected.push_back(values[row]);
    }
    std::vector<std::uint16_t> listed(rows.size() + kWriteAhead);
    Positions(chosen.data(), kWords, rows.size(), listed.data());
    listed.resize(rows.size());
    ASSERT_EQ(listed, rows);
    std::vector<std::int64_t> selected(rows.size() + kWriteAhead);
    if (!ints.Select(0, chosen.data(), kWords, selected.data()))
      ints.Gather(0, rows, selected.data());
    selected.resize(rows.size());
    ASSERT_EQ(selected, expected) << width << " bits";
  }
}

}  // namespace
}  // namespace shellcube::fragment
