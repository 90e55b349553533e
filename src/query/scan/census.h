// Totals each candidate of a screen exactly, and all other groups by their buckets.
#pragma once

#include <cstdint>
#include <span>

#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/merge/partial.h"
#include "query/scan/accumulate/aggregator.h"
#include "query/scan/group/slots.h"

namespace shellcube::query::scan {

// Immutable, and shared by all threads. It points into itself, so it can't move.
struct CensusPlan {
  // Requires: IsCensus(census), which outlives this.
  explicit CensusPlan(const pb::Cuboid& census);
  CensusPlan(const CensusPlan&) = delete;
  CensusPlan& operator=(const CensusPlan&) = delete;

  const pb::Screen& screen;
  std::uint32_t candidates;
  std::uint32_t buckets;
  pb::Cuboid candidates_cuboid;  // It ends with a count of rows.
  pb::Cuboid rest_cuboid;  // The other two sets, without BUCKET_ROWS and what goes with a floor.
  AggregatePlan of_candidates{candidates_cuboid};
  AggregatePlan of_rest{rest_cuboid};
};

class Census {
 public:
  // The plans must outlive this.
  Census(const CensusPlan& plan, const SlotPlan& slots);

  void Bind(Source& source);
  Status Add(Selection& selection);
  void EndSlice();

  Partial Finish();
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  void ListHashes(std::span<const std::uint64_t> hashes);
  // Counts each row in its bucket, and gives those whose buckets have a candidate.
  Flagged CountAll(std::span<const std::uint64_t> hashes);
  void LeaveOutCandidates(std::span<const std::int64_t> counts);
  Status TotalBuckets(Selection& selection, std::span<const std::uint64_t> hashes,
                      const Word* of_candidates);

  const CensusPlan& plan_;
  const SlotPlan& slots_;
  RowHashes hashes_;
  Aggregator candidates_;
  Aggregator rest_;
  std::int64_t all_rows_ = 0;
  // Until Finish, a bucket's byte has twice its rows, the candidates' too, and is odd if it has
  // one.
  ValueBag rows_;
  WorkVector<std::int64_t> carried_;  // A bucket for each time that its byte wrapped round.
};

}  // namespace shellcube::query::scan
