#include "query/scan/scratch.h"

#include <array>
#include <memory>
#include <vector>

#include "base/error.h"
#include "base/work.h"

namespace shellcube::query::scan {
namespace {

constexpr std::size_t kChunkBytes = 1 << 20;
constexpr std::size_t kChunksKept = 4;  // Only hundreds of keys or grouping sets need more.
constexpr std::size_t kLineBytes = 64;

struct alignas(kLineBytes) Chunk {
  std::array<std::byte, kChunkBytes> bytes;
};

struct Stack {
  std::vector<std::unique_ptr<Chunk>> chunks;
  std::size_t chunk = 0;
  std::size_t used = 0;
};

Stack& ThreadStack() {
  thread_local Stack stack;
  return stack;
}

}  // namespace

ScratchFrame::ScratchFrame() : chunk_(ThreadStack().chunk), used_(ThreadStack().used) {}

ScratchFrame::~ScratchFrame() {
  ThreadStack().chunk = chunk_;
  ThreadStack().used = used_;
  if (chunk_ == 0 && used_ == 0 && ThreadStack().chunks.size() > kChunksKept) {
    ThreadStack().chunks.resize(kChunksKept);
  }
}

void* TakeBytes(std::size_t bytes) {
  SC_CHECK(bytes <= kChunkBytes);
  Stack& stack = ThreadStack();
  if (stack.used + bytes > kChunkBytes) {
    ++stack.chunk;
    stack.used = 0;
  }
  if (stack.chunk == stack.chunks.size()) {
    Checkpoint(sizeof(Chunk));
    stack.chunks.push_back(std::make_unique_for_overwrite<Chunk>());
  }
  void* taken = &stack.chunks[stack.chunk]->bytes[stack.used];
  stack.used += (bytes + kLineBytes - 1) / kLineBytes * kLineBytes;
  return taken;
}

}  // namespace shellcube::query::scan
