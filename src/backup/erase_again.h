// Takes from a restored table what has left it since its backup, before anybody sees it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "backup/later_erasures.h"
#include "cluster/transfer/files.h"

namespace shellcube::backup {

// What becomes of the facts that later loads with --replace-by took. Unsaid, they stay gone.
enum class Corrected : std::uint8_t { kUnsaid, kStayGone, kComeBack };

// Fails if they are to stay gone and can't be found, or if the operator must choose.
Status CheckCorrections(const pb::Table& saved, const Removals& removals, Corrected choice);

struct Eraser {
  const BackupFolder& folder;
  cluster::Files& files;
  std::uint64_t change;
  Corrected corrected;
  // For a condition that may match facts which come back, and which it never saw.
  std::optional<Doubtful> doubtful_conditions;

  // Says whether anything had to go. Requires: CheckCorrections has passed, the table's files are
  // stored, and the state is not committed yet.
  Result<bool> EraseAgain(const Removals& removals, TableId id, pb::State& state) const;
};

// A line for each thing that EraseAgain does.
std::vector<std::string> Describe(const pb::Table& saved, const Removals& removals,
                                  Corrected corrected, std::optional<Doubtful> doubtful_conditions);

}  // namespace shellcube::backup
