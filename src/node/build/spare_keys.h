// Lets a purge take the key rows that no kept row needs, since they have values of removed facts.
#pragma once

#include "node/build/marked_rows.h"

namespace shellcube::node {

// The rows of `key_run` that `drop` takes, and those whose key is that of no row which it leaves.
// Requires: the run is an input of the task, and the request has all the table's marks.
Result<RowNumbers> SpareKeyRows(BuildJob& job, const MarkedRows& drop, const pb::BuildTask& task,
                                const pb::File& key_run);

}  // namespace shellcube::node
