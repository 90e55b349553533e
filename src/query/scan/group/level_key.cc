#include "query/scan/group/level_key.h"

#include "query/expression/expression.h"

namespace shellcube::query::scan {
namespace {

// Requires: `expr` is any number of look-ups of one leaf.
Value Mapped(const pb::Expr& expr, Value leaf) {
  return expr.op() == pb::Expr::LOOKUP ? LookUp(expr.map(), Mapped(expr.args(0), leaf)) : leaf;
}

// A level of up to so many codes is numbered whole where it may be, which spares each row a
// look-up. More would multiply the cells of few groups.
constexpr std::size_t kFewCodes = 256;

}  // namespace

LevelKey::LevelKey(const pb::Expr& expr) : expr_(expr) {
  while (leaf_->op() == pb::Expr::LOOKUP) leaf_ = &leaf_->args(0);
}

bool LevelKey::Bind(Source& source) {
  level_ = source.Find(*leaf_);
  if (level_ == nullptr || !level_->is_level) return false;
  if (std::exchange(codebook_, level_->codebook) != level_->codebook || codebook_ == nullptr) {
    of_code_.clear();
    same_codes_ = 0;
  }
  if (of_code_.size() < level_->labels.size) of_code_.resize(level_->labels.size, kUnnumbered);
  return true;
}

void LevelKey::Read(Selection& selection, ValueNumbering& numbering, std::uint32_t* out) {
  const std::size_t codes = level_->labels.size;
  if (bare_level() != nullptr &&
      (numbers_all_ || (numbering.may_be_needless() && codes <= kFewCodes))) {
    for (; same_codes_ < codes; ++same_codes_) {
      std::uint32_t& number = of_code_[same_codes_];
      if (number == kUnnumbered) number = Learn(same_codes_, numbering);
      if (number != same_codes_) break;
    }
  }
  selection.ReadCodes(*level_, out);
  if (same_codes_ >= codes) return;
  Translate(of_code_, {out, selection.size()},
            [&](std::uint32_t code) { return Learn(code, numbering); });
}

std::uint32_t LevelKey::Learn(std::uint32_t code, ValueNumbering& numbering) const {
  return numbering.Number(Mapped(expr_, level_->labels[code]));
}

}  // namespace shellcube::query::scan
