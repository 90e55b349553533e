// Keeps any one analyst from filling the log disk. What each has logged today is counted across
// all the gateway's sessions, and set against the room that is left.
#pragma once

#include <atomic>
#include <cstdint>

#include "postgres/pure/shared_sync.h"

namespace shellcube::postgres {

enum class Allowance : std::uint8_t {
  kAmple,  // Long texts are logged whole.
  kTight,  // They are cut.
  kSpent,  // Nothing more is logged, and so nothing more is run.
};

// Call it in the postmaster, from which the backends inherit the counts.
void ShareLogAllowances();

// Where this session's user would stand after logging `bytes` more. The administrator's allowance
// is never spent. Requires: the user has logged in. Never raises.
Allowance AllowanceAfter(std::uint64_t bytes);
void ChargeLog(std::uint64_t bytes);

// Set while the audit log may end in part of a line, as at the start. The next writer ends it.
std::atomic<bool>& AuditLogIsTorn();
SharedSync& AuditLogSyncs();

}  // namespace shellcube::postgres
