#pragma once

#include "controller/duty.h"

namespace shellcube::controller {

// Settles the users after an upgrade or a recovery, and keeps the catalog's spare copy of them. It
// also deletes from shared tables those whom a restore, or an earlier release, has left there.
Duty AccessKeeper(cluster::Cluster& cluster);

}  // namespace shellcube::controller
