// The memory that backends hold for requests: tables of members' values, lists and answers. It is
// drawn on their gateway's account. PostgreSQL's own sorts and joins keep to work_mem instead.
#pragma once

#include <cstddef>

namespace shellcube::postgres {

// Smaller allocations are too few to matter, or are drawn in sums.
inline constexpr std::size_t kSizeableBytes = 32 << 10;

// Maps the ledger that backends share with the gateway, whenever the server starts or recovers.
void InstallMemoryHook();

// Call it before allocating that much. The bytes are held until the current memory context is
// reset. It may wait for other backends to free some, and raises if they can never fit or don't
// come.
void DrawMemory(std::size_t bytes);

}  // namespace shellcube::postgres
