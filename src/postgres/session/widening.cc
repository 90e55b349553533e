#include "postgres/session/widening.h"

#include "postgres/compile/evaluate.h"
#include "postgres/nodes.h"
#include "postgres/session/retyping.h"
#include "postgres/session/rights.h"
#include "postgres/session/shared_tables.h"
#include "postgres/session/sharing.h"
#include "postgres/session/snapshot.h"

extern "C" {
#include <catalog/indexing.h>
#include <catalog/objectaccess.h>
#include <catalog/objectaddress.h>
#include <catalog/pg_policy.h>
#include <catalog/pg_rewrite.h>
#include <commands/comment.h>
#include <commands/tablecmds.h>
#include <executor/spi.h>
#include <parser/parse_type.h>
#include <storage/lmgr.h>
#include <utils/inval.h>
}

namespace shellcube::postgres {
namespace {

ExecutorStart_hook_type next_start = nullptr;
object_access_hook_type next_access = nullptr;

// No cache has this number. In a plan's dependencies, it marks a relation whose rows are values.
constexpr int kRowValues = -1;

// Each comes after those that it reads. Views can be made to read each other, hence the bound.
constexpr const char* kViews = R"(
  WITH RECURSIVE readers(relation, depth) AS (
    SELECT %u::oid, 0
    UNION SELECT ev_class, depth + 1
    FROM readers JOIN pg_depend ON (refclassid, refobjid) = ('pg_class'::regclass, relation)
      JOIN pg_rewrite r ON (classid, objid) = ('pg_rewrite'::regclass, r.oid)
      JOIN pg_class c ON c.oid = ev_class
    WHERE relkind = 'v' AND ev_type = '1' AND ev_class <> relation
      AND (depth > 0 OR refobjsubid = ANY ('{%s}')) AND depth < 100)
  SELECT relation FROM readers WHERE depth > 0 GROUP BY 1 ORDER BY max(depth))";

constexpr const char* kReaders = R"(
  SELECT DISTINCT classid, objid FROM pg_depend
  WHERE (refclassid, refobjid, deptype) = ('pg_class'::regclass, %u, 'n'))";

constexpr const char* kMoveDependencies = R"(
  DO $$ BEGIN
    UPDATE pg_depend SET refobjid = %u
    WHERE (classid, objid, refclassid, refobjid, deptype) = (%u, %u, 'pg_class'::regclass, %u, 'n');
  END $$)";

// Analysts' own. The gateway makes the shared views again from their text.
constexpr const char* kUnlessShared = R"(
  AND NOT EXISTS (
    SELECT FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class
    WHERE (r.tableoid, r.oid) = (classid, objid) AND relowner = '"shellcube keeper"'::regrole))";

// The views and functions that have a constant of a row type, which is a stored row too.
constexpr const char* kRowConstants = R"(
  SELECT objid FROM pg_type t
    JOIN pg_depend ON refclassid = t.tableoid AND refobjid IN (t.oid, t.typarray)
  WHERE concat((SELECT ev_action FROM pg_rewrite r WHERE (r.tableoid, r.oid) = (classid, objid)),
               (SELECT concat(prosqlbody, proargdefaults) FROM pg_proc p
                WHERE (p.tableoid, p.oid) = (classid, objid)))
        ~ (':consttype ' || refobjid || ' [^}]*:constisnull false')
    AND t.oid = %u)";

