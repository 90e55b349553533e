// The entities of one slice that a plan may give rows for, numbered alike in all that it reads.
#pragma once

#include <span>
#include <vector>

#include "base/error.h"
#include "query/relation/plan.h"
#include "query/relation/sources.h"

namespace shellcube::query::relation {

// They are numbered in the order of their ids, so lists are matched by merging.
struct Roster {
  // Requires: `sources` outlives the result.
  static Result<Roster> Of(const Plan& plan, const Sources& sources);

  // One slice of a table, or the slice's rows of a Values that has entities.
  struct Part {
    const Slice* slice = nullptr;
    std::span<const Field> columns;  // Of a Values.
    Indexes rows;                    // In those, in the order of their ids.
    // For each of the slice's entities, by its number there, or for each of those rows. One that
    // isn't in the roster has `ids.size()`.
    Indexes numbers;
  };

  Array<std::int64_t> ids;
  std::vector<std::vector<Part>> parts;  // For each of the plan's origins.
};

}  // namespace shellcube::query::relation
