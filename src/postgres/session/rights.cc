#include "postgres/session/rights.h"

#include "cluster/rights/rights_lease.h"
#include "gateway/set_aside_name.h"
#include "gateway/shown_version.h"
#include "postgres/nodes.h"
#include "postgres/plan/small_counts.h"
#include "postgres/session/derived_rights.h"
#include "postgres/session/draft_log.h"
#include "postgres/session/logins.h"
#include "postgres/session/schema_rights.h"
#include "postgres/session/shared_tables.h"

extern "C" {
#include <access/genam.h>
#include <catalog/pg_auth_members.h>
#include <catalog/pg_foreign_server.h>
#include <storage/lmgr.h>
#include <tcop/pquery.h>
#include <utils/catcache.h>
#include <utils/inval.h>
#include <utils/rls.h>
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

// It comes after the serial.
bool IsShownWith(std::string_view word) {
  const ForeignServer* server = GetForeignServerByName("shellcube", /*missing_ok=*/true);
  return server != nullptr && server->serverversion != nullptr &&
         std::string_view(server->serverversion).contains(word);
}

bool StillExists(Oid relation) {
  return Snapshot::Latest().tables && FindTable(*Snapshot::Latest().tables, relation) != nullptr;
}

// The transaction that last changed the rights, by no cache. Invalid in another database.
TransactionId LastChange() {
  InvalidateCatalogSnapshot();
  Relation servers = table_open(ForeignServerRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(servers, InvalidOid, false, nullptr, 0, nullptr);
  TransactionId change = InvalidTransactionId;
  while (HeapTuple row = systable_getnext(scan)) {
    if (namestrcmp(&reinterpret_cast<Form_pg_foreign_server>(GETSTRUCT(row))->srvname,
                   "shellcube") == 0)
      change = HeapTupleHeaderGetXmin(row->t_data);
  }
  systable_endscan(scan);
  table_close(servers, AccessShareLock);
  return change;
}

// Runs `check` until it has seen one state of the rights throughout. A commit can be seen before
// its invalidations are sent, which is sure only once its transaction has given up its lock.
void UnderOneState(absl::FunctionRef<void()> check) {
  static TransactionId known = InvalidTransactionId;
  for (TransactionId change = LastChange(); TransactionIdIsValid(change);) {
    if (change != known && !TransactionIdIsCurrentTransactionId(change) &&
        !ConditionalXactLockTableWait(change, false)) {
      InvalidateSystemCaches();
    }
    AcceptInvalidationMessages();
    known = change;
    check();
    change = LastChange();
    if (change == known) return;
  }
}

// Whether a right that the cluster gives may lead to it. A login is such a right.
bool IsGuarded(Oid relation) {
  return relation >= FirstNormalObjectId && !isTempNamespace(get_rel_namespace(relation));
}

// Those that choose which of a table's own policies apply to the user. None if it has no such
// security.
Vector<Oid> RolesForRowSecurity(Oid relation, Oid user) {
  Vector<Oid> roles;
  if (check_enable_rls(relation, user, /*noError=*/true) != RLS_ENABLED) return roles;
  roles.push_back(user);
  for (std::size_t next = 0; next < roles.size(); ++next) {
    CatCList* grants = SearchSysCacheList1(AUTHMEMMEMROLE, ObjectIdGetDatum(roles[next]));
    for (CatCTup* grant : std::span(&grants->members[0], grants->n_members)) {
      const Oid role = reinterpret_cast<Form_pg_auth_members>(GETSTRUCT(&grant->tuple))->roleid;
      if (!std::ranges::contains(roles, role)) roles.push_back(role);
    }
    ReleaseSysCacheList(grants);
  }
  std::ranges::sort(roles);
  return roles;
}

// Changing rows tells of them too. A foreign key's checks and actions stand above all rights.
bool ShowsRows(const RTEPermissionInfo& needed) {
  return (needed.requiredPerms & (ACL_SELECT | ACL_UPDATE | ACL_DELETE)) != 0 &&
         !InNoForceRLSOperation();
}

void CheckRelation(RTEPermissionInfo needed, Oid user) {
  CHECK_FOR_INTERRUPTS();
  const Oid relation = needed.relid;
  if (IsDerived(relation)) AwaitDefinition(relation);
  if (TableIdOf(relation) ? !StillExists(relation)
                          : IsShared(relation) && IsSetAside(relation) && !IsGatewaysOwn())
    RaiseDropped();
  if (!OidIsValid(needed.checkAsUser)) needed.checkAsUser = user;
  CheckSchemaOfRelation(relation, needed.checkAsUser);
  if (!ExecCheckOneRelPerms(&needed)) {
    aclcheck_error(ACLCHECK_NO_PRIV, get_relkind_objtype(get_rel_relkind(relation)),
                   get_rel_name(relation));
  }
  if (ShowsRows(needed)) CheckSources(relation, needed.checkAsUser);
}

void CheckCalls(const DefinerCalls& calls) {
  for (const auto& [function, user] : calls) {
    CheckSchemaOfFunction(function, user);
    bool is_missing = false;
    if (object_aclcheck_ext(ProcedureRelationId, function, user, ACL_EXECUTE, &is_missing) !=
            ACLCHECK_OK &&
        !is_missing) {
      aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_FUNCTION, get_func_name(function));
    }
  }
}

// The gateway ends a removed or suspended user's sessions only after its commit.
void CheckLogin() {
  if (IsAdministrator()) return;
  LatestPolicies();
  if (IsRemoved(GetSessionUserId()))
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE, "your user has been removed");
  if (IsShownWith(gateway::kUnconfirmed)) {
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE,
          "analysts can read nothing, since a recovery or a restore may have undone changes of "
          "rights or withdrawals",
          "Ask the operator to check them, and to run `shellcube user confirm`.");
  }
  if (MyProcPort != nullptr && !CanLogIn(GetAuthenticatedUserId()))
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE, "your user has been suspended");
}