// A stored row has its type's number in it. So an empty table with the same columns takes over that
// type, and gives the relation its own. Names and schemas move in turn, so that none clash.
constexpr const char* kGiveUpRowType = R"(
  DO $$ DECLARE
    own pg_class := (SELECT c FROM pg_class c WHERE oid = %u);
    name text := format('"shellcube private"."earlier row %%s of %%s"', own.reltype, own.oid);
    heir pg_class;
    pairs oid[];
  BEGIN
    EXECUTE format('CREATE TABLE %%s (%%s)', name,
      (SELECT string_agg(format('"........%%s" int', n), ', ') FROM generate_series(1, own.relnatts) n));
    SELECT * INTO heir FROM pg_class WHERE oid = name::regclass;
    UPDATE pg_attribute a
    SET (attname, atttypid, atttypmod, attlen, attbyval, attalign, attstorage, attcollation, attisdropped) = (
      SELECT attname, atttypid, atttypmod, attlen, attbyval, attalign, attstorage, attcollation, attisdropped
      FROM pg_attribute WHERE (attrelid, attnum) = (own.oid, a.attnum))
    WHERE attrelid = heir.oid AND attnum > 0;
    SELECT ARRAY[a.oid, b.oid, a.oid, a.typarray, b.typarray, a.typarray] INTO pairs
    FROM pg_type a, pg_type b WHERE (a.oid, b.oid) = (own.reltype, heir.reltype);
    UPDATE pg_type a SET typname = b.typname FROM pg_type b
    WHERE b.oid = pairs[array_position(pairs, a.oid) + 1];
    WITH types AS (
      UPDATE pg_type a SET (typnamespace, typowner, typrelid) = (b.typnamespace, b.typowner, b.typrelid)
      FROM pg_type b WHERE b.oid = pairs[array_position(pairs, a.oid) + 1]),
    links AS (
      UPDATE pg_depend SET objid = pairs[array_position(pairs, objid) + 1]
      WHERE classid = 'pg_type'::regclass AND objid IN (own.reltype, heir.reltype) AND deptype = 'i')
    UPDATE pg_class SET reltype = pairs[array_position(pairs, reltype) + 1]
    WHERE oid IN (own.oid, heir.oid);
  END $$)";

// Where the catalogs keep parsed queries.
struct Store {
  Oid catalog;
  AttrNumber tree;
  AttrNumber relation;  // Whose cached description has the tree, if any.
};
constexpr auto kStores =
    std::to_array<Store>({{RewriteRelationId, Anum_pg_rewrite_ev_action, Anum_pg_rewrite_ev_class},
                          {RewriteRelationId, Anum_pg_rewrite_ev_qual, Anum_pg_rewrite_ev_class},
                          {PolicyRelationId, Anum_pg_policy_polqual, Anum_pg_policy_polrelid},
                          {PolicyRelationId, Anum_pg_policy_polwithcheck, Anum_pg_policy_polrelid},
                          {ProcedureRelationId, Anum_pg_proc_prosqlbody, InvalidAttrNumber}});

// Gives any results, row after row.
Vector<Oid> RunSql(const char* sql) {
  MemoryContext outer = CurrentMemoryContext;
  const int level = UseStandardSpelling();
  SPI_connect();
  SPI_execute(sql, /*read_only=*/false, 0);
  MemoryContextSwitchTo(outer);
  Vector<Oid> values;
  for (std::uint64_t i = 0; i < SPI_processed; ++i) {
    HeapTuple row = SPI_tuptable->vals[i];
    bool is_null = false;
    for (int column = 1; column <= SPI_tuptable->tupdesc->natts; ++column)
      values.push_back(
          DatumGetObjectId(SPI_getbinval(row, SPI_tuptable->tupdesc, column, &is_null)));
  }
  SPI_finish();
  AtEOXact_GUC(true, level);
  return values;
}

// A row that has been made into a value would be misread once a field's size has changed.
void LockRowType(Oid table, LOCKMODE mode) {
  LockDatabaseObject(TypeRelationId, get_rel_type_id(table), 0, mode);
}

// Says whether it had another.
bool SetType(Oid relation, AttrNumber column, Oid type, int32 modifier) {
  const FormData_pg_attribute old = AttributeOf(relation, column);
  if (old.atttypid == type && old.atttypmod == modifier) return false;
  if (old.atttypid != type) {
    LockRowType(relation, AccessExclusiveLock);
    if (!Succeeds([&] { CheckRowsAreNotStored(relation); }) ||
        !RunSql(psprintf(kRowConstants, get_rel_type_id(relation))).empty())
      RunSql(psprintf(kGiveUpRowType, relation));
  }
  StoreAttribute(WithType(old, type, modifier));
  return true;
}

// Gives a changed copy of a stored tree, or else an equal one.
using Edit = absl::FunctionRef<Node*(Node* tree, bool is_view)>;

