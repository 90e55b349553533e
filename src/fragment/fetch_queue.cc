#include "fragment/fetch_queue.h"

#include <algorithm>
#include <array>
#include <bit>
#include <span>

namespace shellcube::fragment {
namespace {

struct Queue {
  std::array<ChosenLines, 256> lists;
  std::size_t next = 0;
  std::size_t size = 0;
  std::size_t lines = 0;  // At most so many were queued since the last FetchRest.
  std::size_t calls = 0;
  std::size_t calls_before = 0;
  std::size_t lines_a_call = 0;
};

constinit thread_local Queue queue;

template <std::size_t kWidth>
void Fetch(const ChosenLines& lines, std::size_t words) {
  constexpr std::size_t kLineRows = 64 / kWidth;
  if (lines.masks == nullptr || kWidth == 1) {
#pragma GCC unroll 4
    for (const std::size_t number : std::span(lines.words, words)) {
      const char* word = static_cast<const char*>(lines.data) + (64 * kWidth * number);
      for (std::size_t line = 0; line < kWidth; ++line) __builtin_prefetch(word + (64 * line));
      asm("");  // The compiler would drop a loop that only prefetches.
    }
    return;
  }
  for (std::size_t i = 0; i < words; ++i) {
    const char* word = static_cast<const char*>(lines.data) + (64 * kWidth * lines.words[i]);
    for (std::size_t line = 0; line < kWidth; ++line) {
      const void* at = word + (64 * line);
      if constexpr (kWidth > 1) {
        asm("" : "+r"(at));  // Keeps the compiler from a branch, which would be mispredicted.
        at = (lines.masks[i] >> (kLineRows * line)) << (64 - kLineRows) != 0 ? at : &lines;
        asm("" : "+r"(at));
      }
      __builtin_prefetch(at);
    }
  }
}

void FetchFirst(const ChosenLines& lines, std::size_t words) {
  if (lines.width == 1) return Fetch<1>(lines, words);
  if (lines.width == 2) return Fetch<2>(lines, words);
  lines.width == 4 ? Fetch<4>(lines, words) : Fetch<8>(lines, words);
}

}  // namespace

void FetchNow(const ChosenLines& lines) { FetchFirst(lines, lines.size); }

void FetchLater(const ChosenLines& lines) {
  Queue& own = queue;
  if (own.size == own.lists.size()) return FetchNow(lines);
  own.lists[own.size++] = lines;
  own.lines += lines.width * lines.size;
  own.lines_a_call = 0;
}

void FetchSome() {
  Queue& own = queue;
  ++own.calls;
  if (own.next == own.size) return;
  if (own.lines_a_call == 0) own.lines_a_call = (own.lines / (own.calls_before + 1)) + 8;
  for (std::size_t left = own.lines_a_call; left >= 8 && own.next < own.size;) {
    ChosenLines& lines = own.lists[own.next];
    const std::size_t words = std::min(left >> std::countr_zero(lines.width), lines.size);
    FetchFirst(lines, words);
    left -= words * lines.width;
    lines.words += words;
    if (lines.masks != nullptr) lines.masks += words;
    lines.size -= words;
    own.next += lines.size == 0 ? 1 : 0;
  }
}

void FetchRest() {
  Queue& own = queue;
  for (; own.next < own.size; ++own.next) FetchNow(own.lists[own.next]);
  own.calls_before = own.calls;
  ForgetFetches();
}

void ForgetFetches() {
  Queue& own = queue;
  own.next = own.size = own.lines = own.calls = 0;
}

}  // namespace shellcube::fragment
