// Joins the numbers of several keys, as digits, into one exact code for each row.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace shellcube::query::scan {

// The digits of some rows. Kernels may read 64 past the last.
struct Digits {
  const std::uint32_t* numbers = nullptr;
  std::size_t count = 0;  // More than any of them.
};

class MixedRadix {
 public:
  static constexpr std::size_t kMostRows = 512;  // Of one Hash, so that its arrays stay in L1.

  MixedRadix() = default;
  // The first is the highest digit. Requires: each is up to 2^32. Codes past 2^64 wrap.
  explicit MixedRadix(std::span<const std::uint64_t> radices);

  // Writes each row's code, and up to 64 more. Requires: the product is up to 2^32.
  void Join(std::span<const Digits> keys, std::size_t rows, std::uint32_t* out) const;
  // Writes code * kHashFactor for the rows from `first` on, and up to 64 more.
  void Hash(std::span<const Digits> keys, std::size_t first, std::size_t rows,
            std::uint64_t* out) const;

  struct Term {
    std::uint32_t key = 0;
    std::uint32_t stride = 0;
  };

 private:
  // Digits are joined in 32 bits for as long as they fit, which takes half the vectors.
  struct Word {
    absl::InlinedVector<Term, 8> terms;
    std::uint64_t weight = 1;
  };

  absl::InlinedVector<Word, 2> words_;
};

}  // namespace shellcube::query::scan
