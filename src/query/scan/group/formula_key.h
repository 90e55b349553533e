// Numbers the values of a key that has to be worked out for each row, such as a bin of a measure.
#pragma once

#include <cstdint>

#include "base/error.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/expression/formula.h"
#include "query/scan/group/numbering.h"
#include "query/scan/selection.h"

namespace shellcube::query::scan {

class FormulaKey {
 public:
  // `expr` must outlive this.
  explicit FormulaKey(const pb::Expr& expr) : expr_(&expr) {}

  // One for each chosen row. Requires: `out` came from Take, and `numbering` is always the same.
  Status Read(Selection& selection, ValueNumbering& numbering, std::uint32_t* out);

 private:
  // A formula's value for each integer that a narrow measure can store, from `base` on.
  struct Table {
    double divisor = 0;
    std::int64_t base = 0;
    Column values;
    WorkVector<std::uint32_t> numbers;
  };

  Status ReadFromMeasure(const Formula& formula, SliceColumn& measure, Selection& selection,
                         ValueNumbering& numbering, std::uint32_t* out);
  // Returns whether `table_` has every value that the measure can store.
  bool Tabulate(const Formula& formula, const SliceColumn& measure);
  // Requires: `out` came from Take.
  Status Number(const Formula& formula, Vector leaf, std::size_t rows, ValueNumbering& numbering,
                std::uint32_t* out);
  void Number(Vector values, std::size_t rows, ValueNumbering& numbering, std::uint32_t* out);

  const pb::Expr* expr_;
  WorkVector<std::uint32_t> of_small_;  // By what NumberSmallValues gives.
  bool are_small_ = true;               // So far.
  std::size_t rows_read_ = 0;
  bool may_tabulate_ = true;
  Table table_;
  std::uint32_t of_null_ = kUnnumbered;  // Where the formula's one measure is NULL.
};

}  // namespace shellcube::query::scan
