// Groups are hashed into buckets, whose totals bound theirs. Only the rows of the likeliest buckets
// are then grouped, and the answer stands if its last group beats every bucket that was left out.
#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <ranges>

#include "query/aggregate/states.h"
#include "query/cuboid/building.h"
#include "query/merge/top.h"
#include "query/plan/narrowing.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// A top's groups must be a small share of the buckets.
constexpr std::uint64_t kMaxLimit = 1000;

// A bound that each bucket is asked for.
struct Question {
  Bound bound;
  double least = -kInfinity;  // The score that a group needs, to pass a HAVING.
  // A group is NULL, and comes first, if it has this many rows and no input. 0 means never.
  std::int64_t null_rows = 0;
};

bool IsCount(const Aggregate& aggregate) { return KindOf(aggregate) == StateKind::kCount; }

double ToDouble(std::int64_t value, const Aggregate& aggregate) {
  return !IsCount(aggregate) && aggregate.args(0).is_double() ? DecodeDouble(value)
                                                              : static_cast<double>(value);
}

// Only those that are likely to rule out most buckets.
std::vector<Question> QuestionsOfHaving(const pb::Cuboid& request, double rows_in_a_bucket) {
  std::vector<Question> questions;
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
      const double typical = IsCount(total)                       ? rows_in_a_bucket / 4
                             : total.function() == Aggregate::SUM ? 1
                                                                  : -kInfinity;
      if (std::isfinite(least) && (!is_upper || least > typical)) {
        questions.push_back({.bound = *bound, .least = least});
      }
    }
  }
  return questions;
}

std::optional<Question> QuestionOfTop(const pb::Cuboid& request) {
  const std::optional<Bound> bound = BoundOnTop(request);
  if (!bound || request.top().limit() > kMaxLimit) return std::nullopt;
  // Small groups are what a HAVING is there to remove.
  if (bound->favours_small_groups && !request.having().empty()) return std::nullopt;
  Question question{.bound = *bound};
  if (!request.top().order(0).nulls_first() || IsCount(bound->total)) return question;
  question.null_rows = 1;
  for (int index = 0; index < request.aggregates_size(); ++index) {
    if (Counts(request.aggregates(index))) {
      question.null_rows = std::max(question.null_rows, LeastCount(request, index));
    }
  }
  return question;
}

// Where a question's totals are among a scan's aggregates.
struct Places {
  std::size_t total = 0;
  std::optional<std::size_t> negatives;  // Their sum, for a lower bound on a sum.
  std::size_t inputs = 0;                // These two are for `null_rows`.
  std::size_t rows = 0;
};

// One group's negative values could hide another's large sum, so once they are known to occur, each
// bound has only the values of one sign.
Places Ask(const Question& question, bool has_negatives, pb::Cuboid& cuboid) {
  const auto& [total, is_upper, favours_small_groups] = question.bound;
  Places places;
  Aggregate asked = total;
  if (total.function() == Aggregate::SUM && has_negatives) {
    const pb::Expr is_positive = IsAtLeast(total.args(0), 0);
    AddFilter(asked, is_upper ? is_positive : Node(pb::Expr::NOT, false, {&is_positive}));
    if (!is_upper) places.negatives = AddAggregate(asked, cuboid);
  }
  if (total.function() == Aggregate::SUM && !is_upper) asked = WithFunction(total, Aggregate::MIN);
  places.total = AddAggregate(asked, cuboid);
  if (total.function() == Aggregate::SUM && !has_negatives) {
    if (cuboid.sets_size() == 1) cuboid.add_sets();
    AddAggregate(WithFunction(total, Aggregate::MIN), cuboid, 1);
  }
  if (question.null_rows != 0) {
    places.inputs = AddAggregate(WithFunction(total, Aggregate::COUNT), cuboid);
    places.rows = AddAggregate(WithFunction({}, Aggregate::COUNT), cuboid);
  }
  return places;
}

// No group in the bucket scores more.
double BestScore(const Question& question, const Places& places, bool has_negatives,
                 const GroupTable& table, std::size_t row) {
  const auto column = [&](std::size_t at) -> auto& { return table.aggregates[at].column; };
  if (question.null_rows != 0 &&
      column(places.rows).values[row] - column(places.inputs).values[row] >= question.null_rows) {
    return kInfinity;
  }
  const Bound& bound = question.bound;
  const States& states =
      table.aggregates[places.negatives && column(*places.negatives)[row] ? *places.negatives
                                                                          : places.total];
  if (states.column.nulls[row] != 0) {
    const bool may_be_negative = has_negatives && bound.total.function() == Aggregate::SUM;
    return may_be_negative && bound.is_upper ? 0 : -kInfinity;
  }
  const double total = !states.sums.empty()    ? static_cast<double>(states.sums[row])
                       : !states.exact.empty() ? states.exact[row].Round()
                                               : ToDouble(states.column.values[row], bound.total);
  const double score = ScoreOf(total, bound.is_upper);
  return std::isfinite(score) ? score + (kBoundSlack * std::fabs(score)) : score;
}

