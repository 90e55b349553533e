// A plain aggregate over the table, and its SQL.
#pragma once

#include <string>
#include <vector>

#include "workload/analyst.h"
#include "workload/workload.h"

namespace shellcube::workload {

struct Question {
  std::vector<std::string> filters;
  std::vector<std::string> keys;
  std::vector<Aggregate> aggregates;
  bool rollup = false;
  bool sort_by_keys = false;
  std::size_t top = 0;     // Keeps this many groups, by the first aggregate, which must be exact.
  bool ascending = false;  // The top has the least values.
};

// " WHERE a AND b", or nothing.
std::string Where(const std::vector<std::string>& filters);

Statement Render(const Question& question);

}  // namespace shellcube::workload
