#include "postgres/derived/ordinary.h"

#include "cluster/rights/policies.h"
#include "postgres/saved/capture.h"
#include "postgres/saved/id_columns.h"
#include "postgres/saved/source_flow.h"
#include "postgres/session/derived_rights.h"
#include "postgres/session/draft_log.h"
#include "postgres/session/epochs.h"
#include "postgres/session/policies.h"

extern "C" {
#include <access/heapam.h>
#include <access/tableam.h>
#include <catalog/catalog.h>
#include <catalog/dependency.h>
#include <catalog/indexing.h>
#include <catalog/pg_am.h>
#include <catalog/pg_foreign_server.h>
#include <catalog/toasting.h>
#include <executor/spi.h>
#include <storage/lmgr.h>
}

namespace shellcube::postgres {
namespace {

constexpr int kRowsAtOnce = 10'000;

// What the session's policies have hidden would be lost to everyone.
void CheckHasAllRows(Oid relation, const pb::PinnedTable& table, std::int64_t rows) {
  if (std::cmp_equal(rows, table.rows())) return;
  for (const pb::Policy& policy : LatestPolicies()->list()) {
    if (policy.participants_in().empty() || table.derived().entity().empty() ||
        std::ranges::none_of(table.derived().sources(), [&](const pb::DerivedSource& source) {
          return cluster::HidesRowsOf(policy, source.schema());
        }))
      continue;
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE,
          psprintf("table \"%s\" can't be changed in this way, since your policy \"%s\" %s some of "
                   "its rows",
                   get_rel_name(relation), policy.name().c_str(),
                   table.has_erased_rows() ? "may hide" : "hides"),
          "Copy those that you can see, by CREATE TABLE ... USING heap AS.");
  }
}

// Gives the stamp of those rows.
std::uint64_t ReadRows(Oid relation, Tuplestorestate* rows) {
  const auto& snapshot = *Own<std::shared_ptr<Snapshot>>(SnapshotForNewStatement());
  const char* name = quote_qualified_identifier(get_namespace_name(get_rel_namespace(relation)),
                                                get_rel_name(relation));
  InEpochOf(snapshot, [&] {
    SPI_connect();
    Portal cursor = SPI_cursor_open_with_args(nullptr, psprintf("TABLE %s", name), 0, nullptr,
                                              nullptr, nullptr, false, CURSOR_OPT_NO_SCROLL);
    for (SPI_cursor_fetch(cursor, true, kRowsAtOnce); SPI_processed != 0;
         SPI_cursor_fetch(cursor, true, kRowsAtOnce)) {
      for (HeapTuple row : std::span(SPI_tuptable->vals, SPI_processed))
        tuplestore_puttuple(rows, row);
      SPI_freetuptable(SPI_tuptable);
    }
    SPI_cursor_close(cursor);
    SPI_finish();
  });
  snapshot->Pin();
  const pb::PinnedTable& table = snapshot->Table(relation).description();
  CheckHasAllRows(relation, table, tuplestore_tuple_count(rows));
  return table.derived().stamp();
}

void ForgetOptions(Relation table) {
  const Oid relation = RelationGetRelid(table);
  Relation foreign = table_open(ForeignTableRelationId, RowExclusiveLock);
  CatalogTupleDelete(foreign, &SearchSysCacheCopy1(FOREIGNTABLEREL, relation)->t_self);
  table_close(foreign, RowExclusiveLock);
  deleteDependencyRecordsForClass(RelationRelationId, relation, ForeignServerRelationId,
                                  DEPENDENCY_NORMAL);
  Relation columns = table_open(AttributeRelationId, RowExclusiveLock);
  for (AttrNumber number = 1; number <= RelationGetNumberOfAttributes(table); ++number) {
    const int field = Anum_pg_attribute_attfdwoptions;
    const Datum none = 0;
    const bool is_null = true;
    HeapTuple row =
        heap_modify_tuple_by_cols(SearchSysCacheCopyAttNum(relation, number),
                                  RelationGetDescr(columns), 1, &field, &none, &is_null);
    CatalogTupleUpdate(columns, &row->t_self, row);
  }
  table_close(columns, RowExclusiveLock);
}

// PostgreSQL once turned tables into views in the same way, and so it reads a relation's kind
// afresh wherever a stored query names it.
void GiveStorage(Relation table) {
  const RelFileLocator file{
      .spcOid = MyDatabaseTableSpace,
      .dbOid = MyDatabaseId,
      .relNumber = GetNewRelFileNumber(InvalidOid, nullptr, RELPERSISTENCE_PERMANENT)};
  Relation classes = table_open(RelationRelationId, RowExclusiveLock);
  HeapTuple row = SearchSysCacheLockedCopy1(RELOID, RelationGetRelid(table));
  const ItemPointerData place = row->t_self;
  auto& form = *static_cast<Form_pg_class>(GETSTRUCT(row));
  GetHeapamTableAmRoutine()->relation_set_new_filelocator(table, &file, RELPERSISTENCE_PERMANENT,
                                                          &form.relfrozenxid, &form.relminmxid);
  form.relkind = RELKIND_RELATION;
  form.relam = HEAP_TABLE_AM_OID;
  form.relfilenode = file.relNumber;
  form.relreplident = REPLICA_IDENTITY_DEFAULT;
  CatalogTupleUpdate(classes, &row->t_self, row);
  UnlockTuple(classes, const_cast<ItemPointer>(&place), InplaceUpdateTupleLock);  // NOLINT
  table_close(classes, RowExclusiveLock);
  CommandCounterIncrement();
  RelationAssumeNewRelfilelocator(table);
  NewRelationCreateToastTable(RelationGetRelid(table), 0);
}

// Frozen, since this transaction's cursors and earlier commands could read them before. Others'
// older snapshots are refused: see LastVersionOf.
void Fill(Relation table, Tuplestorestate* rows) {
  TupleTableSlot* row = MakeSingleTupleTableSlot(RelationGetDescr(table), &TTSOpsMinimalTuple);
  BulkInsertState bulk = GetBulkInsertState();
  while (tuplestore_gettupleslot(rows, true, false, row)) {
    CHECK_FOR_INTERRUPTS();
    table_tuple_insert(table, row, GetCurrentCommandId(true),
                       TABLE_INSERT_FROZEN | TABLE_INSERT_SKIP_FSM, bulk);
  }
  FreeBulkInsertState(bulk);
  ExecDropSingleTupleTableSlot(row);
  tuplestore_end(rows);
}

}  // namespace

