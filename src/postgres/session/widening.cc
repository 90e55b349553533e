#include "postgres/session/widening.h"

#include "postgres/compile/evaluate.h"
#include "postgres/nodes.h"
#include "postgres/session/sharing.h"
#include "postgres/session/snapshot.h"

extern "C" {
#include <access/genam.h>
#include <catalog/indexing.h>
#include <catalog/pg_rewrite.h>
#include <commands/tablecmds.h>
#include <commands/view.h>
#include <executor/spi.h>
#include <parser/analyze.h>
#include <parser/parse_type.h>
#include <storage/lmgr.h>
#include <tcop/tcopprot.h>
}

namespace shellcube::postgres {
namespace {

ExecutorStart_hook_type next_start = nullptr;

// Each comes after those that it reads. Views can be made to read each other, hence the bound.
constexpr const char* kViews = R"(
  WITH RECURSIVE readers(relation, depth) AS (
    SELECT %u::oid, 0
    UNION SELECT ev_class, depth + 1
    FROM readers JOIN pg_depend ON (refclassid, refobjid) = ('pg_class'::regclass, relation)
      JOIN pg_rewrite r ON (classid, objid) = ('pg_rewrite'::regclass, r.oid)
      JOIN pg_class c ON c.oid = ev_class
    WHERE relkind = 'v' AND ev_type = '1' AND ev_class <> relation
      AND (depth > 0 OR refobjsubid = %d) AND depth < 100)
  SELECT relation FROM readers WHERE depth > 0 GROUP BY 1 ORDER BY max(depth))";

// The view that reads each column of a relation, or 0 for anything else that does.
constexpr const char* kReaders = R"(
  SELECT coalesce(c.oid, 0), refobjsubid::oid FROM pg_depend
    LEFT JOIN pg_rewrite r ON (classid, objid, ev_type) = ('pg_rewrite'::regclass, r.oid, '1')
    LEFT JOIN pg_class c ON (c.oid, relkind) = (ev_class, 'v')
  WHERE (refclassid, refobjid) = ('pg_class'::regclass, %u) AND refobjsubid > 0)";

// Row after row.
Vector<Oid> SelectOids(const char* sql) {
  MemoryContext outer = CurrentMemoryContext;
  const int level = UseStandardSpelling();
  SPI_connect();
  SPI_execute(sql, /*read_only=*/false, 0);
  MemoryContextSwitchTo(outer);
  Vector<Oid> values;
  for (HeapTuple row : std::span(SPI_tuptable->vals, SPI_processed)) {
    bool is_null = false;
    for (int column = 1; column <= SPI_tuptable->tupdesc->natts; ++column)
      values.push_back(
          DatumGetObjectId(SPI_getbinval(row, SPI_tuptable->tupdesc, column, &is_null)));
  }
  SPI_finish();
  AtEOXact_GUC(true, level);
  return values;
}

// Nothing would notice if a view's column had another type than its reader expects. So that column
// is cast to its old type, unless the reader is parsed again too.
struct Use {
  Oid reader;
  Oid view;
  AttrNumber column;
  bool needs_old_type;
};

void SetType(Oid relation, AttrNumber column, Oid type, int32 modifier) {
  Relation attributes = table_open(AttributeRelationId, RowExclusiveLock);
  HeapTuple row = SearchSysCacheCopyAttNum(relation, column);
  if (row == nullptr) Raise(ERRCODE_UNDEFINED_COLUMN, "there is no such column to widen");
  auto& attribute = *reinterpret_cast<Form_pg_attribute>(GETSTRUCT(row));
  if (attribute.atttypid != type) {
    CheckRowsAreNotStored(relation);
    get_typlenbyvalalign(type, &attribute.attlen, &attribute.attbyval, &attribute.attalign);
    attribute.attstorage = get_typstorage(type);
    attribute.attcollation = get_typcollation(type);
  }
  if (attribute.atttypid != type || attribute.atttypmod != modifier) {
    attribute.atttypid = type;
    attribute.atttypmod = modifier;
    CatalogTupleUpdate(attributes, &row->t_self, row);
    CommandCounterIncrement();
  }
  table_close(attributes, RowExclusiveLock);
}

Query* Parse(const char* sql) {
  return parse_analyze_fixedparams(Nth<RawStmt>(pg_parse_query(sql), 0), sql, nullptr, 0, nullptr);
}

Query* Definition(Oid view, std::span<const Use> uses) {
  char* sql = TextDatumGetCString(DirectFunctionCall1(pg_get_viewdef, ObjectIdGetDatum(view)));
  Query* query = Parse(sql);
  bool has_casts = false;
  StringInfo list = makeStringInfo();
  for (auto* entry : Each<TargetEntry>(query->targetList)) {
    if (entry->resjunk) continue;
    appendStringInfo(list, "%s%s", list->len == 0 ? "" : ", ", quote_identifier(entry->resname));
    const Oid old = get_atttype(view, entry->resno);
    const auto needs_it = [&](const Use& use) {
      return use.needs_old_type && use.view == view && use.column == entry->resno;
    };
    if (old == exprType(AsNode(entry->expr)) || std::ranges::none_of(uses, needs_it)) continue;
    appendStringInfo(list, "::%s", format_type_be(old));
    has_casts = true;
  }
  if (!has_casts) return query;
  *strrchr(sql, ';') = '\0';
  return Parse(psprintf("SELECT %s FROM (%s) widened", list->data, sql));
}

