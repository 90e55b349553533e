// What the folder and the cluster know of the time after the backup that is being restored.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "backup/later_erasures.h"
#include "backup/later_retractions.h"

namespace shellcube::cli {

struct Sequel {
  pb::Backup latest;
  backup::LaterErasures erasures;
  std::vector<pb::Backup> notices;  // Of withdrawals that `latest` lacks.
  backup::LaterRetractions retractions;
  // The backup's tables that were given up: another of the name may have said something else.
  std::set<std::string> outdated;

  // The places in the cluster's dropped tables of those that have nothing to do with the backup's.
  std::vector<int> unrelated;

  // The cluster's records of the backup's tables, if it has had no other of that name since.
  std::vector<pb::ErasureRecord> last_seen;

  bool cluster_had_tables = false;  // Of the cluster that was backed up.
  bool is_own_past = false;         // The cluster came of the backup's state.
  bool is_complete = false;         // Its records have every removal since.
};

// Requires: `folder` and `chosen` outlive the result.
Result<Sequel> ReadSequel(const backup::BackupFolder& folder, const pb::Backup& chosen,
                          std::span<const backup::BackupFolder::Manifest> later,
                          std::vector<pb::Backup> notices);

// Takes in the records of the cluster that is restored into. Without a `choice`, it fails if they
// or the folder have withdrawals that may or may not be meant for the backup's tables.
Status AddCluster(std::string_view id, const pb::State& state, const pb::Backup& chosen,
                  std::optional<backup::Doubtful> choice, Sequel& sequel);

}  // namespace shellcube::cli
