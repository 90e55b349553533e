// Where clients get their statements: a workload file, or the hard mix without end.
#pragma once

#include <deque>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "workload/mixes.h"

namespace shellcube::drive {

struct Query {
  std::string_view query_class;
  std::uint64_t number = 0;  // In the workload file.
  bool ordered = false;
  std::string sql;
};

struct Sessions {
  // Gives the next session, or nothing if all have been given. One thread at a time may call it.
  std::function<std::deque<Query>()> next;
  std::vector<std::string> setup;  // To run on each connection.
  bool finite = false;
};

// Empty `classes` mean the mix. With `once`, each statement is given once, as a session of its own.
// `workload` must outlive the result and its queries.
Result<Sessions> SessionsOf(const workload::Workload& workload, std::vector<std::string> classes,
                            bool once, std::uint64_t seed);

// The whole mix starts with the statements of the recipe's workload file, under the same numbers.
Result<Sessions> EndlessSessions(const workload::Recipe& recipe, std::vector<std::string> classes);

}  // namespace shellcube::drive
