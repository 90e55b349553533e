#include "postgres/session/shared_tables.h"

#include "gateway/shown_version.h"
#include "gateway/view_label.h"
#include "postgres/nodes.h"
#include "postgres/session/epochs.h"
#include "postgres/session/rights.h"
#include "postgres/session/saved_records.h"

extern "C" {
#include <access/genam.h>
#include <catalog/pg_description.h>
#include <catalog/pg_foreign_server.h>
#include <catalog/pg_language.h>
#include <catalog/pg_statistic.h>
#include <catalog/pg_statistic_ext_data.h>
#include <commands/comment.h>
}

namespace shellcube::postgres {
namespace {

// A plan that calls a user's function is marked as depending on one that has this hash.
constexpr std::uint32_t kCallsReader = 0x5c0be003;

planner_hook_type next_planner = nullptr;

bool MayReadShared(Oid function) {
  HeapTuple row = SearchSysCache1(PROCOID, ObjectIdGetDatum(function));
  if (row == nullptr) return false;
  const auto& form = *reinterpret_cast<Form_pg_proc>(GETSTRUCT(row));
  const bool may_read = form.provolatile != PROVOLATILE_IMMUTABLE && form.prolang != ClanguageId &&
                        form.prolang != INTERNALlanguageId;
  ReleaseSysCache(row);
  return may_read;
}

void ListUsersFunctions(Node* node, List*& functions) {
  const auto note = [](Oid function, void* list) {
    List*& all = *static_cast<List**>(list);
    if (function >= FirstNormalObjectId) all = list_append_unique_oid(all, function);
    return false;
  };
  check_functions_in_node(node, note, static_cast<void*>(&functions));
  ForEachChild(
      node, [&](Node* child) { ListUsersFunctions(child, functions); }, QTW_IGNORE_JOINALIASES);
}

// The plan alone would not name a function whose value has become a constant.
PlannedStmt* PlanQuery(Query* query, const char* source, int options, ParamListInfo parameters) {
  List* functions = NIL;
  ListUsersFunctions(AsNode(query), functions);
  PlannedStmt* plan = next_planner(query, source, options, parameters);
  const auto mark = [&](std::uint32_t hash) {
    PlanInvalItem* item = makeNode(PlanInvalItem);
    item->cacheId = PROCOID;
    item->hashValue = hash;
    plan->invalItems = lappend(plan->invalItems, item);
  };
  for (const ListCell& cell : Cells(functions)) {
    mark(HashOfObject(cell.oid_value));
    if (MayReadShared(cell.oid_value)) mark(kCallsReader);
  }
  return plan;
}

bool IsSharedTable(const RTEPermissionInfo* read) {
  return get_rel_relkind(read->relid) == RELKIND_RELATION && IsShared(read->relid);
}

struct SharedTable {
  Oid relation;
  const char* group;
  const char* name;
};

// It locks none, so they may be gone by the time that their names are used.
Vector<SharedTable> ReadableSharedTables() {
  const Oid keeper = get_role_oid("shellcube keeper", true);
  Vector<SharedTable> tables;
  Relation classes = table_open(RelationRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(classes, InvalidOid, false, nullptr, 0, nullptr);
  while (HeapTuple row = systable_getnext(scan)) {
    const auto& table = *reinterpret_cast<Form_pg_class>(GETSTRUCT(row));
    bool is_missing = false;
    if (table.relowner != keeper || table.relkind != RELKIND_RELATION ||
        pg_class_aclcheck_ext(table.oid, GetUserId(), ACL_SELECT, &is_missing) != ACLCHECK_OK)
      continue;
    if (const char* group = get_namespace_name(table.relnamespace))
      tables.emplace_back(table.oid, group, pstrdup(NameStr(table.relname)));
  }
  systable_endscan(scan);
  table_close(classes, AccessShareLock);
  return tables;
}

// The serial that a table's rows are of, by the server's version. Nothing if its fill has failed.
std::optional<std::uint64_t> SerialOf(const char* group, const char* name, const char* version) {
  if (version == nullptr) return 0;
  const std::string lag = gateway::LagOf(group, name);
  if (const char* word = strstr(version, lag.c_str())) version = word + lag.size();
  if (std::string_view(version).starts_with(gateway::kFillFailed)) return std::nullopt;
  return strtou64(version, nullptr, 10);
}

// The gateway is about to lock a view that it has to replace, so this can't wait for that.
void CheckViewIsReplaced(Oid view) {
  if (get_rel_relkind(view) != RELKIND_VIEW || !IsShared(view)) return;
  const char* version = GetForeignServerByName("shellcube", false)->serverversion;
  if (SerialOf(get_namespace_name(get_rel_namespace(view)), get_rel_name(view), version) >=
      Snapshot::Latest().access_serial)
    return;
  Raise(ERRCODE_T_R_SERIALIZATION_FAILURE,
        psprintf("\"%s\" is being shared again", get_rel_name(view)), "Run the statement again.");
}

// A view is read as it is now, whatever the snapshot.
bool HasLostIdsSince(Oid view, const Snapshot& epoch) {
  if (get_rel_relkind(view) != RELKIND_VIEW || !IsShared(view)) return false;
  const char* label = GetComment(view, RelationRelationId, 0);
  const char* word = label != nullptr ? strstr(label, gateway::kIdsAsOf) : nullptr;
  return word != nullptr &&
         strtou64(word + strlen(gateway::kIdsAsOf), nullptr, 10) > epoch.access_serial();
}

// The gateway changes it no sooner than the shared tables.
const char* VersionSeenBy(::Snapshot snapshot) {
  const Oid server = get_foreign_server_oid("shellcube", false);
  Relation servers = table_open(ForeignServerRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(servers, InvalidOid, false, snapshot, 0, nullptr);
  const char* seen = nullptr;
  while (HeapTuple row = systable_getnext(scan)) {
    bool is_null = false;
    const Datum version =
        heap_getattr(row, Anum_pg_foreign_server_srvversion, RelationGetDescr(servers), &is_null);
    if (reinterpret_cast<Form_pg_foreign_server>(GETSTRUCT(row))->oid == server && !is_null) {
      seen = TextDatumGetCString(version);
    }
  }
  systable_endscan(scan);
  table_close(servers, AccessShareLock);
  return seen;
}

// To an older snapshot a new table looks empty. Its row type is as old as its first rows.
void CheckSnapshotHas(Oid relation, ::Snapshot snapshot) {
  HeapTuple row = SearchSysCache1(TYPEOID, ObjectIdGetDatum(get_rel_type_id(relation)));
  if (row == nullptr) Raise(ERRCODE_UNDEFINED_TABLE, "a shared table has been dropped");
  const TransactionId maker = HeapTupleHeaderGetXmin(row->t_data);
  ReleaseSysCache(row);
  if (!TransactionIdIsCurrentTransactionId(maker) && XidInMVCCSnapshot(maker, snapshot)) {
    Raise(ERRCODE_UNDEFINED_TABLE,
          psprintf("\"%s\" was shared after this transaction began", get_rel_name(relation)),
          "Run the statement again in a new transaction.");
  }
}

// Each fill writes the table's comment.
bool SeesLastFill(Oid relation, ::Snapshot snapshot) {
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_description_objoid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(relation));
  Relation comments = table_open(DescriptionRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(comments, DescriptionObjIndexId, true, nullptr, 1, &key);
  bool sees_it = true;
  while (HeapTuple row = systable_getnext(scan))
    sees_it &= !XidInMVCCSnapshot(HeapTupleHeaderGetXmin(row->t_data), snapshot);
  systable_endscan(scan);
  table_close(comments, AccessShareLock);
  return sees_it;
}

// The gateway's own session must never wait for the gateway. A worker has its leader's snapshot.
bool IsExempt() { return MyProcPort == nullptr || IsGatewaysOwn(); }

}  // namespace

void InstallSharedTablesHook() {
  next_planner = ReplaceHook(planner_hook, PlanQuery, standard_planner);
}

bool IsShared(Oid relation) {
  HeapTuple row = SearchSysCache1(RELOID, ObjectIdGetDatum(relation));
  if (row == nullptr) return false;
  const Oid owner = reinterpret_cast<Form_pg_class>(GETSTRUCT(row))->relowner;
  ReleaseSysCache(row);
  return owner == get_role_oid("shellcube keeper", true);
}

bool ReadsShared(const PlannedStmt& plan) {
  return std::ranges::any_of(Each<RTEPermissionInfo>(plan.permInfos), IsShared,
                             &RTEPermissionInfo::relid);
}

bool ReadsStatistics(const PlannedStmt& plan) {
  return std::ranges::any_of(Each<RTEPermissionInfo>(plan.permInfos), [](const auto* read) {
    return read->relid == StatisticRelationId || read->relid == StatisticExtDataRelationId;
  });
}

// Only the gateway can reach the Unix socket.
bool IsGatewaysOwn() {
  return MyProcPort != nullptr && MyProcPort->raddr.addr.ss_family == AF_UNIX;
}

bool AwaitSharedTable(const char* group, const char* name, std::uint64_t serial) {
  AwaitSerial(serial);
  for (;; PauseForGateway()) {
    const auto shown =
        SerialOf(group, name, GetForeignServerByName("shellcube", false)->serverversion);
    if (!shown || *shown >= serial) return shown.has_value();
  }
}

bool CallsReader(const PlannedStmt& plan) {
  return std::ranges::contains(Each<PlanInvalItem>(plan.invalItems), kCallsReader,
                               &PlanInvalItem::hashValue);
}

// Which tables its functions will read isn't known, so it waits for no large one's fill.
bool AlignForFunctions(QueryDesc& query, Snapshot& epoch) {
  if (IsExempt() || epoch.serial_at_start || !CallsReader(*query.plannedstmt) ||
      GetForeignServerByName("shellcube", /*missing_ok=*/true) == nullptr)
    return false;
  Snapshot::Look();
  const std::uint64_t wanted = epoch.serial_at_start.emplace(Snapshot::Latest().access_serial);
  const char* seen = VersionSeenBy(query.snapshot);
  if ((seen != nullptr ? strtou64(seen, nullptr, 10) : 0) >= wanted) return false;
  AwaitSerial(wanted);
  RenewSnapshot(query);
  return true;
}

bool AlignSharedTables(QueryDesc& query, Snapshot& epoch, bool may_renew) {
  if (IsExempt()) return false;
  const auto reads = Each<RTEPermissionInfo>(query.plannedstmt->permInfos);
  Vector<SharedTable> tables;
  if (ReadsStatistics(*query.plannedstmt)) tables = ReadableSharedTables();
  if (tables.empty() && !ReadsShared(*query.plannedstmt)) return false;
  epoch.PinVersion();
  const std::uint64_t wanted =
      may_renew
          ? Snapshot::Latest().access_serial
          : std::max(epoch.erasure_serial(), epoch.serial_at_start.value_or(epoch.access_serial()));
  // A view that has been replaced is then out of use, which the check of rights will find.
  AwaitSerial(Snapshot::Latest().access_serial);
  const char* seen = VersionSeenBy(query.snapshot);
  for (const auto* read : reads) {
    CheckViewIsReplaced(read->relid);
    if (!HasLostIdsSince(read->relid, epoch)) continue;
    Raise(ERRCODE_T_R_SERIALIZATION_FAILURE,
          psprintf("a withdrawal has changed \"%s\" since this transaction began",
                   get_rel_name(read->relid)),
          "Run it again.");
  }
  for (const auto* read : reads | std::views::filter(IsSharedTable)) {
    tables.emplace_back(read->relid, get_namespace_name(get_rel_namespace(read->relid)),
                        get_rel_name(read->relid));
  }
  bool is_behind = false;
  for (const auto& [relation, group, name] : tables) {
    const std::optional<std::uint64_t> serial = SerialOf(group, name, seen);
    if (serial >= wanted) continue;
    if (AwaitSharedTable(group, name, wanted)) {
      is_behind |=
          may_renew || serial < epoch.erasure_serial() || !SeesLastFill(relation, query.snapshot);
      continue;
    }
    Raise(
        ERRCODE_CONNECTION_FAILURE,
        psprintf("this gateway has not been able to fill %s",
                 quote_qualified_identifier(group, name)),
        "It keeps trying, and its log says what is in its way. Try again, or use another gateway.");
  }
  if (is_behind && may_renew) RenewSnapshot(query);
  for (const auto* read : reads) {
    if (IsSharedTable(read)) CheckSnapshotHas(read->relid, query.snapshot);
  }
  if (is_behind && !may_renew) {
    Raise(ERRCODE_T_R_SERIALIZATION_FAILURE,
          "shared tables may have been replaced, or lost rows to a withdrawal, since this "
          "transaction began",
          "Run it again.");
  }
  return is_behind;
}

}  // namespace shellcube::postgres
