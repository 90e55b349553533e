#include "postgres/session/policies.h"

#include <map>

#include "cluster/rights/policies.h"
#include "postgres/session/holders.h"
#include "postgres/session/lent_facts.h"

extern "C" {
#include <access/genam.h>
#include <catalog/objectaccess.h>
#include <utils/inval.h>
}

namespace shellcube::postgres {
namespace {

// The columns of role_policies: see gateway/postgres/policy_table.h.
constexpr AttrNumber kRole = 1;
constexpr AttrNumber kPolicy = 3;

// For each role's name, its pb::Policy messages. In order, so that equal sets are spelt alike.
std::map<std::string, std::map<std::string, pb::Policy>, std::less<>> by_role;
std::uint64_t invalidations = 1;
std::uint64_t loaded_after = 0;  // That many.

PoliciesPtr latest;
std::tuple<std::uint64_t, Oid, Oid> latest_for;  // A load, and the session's two roles.

// Those, other than the session's user, in whose name this transaction has prepared a call of a
// SECURITY DEFINER function. PostgreSQL keeps no stack of users, and ANALYZE or REFRESH becomes a
// table's owner without telling any hook.
std::set<Oid> callers;
DefinerCalls calls;
object_access_hook_type next_access = nullptr;

void Load() {
  const std::uint64_t seen = invalidations;
  by_role.clear();
  Relation table =
      table_open(get_relname_relid("role_policies", get_namespace_oid("shellcube private", false)),
                 AccessShareLock);
  // With no snapshot given it takes a fresh one, whatever the transaction's isolation.
  SysScanDesc scan = systable_beginscan(table, InvalidOid, false, nullptr, 0, nullptr);
  while (HeapTuple row = systable_getnext(scan)) {
    bool is_null = false;
    const Datum role = heap_getattr(row, kRole, RelationGetDescr(table), &is_null);
    const std::string_view bytes =
        TextOf(heap_getattr(row, kPolicy, RelationGetDescr(table), &is_null));
    const bool is_whole =
        by_role[NameStr(*DatumGetName(role))][std::string(bytes)].ParseFromString(bytes);
    if (!is_whole) Raise(ERRCODE_DATA_CORRUPTED, "a policy in role_policies is damaged");
  }
  systable_endscan(scan);
  table_close(table, AccessShareLock);
  loaded_after = seen;
}

const std::map<std::string, pb::Policy>& PoliciesOf(Oid role) {
  static const std::map<std::string, pb::Policy> kNone;
  const auto found = by_role.find(std::string_view(GetUserNameFromId(role, false)));
  return found == by_role.end() ? kNone : found->second;
}

// Any member can write a group's view, whatever their own policies, and may have left since.
bool IsOthersGroup(Oid role) {
  const bool is_own = has_privs_of_role(GetSessionUserId(), role);
  return !is_own && HolderFor(role).value_or(Holder()).is_group;
}

bool LendsMore(Oid role, const pb::TableSchema& table) {
  if (role == GetSessionUserId()) return false;
  if (IsOthersGroup(role)) return true;
  if (by_role.empty()) return false;
  if (IsRemoved(role)) return true;
  return std::ranges::any_of(std::views::values(PoliciesOf(role)), [&](const pb::Policy& policy) {
    return cluster::Restricts(policy, table) && !cluster::HasOneLike(latest->list(), policy);
  });
}

// A refresh runs as the view's owner, and all of a group's members then read what it has stored.
void CheckRefreshIsWhole(Oid owner, const pb::TableSchema& table) {
  if (!InSecurityRestrictedOperation() || !HolderFor(owner).value_or(Holder()).is_group) return;
  for (const pb::Policy& policy : LatestPolicies()->list()) {
    if (!cluster::Restricts(policy, table) ||
        PoliciesOf(owner).contains(policy.SerializeAsString()))
      continue;
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE,
          psprintf("you can't refresh a view of \"%s\" for the group \"%s\", since your policy "
                   "\"%s\" would hide rows from all of it",
                   table.name().c_str(), GetUserNameFromId(owner, false), policy.name().c_str()),
          "Ask a member who is only under the group's policies.");
  }
}

// A caller that lends more, or else `user`.
Oid NarrowestOf(Oid user, const pb::TableSchema& table) {
  const auto found =
      std::ranges::find_if(callers, [&](Oid caller) { return LendsMore(caller, table); });
  return InLocalUserIdChange() && found != callers.end() ? *found : user;
}

void NoteCaller(ObjectAccessType access, Oid catalog, Oid object, int part, void* argument) {
  if (next_access != nullptr) next_access(access, catalog, object, part, argument);
  if (access != OAT_FUNCTION_EXECUTE) return;
  HeapTuple row = SearchSysCache1(PROCOID, ObjectIdGetDatum(object));
  if (row == nullptr) return;
  const bool is_definer = reinterpret_cast<Form_pg_proc>(GETSTRUCT(row))->prosecdef;
  ReleaseSysCache(row);
  if (!is_definer) return;
  // An aggregate's functions are called by its owner's right.
  const bool is_by_own_right =
      object_aclcheck(catalog, object, GetUserId(), ACL_EXECUTE) == ACLCHECK_OK;
  Entered([&] {
    if (GetUserId() != GetOuterUserId()) callers.insert(GetUserId());
    if (is_by_own_right) calls.emplace(object, GetUserId());
  });
}

void ForgetCallers(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_COMMIT && event != XACT_EVENT_ABORT) return;
  callers.clear();
  calls.clear();
}

}  // namespace

