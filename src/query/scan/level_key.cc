#include "query/scan/level_key.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "query/expression.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

// Requires: `expr` is any number of look-ups of one leaf.
Value Mapped(const pb::Expr& expr, Value leaf) {
  return expr.op() == pb::Expr::LOOKUP ? LookUp(expr.map(), Mapped(expr.args(0), leaf)) : leaf;
}

// Labels of text, and dates, are small numbers. NULL comes first.
constexpr std::size_t kMostSlots = 1 << 17;
std::size_t SlotOf(Value label) {
  return label ? std::min(static_cast<std::size_t>(*label), kMostSlots) + 1 : 0;
}

}  // namespace

LevelKey::LevelKey(const pb::Expr& expr) : expr_(expr) {
  while (leaf_->op() == pb::Expr::LOOKUP) leaf_ = &leaf_->args(0);
}

bool LevelKey::Bind(Source& source) {
  const RunColumn* column = source.Find(*leaf_);
  level_ = column != nullptr && column->level ? &*column->level : nullptr;
  of_code_.clear();
  return level_ != nullptr;
}

void LevelKey::Read(Selection& selection, ValueNumbering& numbering, std::uint32_t* out) {
  if (of_code_.empty()) BeginRun(selection.size());
  rows_read_ += selection.size();
  selection.ReadCodes(prefix_, out, [&](std::span<std::uint32_t> codes) {
    Translate(of_code_, codes, [&](std::uint32_t code) {
      return Learn(level_->LabelOf(code << spare_bits_), numbering);
    });
  });
}

void LevelKey::BeginRun(std::size_t first_rows) {
  const std::size_t members = level_->labels.count;
  const bool may_spare = leaf_ != &expr_ && members <= 4 * first_rows;
  spare_bits_ =
      may_spare ? SpareBits(*level_, [this](Value label) { return Mapped(expr_, label); }) : 0;
  prefix_ = *level_;
  prefix_.planes.bits -= spare_bits_;
  prefix_.common_code >>= spare_bits_;
  of_code_.assign(std::size_t{1} << prefix_.planes.bits, kUnnumbered);
  // Learning a code costs as much as recalling eight members.
  const std::size_t expected = std::min(labels_learnt_, std::exchange(rows_read_, 0));
  if (spare_bits_ == 0 && members <= 8 * expected) RecallLabels();
}

void LevelKey::RecallLabels() {
  const fragment::PackedInts& labels = level_->labels;
  std::vector<std::uint32_t> of_member(labels.count + fragment::kWriteAhead);
  for (std::size_t member = 0; member < labels.count; ++member) {
    const std::size_t slot = SlotOf(labels.Nullable(member));
    of_member[member] = slot < of_label_.size() ? of_label_[slot] : kUnnumbered;
  }
  const std::size_t codes = of_code_.size();
  of_code_.resize(codes + fragment::kWriteAhead);
  fragment::Expand(of_member.data(), level_->starts.words, codes, std::nullopt, of_code_.data());
  of_code_.resize(codes);
}

std::uint32_t LevelKey::Learn(Value label, ValueNumbering& numbering) {
  const std::size_t slot = SlotOf(label);
  if (slot >= kMostSlots) return numbering.Number(Mapped(expr_, label));
  if (slot >= of_label_.size()) of_label_.resize(std::bit_ceil(slot + 1), kUnnumbered);
  if (of_label_[slot] == kUnnumbered) {
    of_label_[slot] = numbering.Number(Mapped(expr_, label));
    ++labels_learnt_;
  }
  return of_label_[slot];
}

}  // namespace shellcube::query::scan
