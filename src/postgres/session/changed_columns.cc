#include "postgres/session/changed_columns.h"

#include "base/test_point.h"
#include "postgres/nodes.h"
#include "postgres/session/derived_names.h"
#include "schema/column_changes.h"

extern "C" {
#include <parser/analyze.h>
#include <storage/proc.h>
#include <storage/procsignal.h>
}

namespace shellcube::postgres {
namespace {

planner_hook_type next_planner = nullptr;
post_parse_analyze_hook_type next_analysed = nullptr;

// In a table's entry, `enrtuples` reaches the planner, but is not stored with a view or function.
constexpr double kNamedByStatement = -1;

void MarkEntries(Node* node) {
  auto* entry = As<RangeTblEntry>(node);
  if (entry == nullptr) return ForEachChildWithQueries(node, MarkEntries, QTW_EXAMINE_RTES_BEFORE);
  if (entry->relkind != RELKIND_FOREIGN_TABLE) return;
  entry->enrtuples = kNamedByStatement;
  HoldPoint("read.parsed");
}

void Analysed(ParseState* state, Query* query, JumbleState* jumble) {
  if (next_analysed != nullptr) next_analysed(state, query, jumble);
  if (query->commandType == CMD_UTILITY) query = UtilityContainsQuery(query->utilityStmt);
  if (query != nullptr) MarkEntries(AsNode(query));
}

// Takes the marks off, and lists the table, number and name of each column that they cover. A
// derived table's own name is that of its column 0.
void TakeNames(Node* node, List*& names) {
  const auto* query = As<Query>(node);
  for (auto* entry : Each<RangeTblEntry>(query != nullptr ? query->rtable : NIL)) {
    if (entry->enrtuples != kNamedByStatement || entry->perminfoindex == 0) continue;
    entry->enrtuples = 0;
    if (IsDerived(entry->relid)) {
      names = lappend(names, ListOf(lappend_oid(NIL, entry->relid), makeInteger(InvalidAttrNumber),
                                    makeString(NameAsParsed(entry->relid))));
    }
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

PlannedStmt* PlanQuery(Query* query, const char* source, int options, ParamListInfo parameters) {
  List* names = NIL;
  Entered([&] { TakeNames(AsNode(query), names); });
  PlannedStmt* statement = next_planner(query, source, options, parameters);
  if (char** carried = NamesIn(*statement)) *carried = nodeToString(names);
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

void CheckNamesAreCurrent(const PlannedStmt& plan, const Snapshot& epoch) {
  char** carried = NamesIn(plan);
  if (carried == nullptr || *carried == nullptr) return;
  for (const auto* named : Each<List>(AsList(stringToNode(*carried)))) {
    const Oid relation = linitial_oid(Nth<List>(named, 0));
    const auto column = static_cast<AttrNumber>(intVal(Nth(named, 1)));
    const char* name = strVal(Nth(named, 2));
    if (column == InvalidAttrNumber) {
      CheckHasName(relation, name, epoch);
      continue;
    }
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

List* ColumnsOfEntry(RangeTblEntry& entry, int varno) {
  List* columns = NIL;
  expandRTE(&entry, varno, 0, VAR_RETURNING_DEFAULT, -1, true, nullptr, &columns);
  return list_truncate(columns, list_length(entry.eref->colnames));
}

void InstallChangedColumnsHooks() {
  next_analysed = std::exchange(post_parse_analyze_hook, Analysed);
  next_planner = ReplaceHook(planner_hook, PlanQuery, standard_planner);
}

}  // namespace shellcube::postgres
