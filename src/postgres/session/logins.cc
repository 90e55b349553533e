#include "postgres/session/logins.h"

#include "postgres/nodes.h"
#include "postgres/session/holders.h"
#include "postgres/session/shared_tables.h"

extern "C" {
#include <catalog/pg_authid.h>
#include <libpq/auth.h>
}

namespace shellcube::postgres {
namespace {

ClientAuthentication_hook_type next_login = nullptr;
ProcessUtility_hook_type next_utility = nullptr;

// PostgreSQL is about to refuse such a role too, but would name no remedy.
void LogIn(Port* port, int status) {
  if (next_login != nullptr) next_login(port, status);
  if (status != STATUS_OK) return;
  const Oid role = get_role_oid(port->user_name, /*missing_ok=*/true);
  if (!OidIsValid(role) || CanLogIn(role)) return;
  ereport(FATAL, errcode(ERRCODE_INVALID_AUTHORIZATION_SPECIFICATION),
          errmsg("role \"%s\" is not permitted to log in", port->user_name),
          errhint("A suspended analyst needs `shellcube user resume`. After a recovery or a "
                  "restore, all wait until an operator has run `shellcube user confirm`."));
}

void CheckLeavesLogin(const AlterRoleStmt& statement) {
  for (const auto* option : Each<DefElem>(statement.options)) {
    if (strcmp(option->defname, "canlogin") != 0) continue;
    const Oid role = get_rolespec_oid(statement.role, /*missing_ok=*/false);
    if (boolVal(option->arg) == CanLogIn(role) || !IsClustersUser(role)) continue;
    Raise(ERRCODE_FEATURE_NOT_SUPPORTED,
          psprintf("the cluster decides whether \"%s\" may log in", GetUserNameFromId(role, false)),
          "Use `shellcube user suspend` or `shellcube user resume`, which hold on every gateway.");
  }
}

void RunUtility(PlannedStmt* plan, const char* source, bool read_only,
                ProcessUtilityContext context, ParamListInfo parameters,
                QueryEnvironment* environment, DestReceiver* receiver,
                QueryCompletion* completion) {
  if (IsA(plan->utilityStmt, AlterRoleStmt) && !IsGatewaysOwn())
    CheckLeavesLogin(*castNode(AlterRoleStmt, plan->utilityStmt));
  next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
}

}  // namespace

bool CanLogIn(Oid role) {
  HeapTuple row = SearchSysCache1(AUTHOID, ObjectIdGetDatum(role));
  if (row == nullptr) return false;
  const bool can = reinterpret_cast<Form_pg_authid>(GETSTRUCT(row))->rolcanlogin;
  ReleaseSysCache(row);
  return can;
}

void InstallLoginHooks() {
  next_login = std::exchange(ClientAuthentication_hook, LogIn);
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
}

}  // namespace shellcube::postgres