// The table's own, or those of the tables that it was derived from.
void ForEachSchema(Oid relation, absl::FunctionRef<void(const pb::TableSchema&)> visit) {
  const pb::PinnedTable& table = FindTable(*Snapshot::Latest().tables, relation)->description();
  if (!table.has_derived()) visit(table.schema());
  for (const pb::DerivedSource& source : table.derived().sources()) visit(source.schema());
}

// A plan doesn't say which view leads to which table, so each of these may lend any of them.
List* ViewLenders(const PlannedStmt& plan) {
  List* lenders = NIL;
  for (const auto* needed : Each<RTEPermissionInfo>(plan.permInfos)) {
    if (OidIsValid(needed->checkAsUser) && get_rel_relkind(needed->relid) == RELKIND_VIEW)
      lenders = list_append_unique_oid(lenders, needed->checkAsUser);
  }
  return lenders;
}

void ForEachLender(const RTEPermissionInfo& table, const List* of_views,
                   absl::FunctionRef<void(Oid)> visit) {
  if (OidIsValid(table.checkAsUser)) visit(table.checkAsUser);
  for (int at = 0; at < list_length(of_views); ++at) visit(list_nth_oid(of_views, at));
}

void CheckFacts(const RTEPermissionInfo& needed, Oid user, const List* lenders) {
  CheckRelation(needed, user);
  const std::uint32_t least = LatestPolicies()->min_participants();
  if (least != 0 && !IsMasked(needed, least))
    RefuseUnmasked("a function that is inlined, or a plan from before the limit");
  if (IsMasked(needed, least + 1)) {
    ResetPlanCache();
    RaisePoliciesChanged();
  }
  ForEachSchema(needed.relid, [&](const pb::TableSchema& schema) {
    CheckCallersLendNoMore(user, schema);
    ForEachLender(needed, lenders, [&](Oid lender) { CheckLendsNoMore(lender, schema); });
  });
}

void CheckAllButFacts(const PlannedStmt& plan, Oid user) {
  CheckLogin();
  if (InLocalUserIdChange()) CheckCalls(PreparedDefinerCalls());
  for (const auto* needed : Each<RTEPermissionInfo>(plan.permInfos)) {
    if (IsGuarded(needed->relid) && !TableIdOf(needed->relid)) CheckRelation(*needed, user);
  }
}

