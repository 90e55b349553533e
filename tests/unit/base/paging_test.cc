#include "base/paging.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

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

}  // namespace
}  // namespace shellcube
