#include "postgres/execute/fallback.h"

#include "postgres/compile/steps.h"
#include "postgres/plan/single_use.h"
#include "postgres/plan/switches.h"
#include "postgres/properties.h"
#include "postgres/session/statement.h"

extern "C" {
#include <tcop/pquery.h>
}

namespace shellcube::postgres {
namespace {

// About a second of streaming, which is as long as a true error should be kept waiting. Past that,
// the first error stands.
constexpr std::int64_t kMostFetchedRows = 1'000'000;
constexpr std::int64_t kRowsForARequest = 100;  // So a correlated subquery runs 10,000 times.
// Results are held back up to this size, since a statement can't be undone once one has gone.
constexpr std::size_t kMostHeldBytes = 256 << 10;

constexpr int kFallbackOption = 1 << 30;  // Beyond the planner's own options.

ExecutorRun_hook_type next_run = nullptr;
std::optional<std::int64_t> rows_left;  // Set while a fallback runs.

// Stands before the statement's receiver, which it has started. It outlasts each attempt.
struct Holder {
  DestReceiver methods;
  DestReceiver* receiver;
  TupleTableSlot* slot;
  uint64 count;  // The most rows that are wanted, or 0.
  // The receiver's resources must not belong to an attempt.
  MemoryContext memory = CurrentMemoryContext;
  ResourceOwner owner = CurrentResourceOwner;
  Vector<MinimalTuple> held;
  std::size_t held_bytes = 0;
  bool is_final = false;

  static Holder& Of(DestReceiver* self) { return *reinterpret_cast<Holder*>(self); }

  bool Forward(TupleTableSlot* row) {
    ResourceOwner attempt = std::exchange(CurrentResourceOwner, owner);
    const bool wants_more = InContext(memory, [&] { return receiver->receiveSlot(row, receiver); });
    CurrentResourceOwner = attempt;
    return wants_more;
  }

  bool Release() {
    is_final = true;
    return std::ranges::all_of(std::exchange(held, {}), [&](MinimalTuple row) {
      return Forward(ExecStoreMinimalTuple(row, slot, false));
    });
  }