// Gives the view that it defines, if a column of that has changed its type. Only a view is locked:
// a statement that has read any other's tree is retyped when it is planned.
Oid Rewrite(const Store& store, Oid object, Edit edit) {
  Relation catalog = table_open(store.catalog, RowExclusiveLock);
  HeapTuple row = nullptr;
  const auto read = [&](AttrNumber column) -> Datum {
    row = get_catalog_object_by_oid(catalog, get_object_attnum_oid(store.catalog), object);
    if (row == nullptr || column == InvalidAttrNumber) return 0;
    bool is_null = false;
    const Datum value = heap_getattr(row, column, RelationGetDescr(catalog), &is_null);
    return is_null ? 0 : value;
  };
  const Oid relation = DatumGetObjectId(read(store.relation));
  const bool is_view = store.catalog == RewriteRelationId &&
                       get_rel_relkind(relation) == RELKIND_VIEW &&
                       DatumGetChar(read(Anum_pg_rewrite_ev_type)) == '0' + CMD_SELECT;
  // Null if it needs no change.
  const auto refitted = [&]() -> Node* {
    const Datum stored = read(store.tree);
    Node* old = stored != 0 ? AsNode(stringToNode(TextDatumGetCString(stored))) : nullptr;
    if (old == nullptr) return nullptr;
    Node* tree = edit(old, is_view);
    return equal(tree, old) ? nullptr : tree;
  };
  Node* tree = refitted();
  if (tree != nullptr && is_view &&
      !CheckRelationOidLockedByMe(relation, AccessExclusiveLock, false)) {
    LockRelationOid(relation, AccessExclusiveLock);
    tree = refitted();
  }
  bool has_changed = false;
  if (tree != nullptr) {
    const int column = store.tree;
    const Datum text = CStringGetTextDatum(nodeToString(tree));
    const bool is_null = false;
    row = heap_modify_tuple_by_cols(row, RelationGetDescr(catalog), 1, &column, &text, &is_null);
    CatalogTupleUpdate(catalog, &row->t_self, row);
    if (OidIsValid(relation)) CacheInvalidateRelcacheByRelid(relation);
    CommandCounterIncrement();
    for (auto* target :
         Each<TargetEntry>(is_view ? Nth<Query>(AsList(tree), 0)->targetList : NIL)) {
      Node* value = AsNode(target->expr);
      if (!target->resjunk)
        has_changed |= SetType(relation, target->resno, exprType(value), exprTypmod(value));
    }
  }
  table_close(catalog, RowExclusiveLock);
  return has_changed ? relation : InvalidOid;
}

Oid Refit(const Store& store, Oid object) {
  return Rewrite(store, object, [&](Node* old, bool is_view) {
    if (store.catalog != ProcedureRelationId) return Retyped(old, {.keeps_results = !is_view});
    // A function casts its results itself, to the types that it declares.
    Node* body = Retyped(old, {});
    LeaveOutHiddenColumns(body, get_typ_typrelid(get_func_rettype(object)));
    return body;
  });
}

// The table or view whose rows a type's values hold, if a widening could change them.
Oid RelationInType(Oid type) {
  // PL/pgSQL remembers types that have been dropped.
  if (type < FirstNormalObjectId || !get_typisdefined(type)) return InvalidOid;
  const Oid element = get_base_element_type(type);
  const Oid relation = get_typ_typrelid(getBaseType(OidIsValid(element) ? element : type));
  const char kind = get_rel_relkind(relation);
  return kind == RELKIND_FOREIGN_TABLE || kind == RELKIND_VIEW ? relation : InvalidOid;
}

Oid RowsMadeBy(Node* node) {
  static constexpr std::array kMakers{T_Var,      T_Const,       T_Param,      T_RowExpr,
                                      T_FuncExpr, T_CoerceViaIO, T_FieldSelect};
  return std::ranges::contains(kMakers, nodeTag(node)) ? RelationInType(exprType(node))
                                                       : InvalidOid;
}

// How many of their first columns are alike.
int ColumnsInCommon(Oid one, Oid other) {
  for (AttrNumber column = 1;; ++column) {
    const FormData_pg_attribute a = AttributeOf(one, column);
    const FormData_pg_attribute b = AttributeOf(other, column);
    if (!OidIsValid(a.atttypid) || strcmp(NameStr(a.attname), NameStr(b.attname)) != 0 ||
        a.atttypid != b.atttypid || a.atttypmod != b.atttypmod || a.attcollation != b.attcollation)
      return column - 1;
  }
}

