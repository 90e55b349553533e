// With this file in a program, mimalloc serves every `new`, in the shared libraries too, and each
// is entered in the process's account of memory. It throws only if the system has no memory.
#include <mimalloc.h>

#include <cstdint>
#include <cstdlib>
#include <new>

#include "base/memory_account.h"

namespace {

namespace memory = shellcube::memory;

// Memory that is given back to the kernel between two queries costs the second its page faults.
// MIMALLOC_PURGE_DELAY overrides this.
[[gnu::constructor]] void KeepFreedMemory() {
  constexpr int kDelayMs = 30'000;
  if (std::getenv("MIMALLOC_PURGE_DELAY") == nullptr)
    mi_option_set(mi_option_purge_delay, kDelayMs);
  // By default only whole huge pages go back, and a few live blocks hold on to dozens.
  constexpr int kSmallestReturnKib = 64;
  mi_option_set(mi_option_minimal_purge_size, kSmallestReturnKib);
}

void* Take(std::size_t bytes, std::size_t* block_bytes) { return mi_umalloc(bytes, block_bytes); }

void* Take(std::size_t bytes, std::size_t* block_bytes, std::align_val_t alignment) {
  return mi_umalloc_aligned(bytes, static_cast<std::size_t>(alignment), block_bytes);
}

// The account has `drawn_bytes` of it already.
void* TryAllocate(std::size_t bytes, std::size_t drawn_bytes, auto... alignment) noexcept {
  std::size_t block_bytes = 0;
  void* block = Take(bytes, &block_bytes, alignment...);
  memory::Count(static_cast<std::int64_t>(block_bytes - drawn_bytes));
  return block;
}

void* Allocate(std::size_t bytes, auto... alignment) {
  std::size_t drawn_bytes = 0;
  if (bytes >= memory::least_drawn_bytes) [[unlikely]] {
    memory::Draw(bytes);
    drawn_bytes = bytes;
  }
  void* block = TryAllocate(bytes, drawn_bytes, alignment...);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void Free(void* block) noexcept {
  std::size_t block_bytes = 0;
  mi_ufree(block, &block_bytes);
  memory::Count(-static_cast<std::int64_t>(block_bytes));
}

using Alignment = std::align_val_t;
using NoThrow = const std::nothrow_t&;

}  // namespace

// NOLINTBEGIN(readability-named-parameter, readability-inconsistent-declaration-parameter-name)
void* operator new(std::size_t n) { return Allocate(n); }
void* operator new[](std::size_t n) { return Allocate(n); }
void* operator new(std::size_t n, Alignment a) { return Allocate(n, a); }
void* operator new[](std::size_t n, Alignment a) { return Allocate(n, a); }
void* operator new(std::size_t n, NoThrow) noexcept { return TryAllocate(n, 0); }
void* operator new[](std::size_t n, NoThrow) noexcept { return TryAllocate(n, 0); }
void* operator new(std::size_t n, Alignment a, NoThrow) noexcept { return TryAllocate(n, 0, a); }
void* operator new[](std::size_t n, Alignment a, NoThrow) noexcept { return TryAllocate(n, 0, a); }

void operator delete(void* p) noexcept { Free(p); }
void operator delete[](void* p) noexcept { Free(p); }
void operator delete(void* p, std::size_t) noexcept { Free(p); }
void operator delete[](void* p, std::size_t) noexcept { Free(p); }
void operator delete(void* p, Alignment) noexcept { Free(p); }
void operator delete[](void* p, Alignment) noexcept { Free(p); }
void operator delete(void* p, std::size_t, Alignment) noexcept { Free(p); }
void operator delete[](void* p, std::size_t, Alignment) noexcept { Free(p); }
void operator delete(void* p, NoThrow) noexcept { Free(p); }
void operator delete[](void* p, NoThrow) noexcept { Free(p); }
void operator delete(void* p, Alignment, NoThrow) noexcept { Free(p); }
void operator delete[](void* p, Alignment, NoThrow) noexcept { Free(p); }
// NOLINTEND(readability-named-parameter, readability-inconsistent-declaration-parameter-name)
