// The library's source, for the instruction set of the file that includes this. All of it is local
// to that file, so that the linker can't give another file these instructions.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/xxh3.h"

namespace shellcube::xxh3 {

static Halves Hash128(const void* bytes, std::size_t size) {
  const XXH128_hash_t hash = XXH3_128bits(bytes, size);
  return {.high = hash.high64, .low = hash.low64};
}

static constexpr Functions kCompiledHere{.hash64 = XXH3_64bits, .hash128 = Hash128};

}  // namespace shellcube::xxh3
