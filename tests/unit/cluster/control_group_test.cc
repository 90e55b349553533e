#include "cluster/runtime/control_group.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <format>

#include "base/file.h"

namespace shellcube::cluster {
namespace {

namespace fs = std::filesystem;

TEST(ControlGroup, TheLowestLimitAboveAUnitCounts) {
  const fs::path top = fs::path(testing::TempDir()) / std::format("groups-{}", getpid());
  const auto limit = [&](const fs::path& group, std::string_view text) {
    ASSERT_TRUE(MakeFolder(top / group));
    ASSERT_TRUE(ReplaceFile(top / group / "memory.max", text));
  };
  limit("slice", "700\n");
  limit("slice/free", "max\n");
  limit("slice/small", "300\n");
  EXPECT_EQ(LowestMemoryLimit(top, "slice/small", 1000).bytes, 300);
  EXPECT_EQ(LowestMemoryLimit(top, "slice/free", 1000).folder, top / "slice");
  EXPECT_EQ(LowestMemoryLimit(top, "slice/free", 500).bytes, 500);
  // A container sees its own limit at the top, whatever its group is called outside.
  limit("", "800\n");
  EXPECT_EQ(LowestMemoryLimit(top, "outside/name", 1000).bytes, 800);
  fs::remove_all(top);
}

}  // namespace
}  // namespace shellcube::cluster
