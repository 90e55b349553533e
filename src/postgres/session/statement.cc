#include "postgres/session/statement.h"

#include "postgres/plan/small_counts.h"
#include "postgres/session/audit.h"
#include "postgres/session/changed_columns.h"
#include "postgres/session/epochs.h"
#include "postgres/session/one_version.h"
#include "postgres/session/rights.h"
#include "postgres/session/shared_tables.h"

extern "C" {
#include <tcop/pquery.h>
}

namespace shellcube::postgres {
namespace {

struct Statement;
Statement* running = nullptr;
const QueryDesc* running_with_text = nullptr;  // The innermost.
std::vector<Statement*> statements;            // Started and not yet freed.
bool has_scan = false;                         // Of the innermost that is starting.

// Lives in its executor's memory, which is freed even when an error skips ExecutorEnd.
struct Statement {
  explicit Statement(const QueryDesc* description)
      : query(description), snapshot(SnapshotForNewStatement()), is_nested(running != nullptr) {
    statements.push_back(this);
  }
  Statement(const Statement&) = delete;
  Statement& operator=(const Statement&) = delete;
  ~Statement() { std::erase(statements, this); }

  const QueryDesc* query;  // Null for an expression evaluated outside any executor.
  std::shared_ptr<Snapshot> snapshot;
  PoliciesPtr policies;  // From its first read.
  bool is_nested;
  const Oid user = GetUserId();  // A cursor may be fetched from as another.
  bool has_read = false;
  bool audited = false;
  bool has_aggregating_call = false;
  bool is_extract = false;
  bool is_renewed = false;  // The query's snapshot isn't the one that PostgreSQL makes active.
};

// An error leaves the snapshot for the abort to pop.
void UnderSnapshotOf(const QueryDesc* query, bool is_renewed, absl::FunctionRef<void()> body) {
  if (is_renewed) PushActiveSnapshot(query->snapshot);
  body();
  if (is_renewed) PopActiveSnapshot();
}

void ConfirmRights(Statement& statement, Snapshot::Clock::time_point since) {
  CatchUpWithRights(since);
  const QueryDesc* query = statement.query;
  const PoliciesPtr& policies =
      query != nullptr ? CheckRights(*query->plannedstmt, statement.user) : LatestPolicies();
  if (statement.has_read && statement.policies != policies) RaisePoliciesChanged();
  // It would count the rows of each step.
  if (query != nullptr && query->instrument_options != 0 && policies->min_participants() != 0)
    RefuseUnmasked("EXPLAIN ANALYZE");
  statement.policies = policies;
}

const Snapshot& Read(Statement& statement) {
  if (statement.has_read) return *statement.snapshot;
  CheckOwnsItsSnapshot();
  const auto since = Snapshot::Clock::now();
  statement.snapshot->Pin();
  ConfirmRights(statement, since);
  if (statement.query != nullptr)
    CheckNamesAreCurrent(*statement.query->plannedstmt, *statement.snapshot);
  AuditQuery(statement.query, running_with_text, statement.snapshot->epoch());
  statement.has_read = statement.audited = true;
  return *statement.snapshot;
}

Statement* Find(const QueryDesc* query) {
  const auto found = std::ranges::find(statements, query, &Statement::query);
  return found == statements.end() ? nullptr : *found;
}

template <class Body>
void RunAs(const QueryDesc* query, Body body) {
  Statement* const outer = running;
  const QueryDesc* const outer_with_text = running_with_text;
  running = Find(query);
  if (!TextOf(query).empty()) running_with_text = query;
  PG_TRY();
  {
    UnderSnapshotOf(query, running != nullptr && running->is_renewed,
                    [&] { running != nullptr ? InEpochOf(running->snapshot, body) : body(); });
  }
  PG_FINALLY();
  {
    running = outer;
    running_with_text = outer_with_text;
  }
  PG_END_TRY();
}

ExecutorStart_hook_type next_start = nullptr;
ExecutorRun_hook_type next_run = nullptr;
ExecutorFinish_hook_type next_finish = nullptr;

// Whether it is a cursor's, and may call a function that reads facts. A plan lists the functions
// that aren't built in, so as to be made again if they change.
bool IsCursorOverFunction(const PlannedStmt& plan) {
  return ActivePortal != nullptr && ActivePortal->visible && *ActivePortal->name != '\0' &&
         ActivePortal->status == PORTAL_DEFINED && list_member_ptr(ActivePortal->stmts, &plan) &&
         plan.invalItems != NIL;
}

// Brings PostgreSQL's snapshot and the cluster's into step, and says whether the first is new.
bool Align(QueryDesc& query) {
  const auto epoch = []() -> Snapshot& { return *SnapshotForNewStatement(); };  // Its scope's.
  const bool may_renew = !IsolationUsesXactSnapshot() && !IsAnothersSnapshot(query.snapshot);
  for (bool is_renewed = may_renew && AlignForFunctions(query, epoch());; is_renewed = true) {
    is_renewed |= AlignSavedObjects(query, may_renew);
    if (!AlignSharedTables(query, epoch(), may_renew)) return is_renewed;
  }
}

void StartStatement(QueryDesc* query, int flags) {
  const bool is_renewed =
      (flags & EXEC_FLAG_EXPLAIN_ONLY) == 0 && Entered([&] { return Align(*query); });
  UnderSnapshotOf(query, is_renewed, [&] { next_start(query, flags); });
  Entered([&] {
    return InContext(query->estate->es_query_cxt, [&] {
      auto* statement = Own<Statement>(query);
      statement->is_renewed = is_renewed;
      if (has_scan) Read(*statement);
      if (IsCursorOverFunction(*query->plannedstmt)) statement->snapshot->Pin();
      return statement;
    });
  });
}

// Pruning partitions may call functions, and so start other statements meanwhile.
void Start(QueryDesc* query, int flags) {
  const bool outer_has_scan = std::exchange(has_scan, false);
  PG_TRY();
  {
    InEpochOfNew(*query, [&] { StartStatement(query, flags); });
  }
  PG_FINALLY();
  {
    has_scan = outer_has_scan;
  }
  PG_END_TRY();
}

bool TakesRowsAsTheyCome(const QueryDesc& query, uint64 count) {
  const CommandDest destination = query.dest->mydest;
  const bool is_cursor = ActivePortal != nullptr && ActivePortal->queryDesc == &query &&
                         ActivePortal->visible && destination != DestRemoteExecute;
  return count != 0 || is_cursor || query.operation == CMD_INSERT || query.operation == CMD_MERGE ||
         query.plannedstmt->hasModifyingCTE || destination == DestCopyOut ||
         destination == DestIntoRel || destination == DestTransientRel;
}

// The client may hang up at any row, so the record can't wait for the end.
void AuditOnce(Statement& statement) {
  if (statement.audited) return;
  const PlannedStmt& plan = *statement.query->plannedstmt;
  if (!statement.is_nested && !IsExpression(plan))
    AuditQuery(statement.query, nullptr, std::nullopt);
  if (ReadsShared(plan) || ReadsStatistics(plan)) SyncAuditLog();
  statement.audited = true;
}

void Run(QueryDesc* query, ScanDirection direction, uint64 count) {
  if (Statement* statement = Find(query)) {
    statement->is_extract |= IsExtract() || TakesRowsAsTheyCome(*query, count);
    Entered([&] {
      // A cursor, or a statement that the client has bound, may have started long ago.
      if (statement->has_read) ConfirmRights(*statement, Snapshot::Clock::now());
      AuditOnce(*statement);
    });
  }
  RunAs(query, [&] { next_run(query, direction, count); });
}

void Finish(QueryDesc* query) {
  if (Statement* statement = Find(query)) Entered([&] { AuditOnce(*statement); });
  RunAs(query, [&] { next_finish(query); });
}

}  // namespace

void InstallStatementHooks() {
  next_start = ReplaceHook(ExecutorStart_hook, Start, standard_ExecutorStart);
  next_run = ReplaceHook(ExecutorRun_hook, Run, standard_ExecutorRun);
  next_finish = ReplaceHook(ExecutorFinish_hook, Finish, standard_ExecutorFinish);
  InstallEpochHooks();
  InstallSharedTablesHook();
}

const Snapshot& StatementSnapshot() {
  return Read(running != nullptr ? *running : *Own<Statement>(nullptr));
}

void ConfirmRunningRights() {
  if (running != nullptr) ConfirmRights(*running, Snapshot::Clock::now());
}

bool IsExtract() { return running != nullptr && running->is_extract; }

const Policies& StatementPolicies() {
  Statement& statement = running != nullptr ? *running : *Own<Statement>(nullptr);
  Read(statement);
  return *statement.policies;
}

bool ClaimOnlyAggregates() {
  return running != nullptr && !std::exchange(running->has_aggregating_call, true) &&
         std::ranges::none_of(Each<RTEPermissionInfo>(running->query->plannedstmt->permInfos),
                              [](const auto* table) { return IsMasked(*table, 1); });
}

Oid StatementUser() { return running != nullptr ? running->user : GetUserId(); }

QueryEnvironment* StatementEnvironment() {
  return running != nullptr ? running->query->queryEnv : nullptr;
}

void PinWhenStarted() { has_scan = true; }

}  // namespace shellcube::postgres
