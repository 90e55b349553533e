// Foresees from a few grouping sets that a request's whole answer will be too large.
#pragma once

#include <cstdint>

#include "base/error.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/cuboid/answer.h"

namespace shellcube::query {

// Leaving out a key that has n values leaves at least an nth of a set's groups. So it never counts
// more than the answer has, and refuses nothing that would have fitted.
class Forecast {
 public:
  // Requires: `request` outlives it.
  explicit Forecast(const pb::Cuboid& request) : request_(request) {}

  // Takes the keys of one of the sets. It is code::kLimit once they show over kMaxAnswerRows.
  Status Add(const pb::GroupingSet& known, const AnswerTable& table);

  [[nodiscard]] std::uint64_t least_rows() const;

 private:
  const pb::Cuboid& request_;
  WorkVector<std::uint64_t> least_rows_;  // Of each set.
};

}  // namespace shellcube::query
