// Remembers the long numerics that come of one varying argument, such as a cost or a count of days.
// Its values mostly repeat, and finding one takes a fraction of the time of computing it.
#pragma once

#include <limits>

#include "base/work_vector.h"
#include "query/decimal/program.h"

namespace shellcube::query::decimal {

// Thread-safety: one thread at a time.
class Recall {
 public:
  // As decimal::Evaluate. Requires: `parts` wants the limbs and the scale and no more, and each
  // call has the same expression and constants.
  Status Evaluate(const pb::Expr& expr, std::span<const Input> args, std::span<const Word> wanted,
                  const Parts& parts);

  [[nodiscard]] std::size_t memory_bytes() const { return sizeof(Known) * known_.size(); }

 private:
  struct Known {
    std::uint64_t tag = 0;  // The argument, with the scale plus 1 for its lowest byte.
    std::array<std::int64_t, 3> limbs{};  // From kWhole on.
  };

  // Returns how many of the wanted rows it doesn't know, and lists them.
  std::size_t Find(const std::int64_t* values, std::span<const Word> wanted, const Parts& parts,
                   std::uint32_t* unknown) const;
  // Sizes `known_` by a sample of the arguments of so many rows, which had to be computed.
  void NoteComputed(const std::int64_t* values, Word sample, std::size_t rows);

  WorkVector<Known> known_;  // By the argument's lowest bits, of which there are at least eight.
  std::int64_t low_ = std::numeric_limits<std::int64_t>::max();
  std::int64_t high_ = std::numeric_limits<std::int64_t>::min();
  std::size_t computed_ = 0;
};

}  // namespace shellcube::query::decimal
