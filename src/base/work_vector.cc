#include "base/work_vector.h"

#include "base/memory_account.h"
#include "base/work.h"

namespace shellcube {

void* AllocateOrStop(std::size_t bytes) {
  if (bytes < memory::least_drawn_bytes || Work::Current() == nullptr) return ::operator new(bytes);
  if (Status drawn = memory::TryDraw(bytes); !drawn) throw Work::Stopped(std::move(drawn).error());
  // This form of `new` draws nothing, and counts the whole block.
  memory::unsettled -= bytes;
  void* block = ::operator new(bytes, std::nothrow);
  memory::Count(0);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

}  // namespace shellcube
