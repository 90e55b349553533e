// The packaged mimalloc replaces nothing by itself. With this file in a program, it serves every
// `new`, in the shared libraries too.
#include <mimalloc-new-delete.h>

#include <cstdlib>

namespace {

// Memory that is given back to the kernel between two queries costs the second its page faults.
// MIMALLOC_PURGE_DELAY overrides this.
[[gnu::constructor]] void KeepFreedMemory() {
  constexpr int kDelayMs = 30'000;
  if (std::getenv("MIMALLOC_PURGE_DELAY") == nullptr)
    mi_option_set(mi_option_purge_delay, kDelayMs);
}

}  // namespace
