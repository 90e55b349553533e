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

}  // namespace

CensusPlan::CensusPlan(const pb::Cuboid& census)
    : screen(census.screen()),
      candidates(screen.candidates_size()),
      buckets(1U << screen.bucket_bits()),
      candidates_cuboid(SetsOf(census, kCandidatesSet, kCandidatesSet)),
      rest_cuboid(SetsOf(census, kBucketsSet, kRestSet)) {}

Census::Census(const CensusPlan& plan)
    : plan_(plan), candidates_(plan.of_candidates), rest_(plan.of_rest) {
  if (!plan.screen.has_repeats()) rows_.tally.Cover(0, plan.buckets - 1);
}

void Census::Bind(Source& source) {
  candidates_.Bind(source);
  rest_.Bind(source);
}

Status Census::ListHashes(Selection& selection, SlotReader& reader) {
  const pb::Screen::Repeats& repeats = plan_.screen.repeats();
  auto* const listed = Take<std::int64_t>(selection.size());
  std::int64_t* end = listed;
  const auto list = [&end, first = repeats.first(), stretches = repeats.end() - repeats.first(),
                     candidates = plan_.candidates, dropped_bits = plan_.screen.dropped_bits()](
                        std::span<const std::uint64_t> hashes, const std::uint32_t* slot) {
    std::int64_t* at = end;
    for (const std::uint64_t hash : hashes) {
      *at = static_cast<std::int64_t>(hash >> dropped_bits);
      const auto stretch = static_cast<std::uint32_t>(hash >> (64 - kStretchBits));
      at += (*slot++ >= candidates ? 1 : 0) & (stretch - first < stretches ? 1 : 0);
    }
    end = at;
  };
  SC_TRY(reader.Read(selection, list));
  rows_.loose.insert(rows_.loose.end(), listed, end);
  return {};
}

Status Census::Add(Selection& selection, SlotReader& reader) {
  if (plan_.screen.has_repeats()) return ListHashes(selection, reader);
  const std::uint32_t* slots = SC_TRY(reader.Read(selection));
  const std::size_t rows = selection.size();
  const Groups all{.ids = slots, .rows = rows, .count = plan_.candidates};
  Word* marks = Take<Word>(fragment::WordsFor(rows));
  if (!plan_.of_candidates.subsets.empty()) {
    MarkNumbers(slots, rows, 0, plan_.candidates, marks);
    Selection chosen(selection.block(), selection.MaskWhere(marks));
    if (chosen.size() != 0)
      SC_TRY(candidates_.Add(chosen, std::array{all.Where(marks, chosen.size())}));
  }

  const std::uint32_t first = plan_.candidates;
  MarkNumbers(slots, rows, first, plan_.buckets, marks);
  auto* buckets = Take<std::uint32_t>(rows);
  const std::size_t others = fragment::Keep(slots, rows, marks, false, buckets);
  for (std::uint32_t& slot : std::span(buckets, others)) slot -= first;
  std::uint8_t* counts = rows_.tally.bytes.data();
#pragma GCC unroll 4
  for (const std::uint32_t bucket : std::span(buckets, others)) {
    if (++counts[bucket] == 0) [[unlikely]] {
      carried_.push_back(bucket);
    }
  }
  if (others == 0 || plan_.of_rest.subsets.empty()) return {};
  Selection rest(selection.block(), selection.MaskWhere(marks));
  return rest_.Add(rest, std::array{Groups{.ids = buckets, .rows = others, .count = plan_.buckets},
                                    Groups{.rows = others, .count = 1}});
}

void Census::EndSlice() {
  candidates_.EndSlice();
  rest_.EndSlice();
}

Partial Census::Finish() {
  const auto table_of = [](const Aggregator& totals, const AggregatePlan& plan, std::size_t slots) {
    const std::size_t rows = plan.sets[0].empty() ? 0 : slots;
    return GroupTable{.rows = rows, .aggregates = totals.Finish(0, rows)};
  };
  Partial partial;
  partial.tables.push_back(table_of(candidates_, plan_.of_candidates, plan_.candidates));
  partial.tables.push_back(table_of(rest_, plan_.of_rest, plan_.buckets));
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
