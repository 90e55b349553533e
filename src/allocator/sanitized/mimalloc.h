// What new_delete.cc uses of mimalloc, on top of a sanitizer's malloc. So sanitized programs keep
// the same account, and their work is refused, paused and unwound in the same places.
#pragma once

#include <malloc.h>

#include <algorithm>
#include <cstddef>
#include <cstdlib>

// NOLINTBEGIN(readability-identifier-naming, *-no-malloc)
namespace {

constexpr int mi_option_purge_delay = 0;
constexpr int mi_option_minimal_purge_size = 1;

inline void mi_option_set(int /*option*/, long /*value*/) {}

inline void* mi_umalloc_aligned(std::size_t bytes, std::size_t alignment,
                                std::size_t* block_bytes) {
  void* block = nullptr;
  if (posix_memalign(&block, std::max(alignment, sizeof block), bytes) != 0) return nullptr;
  *block_bytes = malloc_usable_size(block);
  return block;
}

inline void* mi_umalloc(std::size_t bytes, std::size_t* block_bytes) {
  return mi_umalloc_aligned(bytes, alignof(std::max_align_t), block_bytes);
}

inline void mi_ufree(void* block, std::size_t* block_bytes) {
  *block_bytes = malloc_usable_size(block);
  std::free(block);
}

}  // namespace
// NOLINTEND(readability-identifier-naming, *-no-malloc)
