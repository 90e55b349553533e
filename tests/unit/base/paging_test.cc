#include "base/paging.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <format>
#include <fstream>
#include <optional>
#include <string>

namespace shellcube {
namespace {

// Whether the kernel lists the mapping that starts here as read at random.
bool FaultsReadOnePage(const void* start) {
  const std::string heading = std::format("{:x}-", reinterpret_cast<std::uintptr_t>(start));
  std::ifstream mappings("/proc/self/smaps");
  std::string line;
  while (std::getline(mappings, line) && !line.starts_with(heading)) {
  }
  while (std::getline(mappings, line) && !line.starts_with("VmFlags:")) {
  }
  EXPECT_TRUE(mappings);
  return line.contains(" rr");
}

TEST(Paging, FaultsReadOnePageOnlyWhilePaging) {
  constexpr std::size_t kBytes = 1 << 20;
  void* start = mmap(nullptr, kBytes, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const std::string_view mapping(static_cast<const char*>(start), kBytes);

  std::optional<SparselyRead> sparse(mapping);
  EXPECT_FALSE(FaultsReadOnePage(start));
  SetPaging(true);
  EXPECT_TRUE(FaultsReadOnePage(start));
  SetPaging(false);
  EXPECT_FALSE(FaultsReadOnePage(start));

  sparse.reset();
  SetPaging(true);
  EXPECT_FALSE(FaultsReadOnePage(start));
  sparse.emplace(mapping);
  EXPECT_TRUE(FaultsReadOnePage(start));

  sparse.reset();
  SetPaging(false);
  munmap(start, kBytes);
}

// Shared memory has no page until one is touched.
TEST(Paging, ReadsNeighboursWithTheShortGapsBetweenThem) {
  const std::size_t page = getpagesize();
  void* start = mmap(nullptr, 100 * page, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const std::string_view mapping(static_cast<const char*>(start), 100 * page);
  const auto pages = [&](std::size_t first, std::size_t end) {
    return mapping.substr((first * page) + 7, ((end - first) * page) - 9);
  };
  const std::vector wanted = {pages(70, 71), pages(21, 40), pages(0, 20), pages(10, 12)};
  EXPECT_EQ(Absent(wanted).size(), 3);
  ReadIn(wanted);
  EXPECT_TRUE(Absent({pages(0, 40), pages(70, 71)}).empty());
  const std::vector<std::string_view> absent = Absent({pages(0, 70)});
  ASSERT_EQ(absent.size(), 1);
  EXPECT_EQ(absent[0].data(), &mapping[40 * page]);
  munmap(start, mapping.size());
}

}  // namespace
}  // namespace shellcube
