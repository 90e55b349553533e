#include "gateway/history.h"

#include "cluster/derived/tables.h"
#include "cluster/erasure/releases.h"
#include "cluster/snapshot.h"

namespace shellcube::gateway {

pb::DescribeReply DescribeBatches(const pb::State& state) {
  pb::DescribeReply reply;
  for (const pb::Table& table : cluster::LiveTables(state)) {
    for (const pb::Batch& batch : table.batch_log()) {
      pb::DescribeReply::Batch& row = *reply.add_batches();
      row.set_table(table.schema().name());
      row.set_name(batch.name());
      row.set_epoch(batch.epoch());
      row.set_rows(batch.rows());
      row.set_committed_unix_ms(batch.committed_unix_s() * 1000);
      row.set_retracted(batch.retracted_epoch() != 0);
    }
  }
  return reply;
}

pb::DescribeReply DescribeDerived(const pb::State& state) {
  pb::DescribeReply reply;
  for (const pb::Table& table : cluster::DerivedTables(state)) {
    pb::DescribeReply::DerivedTable& row = *reply.add_derived();
    row.set_table(table.id());
    *row.mutable_derived() = table.derived();
    row.set_bytes(cluster::StoredBytes(table));
  }
  return reply;
}

pb::DescribeReply DescribeReleases(const pb::State& state) {
  pb::DescribeReply reply;
  for (const auto& report : cluster::ReportReleases(state)) *reply.add_releases() = report;
  return reply;
}

}  // namespace shellcube::gateway
