// Part 1 of a batch: the table's one fenced writer, which numbers labels, builds and commits.
#pragma once

#include "load/commit/part.h"

namespace shellcube::load {

// Takes the batch's place in its table's queue, and gives the options that hold it.
Result<cluster::ChangeOptions> QueueBatch(const Session& session, const LoadRequest& request,
                                          TableId table);

// Starts again in a new change after each passing failure. `table` is a recent version of it.
Result<pb::Batch> WriteBatch(Part& part, const pb::Table& table, cluster::ChangeOptions queued);

// Builds this part as a batch of its own, to count the facts that it replaces. It takes no lock,
// and commits nothing.
Result<pb::Batch> TryOutBatch(Part& part);

// For the table's next batch. Its plan has only the schema.
pb::Assignment AssignmentFor(const pb::Table& table);

// Gives the batch that the part repeats, which no command that began earlier can then remove whole.
Result<pb::Batch> ConfirmRepeat(const Part& part);

}  // namespace shellcube::load
