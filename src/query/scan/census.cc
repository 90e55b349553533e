#include "query/scan/census.h"

#include <algorithm>
#include <array>
#include <functional>
#include <ranges>

#include "fragment/fetch_queue.h"
#include "query/cuboid/screen.h"

namespace shellcube::query::scan {
namespace {

constexpr std::uint8_t kRow = 2;
constexpr std::int64_t kCarriedRows = Tally::kCarry / kRow;
// The processor overlaps its misses in so few by itself.
constexpr std::size_t kMostCachedBuckets = 1 << 18;

pb::Cuboid SetsOf(const pb::Cuboid& census, int first, int last) {
  pb::Cuboid cuboid;
  *cuboid.mutable_aggregates() = census.aggregates();
  for (int set = first; set <= last; ++set) {
    const auto& all = census.sets(set).aggregates();
    const int own = set != kRestSet ? 0 : HasFloor(census) ? all.size() : 1;
    cuboid.add_sets()->mutable_aggregates()->Add(all.begin() + own, all.end());
  }
  return cuboid;
}

pb::Cuboid CountingRows(pb::Cuboid cuboid) {
  cuboid.mutable_sets(0)->add_aggregates(cuboid.aggregates_size());
  cuboid.add_aggregates()->set_function(pb::Aggregate::COUNT);
  return cuboid;
}

}  // namespace

CensusPlan::CensusPlan(const pb::Cuboid& census)
    : screen(census.screen()),
      candidates(screen.candidates_size()),
      buckets(1U << screen.bucket_bits()),
      candidates_cuboid(CountingRows(SetsOf(census, kCandidatesSet, kCandidatesSet))),
      rest_cuboid(SetsOf(census, kBucketsSet, kRestSet)) {}

Census::Census(const CensusPlan& plan, const SlotPlan& slots)
    : plan_(plan),
      slots_(slots),
      hashes_(plan.screen),
      candidates_(plan.of_candidates),
      rest_(plan.of_rest) {
  if (plan.screen.has_repeats()) return;
  rows_.tally.Cover(0, plan.buckets - 1);
  const std::uint32_t shift = 64 - plan.screen.bucket_bits();
  for (const std::uint64_t hash : slots.candidates()) rows_.tally.bytes[hash >> shift] = 1;
}

void Census::Bind(Source& source) {
  hashes_.Bind(source);
  candidates_.Bind(source);
  rest_.Bind(source);
}

void Census::ListHashes(std::span<const std::uint64_t> hashes) {
  const Word* of_candidates = slots_.Mark(hashes);
  const std::uint32_t first = plan_.screen.repeats().first();
  const std::uint32_t stretches = plan_.screen.repeats().end() - first;
  const std::uint32_t dropped_bits = plan_.screen.dropped_bits();
  auto* const listed = Take<std::int64_t>(hashes.size());
  std::int64_t* end = listed;
  for (std::size_t row = 0; row < hashes.size(); ++row) {
    const std::uint64_t hash = hashes[row];
    *end = static_cast<std::int64_t>(hash >> dropped_bits);
    const auto stretch = static_cast<std::uint32_t>(hash >> (64 - kStretchBits));
    end += (fragment::TestBit(of_candidates, row) ? 0 : 1) & (stretch - first < stretches ? 1 : 0);
  }
  rows_.loose.insert(rows_.loose.end(), listed, end);
}

Flagged Census::CountAll(std::span<const std::uint64_t> hashes) {
  const std::size_t rows = hashes.size();
  auto* flags = Take<std::uint8_t>(rows);
  auto* const carried = Take<std::uint32_t>(rows);
  std::uint32_t* end = carried;
  std::uint8_t* cells = rows_.tally.bytes.data();
  const std::uint32_t shift = 64 - plan_.screen.bucket_bits();
  const std::uint64_t* in = hashes.data();
  const auto count = [=, &end](std::size_t row) {
    const std::size_t bucket = in[row] >> shift;
    std::uint8_t cell = 0;
    if (__builtin_add_overflow(cells[bucket], kRow, &cell)) [[unlikely]] {
      *end++ = bucket;
    }
    cells[bucket] = cell;
    flags[row] = cell % kRow;
  };
  if (plan_.buckets <= kMostCachedBuckets) {
    fragment::WhileFetching(rows, count);
  } else {
    fragment::WhileFetching(rows, [=](std::size_t row) {
      __builtin_prefetch(cells + (in[row + kRowsAhead] >> shift), 1);
      count(row);
    });
  }
  carried_.insert(carried_.end(), carried, end);
  return Flagged::Of(flags, hashes);
}

void Census::LeaveOutCandidates(std::span<const std::int64_t> counts) {
  const std::uint32_t shift = 64 - plan_.screen.bucket_bits();
  for (const auto [hash, count] : std::views::zip(slots_.candidates(), counts)) {
    const auto bucket = static_cast<std::int64_t>(hash >> shift);
    std::uint8_t& cell = rows_.tally.bytes[bucket];
    const std::int64_t borrowed = (count - cell + kCarriedRows - 1) / kCarriedRows * kCarriedRows;
    cell += borrowed - count;
    if (borrowed == 0) continue;
    rows_.counts[std::ranges::lower_bound(rows_.values, bucket) - rows_.values.begin()] -= borrowed;
  }
  rows_.TakeFromEach(0);
}

Status Census::Add(Selection& selection) {
  const std::span<const std::uint64_t> hashes = SC_TRY(hashes_.Read(selection));
  all_rows_ += std::ssize(hashes);
  if (plan_.screen.has_repeats()) {
    ListHashes(hashes);
    return {};
  }
  const Flagged near = CountAll(hashes);
  const std::uint32_t* slots = slots_.SlotsOf(near.hashes);
  const Groups all{.ids = slots, .rows = near.rows.size(), .count = plan_.candidates};
  Word* found = Take<Word>(fragment::WordsFor(hashes.size()));
  MarkNumbers(slots, all.rows, 0, plan_.candidates, found);
  Word* of_candidates = Take<Word>(fragment::WordsFor(hashes.size()));
  fragment::Deposit(found, 0, near.bits, fragment::WordsFor(hashes.size()), of_candidates);
  Selection chosen(selection.block(), selection.MaskWhere(of_candidates));
  if (chosen.size() != 0) {
    SC_TRY(candidates_.Add(chosen, std::array{all.Where(found, chosen.size())}));
  }
  return plan_.of_rest.subsets.empty() ? Status() : TotalBuckets(selection, hashes, of_candidates);
}

Status Census::TotalBuckets(Selection& selection, std::span<const std::uint64_t> hashes,
                            const Word* of_candidates) {
  Word* others = Take<Word>(fragment::WordsFor(hashes.size()));
  std::transform(of_candidates, of_candidates + fragment::WordsFor(hashes.size()), others,
                 std::bit_not());
  Selection rest(selection.block(), selection.MaskWhere(others));
  if (rest.size() == 0) return {};
  auto* buckets = Take<std::uint32_t>(hashes.size());
  std::ranges::transform(hashes, buckets, [shift = 64 - plan_.screen.bucket_bits()](auto hash) {
    return hash >> shift;
  });
  const Groups all{.ids = buckets, .rows = hashes.size(), .count = plan_.buckets};
  return rest_.Add(
      rest, std::array{all.Where(others, rest.size()), Groups{.rows = rest.size(), .count = 1}});
}

void Census::EndSlice() {
  candidates_.EndSlice();
  rest_.EndSlice();
}

Partial Census::Finish() {
  std::vector<States> of_candidates = candidates_.Finish(0, plan_.candidates);
  if (!plan_.screen.has_repeats()) {
    for (std::uint8_t& cell : rows_.tally.bytes) cell /= kRow;
    rows_.AddEach(std::move(carried_), kCarriedRows);
    LeaveOutCandidates(of_candidates.back().column.values);
  }
  of_candidates.pop_back();
  const auto table_of = [](std::vector<States> totals, std::size_t slots) {
    return GroupTable{.rows = totals.empty() ? 0 : slots, .aggregates = std::move(totals)};
  };
  Partial partial;
  partial.tables.push_back(table_of(std::move(of_candidates), plan_.candidates));
  partial.tables.push_back(table_of(rest_.Finish(0, plan_.buckets), plan_.buckets));
  GroupTable& rest =
      partial.tables.emplace_back(GroupTable{.rows = 1, .aggregates = rest_.Finish(1, 1)});
  States& tally = *rest.aggregates.emplace(rest.aggregates.begin());
  tally.column.push_back(0);
  tally.bags.push_back(std::move(rows_));
  if (plan_.screen.rows_for_a_floor() != 0) {
    rest.aggregates.resize(kFloorAt + 1);
    rest.aggregates[kAllRowsAt].column.push_back(all_rows_);
    rest.aggregates[kFloorAt].column.push_back(0);
  }
  return partial;
}

std::size_t Census::memory_bytes() const {
  return candidates_.memory_bytes() + rest_.memory_bytes() + rows_.memory_bytes() +
         (8 * carried_.size());
}

}  // namespace shellcube::query::scan
