#include "postgres/session/table_lists.h"

#include "postgres/nodes.h"
#include "postgres/session/snapshot.h"

namespace shellcube::postgres {
namespace {

planner_hook_type next_planner = nullptr;

// Drivers compare it as text, too.
bool IsKind(Node* node, const Query& query) {
  if (const auto* cast = As<FuncExpr>(node))
    return cast->funcid == F_TEXT_CHAR && IsKind(Nth(cast->args, 0), query);
  const auto* var = As<Var>(node);
  return var != nullptr && var->varlevelsup == 0 && var->varattno == Anum_pg_class_relkind &&
         rt_fetch(var->varno, query.rtable)->relid == RelationRelationId;
}

bool IsSameForEachRow(Node* node) {
  return !IsA(node, Var) && !IsA(node, SubLink) && !contain_volatile_functions(node) &&
         !AnyChild(node, [](Node* child) { return !IsSameForEachRow(child); });
}

// Whether the node is `relkind = x` or `relkind = ANY (x)`, for an x that the client has chosen.
bool TestsKind(Node* node, const Query& query) {
  const auto accepts = [&](const auto* test) {
    return test != nullptr && BuiltinOperatorName(test->opno) == "=" &&
           IsKind(Nth(test->args, 0), query) && IsSameForEachRow(Nth(test->args, 1));
  };
  const auto* list = As<ScalarArrayOpExpr>(node);
  return accepts(As<OpExpr>(node)) || (accepts(list) && list->useOr);
}

Node* WithKind(Node* test, char kind) {
  const auto replace = [kind](this auto self, Node* node) -> Node* {
    const auto* var = As<Var>(node);
    return var != nullptr && var->vartype == CHAROID && var->varattno == Anum_pg_class_relkind
               ? ConstantLike(node, CharGetDatum(kind))
               : MapChildren(node, self);
  };
  return replace(test);
}

// Only where accepting more rows makes the whole condition accept more.
Node* Widened(Node* condition, const Query& query) {
  if (auto* logic = As<BoolExpr>(condition); logic != nullptr && logic->boolop != NOT_EXPR) {
    for (ListCell& cell : Cells(logic->args))
      cell.ptr_value = Widened(AsNode(cell.ptr_value), query);
  }
  if (!TestsKind(condition, query)) return condition;
  Node* kind = Nth(pull_var_clause(condition, 0), 0);
  Node* is_foreign = Operator("=", kind, ConstantLike(kind, CharGetDatum(RELKIND_FOREIGN_TABLE)));
  return AsNode(make_orclause(
      ListOf(condition, Conjunction(ListOf(is_foreign, WithKind(condition, RELKIND_RELATION))))));
}

void WidenJoins(Node* from, const Query& query) {
  if (auto* join = As<JoinExpr>(from)) {
    join->quals = Widened(join->quals, query);
    WidenJoins(join->larg, query);
    WidenJoins(join->rarg, query);
  } else if (auto* list = As<FromExpr>(from)) {
    list->quals = Widened(list->quals, query);
    for (Node* member : Each(list->fromlist)) WidenJoins(member, query);
  }
}

// Null if there is none, or it has just been dropped.
const char* CurrentSchema() {
  const List* path = fetch_search_path(false);
  return path != NIL ? get_namespace_name(linitial_oid(path)) : nullptr;
}

const char* NameIn(Node* node) {
  if (const auto* call = As<FuncExpr>(node); call != nullptr && call->funcid == F_CURRENT_SCHEMA)
    return CurrentSchema();
  const auto* name = As<Const>(node);
  return name != nullptr && name->consttype == NAMEOID && !name->constisnull
             ? NameStr(*DatumGetName(name->constvalue))
             : nullptr;
}

// The conditions of WHERE that compare a column of one of those names with a known name.
Vector<OpExpr*> TestsOf(const Query& query, std::initializer_list<std::string_view> columns) {
  Vector<OpExpr*> tests;
  for (Node* condition : Each(Conjuncts(query.jointree->quals))) {
    auto* test = As<OpExpr>(condition);
    if (test == nullptr || test->opfuncid != F_NAMEEQ || NameIn(Nth(test->args, 1)) == nullptr)
      continue;
    const auto* var = As<Var>(Nth(test->args, 0));
    if (var != nullptr && var->varlevelsup == 0 &&
        std::ranges::contains(
            columns, get_rte_attribute_name(rt_fetch(var->varno, query.rtable), var->varattno)))
      tests.push_back(test);
  }
  return tests;
}

// R looks for an unqualified name only in the current schema, which is the analyst's own.
void FollowSearchPath(const Query& query) {
  const Oid view = get_relname_relid("pg_tables", PG_CATALOG_NAMESPACE);
  const auto names_facts = [](const OpExpr* test) {
    const char* name = NameIn(Nth(test->args, 1));
    return name != nullptr && TableIdOf(RelnameGetRelid(name)).has_value();
  };
  if (!std::ranges::contains(Each<RangeTblEntry>(query.rtable), view, &RangeTblEntry::relid) ||
      !std::ranges::any_of(TestsOf(query, {"tablename"}), names_facts))
    return;
  const char* own = CurrentSchema();
  if (own == nullptr) return;
  for (OpExpr* test : TestsOf(query, {"schemaname", "nspname"})) {
    Node* schema = Nth(test->args, 1);
    if (const char* name = NameIn(schema); name != nullptr && strcmp(name, own) == 0)
      lsecond(test->args) =
          ConstantLike(schema, DirectFunctionCall1(namein, CStringGetDatum("public")));
  }
}

void WidenEverywhere(Node* node) {
  const auto* query = As<Query>(node);
  if (query != nullptr && query->commandType == CMD_SELECT &&
      std::ranges::contains(Each<RangeTblEntry>(query->rtable), Oid{RelationRelationId},
                            &RangeTblEntry::relid)) {
    WidenJoins(AsNode(query->jointree), *query);
  }
  ForEachChildWithQueries(node, WidenEverywhere);
}

PlannedStmt* PlanQuery(Query* query, const char* source, int options, ParamListInfo parameters) {
  WidenEverywhere(AsNode(query));
  if (std::ranges::contains(Each<RangeTblEntry>(query->rtable), RELKIND_VIEW,
                            &RangeTblEntry::relkind))
    FollowSearchPath(*query);
  return next_planner(query, source, options, parameters);
}

}  // namespace

void InstallTableListHook() {
  next_planner = ReplaceHook(planner_hook, PlanQuery, standard_planner);
}

}  // namespace shellcube::postgres
