#include "query/plan/bucket_bounds.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <ranges>

#include "query/aggregate/states.h"
#include "query/cuboid/building.h"
#include "query/cuboid/screen.h"
#include "query/plan/scans.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;

constexpr double kInfinity = std::numeric_limits<double>::infinity();

bool IsCount(const Aggregate& aggregate) { return KindOf(aggregate) == StateKind::kCount; }

bool CountsRows(const Aggregate& aggregate) {
  return aggregate.function() == Aggregate::COUNT && aggregate.args().empty() &&
         !aggregate.has_filter();
}

double ToDouble(std::int64_t value, const Aggregate& aggregate) {
  return !IsCount(aggregate) && aggregate.args(0).is_double() ? DecodeDouble(value)
                                                              : static_cast<double>(value);
}

// A number of rows, up to 256, that about `most` of the tally's cells reach.
std::int64_t RowsReachedBy(std::size_t most, const Tally& tally) {
  const std::size_t step = 1 + (tally.bytes.size() >> 16);
  std::array<std::size_t, Tally::kCarry> cells{};
  for (std::size_t at = 0; at < tally.bytes.size(); at += step) cells[tally.bytes[at]] += step;
  std::int64_t rows = Tally::kCarry;
  for (std::size_t reaching = 0; rows > 1 && (reaching += cells[rows - 1]) <= most;) --rows;
  return rows;
}

}  // namespace

double Suspects::NthScore(std::size_t n) {
  if (n >= listed.size()) return -kInfinity;
  std::ranges::nth_element(listed, listed.begin() + static_cast<std::ptrdiff_t>(n), std::greater(),
                           &Bucket::score);
  return listed[n].score;
}

BucketBounds::BucketBounds(const pb::Cuboid& request, double rows) {
  AskOfHaving(request, rows);
  AskOfTop(request);
}

void BucketBounds::AskOfHaving(const pb::Cuboid& request, double rows) {
  for (const pb::Having& having : request.having()) {
    const auto& ends = having.set().bounds();
    if (ends.empty() || having.set().has_null()) continue;
    for (const bool is_upper : {true, false}) {
      const auto bound =
          BoundOn(request.aggregates(static_cast<int>(having.aggregate())), is_upper);
      const std::int64_t end = is_upper ? *ends.begin() : *ends.rbegin();
      using Limits = std::numeric_limits<std::int64_t>;
      if (!bound || end == (is_upper ? Limits::min() : Limits::max())) continue;
      const Aggregate& total = bound->total;
      const double least = ToDouble(end, total) * (is_upper ? 1 : -1);
      const int bits = CountsRows(total) ? kMostBucketBits : kMostTotalledBucketBits;
      const double typical = IsCount(total) ? std::max(1.0, std::ldexp(rows, -bits) / 4)
                             : total.function() == Aggregate::SUM ? 1
                                                                  : -kInfinity;
      if (std::isfinite(least) && (!is_upper || least > typical)) {
        questions_.push_back({.bound = *bound, .least = least});
      }
    }
  }
}

void BucketBounds::AskOfTop(const pb::Cuboid& request) {
  const std::optional<Bound> bound = BoundOnTop(request);
  // Small groups are what a HAVING is there to remove.
  if (!bound || (bound->favours_small_groups && !request.having().empty())) return;
  on_top_ = bound;
  Question& question = questions_.emplace_back(*bound);
  if (!request.top().order(0).nulls_first() || IsCount(bound->total)) return;
  question.null_rows = 1;
  for (int index = 0; index < request.aggregates_size(); ++index) {
    if (Counts(request.aggregates(index))) {
      question.null_rows = std::max(question.null_rows, LeastCount(request, index));
    }
  }
}

bool BucketBounds::need_only_rows() const {
  return std::ranges::all_of(questions_, [](auto& asked) { return CountsRows(asked.bound.total); });
}

double BucketBounds::least_rows() const {
  double least = 1;
  for (const Question& question : questions_) {
    if (IsCount(question.bound.total)) least = std::max(least, question.least);
  }
  return least;
}

// One group's negative values could hide another's large sum, so once they are known to occur, each
// bound has only the values of one sign.
void BucketBounds::Ask(pb::Cuboid& census) {
  census.add_sets();
  census.add_sets();
  AddAggregate(WithFunction({}, Aggregate::BUCKET_ROWS), census, kRestSet);
  for (int at = kAllRowsAt; HasFloor(census) && at <= kFloorAt; ++at) {
    census.mutable_sets(kRestSet)->add_aggregates(census.aggregates_size());
    census.add_aggregates()->set_function(Aggregate::COUNT);
  }
  for (Question& question : questions_) {
    const auto& [total, is_upper, favours_small_groups] = question.bound;
    if (CountsRows(total)) continue;
    const bool is_sum = total.function() == Aggregate::SUM;
    Aggregate asked = total;
    if (is_sum && has_negatives_) {
      const pb::Expr is_positive = IsAtLeast(total.args(0), 0);
      AddFilter(asked, is_upper ? is_positive : Node(pb::Expr::NOT, false, {&is_positive}));
      if (!is_upper) question.negatives = AddAggregate(asked, census, kBucketsSet);
    }
    if (is_sum && !is_upper) asked = WithFunction(total, Aggregate::MIN);
    question.total = AddAggregate(asked, census, kBucketsSet);
    if (is_sum && !has_negatives_)
      AddAggregate(WithFunction(total, Aggregate::MIN), census, kRestSet);
    if (question.null_rows != 0) {
      question.inputs = AddAggregate(WithFunction(total, Aggregate::COUNT), census, kBucketsSet);
    }
  }
}

