// Finds the data files that a command's arguments stand for.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/error.h"
#include "load/notes.h"
#include "proto/table.pb.h"

namespace shellcube::load {

// Replaces each folder by the files anywhere under it, in order of name. Hidden names, schemas and
// documents are passed over, each with a note. Refuses what belongs to a table format such as Delta
// Lake, whose files include rows that were deleted or never committed. `schema` may be null.
// A file that is named twice is refused, unless it `may_repeat`.
Result<std::vector<std::filesystem::path>> ListFiles(std::span<const std::filesystem::path> paths,
                                                     const pb::TableSchema* schema, Notes& notes,
                                                     bool may_repeat = false);

}  // namespace shellcube::load
