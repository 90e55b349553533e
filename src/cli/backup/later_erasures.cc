#include "cli/backup/later_erasures.h"

#include <algorithm>

#include "load/commit/erase.h"
#include "load/session.h"

namespace shellcube::cli {

bool IsSameCommit(const pb::Batch& a, const pb::Batch& b) {
  return a.name() == b.name() && a.epoch() == b.epoch() && a.fingerprint() == b.fingerprint() &&
         a.committed_unix_s() == b.committed_unix_s();
}

const pb::Table* Successor(const pb::Table& table, const pb::Backup& backup) {
  const auto found = std::ranges::find_if(backup.tables(), [&](const pb::Table& other) {
    if (other.schema().name() != table.schema().name()) return false;
    if (table.batch_log().empty()) return other.id() == table.id();
    return !other.batch_log().empty() && IsSameCommit(table.batch_log(0), other.batch_log(0));
  });
  return found == backup.tables().end() ? nullptr : &*found;
}

Result<LaterErasures> LaterErasures::After(const BackupFolder& folder, const pb::Backup& earlier) {
  LaterErasures erasures(folder, earlier);
  for (const pb::Table& table : earlier.tables()) {
    erasures.tables_.push_back({.saved = &table, .then = SC_TRY(folder.RecordOf(table))});
  }
  return erasures;
}

Status LaterErasures::Add(const pb::Backup& later) {
  for (const pb::Table& other : cluster::LiveTables(later)) {
    const pb::ErasureRecord record = SC_TRY(folder_->RecordOf(other));
    for (Table& table : tables_) {
      // A table that was there has its own list. One that wasn't would have shared in the others'.
      const pb::Table* successor = Successor(*table.saved, later);
      if (successor == nullptr || successor == &other) Apply(record, table);
    }
  }
  for (const pb::ErasureRecord& dropped : later.dropped_tables()) {
    if (dropped.dropped_epoch() > earlier_->epoch()) AddDropped(dropped);
  }
  return {};
}

void LaterErasures::AddDropped(const pb::ErasureRecord& dropped) {
  for (Table& table : tables_) Apply(dropped, table);
}

void LaterErasures::Apply(const pb::ErasureRecord& record, Table& table) const {
  if (table.saved->origin() != 0) return;  // A withdrawal reaches it through its origin.
  if (record.table() == table.then.table()) {
    for (const pb::Batch& retracted : record.retracted()) {
      const pb::Batch* batch = load::FindBatch(*table.saved, retracted.name());
      if (batch != nullptr && batch->retracted_epoch() == 0 &&
          batch->fingerprint() == retracted.fingerprint()) {
        table.retracted.insert(batch->number());
      }
    }
  }
  if (!load::IsSameEntity(record.entity(), table.then.entity())) return;
  // What the record's table had withdrawn by then is no news: it was meant for that table alone.
  const auto namesake =
      std::ranges::find(tables_, record.table(), [](const Table& one) { return one.then.table(); });
  for (const std::int64_t key : record.withdrawn()) {
    if (!std::ranges::binary_search(table.then.withdrawn(), key) &&
        (namesake == tables_.end() ||
         !std::ranges::binary_search(namesake->then.withdrawn(), key))) {
      table.withdrawn.insert(key);
    }
  }
}

}  // namespace shellcube::cli