bool BucketBounds::Read(const pb::Cuboid& census, Partial& counted) {
  std::vector<States>& rest = counted.tables[kRestSet].aggregates;
  floor_ = HasFloor(census) ? rest[kFloorAt].column.values[0] : 0;
  if (std::ranges::any_of(rest | std::views::drop(1),
                          [](const States& least) { return least.column.values[0] < 0; })) {
    has_negatives_ = true;
    return false;
  }
  totals_ = std::move(counted.tables[kBucketsSet]);
  rows_ = std::move(rest[0].bags[0]);
  rows_.Separate();
  return true;
}

double BucketBounds::BestScore(const Question& question, std::size_t bucket,
                               std::int64_t rows) const {
  if (!question.total) return static_cast<double>(rows);
  const auto column = [&](std::size_t at) -> auto& { return totals_.aggregates[at].column; };
  if (question.null_rows != 0 &&
      rows - column(question.inputs).values[bucket] >= question.null_rows) {
    return kInfinity;
  }
  const Bound& bound = question.bound;
  const bool has_negative = question.negatives && column(*question.negatives)[bucket];
  const States& states = totals_.aggregates[has_negative ? *question.negatives : *question.total];
  if (states.column.nulls[bucket] != 0) {
    const bool may_be_negative = has_negatives_ && bound.total.function() == Aggregate::SUM;
    return may_be_negative && bound.is_upper ? 0 : -kInfinity;
  }
  const double total = !states.sums.empty() ? static_cast<double>(states.sums[bucket])
                       : !states.exact.empty()
                           ? states.exact[bucket].Round()
                           : ToDouble(states.column.values[bucket], bound.total);
  const double score = ScoreOf(total, bound.is_upper);
  return std::isfinite(score) ? score + (kBoundSlack * std::fabs(score)) : score;
}

Suspects BucketBounds::Find(double bar, std::size_t most, std::int64_t first_slot) const {
  Suspects found;
  // Millions of buckets are only ever counted, and most are passed over by their bytes.
  const bool is_by_rows = on_top_ && CountsRows(on_top_->total);
  const double above_floor = std::max(least_rows(), is_by_rows ? bar : 0) - floor_;
  if (above_floor <= 0) found.unlisted = floor_;
  auto least = static_cast<std::int64_t>(std::clamp<double>(above_floor, 1, Tally::kCarry));
  if (const std::int64_t cut = is_by_rows ? RowsReachedBy(most, rows_.tally) : 0; cut > least) {
    least = cut;
    found.unlisted = floor_ + cut - 1;
  }
  const auto consider = [&](std::int64_t bucket, std::int64_t rows) {
    double score = 0;
    for (const Question& question : questions_) {
      score = BestScore(question, bucket, floor_ + rows);
      if (score < question.least) return;
    }
    if (!on_top_ || !is_by_rows || score >= bar) {
      found.listed.push_back({.slot = first_slot + bucket, .score = score});
    }
  };
  for (const auto [bucket, rows] : std::views::zip(rows_.values, rows_.counts))
    consider(bucket, rows);
  const std::span<const std::uint8_t> counts = rows_.tally.bytes;
  for (std::size_t first = 0; first < counts.size(); first += Tally::kStepBytes) {
    const auto step = counts.subspan(first).first<Tally::kStepBytes>();
    if (std::ranges::fold_left(step, std::uint8_t{0}, std::ranges::max) < least) continue;
    for (std::int64_t bucket = rows_.tally.first + static_cast<std::int64_t>(first);
         const std::uint8_t rows : step) {
      if (rows >= least) consider(bucket, rows);
      ++bucket;
    }
  }
  if (is_by_rows && found.listed.size() > 2 * most) {
    found.unlisted = found.NthScore(most);
    found.listed.resize(most);
  }
  if (is_by_rows) {
    // A large group has already used up some of the floor on most nodes.
    found.typical = (static_cast<double>(floor_) / 2) +
                    (static_cast<double>(rows_.total()) / static_cast<double>(counts.size()));
  } else if (on_top_) {
    found.typical = found.NthScore(found.listed.size() / 2);
  }
  return found;
}

}  // namespace shellcube::query
