// What an operator needs to know of rival states, to choose one. No I/O.
#pragma once

#include <span>
#include <string>

#include "cluster/witness/rival_states.h"

namespace shellcube::cli {

// A paragraph for each, with what it has done that another hasn't.
std::string DescribeRivals(std::span<const cluster::Rival> rivals);

}  // namespace shellcube::cli
