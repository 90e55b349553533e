#include "backup/later_erasures.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "backup/lineage.h"
#include "load/erasure/erase.h"
#include "load/erasure/identity.h"
#include "load/erasure/records.h"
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

void DoubtRetyped(const Record& record, const Record& then, std::span<const Record* const> before,
                  Removals& removals) {
  for (const std::int64_t key : record.withdrawn()) {
    const auto has = [&](const Record* one) {
      return load::HasWithdrawn(*one, key, /*confined=*/false);
    };
    if (!has(&record) || std::ranges::any_of(before, has) ||
        load::HasWithdrawn(then, key, /*confined=*/true)) {
      continue;
    }
    removals.doubtful.insert(key);
  }
}

// The saved table was restored in the knowledge of these, so they have nothing more to take from
// it.
using Settled = std::span<const Record* const>;

void TakeRetracted(const Record& record, Settled settled, const pb::Table& saved,
                   Removals& removals) {
  for (const pb::Batch& retracted : record.retracted()) {
    const pb::Batch* batch = load::FindBatch(saved, retracted.name());
    const auto is_it = std::bind_front(load::IsSameCommit, std::cref(retracted));
    const auto has_it = [&](const Record* one) {
      return std::ranges::any_of(one->retracted(), is_it);
    };
    if (batch == nullptr) {
      removals.unseen.emplace(retracted.name(), retracted);
      const auto may_return = [&](const pb::Batch& one) {
        return one.number() > retracted.spared_batches() && one.number() < retracted.number() &&
               one.retracted_epoch() == 0 && load::FindBatch(saved, one.name()) == nullptr;
      };
      if (load::IsCorrection(retracted) && std::ranges::any_of(record.batches(), may_return))
        removals.repeatable.insert(retracted.name());
    } else if (load::IsReached(*batch, retracted, retracted.retracted_stamp()) &&
               (is_it(*batch) || retracted.retracted_stamp() != 0 ||
                std::ranges::none_of(settled, has_it))) {
      std::uint64_t& stamp = removals.retracted[batch->number()];
      stamp = std::max(stamp, retracted.retracted_stamp());
    }
  }
}

void TakeConditions(const std::shared_ptr<const Record>& record, Settled settled,
                    const pb::Table& saved, Removals& removals) {
  for (const pb::Retraction& retraction : record->retractions()) {
    const auto has_it = [&](const auto* one) {
      return std::ranges::contains(one->retractions(), retraction.id(), &pb::Retraction::id);
    };
    const auto is_it = [&](const Condition& one) { return one.retraction.id() == retraction.id(); };
    if (!has_it(&saved) && std::ranges::none_of(settled, has_it) &&
        std::ranges::none_of(removals.conditions, is_it) &&
        !load::BatchesReached(saved, *record, retraction).empty()) {
      removals.conditions.emplace_back(retraction, record);
    }
  }
}

void TakeCorrections(const Record& record, Settled settled, const pb::Table& saved,
                     Removals& removals) {
  for (const pb::Batch& batch : record.batches() | std::views::filter(load::IsCorrection)) {
    const auto is_it = std::bind_front(load::IsSameCommit, std::cref(batch));
    const auto has_it = [&](const Record* one) {
      return std::ranges::any_of(one->batches(), is_it);
    };
    const pb::Batch* own = load::FindBatch(saved, batch.name());
    if (own != nullptr && load::IsSameBatch(*own, batch) && load::IsCorrection(*own)) continue;
    if (std::ranges::none_of(settled, has_it) &&
        std::ranges::none_of(removals.corrections, is_it, &Correction::batch) &&
        !load::BatchesReached(saved, record, batch).empty()) {
      removals.corrections.push_back({.batch = batch});
    }
  }
  for (Correction& correction : removals.corrections) {
    correction.was_undone = std::ranges::any_of(
        record.undone_corrections(), std::bind_front(load::IsSameCommit, correction.batch));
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
    Record then = SC_TRY(folder.RecordOf(table, /*with_earlier=*/true));
    erasures.tables_.push_back({.saved = &table, .then = std::move(then)});
    Table& added = erasures.tables_.back();
    for (const Record& dropped : earlier.dropped_tables()) {
      if (load::IsSameTable(dropped, added.then)) added.settled.push_back(&dropped);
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
      Apply(records, records.size(), live.at(successor), /*is_sequel=*/true, table);
      if (table.removals.corrections.empty()) continue;
      const auto copy = std::make_shared<const pb::Table>(*successor);
      for (Correction& correction : table.removals.corrections)
        SC_TRY(correction.See(*folder_, *table.saved, copy));
    } else {
      Apply(records, EndOf(table.then, records), nullptr, /*is_sequel=*/true, table);
    }
  }
  for (const RecordPtr& record : records) load::AddRecord(records_, *record);
  return {};
}

