// The options that settle what a file doesn't show, which `load` and `infer` share.
#pragma once

#include "cli/command.h"
#include "load/source.h"

namespace shellcube::cli {

void AddReadOptions(CLI::App& app, load::ReadOptions& options);

}  // namespace shellcube::cli
