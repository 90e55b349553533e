// The tables, releases and records that a restore leaves.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "backup/store_files.h"
#include "cli/backup/restore_rights.h"
#include "cluster/commit/change.h"

namespace shellcube::cli {

enum class Scope : std::uint8_t {
  kAll,       // Into a cluster that has no table.
  kRefresh,   // In place of any tables, which an earlier restore gave it.
  kOneTable,  // Beside the cluster's.
};

// Leaves only that table and its frozen copies.
Status Narrow(pb::Backup& backup, const std::string& table);

// The state that the cluster will have, but for its users and its epoch.
struct Prepared {
  pb::State state;
  std::map<std::uint32_t, TableId> ids;  // By the backup's. Analysts' tables keep theirs.
  backup::Stored stored;
  bool has_erased = false;
};

// Each shard that the cluster has stays where it is, with those of its files that are still wanted.
void KeepPlaces(const pb::State& base, pb::State& state);

// Takes out the records that an earlier refresh kept of tables which the backups now have.
void ForgetOutdone(const Sequel& sequel, pb::State& state);

// Only adds the tables, and reads no file. Slices stay as they are: if the cluster is larger, the
// controller splits them afterwards.
Prepared WithTables(const pb::State& base, const pb::Backup& backup, Scope scope);

// Stores the files that the cluster lacks. What has since been erased is marked before the commit,
// so that no query ever sees it.
Result<Prepared> Prepare(net::Network& network, const cluster::Change& change,
                         const backup::BackupFolder& folder, const pb::Backup& backup,
                         const Sequel& sequel, Scope scope, RightsOf whose);

// Puts what was prepared from `base` into a later state. False if that has changed in a way that it
// doesn't allow for.
bool Install(const Prepared& prepared, const pb::State& base, Scope scope, pb::State& state);

}  // namespace shellcube::cli