// Parsing may call its owner's functions, so it has the owner's rights, and leaves no trace in the
// session. Requires: a subtransaction undoes those steps if it raises.
void ParseAgain(Oid view, std::span<const Use> uses) {
  Relation relation = table_open(view, NoLock);
  const Oid owner = relation->rd_rel->relowner;
  const int columns = RelationGetNumberOfAttributes(relation);
  table_close(relation, NoLock);
  Oid user = InvalidOid;
  int context = 0;
  GetUserIdAndSecContext(&user, &context);
  SetUserIdAndSecContext(owner,
                         context | SECURITY_LOCAL_USERID_CHANGE | SECURITY_RESTRICTED_OPERATION);
  const int level = UseStandardSpelling();
  Query* query = Definition(view, uses);
  AtEOXact_GUC(false, level);
  SetUserIdAndSecContext(user, context);
  if (ExecCleanTargetListLength(query->targetList) != columns)
    Raise(ERRCODE_INVALID_TABLE_DEFINITION, "it would have other columns");
  for (auto* entry : Each<TargetEntry>(query->targetList)) {
    Node* value = AsNode(entry->expr);
    if (!entry->resjunk) SetType(view, entry->resno, exprType(value), exprTypmod(value));
  }
  StoreViewQuery(view, query, /*replace=*/true);
  CommandCounterIncrement();
}

// One that fails is tried with the old types from the views that it reads, and then left as it is.
void ParseAllAgain(Vector<Oid> views) {
  Vector<Use> uses;
  for (const Oid view : views) {
    for (const auto row : SelectOids(psprintf(kReaders, view)) | std::views::chunk(2)) {
      uses.emplace_back(row[0], view, static_cast<AttrNumber>(row[1]),
                        !std::ranges::contains(views, row[0]));
    }
  }
  Oid last = InvalidOid;
  const auto parse_all = [&] {
    for (const Oid view : views) ParseAgain(last = view, uses);
  };
  while (ErrorData* error = ErrorOf(parse_all)) {
    // The gateway tries again.
    if (error->sqlerrcode == ERRCODE_LOCK_NOT_AVAILABLE ||
        error->sqlerrcode == ERRCODE_T_R_DEADLOCK_DETECTED ||
        error->sqlerrcode == ERRCODE_QUERY_CANCELED) {
      ReThrowError(error);
    }
    ereport(WARNING, errmsg("view \"%s\" can't take a column's wider type, since %s",
                            get_rel_name(last), error->message));
    bool has_hope = false;
    for (Use& use : uses)
      has_hope |= use.reader == last && !std::exchange(use.needs_old_type, true);
    if (!has_hope) views.erase(std::ranges::find(views, last));
  }
}

// A row that has been made into a value would be misread once a field's size has changed.
void LockRowType(Oid table, LOCKMODE mode) {
  LockDatabaseObject(TypeRelationId, get_rel_type_id(table), 0, mode);
}

// A view asks for rights on each column that it names, and nobody has any on a dropped one. The
// compiler refuses a statement that does read it.
void ForgetDropped(RTEPermissionInfo& read) {
  for (int bit = -1; (bit = bms_next_member(read.selectedCols, bit)) >= 0;) {
    const auto column = static_cast<AttrNumber>(bit + FirstLowInvalidHeapAttributeNumber);
    if (column <= 0) continue;
    if (HeapTuple shown = SearchSysCacheAttNum(read.relid, column)) {
      ReleaseSysCache(shown);
    } else {
      read.selectedCols = bms_del_member(read.selectedCols, bit);
    }
  }
}

void Start(QueryDesc* query, int flags) {
  constexpr int kWholeRow = InvalidAttrNumber - FirstLowInvalidHeapAttributeNumber;
  for (auto* read : Each<RTEPermissionInfo>(query->plannedstmt->permInfos)) {
    if (bms_is_member(kWholeRow, read->selectedCols) && TableIdOf(read->relid))
      LockRowType(read->relid, AccessShareLock);
    ForgetDropped(*read);
  }
  next_start(query, flags);
}

}  // namespace

void CheckRowsAreNotStored(Oid relation) {
  find_composite_type_dependencies(get_rel_type_id(relation), nullptr, get_rel_name(relation));
}

void Widen(Oid table, AttrNumber column, const char* type) {
  Oid wider = InvalidOid;
  int32 modifier = -1;
  parseTypeString(type, &wider, &modifier, nullptr);
  if (wider != get_atttype(table, column)) LockRowType(table, AccessExclusiveLock);
  const Vector<Oid> views = SelectOids(psprintf(kViews, table, column));
  // In the order in which a statement takes them.
  for (const Oid view : views | std::views::reverse) LockRelationOid(view, AccessExclusiveLock);
  SetType(table, column, wider, modifier);
  ParseAllAgain(views);
}

void InstallWideningHooks() {
  next_start = ReplaceHook(ExecutorStart_hook, Start, standard_ExecutorStart);
}

}  // namespace shellcube::postgres
