#include "postgres/session/rights.h"

#include "cluster/catalog/rights_lease.h"
#include "postgres/nodes.h"
#include "postgres/plan/small_counts.h"

extern "C" {
#include <utils/inval.h>
#include <utils/portal.h>
}

namespace shellcube::postgres {
namespace {

// A gateway that is cut off from the catalog takes the nodes' copy once its request has timed out.
constexpr std::chrono::seconds kMirrorPatience{30};
constexpr int kMirrorPollMs = 5;

bool IsAdministrator() { return superuser_arg(GetAuthenticatedUserId()); }

// The gateway keeps it as the foreign server's version: see Mirror::ShowUsers.
std::uint64_t ShownSerial() {
  const char* version = GetForeignServerByName("shellcube", false)->serverversion;
  return version != nullptr ? strtou64(version, nullptr, 10) : 0;
}

bool StillExists(Oid relation) {
  return Snapshot::Latest().tables && FindTable(*Snapshot::Latest().tables, relation) != nullptr;
}

// The foreign table of a held cursor may be gone.
bool MayBeFacts(const RangeTblEntry& entry) {
  return entry.perminfoindex != 0 && entry.relkind == RELKIND_FOREIGN_TABLE &&
         (TableIdOf(entry.relid) || get_rel_relkind(entry.relid) == '\0');
}

void CheckTable(const PlannedStmt& plan, RangeTblEntry& entry, Oid user, const Policies& policies) {
  if (!StillExists(entry.relid)) {
    Raise(ERRCODE_UNDEFINED_TABLE, "a table that the statement reads has been dropped",
          "If another has taken its name, run the statement again in a new transaction.");
  }
  RTEPermissionInfo needed = *getRTEPermissionInfo(plan.permInfos, &entry);
  if (!OidIsValid(needed.checkAsUser)) needed.checkAsUser = user;
  if (!ExecCheckOneRelPerms(&needed)) {
    aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_FOREIGN_TABLE, get_rel_name(entry.relid));
  }
  if (policies.min_participants() != 0 && !IsMasked(needed, policies.min_participants()))
    RefuseUnmasked("a function that is inlined, or a plan from before the limit");
  // A plan doesn't say which view leads to which table.
  const pb::TableSchema& schema =
      FindTable(*Snapshot::Latest().tables, entry.relid)->description().schema();
  CheckCallersLendNoMore(user, schema);
  for (const auto* other : Each<RTEPermissionInfo>(plan.permInfos)) {
    if (OidIsValid(other->checkAsUser) &&
        (other->relid == entry.relid || get_rel_relkind(other->relid) == RELKIND_VIEW)) {
      CheckLendsNoMore(other->checkAsUser, schema);
    }
  }
}

ProcessUtility_hook_type next_utility = nullptr;

void CheckHeldCursor(const char* name) {
  const PortalData* portal = GetPortalByName(name);
  if (portal == nullptr || portal->queryDesc != nullptr) return;
  for (const auto* plan : Each<PlannedStmt>(portal->stmts)) {
    if (std::ranges::none_of(Each<RangeTblEntry>(plan->rtable),
                             [](const RangeTblEntry* entry) { return MayBeFacts(*entry); })) {
      continue;
    }
    CatchUpWithRights(Snapshot::Clock::now());
    CheckRights(*plan, GetUserId());
    if (portal->creation_time < WhenPoliciesChanged()) RaisePoliciesChanged();
  }
}

void RunUtility(PlannedStmt* plan, const char* source, bool read_only,
                ProcessUtilityContext context, ParamListInfo parameters,
                QueryEnvironment* environment, DestReceiver* receiver,
                QueryCompletion* completion) {
  if (IsA(plan->utilityStmt, FetchStmt)) {
    Entered([&] { CheckHeldCursor(castNode(FetchStmt, plan->utilityStmt)->portalname); });
  }
  next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
}

}  // namespace

void AwaitSerial(std::uint64_t serial) {
  static const std::uint32_t kWaitEvent = WaitEventExtensionNew("ShellcubeGrants");
  const auto deadline = Snapshot::Clock::now() + kMirrorPatience;
  while (ShownSerial() < serial) {
    if (Snapshot::Clock::now() > deadline) {
      Raise(ERRCODE_CONNECTION_FAILURE, "this gateway has not taken up the last change of grants",
            "Use another gateway. `shellcube status` and this one's log say what is in its way.");
    }
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kMirrorPollMs, kWaitEvent);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
    AcceptInvalidationMessages();
  }
}

void CatchUpWithRights(Snapshot::Clock::time_point since) {
  AcceptInvalidationMessages();
  if (!Snapshot::Latest().tables || Snapshot::Latest().asked + cluster::kRightsLease < since) {
    Snapshot::Look();
    AcceptInvalidationMessages();
  }
  if (!IsAdministrator()) AwaitSerial(Snapshot::Latest().access_serial);
}

// Grants and policies are changed in separate transactions, in an order that is safe only for one
// who sees them all up to some moment.
const PoliciesPtr& CheckRights(const PlannedStmt& plan, Oid user) {
  while (true) {
    const PoliciesPtr& policies = LatestPolicies();
    AcceptInvalidationMessages();
    for (auto* entry : Each<RangeTblEntry>(plan.rtable)) {
      if (MayBeFacts(*entry)) CheckTable(plan, *entry, user, *policies);
    }
    AcceptInvalidationMessages();
    if (ArePoliciesFresh()) return policies;
  }
}

void RaisePoliciesChanged() {
  Raise(ERRCODE_INSUFFICIENT_PRIVILEGE, "your policies have changed since the statement began",
        "Run it again.");
}

Oid RelationOf(const FactTable& table) {
  const Oid relation = get_relname_relid(table.name().c_str(), PG_PUBLIC_NAMESPACE);
  const bool is_it = TableIdOf(relation) == table.description().id() && StillExists(relation);
  return is_it ? relation : InvalidOid;
}

void InstallFetchHook() {
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
}

}  // namespace shellcube::postgres
