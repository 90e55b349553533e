#include "base/huge_pages.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <ranges>
#include <string>
#include <vector>

namespace shellcube {
namespace {

constexpr int kCollapse = 25;  // MADV_COLLAPSE, which the C library that we build with lacks.
constexpr std::uintptr_t kHugeBytes = 2 << 20;
constexpr std::uintptr_t kLeastHeapBytes = 32 << 20;  // More than a stack.
// The allocator returns memory in these, and would never return one again that it knows to be gone.
constexpr std::size_t kReturnedBytes = 64 << 10;

// Where each of the heap's huge pages would begin.
std::vector<std::uintptr_t> HeapPages() {
  std::vector<std::uintptr_t> pages;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    // The bounds, rights, offset, device and inode.
    const std::vector<std::string_view> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
    if (fields.size() < 5 || fields[1] != "rw-p" || fields[4] != "0") continue;
    const std::pair<std::string_view, std::string_view> bounds = absl::StrSplit(fields[0], '-');
    std::uintptr_t begin = 0;
    std::uintptr_t end = 0;
    constexpr std::uintptr_t kMostHeapBytes = 1UL << 37;  // Less than a sanitizer's tables.
    if (!absl::SimpleHexAtoi(bounds.first, &begin) || !absl::SimpleHexAtoi(bounds.second, &end) ||
        end - begin < kLeastHeapBytes || end - begin > kMostHeapBytes) {
      continue;
    }
    for (begin += -begin % kHugeBytes; begin + kHugeBytes <= end; begin += kHugeBytes) {
      pages.push_back(begin);
    }
  }
  return pages;
}

bool IsNearlyResident(void* begin) {
  const std::size_t page_bytes = getpagesize();
  std::vector<unsigned char> pages(kHugeBytes / page_bytes);
  if (mincore(begin, kHugeBytes, pages.data()) != 0) return false;
  std::size_t resident = 0;
  for (const auto some : pages | std::views::chunk(std::max(kReturnedBytes / page_bytes, 1UZ))) {
    const auto count = std::ranges::count_if(some, [](auto page) { return (page & 1) != 0; });
    if (count == 0) return false;
    resident += count;
  }
  return 4 * resident >= 3 * pages.size();
}

}  // namespace

std::size_t JoinPages(std::chrono::milliseconds time) {
  const auto deadline = std::chrono::steady_clock::now() + time;
  std::size_t joined = 0;
  for (const std::uintptr_t page : HeapPages()) {
    if (std::chrono::steady_clock::now() > deadline) break;
    auto* begin = reinterpret_cast<void*>(page);
    if (IsNearlyResident(begin) && madvise(begin, kHugeBytes, kCollapse) == 0) ++joined;
  }
  return joined;
}

}  // namespace shellcube