void MakeOrdinary(Oid relation, const char* reason, Tuplestorestate* more) {
  PreventCommandIfReadOnly(reason);
  LockRelationOid(relation, AccessExclusiveLock);
  if (!IsDerived(relation)) {  // Another session has done it meanwhile.
    if (more == nullptr) return;
    Raise(ERRCODE_T_R_SERIALIZATION_FAILURE, "the table was changed by another transaction");
  }
  MemoryContext scratch =
      AllocSetContextCreate(CurrentMemoryContext, "shellcube copy", ALLOCSET_DEFAULT_SIZES);
  MemoryContext outer = MemoryContextSwitchTo(scratch);
  PushActiveSnapshot(GetTransactionSnapshot());
  Tuplestorestate* rows = tuplestore_begin_heap(false, false, work_mem);
  const std::uint64_t stamp = ReadRows(relation, rows);
  const std::uint64_t definition = ShownDefinition(relation);
  NoteDraft({.relation = relation,
             .table = TableIdOf(relation).value_or(0),
             .defines = true,
             .moves = !HasDraft(relation, &Draft::creates),
             .old_rows = stamp,
             .old_definition = definition});
  KeepIdColumns(relation);
  KeepSources(relation);
  NoteDefinitionsChanged();
  Relation table = table_open(relation, NoLock);
  ForgetOptions(table);
  GiveStorage(table);
  Fill(table, rows);
  if (more != nullptr) Fill(table, more);
  table_close(table, NoLock);
  CommandCounterIncrement();
  PopActiveSnapshot();
  MemoryContextSwitchTo(outer);
  MemoryContextDelete(scratch);
  ereport(NOTICE,
          errmsg("table \"%s\" is now an ordinary table, for %s", get_rel_name(relation), reason),
          errhint("Its rows are in PostgreSQL, which is slower for large tables. CREATE TABLE AS "
                  "makes one on the nodes."));
}

}  // namespace shellcube::postgres
