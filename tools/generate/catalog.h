// The biobank's 140 dimensions, as data.
#pragma once

#include <string_view>

namespace shellcube::generate {

// One dimension a line, with fields parted by spaces:
//
//   NAME SCOPE NULL_PERCENT FOLLOWS LEVEL...
//
// SCOPE is `visit`, or `person` for a dimension that never changes for a participant. FOLLOWS is
// `-`, or OTHER:PERCENT if that share of rows takes its member from an earlier dimension, or from
// the participant's habit when OTHER is `person`. Levels run from coarse to fine:
//
//   column:300        300 invented names
//   column:300:DX     300 names, each after a code that starts with DX
//   column:300*mg     300 members labelled by their place under the parent: "10 mg", "20 mg"
//   column=a/b/c      these labels, the most common first
//   column#1930+10x8  eight integers from 1930 in steps of 10
//   column?           a boolean
//   @calendar         year, month and date
std::string_view DimensionCatalog();

}  // namespace shellcube::generate