struct Bucket {
  std::int64_t number = 0;
  double score = 0;  // For the last question.
};

// Those that could pass the HAVING, with the highest scores first.
Result<std::vector<Bucket>> ScanBuckets(const Lowered& lowered, const pb::Expr& bucket,
                                        std::span<const Question> questions, const ScanAll& scan,
                                        bool has_negatives = false) {
  pb::Cuboid cuboid = SameRows(lowered, &bucket);
  std::vector<Places> places;
  for (const Question& question : questions) places.push_back(Ask(question, has_negatives, cuboid));
  const Partial partial = SC_TRY(scan(cuboid));
  if (cuboid.sets_size() > 1 && partial.tables[1].rows > 0 &&
      std::ranges::any_of(partial.tables[1].aggregates,
                          [](const States& least) { return least.column.values[0] < 0; })) {
    return ScanBuckets(lowered, bucket, questions, scan, true);
  }

  const GroupTable& table = partial.tables[0];
  std::vector<Bucket> buckets;
  for (std::size_t row = 0; row < table.rows; ++row) {
    bool passes = true;
    double score = 0;
    for (const auto& [question, at] : std::views::zip(questions, places)) {
      score = BestScore(question, at, has_negatives, table, row);
      passes = passes && score >= question.least;
    }
    if (passes) buckets.push_back({.number = table.keys[0].values[row], .score = score});
  }
  return buckets;
}

// The score of bucket number n, counting from 0 at the highest.
double NthScore(std::vector<Bucket>& buckets, std::size_t n) {
  if (n >= buckets.size()) return -kInfinity;
  std::ranges::nth_element(buckets, buckets.begin() + static_cast<std::ptrdiff_t>(n),
                           std::greater(), &Bucket::score);
  return buckets[n].score;
}

// A guess at the least that a group in the answer scores, on the low side.
double GuessBar(std::vector<Bucket>& buckets, std::size_t limit, const Bound& bound) {
  constexpr std::size_t kSpareBuckets = 4;
  // Most extreme values are in large groups, which dilute them.
  constexpr std::size_t kSpareForSmallGroups = 16;
  constexpr double kCaution = 0.7;
  if (bound.favours_small_groups) return NthScore(buckets, kSpareForSmallGroups * limit);
  const double bar = NthScore(buckets, kSpareBuckets * limit);
  const Aggregate::Function function = bound.total.function();
  if (bar == -kInfinity || function == Aggregate::MIN || function == Aggregate::MAX) return bar;
  // The fullest buckets have what a typical one has, and a group of the answer besides.
  return std::min(bar,
                  kCaution * (NthScore(buckets, limit) - NthScore(buckets, buckets.size() / 2)));
}

pb::Expr BucketOf(const Lowered& lowered, std::int64_t buckets) {
  pb::Expr bucket = Node(pb::Expr::BUCKET, false);
  bucket.set_value(buckets);
  for (const std::uint32_t key : lowered.request.sets(0).keys()) {
    *bucket.add_args() = lowered.cuboid.keys(static_cast<int>(lowered.key_of[key]));
  }
  return bucket;
}

}  // namespace

Result<std::optional<Answer>> SolveByBuckets(const Lowered& lowered, const pb::Layout& layout,
                                             std::int64_t buckets, const ScanAll& scan) {
  const pb::Cuboid& request = lowered.request;
  std::vector<Question> questions = QuestionsOfHaving(
      request, static_cast<double>(layout.planned_rows()) / static_cast<double>(buckets));
  const std::optional<Question> top = QuestionOfTop(request);
  if (top) questions.push_back(*top);
  if (questions.empty()) return std::nullopt;
  const pb::Expr bucket = BucketOf(lowered, buckets);
  std::vector<Bucket> passing = SC_TRY(ScanBuckets(lowered, bucket, questions, scan));

  double bar = top ? GuessBar(passing, request.top().limit(), top->bound) : -kInfinity;
  while (true) {
    std::vector<std::int64_t> wanted;
    double best_left_out = -kInfinity;
    for (const auto& [number, score] : passing) {
      if (score < bar) {
        best_left_out = std::max(best_left_out, score);
      } else {
        wanted.push_back(number);
      }
    }
    const std::size_t count = wanted.size();
    if (std::cmp_greater(count, buckets / 2)) return std::nullopt;
    Lowered narrowed = lowered;
    AddFilter(narrowed.cuboid, IsAmong(bucket, std::move(wanted)));
    Answer answer = SC_TRY(SolveAll(narrowed, layout, scan));
    if (count == passing.size()) return answer;
    const double reached = BarOf(request, answer.tables[0]);
    if (reached > best_left_out) return answer;
    // The answer is known to reach that bar, but a few more buckets may raise it a long way.
    constexpr std::size_t kGrowth = 4;
    bar = reached >= NthScore(passing, kGrowth * kGrowth * count)
              ? reached
              : NthScore(passing, kGrowth * count);
  }
}

}  // namespace shellcube::query
