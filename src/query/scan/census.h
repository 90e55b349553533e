// Totals each candidate of a screen exactly, and all other groups by their buckets.
#pragma once

#include <cstdint>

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
  pb::Cuboid candidates_cuboid;
  pb::Cuboid rest_cuboid;  // The other two sets, without BUCKET_ROWS.
  AggregatePlan of_candidates{candidates_cuboid};
  AggregatePlan of_rest{rest_cuboid};
};

class Census {
 public:
  // `plan` must outlive this.
  explicit Census(const CensusPlan& plan);

  void Bind(Source& source);
  Status Add(Selection& selection, SlotReader& reader);
  void EndSlice();

  Partial Finish();
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  Status ListHashes(Selection& selection, SlotReader& reader);

  const CensusPlan& plan_;
  Aggregator candidates_;
  Aggregator rest_;
  ValueBag rows_;
  WorkVector<std::int64_t> carried_;  // A bucket for each time that its byte wrapped round.
};

}  // namespace shellcube::query::scan
