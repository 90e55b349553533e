// Has an exchange's senders group their own rows, so that a group crosses the network once from
// each node, however many rows it has.
#pragma once

#include "proto/cuboid.pb.h"

namespace shellcube::query::relation {

// Rewrites each Exchange whose only reader is a Group that can be made of partial ones. The answer
// stays the same. Requires: `cuboid` passed Validate.
void GroupBeforeSending(pb::Cuboid& cuboid);

}  // namespace shellcube::query::relation
