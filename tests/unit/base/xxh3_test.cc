#include "base/xxh3.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <algorithm>
#include <random>
#include <string>

#include "base/bytes.h"

namespace shellcube {
namespace {

TEST(Xxh3, EachInstructionSetGivesTheLibrarysHashes) {
  std::string text(5000, 0);
  std::ranges::generate(text, std::mt19937(1));
  for (int pass = 0; pass < 2; ++pass, xxh3::AvoidAvx512()) {
    for (std::string_view bytes = text; !bytes.empty(); bytes.remove_prefix(1)) {
      ASSERT_EQ(Checksum(bytes), XXH3_64bits(bytes.data(), bytes.size()));
      const XXH128_hash_t wide = XXH3_128bits(bytes.data(), bytes.size());
      ASSERT_EQ(DigestOf(bytes), (Digest{.high = wide.high64, .low = wide.low64}));
    }
  }
}

}  // namespace
}  // namespace shellcube
