#include "query/scan/group/level_key.h"

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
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

constexpr std::size_t kManyMembers = 1024;
constexpr std::size_t kBlocksInARun = 8;  // A guess, for the first.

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
  if (of_code_.empty()) BeginRun(selection.size(), numbering);
  rows_read_ += selection.size();
  selection.ReadCodes(digits_, out, [&](std::span<std::uint32_t> codes) {
    Translate(of_code_, codes, [&](std::uint32_t digits) {
      const std::uint32_t code = codes_.low + ((digits - codes_.low) & (of_code_.size() - 1));
      // Only a failing disk gives a code past the last.
      return Learn(level_->LabelOf(std::min(code, codes_.high) << spare_bits_), numbering);
    });
  });
}

void LevelKey::BeginRun(std::size_t first_rows, ValueNumbering& numbering) {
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
  const std::size_t rows_before = std::exchange(rows_read_, 0);
  if (spare_bits_ == 0) {
    RecallLabels(rows_before != 0 ? rows_before : kBlocksInARun * first_rows, numbering);
  }
}

void LevelKey::RecallLabels(std::size_t rows, ValueNumbering& numbering) {
  // It begins on a whole word of the codes.
  const std::size_t skip = codes_.low % 64;
  const std::size_t first = level_->starts.OwnerOf(codes_.low - skip);
  const std::size_t members = level_->starts.OwnerOf(codes_.high) + 1 - first;
  // Learning a code when a row has it costs as much as recalling eight members, or learning three
  // in order. A few needless numbers would multiply the cells of few groups.
  const bool learns_all =
      numbering.may_be_needless() && members >= kManyMembers && 3 * rows >= members;
  if (!learns_all && members > 8 * std::min(labels_learnt_, rows)) return;

  WorkVector<std::uint32_t> of_member(members + fragment::kWriteAhead);
  const Value null = level_->labels.packing.null_value;
  constexpr std::size_t kStep = 1024;
  for (std::size_t done = 0; done < members; done += kStep) {
    std::array<std::int64_t, kStep> labels;  // NOLINT(*-member-init)
    const std::size_t some = std::min(kStep, members - done);
    level_->labels.Unpack(first + done, some, labels.data());
    for (std::size_t i = 0; i < some; ++i) {
      const Value label = labels[i] == null ? Value() : labels[i];
      const std::size_t slot = SlotOf(label);
      const std::uint32_t known = slot < of_label_.size() ? of_label_[slot] : kUnnumbered;
      of_member[done + i] = known == kUnnumbered && learns_all ? Learn(label, numbering) : known;
    }
  }
  const std::size_t codes = codes_.high + 1 - codes_.low;
  const Word* starts = level_->starts.words + (codes_.low / 64);
  const auto in_order =  // NOLINTNEXTLINE(*-avoid-c-arrays)
      std::make_unique_for_overwrite<std::uint32_t[]>(skip + codes + fragment::kWriteAhead);
  fragment::Expand(of_member.data() + (fragment::TestBit(starts, 0) ? 0 : 1), starts, skip + codes,
                   std::nullopt, in_order.get());
  // The codes may wrap round the table's end.
  const std::size_t place = codes_.low & (of_code_.size() - 1);
  const std::size_t before_end = std::min(codes, of_code_.size() - place);
  std::copy_n(&in_order[skip], before_end, &of_code_[place]);
  std::copy_n(&in_order[skip + before_end], codes - before_end, of_code_.data());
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
