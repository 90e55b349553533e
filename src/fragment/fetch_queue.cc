#include "fragment/fetch_queue.h"

#include <algorithm>
#include <array>
#include <cstdint>

namespace shellcube::fragment {
namespace {

constexpr std::uintptr_t kLineBytes = 64;

struct Lines {
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
};

struct Queue {
  std::array<Lines, 256> stretches;
  std::size_t next = 0;
  std::size_t size = 0;
  std::size_t lines = 0;  // Queued since the last FetchRest.
  std::size_t calls = 0;
  std::size_t calls_before = 0;
  std::size_t lines_a_call = 0;
};

constinit thread_local Queue queue;

Lines LinesOf(const void* begin, std::size_t bytes) {
  const auto at = reinterpret_cast<std::uintptr_t>(begin);
  return {.begin = at / kLineBytes * kLineBytes,
          .end = (at + bytes + kLineBytes - 1) / kLineBytes * kLineBytes};
}

void Fetch(Lines lines) {
  for (std::uintptr_t at = lines.begin; at < lines.end; at += kLineBytes) {
    __builtin_prefetch(reinterpret_cast<const void*>(at));  // NOLINT(*-no-int-to-ptr)
  }
}

}  // namespace

void FetchNow(const void* begin, std::size_t bytes) { Fetch(LinesOf(begin, bytes)); }

void FetchLater(const void* begin, std::size_t bytes) {
  const Lines lines = LinesOf(begin, bytes);
  if (queue.size == queue.stretches.size()) return Fetch(lines);
  queue.stretches[queue.size++] = lines;
  queue.lines += (lines.end - lines.begin) / kLineBytes;
  queue.lines_a_call = 0;
}

void FetchSome() {
  ++queue.calls;
  if (queue.lines_a_call == 0) queue.lines_a_call = queue.lines / (queue.calls_before + 1) + 1;
  std::size_t bytes = kLineBytes * queue.lines_a_call;
  while (bytes > 0 && queue.next < queue.size) {
    Lines& lines = queue.stretches[queue.next];
    const std::size_t some = std::min(bytes, lines.end - lines.begin);
    Fetch({.begin = lines.begin, .end = lines.begin + some});
    bytes -= some;
    lines.begin += some;
    queue.next += lines.begin == lines.end ? 1 : 0;
  }
}

void FetchRest() {
  for (; queue.next < queue.size; ++queue.next) Fetch(queue.stretches[queue.next]);
  queue.next = queue.size = queue.lines = 0;
  queue.calls_before = queue.calls;
  queue.calls = 0;
}

}  // namespace shellcube::fragment
