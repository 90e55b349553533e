// Builds the cuboids whose cells count entities: see docs/internals/cubes.md.
//
// An entity is in many cells of an ordinary cuboid, so its counts don't add up. Here it is counted
// once for each combination of values of the `apart` levels that it has. A sum of cells is then a
// count of distinct entities, provided that those levels have one value in it. Each entity adds to
// the cells by itself, so a change of its facts is what it adds now, less what it added before.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "cube/visits.h"
#include "proto/layout.pb.h"
#include "proto/shapes.pb.h"
#include "proto/table.pb.h"

namespace shellcube::cube {

// Whether sums of the cuboid's cells are the form's counts. Requires: it has the form's levels.
bool AddsUp(const pb::People& people, const pb::PeopleForm& form);

// Thread-safety: any number of threads may use one at once.
class PeopleCounter {
 public:
  // Requires: all have rows and the same levels, and no two of one sign share an entity. The
  // schema outlives it.
  PeopleCounter(const pb::TableSchema& schema, std::vector<Visits> all);

  // What to reserve for Count, unless that is too much.
  [[nodiscard]] std::uint64_t MostBytes(const pb::LearnedCuboid& cuboid) const;

  // Which rows of the visits were the first of their entity with their `apart` levels, in a count.
  // The next is twice as quick if it has the same such levels.
  struct FirstRows {
    struct InVisits {
      std::vector<std::uint32_t> apart;
      std::vector<std::uint64_t> bits;  // Of the blocks so far, each in whole words.
    };
    absl::flat_hash_map<const Visits*, InVisits> found;
  };

  // Sends lists whose cells add up to the visits', or one that gives the cuboid up. It returns the
  // level, if that is why: one that had several values where the cuboid expects one.
  // Requires: the visits have the cuboid's levels, and `last` is new, or is from this counter.
  Result<std::optional<std::uint32_t>> Count(const pb::LearnedCuboid& cuboid,
                                             std::uint64_t reserved_bytes, FirstRows& last,
                                             absl::FunctionRef<Status(Piece)> send) const;

 private:
  class Pass;

  const pb::TableSchema& schema_;
  std::vector<Visits> visits_;
  std::uint64_t rows_ = 0;
  // By column id, and ascending. The visits' codes are places in these.
  absl::flat_hash_map<std::uint32_t, std::vector<Value>> labels_;
};

}  // namespace shellcube::cube
