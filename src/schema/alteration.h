// What `shellcube alter` may make of a schema: whatever leaves each stored value as it is.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "schema/schema.h"

namespace shellcube::schema {

// With the dropped ones, since PostgreSQL never numbers two columns of a table alike.
inline constexpr std::size_t kMaxColumnsEver = 1600;

struct Alteration {
  pb::TableSchema schema;
  // For the operator.
  std::vector<std::string> added;
  std::vector<std::string> renamed;
  std::vector<std::string> dropped;
  std::vector<std::string> widened;
};

// `wanted`, with the ids of `current` for the columns that both have and fresh ids for the rest. A
// column is renamed or dropped only if one of `changes` says so. Those that have been made already
// are passed over, so that a command can be repeated. Requires: `wanted` is valid.
Result<Alteration> Alter(const pb::TableSchema& current, pb::TableSchema wanted,
                         std::span<const pb::ColumnChange> changes = {});

// The name in `after` of that dimension of `before`. Empty if all its levels have been dropped.
std::string DimensionAfter(const pb::TableSchema& before, std::string_view dimension,
                           const pb::TableSchema& after);

}  // namespace shellcube::schema