void LaterErasures::AddDropped(std::span<const Record> dropped, bool is_sequel,
                               const std::function<bool(const Record&)>& is_foreign) {
  std::vector<RecordPtr> all;
  std::vector<RecordPtr> related;
  for (const Record& record : dropped) {
    all.push_back(std::make_shared<Record>(record));
    if (!is_foreign(record)) related.push_back(all.back());
  }
  for (Table& table : tables_) {
    if (table.saved->origin() != 0) continue;
    table.folders_naming = table.last_naming;
    Table widest = table;
    Apply(all, EndOf(table.then, all), nullptr, is_sequel, widest);
    Apply(related, EndOf(table.then, related), nullptr, is_sequel, table);
    std::ranges::set_difference(
        widest.removals.Withdrawn(), table.removals.Withdrawn(),
        std::inserter(table.removals.doubtful, table.removals.doubtful.end()));
    table.removals.was_retyped |= widest.removals.was_retyped;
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

std::vector<std::string> LaterErasures::SettleNames() {
  std::vector<std::string> warnings;
  for (Table& table : tables_) {
    const std::array namings{table.folders_naming, table.last_naming};
    std::ranges::move(PassOverStale(table.saved->schema(), namings, table.removals.column_changes),
                      std::back_inserter(warnings));
  }
  return warnings;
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
                          bool is_sequel, Table& table) const {
  for (const auto& [index, record] : std::views::enumerate(records)) {
    if (record == own || load::IsSameTable(*record, table.then)) {
      const pb::Table& saved = *table.saved;
      const auto identified = std::make_shared<Record>(*record);
      load::IdentifyColumns(saved.schema(), *identified);
      TakeColumnChanges(*identified, saved, is_sequel, table.removals.column_changes);
      UpdateNaming(*identified, saved, is_sequel, table.last_naming);
      TakeConditions(identified, table.settled, saved, table.removals);
      TakeCorrections(*record, table.settled, saved, table.removals);
      TakeRetracted(*record, table.settled, saved, table.removals);
      TakeWithdrawn(*record, true, table.then, {}, PeersOf(*record, records), table.removals);
      continue;
    }
    // The table may have been made again with the other type of ids.
    const bool is_retyped = !load::IsSameEntity(record->entity(), table.then.entity());
    if (is_retyped && record->entity().name() != table.then.entity().name()) continue;
    const bool has_namesake =
        std::ranges::any_of(records.subspan(end), [&](const RecordPtr& other) {
          return other->table() == table.then.table() &&
                 load::IsSameEntity(other->entity(), record->entity());
        });
    // An earlier restore may have left its keys in the table's own record.
    table.removals.was_retyped |= is_retyped;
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
    if (is_retyped && !has_namesake) {
      // If the backup has both types, whoever left it beside this table left another study.
      const auto is_its_kind = [&](const Table& saved) {
        return load::IsSameEntity(saved.then.entity(), record->entity());
      };
      if (std::ranges::none_of(tables_, is_its_kind)) before.clear();
      DoubtRetyped(*record, table.then, before, table.removals);
      continue;
    }
    // A table that was made again under its name is the same study.
    TakeWithdrawn(*record, record->table() == table.then.table(), table.then, before,
                  PeersOf(*record, records), table.removals);
  }
}

}  // namespace shellcube::backup
