// Turns the pieces of input files into facts.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "cluster/transfer/deltas.h"
#include "fragment/facts.h"
#include "load/label_book.h"
#include "load/notes.h"
#include "load/source.h"
#include "load/survey/survey.h"

namespace shellcube::load {

using cluster::WithdrawalKey;

struct ReadRules {
  std::uint32_t batch = 0;                      // The number that each fact carries.
  absl::flat_hash_set<std::int64_t> withdrawn;  // Entities that refuse the batch,
  bool skip_withdrawn = false;                  // unless their rows are to be left out.
  bool keeps_marks = false;                     // Takes NA for a label, as a sample may.
  Survey* survey = nullptr;                     // If set, it is shown every value.
  // If set, it is shown each piece's facts, from every core, with their file's position.
  std::function<void(std::size_t, const fragment::Facts&)> observer;
};

// Any thread may read it while files are being read.
struct ReadProgress {
  std::atomic<std::uint64_t> bytes = 0;
  std::atomic<std::uint64_t> rows = 0;
  std::atomic<std::uint64_t> skipped_rows = 0;
  Notes notes;
};

// Refuses a file that lacks one of the table's columns, or has another.
Status CheckColumns(const pb::TableSchema& schema, const Sources& sources);

// Gives `sink` the facts of each piece, from every core, at low priority. Holds one piece for each
// core at a time. Of several errors, returns that of the earliest piece.
Status ReadFacts(const pb::TableSchema& schema, const Sources& sources, const ReadRules& rules,
                 LabelBook& labels, ReadProgress& progress,
                 const std::function<Status(fragment::Facts)>& sink);

// About `rows` rows from across the files, with label numbers of their own.
Result<fragment::Facts> SampleFacts(const pb::TableSchema& schema, const Sources& sources,
                                    std::size_t rows);

}  // namespace shellcube::load
