#pragma once

#include "controller/duty.h"

namespace shellcube::controller {

// Copies the users to the nodes when a command could not, or died first. Until then a loss of the
// catalog would bring back a right that was taken away.
Duty UserCopier(cluster::Cluster& cluster);

}  // namespace shellcube::controller
