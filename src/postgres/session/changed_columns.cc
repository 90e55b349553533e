#include "postgres/session/changed_columns.h"

#include "postgres/nodes.h"
#include "postgres/session/retyping.h"
#include "postgres/session/snapshot.h"
#include "schema/column_changes.h"

extern "C" {
#include <optimizer/plancat.h>
#include <parser/analyze.h>
#include <storage/proc.h>
#include <storage/procsignal.h>
}

namespace shellcube::postgres {
namespace {

get_relation_info_hook_type next_info = nullptr;
planner_hook_type next_planner = nullptr;
post_parse_analyze_hook_type next_analysed = nullptr;

// In a table's entry, `enrtuples` reaches the planner, but is not stored with a view or function.
constexpr double kNamedByStatement = -1;

void MarkEntries(Node* node) {
  auto* entry = As<RangeTblEntry>(node);
  if (entry == nullptr) return ForEachChildWithQueries(node, MarkEntries, QTW_EXAMINE_RTES_BEFORE);
  if (entry->relkind == RELKIND_FOREIGN_TABLE) entry->enrtuples = kNamedByStatement;
}

void Analysed(ParseState* state, Query* query, JumbleState* jumble) {
  if (next_analysed != nullptr) next_analysed(state, query, jumble);
  if (query->commandType == CMD_UTILITY) query = UtilityContainsQuery(query->utilityStmt);
  if (query != nullptr) MarkEntries(AsNode(query));
}

// Takes the marks off, and lists the table, number and name of each column that they cover.
void TakeNames(Node* node, List*& names) {
  const auto* query = As<Query>(node);
  for (auto* entry : Each<RangeTblEntry>(query != nullptr ? query->rtable : NIL)) {
    if (entry->enrtuples != kNamedByStatement || entry->perminfoindex == 0) continue;
    entry->enrtuples = 0;
    const Bitmapset* read = getRTEPermissionInfo(query->rteperminfos, entry)->selectedCols;
    const int aliases = entry->alias != nullptr ? list_length(entry->alias->colnames) : 0;
    for (int bit = -1; (bit = bms_next_member(read, bit)) >= 0;) {
      const int column = bit + FirstLowInvalidHeapAttributeNumber;
      if (column <= aliases || column > list_length(entry->eref->colnames)) continue;
      names = lappend(names, ListOf(lappend_oid(NIL, entry->relid), makeInteger(column),
                                    Nth(entry->eref->colnames, column - 1)));
    }
  }
  ForEachChildWithQueries(node, [&](Node* child) { TakeNames(child, names); });
}

// A plan carries that list as text, in a field that a table's entry has no other use for.
char** NamesIn(const PlannedStmt& plan) {
  for (auto* entry : Each<RangeTblEntry>(plan.rtable)) {
    if (entry->relkind == RELKIND_FOREIGN_TABLE) return &entry->ctename;
  }
  return nullptr;
}

// The planner sizes this array now. For a whole-row reference it later fills in a width for each
// column that the table has by then.
void LeaveRoom(PlannerInfo* root, Oid table, bool is_parent, RelOptInfo* relation) {
  if (relation->fdwroutine != nullptr) {
    relation->attr_widths =
        repalloc0_array(relation->attr_widths, int32, relation->max_attr - relation->min_attr + 1,
                        MaxHeapAttributeNumber - relation->min_attr + 1);
  }
  if (next_info != nullptr) next_info(root, table, is_parent, relation);
}

// A whole-row Var fails if its type has grown by the first row. ROW(...) gains NULLs instead.
Node* WithRowsSpelledOut(Node* node, const RangeTblEntry& table) {
  const auto* var = As<Var>(node);
  if (var == nullptr || var->varattno != InvalidAttrNumber) {
    return MapChildren(node, [&](Node* child) { return WithRowsSpelledOut(child, table); });
  }
  RowExpr* row = makeNode(RowExpr);
  row->row_typeid = var->vartype;
  row->row_format = COERCE_IMPLICIT_CAST;
  row->location = -1;
  expandRTE(Shallow(&table), var->varno, 0, VAR_RETURNING_DEFAULT, -1, /*include_dropped=*/true,
            nullptr, &row->args);
  return AsNode(row);
}

List* MembersOf(Plan* plan) {
  if (IsA(plan, Append)) return castNode(Append, plan)->appendplans;
  if (IsA(plan, MergeAppend)) return castNode(MergeAppend, plan)->mergeplans;
  if (IsA(plan, CustomScan)) return castNode(CustomScan, plan)->custom_plans;
  return IsA(plan, SubqueryScan) ? ListOf(castNode(SubqueryScan, plan)->subplan) : NIL;
}

void SpellOutRows(Plan* plan, const List* tables) {
  if (plan == nullptr) return;
  check_stack_depth();
  if (IsA(plan, ForeignScan) && castNode(ForeignScan, plan)->scan.scanrelid != 0) {
    const RangeTblEntry& table = *rt_fetch(castNode(ForeignScan, plan)->scan.scanrelid, tables);
    if (TableIdOf(table.relid)) {
      plan->targetlist = AsList(WithRowsSpelledOut(AsNode(plan->targetlist), table));
      plan->qual = AsList(WithRowsSpelledOut(AsNode(plan->qual), table));
    }
  }
  SpellOutRows(plan->lefttree, tables);
  SpellOutRows(plan->righttree, tables);
  for (auto* member : Each<Plan>(MembersOf(plan))) SpellOutRows(member, tables);
}

PlannedStmt* PlanQuery(Query* query, const char* source, int options, ParamListInfo parameters) {
  List* names = NIL;
  Entered([&] {
    TakeNames(AsNode(query), names);
    if (NeedsRetyping(*query))
      query = As<Query>(Retyped(AsNode(query), {.keeps_results = true, .is_for_planner = true}));
  });
  PlannedStmt* statement = next_planner(query, source, options, parameters);
  if (char** carried = NamesIn(*statement)) *carried = nodeToString(names);
  SpellOutRows(statement->planTree, statement->rtable);
  for (auto* plan : Each<Plan>(statement->subplans)) SpellOutRows(plan, statement->rtable);
  return statement;
}

}  // namespace

// A backend acts on this signal while it waits for its client, even within a transaction.
void AnnounceChanges() {
  for (ProcNumber number = 0; number < MaxBackends; ++number) {
    const PGPROC& backend = *GetPGProcByNumber(number);
    if (const int pid = backend.pid; pid != 0 && backend.databaseId == MyDatabaseId)
      SendProcSignal(pid, PROCSIG_CATCHUP_INTERRUPT, number);
  }
}

void CheckNamesAreCurrent(const PlannedStmt& plan) {
  char** carried = NamesIn(plan);
  if (carried == nullptr || *carried == nullptr) return;
  for (const auto* named : Each<List>(AsList(stringToNode(*carried)))) {
    const Oid relation = linitial_oid(Nth<List>(named, 0));
    const auto column = static_cast<AttrNumber>(intVal(Nth(named, 1)));
    const char* name = strVal(Nth(named, 2));
    const FactTable* table = FindTable(*Snapshot::Latest().tables, relation);
    if (table == nullptr || table->description().schema().changes().empty()) continue;
    const auto holder = schema::FindColumn(table->description().schema(), name);
    if (!holder || holder->id() == schema::IdInKey(KeyOf(relation, column))) continue;
    Raise(ERRCODE_T_R_SERIALIZATION_FAILURE,
          psprintf("another column of \"%s\" has just been named \"%s\"", table->name().c_str(),
                   name),
          "Run the statement again.");
  }
}

void KeepPlannedTypes(ForeignScanState& scan, const List* keys) {
  TupleDesc row = scan.ss.ss_ScanTupleSlot->tts_tupleDescriptor;  // The scan's own copy.
  const Plan& plan = *scan.ss.ps.plan;
  List* named = pull_var_clause(AsNode(ListOf(plan.targetlist, plan.qual)), 0);
  for (const auto* column : Each<Var>(list_concat(named, keys))) {
    if (column->varattno <= 0) continue;
    const FormData_pg_attribute& now = *TupleDescAttr(row, column->varattno - 1);
    if (now.attisdropped || now.atttypid != column->vartype)
      TupleDescInitEntry(row, column->varattno, nullptr, column->vartype, column->vartypmod, 0);
  }
}

List* ColumnsOfEntry(RangeTblEntry& entry, int varno) {
  List* columns = NIL;
  expandRTE(&entry, varno, 0, VAR_RETURNING_DEFAULT, -1, true, nullptr, &columns);
  columns = list_truncate(columns, list_length(entry.eref->colnames));
  for (AttrNumber number = 0; ListCell& column : Cells(columns)) {
    ++number;
    if (entry.rtekind != RTE_RELATION || IsA(column.ptr_value, Var)) continue;
    const FormData_pg_attribute hidden = AttributeOf(entry.relid, number);
    if (OidIsValid(hidden.atttypid))
      column.ptr_value =
          makeVar(varno, number, hidden.atttypid, hidden.atttypmod, hidden.attcollation, 0);
  }
  return columns;
}

void InstallChangedColumnsHooks() {
  next_analysed = std::exchange(post_parse_analyze_hook, Analysed);
  next_info = std::exchange(get_relation_info_hook, LeaveRoom);
  next_planner = ReplaceHook(planner_hook, PlanQuery, standard_planner);
}

}  // namespace shellcube::postgres
