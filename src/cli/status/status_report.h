// What `shellcube status` says, given what was found. No I/O happens here.
#pragma once

#include <string>

#include "cli/status/findings.h"

namespace shellcube::cli {

// Lists every node of a small cluster, and of a large one only if `all_nodes`.
std::string StatusText(const Findings& findings, bool all_nodes);

std::string StatusJson(const Findings& findings);

}  // namespace shellcube::cli
