#include "postgres/saved/more_schemas.h"

#include "postgres/nodes.h"
#include "postgres/saved/describe.h"
#include "postgres/saved/own_sql.h"
#include "postgres/session/holders.h"
#include "postgres/session/shared_tables.h"

extern "C" {
#include <catalog/pg_authid.h>
#include <catalog/pg_database.h>
}

namespace shellcube::postgres {
namespace {

constexpr const char* kLostSchemas = R"(
  SELECT format('CREATE SCHEMA AUTHORIZATION %I', rolname) FROM pg_authid
  WHERE to_regnamespace(quote_ident(rolname)) IS NULL AND shobj_description(oid, 'pg_authid') LIKE 'Shellcube user %')";

// A column's sequence changes hands with its table.
constexpr const char* kHandingOver = R"(
  SELECT format('ALTER %s %s OWNER TO %s', type, identity, $3::oid::regrole)
  FROM pg_identify_object($1::oid, $2::oid, 0) WHERE type <> 'sequence' OR NOT EXISTS (
    SELECT FROM pg_depend WHERE (classid, objid, refclassid, deptype) = ($1::oid, $2::oid, $1::oid, 'a')))";

ProcessUtility_hook_type next_utility = nullptr;

// The owner that it is to have. InvalidOid if PostgreSQL's own rule is to decide.
Oid OwnerFor(const CreateSchemaStmt& making) {
  const Oid user = GetUserId();
  if (making.schemaname == nullptr ||
      object_aclcheck(DatabaseRelationId, MyDatabaseId, user, ACL_CREATE) == ACLCHECK_OK ||
      !HolderFor(user))
    return InvalidOid;
  // dbt asks for a colleague's schema in this way before every run.
  if (making.if_not_exists && OidIsValid(get_namespace_oid(making.schemaname, true))) return user;
  const Oid named =
      making.authrole != nullptr ? get_rolespec_oid(making.authrole, false) : InvalidOid;
  const std::optional<Holder> holder = HolderOnBehalfOf(user, making.schemaname);
  // The gateway repeats what was allowed once, whatever namesakes there are by now.
  if (holder && IsGatewaysOwn()) return user;
  if (!holder || making.schemaElts != NIL || (OidIsValid(named) && named != holder->role)) {
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE,
          psprintf("you can only make an empty schema, whose name begins with \"%s_\" or with your "
                   "group's name and an underscore",
                   GetUserNameFromId(user, /*noerr=*/false)));
  }
  return holder->role;
}

// With its group's rights, it would lack those that its maker has alone.
bool IsToUseReadersRights(const ViewStmt& view) {
  const auto is_said = [](const DefElem* option) {
    return strcmp(option->defname, "security_invoker") == 0;
  };
  if (IsGatewaysOwn() || view.view->relpersistence == RELPERSISTENCE_TEMP ||
      std::ranges::any_of(Each<DefElem>(view.options), is_said))
    return false;
  return HolderOnBehalfOf(GetUserId(), RangeVarGetCreationNamespace(view.view))
      .value_or(Holder())
      .is_group;
}

// Other gateways make it as the group.
void CheckGroupCouldMake(Address unit, const Identity& identity, Oid group) {
  for (const ObjectAddress needed : NeedsOf(unit)) {
    const Oid schema =
        is_objectclass_supported(needed.classId) ? get_object_namespace(&needed) : InvalidOid;
    if (!HolderOfSchema(schema) ||
        object_aclcheck(NamespaceRelationId, schema, group, ACL_USAGE) == ACLCHECK_OK)
      continue;
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE,
          psprintf("%s %s belongs to its group, which may not use the schema %s", identity.type,
                   identity.name, get_namespace_name(schema)),
          "Grant the group USAGE on that schema, or move what it needs into the group's.");
  }
}

void RunUtility(PlannedStmt* plan, const char* source, bool read_only,
                ProcessUtilityContext context, ParamListInfo parameters,
                QueryEnvironment* environment, DestReceiver* receiver,
                QueryCompletion* completion) {
  if (IsA(plan->utilityStmt, ViewStmt) &&
      IsToUseReadersRights(*castNode(ViewStmt, plan->utilityStmt))) {
    plan = Copy(plan);
    List*& options = castNode(ViewStmt, plan->utilityStmt)->options;
    options = lappend(options, makeDefElem(pstrdup("security_invoker"), nullptr, -1));
  }
  const Oid holder = IsA(plan->utilityStmt, CreateSchemaStmt)
                         ? OwnerFor(*castNode(CreateSchemaStmt, plan->utilityStmt))
                         : InvalidOid;
  if (!OidIsValid(holder)) {
    return next_utility(plan, source, read_only, context, parameters, environment, receiver,
                        completion);
  }
  Oid user = InvalidOid;
  int security = 0;
  GetUserIdAndSecContext(&user, &security);
  plan = Copy(plan);
  RoleSpec* owner = castNode(CreateSchemaStmt, plan->utilityStmt)->authrole = makeNode(RoleSpec);
  owner->roletype = ROLESPEC_CSTRING;
  owner->rolename = GetUserNameFromId(holder, /*noerr=*/false);
  // An error leaves the user for the abort to put back.
  SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, security | SECURITY_LOCAL_USERID_CHANGE);
  next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
  SetUserIdAndSecContext(user, security);
}

}  // namespace

bool RestoreFirstSchemas() {
  const Vector<OwnRow> lost = RunOwn(kLostSchemas);
  for (const OwnRow& row : lost) Execute(row[0]);
  return !lost.empty();
}

void SettleOwner(Address unit) {
  const std::optional<Identity> identity = Identify(unit);
  if (!identity || !(CanDescribe(unit) || (unit.is_relation() && IsDerived(unit.object)))) return;
  const Oid owner = OwnerOf(unit);
  const Oid user = GetSessionUserId();
  const bool is_as_member = HolderFor(owner).value_or(Holder()).is_group && IsClustersUser(user) &&
                            has_privs_of_role(user, owner);
  Oid rightful = is_as_member ? user : owner;
  const std::optional<Holder> holder =
      HolderOnBehalfOf(rightful, get_namespace_oid(identity->schema, false));
  if (holder && holder->is_group) {
    rightful = holder->role;
    CheckGroupCouldMake(unit, *identity, rightful);
  }
  if (rightful == owner) return;
  for (const OwnRow& row :
       RunOwn(kHandingOver, {Printed(unit.catalog), Printed(unit.object), Printed(rightful)}))
    Execute(row[0]);
}

void InstallSchemaHook() {
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
}

}  // namespace shellcube::postgres
