// Finds the rows that a build is to leave out.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "fragment/facts.h"
#include "fragment/run.h"
#include "proto/state.pb.h"

namespace shellcube::node {

class DroppedRows {
 public:
  explicit DroppedRows(const pb::RowDrop& drop)
      : entities_(drop.entities().begin(), drop.entities().end()),
        batches_(drop.batches().begin(), drop.batches().end()) {}

  // Both require facts that follow their schema.
  [[nodiscard]] std::vector<std::uint32_t> Dropped(const fragment::Facts& facts) const {
    return Rows(facts, true);
  }
  [[nodiscard]] std::vector<std::uint32_t> Kept(const fragment::Facts& facts) const {
    return Rows(facts, false);
  }

  // Fails unless the run has none. It reads only the run's ids, or its column of batches.
  [[nodiscard]] Status CheckNoneIn(const fragment::Run& run) const {
    const pb::RunDirectory& directory = run.directory();
    if (!entities_.empty()) SC_TRY(CheckNone(entities_, SC_TRY(run.Unpack(directory.entities()))));
    if (batches_.empty()) return {};
    const auto batch = std::ranges::find(directory.measures(), std::to_underlying(kBatchColumn),
                                         &pb::RunMeasure::column);
    if (batch == directory.measures().end()) return Fail(code::kCorrupt, "a run has no batches");
    return CheckNone(batches_, SC_TRY(run.Unpack(batch->values())));
  }

 private:
  static Status CheckNone(const absl::flat_hash_set<std::int64_t>& dropped, const Column& column) {
    const auto is_dropped = [&](std::int64_t value) { return dropped.contains(value); };
    if (std::ranges::none_of(column.values, is_dropped)) return {};
    return Fail(code::kConflict, "the run has rows to drop");
  }

  [[nodiscard]] std::vector<std::uint32_t> Rows(const fragment::Facts& facts, bool dropped) const {
    const Column& batch = facts.measures.back().column;
    std::vector<std::uint32_t> rows;
    for (std::uint32_t row = 0; row < facts.rows; ++row) {
      const bool withdrawn = !facts.entities.empty() && entities_.contains(facts.entities[row]);
      if ((withdrawn || batches_.contains(batch.values[row])) == dropped) rows.push_back(row);
    }
    return rows;
  }

  absl::flat_hash_set<std::int64_t> entities_;
  absl::flat_hash_set<std::int64_t> batches_;
};

}  // namespace shellcube::node
