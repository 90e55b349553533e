#include "base/huge_pages.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

namespace shellcube {
namespace {

constexpr int kCollapse = 25;  // MADV_COLLAPSE, which the C library that we build with lacks.
constexpr std::uintptr_t kHugeBytes = 2 << 20;
constexpr std::uintptr_t kLeastHeapBytes = 32 << 20;  // More than a stack.
// Each call to join waits for every processor, so neighbours share one.
constexpr std::uintptr_t kMostTogether = 16 * kHugeBytes;
// A page may be broken up and filled again unseen, so each is offered again after so many turns.
constexpr std::uintptr_t kTurnsTrusted = 32;

using Mappings = std::vector<std::pair<std::uintptr_t, std::uintptr_t>>;

Mappings HeapMappings() {
  Mappings mappings;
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
    mappings.emplace_back(begin, end);
  }
  return mappings;
}

void Advise(const Mappings& mappings, bool is_huge) {
  for (const auto& [begin, end] : mappings) {
    madvise(reinterpret_cast<void*>(begin), end - begin, is_huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  }
}

// Where each of their huge pages would begin.
std::vector<std::uintptr_t> PagesOf(const Mappings& mappings) {
  std::vector<std::uintptr_t> pages;
  for (auto [begin, end] : mappings) {
    for (begin += -begin % kHugeBytes; begin + kHugeBytes <= end; begin += kHugeBytes) {
      pages.push_back(begin);
    }
  }
  return pages;
}

}  // namespace

std::size_t ResidentBytesOf(std::span<char> mapped) {
  const std::size_t page_bytes = getpagesize();
  std::array<unsigned char, 4096> pages;  // NOLINT(*-member-init)
  std::size_t resident = 0;
  for (const std::span<char> some : mapped | std::views::chunk(pages.size() * page_bytes)) {
    if (mincore(some.data(), some.size(), pages.data()) != 0) continue;
    resident += std::ranges::count_if(std::span(pages).first(some.size() / page_bytes),
                                      [](auto page) { return (page & 1) != 0; });
  }
  return resident * page_bytes;
}

void PageJoiner::SetGrowing(bool is_growing) {
  if (std::exchange(is_growing_, is_growing) || is_growing) Advise(HeapMappings(), is_growing);
}

void PageJoiner::Join(std::chrono::milliseconds time) {
  const auto deadline = std::chrono::steady_clock::now() + time;
  const Mappings heap = HeapMappings();
  turn_ = (turn_ + 1) % kTurnsTrusted;
  std::vector<std::uintptr_t> wanted;
  for (const std::uintptr_t page : PagesOf(heap)) {
    const std::size_t resident = ResidentBytesOf({reinterpret_cast<char*>(page), kHugeBytes});
    if (resident < kHugeBytes || (page / kMostTogether) % kTurnsTrusted == turn_)
      joined_.erase(page);
    if (resident >= kHugeBytes / 2 && !joined_.contains(page)) wanted.push_back(page);
  }
  if (wanted.empty()) return;
  Advise(heap, true);  // The opposite advice forbids joining.
  const absl::Cleanup restore = [&] { Advise(heap, is_growing_); };
  const auto go_together = [](std::uintptr_t a, std::uintptr_t b) {
    return a + kHugeBytes == b && b % kMostTogether != 0;
  };
  for (const auto some : wanted | std::views::chunk_by(go_together)) {
    if (madvise(reinterpret_cast<void*>(some[0]), some.size() * kHugeBytes, kCollapse) == 0) {
      joined_.insert(some.begin(), some.end());
    } else if (errno != EAGAIN) {
      return;
    }
    if (std::chrono::steady_clock::now() > deadline) return;
  }
}

}  // namespace shellcube
