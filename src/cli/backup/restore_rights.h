// The users, groups, grants, policies and shared relations that a restore leaves. They are the
// backup's or the cluster's, and never a blend. See journal/whole-rights.md.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/backup/sequel.h"

namespace shellcube::cli {

enum class RightsOf : std::uint8_t {
  kBackup,
  kCluster,
  kSource,  // The backup's, in place of an earlier backup's, as confirmed as those were.
};

// Whether they are a backup's, as the last restore left them.
bool HasRestoredRights(const pb::State& state);

// Whose rights have every edit that the other's have. It fails if that can't be proved of either.
// Requires: the state has the tables of `restored`.
Result<RightsOf> LaterRights(const pb::State& state, const pb::Backup& restored,
                             const Sequel& sequel);

// Gives the state those rights, and says what the operator should be told. `record` is this
// restore's. Requires: it is called by a Mutation, whose state has the tables of `restored`.
std::vector<std::string> RestoreRights(RightsOf whose, const pb::Backup& restored,
                                       const Sequel& sequel, pb::State& state, pb::Restore& record);

}  // namespace shellcube::cli
