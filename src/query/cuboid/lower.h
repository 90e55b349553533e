// Rewrites a request in terms of the aggregates that merge across slices.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query {

// Where Finish finds the inputs of one of the request's aggregates in one of its sets.
struct Recipe {
  std::uint32_t table = 0;  // Into the lowered cuboid's sets.
  // Positions among that table's aggregates. A COMOMENT has four: n, sum(xy), sum(x) and sum(y).
  // A function that needs every value has a VALUES. If the values are a key instead, it has one
  // that counts each value's rows, or none if it is enough that the value occurs.
  WorkVector<std::uint32_t> states;
  std::optional<std::uint32_t> value_key;  // That lowered key.
};

struct SetRecipe {
  std::uint32_t table = 0;         // One whose groups, rolled up, are the set's.
  std::vector<Recipe> aggregates;  // In the order of GroupingSet.aggregates.
};

struct Lowered {
  // What nodes are asked. It has only COUNT, COUNT_ENTITIES, SUM, MIN, MAX, SUM_OF_PRODUCTS and
  // VALUES, each once. Its sets need not be the request's, and have their keys in ascending order.
  // It has `top` or `having` only if no group spans slices. Entity aggregates, steps and row_limit
  // are unchanged.
  pb::Cuboid cuboid;

  // The rest is for Finish.
  pb::Cuboid request;  // Without its filter, screen, keys, entity aggregates and steps.
  WorkVector<std::uint32_t> key_of;  // For each of the request's keys, the lowered one.
  std::vector<SetRecipe> sets;       // For each of the request's sets.
};

// Refuses a request that fails Validate, or that has expressions over 80 deep. Values that are
// all needed become keys, which a mini-cube can answer for.
Result<Lowered> Lower(pb::Cuboid request);

// The same request, with those values in bags, which are far quicker to scan for.
// Requires: `keyed` came from Lower, and has such values.
Lowered WithBags(const Lowered& keyed);

}  // namespace shellcube::query
