#include "postgres/session/epochs.h"

#include <absl/base/no_destructor.h>

#include "postgres/nodes.h"
#include "postgres/settings.h"

extern "C" {
#include <catalog/pg_language.h>
#include <parser/analyze.h>
#include <tcop/pquery.h>
}

namespace shellcube::postgres {
namespace {

struct Scope {
  std::shared_ptr<Snapshot> snapshot;  // Null in a block that is no part of another statement.
  bool is_block = false;               // The body of a DO block or a procedure.
  ::Snapshot reading = nullptr;        // PostgreSQL's, as an executor or a function began to run.
  bool keeps_drafts = false;           // It doesn't see what its caller's statement has written.
};

// The innermost is last. They outlast a procedure's transactions, and a FATAL error leaves them.
absl::NoDestructor<std::vector<Scope>> scopes;
std::shared_ptr<Snapshot> transaction_snapshot;
bool has_imported = false;
bool has_used_snapshot = false;  // PostgreSQL's, in this transaction.

constexpr std::int64_t kExpressionId = 0x5348454c4c435542;  // As a query's id.

ProcessUtility_hook_type next_utility = nullptr;
post_parse_analyze_hook_type next_analyzed = nullptr;

::Snapshot ActiveOrNull() { return ActiveSnapshotSet() ? GetActiveSnapshot() : nullptr; }

void EnterStatement(bool is_running = false) {
  Entered([&] {
    scopes->push_back(
        {.snapshot = SnapshotForNewStatement(), .reading = is_running ? ActiveOrNull() : nullptr});
  });
}

// Turns the innermost statement into the block that it runs.
void EnterItsBlock() {
  scopes->back() = {.snapshot = scopes->size() > 1 ? scopes->rbegin()[1].snapshot : nullptr,
                    .is_block = true};
}

void RunAndLeave(absl::FunctionRef<void()> body) {
  PG_TRY();
  {
    body();
  }
  PG_CATCH();
  {
    scopes->pop_back();
    PG_RE_THROW();
  }
  PG_END_TRY();
  scopes->pop_back();
}

void RunUtility(PlannedStmt* plan, const char* source, bool read_only,
                ProcessUtilityContext context, ParamListInfo parameters,
                QueryEnvironment* environment, DestReceiver* receiver,
                QueryCompletion* completion) {
  EnterStatement();
  if (IsA(plan->utilityStmt, DoStmt)) EnterItsBlock();
  RunAndLeave([&] {
    next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
  });
  has_used_snapshot |= FirstSnapshotSet;
  if (IsA(plan->utilityStmt, VariableSetStmt)) {
    const auto* set = castNode(VariableSetStmt, plan->utilityStmt);
    has_imported |= set->kind == VAR_SET_MULTI && strcmp(set->name, "TRANSACTION SNAPSHOT") == 0;
  }
}

// PostgreSQL would never inline a watched SQL function. No trigger is written in SQL.
bool IsWatched(Oid function) {
  HeapTuple row = SearchSysCache1(PROCOID, ObjectIdGetDatum(function));
  if (row == nullptr) return false;
  const auto& form = *reinterpret_cast<Form_pg_proc>(GETSTRUCT(row));
  const bool is_watched = form.prokind == PROKIND_PROCEDURE ||
                          (form.prolang != SQLlanguageId && form.prolang != ClanguageId &&
                           form.prolang != INTERNALlanguageId);
  ReleaseSysCache(row);
  return is_watched;
}

// A procedure starts once its CALL has evaluated the arguments.
void WatchCall(FmgrHookEventType event, FmgrInfo* function, Datum* kind) {
  if (*kind == 0) *kind = CharGetDatum(get_func_prokind(function->fn_oid));
  if (DatumGetChar(*kind) != PROKIND_PROCEDURE) {
    event == FHET_START ? EnterStatement(/*is_running=*/true) : scopes->pop_back();
  } else if (event == FHET_START && !scopes->empty()) {
    EnterItsBlock();
  }
}

bool MayCallForFacts(Node* node) {
  // A few built-in functions run a query, and so may a domain's check.
  const auto may_read = [](Oid function, void* /*context*/) {
    if (func_volatile(function) == PROVOLATILE_IMMUTABLE) return false;
    const std::string_view name = FunctionName(function);
    return function >= FirstNormalObjectId || name.contains("_to_xml") || name == "ts_stat" ||
           name == "ts_rewrite";
  };
  return IsA(node, CoerceToDomain) || check_functions_in_node(node, may_read, nullptr) ||
         AnyChild(node, MayCallForFacts);
}

// The keyword, and not a name such as `selected`.
bool BeginsWithSelect(const char* text) {
  const std::size_t length = strlen("SELECT");
  if (pg_strncasecmp(text, "SELECT", length) != 0) return false;
  const auto next = static_cast<unsigned char>(text[length]);
  return isalnum(next) == 0 && next != '_' && next != '$' && !IS_HIGHBIT_SET(next);
}

// Nothing marks where a simple expression begins or ends. One that claims to have subqueries is run
// as any other statement is.
void GiveExecutor(ParseState* parser, Query* query, JumbleState* jumble) {
  if (next_analyzed != nullptr) next_analyzed(parser, query, jumble);
  if (scopes->empty() || !scopes->back().is_block || query->commandType != CMD_SELECT ||
      query->rtable != NIL || query->hasSubLinks || BeginsWithSelect(parser->p_sourcetext) ||
      !MayCallForFacts(AsNode(query->targetList)))
    return;
  query->hasSubLinks = true;
  query->queryId = kExpressionId;
}

void EndTransaction(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT || event == XACT_EVENT_PREPARE) {
    transaction_snapshot.reset();
    has_imported = has_used_snapshot = false;
  }
}

// Rules make several plans of one statement, which a portal runs in turn.
const std::shared_ptr<Snapshot>* SnapshotOfRules(const PlannedStmt& plan) {
  struct Shared;
  static Shared* shared = nullptr;
  struct Shared {
    const PortalData* portal = ActivePortal;
    std::shared_ptr<Snapshot> snapshot = SnapshotForNewStatement();
    Shared() = default;
    Shared(const Shared&) = delete;
    Shared& operator=(const Shared&) = delete;
    ~Shared() {
      if (shared == this) shared = nullptr;
    }
  };
  if (ActivePortal == nullptr || list_length(ActivePortal->stmts) < 2 ||
      !list_member_ptr(ActivePortal->stmts, &plan))
    return nullptr;
  if (shared == nullptr || shared->portal != ActivePortal)
    shared = InContext(ActivePortal->portalContext, [] { return Own<Shared>(); });
  return &shared->snapshot;
}

TransactionId* KeptForTransaction(const TransactionId* ids, std::size_t count) {
  auto* kept =
      static_cast<TransactionId*>(MemoryContextAlloc(TopTransactionContext, count * sizeof(*ids)));
  std::copy_n(ids, count, kept);
  return kept;
}

// PostgreSQL has no call for it. It keeps its snapshots in order of xmin, which may be too low.
void RenewTransactionSnapshot() {
  SnapshotData& own = *GetTransactionSnapshot();
  const SnapshotData& now = *GetLatestSnapshot();
  own.xmax = now.xmax;
  own.xip = KeptForTransaction(now.xip, own.xcnt = now.xcnt);
  own.subxip = KeptForTransaction(now.subxip, own.subxcnt = now.subxcnt);
  own.suboverflowed = now.suboverflowed;
}

}  // namespace

