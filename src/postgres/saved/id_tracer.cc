#include "postgres/saved/id_tracer.h"

#include "postgres/nodes.h"
#include "postgres/session/snapshot.h"

extern "C" {
#include <catalog/dependency.h>
}

namespace shellcube::postgres {
namespace {

constexpr IdTrace kDoubted{.is_doubted = true};
constexpr IdTrace kTyped{.other = IdTrace::kTyped};
constexpr IdTrace kUnknown{.other = IdTrace::kUnknown};
constexpr IdTrace kFigure{.other = IdTrace::kFigure};

bool IsAnalysts(Oid function) {
  return function >= FirstNormalObjectId &&
         !OidIsValid(getExtensionOfObject(ProcedureRelationId, function));
}

bool ReadsUnseen(Oid function, void* callers);

bool MayRead(Node* node, Vector<Oid>& callers) {
  const auto* query = As<Query>(node);
  return (query != nullptr && query->rteperminfos != NIL) ||
         check_functions_in_node(node, ReadsUnseen, &callers) ||
         AnyChild(node, [&](Node* child) { return MayRead(child, callers); });
}

// Whether its result may come from a table, and not only from its arguments.
bool ReadsUnseen(Oid function, void* callers) {
  if (!IsAnalysts(function)) {
    const std::string_view name = FunctionName(function);
    return name.contains("_to_xml") || name == "ts_stat" || name == "current_setting";
  }
  auto& seen = *static_cast<Vector<Oid>*>(callers);
  if (std::ranges::contains(seen, function)) return false;
  seen.push_back(function);
  HeapTuple row = SearchSysCacheCopy1(PROCOID, function);
  bool is_text = true;
  const Datum body =
      row != nullptr ? SysCacheGetAttr(PROCOID, row, Anum_pg_proc_prosqlbody, &is_text) : 0;
  return is_text ? func_volatile(function) != PROVOLATILE_IMMUTABLE
                 : MayRead(AsNode(stringToNode(TextDatumGetCString(body))), seen);
}

// A cast to any other type might print an id otherwise.
bool KeepsValue(Node* node) {
  if (IsA(node, List) || IsA(node, CoerceToDomain) || IsA(node, CollateExpr) ||
      IsA(node, CoalesceExpr) || IsA(node, MinMaxExpr))
    return true;
  const auto* call = As<FuncExpr>(node);
  const bool is_cast = IsA(node, RelabelType) || IsA(node, CoerceViaIO) ||
                       (call != nullptr && (call->funcformat == COERCE_EXPLICIT_CAST ||
                                            call->funcformat == COERCE_IMPLICIT_CAST));
  constexpr auto kPlain =
      std::to_array<Oid>({INT2OID, INT4OID, INT8OID, NUMERICOID, TEXTOID, VARCHAROID, BPCHAROID});
  const bool may_cut = call != nullptr && call->funcformat == COERCE_EXPLICIT_CAST &&
                       TypeCategory(exprType(node)) == TYPCATEGORY_STRING && exprTypmod(node) >= 0;
  return is_cast && !may_cut && std::ranges::contains(kPlain, exprType(node));
}

bool ReadsColumn(Node* node) {
  return IsA(node, Var) || IsA(node, SubLink) || AnyChild(node, ReadsColumn);
}

// Requires: it is no set operation.
Node* OutputOf(const Query& query, AttrNumber column) {
  const TargetEntry* entry = get_tle_by_resno(
      query.commandType == CMD_SELECT ? query.targetList : query.returningList, column);
  return entry != nullptr ? AsNode(entry->expr) : nullptr;
}

// For a value that needn't be its own row's.
IdTrace From(Node* chooser, IdTrace trace) {
  trace.origin = {chooser, InvalidAttrNumber};
  return trace;
}

// The subquery of a multiple assignment.
const SubLink* FindAssigned(Node* node, int number) {
  const auto* found = As<SubLink>(node);
  if (found != nullptr) return found->subLinkId == number ? found : nullptr;
  AnyChild(node, [&](Node* child) {
    if (!IsA(child, Query)) found = FindAssigned(child, number);
    return found != nullptr;
  });
  return found;
}

}  // namespace

bool MayHoldIds(Oid type) {
  const TYPCATEGORY category = TypeCategory(type);
  return category != TYPCATEGORY_BOOLEAN && category != TYPCATEGORY_DATETIME &&
         category != TYPCATEGORY_TIMESPAN;
}

bool IsFactTable(std::string_view table) {
  if (!Snapshot::Latest().tables) Snapshot::Look();
  return std::ranges::contains(*Snapshot::Latest().tables, table, &FactTable::name);
}

bool AreOfOneEntity(std::string_view table, std::string_view other) {
  if (table == other) return true;
  const auto entity = [](std::string_view name) -> const pb::ColumnSchema& {
    const FactTables& tables = *Snapshot::Latest().tables;
    const auto found = std::ranges::find(tables, name, &FactTable::name);
    return found != tables.end() ? (*found)->description().schema().entity()
                                 : pb::ColumnSchema::default_instance();
  };
  if (!Snapshot::Latest().tables) Snapshot::Look();
  const pb::ColumnSchema& a = entity(table);
  const pb::ColumnSchema& b = entity(other);
  return !a.name().empty() && a.name() == b.name() &&
         (a.type() == pb::TYPE_TEXT) == (b.type() == pb::TYPE_TEXT);
}

void IdTrace::Add(const IdTrace& more) {
  const bool are_both = kind != kNone && more.kind != kNone;
  const bool are_strangers =
      table != nullptr && more.table != nullptr && !AreOfOneEntity(table, more.table);
  other = are_strangers ? kFigure : std::max(other, more.other);
  is_doubted |= more.is_doubted;
  if (table == nullptr) table = more.table;
  if (are_both && origin != more.origin) {
    origin = {};
  } else if (more.kind != kNone) {
    origin = more.origin;
  }
  kind = std::max(kind, more.kind);
}

IdTrace IdTrace::AtLeast(Kind least) const {
  IdTrace raised = *this;
  if (kind != kNone) raised.kind = std::max(kind, least);
  return raised;
}

IdTracer::IdTracer(const Query& query, ColumnTracer of_column, Author author)
    : query_(query),
      of_column_(of_column),
      author_(author),
      known_(Own<Traces>()),
      recursive_(Own<Traces>()),
      met_(Own<Places>()) {
  auto& meetings = *Own<std::vector<Meeting>>();
  ForEachChild(
      AsNode(const_cast<Query*>(&query)),  // NOLINT
      [&](Node* child) { FindMeetings(child, meetings); }, QTW_IGNORE_JOINALIASES);
  const auto is_met = [&](const Place& column) { return met_->contains(column); };
  for (std::size_t before = SIZE_MAX; std::exchange(before, met_->size()) != met_->size();) {
    for (const Meeting& one : meetings) {
      if (one.has_ids || std::ranges::any_of(one.columns, is_met))
        met_->insert(one.columns.begin(), one.columns.end());
    }
  }
  known_->clear();
  recursive_->clear();
}

IdTracer::IdTracer(const Query& query, const IdTracer& outer)
    : query_(query),
      outer_(&outer),
      of_column_(outer.of_column_),
      author_(outer.author_),
      known_(outer.known_),
      recursive_(outer.recursive_),
      met_(outer.met_) {}

void IdTracer::FindMeetings(Node* node, std::vector<Meeting>& all) const {
  check_stack_depth();
  if (const auto* query = As<Query>(node)) {
    const IdTracer inside(*query, *this);
    return ForEachChild(
        node, [&](Node* child) { inside.FindMeetings(child, all); }, QTW_IGNORE_JOINALIASES);
  }
  const auto* link = As<SubLink>(node);
  const auto meet = [&](Node* condition) {
    const OpExpr* test = BinaryOperation(condition);
    if (test == nullptr || BuiltinOperatorName(test->opno) != "=") return;
    if (link == nullptr && !std::ranges::all_of(Each(test->args), ReadsColumn)) return;
    Meeting& meeting = all.emplace_back();
    for (Node* side : Each(test->args)) {
      const auto* output = As<Param>(strip_implicit_coercions(side));
      if (link != nullptr && output != nullptr && output->paramkind == PARAM_SUBLINK) {
        const IdTracer inside(*castNode(Query, link->subselect), *this);
        const auto column = static_cast<AttrNumber>(output->paramid);
        inside.AddCopiedOutput(column, meeting.columns);
        meeting.has_ids |= inside.OfOutput(column).kind == IdTrace::kId;
      } else {
        AddCopied(side, meeting.columns);
        meeting.has_ids |= Of(side).kind == IdTrace::kId;
      }
    }
  };
  if (link == nullptr) {
    meet(node);
  } else if (link->testexpr != nullptr) {
    for (Node* condition : Each(Conjuncts(link->testexpr))) meet(condition);
  }
  ForEachChild(node, [&](Node* child) { FindMeetings(child, all); });
}

void IdTracer::AddCopied(Node* node, Places& all) const {
  check_stack_depth();
  if (node == nullptr) return;
  if (KeepsValue(node)) return ForEachChild(node, [&](Node* child) { AddCopied(child, all); });
  const auto* var = As<Var>(node);
  if (var == nullptr || var->varattno <= 0) return;
  const IdTracer& level = Above(var->varlevelsup);
  const RangeTblEntry& entry = *rt_fetch(var->varno, level.query_.rtable);
  if (!all.emplace(&entry, var->varattno).second) return;
  if (entry.rtekind == RTE_SUBQUERY) {
    IdTracer(*entry.subquery, level).AddCopiedOutput(var->varattno, all);
  } else if (entry.rtekind == RTE_JOIN || entry.rtekind == RTE_GROUP) {
    const List* values = entry.rtekind == RTE_JOIN ? entry.joinaliasvars : entry.groupexprs;
    level.AddCopied(Nth(values, var->varattno - 1), all);
  } else if (const auto* with = entry.rtekind == RTE_CTE ? level.WithOf(entry) : nullptr) {
    IdTracer(*castNode(Query, with->ctequery), level.Above(entry.ctelevelsup))
        .AddCopiedOutput(var->varattno, all);
  }
}

void IdTracer::AddCopiedOutput(AttrNumber column, Places& all) const {
  if (query_.setOperations == nullptr) return AddCopied(OutputOf(query_, column), all);
  for (const auto* branch : Each<RangeTblEntry>(query_.rtable)) {
    if (branch->rtekind == RTE_SUBQUERY)
      IdTracer(*branch->subquery, *this).AddCopiedOutput(column, all);
  }
}

IdTrace IdTracer::Of(Node* node) const {
  check_stack_depth();
  if (node == nullptr) return {};
  if (IsA(node, TargetEntry)) {
    const TargetEntry& entry = *castNode(TargetEntry, node);
    if (entry.resjunk) return {};  // It only orders the rows.
    return query_.setOperations != nullptr ? OfOutput(entry.resno) : Of(AsNode(entry.expr));
  }
  if (IsA(node, CaseWhen)) return Of(AsNode(castNode(CaseWhen, node)->result));
  if (IsA(node, RangeTblFunction)) return Of(castNode(RangeTblFunction, node)->funcexpr);
  if (IsA(node, List) || IsA(node, TableFunc)) return OfParts(node);
  if (IsA(node, GroupingFunc) || !MayHoldIds(exprType(node))) return {};
  if (const auto* constant = As<Const>(node)) {
    if (constant->constisnull) return {};
    // That of a default, a view or a rule has no place in the statement's text.
    if (constant->location < 0) return kUnknown;
    return author_ == Author::kBuilder ? kDoubted : kTyped;
  }
  if (const auto* var = As<Var>(node)) return OfVar(*var);
  if (const auto* parameter = As<Param>(node)) return OfParameter(*parameter);
  if (const auto* call = As<Aggref>(node)) return OfCall(node, call->aggfnoid, call->args);
  if (const auto* call = As<WindowFunc>(node)) return OfCall(node, call->winfnoid, call->args);
  if (IsA(node, NullIfExpr)) return From(node, Of(Nth(castNode(NullIfExpr, node)->args, 0)));
  if (IsA(node, FuncExpr) && KeepsValue(node)) return Of(Nth(castNode(FuncExpr, node)->args, 0));
  if (const auto* link = As<SubLink>(node)) {
    return IdTracer(*castNode(Query, link->subselect), *this)
        .OfOutput(1)
        .AtLeast(link->subLinkType == ARRAY_SUBLINK ? IdTrace::kGathered : IdTrace::kId);
  }
  if (const auto* choice = As<CaseExpr>(node)) {
    IdTrace all = Of(AsNode(choice->args));
    all.Add(Of(AsNode(choice->defresult)));
    if (all.other == IdTrace::kTyped) all.other = IdTrace::kUnknown;
    return all.kind == IdTrace::kId ? From(node, all) : all;
  }
  IdTrace all = OfParts(node);
  all.is_doubted |= check_functions_in_node(node, ReadsUnseen, New<Vector<Oid>>());
  return all;
}

IdTrace IdTracer::OfParts(Node* node) const {
  IdTrace all;
  // As in `cost * 100`.
  const bool is_arithmetic = author_ == Author::kBuilder && IsA(node, OpExpr) &&
                             TypeCategory(exprType(node)) == TYPCATEGORY_NUMERIC;
  ForEachChild(node, [&](Node* child) {
    if (!is_arithmetic || !IsA(strip_implicit_coercions(child), Const)) all.Add(Of(child));
  });
  if (KeepsValue(node)) return all;
  all.other = std::max(all.other, IdTrace::kUnknown);
  return all.AtLeast(IdTrace::kComputed);
}

IdTrace IdTracer::OfOutput(AttrNumber column) const {
  if (query_.setOperations == nullptr) return Of(OutputOf(query_, column));
  return OfBranches(query_.setOperations, column);
}

IdTrace IdTracer::OfBranches(Node* part, AttrNumber column) const {
  check_stack_depth();
  if (const auto* leaf = As<RangeTblRef>(part))
    return OfEntry(*rt_fetch(leaf->rtindex, query_.rtable), column);
  const SetOperationStmt& operation = *castNode(SetOperationStmt, part);
  IdTrace all = OfBranches(operation.larg, column);
  if (operation.op == SETOP_EXCEPT) return all;
  const IdTrace right = OfBranches(operation.rarg, column);
  if (operation.op == SETOP_INTERSECT && all.kind != right.kind)
    return all.kind > right.kind ? all : right;
  all.Add(right);
  return all;
}

IdTrace IdTracer::OfCall(Node* call, Oid function, const List* arguments) const {
  static constexpr auto kPicks = std::to_array<std::string_view>(
      {"min", "max", "any_value", "mode", "first", "last", "percentile_disc", "lag", "lead",
       "first_value", "last_value", "nth_value"});
  const std::string_view name = FunctionName(function);
  if (!IsAnalysts(function) && std::ranges::contains(kPicks, name) &&
      !type_is_array(exprType(call))) {
    IdTrace picked = Of(Nth(arguments, 0));
    if ((name == "lag" || name == "lead") && list_length(arguments) == 3)
      picked.Add(Of(Nth(arguments, 2)));
    return From(call, picked);
  }
  const IdTrace given = Of(AsNode(const_cast<List*>(arguments)));  // NOLINT
  if (TypeCategory(get_func_rettype(function)) != TYPCATEGORY_NUMERIC)
    return given.AtLeast(IdTrace::kGathered);
  // The mean of one id is that id.
  return {.other = IdTrace::kFigure,
          .is_doubted = (name != "count" || IsAnalysts(function)) &&
                        (given.kind == IdTrace::kId || (IsAnalysts(function) && given.is_doubted))};
}

IdTrace IdTracer::OfParameter(const Param& parameter) const {
  if (parameter.paramkind != PARAM_MULTIEXPR) return author_ == Author::kClient ? kTyped : kDoubted;
  // SET (a, b) = (SELECT ...): the subquery's number is above the column's.
  const SubLink* link =
      FindAssigned(AsNode(const_cast<Query*>(&query_)), parameter.paramid >> 16);  // NOLINT
  if (link == nullptr) return kDoubted;
  return IdTracer(*castNode(Query, link->subselect), *this)
      .OfOutput(static_cast<AttrNumber>(parameter.paramid & 0xFFFF));
}

const IdTracer& IdTracer::Above(Index levels) const {
  return levels == 0 ? *this : outer_->Above(levels - 1);
}

IdTrace IdTracer::OfVar(const Var& var) const {
  const IdTracer& level = Above(var.varlevelsup);
  const RangeTblEntry& entry = *rt_fetch(var.varno, level.query_.rtable);
  if (var.varattno < 0) return {};
  if (var.varattno == 0) {
    IdTrace all;
    for (int column = 1; column <= list_length(entry.eref->colnames); ++column)
      all.Add(level.OfEntry(entry, static_cast<AttrNumber>(column)));
    return all.AtLeast(IdTrace::kComputed);
  }
  const IdTrace trace = level.OfEntry(entry, var.varattno);
  const bool is_unsure = trace.is_doubted || trace.kind == IdTrace::kNone;
  if (!is_unsure || trace.other == IdTrace::kFigure) return trace;
  Var own = var;
  own.varlevelsup = 0;
  IdTrace ids = level.IdsEquatedWith(own, AsNode(level.query_.jointree));
  if (ids.kind == IdTrace::kNone) return trace;
  ids.origin = {&entry, var.varattno};
  return ids;
}

// What the test equates the column with.
IdTrace IdTracer::OfEquated(const Var& var, Node* test) const {
  const auto* link = As<SubLink>(test);
  if (link != nullptr && link->subLinkType == EXISTS_SUBLINK) {
    const Query& tested = *castNode(Query, link->subselect);
    // Either can give a row where none matches.
    if (tested.hasAggs || tested.havingQual != nullptr || tested.groupingSets != NIL) return {};
    Var outer = var;
    ++outer.varlevelsup;
    return IdTracer(tested, *this).IdsEquatedWith(outer, AsNode(tested.jointree));
  }
  if (link != nullptr && link->subLinkType != ANY_SUBLINK) return {};
  const OpExpr* equality = BinaryOperation(link != nullptr ? link->testexpr : test);
  if (equality == nullptr || BuiltinOperatorName(equality->opno) != "=") return {};
  for (const int side : {0, 1}) {
    const auto* own = As<Var>(strip_implicit_coercions(Nth(equality->args, side)));
    const auto* other = As<Var>(strip_implicit_coercions(Nth(equality->args, 1 - side)));
    if (own == nullptr || own->varlevelsup != var.varlevelsup || own->varno != var.varno ||
        own->varattno != var.varattno)
      continue;
    if (link != nullptr && !contain_vars_of_level(link->subselect, 1))
      return IdTracer(*castNode(Query, link->subselect), *this).OfOutput(1);
    if (other != nullptr && other->varlevelsup == 0 && other->varattno > 0)
      return OfEntry(*rt_fetch(other->varno, query_.rtable), other->varattno);
  }
  return {};
}

// A column holds ids if no row gets past the FROM and WHERE clauses unless it equals one.
IdTrace IdTracer::IdsEquatedWith(const Var& var, Node* from) const {
  Node* condition = nullptr;
  const List* parts = NIL;
  if (const auto* list = As<FromExpr>(from)) {
    condition = list->quals;
    parts = list->fromlist;
  } else if (const auto* join = As<JoinExpr>(from)) {
    if (join->jointype == JOIN_INNER) condition = join->quals;
    // A side that has no match is all NULL, but a column of an outer query keeps its value.
    if (join->jointype == JOIN_INNER || var.varlevelsup == 0)
      parts = ListOf(join->larg, join->rarg);
  }
  for (Node* test : Each(condition != nullptr ? Conjuncts(condition) : NIL)) {
    if (const IdTrace ids = OfEquated(var, test); ids.IsProvedId()) return ids;
  }
  for (Node* part : Each(parts)) {
    if (const IdTrace ids = IdsEquatedWith(var, part); ids.IsProvedId()) return ids;
  }
  return {};
}

IdTrace IdTracer::OfEntry(const RangeTblEntry& entry, AttrNumber column) const {
  const Place key(&entry, column);
  if (const auto [found, is_new] = known_->try_emplace(key); !is_new) return found->second;
  IdTrace trace = Follow(entry, column);
  trace.is_doubted |= trace.kind == IdTrace::kNone && met_->contains(key);
  return (*known_)[key] = trace;
}

IdTrace IdTracer::Follow(const RangeTblEntry& entry, AttrNumber column) const {
  const auto nth = [&](const List* list) {
    return column <= list_length(list) ? Of(Nth(list, column - 1)) : IdTrace();
  };
  IdTrace all;
  switch (entry.rtekind) {
    case RTE_RELATION:
    case RTE_NAMEDTUPLESTORE:
      all = of_column_(entry.relid, column);
      all.origin = {&entry, all.kind == IdTrace::kComputed ? all.origin.column : column};
      return all;
    case RTE_SUBQUERY:
      return IdTracer(*entry.subquery, *this).OfOutput(column);
    case RTE_JOIN:
      return nth(entry.joinaliasvars);
    case RTE_GROUP:
      all = nth(entry.groupexprs);
      if (query_.groupingSets != NIL) all.origin = {&entry, column};  // Any may be NULL alone.
      return all;
    case RTE_VALUES:
      for (const auto* row : Each<List>(entry.values_lists)) all.Add(nth(row));
      return all;
    case RTE_FUNCTION:
      return Of(AsNode(entry.functions));
    case RTE_TABLEFUNC:
      return Of(AsNode(entry.tablefunc));
    case RTE_CTE:
      all = OfWith(entry, column);
      if (!entry.self_reference) all.origin.path = absl::HashOf(all.origin.path, &entry);
      return all;
    default:
      return kDoubted;
  }
}

const CommonTableExpr* IdTracer::WithOf(const RangeTblEntry& entry) const {
  for (const auto* with : Each<CommonTableExpr>(Above(entry.ctelevelsup).query_.cteList)) {
    if (strcmp(with->ctename, entry.ctename) == 0) return with;
  }
  return nullptr;
}

IdTrace IdTracer::OfWith(const RangeTblEntry& entry, AttrNumber column) const {
  const IdTracer& level = Above(entry.ctelevelsup);
  const CommonTableExpr* with = WithOf(entry);
  if (with == nullptr) return kDoubted;
  IdTracer inside(*castNode(Query, with->ctequery), level);
  if (!with->cterecursive) return inside.OfOutput(column);
  if (entry.self_reference) {  // What is computed from another row's id doesn't go with this one's.
    const IdTrace earlier = (*recursive_)[{with, column}];
    return earlier.kind == IdTrace::kComputed ? earlier.AtLeast(IdTrace::kGathered) : earlier;
  }
  // Each round carries a value one column further. SEARCH and CYCLE have added theirs by now.
  const auto columns = static_cast<AttrNumber>(list_length(with->ctecolnames));
  for (int round = 0; round <= columns; ++round) {
    inside.known_ = Own<Traces>();
    for (AttrNumber one = 1; one <= columns; ++one) {
      const IdTrace trace = inside.OfOutput(one);
      (*recursive_)[{with, one}] = trace;
    }
  }
  return (*recursive_)[{with, column}];
}

}  // namespace shellcube::postgres
