// Takes the withdrawn and the dropped columns from a restored table, before anybody sees it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "backup/later_erasures.h"
#include "cluster/transfer/files.h"

namespace shellcube::backup {

// Says whether anything had to go. Requires: the table's files are stored, and the state is not
// committed yet.
Result<bool> EraseAgain(const BackupFolder& folder, cluster::Files& files, std::uint64_t change,
                        const Removals& removals, TableId id, pb::State& state);

// A line for each thing that EraseAgain does.
std::vector<std::string> Describe(const pb::Table& saved, const Removals& removals);

}  // namespace shellcube::backup
