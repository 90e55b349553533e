#include "backup/withdrawal_notices.h"

#include <ctime>

#include "backup/lineage.h"
#include "cluster/snapshot.h"
#include "cluster/transfer/deltas.h"
#include "load/erasure/erase.h"

namespace shellcube::backup {
namespace {

// A restore refuses to undo a retraction that it knows of, and that must not bar the last backup.
pb::ErasureRecord OnlyWithdrawals(pb::ErasureRecord record) {
  record.clear_retracted();
  record.clear_retractions();
  record.clear_column_changes();
  record.clear_batches();
  record.clear_repeated_corrections();
  record.clear_undone_corrections();
  return record;
}

}  // namespace

Result<pb::Backup> NoticeOf(std::string_view cluster, cluster::Files& files,
                            const pb::State& state) {
  pb::Backup notice;
  notice.set_cluster(cluster);
  notice.set_epoch(state.epoch());
  notice.set_taken_unix_s(std::time(nullptr));
  notice.set_is_notice(true);
  SetLineage(notice, state);
  for (const pb::ErasureRecord& dropped : state.dropped_tables())
    *notice.add_dropped_tables() = OnlyWithdrawals(dropped);
  for (const pb::Table& table : cluster::LiveTables(state)) {
    const pb::DictionaryDelta list =
        SC_TRY(FetchDeltas(files, cluster::SoleShard(table, pb::SHARD_KIND_WITHDRAWN)));
    *notice.add_withdrawn() = OnlyWithdrawals(load::RecordOf(table, list));
    pb::Table& outline = *notice.add_tables();
    outline.set_id(table.id());
    outline.set_uid(table.uid());
    outline.mutable_schema()->set_name(table.schema().name());
    *outline.mutable_schema()->mutable_entity() = table.schema().entity();
    if (!table.batch_log().empty()) *outline.add_batch_log() = table.batch_log(0);
  }
  return notice;
}

}  // namespace shellcube::backup