// With `policies`, the plan's fact tables too.
void NoteReads(const PlannedStmt& plan, Oid user, const PoliciesPtr* policies,
               const List* lenders) {
  ForEachRunningPortal([&](PortalReads& reads) {
    reads.confirmed_in = GetCurrentStatementStartTimestamp();
    if (InLocalUserIdChange())
      reads.calls.insert(PreparedDefinerCalls().begin(), PreparedDefinerCalls().end());
    for (const auto* needed : Each<RTEPermissionInfo>(plan.permInfos)) {
      const Oid relation = needed->relid;
      const bool is_facts = TableIdOf(relation).has_value();
      if ((needed->requiredPerms & ACL_SELECT) == 0 || !IsGuarded(relation) ||
          (is_facts && policies == nullptr)) {
        continue;
      }
      if (is_facts) {
        if (!reads.policies) {
          reads.policies = *policies;
          reads.outer_user = GetOuterUserId();
        }
        // The administrator's function may try out one role after another.
        if (!reads.is_block && reads.outer_user == GetOuterUserId() &&
            reads.policies->bytes() != (*policies)->bytes())
          RaisePoliciesChanged();
        reads.lenders.emplace(relation, user);
        ForEachLender(*needed, lenders,
                      [&](Oid lender) { reads.lenders.emplace(relation, lender); });
      }
      const bool is_clusters = is_facts || IsShared(relation);
      const Oid reader = OidIsValid(needed->checkAsUser) ? needed->checkAsUser : user;
      const Vector<Oid> roles = RolesForRowSecurity(relation, reader);
      PortalReads::Read read{.relation = relation,
                             .user = reader,
                             .is_clusters = is_clusters,
                             .roles = {roles.begin(), roles.end()}};
      for (int bit = -1; (bit = bms_next_member(needed->selectedCols, bit)) >= 0;)
        read.columns.push_back(bit);
      reads.relations.insert(std::move(read));
    }
  });
}

void NoteSourcesRead(const PlannedStmt& plan, const Sources* (*sources_of)(Oid)) {
  for (const auto* needed : Each<RTEPermissionInfo>(plan.permInfos)) {
    const Sources* sources = ShowsRows(*needed) ? sources_of(needed->relid) : nullptr;
    if (sources == nullptr) continue;
    ForEachRunningPortal(
        [&](PortalReads& reads) { AddSources(*sources, "", reads.sources[needed->relid]); });
  }
}

void CheckReads(const PortalReads& reads) {
  CheckLogin();
  CheckCalls(reads.calls);
  for (const PortalReads::Read& read : reads.relations) {
    if (get_rel_relkind(read.relation) == '\0') {
      if (read.is_clusters) RaiseDropped();
      continue;
    }
    RTEPermissionInfo needed{.relid = read.relation, .requiredPerms = ACL_SELECT};
    for (const int bit : read.columns)
      needed.selectedCols = bms_add_member(needed.selectedCols, bit);
    CheckRelation(needed, read.user);
    bms_free(needed.selectedCols);
    if (!std::ranges::equal(read.roles, RolesForRowSecurity(read.relation, read.user)))
      RaisePoliciesChanged();
  }
  if (!reads.policies) return;
  if (reads.policies->bytes() != LatestPolicies()->bytes()) RaisePoliciesChanged();
  for (const auto& [table, lender] : reads.lenders) {
    if (get_rel_relkind(table) == RELKIND_RELATION) continue;  // It was a derived one.
    if (!StillExists(table)) RaiseDropped();
    ForEachSchema(table, [&](const pb::TableSchema& schema) { CheckLendsNoMore(lender, schema); });
  }
}

// The gateway's own session must never wait for the gateway. A worker's leader has waited for it.
void CatchUpAsAnalyst(Snapshot::Clock::time_point since) {
  if (MyProcPort != nullptr && !IsAdministrator() &&
      GetForeignServerByName("shellcube", true) != nullptr)
    CatchUpWithRights(since);
}

}  // namespace

void RaiseDropped() {
  Raise(ERRCODE_UNDEFINED_TABLE, "a table that the statement reads has been dropped",
        "If another has taken its name, run the statement again in a new transaction. If it still "
        "fails, make again the view or function that reads the table.");
}

void PauseForGateway() {
  static const std::uint32_t kWaitEvent = WaitEventExtensionNew("ShellcubeGrants");
  WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kMirrorPollMs, kWaitEvent);
  ResetLatch(MyLatch);
  CHECK_FOR_INTERRUPTS();
  AcceptInvalidationMessages();
}

bool IsSetAside(Oid relation) {
  char* name = get_rel_name(relation);
  const std::string_view prefix = gateway::kSetAside;
  const bool is_it =
      std::string_view(name).starts_with(prefix) && atooid(name + prefix.size()) == relation;
  pfree(name);
  return is_it;
}