  static bool Receive(TupleTableSlot* row, DestReceiver* self) {
    Holder& holder = Of(self);
    if (holder.is_final) return holder.Forward(row);
    holder.held_bytes += InContext(holder.memory, [&] {
      return holder.held.emplace_back(ExecCopySlotMinimalTuple(row))->t_len;
    });
    return holder.held_bytes < kMostHeldBytes || holder.Release();
  }
};

// Besides what may fail, a join may rely on keys that turn out to repeat.
bool MayNeedFallback(Query& query) {
  return query.hasSubLinks || list_length(query.rtable) != 1 + int{query.hasGroupRTE} ||
         rt_fetch(1, query.rtable)->rtekind != RTE_RELATION || ArgumentMayFail(AsNode(&query));
}

// Whether another plan might not raise it. 40001 is for a join that was planned on stale facts.
// The next two are for values that have no order, since every look-up table is sorted.
bool DependsOnPlan(const ErrorData& error) {
  static constexpr std::array kClasses{
      ERRCODE_FEATURE_NOT_SUPPORTED, ERRCODE_CARDINALITY_VIOLATION, ERRCODE_DATA_EXCEPTION,
      ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION, ERRCODE_PLPGSQL_ERROR};
  return error.sqlerrcode == ERRCODE_T_R_SERIALIZATION_FAILURE ||
         error.sqlerrcode == ERRCODE_UNDEFINED_FUNCTION ||
         error.sqlerrcode == ERRCODE_INDETERMINATE_COLLATION ||
         std::ranges::contains(kClasses, ERRCODE_TO_CATEGORY(error.sqlerrcode));
}

// Runs a plan in the query's place, in a subtransaction. It needs an executor of its own, since
// what an executor holds must be released in the subtransaction that took it.
ErrorData* Attempt(QueryDesc& query, Holder& holder, absl::FunctionRef<PlannedStmt*()> plan) {
  const QueryDesc outer = query;
  MemoryContext scratch =
      AllocSetContextCreate(CurrentMemoryContext, "shellcube attempt", ALLOCSET_SMALL_SIZES);
  ErrorData* error = ErrorOf([&] {
    MemoryContextSwitchTo(scratch);
    query.plannedstmt = plan();
    query.dest = &holder.methods;
    query.estate = nullptr;
    standard_ExecutorStart(&query, outer.estate->es_top_eflags);
    next_run(&query, ForwardScanDirection, holder.count);
    standard_ExecutorFinish(&query);
    outer.estate->es_processed = outer.estate->es_total_processed = query.estate->es_processed;
    standard_ExecutorEnd(&query);
  });
  query = outer;
  MemoryContextDelete(scratch);
  return error;
}

void RunOrFallBack(QueryDesc& query, Query* original, Holder& holder) {
  TakeUseOfSteps();
  ErrorData* first = Attempt(query, holder, [&] { return query.plannedstmt; });
  if (first == nullptr) return;
  // Steps and gathered tables may need larger look-ups than a request holds, where the gateway
  // could take the rows or the groups.
  const bool may_have_gathered = IsChosenBySize(*query.plannedstmt);
  const bool is_outgrown = (TakeUseOfSteps() || may_have_gathered) &&
                           first->sqlerrcode == ERRCODE_PROGRAM_LIMIT_EXCEEDED;
  if (holder.is_final || !(is_outgrown || DependsOnPlan(*first))) ReThrowError(first);
  elog(DEBUG1, "falling back after: %s", first->message);
  holder.held.clear();
  holder.held_bytes = 0;
  // A load may have come since planning. A plan that is made now reads the statement's own epoch.
  const bool is_stale = may_have_gathered && first->sqlerrcode == ERRCODE_T_R_SERIALIZATION_FAILURE;
  const bool pushes = is_outgrown || is_stale;
  const bool is_outermost = !rows_left && !pushes;
  if (is_outermost) rows_left = kMostFetchedRows;
  ErrorData* second = Attempt(query, holder, [&] {
    PlannedStmt* plan = nullptr;
    // With the parameters' values, planning would evaluate more than a generic plan does.
    const auto make = [&] {
      plan = planner(Copy(original), query.sourceText, pushes ? 0 : kFallbackOption,
                     pushes ? query.params : nullptr);
    };
    is_stale ? make()
             : WithoutPasses({PlannerPass::kEntitySteps, PlannerPass::kDecorrelate,
                              PlannerPass::kGatherTables},
                             make);
    return plan;
  });
  if (is_outermost) rows_left.reset();
  if (second == nullptr) return;
  ReThrowError(second->sqlerrcode == ERRCODE_PROGRAM_LIMIT_EXCEEDED ? first : second);
}

// An executor that is watched, or that will be used again, can't be replaced. Nor can one whose
// rights were checked as another user.
bool RunsOnce(const QueryDesc& query, ScanDirection direction, uint64 count) {
  const bool is_select_into = query.dest->mydest == DestSPI &&
                              (ActivePortal == nullptr || ActivePortal->queryDesc != &query);
  return (count == 0 || is_select_into) && StatementUser() == GetUserId() &&
         ScanDirectionIsForward(direction) && !query.already_executed &&
         query.instrument_options == 0 &&
         (query.estate->es_top_eflags & (EXEC_FLAG_REWIND | EXEC_FLAG_BACKWARD)) == 0;
}

void Run(QueryDesc* query, ScanDirection direction, uint64 count) {
  Query* original = OriginalQuery(*query->plannedstmt);
  if (original == nullptr || !RunsOnce(*query, direction, count))
    return next_run(query, direction, count);
  MemoryContext outer = MemoryContextSwitchTo(query->estate->es_query_cxt);
  DestReceiver* receiver = query->dest;
  const bool has_rows = query->operation == CMD_SELECT || query->plannedstmt->hasReturning;
  if (has_rows) receiver->rStartup(receiver, query->operation, query->tupDesc);
  auto& holder = *New<Holder>(
      Holder{.methods = {.receiveSlot = Holder::Receive,
                         .rStartup = [](DestReceiver*, int, TupleDesc) {},
                         .rShutdown = [](DestReceiver*) {},
                         .mydest = receiver->mydest},
             .receiver = receiver,
             .slot = ExecInitExtraTupleSlot(query->estate, query->tupDesc, &TTSOpsMinimalTuple),
             .count = count});
  RunOrFallBack(*query, original, holder);
  holder.Release();
  if (has_rows) receiver->rShutdown(receiver);
  query->already_executed = true;
  query->estate->es_auxmodifytables = NIL;  // Or finishing would run the WITH queries that write.
  MemoryContextSwitchTo(outer);
}

}  // namespace

PlannedStmt* PlanWithFallback(Query* query, int options,
                              absl::FunctionRef<PlannedStmt*(Query*, bool is_fallback)> plan) {
  const bool is_fallback = (options & kFallbackOption) != 0;
  if (is_fallback || !MayNeedFallback(*query)) return plan(query, is_fallback);
  Query* original = Copy(query);
  PlannedStmt* pushed = nullptr;
  // Constants are folded in planning, and may fail there.
  if (ErrorData* error = ErrorOf([&] { pushed = plan(query, false); })) {
    if (!DependsOnPlan(*error)) ReThrowError(error);
    return plan(original, true);
  }
  RangeTblEntry* carrier = makeNode(RangeTblEntry);
  carrier->rtekind = RTE_RESULT;
  carrier->eref = makeAlias("fallback", NIL);
  carrier->subquery = original;
  pushed->rtable = lappend(pushed->rtable, carrier);
  return pushed;
}

// Only a subquery's entry uses that field, and copyObject copies it in any.
Query* OriginalQuery(const PlannedStmt& plan) {
  const auto* last = plan.rtable != NIL ? llast_node(RangeTblEntry, plan.rtable) : nullptr;
  return last != nullptr && last->rtekind == RTE_RESULT ? last->subquery : nullptr;
}

void ForgoFallback(const QueryDesc& query) {
  if (query.dest->receiveSlot == Holder::Receive) Holder::Of(query.dest).is_final = true;
}

void ChargeFallback(std::size_t rows) {
  if (!rows_left) return;
  *rows_left -= static_cast<std::int64_t>(rows) + kRowsForARequest;
  if (*rows_left < 0) Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED, "the fallback reads too many facts");
}

void InstallFallback() { next_run = ReplaceHook(ExecutorRun_hook, Run, standard_ExecutorRun); }

}  // namespace shellcube::postgres
