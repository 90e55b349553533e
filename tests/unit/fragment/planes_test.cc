#include "fragment/planes.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "fragment/every_target.h"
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
