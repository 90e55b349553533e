#include "base/xxh3.h"

#include <atomic>

#include "base/xxh3-inl.h"

namespace shellcube::xxh3 {
namespace {

constinit std::atomic<bool> may_use_avx512 = true;

}  // namespace

const Functions& Best() {
#ifdef __x86_64__
  if (may_use_avx512 && __builtin_cpu_supports("avx512f")) return kAvx512;
  if (__builtin_cpu_supports("avx2")) return kAvx2;
#endif
  return kCompiledHere;
}

void AvoidAvx512() { may_use_avx512 = false; }

}  // namespace shellcube::xxh3
