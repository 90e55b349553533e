#include "postgres/session/derived_conflicts.h"

#include <set>

#include "postgres/session/derived_names.h"
#include "postgres/session/draft_log.h"

extern "C" {
#include <storage/lmgr.h>
#include <storage/predicate.h>
#include <storage/proc.h>
}

namespace shellcube::postgres {
namespace {

std::set<Oid>& ReadByThisTransaction() {
  static LocalTransactionId transaction = InvalidLocalTransactionId;
  static std::set<Oid> read;
  if (std::exchange(transaction, MyProc->vxid.lxid) != MyProc->vxid.lxid) read.clear();
  return read;
}

std::uint64_t StampIn(const FactTables& tables, Oid relation) {
  const FactTable* table = FindTable(tables, relation);
  return table != nullptr ? table->description().derived().stamp() : 0;
}

}  // namespace

void NoteSerializableRead(Oid relation, ::Snapshot snapshot, const Snapshot& epoch) {
  if (!IsolationIsSerializable() || (XactReadOnly && XactDeferrable) ||
      HasDraft(relation, &Draft::creates) || ReadByThisTransaction().contains(relation))
    return;
  Relation table = table_open(relation, NoLock);
  PredicateLockRelation(table, snapshot);
  table_close(table, NoLock);
  // A writer has then either committed, or has yet to look for readers.
  LockDatabaseObject(ForeignTableRelationId, relation, 0, ShareLock);
  UnlockDatabaseObject(ForeignTableRelationId, relation, 0, ShareLock);
  Snapshot::Look();
  const std::uint64_t pinned = StampIn(epoch.tables(), relation);
  if (pinned != 0 && pinned != StampIn(*Snapshot::Latest().tables, relation))
    RaiseTableChanged(get_rel_name(relation));
  ReadByThisTransaction().insert(relation);
}

void CheckSerializableWrites() {
  if (!IsolationIsSerializable()) return;
  for (const Draft& draft : Drafts()) {
    if ((draft.step == 0 && !draft.moves) || get_rel_relkind(draft.relation) == '\0') continue;
    LockDatabaseObject(ForeignTableRelationId, draft.relation, 0, ExclusiveLock);
    Relation table = table_open(draft.relation, AccessShareLock);
    CheckForSerializableConflictIn(table, nullptr, InvalidBlockNumber);
    table_close(table, NoLock);
  }
}

}  // namespace shellcube::postgres
