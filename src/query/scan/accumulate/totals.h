// Exact counts and integer sums for each group, at about one addition a row for all of them.
//
// Each total is a field of one of a few 64-bit lanes, and a row adds to its group's lanes as one
// vector. The fields are carried into 128 bits before a bound shows that one could overflow.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/column.h"
#include "base/work_vector.h"
#include "query/scan/accumulate/lane_kernels.h"
#include "query/scan/group/grouper.h"

namespace shellcube::query::scan {

// What a block's rows add. The caller numbers its totals from 0.
struct Addend {
  Numbers numbers;                   // If empty, every row is counted.
  std::optional<std::size_t> count;  // The total of the rows that aren't NULL.
  std::optional<std::size_t> sum;    // Requires: the numbers have bounds.
};
using Addends = absl::InlinedVector<Addend, 8>;

class Totals {
 public:
  // Requires: no two addends have a total in common, and the ids came from Take.
  void Add(const Groups& groups, std::span<const Addend> addends);
  // Counts the rows in total 0.
  void Count(const Groups& groups) { Add(groups, {{Addend{.count = 0}}}); }

  // Of the first so many groups. `T` is std::int64_t or Int128.
  template <class T>
  [[nodiscard]] WorkVector<T> Of(std::size_t total, std::size_t groups) const;
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Field {
    int bits = 0;  // Of the most that a row adds, with its sign.
    bool is_signed = false;
    std::size_t lane = 0;
    int shift = 0;
    WorkVector<Int128> carried;
  };
  // Up to kMostLanes lanes of every group.
  struct Bank {
    std::size_t lanes = 0;
    WorkVector<std::uint64_t> cells;
  };

  // Returns false if no field can be wide enough.
  bool Fit(std::size_t total, Bounds bounds);
  void AddWide(const Groups& groups, const Addend& addend);
  // Returns how many lanes the fields then take.
  std::size_t Pack(int row_bits);
  void Arrange();
  void Carry();
  void AddRows(const Groups& groups, std::size_t first, std::size_t rows,
               std::span<const Addend> addends);
  template <class T>
  void AddField(const Field& field, std::span<T> out) const;

  std::vector<Field> fields_;
  absl::InlinedVector<Bank, 1> banks_;  // None just after a carry.
  std::size_t groups_ = 0;
  int row_bits_ = 0;  // Each field has room for fewer rows than two to this power.
  std::size_t rows_left_ = 0;
};

}  // namespace shellcube::query::scan
