// Joins the codes of several levels in mixed radix, without reading each level by itself.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/work_vector.h"
#include "query/scan/group/term_sums.h"

namespace shellcube::query::scan {

class LevelCells {
 public:
  // It has a level whose codes are its digits, or else each chosen row's digit.
  struct Key {
    SliceColumn* level = nullptr;
    const std::uint32_t* digits = nullptr;
  };

  void BeginSource() { is_bound_ = false; }
  // The first key is the highest digit. Requires: there are at most kMostSummedLevels, the cells
  // fit 32 bits, and `out` came from Take.
  void Read(Selection& selection, std::span<const Key> keys, std::span<const std::uint64_t> radices,
            std::uint32_t* out);

 private:
  struct Multiples {
    std::uint32_t stride = 0;
    std::uint32_t count = 0;

    bool operator==(const Multiples&) const = default;
  };

  absl::InlinedVector<Multiples, kMostSummedLevels> multiples_;  // That each level's terms are.
  std::vector<WorkVector<std::uint32_t>> terms_;
  TermSums<std::uint32_t> sums_;
  bool is_bound_ = false;
};

}  // namespace shellcube::query::scan
