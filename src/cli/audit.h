// The record of administrative commands: logs/changes.jsonl on the machine that runs them.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

// Runs `action` between two synced records: who began it, and how it ended, at which epoch. It is
// not run if the first can't be written.
Status RunAudited(const cluster::Config& config, const std::vector<std::string>& arguments,
                  const std::function<Status()>& action);

}  // namespace shellcube::cli
