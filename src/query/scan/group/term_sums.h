// Gives each chosen row the sum of a term for its code in each of several levels, straight from the
// columns.
//
// Small levels share a table of sums, and vectors join their codes into its index for whole words
// of rows. The levels that a run stores by entity are summed once for each entity. So a row of
// seven levels takes about four look-ups.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/work_vector.h"
#include "query/scan/selection.h"

namespace shellcube::query::scan {

inline constexpr std::size_t kMostSummedLevels = 12;

template <class Term>
class TermSums {
 public:
  struct Level {
    SliceColumn* column = nullptr;  // It has a codebook.
    std::span<const Term> terms;    // By code. They must stay until the next Bind.
  };

  // Call it for each source. Unless `are_new`, the terms are those of the last call.
  // Requires: there are at most kMostSummedLevels.
  void Bind(std::vector<Level> levels, bool are_new);
  // Sums wrap around.
  void Read(Selection& selection, Term* out);

 private:
  struct Table {
    std::vector<std::size_t> levels;  // The lowest digit first.
    WorkVector<Term> sums;            // Empty for one level, whose terms will do.
  };
  using Tables = std::vector<Table>;
  struct Part {
    const Tables* of_rows = nullptr;  // Null until the part is first read.
    const Tables* of_entities = nullptr;
    Term of_missing = 0;                  // The NULLs of the levels that it lacks.
    std::shared_ptr<Term[]> entity_sums;  // NOLINT(*-avoid-c-arrays)
    WorkVector<std::uint8_t> has_tile;    // Whether its entities have been summed.
  };

  [[nodiscard]] std::span<const Term> TermsOf(const Table& table) const;
  // `chosen` has a bit for each level.
  const Tables& TablesOf(std::uint32_t chosen);
  Part& Prepare(const Source& source, std::size_t part);
  void SumEntities(Source& source, std::size_t part, std::uint32_t tile);
  // Returns where the sums end. Requires: the strip is within one stored block, and 256 tiles.
  Term* SumRows(const Selection& selection, const Strip& strip, Term* out);

  std::vector<Level> levels_;
  std::map<std::uint32_t, Tables> tables_;
  std::vector<Part> parts_;
};

}  // namespace shellcube::query::scan
