// Finds which of a slice's entities could have a group among the top few, so that only their rows
// need be grouped. A first pass adds up a rough bound in a few cells for each entity.
#pragma once

#include <atomic>
#include <cstddef>

#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/scan/pass.h"

namespace shellcube::query::scan {

// Immutable, and shared by all threads.
class EntityTopPlan {
 public:
  // Whether the lowered cuboid has the entity as a key, and a top that this can bound.
  static bool Suits(const pb::Cuboid& cuboid);

  // Requires: Suits(cuboid).
  explicit EntityTopPlan(const pb::Cuboid& cuboid);

  // For each entity, a value that none of its groups is ranked above.
  Result<WorkVector<double>> BoundsOf(const Entities& entities, const std::atomic<bool>& cancelled,
                                      ScanStats& stats) const;

 private:
  Status Add(Selection& selection, std::uint32_t* cell_of, double* cells) const;

  PassPlan pass_;  // Its key, if it has one, parts an entity's groups. Its aggregate bounds them.
  bool nulls_win_;
};

}  // namespace shellcube::query::scan
