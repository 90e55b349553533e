#include "base/checked_copy.h"

#include <gtest/gtest.h>

#include <string>

#include "base/cache_limit.h"
#include "base/memory_account.h"
#include "base/work.h"

namespace shellcube {
namespace {

class CheckedCopyTest : public ::testing::Test {
 protected:
  std::shared_ptr<const char> Get() {
    return place_.Get(stored_, [&](std::string_view copy) { return copy == sound_; });
  }
  // Until it is kept, if there is room.
  std::shared_ptr<const char> Use() {
    EXPECT_NE(Get(), nullptr);
    return Get();
  }

  const std::string sound_ = std::string(1 << 20, 'a');
  std::string stored_ = sound_;
  CheckedCopy place_;
};

TEST_F(CheckedCopyTest, WithoutRoomEachUseIsChecked) {
  const auto copy = Use();
  stored_[7] ^= 1;
  EXPECT_EQ(std::string_view(copy.get(), sound_.size()), sound_);
  EXPECT_EQ(Get(), nullptr);
  EXPECT_EQ(cache::HeldBytes(), 0U);
}

TEST_F(CheckedCopyTest, AKeptCopyGoesOnceIdleAndOutlivesThatInItsReader) {
  const testing::CacheLimit limit(2 * sound_.size());
  const auto copy = Use();
  stored_[7] ^= 1;
  EXPECT_EQ(Get(), copy);
  EXPECT_GT(cache::HeldBytes(), sound_.size());
  cache::Age(20);
  EXPECT_EQ(cache::HeldBytes(), 0U);
  EXPECT_EQ(std::string_view(copy.get(), sound_.size()), sound_);
  EXPECT_EQ(Get(), nullptr);
}

TEST_F(CheckedCopyTest, KeptCopiesGiveWayToWhateverNeedsTheMemory) {
  const testing::CacheLimit limit(2 * sound_.size());
  Use();
  ASSERT_GT(cache::HeldBytes(), 0U);
  MakeRoom(memory::Limit());
  EXPECT_EQ(cache::HeldBytes(), 0U);
}

}  // namespace
}  // namespace shellcube
