// Numbers a key that is a level, or look-ups of one. It is worked out once for each label.
#pragma once

#include <cstdint>

#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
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

  [[nodiscard]] bool follows_segments() const {
    return level_ != nullptr && level_->storage == pb::RunDimension::EVERY_SEGMENT;
  }

 private:
  void BeginRun(std::size_t first_rows, ValueNumbering& numbering);
  // Numbers the run's codes in one pass, if that is quicker than learning them as about `rows` rows
  // have them.
  void RecallLabels(std::size_t rows, ValueNumbering& numbering);
  [[gnu::noinline]] std::uint32_t Learn(Value label, ValueNumbering& numbering);

  const pb::Expr& expr_;
  const pb::Expr* leaf_ = &expr_;  // What is left under any look-ups.
  WorkVector<std::uint32_t> of_label_;
  std::size_t labels_learnt_ = 0;

  // Of the present run.
  const fragment::LevelView* level_ = nullptr;
  // A code's last `spare_bits_` never change the key. Without them, chosen rows' codes are within
  // `codes_`, and so their last few bits tell them apart. `digits_` reads just those.
  std::uint32_t spare_bits_ = 0;
  fragment::CodeRange chosen_codes_;
  fragment::CodeRange codes_;
  fragment::LevelView digits_;
  WorkVector<std::uint32_t> of_code_;
  std::size_t rows_read_ = 0;
};

}  // namespace shellcube::query::scan
