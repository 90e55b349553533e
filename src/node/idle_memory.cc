#include "node/idle_memory.h"

#include <mimalloc.h>

#include <utility>

// Tests, and builds with a sanitizer, don't have this allocator.
#pragma weak mi_collect
#pragma weak mi_option_set

namespace shellcube::node {
namespace {

constexpr std::clock_t kIdleCpuTime = CLOCKS_PER_SEC / 20;

// By default only whole huge pages go back, and after a load a few live blocks hold on to dozens.
constexpr int kSmallestReturnKib = 64;

}  // namespace

IdleMemory::IdleMemory() {
  if (mi_option_set != nullptr) mi_option_set(mi_option_minimal_purge_size, kSmallestReturnKib);
}

void IdleMemory::Return() {
  const std::clock_t before = std::exchange(cpu_time_, std::clock());
  if (mi_collect != nullptr && cpu_time_ - before < kIdleCpuTime) mi_collect(true);
}

}  // namespace shellcube::node
