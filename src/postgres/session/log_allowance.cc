#include "postgres/session/log_allowance.h"

#include <sys/mman.h>
#include <sys/statvfs.h>

#include <ctime>

#include "postgres/server.h"
#include "postgres/settings.h"

namespace shellcube::postgres {
namespace {

// Texts are whole while the day's bytes are under this part of the free space. On a disk of 100 GB
// that is 6 GB of statements, so in practice only a runaway client's are cut.
constexpr std::uint64_t kAmplePart = 16;
// How many of a user's bytes a session lets pass before it looks at the disk again.
constexpr std::uint64_t kLookEveryBytes = 64 << 10;
// Roles have consecutive OIDs only by chance, so a slot is found by probing. Should there ever be
// more roles than this between two starts, the last ones share a slot.
constexpr std::size_t kUsers = 1 << 14;

struct Usage {
  std::atomic<Oid> user;
  std::atomic<std::int64_t> day;
  std::atomic<std::uint64_t> bytes;
};

struct Counts {
  std::array<Usage, kUsers> usage;
  std::atomic<bool> torn = true;
  SharedSync syncs;
};
Counts* shared = nullptr;

Usage& FindUsage(Oid user) {
  for (std::size_t probe = 0; probe < kUsers; ++probe) {
    Usage& usage = shared->usage[(user + probe) % kUsers];
    if (Oid owner = InvalidOid; usage.user.compare_exchange_strong(owner, user) || owner == user) {
      return usage;
    }
  }
  return shared->usage[user % kUsers];
}

std::atomic<std::uint64_t>& BytesToday() {
  static Usage& usage = FindUsage(GetAuthenticatedUserId());
  const std::int64_t today = std::time(nullptr) / SECS_PER_DAY;
  if (usage.day != today && usage.day.exchange(today) != today) usage.bytes = 0;
  return usage.bytes;
}

// A disk that can't be measured sets no limit. Writing to it will say what is wrong.
std::uint64_t FreeBytes() {
  struct statvfs disk{};
  if (statvfs(CurrentSettings().audit_directory, &disk) != 0) return UINT64_MAX;
  return std::uint64_t{disk.f_bavail} * disk.f_frsize;
}

}  // namespace

void ShareLogAllowances() {
  void* memory =
      mmap(nullptr, sizeof(Counts), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) Raise(ERRCODE_OUT_OF_MEMORY, "cannot map the log's allowances");
  shared = new (memory) Counts();
}

Allowance AllowanceAfter(std::uint64_t bytes) {
  static std::uint64_t free_bytes = 0;
  static std::uint64_t looked_at = 0;
  const std::uint64_t used = BytesToday() + bytes;
  if (used > free_bytes / kAmplePart || used - looked_at > kLookEveryBytes) {
    free_bytes = FreeBytes();
    looked_at = used;
  }
  if (used <= free_bytes / kAmplePart) return Allowance::kAmple;
  // So in a day one user takes at most half of the room that there was.
  return used <= free_bytes || current_role_is_superuser ? Allowance::kTight : Allowance::kSpent;
}

void ChargeLog(std::uint64_t bytes) { BytesToday() += bytes; }

std::atomic<bool>& AuditLogIsTorn() { return shared->torn; }

SharedSync& AuditLogSyncs() { return shared->syncs; }

}  // namespace shellcube::postgres