void InstallEpochHooks() {
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
  next_analyzed = std::exchange(post_parse_analyze_hook, GiveExecutor);
  needs_fmgr_hook = IsWatched;
  fmgr_hook = WatchCall;
  RegisterXactCallback(EndTransaction, nullptr);
}

std::shared_ptr<Snapshot> SnapshotForNewStatement() {
  if (!scopes->empty() && scopes->back().keeps_drafts) return scopes->back().snapshot;
  if (!scopes->empty() && scopes->back().snapshot)
    return Snapshot::WithPresentDrafts(scopes->back().snapshot);
  if (!IsolationUsesXactSnapshot()) return std::make_shared<Snapshot>();
  if (!transaction_snapshot) transaction_snapshot = std::make_shared<Snapshot>();
  return transaction_snapshot = Snapshot::WithPresentDrafts(transaction_snapshot);
}

void InEpochOf(const std::shared_ptr<Snapshot>& snapshot, absl::FunctionRef<void()> body) {
  Entered([&] { scopes->push_back({.snapshot = snapshot, .reading = ActiveOrNull()}); });
  RunAndLeave(body);
}

void InEpochOfNew(const QueryDesc& query, absl::FunctionRef<void()> body) {
  if (const auto* shared = Entered([&] { return SnapshotOfRules(*query.plannedstmt); }))
    return InEpochOf(*shared, body);
  const auto caller = std::ranges::find(*scopes, query.snapshot, &Scope::reading);
  if (query.snapshot == nullptr || caller == scopes->end()) {
    EnterStatement();
  } else {
    Entered([&] { scopes->push_back({.snapshot = caller->snapshot, .keeps_drafts = true}); });
  }
  RunAndLeave(body);
}

bool IsAnothersSnapshot(::Snapshot snapshot) {
  return std::ranges::contains(*scopes, snapshot, &Scope::reading);
}

void MoveStatementTo(const std::shared_ptr<Snapshot>& snapshot) {
  scopes->back().snapshot = std::shared_ptr(snapshot);  // The one that it leaves may own the other.
}

// A serializable transaction's conflicts are judged by when it began.
bool ClaimTransactionSnapshot() {
  return !std::exchange(has_used_snapshot, true) && XactIsoLevel == XACT_REPEATABLE_READ;
}

void RenewSnapshot(QueryDesc& query) {
  if (IsolationUsesXactSnapshot()) RenewTransactionSnapshot();
  PushCopiedSnapshot(GetTransactionSnapshot());
  GetActiveSnapshot()->curcid = query.snapshot->curcid;
  UnregisterSnapshot(std::exchange(query.snapshot, RegisterSnapshot(GetActiveSnapshot())));
  PopActiveSnapshot();
}

void CheckOwnsItsSnapshot() {
  if (!has_imported || *CurrentSettings().release != '\0') return;
  Raise(ERRCODE_FEATURE_NOT_SUPPORTED, "an imported snapshot doesn't say which epoch to read",
        "Have every session read one release, by SET shellcube.release, or use shellcube export.");
}

bool IsExpression(const PlannedStmt& plan) { return plan.queryId == kExpressionId; }

}  // namespace shellcube::postgres
