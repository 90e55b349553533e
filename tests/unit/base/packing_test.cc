#include "base/packing.h"

#include <gtest/gtest.h>

#include <random>

namespace shellcube {
namespace {

TEST(Packing, KeepsEveryWidthAndLengthAndNoticesTruncation) {
  std::mt19937_64 random(1);
  for (int bits = 0; bits <= 64; ++bits) {
    for (const std::size_t count : {0, 1, 7, 128, 129, 300}) {
      Column column;
      std::vector<Int128> wide;
      for (std::size_t i = 0; i < count; ++i) {
        const std::int64_t value =
            bits == 0 ? 5 : static_cast<std::int64_t>(random()) >> (64 - bits);
        column.push_back(bits % 2 == 1 && i % 3 == 0 ? Value() : value);
        wide.push_back(Int128{value} * value * (value < 0 ? -1 : 1));
      }
      Packer out;
      out.Text("first");
      out.WideInts(wide);
      out.Values(column);
      const std::string bytes = std::move(out).Finish();

      Unpacker in(bytes);
      EXPECT_EQ(in.Text(), "first");
      EXPECT_TRUE(std::ranges::equal(in.WideInts(count), wide));
      EXPECT_EQ(in.Values(count), column);
      EXPECT_TRUE(in.finished());

      Unpacker cut(std::string_view(bytes).substr(0, random() % bytes.size()));
      cut.Text();
      cut.WideInts(count);
      EXPECT_EQ(cut.Values(count).size(), 0);
      EXPECT_FALSE(cut.ok());
    }
  }
}

TEST(Packing, RefusesALengthThatTheBytesCannotHold) {
  Unpacker in(std::string_view("\0\0", 2));
  EXPECT_TRUE(in.Ints(std::size_t{1} << 50).empty());
  EXPECT_FALSE(in.ok());
}

}  // namespace
}  // namespace shellcube
