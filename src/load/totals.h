// Finds rows that are totals of other rows: by a word, or by their arithmetic.
// See journal/misread-files.md.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "fragment/facts.h"
#include "load/notes.h"
#include "load/source.h"

namespace shellcube::load {

// Such as "Total" or "Subtotal: north". Most other values are passed over by their first byte.
bool IsWordForTotal(std::string_view value);

// A total of a file's rows holds the largest value of its measure, wherever it stands.
// Thread-safety: any number of threads may call Read at once.
class Totals {
 public:
  // Requires: `schema` outlives this, as does each source that is read.
  Totals(const pb::TableSchema& schema, const ReadOptions& options)
      : schema_(schema), is_wanted_(options.may_have_totals) {}

  // Requires: the facts have each row of the piece, and the schema's measures in order.
  void Read(const Source& source, const fragment::Facts& facts, Piece& piece);

  // Refuses a likely total, and notes a possible one. Requires: every Read has returned.
  Status Judge(Notes& notes) const;

 private:
  // Which of a row's levels are NULL.
  enum class Gap : std::uint8_t { kUsual, kAlone, kAll };  // kAlone: one that no other row lacks.

  struct Row {
    std::string place;  // Empty if the row can't be a total.
    Gap gap = Gap::kUsual;
  };
  // Of one measure in one file.
  struct Tally {
    double sum = 0;
    std::uint64_t addends = 0;  // That aren't zero.
    double top = 0;             // The value farthest from zero,
    double second = 0;          // and the next.
    Row top_row;

    // Says whether `value` is the new top.
    bool Rank(double value);
  };

  [[nodiscard]] Row Examine(const fragment::Facts& facts, std::size_t row, Piece& piece) const;

  const pb::TableSchema& schema_;
  const bool is_wanted_;
  std::mutex mutex_;
  std::map<std::pair<const Source*, int>, Tally> tallies_;
};

}  // namespace shellcube::load
