// Rows that a request brings for its entities, such as a saved cohort's: see
// docs/internals/joins.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/column.h"
#include "base/error.h"
#include "base/work_vector.h"

namespace shellcube::query::relation {

// The entity of every row whose key is NULL. Nobody would choose it as an id.
inline constexpr std::int64_t kNullEntity = -0x7e3a'91c4'5d27'b60f;

// Rows travel in chunks of at most so many values, entities included, or else of one row. That
// bounds what any member holds of them unpacked to a few tens of megabytes.
inline constexpr std::size_t kMostChunkValues = 1 << 19;

struct SuppliedRows {
  WorkVector<std::int64_t> entities;
  std::vector<Column> columns;

  [[nodiscard]] std::size_t size() const { return entities.size(); }
  // Requires: this has no rows, or as many columns as `from`.
  void Append(const SuppliedRows& from, std::span<const std::uint32_t> rows);
};

std::string Pack(const SuppliedRows& rows);
Result<SuppliedRows> Unpack(std::string_view bytes);

// A run of measures, whose ids are from kFirstUserColumn. kBatchColumn is 0 in the rows of
// kNullEntity, and 1 in the others. Requires: there are from 1 to fragment::kMaxRunRows rows, and
// `is_double` has a flag for each column.
std::string BuildRun(SuppliedRows rows, std::span<const bool> is_double);

}  // namespace shellcube::query::relation
