// Finds the largest groups of a sample: see pb::Sample::most_groups. Its counts are only a guide,
// so it tells groups apart by their hashes, and gives none a number until it has a second row.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/merge/partial.h"
#include "query/scan/group/key_table.h"
#include "query/scan/group/row_hashes.h"

namespace shellcube::query::scan {

class GroupSample {
 public:
  // `cuboid` has passed Validate, and must outlive this.
  explicit GroupSample(const pb::Cuboid& cuboid);

  void Bind(Source& source);
  Status Add(Selection& selection);

  [[nodiscard]] Partial Finish() const;
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  // Notes the keys of the chosen rows that have a flag.
  Status Name(Selection& selection, const std::uint8_t* flags);
  // For each chosen row, a number whose lowest bit is its half.
  const std::uint32_t* ReadHalves(Selection& selection) const;

  const pb::Cuboid& cuboid_;
  RowHashes hashes_;
  bool has_entity_ = false;
  std::int64_t rows_ = 0;
  // By a hash's top bits, 0 or else a trace of the first row: some more of its hash, and its half.
  WorkVector<std::uint8_t> traces_;
  KeyTable table_;                                  // Of the rows that found a trace.
  WorkVector<std::array<std::int64_t, 2>> counts_;  // By group and half.
  WorkVector<std::uint32_t> named_;                 // The groups that have two rows.
  std::vector<Column> keys_;                        // Of those.
};

}  // namespace shellcube::query::scan
