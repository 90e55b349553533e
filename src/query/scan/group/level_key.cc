#include "query/scan/group/level_key.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "query/expression/expression.h"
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
  if (level_ != nullptr) {
    chosen_codes_ =
        column->chosen_codes.value_or(fragment::CodeRange{.high = (1U << level_->planes.bits) - 1});
  }
  of_code_.clear();
  return level_ != nullptr;
}

void LevelKey::Read(Selection& selection, ValueNumbering& numbering, std::uint32_t* out) {
  if (of_code_.empty()) BeginRun(selection.size());
  rows_read_ += selection.size();
  selection.ReadCodes(digits_, out, [&](std::span<std::uint32_t> codes) {
    Translate(of_code_, codes, [&](std::uint32_t digits) {
      const std::uint32_t code = codes_.low + ((digits - codes_.low) & (of_code_.size() - 1));
      // Only a failing disk gives a code past the last.
      return Learn(level_->LabelOf(std::min(code, codes_.high) << spare_bits_), numbering);
    });
  });
}

void LevelKey::BeginRun(std::size_t first_rows) {
  const std::size_t members = level_->labels.count;
  const bool may_spare = leaf_ != &expr_ && members <= 4 * first_rows;
  spare_bits_ =
      may_spare ? SpareBits(*level_, [this](Value label) { return Mapped(expr_, label); }) : 0;
  codes_ = {.low = chosen_codes_.low >> spare_bits_, .high = chosen_codes_.high >> spare_bits_};
  const std::uint32_t bits = std::bit_width(codes_.high - codes_.low);
  digits_ = *level_;
  digits_.planes.first += (level_->planes.bits - spare_bits_ - bits) * level_->planes.stride;
  digits_.planes.bits = bits;
  of_code_.assign(std::size_t{1} << bits, kUnnumbered);
  digits_.common_code = (level_->common_code >> spare_bits_) & (of_code_.size() - 1);
  const std::size_t expected = std::min(labels_learnt_, std::exchange(rows_read_, 0));
  if (spare_bits_ == 0) RecallLabels(expected);
}

void LevelKey::RecallLabels(std::size_t expected) {
  // It begins on a whole word of the codes.
  const std::size_t skip = codes_.low % 64;
  const std::size_t first = level_->starts.OwnerOf(codes_.low - skip);
  const std::size_t members = level_->starts.OwnerOf(codes_.high) + 1 - first;
  // Learning a code costs as much as recalling eight members.
  if (members > 8 * expected) return;
  std::vector<std::uint32_t> of_member(members + fragment::kWriteAhead);
  for (std::size_t member = 0; member < members; ++member) {
    const std::size_t slot = SlotOf(level_->labels.Nullable(first + member));
    of_member[member] = slot < of_label_.size() ? of_label_[slot] : kUnnumbered;
  }
  const std::size_t codes = codes_.high + 1 - codes_.low;
  const Word* starts = level_->starts.words + (codes_.low / 64);
  std::vector<std::uint32_t> in_order(skip + codes + fragment::kWriteAhead);
  fragment::Expand(of_member.data() + (fragment::TestBit(starts, 0) ? 0 : 1), starts, skip + codes,
                   std::nullopt, in_order.data());
  const std::size_t mask = of_code_.size() - 1;
  for (std::size_t i = 0; i < codes; ++i) of_code_[(codes_.low + i) & mask] = in_order[skip + i];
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
