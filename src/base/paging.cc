#include "base/paging.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <mutex>
#include <utility>

namespace shellcube {
namespace {

// The kernel cuts longer advice down to the device's read-ahead, which is this much by default.
constexpr std::uintptr_t kAdviceBytes = 128 << 10;
// A gap is read too if it is no more than this part of the ranges on both sides of it.
constexpr std::size_t kBytesForAGapByte = 8;
// Linux ignores accesses to a mapping that is read sparsely, and so would evict the oldest pages
// first. Marking one use in a few keeps the columns that many statements read ahead of those that
// one has, at little cost: see journal/short-memory.md.
constexpr unsigned kUsesForAMark = 4;

const std::uintptr_t kPageBytes = getpagesize();

// It begins on a page.
std::string_view FromPageOf(std::string_view bytes) {
  return {bytes.begin() - (reinterpret_cast<std::uintptr_t>(bytes.data()) % kPageBytes),
          bytes.end()};
}

void Advise(std::string_view pages, int advice) {
  madvise(const_cast<char*>(pages.data()), pages.size(), advice);
}

// Each then begins on a page. Gaps of up to a share of the ranges' bytes are filled.
void Join(std::vector<std::string_view>& ranges, bool fills_gaps) {
  std::erase_if(ranges, [](std::string_view range) { return range.empty(); });
  std::ranges::sort(ranges, std::less(), &std::string_view::data);
  std::size_t kept = 0;
  std::size_t last_bytes = 0;
  for (const std::string_view wanted : ranges) {
    const std::string_view range = FromPageOf(wanted);
    const auto gap = static_cast<std::ptrdiff_t>(
        fills_gaps ? (std::exchange(last_bytes, wanted.size()) + wanted.size()) / kBytesForAGapByte
                   : 0);
    if (kept != 0 && range.begin() - ranges[kept - 1].end() < gap + std::ptrdiff_t{1}) {
      ranges[kept - 1] = {ranges[kept - 1].begin(), std::max(ranges[kept - 1].end(), range.end())};
    } else {
      ranges[kept++] = range;
    }
  }
  ranges.resize(kept);
}

void Announce(std::string_view pages) {
  for (std::size_t at = 0; at < pages.size(); at += kAdviceBytes) {
    Advise(pages.substr(at, kAdviceBytes), MADV_WILLNEED);
  }
}

struct SparseMappings {
  std::mutex mutex;
  std::map<const SparselyRead*, std::string_view> views;
};

SparseMappings& Sparse() {
  static auto* mappings = new SparseMappings;  // Threads may outlive static objects.
  return *mappings;
}

void AdviseFaults(std::string_view mapping) {
  Advise(mapping, IsPaging() ? MADV_RANDOM : MADV_NORMAL);
}

}  // namespace

void internal::StartReading(std::string_view bytes) {
  if (!bytes.empty()) Announce(FromPageOf(bytes));
}

std::vector<std::string_view> Absent(std::vector<std::string_view> ranges) {
  static constinit thread_local unsigned uses = 0;
  const bool marks = !ranges.empty() && IsPaging() && ++uses % kUsesForAMark == 0;
  Join(ranges, false);
  std::vector<std::string_view> absent;
  std::vector<unsigned char> pages;
  for (const std::string_view range : ranges) {
    pages.assign((range.size() + kPageBytes - 1) / kPageBytes, 0);
    mincore(const_cast<char*>(range.data()), range.size(), pages.data());
    const auto is_absent = [](unsigned char page) { return page % 2 == 0; };
    const std::size_t first = std::ranges::find_if(pages, is_absent) - pages.begin();
    if (first != pages.size()) {
      absent.push_back(range.substr(first * kPageBytes));
    } else if (marks) {
      Advise(range, MADV_POPULATE_READ);
    }
  }
  return absent;
}

void ReadIn(std::vector<std::string_view> ranges) {
  Join(ranges, true);
  for (const std::string_view range : ranges) Announce(range);
  for (const std::string_view range : ranges) {
    for (std::size_t at = 0; at < range.size(); at += kPageBytes) {
      // The first page may begin before the file does, so each is touched at its end.
      *static_cast<const volatile char*>(&range[std::min(at + kPageBytes, range.size()) - 1]);
    }
  }
}

void SetPaging(bool is_paging) {
  const std::scoped_lock lock(Sparse().mutex);
  if (internal::is_paging.exchange(is_paging) == is_paging) return;
  for (const auto& [owner, view] : Sparse().views) AdviseFaults(view);
}

SparselyRead::SparselyRead(std::string_view mapping) {
  const std::scoped_lock lock(Sparse().mutex);
  Sparse().views.emplace(this, mapping);
  if (IsPaging()) AdviseFaults(mapping);
}

SparselyRead::~SparselyRead() {
  const std::scoped_lock lock(Sparse().mutex);
  Sparse().views.erase(this);
}

}  // namespace shellcube
