#include "postgres/session/rights_hooks.h"

#include "postgres/nodes.h"
#include "postgres/session/audit.h"
#include "postgres/session/one_version.h"
#include "postgres/session/rights.h"
#include "postgres/session/row_types.h"
#include "postgres/session/schema_rights.h"

extern "C" {
#include <catalog/objectaccess.h>
#include <libpq/libpq.h>
#include <libpq/protocol.h>
#include <plpgsql.h>
#include <storage/sinval.h>
#include <tcop/pquery.h>
#include <utils/inval.h>
}

namespace shellcube::postgres {
namespace {

ExecutorStart_hook_type next_start = nullptr;
ExecutorRun_hook_type next_run = nullptr;
ProcessUtility_hook_type next_utility = nullptr;
planner_hook_type next_planner = nullptr;
object_access_hook_type next_access = nullptr;
const PQcommMethods* next_methods = nullptr;

// A statement that already holds its locks would go by what was cached.
void BeginStatement() {
  AcceptInvalidationMessages();
  // Policies follow the outer user even in a SECURITY DEFINER function's plans.
  static Oid outer_user = GetOuterUserId();
  if (std::exchange(outer_user, GetOuterUserId()) != GetOuterUserId()) ResetPlanCache();
  FollowActivePortal();
}

// Masks and estimates are in the plan.
PlannedStmt* PlanQuery(Query* query, const char* source, int options, ParamListInfo parameters) {
  PlannedStmt* plan = next_planner(query, source, options, parameters);
  plan->dependsOnRole |= std::ranges::contains(Each<RangeTblEntry>(plan->rtable),
                                               RELKIND_FOREIGN_TABLE, &RangeTblEntry::relkind);
  return plan;
}

void Start(QueryDesc* query, int flags) {
  const auto since = Snapshot::Clock::now();
  UnderRowSecurityOf(*query->plannedstmt, [&] {
    Entered(BeginStatement);
    next_start(query, flags);
    if ((flags & EXEC_FLAG_EXPLAIN_ONLY) == 0)
      Entered([&] { ConfirmAllButFacts(*query->plannedstmt, since); });
  });
}

void Run(QueryDesc* query, ScanDirection direction, uint64 count) {
  if (ActivePortal != nullptr && ActivePortal->queryDesc == query)
    Entered([] { ConfirmPortal(ActivePortal); });
  next_run(query, direction, count);
}

// No executor runs for a portal whose rows are stored, so each way to fetch them has a hook.
void ConfirmIfStored(const char* name) {
  Portal portal = GetPortalByName(name);
  if (portal == nullptr || portal->holdStore == nullptr) return;
  ConfirmPortal(portal);
  if (const PortalReads* reads = ReadsOf(portal); reads != nullptr && !reads->relations.empty())
    SyncAuditLog();
}

void RunUtility(PlannedStmt* plan, const char* source, bool read_only,
                ProcessUtilityContext context, ParamListInfo parameters,
                QueryEnvironment* environment, DestReceiver* receiver,
                QueryCompletion* completion) {
  Node* statement = plan->utilityStmt;
  Entered([&] {
    if (IsA(statement, TransactionStmt)) return;
    BeginStatement();
    if (IsA(statement, FetchStmt)) ConfirmIfStored(castNode(FetchStmt, statement)->portalname);
    if (IsA(statement, ViewStmt) || (IsA(statement, CreateFunctionStmt) &&
                                     castNode(CreateFunctionStmt, statement)->sql_body != nullptr))
      CatchUpWithNames();
    if (IsA(statement, CallStmt))
      CheckSavedProcedure(castNode(CallStmt, statement)->funcexpr->funcid);
    const auto* copy = As<CopyStmt>(statement);
    if (copy == nullptr || copy->is_from || copy->relation == nullptr) return;
    const Oid table = RangeVarGetRelid(copy->relation, NoLock, true);
    ConfirmTable(table);
    CheckSavedTable(table);
  });
  next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
}

// `plugin_info` has the count of changes to the catalog at the last check that passed.
void CheckVariables(PLpgSQL_execstate& state) {
  const uint64 changes = SharedInvalidMessageCounter;
  const PLpgSQL_function* function = state.func;
  for (PLpgSQL_datum* variable : std::span(function->datums, function->ndatums)) {
    if (variable->dtype == PLPGSQL_DTYPE_REC)
      CheckRowsAreCurrent(function->fn_oid, reinterpret_cast<PLpgSQL_rec*>(variable)->rectypeid);
    if (variable->dtype == PLPGSQL_DTYPE_VAR) {  // It may be an array of rows.
      CheckRowsAreCurrent(function->fn_oid,
                          reinterpret_cast<PLpgSQL_var*>(variable)->datatype->typoid);
    }
  }
  *static_cast<uint64*>(state.plugin_info) = changes;
}

void BeginPlpgsqlFunction(PLpgSQL_execstate* state, PLpgSQL_function* /*function*/) {
  state->plugin_info = New<uint64>();
  CheckVariables(*state);
}

// A procedure gives up its locks when it commits, and a shared view is retired under none.
void CheckVariablesAgain(PLpgSQL_execstate* state, PLpgSQL_stmt* /*statement*/) {
  if (*static_cast<uint64*>(state->plugin_info) != SharedInvalidMessageCounter)
    CheckVariables(*state);
}

void BeginPlpgsqlStatement(PLpgSQL_execstate* state, PLpgSQL_stmt* statement) {
  CheckVariablesAgain(state, statement);
  if (statement->cmd_type != PLPGSQL_STMT_FETCH) return;
  const int number = reinterpret_cast<PLpgSQL_stmt_fetch*>(statement)->curvar;
  const auto& cursor = *reinterpret_cast<PLpgSQL_var*>(state->datums[number]);
  if (cursor.isnull) return;
  char* name = TextDatumGetCString(cursor.value);
  Entered([&] { ConfirmIfStored(name); });
  pfree(name);
}

void NoteAccess(ObjectAccessType access, Oid catalog, Oid object, int part, void* argument) {
  if (next_access != nullptr) next_access(access, catalog, object, part, argument);
  if (access == OAT_NAMESPACE_SEARCH) Entered([&] { NoteUseOfSchema(object); });
  if (access == OAT_FUNCTION_EXECUTE) CheckSignatureIsCurrent(object);
  // Its argument isn't known yet.
  if (access == OAT_FUNCTION_EXECUTE && object == F_CURSOR_TO_XML)
    Entered([] { std::ranges::for_each(StoredPortals(), ConfirmPortal); });
}

// The protocol's Execute sends stored rows without calling any other hook.
int PutMessage(char type, const char* bytes, std::size_t size) {
  if (type == PqMsg_DataRow && ActivePortal != nullptr && ActivePortal->holdStore != nullptr) {
    const PortalReads* reads = ReadsOf(ActivePortal);
    if (reads != nullptr && reads->confirmed_in != GetCurrentStatementStartTimestamp())
      Entered([] { ConfirmPortal(ActivePortal); });
  }
  return next_methods->putmessage(type, bytes, size);
}

}  // namespace

void InstallRightsHooks() {
  next_planner = ReplaceHook(planner_hook, PlanQuery, standard_planner);
  next_start = ReplaceHook(ExecutorStart_hook, Start, standard_ExecutorStart);
  next_run = ReplaceHook(ExecutorRun_hook, Run, standard_ExecutorRun);
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
  next_access = std::exchange(object_access_hook, NoteAccess);

  static PLpgSQL_plugin plugin{.func_setup = BeginPlpgsqlFunction,
                               .stmt_beg = BeginPlpgsqlStatement,
                               .stmt_end = CheckVariablesAgain};
  *find_rendezvous_variable("PLpgSQL_plugin") = &plugin;

  static PQcommMethods methods = *PqCommMethods;
  methods.putmessage = PutMessage;
  next_methods = std::exchange(PqCommMethods, &methods);
}

}  // namespace shellcube::postgres
