#include "base/checked_copy.h"

#include <algorithm>

#include "base/paging.h"
#include "base/work_vector.h"

namespace shellcube {
namespace {

constexpr std::size_t kLineBytes = 64;

}  // namespace

std::size_t CheckedCopy::BytesFor(std::size_t stored) { return kLineBytes + stored + kSpareBytes; }

std::shared_ptr<const char> CheckedCopy::Make(std::string_view stored, IsSound is_sound) {
  WillRead(stored);
  std::size_t room = BytesFor(stored.size());
  const auto block = MakeWorkArray<char>(room);
  void* start = block.get();
  auto* copy = static_cast<char*>(std::align(kLineBytes, stored.size(), start, room));
  std::fill_n(std::ranges::copy(stored, copy).out, kSpareBytes, 0);
  if (!is_sound({copy, stored.size()})) return nullptr;
  return {block, copy};
}

double CopyingNs(std::size_t bytes) {
  constexpr double kFixedNs = 500;
  constexpr double kNsAByte = 0.15;    // From the page cache.
  constexpr double kPagingFactor = 4;  // Some then come from a disk, at 5 ns a byte or more.
  return (IsPaging() ? kPagingFactor : 1) * (kFixedNs + (kNsAByte * static_cast<double>(bytes)));
}

std::shared_ptr<const char> CheckedCopy::Get(std::string_view stored, IsSound is_sound) {
  return *slot_.GetOrMake(BytesFor(stored.size()), CopyingNs(stored.size()),
                          [&] { return Make(stored, is_sound); });
}

}  // namespace shellcube
