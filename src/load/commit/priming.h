// Before a large batch is fed, the writer reads the start of its own files, for what all the parts
// would otherwise repeat.
#pragma once

#include <cstdint>

#include "cluster/transfer/files.h"
#include "load/commit/part.h"
#include "load/label_book.h"

namespace shellcube::load {

// May give the assignment's plan its common paths. Returns the dictionary for the other parts,
// which may have labels that `labels` has just numbered.
Result<pb::Shard> Prime(Part& part, const pb::Table& table, std::uint64_t expected_rows,
                        cluster::Files& files, LabelBook& labels, pb::Assignment& assignment);

}  // namespace shellcube::load
