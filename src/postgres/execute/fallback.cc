#include "postgres/execute/fallback.h"

#include "postgres/compile/steps.h"
#include "postgres/execute/held_rows.h"
#include "postgres/execute/later_definitions.h"
#include "postgres/execute/replaceable.h"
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

constexpr int kFallbackOption = 1 << 30;  // Beyond the planner's own options.

ExecutorStart_hook_type next_start = nullptr;
ExecutorRun_hook_type next_run = nullptr;
std::optional<std::int64_t> rows_left;  // Set while a fallback runs.

enum class SecondPlan : std::uint8_t {
  kOfPostgres,
  kAfresh,   // A load came after planning. A plan that is made now reads the statement's own epoch.
  kSimpler,  // Steps or gathered tables needed larger look-ups than a request holds.
};

struct Failure {
  ErrorData* error;
  SecondPlan remedy;
};

// What outlasts each fetch of a replaceable executor, in whose memory it lives.
struct Cursor;
std::vector<Cursor*> cursors;
struct Cursor {
  Cursor(const EState* first, bool may_repeat, OpeningTables opening)
      : executor(first), sent{.may_repeat = may_repeat}, tables(opening) {
    cursors.push_back(this);
  }
  Cursor(const Cursor&) = delete;
  Cursor& operator=(const Cursor&) = delete;
  ~Cursor() { std::erase(cursors, this); }

  const EState* executor;
  SentRows sent;
  OpeningTables tables;
  // PostgreSQL's own plan, if that was made when it was opened. Null if planning failed.
  std::optional<PlannedStmt*> spare;
  std::optional<Failure> failure;  // Set once it has its second plan.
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

bool MayRepeat(Query& query) {
  return query.commandType == CMD_SELECT && !query.hasModifyingCTE && query.rowMarks == NIL &&
         !contain_volatile_functions(AsNode(&query));
}

// Raises the first plan's error, unless a second might avoid it.
Failure Diagnose(const QueryDesc& query, ErrorData* error, HeldRows& rows) {
  const bool may_have_gathered = IsChosenBySize(*query.plannedstmt);
  const bool is_outgrown = (TakeUseOfSteps() || may_have_gathered) &&
                           error->sqlerrcode == ERRCODE_PROGRAM_LIMIT_EXCEEDED;
  if (rows.sent().is_final || !(is_outgrown || DependsOnPlan(*error))) ReThrowError(error);
  elog(DEBUG1, "falling back after: %s", error->message);
  rows.Discard();
  if (may_have_gathered && error->sqlerrcode == ERRCODE_T_R_SERIALIZATION_FAILURE)
    return {error, SecondPlan::kAfresh};
  return {error, is_outgrown ? SecondPlan::kSimpler : SecondPlan::kOfPostgres};
}

PlannedStmt* PlanAgain(const QueryDesc& query, SecondPlan kind, int options) {
  const bool pushes = kind != SecondPlan::kOfPostgres;
  PlannedStmt* plan = nullptr;
  // With the parameters' values, planning would evaluate more than a generic plan does.
  const auto make = [&] {
    plan = planner(Copy(OriginalQuery(*query.plannedstmt)), query.sourceText,
                   pushes ? options : options | kFallbackOption, pushes ? query.params : nullptr);
  };
  kind == SecondPlan::kAfresh ? make()
                              : WithoutPasses({PlannerPass::kEntitySteps, PlannerPass::kDecorrelate,
                                               PlannerPass::kGatherTables},
                                              make);
  return plan;
}

// Raises the first error if the plan might not mean what the cursor did when it was opened.
PlannedStmt* PlanCursorAgain(const QueryDesc& query, const Cursor& cursor, const Failure& first,
                             int options) {
  const bool takes_spare = cursor.spare && first.remedy == SecondPlan::kOfPostgres;
  PlannedStmt* plan =
      takes_spare ? cursor.spare.value_or(nullptr) : PlanAgain(query, first.remedy, options);
  if (plan == nullptr || cursor.tables.AreRelinked() ||
      (!takes_spare && (!cursor.tables.Cover(*plan) || CallsLaterFunction(*plan, query.snapshot))))
    ReThrowError(first.error);
  return plan;
}

int OptionsOfPortal() {
  return ActivePortal->cursorOptions & (CURSOR_OPT_SCROLL | CURSOR_OPT_FAST_PLAN);
}

// Raises what the second plan does, or the first error if the second passes a limit.
void AfterFailure(const Failure& first, absl::FunctionRef<ErrorData*()> attempt) {
  const bool is_outermost = !rows_left && first.remedy == SecondPlan::kOfPostgres;
  if (is_outermost) rows_left = kMostFetchedRows;
  ErrorData* second = attempt();
  if (is_outermost) rows_left.reset();
  if (second != nullptr)
    ReThrowError(second->sqlerrcode == ERRCODE_PROGRAM_LIMIT_EXCEEDED ? first.error : second);
}

void RunFromStart(QueryDesc& query, HeldRows& rows, uint64 count) {
  if (rows.sent().rows.count == 0) return next_run(&query, ForwardScanDirection, count);
  if (!rows.Resume(query, count))
    Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED, "the fallback begins with other rows than were sent");
}

