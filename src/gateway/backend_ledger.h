// What a gateway and its PostgreSQL backends tell each other of memory, in a file that all map. It
// is all inline, so the extension needn't link the coordinator.
#pragma once

#include <semaphore.h>

#include <atomic>
#include <cstdint>
#include <string_view>

namespace shellcube::gateway {

// Beside the coordinator's socket.
inline constexpr std::string_view kBackendLedgerFile = "backends.memory";

struct BackendLedger {
  // By all backends. One that raises it past `granted` waits for that to follow.
  std::atomic<std::uint64_t> drawn_bytes;
  // What the gateway has entered in its own account for them.
  std::atomic<std::uint64_t> granted_bytes;
  sem_t changed;  // Backends post it.
};

}  // namespace shellcube::gateway
