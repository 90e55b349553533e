// Numbers a key that is a level, or look-ups of one. It is worked out once for each label.
#pragma once

#include <cstdint>

#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/expression/look_ups.h"
#include "query/scan/group/numbering.h"
#include "query/scan/selection.h"

namespace shellcube::query::scan {

class LevelKey {
 public:
  // `expr` must outlive this.
  explicit LevelKey(const pb::Expr& expr);

  // Returns whether the key is of a level that the source has. Only then may it be read.
  bool Bind(Source& source);
  void Read(Selection& selection, ValueNumbering& numbering, std::uint32_t* out);

  // Null unless the key is the bound level itself, and its codes are the node's.
  [[nodiscard]] SliceColumn* bare_level() const {
    return leaf_ == &expr_ && codebook_ != fragment::kNoCodebook ? level_ : nullptr;
  }
  // The same, but only if each code is already its own number.
  [[nodiscard]] SliceColumn* numbered_level() const {
    return bare_level() != nullptr && same_codes_ >= level_->labels.size ? level_ : nullptr;
  }
  // From now on every code is numbered, whether or not a row has it, and is its own number.
  void NumberAllCodes() { numbers_all_ = true; }

 private:
  [[gnu::noinline]] std::uint32_t Learn(std::uint32_t code, ValueNumbering& numbering);

  const pb::Expr& expr_;
  LookUps look_ups_{expr_};
  const pb::Expr* leaf_ = &expr_;  // What is left under any look-ups.
  SliceColumn* level_ = nullptr;
  // The numbers hold for every slice that has this codebook.
  fragment::CodebookId codebook_ = fragment::kNoCodebook;
  WorkVector<std::uint32_t> of_code_;
  bool numbers_all_ = false;
  std::size_t same_codes_ = 0;  // So many first codes are their own numbers.
  std::size_t new_codes_ = 0;   // So many were known to bring a new value.
};

}  // namespace shellcube::query::scan
