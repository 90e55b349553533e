// A set of labels, translated into one run's codes for one level.
#pragma once

#include <cstdint>
#include <vector>

#include "fragment/run.h"
#include "query/scan/source.h"
#include "query/scan/value_filter.h"

namespace shellcube::query::scan {

// Which rows of a fragment pass. In this order, AND is the least and OR the greatest.
enum class Verdict : std::uint8_t { kNone, kSome, kAll };

class LevelFilter {
 public:
  // `level` must outlive this.
  LevelFilter(const fragment::LevelView& level, const ValueFilter& labels, std::size_t fragments);

  [[nodiscard]] Verdict On(std::size_t fragment) const { return verdicts_[fragment]; }

  // Clears the bits of the rows that don't pass.
  void Apply(const Block& block, Word* mask) const;

 private:
  void FindCodes(const ValueFilter& labels);
  void FindRanges();
  void Match(const Block& block, std::size_t first_word, std::size_t words, Word* mask) const;

  const fragment::LevelView& level_;
  std::vector<Word> codes_;
  std::vector<fragment::CodeRange> ranges_;  // The same codes.
  std::vector<Verdict> verdicts_;
  bool compares_ranges_ = false;
};

}  // namespace shellcube::query::scan
