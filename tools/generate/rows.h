// The facts. Each row depends only on its batch and its number, so any part can be made alone.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "generate/shape.h"

namespace shellcube::generate {

struct Batch {
  std::uint64_t seed = 1;
  std::uint64_t history_rows = 0;  // Fixes how many participants there are, on every night too.
  std::int32_t night = 0;          // 0 is the history.
  ShapeName shape = ShapeName::kOrdered;
};

struct Rows {
  const Shape* shape = nullptr;
  std::vector<std::int64_t> participant_ids;
  std::vector<std::vector<std::int32_t>> leaves;  // By dimension, then row; kAbsent for NULL.
  std::vector<std::vector<double>> measures;      // By measure, then row; NaN for NULL.

  [[nodiscard]] std::size_t Size() const { return participant_ids.size(); }
};

// The participant of a row, numbered densely from 0.
std::uint64_t ParticipantOf(const Batch& batch, std::uint64_t row_number);

Rows MakeRows(const Shape& shape, const Batch& batch, std::span<const std::uint64_t> row_numbers);

}  // namespace shellcube::generate
