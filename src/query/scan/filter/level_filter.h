// A set of labels, translated into one run's codes for one level.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/work_vector.h"
#include "fragment/run.h"
#include "query/scan/filter/value_filter.h"
#include "query/scan/source.h"

namespace shellcube::query::scan {

// Which rows of a fragment pass. In this order, AND is the least and OR the greatest.
enum class Verdict : std::uint8_t { kNone, kSome, kAll };

// Whether each of the packed labels is in the set. Bits past the last are arbitrary.
WorkVector<Word> MarkLabels(const fragment::PackedInts& packed, const ValueFilter& labels);

class LevelFilter {
 public:
  // `column` is a level, and must outlive this.
  LevelFilter(RunColumn& column, const ValueFilter& labels);

  // Also requires what `other` does, if that is of this level or of one above. Returns whether so.
  bool Absorb(const LevelFilter& other);

  // Call it once, after the last Absorb and before any method below.
  void JudgeFragments(std::size_t fragments);

  [[nodiscard]] Verdict On(std::size_t fragment) const { return verdicts_[fragment]; }

  // Finds the rows through the run's lists, if that beats reading the planes, and returns whether
  // it did. `scanned` has each fragment's rows, or 0 for one that will be skipped.
  bool TryLists(const Source& source, std::span<const std::uint32_t> scanned);

  // Tells the columns of its dimension between which codes the passing rows are.
  void Confine(Source& source) const;

  // Clears the bits of the rows that don't pass.
  Status Apply(const Block& block, Word* mask) const;

 private:
  void FindCodes(const ValueFilter& labels);
  void FindRanges();
  [[nodiscard]] std::size_t bounds() const;
  [[nodiscard]] bool ComparesRanges() const;  // Or else it decodes the codes.
  [[nodiscard]] bool PassesOmitted() const;   // The rows that have no bits in the planes.
  [[nodiscard]] std::vector<fragment::CodeRange> Gaps() const;
  [[nodiscard]] double PlanesNs(std::size_t rows, std::span<const std::uint32_t> scanned) const;
  void Match(const Block& block, std::size_t first_word, std::size_t words, Word* mask) const;

  RunColumn& column_;
  const fragment::LevelView& level_;
  WorkVector<Word> codes_;
  std::vector<fragment::CodeRange> ranges_;  // The same codes.
  std::vector<Verdict> verdicts_;
  WorkVector<Word> listed_;  // With lists, the run's rows that pass, or else those that don't.
  bool lists_failures_ = false;
};

}  // namespace shellcube::query::scan