// Raises if the tree was made when `from` had a column that `to` lacks.
void Redirect(Node* node, Oid from, Oid to, bool& is_whole) {
  if (auto* entry = As<RangeTblEntry>(node)) {
    if (entry->relid != from) return;
    if (list_length(entry->eref->colnames) > ColumnsInCommon(from, to))
      Raise(ERRCODE_UNDEFINED_COLUMN, "the shared view has other columns");
    entry->relid = to;
    return;
  }
  if (const auto* query = As<Query>(node)) {
    for (auto* read : Each<RTEPermissionInfo>(query->rteperminfos)) {
      if (read->relid != from) continue;
      is_whole |= bms_is_member(-FirstLowInvalidHeapAttributeNumber, read->selectedCols);
      read->relid = to;
    }
  }
  ForEachChild(
      node, [&](Node* child) { Redirect(child, from, to, is_whole); }, QTW_EXAMINE_RTES_BEFORE);
}

// A row whose reader doesn't take just any type has been cast back.
bool HasRowOf(Node* node, Oid view) {
  return RowsMadeBy(node) == view ||
         AnyChild(node, [&](Node* child) { return HasRowOf(child, view); });
}

void PassOn(Oid catalog, Oid reader, Oid from, Oid to) {
  bool has_moved = false;
  for (const Store& store : kStores) {
    if (store.catalog != catalog) continue;
    Rewrite(store, reader, [&](Node* old, bool /*is_view*/) {
      Node* tree = Copy(old);
      bool is_whole = false;
      Redirect(tree, from, to, is_whole);
      if (is_whole && HasRowOf(tree = Retyped(tree, {.keeps_results = true}), from))
        Raise(ERRCODE_DATATYPE_MISMATCH, "the shared view has another row type");
      has_moved |= !equal(tree, old);
      return tree;
    });
  }
  if (has_moved) RunSql(psprintf(kMoveDependencies, to, catalog, reader, from));
}

// Undoes work that fails. It raises the error if another try might succeed.
ErrorData* LastingErrorOf(absl::FunctionRef<void()> work) {
  MemoryContext scratch =
      AllocSetContextCreate(CurrentMemoryContext, "shellcube widening", ALLOCSET_DEFAULT_SIZES);
  ErrorData* error = ErrorOf([&] {
    InContext(scratch, [&] {
      work();
      return true;
    });
  });
  MemoryContextDelete(scratch);
  static constexpr std::array kLasting{ERRCODE_PROGRAM_LIMIT_EXCEEDED,
                                       ERRCODE_FEATURE_NOT_SUPPORTED,
                                       ERRCODE_SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION};
  if (error != nullptr && !std::ranges::contains(kLasting, ERRCODE_TO_CATEGORY(error->sqlerrcode)))
    ReThrowError(error);
  return error;
}

// One that can't be fitted, as for its depth, must not keep the column from everyone else. It is
// tried again whenever it is planned.
Oid RefitOrLeave(const Store& store, Oid object) {
  Oid view = InvalidOid;
  const ErrorData* error = LastingErrorOf([&] { view = Refit(store, object); });
  if (error == nullptr) return view;
  const ObjectAddress address{store.catalog, object, 0};
  ereport(WARNING, errmsg("%s can't take a column's wider type, since %s",
                          getObjectDescription(&address, false), error->message));
  return InvalidOid;
}

void RefitReaders(Oid first) {
  for (List* changed = lappend_oid(NIL, first); changed != NIL;) {
    const Vector<Oid> readers = RunSql(psprintf(kReaders, linitial_oid(changed)));
    changed = list_delete_first(changed);
    for (const auto reader : readers | std::views::chunk(2)) {
      for (const Store& store : kStores) {
        const Oid view = store.catalog == reader[0] ? RefitOrLeave(store, reader[1]) : InvalidOid;
        if (OidIsValid(view)) changed = list_append_unique_oid(changed, view);
      }
    }
  }
}