void AwaitSerial(std::uint64_t serial) {
  const auto deadline = Snapshot::Clock::now() + kMirrorPatience;
  while (ShownSerial() < serial) {
    if (Snapshot::Clock::now() > deadline) {
      Raise(ERRCODE_CONNECTION_FAILURE, "this gateway has not taken up the last change of grants",
            "Use another gateway. `shellcube status` and this one's log say what is in its way.");
    }
    PauseForGateway();
  }
}

void CatchUpWithRights(Snapshot::Clock::time_point since) {
  AcceptInvalidationMessages();
  if (!Snapshot::Latest().tables || Snapshot::Latest().step != LastStep() ||
      Snapshot::Latest().asked + cluster::kRightsLease < since) {
    Snapshot::Look();
    AcceptInvalidationMessages();
  }
  if (!IsAdministrator()) AwaitSerial(Snapshot::Latest().access_serial);
}

void CatchUpWithNames() {
  if (MyProcPort == nullptr || IsGatewaysOwn() ||
      GetForeignServerByName("shellcube", true) == nullptr)
    return;
  CatchUpWithRights(Snapshot::Clock::now());
  AwaitSerial(Snapshot::Latest().access_serial);
  while (IsShownWith(gateway::kAltering)) PauseForGateway();
}

const PoliciesPtr& CheckRights(const PlannedStmt& plan, Oid user) {
  const PoliciesPtr* policies = &LatestPolicies();
  List* lenders = ViewLenders(plan);
  UnderOneState([&] {
    CheckAllButFacts(plan, user);
    for (const auto* needed : Each<RTEPermissionInfo>(plan.permInfos)) {
      if (TableIdOf(needed->relid)) CheckFacts(*needed, user, lenders);
    }
    policies = &LatestPolicies();
  });
  NoteReads(plan, user, policies, lenders);
  NoteSourcesRead(plan, SourcesOfDerived);
  list_free(lenders);
  return *policies;
}

void ConfirmAllButFacts(const PlannedStmt& plan, Snapshot::Clock::time_point since) {
  if (plan.parallelModeNeeded || std::ranges::any_of(Each<RTEPermissionInfo>(plan.permInfos),
                                                     IsGuarded, &RTEPermissionInfo::relid)) {
    CatchUpAsAnalyst(since);
    UnderOneState([&] { CheckAllButFacts(plan, GetUserId()); });
    NoteReads(plan, GetUserId(), nullptr, NIL);
  }
  NoteSourcesRead(plan, SourcesOf);
}

void ConfirmTable(Oid relation) {
  if (!IsGuarded(relation) || TableIdOf(relation)) return;
  CatchUpAsAnalyst(Snapshot::Clock::now());
  UnderOneState([&] {
    CheckLogin();
    CheckSources(relation, GetUserId());
  });
}

void ConfirmPortal(Portal portal) {
  PortalReads* reads = ReadsOf(portal);
  if (reads == nullptr) return;
  if (!reads->relations.empty()) {
    (reads->policies ? CatchUpWithRights : CatchUpAsAnalyst)(Snapshot::Clock::now());
    UnderOneState([&] { CheckReads(*reads); });
  }
  reads->confirmed_in = GetCurrentStatementStartTimestamp();
  // Its rows become those of whatever fetches them.
  ForEachRunningPortal([&](PortalReads& other) {
    if (&other != reads) other.Add(*reads);
  });
}

void UnderRowSecurityOf(const PlannedStmt& plan, absl::FunctionRef<void()> start) {
  const auto all_roles = [&] {
    Vector<Oid> all;
    for (const auto* needed : Each<RTEPermissionInfo>(plan.permInfos)) {
      const Oid reader = OidIsValid(needed->checkAsUser) ? needed->checkAsUser : GetUserId();
      std::ranges::copy(RolesForRowSecurity(needed->relid, reader), std::back_inserter(all));
    }
    return all;
  };
  const Vector<Oid> planned_for = Entered(all_roles);
  start();
  if (Entered(all_roles) != planned_for) RaisePoliciesChanged();
}

const Policies& PresentPolicies() {
  UnderOneState(LatestPolicies);
  return *LatestPolicies();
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

}  // namespace shellcube::postgres
