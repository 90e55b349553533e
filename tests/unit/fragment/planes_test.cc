#include "fragment/planes.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "fragment/every_target.h"
#include "fragment/plane_match.h"
#include "fragment/unpacked.h"

namespace shellcube::fragment {
namespace {

using PlanesTest = testing::EveryTarget;
SC_RUN_ON_EVERY_TARGET(PlanesTest);

TEST_P(PlanesTest, ANumberIsWhereTheFormatSaysAndComesBack) {
  std::mt19937_64 random(1);
  for (unsigned bits = 0; bits <= 64; ++bits) {
    const std::size_t count =
        bits % 8 == 1 ? kBlockRows : 1 + (random() % (kBlockRows >> bits % 7));
    std::vector<std::uint64_t> numbers(count);
    for (auto& number : numbers) number = bits == 0 ? 0 : random() >> (64 - bits);
    const std::size_t stride = PlaneBytes(count);
    std::vector<std::uint8_t> stored((bits * stride) + kSpareBytes);
    ToPlanes(numbers, 0, bits, stored.data());
    std::vector<const std::uint8_t*> planes;
    for (unsigned bit = 0; bit < bits; ++bit) {
      planes.push_back(&stored[bit * stride]);
      for (std::size_t i = 0; i < count; ++i) {
        ASSERT_EQ((planes[bit][i % stride] >> (i / stride)) & 1, (numbers[i] >> bit) & 1);
      }
    }

    const std::size_t width = std::bit_ceil(PlaneBytes(bits));
    std::vector<char> out((64 * WordsFor(count) * width) + kSpareBytes, 1);
    const Word wanted = random() | 1;
    const Word written =
        UnpackBlock({.count = count, .planes = planes, .rows = count}, wanted, width, out.data());
    numbers.resize(64 * WordsFor(count));
    for (std::size_t i = 0; i < numbers.size(); ++i) {
      ASSERT_GE(TestBit(&written, i / 64), TestBit(&wanted, i / 64));
      if (!TestBit(&written, i / 64)) continue;
      std::uint64_t number = 0;
      std::memcpy(&number, &out[i * width], width);
      ASSERT_EQ(number, numbers[i]) << bits << " bits, row " << i << " of " << count;
    }
  }
}

TEST_P(PlanesTest, MatchingPlanesFindsTheRowsWhoseNumbersAreInTheSet) {
  std::mt19937_64 random(3);
  for (unsigned round = 0; round < 1000; ++round) {
    const unsigned length = round % (NumberSet::kMostListedBits + 1);
    const std::size_t all = 1UZ << length;
    WorkVector<Word> listed(WordsFor(all), random() % 2 == 0 ? 0 : ~Word{0});
    for (std::size_t ranges = random() % (2 << random() % 9); ranges > 0; --ranges) {
      const std::size_t low = random() % all;
      const std::size_t end =
          std::min(all, low + 1 + (random() % (all / ranges + 1) >> random() % 12));
      for (std::size_t number = low; number < end; ++number) {
        listed[number / 64] ^= Word{1} << number % 64;
      }
    }

    const std::size_t rows =
        round % 3 == 0 ? kBlockRows : 1 + (random() % (kBlockRows >> round % 10));
    const unsigned bits = length - (round % 5 == 0 ? random() % (length + 1) : 0);
    const std::size_t one_present_in = round % 2 == 0 ? 1 : 1 << random() % 10;
    const std::uint32_t common = random() % all;
    std::vector<std::uint32_t> of_rows(rows, common);
    std::vector<std::uint32_t> numbers;
    std::vector<Word> present(WordsFor(rows));
    for (std::size_t row = 0; row < rows; ++row) {
      if (random() % one_present_in != 0) continue;
      SetBit(present.data(), row);
      of_rows[row] = numbers.emplace_back(random() % (1U << bits));
    }
    const std::size_t stride = PlaneBytes(numbers.size());
    std::vector<std::uint8_t> stored((bits * stride) + kSpareBytes, 0xff);
    ToPlanes(numbers, 0, bits, stored.data());
    std::vector<const std::uint8_t*> planes(bits);
    for (unsigned bit = 0; bit < bits; ++bit) planes[bit] = &stored[bit * stride];

    std::vector<Word> matches(WordsFor(kBlockRows) + 8, random());
    MatchBlock({.count = numbers.size(),
                .planes = planes,
                .rows = rows,
                .present = numbers.size() < rows ? present.data() : nullptr,
                .common = common},
               NumberSet::Of(listed, length), matches.data());
    for (std::size_t row = 0; row < rows; ++row) {
      ASSERT_EQ(TestBit(matches.data(), row), TestBit(listed.data(), of_rows[row]))
          << "round " << round << ", row " << row;
    }
  }
}

TEST_P(PlanesTest, BitmapsOfEveryDensityComeBack) {
  std::mt19937_64 random(2);
  for (std::size_t words = 1; words <= 64; ++words) {
    std::vector<Word> bits(words, ~Word{0});
    for (Word& word : bits) {
      for (std::size_t halvings = 0; halvings < words % 9; ++halvings) word &= random();
    }
    std::vector<std::uint8_t> packed((9 * words) + kSpareBytes, 0xff);
    const std::size_t bytes = PackBitmap(bits, packed.data());
    std::vector<Word> back(words + 8);
    ASSERT_EQ(UnpackBitmap(packed.data(), words, back.data()), bytes);
    back.resize(words);
    ASSERT_EQ(back, bits);
  }
}

}  // namespace
}  // namespace shellcube::fragment
