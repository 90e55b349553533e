#include "backup/later_retractions.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <format>
#include <ranges>
#include <set>
#include <string_view>

#include "cluster/snapshot.h"
#include "load/erasure/records.h"
#include "schema/column_changes.h"

namespace shellcube::backup {
namespace {

using Record = pb::ErasureRecord;

// The batches of a saved table that are not retracted. They are known by their names and files.
class HeldBatches {
 public:
  explicit HeldBatches(const pb::Table& saved) {
    for (const pb::Batch& batch : saved.batch_log()) {
      if (batch.retracted_epoch() == 0) named_[batch.name()] = &batch;
    }
  }

  [[nodiscard]] bool Has(const pb::Batch& batch) const {
    const auto own = named_.find(batch.name());
    return own != named_.end() && load::IsSameBatch(*own->second, batch);
  }
  // Release 0.4.0 didn't record which batches a condition reached.
  [[nodiscard]] bool AreReached(const Record& record, const pb::Retraction& condition) const {
    if (!condition.has_last_batch()) return !named_.empty();
    return HasAny(record, condition.spared_batches(), condition.last_batch());
  }
  [[nodiscard]] bool AreReached(const Record& record, const pb::Batch& correction) const {
    return HasAny(record, correction.spared_batches(), correction.number() - 1);
  }

 private:
  [[nodiscard]] bool HasAny(const Record& record, std::uint32_t spared, std::uint32_t last) const {
    return std::ranges::any_of(record.batches() | std::views::take(last) | std::views::drop(spared),
                               [this](const pb::Batch& batch) { return Has(batch); });
  }

  absl::flat_hash_map<std::string_view, const pb::Batch*> named_;
};

// A column that the recorded table has itself renamed or dropped is known to be another.
bool HasNamesake(const pb::TableSchema& saved, const Record& record,
                 const pb::ColumnSchema& dropped) {
  const auto is_namesake = [&](const schema::ColumnRef& own) {
    return (own.name() == dropped.name() ||
            schema::FirstName(*own.column) == schema::FirstName(dropped)) &&
           !std::ranges::contains(record.column_changes(), schema::IdentityOf(*own.column),
                                  &pb::ColumnChange::column);
  };
  return !schema::HasHad(saved, dropped) &&
         std::ranges::any_of(schema::Columns(saved), is_namesake);
}

std::string CommitOf(const pb::Batch& batch) {
  return std::format("{} {} {} {}", batch.name(), batch.epoch(), batch.committed_unix_s(),
                     batch.stamp());
}

// Lists each removal from one table once, however many records have it.
class Lister {
 public:
  explicit Lister(const pb::Table& saved) : saved_(saved), held_(saved) {}

  void Add(const Record& record, bool is_sequel, LaterRetractions& later) {
    const auto is_new = [&](std::string removal) {
      return seen_.insert(std::move(removal)).second;
    };
    const auto list = [&](bool is_undone, std::string line) {
      if (is_undone || is_sequel)
        (is_undone ? later.undone : later.of_later_batches).push_back(std::move(line));
    };
    const std::string& table = saved_.schema().name();
    for (const pb::Batch& batch : record.retracted()) {
      if (is_new(std::format("batch {} {}", CommitOf(batch), batch.retracted_stamp())))
        list(held_.Has(batch), std::format("batch {} of {} was retracted", batch.name(), table));
    }
    for (const pb::Retraction& one : record.retractions()) {
      if (!is_new(std::format("condition {}", one.id()))) continue;
      list(held_.AreReached(record, one),
           std::format("facts of {} were retracted where {}", table, one.condition()));
    }
    for (const pb::Batch& batch : record.batches() | std::views::filter(load::IsCorrection)) {
      if (is_new("correction " + CommitOf(batch)) && held_.AreReached(record, batch))
        later.undone.push_back(std::format("batch {} corrected facts of {}", batch.name(), table));
    }
    for (const pb::ColumnChange& change : record.column_changes()) {
      if (is_new(std::format("column {}", change.id())) && is_sequel && change.has_dropped() &&
          HasNamesake(saved_.schema(), record, change.dropped())) {
        later.undone.push_back(std::format("column {} of {} was added anew and dropped",
                                           change.dropped().name(), table));
      }
    }
  }

 private:
  const pb::Table& saved_;
  HeldBatches held_;
  std::set<std::string> seen_;
};

}  // namespace

LaterRetractions FindLaterRetractions(const pb::Backup& backup, const load::ErasureRecords& sequel,
                                      const load::ErasureRecords& others) {
  LaterRetractions later;
  for (const pb::Table& saved : cluster::LiveTables(backup)) {
    Record own = load::IdentityOf(saved);
    load::RecordRemovals(saved, own);
    Lister lister(saved);
    const auto add = [&](const load::ErasureRecords& records, bool is_sequel, auto& list) {
      for (const Record& record : records) {
        if (load::IsSameTable(record, own)) lister.Add(record, is_sequel, list);
      }
    };
    LaterRetractions settled;
    lister.Add(own, /*is_sequel=*/false, settled);
    add(backup.dropped_tables(), /*is_sequel=*/false, settled);
    add(sequel, /*is_sequel=*/true, later);
    add(others, /*is_sequel=*/false, later);
  }
  return later;
}

void ForgetUndone(const pb::Backup& backup, load::ErasureRecords& records) {
  for (const pb::Table& saved : cluster::LiveTables(backup)) {
    const HeldBatches held(saved);
    const Record identity = load::IdentityOf(saved);
    for (Record& record : records) {
      if (!load::IsSameTable(record, identity)) continue;
      google::protobuf::erase_if(*record.mutable_retracted(),
                                 [&](const pb::Batch& batch) { return held.Has(batch); });
      google::protobuf::erase_if(*record.mutable_retractions(), [&](const pb::Retraction& one) {
        return held.AreReached(record, one);
      });
      for (pb::Batch& batch : *record.mutable_batches()) {
        if (load::IsCorrection(batch) && held.AreReached(record, batch))
          batch.clear_replaced_rows();
      }
    }
  }
}

}  // namespace shellcube::backup
