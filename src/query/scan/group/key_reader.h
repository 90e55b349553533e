// Numbers the values of one expression, for each chosen row.
#pragma once

#include <cstdint>
#include <span>

#include "base/error.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/scan/group/formula_key.h"
#include "query/scan/group/level_key.h"
#include "query/scan/group/numbering.h"
#include "query/scan/selection.h"

namespace shellcube::query::scan {

class KeyReader {
 public:
  // `expr` must outlive this.
  explicit KeyReader(const pb::Expr& expr, ValueNumbering numbering = {});

  void Bind(Source& source);
  Result<const std::uint32_t*> Read(Selection& selection);

  // As LevelKey's.
  [[nodiscard]] SliceColumn* bare_level() const {
    return is_of_level_ ? level_.bare_level() : nullptr;
  }
  [[nodiscard]] SliceColumn* numbered_level() const {
    return is_of_level_ ? level_.numbered_level() : nullptr;
  }
  void NumberAllCodes() { level_.NumberAllCodes(); }

  // More than any number so far.
  [[nodiscard]] std::size_t count() const { return numbering_.values().size(); }
  [[nodiscard]] Column ValuesOf(std::span<const std::uint32_t> numbers) const;
  [[nodiscard]] std::size_t memory_bytes() const { return numbering_.memory_bytes(); }

 private:
  const pb::Expr& expr_;
  bool is_of_entity_;
  bool is_of_level_ = false;
  ValueNumbering numbering_;
  LevelKey level_;
  Column entity_values_;
  WorkVector<std::uint32_t> of_entity_;
  FormulaKey formula_;
};

}  // namespace shellcube::query::scan
