#include "postgres/execute/estimates.h"

#include "postgres/compile/arguments.h"
#include "postgres/compile/estimate.h"
#include "postgres/execute/fallback.h"
#include "postgres/execute/plan_nodes.h"
#include "postgres/execute/scan.h"
#include "postgres/session/lent_facts.h"
#include "postgres/session/rights.h"
#include "postgres/session/statement.h"

namespace shellcube::postgres {
namespace {

// Of a subquery that is run for an estimate: reading a table of a few million rows.
constexpr Cost kMostSubqueryCost = 100'000;

explain_validate_options_hook_type next_options = nullptr;
ExecutorStart_hook_type next_start = nullptr;
bool shows_estimates = false;  // Of the last EXPLAIN.

void NoteOptions(ExplainState* state, List* options, ParseState* parser) {
  shows_estimates = state->costs && !state->generic;
  if (next_options != nullptr) next_options(state, options, parser);
}

void ForEachInput(PlanState* node, absl::FunctionRef<void(PlanState*)> visit) {
  const auto call = [](PlanState* input, void* context) {
    (*static_cast<decltype(visit)*>(context))(input);
    return false;
  };
  planstate_tree_walker_impl(node, call, &visit);
}

void FindScans(PlanState* node, Vector<Scan*>& scans) {
  if (Scan* scan = ScanIn(node)) scans.push_back(scan);
  ForEachInput(node, [&](PlanState* input) { FindScans(input, scans); });
}

// A node that passed on its input's guess passes on the estimate.
void ShowEstimates(PlanState* node) {
  const Plan* input = outerPlan(node->plan);
  const bool passes_rows_on = input != nullptr && input->plan_rows == node->plan->plan_rows;
  ForEachInput(node, ShowEstimates);
  if (passes_rows_on) node->plan->plan_rows = input->plan_rows;
  if (const Scan* scan = ScanIn(node); scan != nullptr && scan->estimate)
    node->plan->plan_rows = scan->estimate->rows;
}

// An executor that only explains can't run a subquery, so a second one does.
void EstimateWithSubqueries(const QueryDesc& query, const Snapshot& snapshot,
                            std::span<Scan* const> scans) {
  QueryDesc* trial = CreateQueryDesc(query.plannedstmt, query.sourceText, query.snapshot, nullptr,
                                     None_Receiver, query.params, query.queryEnv, 0);
  standard_ExecutorStart(trial, EXEC_FLAG_SKIP_TRIGGERS);
  Vector<Scan*> runnable;
  FindScans(trial->planstate, runnable);
  for (const auto [shown, twin] : std::views::zip(scans, runnable)) {
    if (scans.size() == runnable.size()) shown->estimate = twin->EstimateRows(snapshot);
  }
  standard_ExecutorFinish(trial);
  standard_ExecutorEnd(trial);
  FreeQueryDesc(trial);
}

void Estimate(const QueryDesc& query) {
  Vector<Scan*> scans;
  FindScans(query.planstate, scans);
  if (scans.empty()) return;
  const Snapshot& snapshot = StatementSnapshot();
  // A sample would tell the size of a table that a policy or a view hides.
  if (!CheckRights(*query.plannedstmt, GetUserId())->empty() || ReadsLentFacts(*query.plannedstmt))
    return;
  Query* whole = OriginalQuery(*query.plannedstmt);
  if (query.plannedstmt->subplans != NIL && whole != nullptr && IsRepeatable(AsNode(whole)) &&
      Succeeds([&] { EstimateWithSubqueries(query, snapshot, scans); }))
    return;
  for (Scan* scan : scans) scan->estimate = scan->EstimateRows(snapshot);
}

void Start(QueryDesc* query, int flags) {
  next_start(query, flags);
  if ((flags & EXEC_FLAG_EXPLAIN_ONLY) == 0 || !std::exchange(shows_estimates, false)) return;
  MemoryContext outer = MemoryContextSwitchTo(query->estate->es_query_cxt);
  Entered([&] { Estimate(*query); });
  ShowEstimates(query->planstate);
  MemoryContextSwitchTo(outer);
}

// Whether its value can be had without reading facts, or much else.
bool IsAtHand(Node* argument, const EState& executor) {
  const auto* parameter = As<Param>(argument);
  if (parameter == nullptr) {
    return !IsA(argument, SubPlan) &&
           !AnyChild(argument, [&](Node* child) { return !IsAtHand(child, executor); });
  }
  if (parameter->paramkind != PARAM_EXEC) return true;
  const auto* subquery =
      static_cast<SubPlanState*>(executor.es_param_exec_vals[parameter->paramid].execPlan);
  if (subquery == nullptr || (executor.es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) != 0) return false;
  Vector<Scan*> scans;
  FindScans(subquery->planstate, scans);
  const Plan& plan = *subquery->planstate->plan;
  return scans.empty() && plan.extParam == nullptr && plan.total_cost <= kMostSubqueryCost;
}

bool ReadsAny(Node* expression, const Bitmapset* arguments) {
  if (const auto* parameter = As<Param>(expression))
    return bms_is_member(parameter->paramid, arguments);
  return AnyChild(expression, [&](Node* child) { return ReadsAny(child, arguments); });
}

// The steps, with each condition that needs those arguments taken as true.
Node* Assuming(Node* steps, const Bitmapset* unknown) {
  const bool is_test = IsA(steps, OpExpr) || IsA(steps, ScalarArrayOpExpr) || IsA(steps, NullTest);
  if (is_test && exprType(steps) == BOOLOID && ReadsAny(steps, unknown))
    return makeBoolConst(true, false);
  return MapChildren(steps, [&](Node* child) { return Assuming(child, unknown); });
}

// Drops the conditions that need those arguments, and makes such keys constant.
Request Without(const Request& request, const Bitmapset* unknown) {
  Request known = request;
  const bool drops_joins = ReadsAny(AsNode(request.joins), unknown);
  if (drops_joins) known.joins = NIL;
  if (known.steps != NIL) known.steps = AsList(Assuming(AsNode(known.steps), unknown));
  const auto is_known = [&](Node* expression) {
    Node* whole = WithInputs(request, expression);
    return !ReadsAny(whole, unknown) && !(drops_joins && ReadsJoinedTable(whole));
  };
  for (Node* condition : Each(std::exchange(known.filter, NIL))) {
    if (is_known(condition)) known.filter = lappend(known.filter, condition);
  }
  for (Node* key : Each(std::exchange(known.keys, NIL)))
    known.keys = lappend(known.keys, is_known(key) ? key : NullLike(key));
  if (ReadsAny(AsNode(known.having), unknown) || !is_known(AsNode(ListOf(known.outputs))))
    known.having = known.outputs = NIL;
  return known;
}

}  // namespace

std::optional<Scan::Estimate> Scan::EstimateRows(const Snapshot& snapshot) const {
  Bitmapset* unknown = nullptr;
  Vector<SqlValue> values(1);
  for (const auto [argument, state] :
       std::views::zip(Each(arguments_), Each<ExprState>(argument_states_))) {
    bool is_null = !IsAtHand(argument, *node_.ps.state);
    if (is_null) unknown = bms_add_member(unknown, static_cast<int>(values.size()));
    const Datum value = is_null ? 0 : ExecEvalExpr(state, node_.ps.ps_ExprContext, &is_null);
    values.push_back(is_null ? SqlValue() : value);
  }
  std::optional<Estimate> result;
  const Request known = Without(request_, unknown);
  if (ReadsAny(AsNode(known.steps), unknown)) return result;
  // A plan can be shown though running it fails.
  Succeeds([&] {
    const Request bound = Bind(known,
                               {.count = list_length(arguments_),
                                .is_pending = [](int /*number*/) { return false; },
                                .evaluate = [&](int number) { return values[number]; }},
                               [](const Request& /*count*/) { return false; });
    result = {.rows = postgres::EstimateRows(snapshot, bound), .is_partial = unknown != nullptr};
  });
  return result;
}

void InstallEstimates() {
  next_options = std::exchange(explain_validate_options_hook, NoteOptions);
  next_start = ReplaceHook(ExecutorStart_hook, Start, standard_ExecutorStart);
}

}  // namespace shellcube::postgres
