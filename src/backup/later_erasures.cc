#include "backup/later_erasures.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "backup/lineage.h"
#include "load/erasure/erase.h"
#include "load/erasure/identity.h"
#include "load/session.h"
#include "schema/column_changes.h"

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
    if (std::ranges::binary_search(record.unseen(), key)) removals.unseen.insert(key);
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
    if (std::ranges::binary_search(record.unseen(), key)) removals.unseen.insert(key);
    removals.doubtful.insert(key);
  }
}

void TakeDrops(const Record& record, const pb::TableSchema& saved, Removals& removals) {
  for (const pb::ColumnChange& change : record.column_changes()) {
    if (!change.has_dropped() ||
        std::ranges::contains(saved.changes(), change.id(), &pb::ColumnChange::id)) {
      continue;
    }
    const std::string identity = schema::IdentityOf(change.dropped());
    const auto column = schema::FindByIdentity(saved, identity);
    if (!column || std::ranges::contains(removals.drops, identity, &pb::ColumnChange::column))
      continue;
    pb::ColumnChange& drop = removals.drops.emplace_back(change);
    drop.set_column(identity);
    drop.set_from(column->name());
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
    Record record = later.is_notice() ? later.withdrawn(static_cast<int>(live.size()))
                                      : SC_TRY(folder_->RecordOf(table));
    records.push_back(live[&table] = std::make_shared<Record>(std::move(record)));
  }
  for (Table& table : tables_) {
    if (!cluster::IsLive(*table.saved)) continue;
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
    if (!cluster::IsLive(*table.saved)) continue;
    Table widest = table;
    Apply(all, EndOf(table.then, all), nullptr, widest);
    Apply(related, EndOf(table.then, related), nullptr, table);
    std::ranges::set_difference(
        widest.removals.Withdrawn(), table.removals.Withdrawn(),
        std::inserter(table.removals.doubtful, table.removals.doubtful.end()));
    table.removals.unseen.merge(widest.removals.unseen);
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
      TakeDrops(*record, table.saved->schema(), table.removals);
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
