// Aggregates over some of the facts, which merge exactly in any order.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/column.h"
#include "base/error.h"
#include "base/exact_sum.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/aggregate/value_bag.h"

namespace shellcube::query {

// One aggregate's state for each group. `column.nulls` marks the groups that had no input.
struct States {
  Column column;               // Holds counts, MIN and MAX. Sums leave its values 0.
  WorkVector<Int128> sums;     // SUM of integers.
  WorkVector<ExactSum> exact;  // SUM of doubles, and SUM_OF_PRODUCTS.
  WorkVector<ValueBag> bags;   // VALUES. Its groups are never NULL.
};

// Groups are distinct and in any order. A set with no keys may have no row. In a census,
// each row is a slot.
struct GroupTable {
  std::size_t rows = 0;
  std::vector<Column> keys;        // In the order of GroupingSet.keys.
  std::vector<States> aggregates;  // In the order of GroupingSet.aggregates.
};

// Some of the rows that an exchange sends to one of its slices: see query/relation/bundles.h.
struct Bundle {
  [[nodiscard]] std::size_t memory_bytes() const { return sizeof(Bundle) + bytes.size(); }

  std::uint32_t slice = 0;
  std::uint32_t rows = 0;
  std::string bytes;
};

// One table for each grouping set of a lowered cuboid, or one of ungrouped rows.
struct Partial {
  std::vector<GroupTable> tables;
  std::vector<Bundle> bundles;  // In place of those rows, if they are to be exchanged.
};

// Whether Merge drops the groups of each part that can't be in the answer. Then it pays to scan
// each slice into a part of its own.
bool DropsGroups(const pb::Cuboid& cuboid);

// Requires: the parts answer `cuboid` for disjoint sets of slices. Small ones start no thread.
Partial Merge(const pb::Cuboid& cuboid, std::vector<Partial> parts, std::size_t threads = 1);
// The same for what Encode gave. Unless the groups are very many, it decodes one part at a time.
Result<Partial> MergeEncoded(const pb::Cuboid& cuboid, std::span<const Bytes> parts,
                             std::size_t threads = 1);

std::string Encode(const Partial& partial);
Result<Partial> DecodePartial(const pb::Cuboid& cuboid, std::string_view bytes);

}  // namespace shellcube::query
