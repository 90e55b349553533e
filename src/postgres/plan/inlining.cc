#include "postgres/plan/inlining.h"

#include "postgres/plan/scan_entry.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/switches.h"
#include "postgres/plan/tables.h"
#include "postgres/properties.h"
#include "postgres/session/row_types.h"

extern "C" {
#include <parser/parse_type.h>
}

namespace shellcube::postgres {
namespace {

// `depth` counts the Queries between the entry and the one that defines `with`.
bool Reads(const RangeTblEntry& entry, const CommonTableExpr& with, int depth) {
  return entry.rtekind == RTE_CTE && std::cmp_equal(entry.ctelevelsup, depth) &&
         strcmp(entry.ctename, with.ctename) == 0;
}

void Substitute(Node* node, const CommonTableExpr& with, bool is_fence, bool needs_steps,
                int depth) {
  if (auto* entry = As<RangeTblEntry>(node)) {
    if (!Reads(*entry, with, depth)) return;
    CHECK_FOR_INTERRUPTS();
    entry->rtekind = RTE_SUBQUERY;
    entry->subquery = As<Query>(Copy(with.ctequery));
    IncrementVarSublevelsUp(AsNode(entry->subquery), depth, 1);
    entry->security_barrier = is_fence;
    if (needs_steps) entry->enrname = entry->ctename;  // Only a named tuplestore uses that field.
    entry->ctename = nullptr;
    entry->ctelevelsup = 0;
    entry->coltypes = entry->coltypmods = entry->colcollations = NIL;
    return;
  }
  const int inner = IsA(node, Query) ? depth + 1 : depth;
  ForEachChild(
      node, [&](Node* child) { Substitute(child, with, is_fence, needs_steps, inner); },
      QTW_EXAMINE_RTES_AFTER);
}

// Whether PostgreSQL would compute it once, in full, before anything reads it.
bool IsStored(const CommonTableExpr& with) {
  return with.ctematerialized == CTEMaterializeAlways ||
         (with.ctematerialized == CTEMaterializeDefault && with.cterefcount > 1);
}

bool ShouldInline(const CommonTableExpr& with) {
  const Query& query = *As<Query>(with.ctequery);
  if (with.cterecursive || query.commandType != CMD_SELECT || query.rowMarks != NIL) return false;
  if (with.cterefcount <= 1 && !IsStored(with)) return !contain_volatile_functions(with.ctequery);
  const bool is_cheap =
      query.rtable == NIL || Nth<RangeTblEntry>(query.rtable, 0)->rtekind == RTE_VALUES;
  return IsRepeatable(with.ctequery) &&
         (with.cterefcount <= 1 ||
          ((is_cheap || ReadsFacts(with.ctequery) || ReadsLargeTable(with.ctequery)) &&
           !DependsOnOrder(with.ctequery)));
}

// Only one copy may draw random numbers.
bool SuitsSteps(const CommonTableExpr& with) {
  const Query& query = *As<Query>(with.ctequery);
  return !with.cterecursive && query.commandType == CMD_SELECT && query.rowMarks == NIL &&
         ReadsFacts(with.ctequery) && (with.cterefcount == 1 || IsRepeatable(with.ctequery));
}

// Marks the queries that AsSubquery makes. PostgreSQL no longer uses it.
constexpr QuerySource kOfRecursion = QSRC_PARSER;

bool ReadsOtherWith(Node* node) {
  if (const auto* entry = As<RangeTblEntry>(node))
    return entry->rtekind == RTE_CTE && !entry->self_reference;
  return AnyChildWithQueries(node, ReadsOtherWith, QTW_EXAMINE_RTES_BEFORE);
}

// The names of the recursive queries that PostgreSQL may stop reading early, under an unsorted
// LIMIT or an EXISTS. That may be all that ends them.
List* PartlyReadRecursions(Node* statement) {
  List* partly_read = NIL;
  List* recursions = NIL;
  const auto visit = [&](this auto self, Node* node, bool may_stop) -> void {
    if (const auto* entry = As<RangeTblEntry>(node)) {
      if (may_stop && entry->rtekind == RTE_CTE && !entry->self_reference)
        partly_read = list_append_unique(partly_read, makeString(entry->ctename));
      return;
    }
    if (IsA(node, CommonTableExpr)) {
      const auto* with = castNode(CommonTableExpr, node);
      may_stop = list_member(partly_read, makeString(with->ctename));
      if (may_stop && with->cterecursive)
        recursions = list_append_unique(recursions, makeString(with->ctename));
    } else if (const auto* link = As<SubLink>(node)) {
      may_stop = link->subLinkType == EXISTS_SUBLINK && !contain_vars_of_level(link->subselect, 1);
    } else if (const auto* query = As<Query>(node)) {
      may_stop = (may_stop || query->limitCount != nullptr) && query->sortClause == NIL &&
                 !IsGrouped(*query);
    }
    ForEachChildWithQueries(
        node, [&](Node* child) { self(child, may_stop); }, QTW_EXAMINE_RTES_BEFORE);
  };
  for (int known = -1; known < list_length(partly_read);) {
    known = list_length(partly_read);
    visit(statement, false);
  }
  return recursions;
}

// A WITH query that isn't recursive, and selects all of that one. Null unless steps may take it.
CommonTableExpr* AsSubquery(const CommonTableExpr& with) {
  if (!IsEnabled(PlannerPass::kRecursion) || !ReadsFacts(with.ctequery)) return nullptr;
  Query* all = makeNode(Query);
  all->commandType = CMD_SELECT;
  all->querySource = kOfRecursion;
  all->canSetTag = all->hasRecursive = true;
  all->cteList = ListOf(Copy(Shallow(&with)));
  ParseState* parser = make_parsestate(nullptr);
  ParseNamespaceItem* item =
      addRangeTableEntryForCTE(parser, Nth<CommonTableExpr>(all->cteList, 0), 0,
                               makeRangeVar(nullptr, with.ctename, -1), true);
  addNSItemToQuery(parser, item, true, true, true);
  all->targetList = expandNSItemAttrs(parser, item, 0, false, -1);
  all->rtable = parser->p_rtable;
  all->jointree = makeFromExpr(parser->p_joinlist, nullptr);
  if (RecursionIn(*all) == nullptr) return nullptr;
  CommonTableExpr* plain = Shallow(&with);
  plain->ctequery = AsNode(all);
  plain->cterecursive = false;
  return plain;
}

bool HasRiskyCondition(Node* node) {
  Node* condition = nullptr;
  if (const auto* list = As<FromExpr>(node)) condition = list->quals;
  if (const auto* join = As<JoinExpr>(node)) condition = join->quals;
  if (const auto* query = As<Query>(node)) condition = query->havingQual;
  return (condition != nullptr && MayFail(condition)) ||
         AnyChild(node, HasRiskyCondition, QTW_IGNORE_JOINALIASES);
}

// In nodes. A table's list of columns is copied with it.
std::size_t SizeOf(Node* node) {
  if (const auto* entry = As<RangeTblEntry>(node))
    return 1 + (static_cast<std::size_t>(list_length(entry->eref->colnames)) / 4);
  std::size_t size = 1;
  ForEachChild(node, [&](Node* child) { size += SizeOf(child); }, QTW_EXAMINE_RTES_BEFORE);
  return size;
}

std::size_t RoomIn(Query& query, std::size_t most_size) {
  Node* node = AsNode(&query);
  return HasWithQueries(node) ? most_size - std::min(most_size, SizeOf(node)) : 0;
}

// Copies of its readers count, which cterefcount doesn't know of.
std::size_t ReadersOf(Node* node, const CommonTableExpr& with, int depth) {
  if (const auto* entry = As<RangeTblEntry>(node)) return Reads(*entry, with, depth) ? 1 : 0;
  const int inner = IsA(node, Query) ? depth + 1 : depth;
  std::size_t readers = 0;
  ForEachChildWithQueries(
      node, [&](Node* child) { readers += ReadersOf(child, with, inner); },
      QTW_EXAMINE_RTES_BEFORE);
  return readers;
}

// Without `stored`, it takes only those that any plan evaluates alike. Copies use up `room`.
void Inline(Node* node, std::optional<const List*> stored, std::size_t& room) {
  if (auto* query = As<Query>(node); query != nullptr && query->querySource != kOfRecursion) {
    for (auto* with : Each<CommonTableExpr>(list_copy(query->cteList))) {
      const bool needs_steps = !ShouldInline(*with);
      const CommonTableExpr* taken = with->cterecursive && stored ? AsSubquery(*with) : with;
      if (needs_steps && (!stored || taken == nullptr || !SuitsSteps(*taken) ||
                          list_member(*stored, makeString(with->ctename))))
        continue;
      const std::size_t readers = ReadersOf(node, *with, -1);
      const std::size_t growth = readers > 1 ? (readers - 1) * SizeOf(with->ctequery) : 0;
      if (growth > room) continue;
      room -= growth;
      query->cteList = list_delete_ptr(query->cteList, with);
      Substitute(node, *taken, IsStored(*with) && HasRiskyCondition(node), needs_steps, -1);
    }
  }
  ForEachChildWithQueries(node, [&](Node* child) { Inline(child, stored, room); });
}

}  // namespace

void InlineFunctions(Node* node, PlannerGlobal& dependencies) {
  auto* entry = As<RangeTblEntry>(node);
  if (entry == nullptr) {
    return ForEachChildWithQueries(
        node, [&](Node* child) { InlineFunctions(child, dependencies); }, QTW_EXAMINE_RTES_AFTER);
  }
  const auto* call = entry->rtekind == RTE_FUNCTION
                         ? As<FuncExpr>(Nth<RangeTblFunction>(entry->functions, 0)->funcexpr)
                         : nullptr;
  if (call == nullptr || call->funcid < FirstNormalObjectId) return;
  PlannerInfo root{.type = T_PlannerInfo, .glob = &dependencies};
  RangeTblEntry* simplified = Shallow(entry);
  simplified->functions = AsList(eval_const_expressions(&root, AsNode(entry->functions)));
  CheckSignatureIsCurrent(call->funcid);
  Query* body = inline_set_returning_function(&root, simplified);
  if (body == nullptr) return;
  InlineFunctions(AsNode(body), dependencies);
  // A view's entry has no names for the columns that the rows have gained since.
  while (list_length(entry->eref->colnames) < ExecCleanTargetListLength(body->targetList))
    entry->eref->colnames = lappend(entry->eref->colnames, makeString(pstrdup("?column?")));
  if (!IsEnabled(PlannerPass::kInlineFunctions) || !ReadsFacts(AsNode(body))) return;
  entry->rtekind = RTE_SUBQUERY;
  entry->subquery = body;
  entry->functions = NIL;
}

bool HidesRows(const RangeTblEntry& entry) {
  return entry.security_barrier && OidIsValid(entry.relid);
}

// Planning takes about a kilobyte for each node.
std::size_t MostInlinedSize(Query& query) {
  constexpr std::size_t kAnySize = 20'000;
  constexpr std::size_t kTimesAsWritten = 20;
  Node* node = AsNode(&query);
  return kAnySize + (HasWithQueries(node) ? kTimesAsWritten * SizeOf(node) : 0);
}

void InlineWithQueries(Query& query, std::size_t most_size) {
  std::size_t room = RoomIn(query, most_size);
  Inline(AsNode(&query), std::nullopt, room);
}

void InlineForSteps(Query& query, const List* stored, std::size_t most_size) {
  std::size_t room = RoomIn(query, most_size);
  Inline(AsNode(&query), list_concat(PartlyReadRecursions(AsNode(&query)), stored), room);
}

bool HasWithQueries(Node* node) {
  const auto* query = As<Query>(node);
  return (query != nullptr && query->cteList != NIL) || AnyChildWithQueries(node, HasWithQueries);
}

bool NeedsSteps(const RangeTblEntry& entry) {
  return entry.rtekind == RTE_SUBQUERY && entry.enrname != nullptr;
}

const CommonTableExpr* RecursionIn(const Query& query) {
  if (query.querySource != kOfRecursion || list_length(query.cteList) != 1 ||
      list_length(query.rtable) != 1 || query.hasSubLinks)
    return nullptr;
  const auto& with = *Nth<CommonTableExpr>(query.cteList, 0);
  const Query& body = *As<Query>(with.ctequery);
  const auto* operation = As<SetOperationStmt>(body.setOperations);
  const auto* later = operation != nullptr ? As<RangeTblRef>(operation->rarg) : nullptr;
  if (!with.cterecursive || !Reads(*Nth<RangeTblEntry>(query.rtable, 0), with, 0) ||
      later == nullptr || !operation->all || body.cteList != NIL || with.search_clause != nullptr ||
      with.cycle_clause != nullptr)
    return nullptr;
  const Query& round = *rt_fetch(later->rtindex, body.rtable)->subquery;
  const auto is_itself = [&](const RangeTblEntry* entry) { return Reads(*entry, with, 2); };
  Node* whole = AsNode(Shallow(&query));
  const bool suits = IsPlainSelect(round) && !IsGrouped(round) && round.distinctClause == NIL &&
                     round.sortClause == NIL && round.setOperations == nullptr &&
                     std::ranges::any_of(Each<RangeTblEntry>(round.rtable), is_itself) &&
                     !ReadsOtherWith(with.ctequery) && !ReachesOut(whole) && IsRepeatable(whole);
  return suits ? &with : nullptr;
}

char* CopyLeftIn(Node* node) {
  char* name = nullptr;
  const auto find = [&](this auto self, Node* part) -> bool {
    const auto* entry = As<RangeTblEntry>(part);
    if (entry == nullptr) return AnyChild(part, self, QTW_EXAMINE_RTES_BEFORE);
    if (NeedsSteps(*entry)) name = entry->enrname;
    const Request* request = RequestIn(*entry);
    return name != nullptr ||
           (request != nullptr && request->supplied != NIL && self(AsNode(request->supplied)));
  };
  find(node);
  return name;
}

}  // namespace shellcube::postgres
