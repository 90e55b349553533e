// XXH3, compiled for each instruction set. All give the same hashes.
#pragma once

#include <cstddef>
#include <cstdint>

namespace shellcube::xxh3 {

struct Halves {
  std::uint64_t high;
  std::uint64_t low;
};

struct Functions {
  std::uint64_t (*hash64)(const void* bytes, std::size_t size);
  Halves (*hash128)(const void* bytes, std::size_t size);
};

// Requires: an x86-64 processor has the instructions. On any other they are the baseline's.
extern const Functions kAvx2;
extern const Functions kAvx512;

// The quickest that the processor has. Thread-safety: any thread.
const Functions& Best();
void AvoidAvx512();

}  // namespace shellcube::xxh3
