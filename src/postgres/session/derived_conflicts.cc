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

void WithoutCommitsOf(Vector<Oid> tables, absl::FunctionRef<void()> body) {
  std::ranges::sort(tables);
  for (const Oid table : tables) LockDatabaseObject(ForeignTableRelationId, table, 0, ShareLock);
  body();
  for (const Oid table : tables) UnlockDatabaseObject(ForeignTableRelationId, table, 0, ShareLock);
}

void NoteSerializableRead(Oid relation, ::Snapshot snapshot, const Snapshot& epoch) {
  if (!IsolationIsSerializable() || (XactReadOnly && XactDeferrable) ||
      HasDraft(relation, &Draft::creates) || ReadByThisTransaction().contains(relation))
    return;
  Relation table = table_open(relation, NoLock);
  PredicateLockRelation(table, snapshot);
  table_close(table, NoLock);
  // A writer has then either committed, or has yet to look for readers.
  WithoutCommitsOf({relation}, Snapshot::Look);
  const std::uint64_t pinned = StampIn(epoch.tables(), relation);
  if (pinned != 0 && pinned != StampIn(*Snapshot::Latest().tables, relation))
    RaiseTableChanged(get_rel_name(relation));
  ReadByThisTransaction().insert(relation);
}

void BeginCommitOfDrafts() {
  Vector<Oid> written;
  for (const Draft& draft : Drafts()) {
    if ((draft.step != 0 || draft.moves) && get_rel_relkind(draft.relation) != '\0')
      written.push_back(draft.relation);
  }
  std::ranges::sort(written);
  for (const Oid relation : written) {
    LockDatabaseObject(ForeignTableRelationId, relation, 0, RowExclusiveLock);
    if (!IsolationIsSerializable()) continue;
    GetTopTransactionId();  // PostgreSQL tells by these which transactions overlap.
    Relation table = table_open(relation, AccessShareLock);
    CheckForSerializableConflictIn(table, nullptr, InvalidBlockNumber);
    table_close(table, NoLock);
  }
}

}  // namespace shellcube::postgres
