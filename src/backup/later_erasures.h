// What was withdrawn, retracted and corrected after a backup was made.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "backup/backup_folder.h"
#include "backup/corrections.h"
#include "backup/renames.h"
#include "load/erasure/identity.h"

namespace shellcube::backup {

enum class Doubtful : std::uint8_t { kApply, kIgnore };

// A `retract --where`, and the record that has its batches.
struct Condition {
  pb::Retraction retraction;
  std::shared_ptr<const pb::ErasureRecord> record;
};

// What must leave one table.
struct Removals {
  std::set<std::int64_t> from_every_table;  // Keys of the withdrawn.
  std::set<std::int64_t> from_this_table;
  // They left another table, and nothing stored says whether that was meant for this one.
  std::set<std::int64_t> doubtful;
  bool was_retyped = false;  // Some keys may be of ids of the other type, text or integer.
  std::map<std::uint32_t, std::uint64_t> retracted;  // Batches' numbers, and retractions' stamps.
  std::map<std::string, pb::Batch> unseen;           // Loaded later and retracted, by their names.
  // Those of them that corrected a batch which may be loaded again. Only their files have the keys.
  std::set<std::string> repeatable;
  std::vector<Condition> conditions;
  std::vector<Correction> corrections;
  std::vector<pb::ColumnChange> column_changes;  // Each history's in their order.

  // With the doubtful.
  [[nodiscard]] std::set<std::int64_t> Withdrawn() const;
  // The doubtful that nothing else withdraws.
  [[nodiscard]] std::vector<std::int64_t> Undecided() const;
};

// A table's own record says all that left it while it was there. Those of other tables count only
// for what they gained after it was dropped, and would have reached it.
class LaterErasures {
 public:
  // Requires: the arguments outlive the result.
  static Result<LaterErasures> After(const BackupFolder& folder, const pb::Backup& earlier);

  // Takes in later backups, oldest first. It fails if a list of the withdrawn can't be read.
  Status Add(const pb::Backup& later);
  // Takes in a cluster's records, in the order of their drops. The ids in those that are `foreign`
  // may be other people's, so what they add is doubtful. The cluster `is_sequel` if the backup is
  // of its own past.
  void AddDropped(std::span<const pb::ErasureRecord> dropped, bool is_sequel,
                  const std::function<bool(const pb::ErasureRecord&)>& is_foreign);

  // Leaves none doubtful.
  void Resolve(Doubtful choice);
  // Applies PassOverStale, and gives its warnings. Requires: all has been taken in.
  std::vector<std::string> SettleNames();

  // Requires: the earlier backup has a table at that index. A frozen copy has no removals, since
  // they reach it through its origin.
  [[nodiscard]] const Removals& of(int table) const { return tables_[table].removals; }

  // The last record of every table that the backups have, or have dropped.
  [[nodiscard]] const load::ErasureRecords& records() const { return records_; }

 private:
  using RecordPtr = std::shared_ptr<const pb::ErasureRecord>;
  struct Table {
    const pb::Table* saved;
    pb::ErasureRecord then;
    std::vector<const pb::ErasureRecord*> settled;  // Its own, which its last restore went by.
    std::vector<RecordPtr> beside;  // Other tables, as they were last seen while it was there.
    Removals removals;
    Naming last_naming;
    Naming folders_naming;  // As that was before the cluster's records.
  };

  explicit LaterErasures(const BackupFolder& folder) : folder_(&folder) {}
  // The records are in the order in which their tables ended, and it was there until `end` of them.
  void Apply(std::span<const RecordPtr> records, std::size_t end, const RecordPtr& own,
             bool is_sequel, Table& table) const;
  // Those of the earlier backup's tables that were there for every withdrawal that 0.3.0 or an
  // earlier release has made from the record's table since.
  [[nodiscard]] std::vector<const pb::ErasureRecord*> PeersOf(
      const pb::ErasureRecord& record, std::span<const RecordPtr> records) const;

  const BackupFolder* folder_;
  std::vector<Table> tables_;
  load::ErasureRecords records_;
};

}  // namespace shellcube::backup
