#include "query/scan/group/level_key.h"

#include "query/expression/expression.h"

namespace shellcube::query::scan {
namespace {

// A level of up to so many codes is numbered whole where it may be, which spares each row a
// look-up. More would multiply the cells of few groups.
constexpr std::size_t kFewCodes = 256;

// Whether the first rows have so many codes that later ones will have most of the others.
bool AreMany(std::span<const std::uint32_t> rows, std::size_t codes) {
  constexpr std::size_t kCodesForOneSeen = 8;
  if (kCodesForOneSeen * rows.size() < codes) return false;
  WorkVector<Word> seen(fragment::WordsFor(codes));
  SetBits(rows.data(), rows.size(), seen.data());
  return kCodesForOneSeen * fragment::CountBits(seen.data(), seen.size()) >= codes;
}

}  // namespace

LevelKey::LevelKey(const pb::Expr& expr) : expr_(expr) {
  while (leaf_->op() == pb::Expr::LOOKUP) leaf_ = &leaf_->args(0);
}

bool LevelKey::Bind(Source& source) {
  level_ = source.Find(*leaf_);
  if (level_ == nullptr || !level_->is_level) return false;
  if (std::exchange(codebook_, level_->codebook) != level_->codebook ||
      codebook_ == fragment::kNoCodebook) {
    of_code_.clear();
    same_codes_ = new_codes_ = 0;
  }
  if (of_code_.size() < level_->labels.size) of_code_.resize(level_->labels.size, kUnnumbered);
  return true;
}

void LevelKey::Read(Selection& selection, ValueNumbering& numbering, std::uint32_t* out) {
  const std::size_t codes = level_->labels.size;
  selection.ReadCodes(*level_, out);
  if (numbering.may_be_needless() && numbering.values().size() == 0 && bare_level() != nullptr) {
    numbers_all_ = numbers_all_ || codes <= kFewCodes || AreMany({out, selection.size()}, codes);
  }
  if (numbers_all_ && bare_level() != nullptr) {
    for (; same_codes_ < codes; ++same_codes_) {
      std::uint32_t& number = of_code_[same_codes_];
      if (number == kUnnumbered) number = Learn(same_codes_, numbering);
      if (number != same_codes_) break;
    }
  }
  if (same_codes_ >= codes) return;
  Translate(of_code_, {out, selection.size()},
            [&](std::uint32_t code) { return Learn(code, numbering); });
}

std::uint32_t LevelKey::Learn(std::uint32_t code, ValueNumbering& numbering) {
  // A level has one code for each label, so a new code is a new value if all came that way.
  if (bare_level() != nullptr && numbering.values().size() == new_codes_) {
    ++new_codes_;
    return numbering.NumberNew(level_->labels[code]);
  }
  return numbering.Number(look_ups_(level_->labels[code]));
}

}  // namespace shellcube::query::scan
