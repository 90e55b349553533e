// The entities of one slice, numbered alike across everything that a plan reads.
#pragma once

#include <vector>

#include "base/error.h"
#include "query/relation/plan.h"
#include "query/relation/sources.h"

namespace shellcube::query::relation {

// They are numbered in the order of their ids. That is their order in every fragment, so a batch of
// neighbours reads one stretch of each.
struct Roster {
  // Requires: `sources` outlives the result.
  static Result<Roster> Of(const Plan& plan, const Sources& sources);

  struct Held {
    const Slice* slice;
    Indexes numbers;  // Of each of its own entities. One outside the slice has `ids.size()`.
  };
  // The slice's rows of a Values that has entities.
  struct Listed {
    Indexes rows;
    Indexes numbers;  // Ascending.
  };

  Array<std::int64_t> ids;
  std::vector<std::vector<Held>> held;  // For each source that is read.
  std::vector<Listed> listed;           // For each step.
};

}  // namespace shellcube::query::relation
