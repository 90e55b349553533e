#include "postgres/session/shared_tables.h"

#include "postgres/nodes.h"
#include "postgres/session/rights.h"

extern "C" {
#include <access/genam.h>
#include <catalog/pg_foreign_server.h>
}

namespace shellcube::postgres {
namespace {

bool IsSharedTable(const RTEPermissionInfo* read) {
  return get_rel_relkind(read->relid) == RELKIND_RELATION && IsShared(read->relid);
}

// The gateway changes it in the transaction that changes the shared tables. Large ones may be as
// they were at an earlier serial.
std::uint64_t SerialSeenBy(::Snapshot snapshot) {
  const Oid server = get_foreign_server_oid("shellcube", false);
  Relation servers = table_open(ForeignServerRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(servers, InvalidOid, false, snapshot, 0, nullptr);
  std::uint64_t serial = 0;
  while (HeapTuple row = systable_getnext(scan)) {
    bool is_null = false;
    const Datum version =
        heap_getattr(row, Anum_pg_foreign_server_srvversion, RelationGetDescr(servers), &is_null);
    if (reinterpret_cast<Form_pg_foreign_server>(GETSTRUCT(row))->oid == server && !is_null) {
      const std::string_view text = TextOf(version);
      serial = strtou64(CString(text), nullptr, 10) - (text.contains("filling") ? 1 : 0);
    }
  }
  systable_endscan(scan);
  table_close(servers, AccessShareLock);
  return serial;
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

void Renew(QueryDesc& query) {
  PushCopiedSnapshot(GetTransactionSnapshot());
  GetActiveSnapshot()->curcid = query.snapshot->curcid;
  UnregisterSnapshot(std::exchange(query.snapshot, RegisterSnapshot(GetActiveSnapshot())));
  PopActiveSnapshot();
}

}  // namespace

bool IsShared(Oid relation) {
  HeapTuple row = SearchSysCache1(RELOID, ObjectIdGetDatum(relation));
  if (row == nullptr) return false;
  const Oid owner = reinterpret_cast<Form_pg_class>(GETSTRUCT(row))->relowner;
  ReleaseSysCache(row);
  return owner == get_role_oid("shellcube keeper", true);
}

// Only the gateway can reach the Unix socket.
bool IsGatewaysOwn() {
  return MyProcPort != nullptr && MyProcPort->raddr.addr.ss_family == AF_UNIX;
}

bool AlignSharedTables(QueryDesc& query, Snapshot& epoch, bool may_renew) {
  const auto reads = Each<RTEPermissionInfo>(query.plannedstmt->permInfos);
  // The gateway's own session must never wait for the gateway. A worker has its leader's snapshot.
  if (MyProcPort == nullptr || IsGatewaysOwn() || std::ranges::none_of(reads, IsSharedTable)) {
    return false;
  }
  epoch.PinVersion();
  const bool is_behind = SerialSeenBy(query.snapshot) < epoch.erasure_serial();
  if (is_behind) AwaitSharedTables(epoch.erasure_serial());
  if (is_behind && may_renew) Renew(query);
  for (const auto* read : reads) {
    if (IsSharedTable(read)) CheckSnapshotHas(read->relid, query.snapshot);
  }
  if (is_behind && !may_renew) {
    Raise(ERRCODE_T_R_SERIALIZATION_FAILURE,
          "shared tables may have lost rows to a withdrawal since this transaction began",
          "Run it again.");
  }
  return is_behind;
}

}  // namespace shellcube::postgres
