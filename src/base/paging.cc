#include "base/paging.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <utility>

namespace shellcube {
namespace {

// The kernel cuts longer advice down to the device's read-ahead, which is this much by default.
constexpr std::uintptr_t kAdviceBytes = 128 << 10;
constexpr std::uintptr_t kOverreadBytes = 512;  // Kernels may touch this much past the end.
constexpr std::int64_t kFaultsOfPaging = 16;
constexpr int kQuietReviews = 2;

}  // namespace

void internal::StartReading(std::string_view bytes) {
  static const std::uintptr_t page = getpagesize();
  const auto begin = reinterpret_cast<std::uintptr_t>(bytes.data());
  const std::uintptr_t end = begin + bytes.size() + kOverreadBytes;
  for (std::uintptr_t at = begin / page * page; at < end; at += kAdviceBytes) {
    madvise(reinterpret_cast<void*>(at), std::min(kAdviceBytes, end - at), MADV_WILLNEED);
  }
}

void ReviewPaging() {
  static std::int64_t faults = 0;
  static int quiet_reviews = kQuietReviews;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const std::int64_t before = std::exchange(faults, usage.ru_majflt);
  quiet_reviews =
      faults - before >= kFaultsOfPaging ? 0 : std::min(quiet_reviews + 1, kQuietReviews);
  internal::is_paging = quiet_reviews < kQuietReviews;
}

}  // namespace shellcube
