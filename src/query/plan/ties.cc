#include "query/plan/ties.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <map>

#include "query/cuboid/building.h"
#include "query/merge/top.h"

namespace shellcube::query {
namespace {

using pb::Expr;
using Limits = std::numeric_limits<std::int64_t>;
using Order = pb::TopN::Order;

constexpr double kSpareGroups = 10;  // For the luck of a small limit.
// A try that finds too few costs a scan, and one that takes too many groups needless rows.
constexpr double kLeastGrowth = 4;
constexpr double kMostGrowth = 16;
// A few slices of a large table show well enough how a key's values are spread.
constexpr std::uint64_t kFewestSampledRows = 2'000'000;
constexpr int kSampleHalvings = 3;
// Grouping a row costs as much as counting so many by one more key.
constexpr double kCountedForAGroupedRow = 1000;
constexpr int kMostKeys = 8;  // Each makes the condition two levels deeper.

// A look-up is undone, since a scan tests a level far more quickly than anything made from one.
Expr IsBetween(const Expr& key, std::int64_t low, std::int64_t high) {
  if (key.is_double() && low == 0) low = EncodeDouble(-0.0);
  if (key.op() != Expr::LOOKUP) return IsWithin(key, low, high);
  const pb::ValueMap& map = key.map();
  const auto fits = [&](Value value) { return value && *value >= low && *value <= high; };
  WorkVector<std::int64_t> inputs;
  for (int i = 0; i < map.to_size(); ++i) {
    if (fits(map.to(i)) && !std::ranges::binary_search(map.null_at(), static_cast<unsigned>(i))) {
      inputs.push_back(map.from().empty() ? i : map.from(i));
    }
  }
  Expr test = IsAmong(key.args(0), std::move(inputs));
  test.mutable_set()->set_has_null(fits(LookUp(map, Value())));
  return test;
}

Expr Not(const Expr& condition) { return Node(Expr::NOT, false, {&condition}); }
Expr Join(Expr::Op op, const Expr& a, const Expr& b) { return Node(op, false, {&a, &b}); }

// One term of the order, with its key as values that sort as it does.
class Term {
 public:
  Term(const Lowered& lowered, int place)
      : order_(lowered.request.top().order(place)),
        key_(lowered.cuboid.keys(static_cast<int>(lowered.key_of[order_.index()]))) {
    if (order_.ranks().empty()) return;
    key_ = Node(Expr::LOOKUP, false, {&key_});
    for (std::size_t label = 0; label < order_.ranks().size() / sizeof(std::uint32_t); ++label) {
      key_.mutable_map()->add_to(RankOfLabel(order_, label));
    }
  }

  [[nodiscard]] const Expr& key() const { return key_; }
  // The two zeros of a double are equal in an order.
  [[nodiscard]] Value Canonical(Value value) const {
    return key_.is_double() && value == EncodeDouble(-0.0) ? 0 : value;
  }
  [[nodiscard]] auto PlaceOf(Value value) const {
    return std::pair(value.has_value() == order_.nulls_first(),
                     order_.descending() ? ~value.value_or(0) : value.value_or(0));
  }

  [[nodiscard]] Expr Is(Value value) const {
    return value ? IsBetween(key_, *value, *value) : Not(HasValue());
  }
  [[nodiscard]] Expr IsBefore(Value end) const {
    if (!end) return order_.nulls_first() ? Node(Expr::OR, false) : HasValue();
    const Expr before = Not(order_.descending() ? IsBetween(key_, Limits::min(), *end)
                                                : IsBetween(key_, *end, Limits::max()));
    return order_.nulls_first() ? before : Join(Expr::AND, before, HasValue());
  }

 private:
  [[nodiscard]] Expr HasValue() const { return IsBetween(key_, Limits::min(), Limits::max()); }

  const Order& order_;
  Expr key_;
};

// Finds conditions for the first rows. Its counts only guide the choice, so they may be of a
// sample.
class FirstRows {
 public:
  struct Some {
    Expr condition;
    double rows = 0;
  };

  FirstRows(const Lowered& lowered, const Solver& solver, const Ties& ties)
      : lowered_(lowered), solver_(solver), ties_(ties) {}

  // `least` is about how many will be wanted.
  Result<double> CountAll(double least) {
    halvings_ = solver_.table.layout.planned_rows() >= kFewestSampledRows ? kSampleHalvings : 0;
    const auto count = [&]() -> Result<double> {
      const Counts& counts = *SC_TRY(CountsAfter({}));
      return counts.empty() ? 0 : counts.back().rows_so_far;
    };
    all_rows_ = SC_TRY(count());
    if (halvings_ == 0 || all_rows_ >= kLeastGrowth * least) return all_rows_;
    halvings_ = 0;
    counts_.clear();
    return all_rows_ = SC_TRY(count());
  }

