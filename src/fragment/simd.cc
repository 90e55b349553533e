#include "fragment/simd.h"

#include <hwy/targets.h>

#include <cstdlib>
#include <mutex>
#include <string_view>

#include "base/xxh3.h"

namespace shellcube::fragment {

void ChooseSimd() {
  static std::once_flag once;
  std::call_once(once, [] {
    const char* wanted = std::getenv("SHELLCUBE_SIMD");  // NOLINT(concurrency-mt-unsafe)
    if (wanted == nullptr || std::string_view(wanted) != "avx2") return;
    hwy::DisableTargets(HWY_AVX2 - 1);  // Better targets have lower bits.
    xxh3::AvoidAvx512();
  });
}

}  // namespace shellcube::fragment