// Its text would find the successor, whose columns may be in another order. An own table's rows may
// hold retired ones rightly, since they are stored.
void CheckGivesNoRetiredRows(Oid function, Oid type) {
  if (type < FirstNormalObjectId) return;
  check_stack_depth();
  if (const Oid element = get_base_element_type(type))
    return CheckGivesNoRetiredRows(function, element);
  const Oid rows = typeOrDomainTypeRelid(type);
  if (!OidIsValid(rows)) return;
  CheckKeepsPlaces(rows);
  if (IsSetAside(rows) || (TableIdOf(rows) && get_rel_namespace(rows) != PG_PUBLIC_NAMESPACE)) {
    Raise(
        ERRCODE_UNDEFINED_TABLE,
        psprintf(
            "function \"%s\" returns the rows of a table or view that has been dropped or replaced",
            get_func_name(function)),
        "Make the function again.");
  }
  if (get_rel_relkind(rows) != RELKIND_COMPOSITE_TYPE) return;
  for (AttrNumber field = 1; AttributeOf(rows, field).attnum == field; ++field)
    CheckGivesNoRetiredRows(function, AttributeOf(rows, field).atttypid);
}

// Such a function's rows are whole, however it has read them.
void NoteAccess(ObjectAccessType access, Oid catalog, Oid object, int part, void* argument) {
  if (next_access != nullptr) next_access(access, catalog, object, part, argument);
  if (access != OAT_FUNCTION_EXECUTE || object < FirstNormalObjectId) return;
  Oid* arguments = nullptr;
  int count = 0;
  const Oid result = get_func_signature(object, &arguments, &count);
  std::ranges::for_each(std::span(arguments, count), KeepLayoutOf);
  pfree(arguments);
  KeepLayoutOf(result);
  CheckFillsItsRows(object, /*body=*/nullptr);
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
  for (const auto* item : Each<PlanInvalItem>(query->plannedstmt->invalItems)) {
    if (item->cacheId == kRowValues) LockRowType(item->hashValue, AccessShareLock);
  }
  for (auto* read : Each<RTEPermissionInfo>(query->plannedstmt->permInfos)) ForgetDropped(*read);
  next_start(query, flags);
}

}  // namespace

void CheckRowsAreNotStored(Oid relation) {
  find_composite_type_dependencies(get_rel_type_id(relation), nullptr, get_rel_name(relation));
}

void KeepLayoutOf(Oid type) {
  if (const Oid relation = RelationInType(type)) LockRowType(relation, AccessShareLock);
}

void NoteRowValues(Node* node, PlannerGlobal& dependencies) {
  const Oid relation = RowsMadeBy(node);
  if (OidIsValid(relation) && !list_member_oid(dependencies.relationOids, relation)) {
    LockRowType(relation, AccessShareLock);
    dependencies.relationOids = lappend_oid(dependencies.relationOids, relation);
    dependencies.invalItems =
        lappend(dependencies.invalItems, New<PlanInvalItem>(T_PlanInvalItem, kRowValues, relation));
  }
  ForEachChild(
      node, [&](Node* child) { NoteRowValues(child, dependencies); }, QTW_IGNORE_JOINALIASES);
}

void CheckKeepsPlaces(Oid relation) {
  const char* name = get_rel_name(relation);
  if (name == nullptr || !std::string_view(name).starts_with("earlier row ") ||
      get_rel_namespace(relation) != get_namespace_oid("shellcube private", true))
    return;
  const Oid table = atooid(strrchr(name, ' '));
  for (AttrNumber column = 1; AttributeOf(relation, column).attnum == column; ++column) {
    if (AttributeOf(table, column).attisdropped == AttributeOf(relation, column).attisdropped)
      continue;
    Raise(ERRCODE_DATATYPE_MISMATCH,
          "a function or view has an earlier row type of a table that has since lost a column",
          "Make it again.");
  }
}

