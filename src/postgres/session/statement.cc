#include "postgres/session/statement.h"

#include "postgres/plan/small_counts.h"
#include "postgres/session/audit.h"
#include "postgres/session/rights.h"

extern "C" {
#include <tcop/pquery.h>
}

namespace shellcube::postgres {
namespace {

struct Statement;
Statement* running = nullptr;
const QueryDesc* running_with_text = nullptr;  // The innermost.
std::vector<Statement*> statements;            // Started and not yet freed.
std::shared_ptr<Snapshot> transaction_snapshot;
bool pin_when_started = false;

std::shared_ptr<Snapshot> SnapshotForNewStatement();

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
  bool audited = false;
  bool is_extract = false;
};

std::shared_ptr<Snapshot> SnapshotForNewStatement() {
  if (running != nullptr) return running->snapshot;
  if (!IsolationUsesXactSnapshot()) return std::make_shared<Snapshot>();
  if (!transaction_snapshot) transaction_snapshot = std::make_shared<Snapshot>();
  return transaction_snapshot;
}

void ConfirmRights(Statement& statement, Snapshot::Clock::time_point since) {
  CatchUpWithRights(since);
  const QueryDesc* query = statement.query;
  const PoliciesPtr& policies =
      query != nullptr ? CheckRights(*query->plannedstmt, statement.user) : LatestPolicies();
  if (statement.audited && statement.policies != policies) RaisePoliciesChanged();
  // It would count the rows of each step.
  if (query != nullptr && query->instrument_options != 0 && policies->min_participants() != 0)
    RefuseUnmasked("EXPLAIN ANALYZE");
  statement.policies = policies;
}

const Snapshot& Read(Statement& statement) {
  if (statement.audited) return *statement.snapshot;
  const auto since = Snapshot::Clock::now();
  statement.snapshot->Pin();
  ConfirmRights(statement, since);
  AuditQuery(statement.query, running_with_text, statement.snapshot->epoch());
  statement.audited = true;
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
    body();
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

void Start(QueryDesc* query, int flags) {
  pin_when_started = false;
  next_start(query, flags);
  Entered([&] {
    return InContext(query->estate->es_query_cxt, [&] {
      auto* statement = Own<Statement>(query);
      if (std::exchange(pin_when_started, false)) Read(*statement);
      return statement;
    });
  });
}

bool TakesRowsAsTheyCome(const QueryDesc& query, uint64 count) {
  const CommandDest destination = query.dest->mydest;
  const bool is_cursor = ActivePortal != nullptr && ActivePortal->queryDesc == &query &&
                         ActivePortal->visible && destination != DestRemoteExecute;
  return count != 0 || is_cursor || query.operation == CMD_INSERT || destination == DestCopyOut ||
         destination == DestIntoRel || destination == DestTransientRel;
}

void Run(QueryDesc* query, ScanDirection direction, uint64 count) {
  if (Statement* statement = Find(query))
    statement->is_extract |= TakesRowsAsTheyCome(*query, count);
  // A cursor, or a statement that the client has bound, may have started long ago.
  if (Statement* statement = Find(query); statement != nullptr && statement->audited) {
    Entered([&] { ConfirmRights(*statement, Snapshot::Clock::now()); });
  }
  RunAs(query, [&] { next_run(query, direction, count); });
}

void Finish(QueryDesc* query) {
  RunAs(query, [&] { next_finish(query); });
  const Statement* statement = Find(query);
  if (statement != nullptr && !statement->audited && !statement->is_nested) {
    AuditQuery(query, nullptr, std::nullopt);
  }
}

void EndTransaction(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT || event == XACT_EVENT_PREPARE) {
    transaction_snapshot.reset();
  }
}

}  // namespace

void InstallStatementHooks() {
  next_start = ReplaceHook(ExecutorStart_hook, Start, standard_ExecutorStart);
  next_run = ReplaceHook(ExecutorRun_hook, Run, standard_ExecutorRun);
  next_finish = ReplaceHook(ExecutorFinish_hook, Finish, standard_ExecutorFinish);
  RegisterXactCallback(EndTransaction, nullptr);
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

void PinWhenStarted() { pin_when_started = true; }

}  // namespace shellcube::postgres
