#pragma once

namespace shellcube::gateway {

// One analyst may hold one of this many parts of PostgreSQL's table of locks. When that table is
// full, nobody can log in.
inline constexpr int kLockShares = 2;

}  // namespace shellcube::gateway
