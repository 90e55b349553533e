// Finds the facts of a backup that a later `load --replace-by` took.
//
// No record has their keys, since those would outlive a withdrawal. The keys are read from a later
// backup, in which a batch that both have keeps the numbers of its labels and ids.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "backup/backup_folder.h"
#include "cluster/erasure/marking.h"

namespace shellcube::backup {

// A load that the saved table lacks, and that may have replaced some of its facts.
struct Correction {
  pb::Batch batch;
  // The table in later backups, if any can tell of all those facts: the last that has the load, and
  // the first that has its rows.
  std::shared_ptr<const pb::Table> last_after;
  std::shared_ptr<const pb::Table> first_with_rows;
  // Of a column that the table had gained by then. The load may only have filled that in.
  std::string added_column;
  bool was_undone = false;  // By the restore that the table last came of.

  // Takes in the table of the next backup. It reads its runs only if it has loaded a saved batch
  // anew.
  Status See(const BackupFolder& folder, const pb::Table& saved,
             const std::shared_ptr<const pb::Table>& later);
};

// The keys of a later table's facts in some of its batches.
struct LaterKeys {
  const pb::Table* table;
  std::vector<std::uint32_t> columns;
  std::uint32_t first_batch;
  std::uint32_t last_batch;

  bool operator==(const LaterKeys&) const = default;
};

// Of the saved facts that it left. Requires: it has `last_after`, and outlives the result.
LaterKeys KeysLeft(const pb::Table& saved, const Correction& correction);
// Of its own rows. Requires: it has `first_with_rows`, and outlives the result.
LaterKeys KeysLoaded(const Correction& correction);

// Narrows `mark` to the facts that have none of the `spared` keys, and stores the key rows for it.
// It reads both tables' runs, and holds the hashes of a slice's keys, or with no entity of all.
// Requires: `table` is being restored from the folder, and `mark` has no keys.
Result<cluster::Marking> MarkAllBut(const BackupFolder& folder, cluster::Files& files,
                                    std::uint64_t change, const pb::Table& table, pb::Mark mark,
                                    std::span<const LaterKeys> spared);

}  // namespace shellcube::backup
