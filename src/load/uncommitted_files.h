// Refuses files that their writer hasn't finished, has abandoned, or has replaced.
#pragma once

#include <filesystem>
#include <span>

#include "base/error.h"

namespace shellcube::load {

// By the names of all that one folder holds: a job's work folder, or a partial or backup copy.
Status CheckFolderIsFinished(std::span<const std::filesystem::path> children);

// By the marks that Databricks leaves beside a job's files. `children` are all that the folder of
// the `files` holds.
Status CheckCommitted(std::span<const std::filesystem::path> files,
                      std::span<const std::filesystem::path> children);

// Whether CheckCommitted has anything to say of a file of this name.
bool NamesTransaction(const std::filesystem::path& file);

}  // namespace shellcube::load
