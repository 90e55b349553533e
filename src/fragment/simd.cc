#include "fragment/simd.h"

#include <hwy/targets.h>

#include <cstdlib>
#include <mutex>
#include <string_view>

namespace shellcube::fragment {

void ChooseSimd() {
  static std::once_flag once;
  std::call_once(once, [] {
    const char* wanted = std::getenv("SHELLCUBE_SIMD");  // NOLINT(concurrency-mt-unsafe)
    // Better targets have lower bits.
    if (wanted != nullptr && std::string_view(wanted) == "avx2") hwy::DisableTargets(HWY_AVX2 - 1);
  });
}

}  // namespace shellcube::fragment
