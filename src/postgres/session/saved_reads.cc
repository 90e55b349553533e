#include "postgres/session/saved_reads.h"

#include "postgres/nodes.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/epochs.h"
#include "postgres/session/rights.h"
#include "postgres/session/saved_records.h"
#include "postgres/session/shared_tables.h"

extern "C" {
#include <storage/lmgr.h>
}

namespace shellcube::postgres {
namespace {

// Long enough to fill a table of some hundred MB.
constexpr std::chrono::seconds kPatience{60};

// What the cluster has.
struct Wanted {
  std::uint64_t stamp = 0;
  std::uint64_t form = 0;
  std::uint64_t withdrawn_version = 0;
};

Wanted WantedOf(const SavedRecord& record, const Snapshot& epoch) {
  static std::uint64_t serial = 0;
  static absl::flat_hash_map<std::string, Wanted> known;
  if (std::exchange(serial, epoch.saved_serial()) != serial) known.clear();
  if (const auto found = known.find(record.key); found != known.end()) return found->second;
  auto& request = NewMessage<pb::BackendRequest>(NewArena());
  request.mutable_saved_progress()->set_version(epoch.version());
  request.mutable_saved_progress()->set_token(record.token);
  request.mutable_saved_progress()->set_key(record.key);
  const pb::BackendReply& reply = *Call(request).message;
  RaiseAnyFailure(reply);
  const pb::SavedProgress& progress = reply.save().objects(0);
  return known[record.key] = {.stamp = progress.stamp(),
                              .form = progress.form(),
                              .withdrawn_version = progress.withdrawn_version()};
}

char* NameOf(const SavedRecord& record) {
  const char* key = record.was != nullptr ? record.was : record.key;
  return pnstrdup(key, strrchr(key, ' ') - key);
}

// Raises if it never will be.
bool IsCurrent(const std::optional<SavedRecord>& record, const Snapshot& epoch) {
  if (record && record->was != nullptr) {
    Raise(record->address.classId == RelationRelationId ? ERRCODE_UNDEFINED_TABLE
                                                        : ERRCODE_UNDEFINED_FUNCTION,
          psprintf("%s has been dropped or changed through another gateway", NameOf(*record)),
          "The statement uses it by way of something that only this gateway has. Make that again.");
  }
  return record &&
         (record->as_of >= epoch.saved_serial() || record->stamp == WantedOf(*record, epoch).stamp);
}

[[noreturn]] void RaiseChanged(const SavedRecord& record) {
  Raise(ERRCODE_T_R_SERIALIZATION_FAILURE,
        psprintf("%s has just been changed through another gateway, or by a withdrawal",
                 NameOf(record)),
        "Run the transaction again.");
}

// Whether anybody is waiting to have to themselves a relation that this transaction reads.
bool IsInTheWay() {
  LockData* all = GetLockStatusData();
  const bool is_in_the_way =
      std::any_of(all->locks, all->locks + all->nelements, [](const LockInstanceData& lock) {
        return lock.waitLockMode == AccessExclusiveLock &&
               LockHeldByMe(&lock.locktag, AccessShareLock, /*orstronger=*/true);
      });
  pfree(all->locks);
  pfree(all);
  return is_in_the_way;
}

// Gives its record once that is current.
SavedRecord AwaitCopy(const SavedRecord& stale, const Snapshot& epoch) {
  AwaitLocalCommits(stale.token);
  const auto deadline = Snapshot::Clock::now() + kPatience;
  for (;; PauseForGateway()) {
    const std::optional<SavedRecord> latest = FindSavedRecord(stale.address);
    if (IsCurrent(latest, epoch)) return *latest;
    // The gateway is waiting for this transaction's lock.
    if (!latest || latest->form != WantedOf(*latest, epoch).form ||
        (stale.address.classId == RelationRelationId &&
         CheckRelationOidLockedByMe(stale.address.objectId, RowShareLock, /*orstronger=*/true)) ||
        IsInTheWay())
      RaiseChanged(stale);
    if (Snapshot::Clock::now() > deadline) {
      Raise(ERRCODE_CONNECTION_FAILURE,
            psprintf("this gateway has not taken up the last change of %s", NameOf(stale)),
            "Use another gateway. This one's log says what is in its way.");
    }
  }
}

bool Align(const SavedRecord& latest, ::Snapshot snapshot, Snapshot& epoch, bool may_renew) {
  epoch.PinVersion();
  const std::optional<SavedRecord> seen = FindSavedRecord(latest.address, snapshot);
  if (IsCurrent(seen, epoch)) return false;
  const SavedRecord current = IsCurrent(latest, epoch) ? latest : AwaitCopy(latest, epoch);
  if (may_renew) return true;
  // What was committed here after the snapshot was taken came after the transaction began.
  if (current.is_copy || (seen && seen->as_of < WantedOf(*seen, epoch).withdrawn_version))
    RaiseChanged(current);
  return false;
}

// For what is read from the catalogs, and so under no snapshot.
void AlignDefinitions(Oid catalog, std::uint32_t hash, Snapshot& epoch) {
  for (const SavedRecord& record : FindSavedRecords(catalog, hash, nullptr)) {
    epoch.PinVersion();
    if (!IsCurrent(record, epoch)) AwaitCopy(record, epoch);
  }
}

Snapshot& EpochOfUtility() { return **Own<std::shared_ptr<Snapshot>>(SnapshotForNewStatement()); }

bool MayBeSaved(Oid relation) {
  if (relation < FirstNormalObjectId) return false;
  const Oid schema = get_rel_namespace(relation);
  return schema != PG_PUBLIC_NAMESPACE && !isTempNamespace(schema);
}

// The gateway's own session must never wait for the gateway. A worker has its leader's snapshot.
bool IsExempt() { return MyProcPort == nullptr || IsGatewaysOwn() || IsInParallelMode(); }

}  // namespace

bool AlignSavedObjects(const PlannedStmt& plan, ::Snapshot snapshot, Snapshot& epoch,
                       bool may_renew) {
  if (IsExempt()) return false;
  bool must_renew = false;
  for (const ListCell& cell : Cells(plan.relationOids)) {
    if (!MayBeSaved(cell.oid_value)) continue;
    AlignDefinitions(NamespaceRelationId, HashOfObject(get_rel_namespace(cell.oid_value)), epoch);
    if (const auto record =
            FindSavedRecord({.classId = RelationRelationId, .objectId = cell.oid_value}))
      must_renew |= Align(*record, snapshot, epoch, may_renew);
  }
  for (const auto* item : Each<PlanInvalItem>(plan.invalItems)) {
    if (item->cacheId == PROCOID) AlignDefinitions(ProcedureRelationId, item->hashValue, epoch);
  }
  return must_renew;
}

void CheckSavedTable(Oid relation) {
  if (IsExempt() || !MayBeSaved(relation)) return;
  const auto record = FindSavedRecord({.classId = RelationRelationId, .objectId = relation});
  if (record) Align(*record, GetActiveSnapshot(), EpochOfUtility(), /*may_renew=*/false);
}

void CheckSavedProcedure(Oid procedure) {
  // The procedure may commit and go on for long, so it must not keep this version.
  if (IsExempt()) return;
  MemoryContext memory =
      AllocSetContextCreate(CurrentMemoryContext, "shellcube call", ALLOCSET_SMALL_SIZES);
  InContext(memory, [&] {
    AlignDefinitions(ProcedureRelationId, HashOfObject(procedure), *Own<Snapshot>());
    return true;
  });
  MemoryContextDelete(memory);
}

}  // namespace shellcube::postgres
