#include "fragment/fetch_queue.h"

#include <algorithm>

namespace shellcube::fragment {
namespace {

// More would not stay in the second-level cache until they are used.
constexpr std::size_t kQueuedLines = 3072;

constinit thread_local std::array<const char*, kQueuedLines + Trickle::kMostLines> room{};

template <std::size_t kWidth>
const char** ListAs(const ChosenLines lines, std::size_t most, const char** __restrict out) {
  constexpr std::size_t kLineRows = 64 / kWidth;
  const std::size_t words = std::min(lines.size, most / kWidth);
  const auto at = [&](std::size_t i, std::size_t line) {
    return static_cast<const char*>(lines.data) + (64 * kWidth * lines.words[i]) + (64 * line);
  };
  if (lines.masks == nullptr || kWidth == 1) {
    for (std::size_t i = 0; i < words; ++i) {
      for (std::size_t line = 0; line < kWidth; ++line) *out++ = at(i, line);
    }
    return out;
  }
  for (std::size_t i = 0; i < words; ++i) {
    for (std::size_t line = 0; line < kWidth; ++line) {
      *out = at(i, line);
      const Word rows = (lines.masks[i] >> (kLineRows * line)) & (~Word{0} >> (64 - kLineRows));
      std::size_t is_wanted = rows != 0 ? 1 : 0;
      asm("" : "+r"(is_wanted));  // Keeps the compiler from a branch, which would be mispredicted.
      out += is_wanted;
    }
  }
  return out;
}

// Returns where the list ends.
const char** List(const ChosenLines& lines, std::size_t most, const char** out) {
  if (lines.width == 1) return ListAs<1>(lines, most, out);
  if (lines.width == 2) return ListAs<2>(lines, most, out);
  return lines.width == 4 ? ListAs<4>(lines, most, out) : ListAs<8>(lines, most, out);
}

}  // namespace

void FetchNow(const ChosenLines& lines) {
  std::array<const char*, 128> first;  // NOLINT(*-member-init)
  const char** end = List(lines, first.size(), first.data());
  for (const char** line = first.data(); line != std::min(end, &first[24]); ++line) {
    __builtin_prefetch(*line);
    asm("");  // The compiler would drop a loop that only prefetches.
  }
}

void FetchLater(const ChosenLines& lines) {
  auto& [next, end] = Trickle::queued;
  if (next >= end) ForgetFetches();
  end = List(lines, &room[kQueuedLines] - end, end);
}

void ForgetFetches() { Trickle::queued = {.next = room.data(), .end = room.data()}; }

}  // namespace shellcube::fragment