  // At least so many of the rows whose earlier keys have the values of `path`, or all of them.
  // Where the last value that it needs has far too many, the next key divides those.
  Result<Some> Take(double rows, std::vector<Value> path = {}) {
    const int place = ties_.first_key + static_cast<int>(path.size());
    const Term term(lowered_, place);
    const Counts& counts = *SC_TRY(CountsAfter(path));
    const auto last = std::ranges::lower_bound(counts, rows, {}, &Count::rows_so_far);
    if (last == counts.end()) {
      return Some{.condition = Node(Expr::AND, false),
                  .rows = counts.empty() ? 0 : counts.back().rows_so_far};
    }
    const double needless = last->rows_so_far - rows;
    if (needless <= std::max(rows, all_rows_ / kCountedForAGroupedRow) ||
        path.size() + 1 == kMostKeys || !IsOrderedByKey(lowered_.request, place + 1)) {
      return Some{.condition = last + 1 == counts.end() ? Node(Expr::AND, false)
                                                        : term.IsBefore(last[1].value),
                  .rows = last->rows_so_far};
    }
    const double before = last == counts.begin() ? 0 : last[-1].rows_so_far;
    path.push_back(last->value);
    const Some within = SC_TRY(Take(rows - before, std::move(path)));
    return Some{.condition = Join(Expr::OR, term.IsBefore(last->value),
                                  Join(Expr::AND, term.Is(last->value), within.condition)),
                .rows = before + within.rows};
  }

 private:
  struct Count {
    Value value;
    double rows_so_far = 0;  // Of this value and those before it.
  };
  using Counts = std::vector<Count>;

  // The next key's values in order, among the rows that show the sign and have those of `path`.
  Result<const Counts*> CountsAfter(const std::vector<Value>& path) {
    if (const auto known = counts_.find(path); known != counts_.end()) return &known->second;
    const Term term(lowered_, ties_.first_key + static_cast<int>(path.size()));
    pb::Cuboid cuboid = SameRows(lowered_, &term.key());
    AddAggregate(WithFunction({}, pb::Aggregate::COUNT), cuboid);
    if (ties_.sign) AddFilter(cuboid, *ties_.sign);
    for (int place = ties_.first_key; const Value value : path) {
      AddFilter(cuboid, Term(lowered_, place++).Is(value));
    }
    if (halvings_ != 0) {
      cuboid.mutable_sample()->set_halvings(halvings_);
      cuboid.mutable_sample()->set_seed(std::hash<std::string>()(cuboid.SerializeAsString()));
    }
    const Partial partial = SC_TRY(solver_.nodes.scan(cuboid));
    const GroupTable& table = partial.tables[0];
    Counts each(table.rows);
    for (std::size_t row = 0; row < table.rows; ++row) {
      each[row] = {term.Canonical(table.keys[0][row]),
                   static_cast<double>(table.aggregates[0].column.values[row] << halvings_)};
    }
    std::ranges::sort(each, {}, [&](const Count& one) { return term.PlaceOf(one.value); });
    Counts& counts = counts_[path];
    for (double rows = 0; const Count& one : each) {
      if (counts.empty() || counts.back().value != one.value) counts.push_back(one);
      counts.back().rows_so_far = rows += one.rows_so_far;
    }
    return &counts;
  }

  const Lowered& lowered_;
  const Solver& solver_;
  const Ties& ties_;
  int halvings_ = 0;
  double all_rows_ = 0;
  std::map<std::vector<Value>, Counts> counts_;
};

}  // namespace

bool IsOrderedByKey(const pb::Cuboid& request, int term) {
  const auto& order = request.top().order();
  return term < order.size() && !order[term].is_aggregate() &&
         std::ranges::contains(request.sets(0).keys(), order[term].index());
}

Result<std::optional<Answer>> SettleTies(const Lowered& lowered, const Solver& solver,
                                         const Ties& ties, SolveNarrowed solve) {
  const auto wanted = static_cast<double>(ties.wanted);
  const double likely_rows = ties.rows_for_each * (wanted + kSpareGroups);
  FirstRows first(lowered, solver, ties);
  const double all_rows = SC_TRY(first.CountAll(likely_rows));
  if (all_rows < 2 * wanted) return std::nullopt;
  double more = std::max({1.0, wanted, std::min(likely_rows, all_rows / 4)});
  for (double taken = 0;;) {
    FirstRows::Some some = SC_TRY(first.Take(taken + more));
    if (some.rows <= taken || some.rows > all_rows * 2 / 3) return std::nullopt;
    taken = some.rows;
    Lowered narrowed = lowered;
    AddFilter(narrowed.cuboid, std::move(some.condition));
    Tied tied = SC_TRY(solve(narrowed, taken));
    if (tied.found >= ties.wanted) return std::move(tied.answer);
    more *= std::clamp(2 * wanted / static_cast<double>(tied.found + 1), kLeastGrowth, kMostGrowth);
  }
}

}  // namespace shellcube::query