void CheckFillsItsRows(Oid function, const Query* body) {
  HeapTuple row = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function));
  if (row == nullptr) return;
  Oid* types = nullptr;
  char** names = nullptr;
  char* modes = nullptr;
  const int count = get_func_arg_info(row, &types, &names, &modes);
  for (int i = 0; modes != nullptr && i < count; ++i) {
    if (modes[i] != PROARGMODE_IN && modes[i] != PROARGMODE_VARIADIC)
      CheckGivesNoRetiredRows(function, types[i]);
  }
  const Oid result = get_func_rettype(function);
  CheckGivesNoRetiredRows(function, result);
  const Oid rows = typeOrDomainTypeRelid(result);
  if (!OidIsValid(rows) || !TableIdOf(rows)) return;
  if (body == nullptr) {
    bool is_text = true;
    const Datum tree = SysCacheGetAttr(PROCOID, row, Anum_pg_proc_prosqlbody, &is_text);
    if (!is_text) body = LastStatementOf(AsNode(stringToNode(TextDatumGetCString(tree))));
  } else if (list_length(body->rtable) == 1) {
    // PostgreSQL has wrapped it, to give NULL for each dropped column.
    const auto& only = *Nth<RangeTblEntry>(body->rtable, 0);
    if (only.subquery != nullptr && strcmp(only.eref->aliasname, "*SELECT*") == 0)
      body = only.subquery;
  }
  if (body != nullptr) CheckNoColumnShifts(*body, rows);
}

Vector<NewType> NewTypes(Datum columns, Datum types) {
  Vector<NewType> all;
  for (const auto& [column, name] : std::views::zip(ElementsOf(columns), ElementsOf(types))) {
    if (!column || !name) continue;
    NewType& one = all.emplace_back(DatumGetInt16(*column));
    parseTypeString(TextDatumGetCString(*name), &one.type, &one.modifier, nullptr);
  }
  return all;
}

void Widen(Oid relation, std::span<const NewType> columns) {
  StringInfo numbers = makeStringInfo();
  bool narrows = false;
  for (const auto& [column, type, modifier] : columns) {
    if (type != get_atttype(relation, column)) LockRowType(relation, AccessExclusiveLock);
    narrows |= IsWidening(type, get_atttype(relation, column));
    appendStringInfo(numbers, "%s%d", numbers->len == 0 ? "" : ", ", column);
  }
  const Vector<Oid> views = RunSql(psprintf(kViews, relation, numbers->data));
  // In the order in which a statement takes them.
  for (const Oid view : views | std::views::reverse) LockRelationOid(view, AccessExclusiveLock);
  for (const auto& [column, type, modifier] : columns) SetType(relation, column, type, modifier);
  RefitReaders(relation);
  // They stay wide, unlike those on a new gateway. One without its label is made again.
  for (const Oid view : views) {
    if (narrows && IsShared(view) && !IsSetAside(view)) DeleteComments(view, RelationRelationId, 0);
  }
}

void PassReadersOn(Oid from, Oid to) {
  const Vector<Oid> readers = RunSql(psprintf("%s%s", psprintf(kReaders, from), kUnlessShared));
  for (const auto reader : readers | std::views::chunk(2))
    std::ignore = LastingErrorOf([&] { PassOn(reader[0], reader[1], from, to); });
}

FormData_pg_attribute WithType(FormData_pg_attribute attribute, Oid type, int32 modifier) {
  attribute.atttypmod = modifier;
  if (std::exchange(attribute.atttypid, type) == type) return attribute;
  get_typlenbyvalalign(type, &attribute.attlen, &attribute.attbyval, &attribute.attalign);
  attribute.attstorage = get_typstorage(type);
  if (type_is_collatable(type) != OidIsValid(attribute.attcollation))
    attribute.attcollation = get_typcollation(type);
  return attribute;
}

void StoreAttribute(const FormData_pg_attribute& attribute) {
  Relation attributes = table_open(AttributeRelationId, RowExclusiveLock);
  HeapTuple row = SearchSysCacheCopy2(ATTNUM, ObjectIdGetDatum(attribute.attrelid),
                                      Int16GetDatum(attribute.attnum));
  if (row == nullptr) Raise(ERRCODE_UNDEFINED_COLUMN, "there is no such column to change");
  memcpy(GETSTRUCT(row), &attribute, ATTRIBUTE_FIXED_PART_SIZE);
  CatalogTupleUpdate(attributes, &row->t_self, row);
  CommandCounterIncrement();
  table_close(attributes, RowExclusiveLock);
}

void InstallWideningHooks() {
  next_access = std::exchange(object_access_hook, NoteAccess);
  next_start = ReplaceHook(ExecutorStart_hook, Start, standard_ExecutorStart);
}

}  // namespace shellcube::postgres
