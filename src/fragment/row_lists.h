// The rows of each member of a dimension, in one run. They find rare members without reading the
// planes, but take several times the room, so they are made in memory, and only where they pay.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "fragment/planes.h"

namespace shellcube::fragment {

class RowLists {
 public:
  // `codes` has each row's code, of `bits` bits. Rows with the code `omitted` aren't listed.
  RowLists(std::span<const std::uint32_t> codes, std::uint32_t bits,
           std::optional<std::uint32_t> omitted);

  // The rows are in order of their codes, so those of any member of any level are together.
  [[nodiscard]] std::span<const std::uint32_t> Of(CodeRange codes) const {
    return std::span(rows_).subspan(before_[codes.low],
                                    before_[codes.high + 1] - before_[codes.low]);
  }

 private:
  std::vector<std::uint32_t> before_;
  std::vector<std::uint32_t> rows_;
};

}  // namespace shellcube::fragment
