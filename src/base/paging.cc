#include "base/paging.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <mutex>

namespace shellcube {
namespace {

// The kernel cuts longer advice down to the device's read-ahead, which is this much by default.
constexpr std::uintptr_t kAdviceBytes = 128 << 10;
constexpr std::uintptr_t kOverreadBytes = 512;  // Kernels may touch this much past the end.

struct SparseMappings {
  std::mutex mutex;
  std::map<const SparselyRead*, std::string_view> views;
};

SparseMappings& Sparse() {
  static auto* mappings = new SparseMappings;  // Threads may outlive static objects.
  return *mappings;
}

void AdviseFaults(std::string_view mapping) {
  madvise(const_cast<char*>(mapping.data()), mapping.size(),
          IsPaging() ? MADV_RANDOM : MADV_NORMAL);
}

}  // namespace

void internal::StartReading(std::string_view bytes) {
  if (bytes.empty()) return;
  static const std::uintptr_t page = getpagesize();
  const auto begin = reinterpret_cast<std::uintptr_t>(bytes.data());
  const std::uintptr_t end = begin + bytes.size() + kOverreadBytes;
  for (std::uintptr_t at = begin / page * page; at < end; at += kAdviceBytes) {
    madvise(reinterpret_cast<void*>(at), std::min(kAdviceBytes, end - at), MADV_WILLNEED);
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
