// Recognises terms that the kernels can answer from plain columns.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "postgres/pure/terms.h"

namespace shellcube::postgres {

// A sum of integer columns, each times a factor so small that 128 bits hold any total.
struct LinearForm {
  struct Part {
    Term column;
    std::int64_t factor;
  };
  std::array<Part, 4> room{};
  std::size_t size = 0;

  [[nodiscard]] std::span<const Part> parts() const { return std::span(room).first(size); }
};
std::optional<LinearForm> AsLinear(Term integer);

// A column that is -0 exactly where the double is, such as x for floor(x / 10). Null if none is
// known.
Term SourceOfNegativeZero(Term term);

}  // namespace shellcube::postgres
