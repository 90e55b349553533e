// How near a scan came to each limit of docs/reference/sql.md. What passes on a sample may not on
// all the facts, so EXPLAIN ANALYZE shows these, and a notice tells of any past a tenth.
#pragma once

#include "postgres/request.h"
#include "postgres/session/traffic.h"

namespace shellcube::postgres {

struct LimitShare {
  [[nodiscard]] bool is_large() const { return used > limit / 10; }
  [[nodiscard]] const char* Describe() const;
  void Notice() const;

  const char* unit;  // In the plural.
  std::uint64_t used;
  std::uint64_t limit;
  const char* remedy;
};

// Of the limits that apply. `most_rows` are of one run's answer.
Vector<LimitShare> SharesOfLimits(const Request& request, std::uint64_t most_rows,
                                  const Traffic& traffic);

}  // namespace shellcube::postgres
