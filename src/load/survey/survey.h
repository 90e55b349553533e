// What only all the rows of a batch can show. Each part gathers evidence and one process judges it,
// so that no verdict depends on how rows are cut into pieces, files or parts.
#pragma once

#include <span>
#include <vector>

#include "load/survey/formats.h"
#include "load/survey/sentinels.h"
#include "load/survey/totals.h"

namespace shellcube::load {

// Each member reports what it has read, merges the reports of parts, and judges one part's report
// by the merged whole.
struct Survey {
  Survey(const pb::TableSchema& schema, const ReadOptions& options)
      : sentinels(schema, options), totals(schema, options) {}

  // Refuses only what no other file could excuse. Requires: every Read has returned.
  Result<pb::Evidence> Report(Notes& notes);

  Formats formats;
  Sentinels sentinels;
  Totals totals;
};

// A verdict on each of a batch's parts. Notes are added only if all pass.
std::vector<Status> JudgeParts(const pb::TableSchema& schema, std::span<const pb::Evidence> parts,
                               Notes& notes);

// For a batch of one part.
inline Status Judge(const pb::TableSchema& schema, const pb::Evidence& evidence, Notes& notes) {
  return JudgeParts(schema, {&evidence, 1}, notes).front();
}

}  // namespace shellcube::load
