// Keeps the facts that a policy hides out of answers.
#pragma once

#include "proto/cuboid.pb.h"

namespace shellcube::gateway {

// Makes `cuboid` mean what it would without the facts that fail a condition over their columns:
// nothing is counted or even computed for them.
void KeepOnly(const pb::Expr& is_remaining, pb::Cuboid& cuboid);
void KeepOnly(const pb::Expr& is_remaining, pb::Step::Scan& scan);
// The same, for a condition on the entity alone. That may be long, so it is repeated less.
void KeepOnlyEntities(const pb::Expr& is_remaining, pb::Cuboid& cuboid);
inline void KeepOnlyEntities(const pb::Expr& is_remaining, pb::Step::Scan& scan) {
  KeepOnly(is_remaining, scan);
}

}  // namespace shellcube::gateway
