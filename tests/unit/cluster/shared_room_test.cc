#include "cluster/rights/shared_room.h"

#include <gtest/gtest.h>

namespace shellcube::cluster {
namespace {

constexpr std::uint64_t kLargest = 256 << 20;

pb::Shared Table(const std::string& author, int number, std::uint64_t bytes) {
  pb::Shared table;
  table.set_group("study");
  table.set_author(author);
  table.set_name(author + std::to_string(number));
  table.set_plain_bytes(bytes);
  return table;
}

TEST(SharedRoom, LimitsOneTableEachAuthorAndTheCluster) {
  pb::Access access;
  const auto refusal = [&](const pb::Shared& table) {
    const Status room = CheckRoomInFiles(access, table);
    EXPECT_TRUE(room || room.error().Is(code::kLimit));
    return room ? "" : room.error().cause;
  };
  EXPECT_EQ(refusal(Table("ana", 0, kLargest + 1)), "ana0 would take over 256 MiB as text");
  for (const char* author : {"ana", "bo", "cy", "di"}) {
    for (int number = 0; number < 4; ++number) {
      EXPECT_EQ(refusal(Table(author, number, kLargest)), "");
      *access.add_shared() = Table(author, number, kLargest);
    }
    EXPECT_EQ(refusal(Table(author, 4, 1)), "all that you share would take over 1024 MiB as text");
  }
  EXPECT_EQ(refusal(Table("eve", 0, 1)), "all that is shared would take over 4096 MiB as text");
  EXPECT_EQ(refusal(Table("ana", 0, kLargest)), "") << "a replacement takes no more room";
}

}  // namespace
}  // namespace shellcube::cluster
