#include "postgres/session/rights_hooks.h"

#include "postgres/nodes.h"
#include "postgres/session/rights.h"
#include "postgres/session/schema_rights.h"
#include "postgres/session/widening.h"

extern "C" {
#include <catalog/objectaccess.h>
#include <catalog/pg_authid.h>
#include <libpq/auth.h>
#include <libpq/libpq.h>
#include <libpq/protocol.h>
#include <plpgsql.h>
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
ClientAuthentication_hook_type next_login = nullptr;
const PQcommMethods* next_methods = nullptr;

// PostgreSQL is about to refuse such a role too, but would name no remedy.
void LogIn(Port* port, int status) {
  if (next_login != nullptr) next_login(port, status);
  if (status != STATUS_OK) return;
  HeapTuple role = SearchSysCache1(AUTHNAME, CStringGetDatum(port->user_name));
  if (role == nullptr) return;
  const bool can_log_in = reinterpret_cast<Form_pg_authid>(GETSTRUCT(role))->rolcanlogin;
  ReleaseSysCache(role);
  if (can_log_in) return;
  ereport(FATAL, errcode(ERRCODE_INVALID_AUTHORIZATION_SPECIFICATION),
          errmsg("role \"%s\" is not permitted to log in", port->user_name),
          errhint("After a recovery or a restore no analyst is, until an operator has run "
                  "`shellcube user confirm`."));
}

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
  if (portal != nullptr && portal->holdStore != nullptr) ConfirmPortal(portal);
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
    const auto* copy = As<CopyStmt>(statement);
    if (copy != nullptr && !copy->is_from && copy->relation != nullptr)
      ConfirmTable(RangeVarGetRelid(copy->relation, NoLock, true));
  });
  next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
}

void BeginPlpgsqlFunction(PLpgSQL_execstate* /*state*/, PLpgSQL_function* function) {
  for (PLpgSQL_datum* variable : std::span(function->datums, function->ndatums)) {
    if (variable->dtype == PLPGSQL_DTYPE_REC)
      KeepLayoutOf(reinterpret_cast<PLpgSQL_rec*>(variable)->rectypeid);
  }
}

void BeginPlpgsqlStatement(PLpgSQL_execstate* state, PLpgSQL_stmt* statement) {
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
  next_login = std::exchange(ClientAuthentication_hook, LogIn);

  static PLpgSQL_plugin plugin{.func_setup = BeginPlpgsqlFunction,
                               .stmt_beg = BeginPlpgsqlStatement};
  *find_rendezvous_variable("PLpgSQL_plugin") = &plugin;

  static PQcommMethods methods = *PqCommMethods;
  methods.putmessage = PutMessage;
  next_methods = std::exchange(PqCommMethods, &methods);
}

}  // namespace shellcube::postgres