Policies::Policies(std::string serialized) : bytes_(std::move(serialized)) {
  SC_CHECK(list_.ParseFromString(bytes_));
  for (const pb::Policy& policy : list()) {
    min_participants_ = std::max(min_participants_, policy.min_participants());
  }
}

bool Policies::Restrict(const pb::TableSchema& table) const {
  return std::ranges::any_of(
      list(), [&](const pb::Policy& policy) { return cluster::Restricts(policy, table); });
}

// The outer user differs only after SET ROLE, which is how an administrator tries a policy out.
const PoliciesPtr& LatestPolicies() {
  while (loaded_after != invalidations) Load();
  const std::tuple wanted(loaded_after, GetSessionUserId(), GetOuterUserId());
  if (latest_for == wanted) return latest;
  const auto& of_session = PoliciesOf(GetSessionUserId());
  const auto& of_outer = PoliciesOf(GetOuterUserId());
  std::map<std::string, pb::Policy> both = of_session;
  both.insert(of_outer.begin(), of_outer.end());
  pb::Policies all;
  for (const pb::Policy& policy : std::views::values(both)) *all.add_policies() = policy;
  if (!latest || latest->bytes() != all.SerializeAsString()) {
    latest = std::make_shared<Policies>(all.SerializeAsString());
  }
  latest_for = wanted;
  return latest;
}

bool IsRemoved(Oid role) { return !by_role.empty() && PoliciesOf(role).contains(""); }

const DefinerCalls& PreparedDefinerCalls() { return calls; }

void CheckLendsNoMore(Oid role, const pb::TableSchema& table) {
  if (!LendsMore(role, table)) return;
  if (IsOthersGroup(role)) {
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE,
          psprintf("a view or function of the group \"%s\" reads \"%s\" only for its members",
                   GetUserNameFromId(role, false), table.name().c_str()));
  }
  if (IsRemoved(role)) {
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE,
          psprintf("a view or function of \"%s\" can't read \"%s\", since its owner was removed",
                   GetUserNameFromId(role, false), table.name().c_str()));
  }
  Raise(ERRCODE_INSUFFICIENT_PRIVILEGE,
        psprintf("a view or function of \"%s\" can't read \"%s\" for you, since its owner is "
                 "under a policy that you are not",
                 GetUserNameFromId(role, false), table.name().c_str()),
        "Its owner can give the view the option security_invoker, or use shellcube.share.");
}

void CheckCallersLendNoMore(Oid user, const pb::TableSchema& table) {
  CheckLendsNoMore(NarrowestOf(user, table), table);
  CheckRefreshIsWhole(user, table);
}

bool RunsForNarrowerUser(const pb::TableSchema& table) {
  return LendsMore(NarrowestOf(GetUserId(), table), table);
}

void InstallPolicyHooks() {
  next_access = std::exchange(object_access_hook, NoteCaller);
  InstallLentFactsHook();
  RegisterXactCallback(ForgetCallers, nullptr);
  CacheRegisterSyscacheCallback(FOREIGNSERVEROID, [](Datum, int, uint32) { ++invalidations; }, 0);
}

}  // namespace shellcube::postgres
