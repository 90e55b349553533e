#include "backup/later_erasures.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "backup/lineage.h"
#include "load/erasure/erase.h"
#include "load/erasure/identity.h"
#include "load/session.h"

namespace shellcube::backup {
namespace {

using Record = pb::ErasureRecord;

// Tables that have no identity at all are told apart by their names.
bool IsAlike(const Record& a, const Record& b) {
  const auto is_nameless = [](const Record& one) {
    return one.uid() == 0 && !one.has_first_batch();
  };
  return load::IsSameTable(a, b) || (is_nameless(a) && is_nameless(b) && a.table() == b.table());
}

// Takes the keys of `record` that the saved table's, `then`, lacks. Up to 0.3.0 `--only` wasn't
// recorded. It shows in a key that one of the `peers` lacks, and is otherwise unknown. A key that
// `record` had `before` didn't reach the table, and counts only if it was meant to: that withdrawal
// was interrupted, and repeating it leaves no trace.
void TakeWithdrawn(const Record& record, bool with_confined, const Record& then,
                   std::span<const Record* const> before, std::span<const Record* const> peers,
                   Removals& removals) {
  for (const std::int64_t key : record.withdrawn()) {
    const auto lacks = [&](const Record* peer) { return !load::HasWithdrawn(*peer, key, true); };
    const bool is_wide = load::HasWithdrawn(record, key, /*confined=*/false);
    const bool is_sure = is_wide && !load::IsUnsaid(record, key);
    const bool confined = !is_sure && (!is_wide || std::ranges::any_of(peers, lacks));
    const auto had = [&](const Record* earlier) {
      return load::HasWithdrawn(*earlier, key, confined);
    };
    if ((confined && !with_confined) || had(&then)) continue;
    if (!is_sure && std::ranges::any_of(before, had)) continue;
    if (is_sure || with_confined) {
      (confined ? removals.from_this_table : removals.from_every_table).insert(key);
    } else if (!load::HasWithdrawn(then, key, /*confined=*/true)) {
      removals.doubtful.insert(key);
    }
  }
}

// A batch is its table, its name and its files, whichever commit loaded them. `known` are the
// retractions that the saved table's own backup records. One that left the table another commit of
// the batch is no later removal.
void TakeRetracted(const Record& record, std::span<const pb::Batch> known, const pb::Table& saved,
                   Removals& removals) {
  for (const pb::Batch& retracted : record.retracted()) {
    const pb::Batch* batch = load::FindBatch(saved, retracted.name());
    const auto is_it = std::bind_front(load::IsSameCommit, std::cref(retracted));
    if (batch == nullptr) {
      removals.unseen.emplace(retracted.name(), retracted);
    } else if (batch->retracted_epoch() == 0 && batch->fingerprint() == retracted.fingerprint() &&
               (is_it(*batch) || std::ranges::none_of(known, is_it))) {
      removals.retracted.insert(batch->number());
    }
  }
  for (const pb::Retraction& retraction : record.retractions()) {
    if (!std::ranges::contains(saved.retractions(), retraction.id(), &pb::Retraction::id) &&
        !std::ranges::contains(removals.retractions, retraction.id(), &pb::Retraction::id)) {
      removals.retractions.push_back(retraction);
    }
  }
}

void TakeColumnChanges(const Record& record, const pb::Table& saved, Removals& removals) {
  for (const pb::ColumnChange& change : record.column_changes()) {
    if (!std::ranges::contains(saved.schema().changes(), change.id(), &pb::ColumnChange::id) &&
        !std::ranges::contains(removals.column_changes, change.id(), &pb::ColumnChange::id)) {
      removals.column_changes.push_back(change);
    }
  }
}

// One past the last record of that table, or 0.
std::size_t EndOf(const Record& table, std::span<const std::shared_ptr<const Record>> records) {
  std::size_t end = records.size();
  while (end > 0 && !load::IsSameTable(table, *records[end - 1])) --end;
  return end;
}

}  // namespace

std::set<std::int64_t> Removals::Withdrawn() const {
  std::set<std::int64_t> keys = from_every_table;
  keys.insert(from_this_table.begin(), from_this_table.end());
  keys.insert(doubtful.begin(), doubtful.end());
  return keys;
}

std::vector<std::int64_t> Removals::Undecided() const {
  std::vector<std::int64_t> keys;
  std::ranges::copy_if(doubtful, std::back_inserter(keys), [this](std::int64_t key) {
    return !from_every_table.contains(key) && !from_this_table.contains(key);
  });
  return keys;
}

Result<LaterErasures> LaterErasures::After(const BackupFolder& folder, const pb::Backup& earlier) {
  LaterErasures erasures(folder);
  for (const pb::Table& table : earlier.tables()) {
    erasures.tables_.push_back(
        {.saved = &table, .then = SC_TRY(folder.RecordOf(table, /*with_earlier=*/true))});
    Table& added = erasures.tables_.back();
    for (const Record& dropped : earlier.dropped_tables()) {
      if (load::IsSameTable(dropped, added.then))
        std::ranges::copy(dropped.retracted(), std::back_inserter(added.retracted_before));
    }
  }
  SC_TRY(erasures.Add(earlier));
  return erasures;
}

Status LaterErasures::Add(const pb::Backup& later) {
  std::vector<RecordPtr> records;
  for (const Record& dropped : later.dropped_tables()) {
    records.push_back(std::make_shared<Record>(dropped));
  }
  std::map<const pb::Table*, RecordPtr> live;
  for (const pb::Table& table : cluster::LiveTables(later)) {
    records.push_back(live[&table] = std::make_shared<Record>(SC_TRY(folder_->RecordOf(table))));
  }
  for (Table& table : tables_) {
    if (table.saved->origin() != 0) continue;
    if (const pb::Table* successor = Successor(*table.saved, later)) {
      Apply(records, records.size(), live.at(successor), table);
    } else {
      Apply(records, EndOf(table.then, records), nullptr, table);
    }
  }
  for (const RecordPtr& record : records) load::AddRecord(records_, *record);
  return {};
}

void LaterErasures::AddDropped(std::span<const Record> dropped,
                               const std::function<bool(const Record&)>& is_foreign) {
  std::vector<RecordPtr> all;
  std::vector<RecordPtr> related;
  for (const Record& record : dropped) {
    all.push_back(std::make_shared<Record>(record));
    if (!is_foreign(record)) related.push_back(all.back());
  }
  for (Table& table : tables_) {
    if (table.saved->origin() != 0) continue;
    Table widest = table;
    Apply(all, EndOf(table.then, all), nullptr, widest);
    Apply(related, EndOf(table.then, related), nullptr, table);
    std::ranges::set_difference(
        widest.removals.Withdrawn(), table.removals.Withdrawn(),
        std::inserter(table.removals.doubtful, table.removals.doubtful.end()));
  }
}

void LaterErasures::Resolve(Doubtful choice) {
  for (Table& table : tables_) {
    const std::vector<std::int64_t> keys = table.removals.Undecided();
    table.removals.doubtful.clear();
    if (choice == Doubtful::kApply) {
      table.removals.from_every_table.insert(keys.begin(), keys.end());
      continue;
    }
    // Whoever stays in one table has not left them all.
    for (Table& other : tables_) {
      if (!load::IsSameEntity(other.then.entity(), table.then.entity())) continue;
      for (const std::int64_t key : keys)
        other.removals.from_this_table.insert(other.removals.from_every_table.extract(key));
    }
  }
}

std::vector<const Record*> LaterErasures::PeersOf(const Record& record,
                                                  std::span<const RecordPtr> records) const {
  std::vector<const Record*> peers;
  for (const RecordPtr& other : records) {
    const bool outlived = other->uid() == 0 && !other->is_partial() &&
                          record.dropped_epoch() != 0 &&
                          other->dropped_epoch() > record.dropped_epoch();
    const auto is_it = [&](const Table& table) { return load::IsSameTable(table.then, *other); };
    if (load::IsSameEntity(other->entity(), record.entity()) &&
        (outlived || load::SawAllUnsaid(*other)) && std::ranges::any_of(tables_, is_it)) {
      peers.push_back(other.get());
    }
  }
  return peers;
}

void LaterErasures::Apply(std::span<const RecordPtr> records, std::size_t end, const RecordPtr& own,
                          Table& table) const {
  for (const auto& [index, record] : std::views::enumerate(records)) {
    if (record == own || load::IsSameTable(*record, table.then)) {
      TakeColumnChanges(*record, *table.saved, table.removals);
      TakeRetracted(*record, table.retracted_before, *table.saved, table.removals);
      TakeWithdrawn(*record, true, table.then, {}, PeersOf(*record, records), table.removals);
      continue;
    }
    if (!load::IsSameEntity(record->entity(), table.then.entity())) continue;
    const auto is_alike = [&](const RecordPtr& other) { return IsAlike(*other, *record); };
    if (std::cmp_less(index, end)) {
      std::erase_if(table.beside, [&](const RecordPtr& other) {
        return is_alike(other) && load::HasRemovals(*record, *other);
      });
      table.beside.push_back(record);
      continue;
    }
    std::vector<const Record*> before;
    for (const RecordPtr& other : table.beside | std::views::filter(is_alike)) {
      before.push_back(other.get());
    }
    // A table that was made again under its name is the same study.
    TakeWithdrawn(*record, record->table() == table.then.table(), table.then, before,
                  PeersOf(*record, records), table.removals);
  }
}

}  // namespace shellcube::backup
