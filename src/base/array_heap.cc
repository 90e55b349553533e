#include "base/array_heap.h"

#include <absl/base/no_destructor.h>
#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <new>

#include "base/huge_pages.h"
#include "base/memory_account.h"

namespace shellcube {
namespace {

constexpr std::size_t kLineBytes = 64;
constexpr std::size_t kMostMappedAtOnce = 2UZ << 30;
// A cache that only turns over has fewer gaps. Returning those would break up most huge pages.
constexpr std::size_t kUsedForOneWasted = 4;

}  // namespace

// Arrays may outlive other static objects.
ArrayHeap& ArrayHeap::OfProcess() {
  static absl::NoDestructor<ArrayHeap> heap;
  return *heap;
}

ArrayHeap::~ArrayHeap() {
  for (const std::span<char> mapping : mappings_) {
    ASAN_UNPOISON_MEMORY_REGION(mapping.data(), mapping.size());
    munmap(mapping.data(), mapping.size());
  }
}

std::shared_ptr<char> ArrayHeap::Make(std::size_t wanted_bytes) {
  // The line between two arrays lets a sanitizer see an overrun.
  const std::size_t bytes = wanted_bytes + (-wanted_bytes % kLineBytes) + kLineBytes;
  char* array = Take(bytes);
  ASAN_POISON_MEMORY_REGION(array, bytes);
  ASAN_UNPOISON_MEMORY_REGION(array, wanted_bytes);
  memory::Count(static_cast<std::int64_t>(bytes));
  return {array, [this, bytes](char* freed) {
            ASAN_POISON_MEMORY_REGION(freed, bytes);
            Free(freed, bytes);
            memory::Count(-static_cast<std::int64_t>(bytes));
          }};
}

char* ArrayHeap::Take(std::size_t bytes) {
  const std::scoped_lock lock(mutex_);
  if (by_size_.empty() || by_size_.rbegin()->first < bytes) {
    const std::size_t more = std::max(bytes, std::min(memory::Limit(), kMostMappedAtOnce));
    void* mapped = mmap(nullptr, more, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapped == MAP_FAILED) throw std::bad_alloc();
    madvise(mapped, more, MADV_NOHUGEPAGE);  // Until a PageJoiner finds room for them.
    mappings_.emplace_back(static_cast<char*>(mapped), more);
    AddGap(mappings_.back().data(), more);
  }
  char* begin = by_size_.lower_bound(BySize(bytes, nullptr))->second;
  const std::size_t rest = RemoveGap(gaps_.find(begin)) - bytes;
  if (rest != 0) AddGap(begin + bytes, rest);
  used_bytes_ += bytes;
  return begin;
}

void ArrayHeap::Free(char* array, std::size_t bytes) {
  const std::scoped_lock lock(mutex_);
  used_bytes_ -= bytes;
  AddGap(array, bytes);
}

std::size_t ArrayHeap::RemoveGap(Gaps::iterator gap) {
  by_size_.erase(BySize(gap->second, gap->first));
  return gaps_.extract(gap).mapped();
}

void ArrayHeap::AddGap(char* begin, std::size_t bytes) {
  if (const auto next = gaps_.find(begin + bytes); next != gaps_.end()) bytes += RemoveGap(next);
  if (const auto next = gaps_.lower_bound(begin); next != gaps_.begin()) {
    if (const auto before = std::prev(next); before->first + before->second == begin) {
      begin = before->first;
      bytes += RemoveGap(before);
    }
  }
  gaps_.emplace(begin, bytes);
  by_size_.emplace(bytes, begin);
}

void ArrayHeap::ReturnFreed() {
  const std::scoped_lock lock(mutex_);
  // Only the kernel knows, since making a huge page brings its gaps back.
  std::size_t resident = 0;
  for (const std::span<char> mapping : mappings_) resident += ResidentBytesOf(mapping);
  if (resident <= used_bytes_ + (used_bytes_ / kUsedForOneWasted)) return;
  const std::size_t page = getpagesize();
  for (const auto [begin, bytes] : gaps_) {
    const std::size_t skipped = -reinterpret_cast<std::uintptr_t>(begin) % page;
    if (bytes < skipped + page) continue;
    madvise(begin + skipped, (bytes - skipped) / page * page, MADV_DONTNEED);
  }
}

}  // namespace shellcube
