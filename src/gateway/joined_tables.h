// Finds the tables that a cuboid's steps read: see docs/internals/joins.md.
#pragma once

#include "gateway/view.h"
#include "proto/cuboid.pb.h"

namespace shellcube::gateway {

// Has each step leave out its own table's erased facts, and gives the slices to ask for: those of
// `own`, or joint ones if the steps read anything else. Requires: `own` is of `view`.
Result<const TableView*> PrepareSteps(const View& view, const TableView& own, pb::Cuboid& cuboid);

}  // namespace shellcube::gateway
