#include "postgres/session/written_casts.h"

#include "postgres/session/shared_tables.h"

extern "C" {
#include <parser/analyze.h>
#include <parser/parse_type.h>
#include <rewrite/rewriteHandler.h>
}

namespace shellcube::postgres {
namespace {

ProcessUtility_hook_type next_utility = nullptr;
post_parse_analyze_hook_type next_analysed = nullptr;

// The CREATE VIEW whose query is about to be analysed.
struct Pending {
  const char* source = nullptr;
  List* casts = NIL;
} pending;

// Of the token that makes it, which is the same before and after analysis. -1 for a kind that no
// widening changes.
int PlaceOf(Node* node) {
#define SC_PLACE(Kind) \
  if (IsA(node, Kind)) return castNode(Kind, node)->location
  SC_PLACE(ColumnRef);
  SC_PLACE(Var);
  SC_PLACE(FuncCall);
  SC_PLACE(FuncExpr);
  SC_PLACE(Aggref);
  SC_PLACE(WindowFunc);
  SC_PLACE(A_Expr);
  SC_PLACE(OpExpr);
  SC_PLACE(NullIfExpr);
  SC_PLACE(SubLink);
  SC_PLACE(CaseExpr);
  SC_PLACE(CoalesceExpr);
  SC_PLACE(MinMaxExpr);
  SC_PLACE(A_ArrayExpr);
  SC_PLACE(ArrayExpr);
#undef SC_PLACE
  // A field or an element has none of its own, but its type tells it from its container.
  if (IsA(node, A_Indirection)) return PlaceOf(castNode(A_Indirection, node)->arg);
  if (IsA(node, FieldSelect)) return PlaceOf(AsNode(castNode(FieldSelect, node)->arg));
  if (IsA(node, SubscriptingRef)) return PlaceOf(AsNode(castNode(SubscriptingRef, node)->refexpr));
  return -1;
}

bool CollectCasts(Node* raw, void* found) {
  if (raw == nullptr) return false;
  List*& casts = *static_cast<List**>(found);
  if (IsA(raw, TypeCast) && PlaceOf(castNode(TypeCast, raw)->arg) >= 0) casts = lappend(casts, raw);
  return raw_expression_tree_walker_impl(raw, CollectCasts, found);
}

List* CastsIn(Node* raw) {
  List* casts = NIL;
  CollectCasts(raw, static_cast<void*>(&casts));
  return casts;
}

bool IsCastToItsType(Node* value, const List* casts) {
  const int place = PlaceOf(value);
  if (place < 0 || (IsA(value, FuncExpr) && As<FuncExpr>(value)->funcretset)) return false;
  const Oid type = exprType(value);
  if (type != INT4OID && type != INT4ARRAYOID && (type != NUMERICOID || exprTypmod(value) < 0))
    return false;
  return std::ranges::any_of(Each<TypeCast>(casts), [&](const TypeCast* cast) {
    if (PlaceOf(cast->arg) != place) return false;
    Oid written = InvalidOid;
    int32 modifier = -1;
    typenameTypeIdAndMod(nullptr, cast->typeName, &written, &modifier);
    return written == type && modifier == exprTypmod(value);
  });
}

Node* WithCasts(Node* node, const List* casts) {
  Node* copy = MapChildren(node, [&](Node* child) { return WithCasts(child, casts); });
  // These only stand for the branches' columns, whose places they have.
  if (IsA(node, Query) && As<Query>(node)->setOperations != nullptr)
    As<Query>(copy)->targetList = As<Query>(node)->targetList;
  if (!IsCastToItsType(node, casts)) return copy;
  return AsNode(makeRelabelType(AsExpr(copy), exprType(node), exprTypmod(node), InvalidOid,
                                COERCE_EXPLICIT_CAST));
}

// Otherwise a cast would only keep the view's column from being written to.
bool ReadsWhatMayWiden(Node* node, List*& seen) {
  const auto* entry = As<RangeTblEntry>(node);
  if (entry == nullptr) {
    return AnyChildWithQueries(
        node, [&](Node* child) { return ReadsWhatMayWiden(child, seen); }, QTW_EXAMINE_RTES_BEFORE);
  }
  if (entry->relkind != RELKIND_VIEW || list_member_oid(seen, entry->relid))
    return entry->relkind == RELKIND_FOREIGN_TABLE || entry->rtekind == RTE_FUNCTION;
  seen = lappend_oid(seen, entry->relid);
  Relation view = table_open(entry->relid, AccessShareLock);
  Query* query = Copy(get_view_query(view));
  table_close(view, AccessShareLock);
  return IsShared(entry->relid) || ReadsWhatMayWiden(AsNode(query), seen);
}

void Analysed(ParseState* state, Query* query, JumbleState* jumble) {
  if (next_analysed != nullptr) next_analysed(state, query, jumble);
  if (pending.casts == NIL || pending.source != state->p_sourcetext) return;
  const List* casts = std::exchange(pending.casts, NIL);
  if (List* seen = NIL; ReadsWhatMayWiden(AsNode(query), seen))
    *query = *As<Query>(WithCasts(AsNode(query), casts));
}

void RunUtility(PlannedStmt* plan, const char* source, bool read_only,
                ProcessUtilityContext context, ParamListInfo parameters,
                QueryEnvironment* environment, DestReceiver* receiver,
                QueryCompletion* completion) {
  const Pending outer = pending;
  if (IsA(plan->utilityStmt, ViewStmt))
    pending = {.source = source, .casts = CastsIn(castNode(ViewStmt, plan->utilityStmt)->query)};
  PG_TRY();
  {
    next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
  }
  PG_FINALLY();
  {
    pending = outer;
  }
  PG_END_TRY();
}

}  // namespace

Query* ParseView(const char* sql) {
  const List* statements = pg_parse_query(sql);
  if (list_length(statements) != 1 || !IsA(Nth<RawStmt>(statements, 0)->stmt, SelectStmt))
    Raise(ERRCODE_SYNTAX_ERROR, "a view's text must be one SELECT");
  auto* statement = Nth<RawStmt>(statements, 0);
  const List* casts = CastsIn(statement->stmt);
  return As<Query>(
      WithCasts(AsNode(parse_analyze_fixedparams(statement, sql, nullptr, 0, nullptr)), casts));
}

bool IsIdleCast(Node* node) {
  const auto* cast = As<RelabelType>(node);
  return cast != nullptr && cast->relabelformat == COERCE_EXPLICIT_CAST &&
         !OidIsValid(cast->resultcollid) && cast->resulttype == exprType(AsNode(cast->arg)) &&
         cast->resulttypmod == exprTypmod(AsNode(cast->arg));
}

void InstallWrittenCastsHooks() {
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
  next_analysed = std::exchange(post_parse_analyze_hook, Analysed);
}

}  // namespace shellcube::postgres
