// What has taken facts from a table since its backup, and would be undone by restoring that.
#pragma once

#include <string>
#include <vector>

#include "load/erasure/identity.h"
#include "proto/backup.pb.h"

namespace shellcube::backup {

// Each is a line for the operator.
struct LaterRetractions {
  // Retractions and corrections that reached a batch which the backup holds, and drops of columns
  // that were added again under the name of one that it has.
  std::vector<std::string> undone;
  // Retractions that reached only later batches. They matter if those are loaded again.
  std::vector<std::string> of_later_batches;
};

// The `sequel` are records of the history that came of the backup. Of the `others`, only
// retractions and corrections that would be undone count. Whatever the backup's own records have
// was settled before it was made.
LaterRetractions FindLaterRetractions(const pb::Backup& backup, const load::ErasureRecords& sequel,
                                      const load::ErasureRecords& others);

// Takes out of the records the retractions and corrections that restoring the backup undoes.
void ForgetUndone(const pb::Backup& backup, load::ErasureRecords& records);

}  // namespace shellcube::backup
