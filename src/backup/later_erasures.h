// Who was withdrawn, and which columns were dropped, after a backup was made.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "backup/backup_folder.h"
#include "load/erasure/identity.h"

namespace shellcube::backup {

enum class Doubtful : std::uint8_t { kApply, kIgnore };

// What must leave one table.
struct Removals {
  std::set<std::int64_t> from_every_table;  // Keys of the withdrawn.
  std::set<std::int64_t> from_this_table;
  // They left another table, and nothing stored says whether that was meant for this one.
  std::set<std::int64_t> doubtful;
  std::set<std::int64_t> unseen;  // See load::Leavers.
  bool was_retyped = false;       // Some keys may be of ids of the other type, text or integer.
  std::vector<pb::ColumnChange> drops;  // Of columns that it has, under its names for them.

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

  // Takes in later backups, oldest first, and then notices. It fails if a list of the withdrawn
  // can't be read.
  Status Add(const pb::Backup& later);
  // Takes in a cluster's records, in the order of their drops. The ids in those that are `foreign`
  // may be other people's, so what they add is doubtful.
  void AddDropped(std::span<const pb::ErasureRecord> dropped,
                  const std::function<bool(const pb::ErasureRecord&)>& is_foreign);

  // Leaves none doubtful.
  void Resolve(Doubtful choice);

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
    std::vector<RecordPtr> beside;  // Other tables, as they were last seen while it was there.
    Removals removals;
  };

  explicit LaterErasures(const BackupFolder& folder) : folder_(&folder) {}
  // The records are in the order in which their tables ended, and it was there until `end` of them.
  void Apply(std::span<const RecordPtr> records, std::size_t end, const RecordPtr& own,
             Table& table) const;
  // Those of the earlier backup's tables that were there for every withdrawal that 0.3.0 or an
  // earlier release has made from the record's table since.
  [[nodiscard]] std::vector<const pb::ErasureRecord*> PeersOf(
      const pb::ErasureRecord& record, std::span<const RecordPtr> records) const;

  const BackupFolder* folder_;
  std::vector<Table> tables_;
  load::ErasureRecords records_;
};

}  // namespace shellcube::backup
