// Keeps withdrawn and retracted facts out of answers while runs still hold them.
#pragma once

#include "proto/cuboid.pb.h"
#include "proto/state.pb.h"

namespace shellcube::gateway {

// Makes `cuboid` mean what it would if the table's marked rows were gone: nothing is counted or
// even computed for them. Requires: it has marks.
void LeaveOutErased(const pb::Table& table, pb::Cuboid& cuboid);
// The same, for a step that reads that table.
void LeaveOutErased(const pb::Table& table, pb::Step::Scan& scan);

// The same, for the facts that fail any condition over their columns.
void KeepOnly(const pb::Expr& is_remaining, pb::Cuboid& cuboid);
void KeepOnly(const pb::Expr& is_remaining, pb::Step::Scan& scan);
// The same, for a condition on the entity alone. That may be long, so it is repeated less.
void KeepOnlyEntities(const pb::Expr& is_remaining, pb::Cuboid& cuboid);
inline void KeepOnlyEntities(const pb::Expr& is_remaining, pb::Step::Scan& scan) {
  KeepOnly(is_remaining, scan);
}

}  // namespace shellcube::gateway