// Runs a plan in the query's place, in a subtransaction. It needs an executor of its own, since
// what an executor holds must be released in the subtransaction that took it.
ErrorData* Attempt(QueryDesc& query, HeldRows& rows, uint64 count,
                   absl::FunctionRef<PlannedStmt*()> plan) {
  const QueryDesc outer = query;
  MemoryContext scratch =
      AllocSetContextCreate(CurrentMemoryContext, "shellcube attempt", ALLOCSET_SMALL_SIZES);
  ErrorData* error = ErrorOf([&] {
    MemoryContextSwitchTo(scratch);
    query.plannedstmt = plan();
    query.dest = rows.receiver();
    query.estate = nullptr;
    standard_ExecutorStart(&query, outer.estate->es_top_eflags);
    RunFromStart(query, rows, count);
    standard_ExecutorFinish(&query);
    outer.estate->es_processed = outer.estate->es_total_processed = query.estate->es_processed;
    standard_ExecutorEnd(&query);
  });
  query = outer;
  MemoryContextDelete(scratch);
  return error;
}

// Null if it has none yet.
Cursor* FindCursor(const QueryDesc& query) {
  const auto found = std::ranges::find(cursors, query.estate, &Cursor::executor);
  return found != cursors.end() ? *found : nullptr;
}

// Whether the executor is neither watched nor used again, and a new one can take its place. That of
// a cursor has the checks of domains as they were when it was opened.
bool RunsOnce(const QueryDesc& query, uint64 count) {
  if (FindCursor(query) != nullptr && OwnerOf(query) != nullptr &&
      !query.plannedstmt->parallelModeNeeded)
    return false;
  const bool is_select_into = query.dest->mydest == DestSPI &&
                              (ActivePortal == nullptr || ActivePortal->queryDesc != &query);
  return (count == 0 || is_select_into) && !query.already_executed &&
         query.instrument_options == 0 && !HasGivenOwner(query) &&
         (query.estate->es_top_eflags & (EXEC_FLAG_REWIND | EXEC_FLAG_BACKWARD)) == 0;
}

void RunOnce(QueryDesc& query, Query& original, uint64 count) {
  MemoryContext outer = MemoryContextSwitchTo(query.estate->es_query_cxt);
  auto& rows = *New<HeldRows>(query, *New<SentRows>(SentRows{.may_repeat = MayRepeat(original)}),
                              *New<ResourceOwner>(CurrentResourceOwner));
  TakeUseOfSteps();
  if (ErrorData* error = Attempt(query, rows, count, [&] { return query.plannedstmt; })) {
    const Failure first = Diagnose(query, error, rows);
    const Cursor* cursor = FindCursor(query);
    AfterFailure(first, [&] {
      return Attempt(query, rows, count, [&] {
        return cursor != nullptr ? PlanCursorAgain(query, *cursor, first, 0)
                                 : PlanAgain(query, first.remedy, 0);
      });
    });
  }
  rows.Finish();
  query.already_executed = true;
  query.estate->es_auxmodifytables = NIL;  // Or finishing would run the WITH queries that write.
  MemoryContextSwitchTo(outer);
}

Cursor& CursorOf(const QueryDesc& query, Query* original) {
  if (Cursor* cursor = FindCursor(query)) return *cursor;
  return *Entered([&] {
    return InContext(query.estate->es_query_cxt, [&] {
      return Own<Cursor>(query.estate, MayRepeat(*original),
                         OpeningTables(*original, *query.plannedstmt));
    });
  });
}

