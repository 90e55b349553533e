#include "postgres/session/one_version.h"

#include "base/test_point.h"
#include "postgres/nodes.h"
#include "postgres/session/derived_conflicts.h"
#include "postgres/session/derived_names.h"
#include "postgres/session/epochs.h"
#include "postgres/session/rights.h"
#include "postgres/session/saved_reads.h"
#include "postgres/session/shared_tables.h"

extern "C" {
#include <catalog/pg_inherits.h>
#include <utils/inval.h>
}

namespace shellcube::postgres {
namespace {

// Each try is likely to succeed, unless the cluster has gone back and the copies are yet to follow.
constexpr std::chrono::seconds kPatience{60};
// Two seconds, for tables that may never be read. A copy of a small change takes a fraction of it.
constexpr int kPausesForSchemas = 400;

struct Table {
  SavedRecord known;
  std::optional<SavedRecord> seen;  // By the statement's snapshot.
};

// What a plan uses of analysts' schemas.
struct Uses {
  Vector<SavedRecord> definitions;  // These are read from the catalogs, and so under no snapshot.
  Vector<Table> tables;
  Vector<Oid> derived;
  bool has_unsaved = false;  // A table that stays on this gateway, and so has no version.

  [[nodiscard]] bool empty() const {
    return definitions.empty() && tables.empty() && derived.empty();
  }
};

bool MayBeSaved(Oid relation) {
  if (relation < FirstNormalObjectId) return false;
  const Oid schema = get_rel_namespace(relation);
  return schema != PG_PUBLIC_NAMESPACE && !isTempNamespace(schema);
}

// The gateway's own session must never wait for the gateway. A worker has its leader's snapshot.
bool IsExempt() { return MyProcPort == nullptr || IsGatewaysOwn() || IsInParallelMode(); }

void AddDefinitions(Oid catalog, std::uint32_t hash, Uses& uses) {
  std::ranges::copy(FindSavedRecords(catalog, hash, nullptr), std::back_inserter(uses.definitions));
}

void AddTable(Oid relation, Uses& uses) {
  if (const auto record = FindSavedRecord({.classId = RelationRelationId, .objectId = relation})) {
    uses.tables.push_back({.known = *record});
  } else {
    uses.has_unsaved |= get_rel_relkind(relation) == RELKIND_RELATION && !IsShared(relation);
  }
}

Uses UsesOf(const PlannedStmt& plan) {
  Uses uses;
  for (const ListCell& cell : Cells(plan.relationOids)) {
    if (!MayBeSaved(cell.oid_value)) continue;
    AddDefinitions(NamespaceRelationId, HashOfObject(get_rel_namespace(cell.oid_value)), uses);
    AddTable(cell.oid_value, uses);
  }
  for (const auto* read : Each<RTEPermissionInfo>(plan.permInfos)) {
    if ((read->requiredPerms & ACL_INSERT) == 0 && MayBeSaved(read->relid) &&
        IsDerived(read->relid))
      uses.derived.push_back(read->relid);
  }
  for (const auto* item : Each<PlanInvalItem>(plan.invalItems)) {
    if (item->cacheId == PROCOID) AddDefinitions(ProcedureRelationId, item->hashValue, uses);
  }
  return uses;
}

// Null if the version has no such table, which its scan will say.
const pb::PinnedTable* Pinned(Oid derived, const Snapshot& epoch) {
  const FactTable* table = FindTable(epoch.tables(), derived);
  return table != nullptr ? &table->description() : nullptr;
}

// The plan has only the children that the table had before.
void Await(Table& table, const Snapshot& epoch) {
  const Oid relation = table.known.address.objectId;
  const List* planned = find_all_inheritors(relation, NoLock, nullptr);
  table.known = AwaitCopy(table.known, epoch);
  AcceptInvalidationMessages();
  if (table.known.is_copy && !equal(planned, find_all_inheritors(relation, NoLock, nullptr)))
    RaiseTableChanged(get_rel_name(relation));
}

void CheckAreWhole(const Vector<Table>& tables, ::Snapshot snapshot) {
  Vector<const char*> keys;
  for (const Table& table : tables) keys.push_back(table.known.key);
  const auto missing = FindMissingChild(keys, snapshot);
  if (!missing) return;
  const auto name = [](const char* key) { return pnstrdup(key, strrchr(key, ' ') - key); };
  Raise(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
        psprintf("on this gateway, %s lacks the rows of %s", name(missing->second),
                 name(missing->first)),
        "The view shellcube.unmade says why. Mend that, or use another gateway.");
}

// Waits for the copies that are behind, so that a new snapshot would have them.
Standing Look(Uses& uses, ::Snapshot snapshot, Snapshot& epoch) {
  epoch.PinVersion();
  for (const SavedRecord& definition : uses.definitions) AwaitCopy(definition, epoch);
  Standing all = Standing::kExact;
  for (Table& table : uses.tables) {
    table.seen = FindSavedRecord(table.known.address, snapshot);
    const Standing standing = StandingOf(table.seen, epoch);
    if (standing == Standing::kBehind) Await(table, epoch);
    all = std::max(all, standing);
  }
  CheckAreWhole(uses.tables, snapshot);
  for (const Oid derived : uses.derived) {
    const pb::PinnedTable* table = Pinned(derived, epoch);
    if (table != nullptr && table->rows_since() > epoch.cluster_version())
      all = std::max(all, Standing::kAhead);
  }
  return all;
}

// What else will be read under the snapshot isn't known, but it is likely to be in these schemas.
Standing LookAround(const Uses& uses, ::Snapshot snapshot, const Snapshot& epoch, int& pauses) {
  Standing all = Standing::kExact;
  const auto add = [&](const char* token) {
    if (all != Standing::kBehind)
      all = std::max(all, StandingOfSchema(token, snapshot, epoch, pauses));
  };
  for (const SavedRecord& definition : uses.definitions) add(definition.token);
  for (const Table& table : uses.tables) add(table.known.token);
  for (const Oid derived : uses.derived) {
    if (const pb::PinnedTable* table = Pinned(derived, epoch))
      add(table->derived().owner().c_str());
  }
  return all;
}

// The newest version that a statement within that of `epoch` has needed, or null.
Snapshot* Later(Snapshot& epoch) {
  std::shared_ptr<Snapshot>& later = epoch.readings().later;
  if (!later) return nullptr;
  while (later->readings().later) later = std::shared_ptr(later->readings().later);
  later = Snapshot::WithPresentDrafts(later);
  later->PinVersion();
  return later.get();
}

Snapshot& NewLater(Snapshot& epoch) {
  Snapshot& later = *(epoch.readings().later = std::make_shared<Snapshot>());
  later.serial_at_start = epoch.serial_at_start;
  later.PinVersion();
  return later;
}

// Takes newer snapshots and versions until they agree, and says whether it took a snapshot.
bool Settle(Uses& uses, QueryDesc& query, Snapshot& epoch) {
  const bool has_own_version = !epoch.is_pinned();
  const bool reads_more = IsolationUsesXactSnapshot() || CallsReader(*query.plannedstmt);
  const auto began = Snapshot::Clock::now();
  int pauses = kPausesForSchemas;
  Snapshot* version = Later(epoch);
  if (version == nullptr) version = &epoch;
  bool is_renewed = false;
  const auto renew = [&] {
    HoldPoint("read.before_new_snapshot");
    RenewSnapshot(query);
    is_renewed = true;
  };
  const auto pin_anew = [&] {
    has_own_version ? epoch.PinAnew() : void(version = &NewLater(epoch));
  };
  const bool takes_both = uses.has_unsaved && !uses.derived.empty();
  for (;;) {
    if (takes_both) WithoutCommitsOf(uses.derived, [&] { renew(), pin_anew(); });
    Standing standing = Look(uses, query.snapshot, *version);
    if (standing == Standing::kExact && reads_more)
      standing = LookAround(uses, query.snapshot, *version, pauses);
    if (standing == Standing::kExact) return is_renewed;
    if (standing == Standing::kBehind && !takes_both) {
      renew();
      continue;
    }
    if (Snapshot::Clock::now() > began + kPatience) {
      Raise(ERRCODE_T_R_SERIALIZATION_FAILURE, "the statement's tables keep changing",
            "Run it again.");
    }
    const std::uint64_t before = version->cluster_version();
    pin_anew();
    if (version->cluster_version() == before) PauseForGateway();
  }
}

void Narrow(Versions& versions, std::uint64_t first, std::uint64_t last) {
  versions = {.first = std::max(versions.first, first), .last = std::min(versions.last, last)};
}

void AddOrdinary(const Table& table, const Snapshot& epoch, const Snapshot* later,
                 VersionsRead& read) {
  const Standing standing = StandingOf(table.seen, epoch);
  std::uint64_t first = table.seen ? table.seen->as_of : 0;
  std::uint64_t last = epoch.cluster_version();
  if (standing == Standing::kExact) first = std::min(first, last);
  if (standing == Standing::kAhead) last = first;
  if (standing == Standing::kBehind) {
    last = LastVersionOf(table.seen, table.known, epoch);
  } else if (later != nullptr && StandingOf(table.seen, *later) == Standing::kExact) {
    last = std::max(last, later->cluster_version());
  }
  // A view is read as it is now, whatever the snapshot.
  if (get_rel_relkind(table.known.address.objectId) == RELKIND_VIEW) return;
  Narrow(
      table.seen && table.seen->is_copy && standing != Standing::kBehind ? read.others : read.local,
      first, last);
}

void AddDerived(Oid relation, const Snapshot& epoch, const Snapshot* later, VersionsRead& read) {
  const pb::PinnedTable* table = Pinned(relation, epoch);
  if (table == nullptr) return;
  const pb::PinnedTable* same = later != nullptr ? Pinned(relation, *later) : nullptr;
  const Snapshot& last =
      same != nullptr && same->rows_since() == table->rows_since() ? *later : epoch;
  Narrow(read.others, table->rows_since(), std::max(table->rows_since(), last.cluster_version()));
}

// PostgreSQL itself keeps in step the tables that were changed here. Requires: Look.
void NoteVersions(const Uses& uses, ::Snapshot snapshot, Snapshot& epoch) {
  const Snapshot* later = Later(epoch);
  // Two snapshots that agree in these see the same.
  VersionsRead& known = epoch.readings().by_snapshot[{snapshot->xmax, snapshot->xcnt}];
  VersionsRead read = known;
  for (const Table& table : uses.tables) AddOrdinary(table, epoch, later, read);
  for (const Oid derived : uses.derived) AddDerived(derived, epoch, later, read);
  if (read.others.first > std::min(read.others.last, read.local.last) ||
      read.local.first > read.others.last) {
    Raise(ERRCODE_T_R_SERIALIZATION_FAILURE,
          "another transaction has changed some of these tables since this one began to read",
          "Run it again.");
  }
  known = read;
}

}  // namespace

bool AlignSavedObjects(QueryDesc& query, bool may_renew) {
  const bool is_first = ClaimTransactionSnapshot();
  if (IsExempt()) return false;
  Uses uses = UsesOf(*query.plannedstmt);
  if (uses.empty()) return false;
  HoldPoint("read.before_pin");
  Snapshot* epoch = SnapshotForNewStatement().get();  // Its scope keeps it.
  may_renew |= is_first && !epoch->is_pinned() && !IsAnothersSnapshot(query.snapshot);
  const bool is_renewed = may_renew && Settle(uses, query, *epoch);
  if (!may_renew) Look(uses, query.snapshot, *epoch);
  epoch->PinVersion();
  if (Snapshot* later = may_renew ? Later(*epoch) : nullptr;
      later != nullptr && epoch->HasSameFacts(*later)) {
    MoveStatementTo(std::exchange(epoch, later)->readings().later);
  }
  NoteVersions(uses, query.snapshot, *epoch);
  for (const Oid derived : uses.derived) NoteSerializableRead(derived, query.snapshot, *epoch);
  return is_renewed;
}

void CheckSavedTable(Oid relation) {
  if (IsExempt() || !MayBeSaved(relation)) return;
  Uses uses;
  AddTable(relation, uses);
  if (uses.empty()) return;
  Snapshot& epoch = **Own<std::shared_ptr<Snapshot>>(SnapshotForNewStatement());
  Look(uses, GetActiveSnapshot(), epoch);
  NoteVersions(uses, GetActiveSnapshot(), epoch);
}

void CheckSavedProcedure(Oid procedure) {
  // The procedure may commit and go on for long, so it must not keep this version.
  if (IsExempt()) return;
  MemoryContext memory =
      AllocSetContextCreate(CurrentMemoryContext, "shellcube call", ALLOCSET_SMALL_SIZES);
  InContext(memory, [&] {
    Uses uses;
    AddDefinitions(ProcedureRelationId, HashOfObject(procedure), uses);
    if (!uses.empty()) Look(uses, nullptr, *Own<Snapshot>());
    return true;
  });
  MemoryContextDelete(memory);
}

}  // namespace shellcube::postgres
