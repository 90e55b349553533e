#include "query/scan/census.h"

#include <algorithm>
#include <array>

#include "query/cuboid/screen.h"

namespace shellcube::query::scan {
namespace {

pb::Cuboid SetsOf(const pb::Cuboid& census, int first, int last) {
  pb::Cuboid cuboid;
  *cuboid.mutable_aggregates() = census.aggregates();
  for (int set = first; set <= last; ++set) {
    const auto& all = census.sets(set).aggregates();
    cuboid.add_sets()->mutable_aggregates()->Add(all.begin() + (set == kRestSet ? 1 : 0),
                                                 all.end());
  }
  return cuboid;
}

// The chosen rows whose bit is set.
const Word* MaskWhere(const Selection& selection, const Word* bits) {
  const std::size_t words = selection.block().words;
  Word* mask = Take<Word>(words);
  fragment::Deposit(bits, 0, selection.mask(), words, mask);
  return mask;
}

}  // namespace

CensusPlan::CensusPlan(const pb::Cuboid& census)
    : candidates(census.screen().candidates_size()),
      buckets(1U << census.screen().bucket_bits()),
      candidates_cuboid(SetsOf(census, kCandidatesSet, kCandidatesSet)),
      rest_cuboid(SetsOf(census, kBucketsSet, kRestSet)) {}

Census::Census(const CensusPlan& plan)
    : plan_(plan), candidates_(plan.of_candidates), rest_(plan.of_rest) {
  rows_.tally.Cover(0, plan.buckets - 1);
}

void Census::Bind(Source& source) {
  candidates_.Bind(source);
  rest_.Bind(source);
}

Status Census::Add(Selection& selection, const std::uint32_t* slots) {
  const Block& block = selection.block();
  const std::size_t rows = selection.size();
  Word* is_candidate = Take<Word>(fragment::WordsFor(rows));
  MarkBelow(slots, rows, plan_.candidates, is_candidate);
  Selection chosen(block, MaskWhere(selection, is_candidate));
  const Groups all{.ids = slots, .rows = rows, .count = plan_.candidates};
  if (chosen.size() != 0) {
    SC_TRY(candidates_.Add(chosen, std::array{all.Where(is_candidate, chosen.size())}));
  }

  auto* buckets = Take<std::uint32_t>(rows);
  const std::size_t others = fragment::Keep(slots, rows, is_candidate, true, buckets);
  std::uint8_t* counts = rows_.tally.bytes.data();
  const std::uint32_t first = plan_.candidates;
#pragma GCC unroll 4
  for (std::size_t row = 0; row < others; ++row) {
    const std::uint32_t bucket = buckets[row] - first;
    if (++counts[bucket] == 0) [[unlikely]] {
      carried_.push_back(bucket);
    }
  }
  if (others == 0 || plan_.of_rest.subsets.empty()) return {};

  for (std::uint32_t& slot : std::span(buckets, others)) slot -= first;
  Word* mask = Take<Word>(block.words);
  fragment::Intersect(selection.mask(), chosen.mask(), true, block.words, mask);
  Selection rest(block, mask);
  return rest_.Add(rest, std::array{Groups{.ids = buckets, .rows = others, .count = plan_.buckets},
                                    Groups{.rows = others, .count = 1, .follow_segments = true}});
}

void Census::EndSlice(std::size_t entities) {
  candidates_.EndSlice(entities);
  rest_.EndSlice(entities);
}

Partial Census::Finish() {
  const std::size_t totalled = plan_.of_rest.sets[0].empty() ? 0 : plan_.buckets;
  Partial partial;
  partial.tables.push_back(
      {.rows = plan_.candidates, .aggregates = candidates_.Finish(0, plan_.candidates)});
  partial.tables.push_back({.rows = totalled, .aggregates = rest_.Finish(0, totalled)});
  GroupTable& rest =
      partial.tables.emplace_back(GroupTable{.rows = 1, .aggregates = rest_.Finish(1, 1)});
  rows_.AddEach(std::move(carried_), Tally::kCarry);
  States& tally = *rest.aggregates.emplace(rest.aggregates.begin());
  tally.column.push_back(0);
  tally.bags.push_back(std::move(rows_));
  return partial;
}

std::size_t Census::memory_bytes() const {
  return candidates_.memory_bytes() + rest_.memory_bytes() + rows_.memory_bytes() +
         (8 * carried_.size());
}

}  // namespace shellcube::query::scan
