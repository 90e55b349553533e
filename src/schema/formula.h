// A named measure's formula: arithmetic over aggregates of a table's columns, in a part of SQL.
//
//   formula   = term {("+" | "-") term}
//   term      = factor {("*" | "/") factor}
//   factor    = number | "(" formula ")" | aggregate ["FILTER (WHERE" test {"AND" test} ")"]
//   aggregate = "count(*)" | function "(" ["DISTINCT"] column ")"
//   test      = column (comparison value | ["NOT"] "IN" list | "IS" ["NOT"] "NULL")
//
// Analysts run it with their own rights, so it can hold nothing else.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "proto/table.pb.h"

namespace shellcube::schema {

struct Formula {
  std::string sql;  // In it, a quotient keeps its fraction, and is NULL if the divisor is zero.
  std::vector<std::string> columns;  // Those that it reads.
};

Result<Formula> ParseFormula(std::string_view text, const pb::TableSchema& schema);

}  // namespace shellcube::schema
