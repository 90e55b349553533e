#include "load/erasure/identity.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "load/commit/fingerprint.h"
#include "load/erasure/erase.h"
#include "schema/column_changes.h"

namespace shellcube::load {

bool IsSameCommit(const pb::Batch& a, const pb::Batch& b) {
  return a.name() == b.name() && a.epoch() == b.epoch() && a.fingerprint() == b.fingerprint() &&
         a.committed_unix_s() == b.committed_unix_s() && a.stamp() == b.stamp();
}

bool IsSameBatch(const pb::Batch& a, const pb::Batch& b) {
  const auto contents = [](const pb::Batch& batch) {
    return SumIn(batch.contents().empty() ? batch.fingerprint() : batch.contents());
  };
  return a.name() == b.name() &&
         (SumIn(a.fingerprint()) == SumIn(b.fingerprint()) || contents(a) == contents(b));
}

pb::ErasureRecord IdentityOf(const pb::Table& table) {
  pb::ErasureRecord record;
  record.set_table(table.schema().name());
  record.set_uid(table.uid());
  *record.mutable_entity() = table.schema().entity();
  if (!table.batch_log().empty()) *record.mutable_first_batch() = table.batch_log(0);
  return record;
}

bool IsSameTable(const pb::ErasureRecord& a, const pb::ErasureRecord& b) {
  return a.table() == b.table() && a.uid() == b.uid() &&
         (a.uid() != 0 || (a.has_first_batch() && IsSameCommit(a.first_batch(), b.first_batch())));
}

bool Supersedes(const pb::ErasureRecord& later, const pb::ErasureRecord& earlier) {
  // Only who left it matters of a table that never had a batch.
  const bool is_heir =
      !earlier.has_first_batch() && later.table() == earlier.table() &&
      (earlier.withdrawn().empty() || IsSameEntity(later.entity(), earlier.entity()));
  return (is_heir || IsSameTable(later, earlier)) && HasRemovals(later, earlier) &&
         (later.is_partial() || !earlier.is_partial());
}

void AddRecord(ErasureRecords& records, const pb::ErasureRecord& record) {
  google::protobuf::erase_if(
      records, [&](const pb::ErasureRecord& earlier) { return Supersedes(record, earlier); });
  *records.Add() = record;
}

bool HasWithdrawn(const pb::ErasureRecord& record, std::int64_t key, bool confined) {
  return std::ranges::binary_search(record.withdrawn(), key) &&
         (confined || !std::ranges::binary_search(record.confined(), key));
}

bool IsUnsaid(const pb::ErasureRecord& record, std::int64_t key) {
  return record.uid() == 0 && std::ranges::equal_range(record.withdrawn(), key).size() == 1;
}

bool SawAllUnsaid(const pb::ErasureRecord& record) {
  return record.uid() == 0 && !record.is_partial() &&
         (record.dropped_epoch() == 0 || record.dropped_unix_s() != 0);
}

bool HasRemovals(const pb::ErasureRecord& later, const pb::ErasureRecord& earlier) {
  const auto is_withdrawn = [&](std::int64_t key) {
    return HasWithdrawn(later, key, !HasWithdrawn(earlier, key, /*confined=*/false));
  };
  const auto is_retracted = [&](const pb::Batch& batch) {
    return std::ranges::any_of(later.retracted(), [&](const pb::Batch& one) {
      return IsSameCommit(one, batch) && one.retracted_stamp() == batch.retracted_stamp();
    });
  };
  const auto is_logged = [&](const pb::Retraction& retraction) {
    return std::ranges::contains(later.retractions(), retraction.id(), &pb::Retraction::id);
  };
  const auto is_made = [&](const pb::ColumnChange& change) {
    const auto is_it = [&](const pb::ColumnChange& one) {
      return one.has_dropped() &&
             schema::IdentityOf(one.dropped()) == schema::IdentityOf(change.dropped());
    };
    return !change.has_dropped() || std::ranges::any_of(later.column_changes(), is_it);
  };
  const auto first_batches = later.batches() | std::views::take(earlier.batches_size());
  const auto is_same_load = [](const pb::Batch& a, const pb::Batch& b) {
    return IsSameCommit(a, b) && a.replaced_rows() == b.replaced_rows();
  };
  return std::ranges::all_of(earlier.withdrawn(), is_withdrawn) &&
         std::ranges::equal(earlier.batches(), first_batches, is_same_load) &&
         std::ranges::all_of(earlier.column_changes(), is_made) &&
         std::ranges::all_of(earlier.retractions(), is_logged) &&
         std::ranges::all_of(earlier.retracted(), is_retracted);
}

}  // namespace shellcube::load
