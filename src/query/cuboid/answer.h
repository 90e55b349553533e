// The final answer to a cuboid, as the coordinator hands it to PostgreSQL.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/column.h"
#include "base/error.h"
#include "base/work_vector.h"

namespace shellcube::query {

// One aggregate's final value for each group. `column.nulls` is filled whatever the kind.
struct AnswerColumn {
  enum class Kind : std::uint8_t {
    // In `column.values`: counts, MIN, MAX, MODE and PERCENTILE_DISC, and every double, in
    // EncodeDouble's form.
    kValue,
    kWide,  // In `wide`: SUM and SUM_DISTINCT of integers.
    // In `decimals`, such as "-12": SUM_OF_PRODUCTS and COMOMENT of integers. A sum that
    // `is_unrounded` has ExactSum::Encode's form there, and the nearest double in `column.values`.
    kDecimal,
  };

  Kind kind = Kind::kValue;
  Column column;
  WorkVector<Int128> wide;
  std::vector<std::string> decimals;

  bool operator==(const AnswerColumn&) const = default;
};

// Groups come in no particular order, even with a TopN.
struct AnswerTable {
  std::size_t rows = 0;
  std::vector<Column> keys;              // In the order of GroupingSet.keys.
  std::vector<AnswerColumn> aggregates;  // In the order of GroupingSet.aggregates.

  bool operator==(const AnswerTable&) const = default;
};

// One table for each of the request's grouping sets. With a row_limit, one table of all its keys.
struct Answer {
  std::vector<AnswerTable> tables;

  bool operator==(const Answer&) const = default;
};

inline constexpr std::size_t kValueBytes = sizeof(std::int64_t) + 1;  // In a Column.
std::uint64_t MemoryBytes(const AnswerTable& table);

// The encoding is versioned and describes itself.
std::string Encode(const Answer& answer);
Result<Answer> DecodeAnswer(std::string_view bytes);

}  // namespace shellcube::query
