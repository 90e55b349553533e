#include "base/resource_limits.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <format>

#include "base/file.h"

namespace shellcube {
namespace {

namespace fs = std::filesystem;

class Groups : public testing::Test {
 protected:
  ~Groups() override { fs::remove_all(top_); }

  void Set(const fs::path& file, std::string_view text) {
    ASSERT_TRUE(MakeFolder((top_ / file).parent_path()));
    ASSERT_TRUE(ReplaceFile(top_ / file, text));
  }
  ControlGroups In(std::string membership) { return {top_, std::move(membership)}; }

  const fs::path top_ = fs::path(testing::TempDir()) / std::format("groups-{}", getpid());
};

TEST_F(Groups, TheLowestLimitAboveAUnitCounts) {
  Set("slice/memory.max", "700\n");
  Set("slice/memory.stat", "anon 20\nfile 30\n");
  Set("slice/free/memory.max", "max\n");
  Set("slice/small/memory.max", "300\n");
  EXPECT_EQ(LowestMemoryLimit(In("0::/slice/small\n"), 1000).bytes, 300);
  EXPECT_EQ(LowestMemoryLimit(In("0::/slice/free\n"), 1000).HeldBytes(), 20);
  EXPECT_EQ(LowestMemoryLimit(In("0::/slice/free\n"), 500).bytes, 500);
  // A container sees its own limit at the top, whatever its group is called outside.
  Set("memory.max", "800\n");
  EXPECT_EQ(LowestMemoryLimit(In("0::/outside/name\n"), 1000).bytes, 800);
}

TEST_F(Groups, EachResourceHasItsOwnGroupInVersionOne) {
  const ControlGroups groups =
      In("4:memory:/job/step\n3:cpuset:/other\n2:cpu,cpuacct:/a:b\n0::/\n");
  Set("memory/memory.limit_in_bytes", "9223372036854771712\n");
  Set("cpu/cpu.cfs_quota_us", "-1\n");
  Set("cpu/cpu.cfs_period_us", "100000\n");
  Set("cpu/other/cpu.cfs_quota_us", "100\n");
  Set("cpu/other/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(LowestMemoryLimit(groups, 1000).bytes, 1000);
  EXPECT_EQ(LowestCpuQuota(groups), std::nullopt);

  Set("memory/job/memory.limit_in_bytes", "600\n");
  Set("memory/job/memory.stat", "rss 1\ntotal_rss 40\ntotal_rss_huge 2\n");
  Set("cpu/a:b/cpu.cfs_quota_us", "125000\n");
  Set("cpu/a:b/cpu.cfs_period_us", "50000\n");
  EXPECT_EQ(LowestMemoryLimit(groups, 1000).bytes, 600);
  EXPECT_EQ(LowestMemoryLimit(groups, 1000).HeldBytes(), 40);
  EXPECT_EQ(LowestCpuQuota(groups), 3);
}

TEST_F(Groups, TheLowestQuotaAboveAUnitCounts) {
  Set("slice/cpu.max", "400000 100000\n");
  Set("slice/free/cpu.max", "max 100000\n");
  Set("slice/small/cpu.max", "20000 100000\n");
  EXPECT_EQ(LowestCpuQuota(In("0::/slice/free\n")), 4);
  EXPECT_EQ(LowestCpuQuota(In("0::/slice/small\n")), 1);
  EXPECT_EQ(LowestCpuQuota(In("0::/\n")), std::nullopt);
}

}  // namespace
}  // namespace shellcube