// Other commands may come before a named portal is read. Nothing records all that a user's function
// depends on, so a plan that may inline or evaluate one can't wait until it is needed.
void Start(QueryDesc* query, int flags) {
  next_start(query, flags);
  Query* original = OriginalQuery(*query->plannedstmt);
  if (original == nullptr || ActivePortal == nullptr || !ActivePortal->visible ||
      *ActivePortal->name == '\0' || !list_member_ptr(ActivePortal->stmts, query->plannedstmt))
    return;
  Cursor& cursor = CursorOf(*query, original);
  MemoryContext outer = MemoryContextSwitchTo(query->estate->es_query_cxt);
  if (UsesUsersDefinition(*original, *query->plannedstmt) && !Succeeds([&] {
        cursor.spare = PlanAgain(*query, SecondPlan::kOfPostgres, OptionsOfPortal());
      }))
    cursor.spare = nullptr;
  MemoryContextSwitchTo(outer);
}

void Fetch(QueryDesc& query, Cursor& cursor, uint64 count) {
  const bool is_portals = ActivePortal != nullptr && ActivePortal->queryDesc == &query;
  const int options = is_portals ? OptionsOfPortal() : 0;
  if (is_portals) {
    // A scrolling one is rewound before it is stored at the end of its transaction.
    const bool is_rewound =
        ActivePortal->holdStore != nullptr && (options & CURSOR_OPT_SCROLL) != 0;
    cursor.sent.position = is_rewound ? 0 : ActivePortal->portalPos;
    cursor.sent.is_final |= cursor.sent.position > cursor.sent.rows.count;
  }
  if (cursor.sent.is_final && !cursor.failure) return next_run(&query, ForwardScanDirection, count);

  MemoryContext scratch =
      AllocSetContextCreate(CurrentMemoryContext, "shellcube fetch", ALLOCSET_DEFAULT_SIZES);
  MemoryContext outer = MemoryContextSwitchTo(scratch);
  const ResourceOwner* owner = OwnerOf(query);
  if (*owner != CurrentResourceOwner) owner = New<ResourceOwner>(CurrentResourceOwner);
  auto& rows = *New<HeldRows>(query, cursor.sent, *owner);
  DestReceiver* receiver = std::exchange(query.dest, rows.receiver());
  MemoryContextSwitchTo(query.estate->es_query_cxt);
  const auto go_on = [&] {
    return RunOrAbandon(query, [&] { next_run(&query, ForwardScanDirection, count); });
  };
  TakeUseOfSteps();
  if (cursor.failure) {
    AfterFailure(*cursor.failure, go_on);
  } else if (ErrorData* error = go_on()) {
    const Failure& first = cursor.failure.emplace(Diagnose(query, error, rows));
    AfterFailure(first, [&] {
      return RunOrAbandon(query, [&] {
        ReplaceExecutor(query, [&] {
          return is_portals ? PlanCursorAgain(query, cursor, first, options)
                            : PlanAgain(query, first.remedy, options);
        });
        cursor.executor = query.estate;
        RunFromStart(query, rows, count);
      });
    });
  }
  rows.Finish();
  query.dest = receiver;
  MemoryContextSwitchTo(outer);
  MemoryContextDelete(scratch);
}

void Run(QueryDesc* query, ScanDirection direction, uint64 count) {
  Query* original = OriginalQuery(*query->plannedstmt);
  if (original == nullptr && FindCursor(*query) == nullptr)
    return next_run(query, direction, count);
  // A second plan's rights would be checked as the present user.
  const bool may_fall_back = ScanDirectionIsForward(direction) && StatementUser() == GetUserId();
  if (may_fall_back && original != nullptr && RunsOnce(*query, count))
    return RunOnce(*query, *original, count);
  if (OwnerOf(*query) == nullptr) return next_run(query, direction, count);
  Cursor& cursor = CursorOf(*query, original);
  if (may_fall_back) return Fetch(*query, cursor, count);
  cursor.sent.is_final |= ScanDirectionIsForward(direction);
  next_run(query, direction, count);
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
  if (HeldRows* rows = HeldRows::Of(query.dest)) rows->sent().is_final = true;
}

void ChargeFallback(std::size_t rows) {
  if (!rows_left) return;
  *rows_left -= static_cast<std::int64_t>(rows) + kRowsForARequest;
  if (*rows_left < 0) Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED, "the fallback reads too many facts");
}

void InstallFallback() {
  InstallReplaceableExecutors(
      [](const PlannedStmt& plan) { return OriginalQuery(plan) != nullptr; });
  next_start = ReplaceHook(ExecutorStart_hook, Start, standard_ExecutorStart);
  next_run = ReplaceHook(ExecutorRun_hook, Run, standard_ExecutorRun);
}

}  // namespace shellcube::postgres
