// Whatever changes a table holds a lock on it until its transaction ends, be it a statement, a
// trigger, a cascade or the routing of a row to a partition. So just before it commits, each
// transaction enters itself as a writer of the tables that it has so locked. A snapshot that sees
// all of a table's entered writers sees nothing else, and their count is its version.
#include "postgres/supply/table_versions.h"

#include "base/random_id.h"

extern "C" {
#include <access/twophase.h>
#include <storage/bufmgr.h>
#include <storage/ipc.h>
#include <storage/lmgr.h>
#include <storage/shmem.h>
#include <storage/spin.h>
}

namespace shellcube::postgres {
namespace {

// Tables that share one are only read again needlessly. 300 analysts write to a few each.
constexpr std::size_t kBuckets = 1 << 14;
// A writer is pushed out by the next, and from then on only a snapshot that is newer than all its
// contemporaries is sure to see it. With a few, a long transaction seldom keeps others from that.
constexpr std::size_t kRecentWriters = 4;

constexpr LOCKMASK kWritingLocks =
    LOCKBIT_ON(RowExclusiveLock) | LOCKBIT_ON(ExclusiveLock) | LOCKBIT_ON(AccessExclusiveLock);

// Transactions are by their 64-bit ids.
struct Writers {
  std::uint64_t count = 0;
  std::array<std::uint64_t, kRecentWriters> recent{};
  std::uint64_t highest_earlier = 0;
};

struct Board {
  std::uint64_t incarnation = RandomId();  // The counts start again with the server.
  slock_t lock{};
  std::array<Writers, kBuckets> buckets;
};

Board* board = nullptr;
std::uint64_t rollbacks = 0;  // Of this backend's subtransactions.

Writers& BucketOf(Oid table) { return board->buckets[table % kBuckets]; }

void EnterAsWriter(XactEvent event, void* /*argument*/) {
  const FullTransactionId own = GetTopFullTransactionIdIfAny();
  if (event != XACT_EVENT_PRE_COMMIT || !FullTransactionIdIsValid(own)) return;
  const LockData& all = *GetLockStatusData();
  for (const LockInstanceData& held : std::span(all.locks, all.nelements)) {
    if (held.pid != MyProcPid || held.locktag.locktag_type != LOCKTAG_RELATION ||
        (held.holdMask & kWritingLocks) == 0) {
      continue;
    }
    Writers& writers = BucketOf(held.locktag.locktag_field2);
    SpinLockAcquire(&board->lock);
    std::uint64_t& oldest = writers.recent[writers.count++ % kRecentWriters];
    writers.highest_earlier = std::max(writers.highest_earlier, std::exchange(oldest, own.value));
    SpinLockRelease(&board->lock);
  }
}

void CountRollback(SubXactEvent event, SubTransactionId /*own*/, SubTransactionId /*parent*/,
                   void* /*argument*/) {
  if (event == SUBXACT_EVENT_ABORT_SUB) ++rollbacks;
}

bool SeesAll(::Snapshot snapshot, const Writers& writers) {
  const std::uint64_t first_running =
      FullTransactionIdFromAllowableAt(ReadNextFullTransactionId(), snapshot->xmin).value;
  return writers.highest_earlier < first_running &&
         std::ranges::all_of(
             writers.recent,
             [&](std::uint64_t writer) {
               return writer < first_running ||
                      !XidInMVCCSnapshot(static_cast<TransactionId>(writer), snapshot);
             });
}

shmem_request_hook_type next_request = nullptr;
shmem_startup_hook_type next_startup = nullptr;

void RequestBoard() {
  if (next_request != nullptr) next_request();
  RequestAddinShmemSpace(sizeof(Board));
}

void StartBoard() {
  if (next_startup != nullptr) next_startup();
  bool found = false;
  board = static_cast<Board*>(ShmemInitStruct("shellcube writers", sizeof(Board), &found));
  if (found) return;
  new (board) Board();
  SpinLockInit(&board->lock);
}

}  // namespace

void InstallTableVersions() {
  next_request = std::exchange(shmem_request_hook, RequestBoard);
  next_startup = std::exchange(shmem_startup_hook, StartBoard);
  RegisterXactCallback(EnterAsWriter, nullptr);
  RegisterSubXactCallback(CountRollback, nullptr);
}

const char* VersionOfTable(Oid table) {
  const char kind = get_rel_relkind(table);
  // Catalogs are unlocked before the commit, and a prepared transaction is never entered. A
  // serializable one must read, so that its conflicts are found.
  if (table < FirstNormalObjectId || max_prepared_xacts > 0 || IsolationIsSerializable() ||
      (kind != RELKIND_RELATION && kind != RELKIND_MATVIEW && kind != RELKIND_PARTITIONED_TABLE)) {
    return nullptr;
  }
  SpinLockAcquire(&board->lock);
  const Writers writers = BucketOf(table);
  SpinLockRelease(&board->lock);
  ::Snapshot snapshot = GetActiveSnapshot();
  if (!SeesAll(snapshot, writers)) return nullptr;
  const char* committed = psprintf(UINT64_FORMAT "/%u/%u/" UINT64_FORMAT, board->incarnation,
                                   MyDatabaseId, table, writers.count);
  const FullTransactionId own = GetTopFullTransactionIdIfAny();
  if (!FullTransactionIdIsValid(own) ||
      !CheckRelationOidLockedByMe(table, RowExclusiveLock, /*orstronger=*/true)) {
    return committed;
  }
  // TRUNCATE and ALTER TABLE show in an older snapshot too, so both commands count. A file that
  // this subtransaction made is truncated in place, which uses up no command and shows only in its
  // size.
  Relation relation = table_open(table, NoLock);
  const BlockNumber pages = RELKIND_HAS_STORAGE(kind) ? RelationGetNumberOfBlocks(relation) : 0;
  table_close(relation, NoLock);
  return psprintf("%s/" UINT64_FORMAT "/%u/%u/" UINT64_FORMAT "/%u", committed, own.value,
                  snapshot->curcid, GetCurrentCommandId(false), rollbacks, pages);
}

}  // namespace shellcube::postgres
