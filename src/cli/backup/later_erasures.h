// What was withdrawn and retracted after a backup was made.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "cli/backup/backup_folder.h"

namespace shellcube::cli {

// Whether two batches are one commit's, perhaps carried to another table by a restore. Tables with
// the same first batch are one table, whatever their ids.
bool IsSameCommit(const pb::Batch& a, const pb::Batch& b);

// The table in `backup` that `table` has become, or null.
const pb::Table* Successor(const pb::Table& table, const pb::Backup& backup);

class LaterErasures {
 public:
  // Requires: the arguments outlive the result.
  static Result<LaterErasures> After(const BackupFolder& folder, const pb::Backup& earlier);

  // Takes in a later backup. It fails if a list of the withdrawn can't be read.
  Status Add(const pb::Backup& later);
  void AddDropped(const pb::ErasureRecord& dropped);

  // What must leave the earlier backup's table at that index: keys, and batches' numbers.
  [[nodiscard]] const std::set<std::int64_t>& withdrawn(int table) const {
    return tables_[table].withdrawn;
  }
  [[nodiscard]] const std::set<std::uint32_t>& retracted(int table) const {
    return tables_[table].retracted;
  }

 private:
  struct Table {
    const pb::Table* saved;
    pb::ErasureRecord then;
    std::set<std::int64_t> withdrawn;
    std::set<std::uint32_t> retracted;
  };

  LaterErasures(const BackupFolder& folder, const pb::Backup& earlier)
      : folder_(&folder), earlier_(&earlier) {}
  void Apply(const pb::ErasureRecord& record, Table& table) const;

  const BackupFolder* folder_;
  const pb::Backup* earlier_;
  std::vector<Table> tables_;
};

}  // namespace shellcube::cli
