// Chooses which combinations of levels get a mini-cube.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "cube/sample.h"

namespace shellcube::cube {

// At most one prefix of any dimension.
using Combination = std::vector<Prefix>;

struct GroupRequest {
  // For each dimension, how likely a query is to name it, relative to the others.
  std::vector<double> interest;
  std::vector<std::size_t> fragment_by;
  // The user's groups. Each is made, with as many levels and as much of the split as fit, and its
  // dimensions join no other group except to split it.
  std::vector<std::vector<std::size_t>> required;
  double budget_cells = 0;
};

// Takes the groups that answer the most likely queries for their cost until the budget is spent,
// and then packs the first levels of the dimensions that are left into a few more.
// Groups may share dimensions, but none contains another.
std::vector<Combination> ChooseGroups(const Sample& sample, const GroupRequest& request);

}  // namespace shellcube::cube
