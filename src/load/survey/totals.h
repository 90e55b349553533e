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
#include "proto/evidence.pb.h"

namespace shellcube::load {

// Such as "Total" or "Subtotal: north". Most other values are passed over by their first byte.
bool IsWordForTotal(std::string_view value);

// A total of a file's or a batch's rows holds the largest value of its measure, wherever it stands.
// Thread-safety: any number of threads may call Read at once.
class Totals {
 public:
  // Requires: `schema` outlives this, as does each source that is read.
  Totals(const pb::TableSchema& schema, const ReadOptions& options)
      : schema_(schema), is_wanted_(options.may_have_totals) {}

  // Requires: the facts have each row of the piece, and the schema's measures in order.
  void Read(const Source& source, const fragment::Facts& facts, Piece& piece);

  // These three are as in Survey. A likely total is refused, and a possible one noted: a file's by
  // Report, and the batch's by Judge.
  Status Report(pb::Evidence& evidence, Notes& notes) const;
  static void Merge(pb::Evidence& whole, const pb::Evidence& part);
  static Status Judge(const pb::ColumnSchema& column, const pb::Evidence& part,
                      const pb::Evidence& whole, Notes& notes);

 private:
  [[nodiscard]] pb::Tally::Row Examine(const fragment::Facts& facts, std::size_t row,
                                       Piece& piece) const;

  const pb::TableSchema& schema_;
  const bool is_wanted_;
  std::mutex mutex_;
  std::map<std::pair<const Source*, int>, pb::Tally> tallies_;
};

}  // namespace shellcube::load
