#pragma once

#include "controller/duty.h"

namespace shellcube::controller {

// Settles the users after an upgrade or a recovery, and keeps the catalog's spare copy of them. It
// also reviews the tables that an earlier release shared.
Duty AccessKeeper(cluster::Cluster& cluster);

// Takes out of large shared tables the rows that a withdrawal had room only to mark.
Duty SharedPurger(cluster::Cluster& cluster);

}  // namespace shellcube::controller
