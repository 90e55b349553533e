#include "postgres/execute/estimates.h"

#include "postgres/compile/arguments.h"
#include "postgres/compile/estimate.h"
#include "postgres/execute/plan_nodes.h"
#include "postgres/execute/scan.h"
#include "postgres/session/rights.h"
#include "postgres/session/statement.h"

extern "C" {
#include <commands/explain_state.h>
}

namespace shellcube::postgres {
namespace {

explain_validate_options_hook_type next_options = nullptr;
ExecutorStart_hook_type next_start = nullptr;
bool shows_estimates = false;  // Of the last EXPLAIN.

void NoteOptions(ExplainState* state, List* options, ParseState* parser) {
  shows_estimates = state->costs && !state->generic;
  if (next_options != nullptr) next_options(state, options, parser);
}

// A node that passed on its input's guess passes on the estimate.
void Estimate(PlanState* node, absl::FunctionRef<const Snapshot&()> snapshot) {
  const Plan* input = outerPlan(node->plan);
  const bool passes_rows_on = input != nullptr && input->plan_rows == node->plan->plan_rows;
  const auto visit = [](PlanState* child, void* context) {
    Estimate(child, *static_cast<decltype(snapshot)*>(context));
    return false;
  };
  planstate_tree_walker_impl(node, visit, &snapshot);
  if (passes_rows_on) node->plan->plan_rows = input->plan_rows;
  Scan* scan = ScanIn(node);
  if (scan == nullptr) return;
  if (const std::optional<double> rows = scan->Estimate(snapshot())) node->plan->plan_rows = *rows;
}

void Start(QueryDesc* query, int flags) {
  next_start(query, flags);
  if ((flags & EXEC_FLAG_EXPLAIN_ONLY) == 0 || !std::exchange(shows_estimates, false)) return;
  const Snapshot* pinned = nullptr;
  const auto snapshot = [&]() -> const Snapshot& {
    if (pinned != nullptr) return *pinned;
    pinned = &StatementSnapshot();
    CheckRights(*query->plannedstmt, GetUserId());
    return *pinned;
  };
  MemoryContext outer = MemoryContextSwitchTo(query->estate->es_query_cxt);
  Entered([&] { Estimate(query->planstate, snapshot); });
  MemoryContextSwitchTo(outer);
}

// Whether only running the statement would give its value.
bool IsUnknown(Node* argument) {
  const auto* parameter = As<Param>(argument);
  if (parameter != nullptr) return parameter->paramkind == PARAM_EXEC;
  return IsA(argument, SubPlan) || AnyChild(argument, IsUnknown);
}

bool ReadsUnknown(Node* expression, const List* arguments) {
  const auto* parameter = As<Param>(expression);
  if (parameter != nullptr) return IsUnknown(Nth(arguments, parameter->paramid - 1));
  return AnyChild(expression, [&](Node* child) { return ReadsUnknown(child, arguments); });
}

}  // namespace

// Conditions and keys that need a subquery or a joined table are left out.
std::optional<double> Scan::Estimate(const Snapshot& snapshot) {
  if (!StatementPolicies().empty()) return std::nullopt;  // A sample would tell the table's size.
  const auto is_known = [&](Node* expression) {
    Node* whole = WithInputs(request_, expression);
    return !ReadsUnknown(whole, arguments_) && !ReadsJoinedTable(whole);
  };
  Request known = request_;
  known.joins = NIL;
  for (List** list : {&known.filter, &known.part_filter, &known.part_keys, &known.keys}) {
    const bool is_filter = list == &known.filter || list == &known.part_filter;
    for (Node* part : Each(std::exchange(*list, NIL))) {
      if (is_known(part) || !is_filter)
        *list = lappend(*list, is_known(part) ? part : NullLike(part));
    }
  }
  if (ReadsUnknown(AsNode(known.having), arguments_) || !is_known(AsNode(ListOf(known.outputs))))
    known.having = known.outputs = NIL;
  is_estimate_partial_ = std::ranges::any_of(Each(arguments_), IsUnknown);
  const auto evaluate = [&](int number) {
    bool is_null = IsUnknown(Nth(arguments_, number - 1));
    const Datum value = is_null ? 0
                                : ExecEvalExpr(Nth<ExprState>(argument_states_, number - 1),
                                               node_.ps.ps_ExprContext, &is_null);
    return is_null ? SqlValue() : value;
  };
  // A plan can be shown though running it fails.
  Succeeds([&] {
    const Request bound = Bind(known,
                               {.count = list_length(arguments_),
                                .is_pending = [](int) { return false; },
                                .evaluate = evaluate},
                               [](const Request& /*count*/) { return false; });
    estimate_ = EstimateRows(snapshot, bound);
  });
  return estimate_;
}

void InstallEstimates() {
  next_options = std::exchange(explain_validate_options_hook, NoteOptions);
  next_start = ReplaceHook(ExecutorStart_hook, Start, standard_ExecutorStart);
}

}  // namespace shellcube::postgres
