#include "query/relation/search.h"

#include <google/protobuf/util/message_differencer.h>

#include <cmath>
#include <limits>

#include "base/column.h"
#include "query/relation/shape.h"

namespace shellcube::query::relation {
namespace {

using pb::Expr;

constexpr std::int64_t kLeast = std::numeric_limits<std::int64_t>::min();
constexpr std::int64_t kMost = std::numeric_limits<std::int64_t>::max();

bool AreSame(const Expr& a, const Expr& b) {
  return google::protobuf::util::MessageDifferencer::Equals(a, b);
}

// Pairs that are never tested can't overflow.
const Expr& Unchecked(const Expr& expr) {
  return expr.op() == Expr::CHECK_RANGE ? Unchecked(expr.args(0)) : expr;
}

class Reader {
 public:
  enum Sides : std::uint8_t { kNeither = 0, kLeft = 1, kRight = 2, kBoth = 3 };
  // One side's value less the other's.
  struct Difference {
    const Expr* right;
    const Expr* left;
    bool is_right_first;
    bool is_absolute;
  };
  // What one conjunct says of a key.
  struct Range {
    const Expr* key;
    std::vector<Search::Bound> bounds;
    bool is_exact = true;
  };

  explicit Reader(std::size_t left_width) : left_width_(left_width) {}

  [[nodiscard]] Sides SidesOf(const Expr& expr) const {
    int sides = kNeither;
    ForEachLeaf(expr, [&](const Expr& leaf) {
      const bool is_left = leaf.op() == Expr::OUTER || std::cmp_less(leaf.value(), left_width_);
      sides |= is_left ? kLeft : kRight;
    });
    return static_cast<Sides>(sides);
  }

  // If the two arguments are of one side each.
  [[nodiscard]] std::optional<Difference> Split(const Expr& pair) const {
    const bool is_right_first = SidesOf(pair.args(0)) == kRight;
    const Expr& right = pair.args(is_right_first ? 0 : 1);
    const Expr& left = pair.args(is_right_first ? 1 : 0);
    if (SidesOf(right) != kRight || SidesOf(left) != kLeft || right.is_double() != left.is_double())
      return std::nullopt;
    return Difference{&right, &left, is_right_first, false};
  }

  // One of doubles must be absolute, since NaN is the greatest whichever way it is taken.
  [[nodiscard]] std::optional<Difference> DifferenceIn(const Expr& expr) const {
    const bool is_absolute = Unchecked(expr).op() == Expr::ABS;
    const Expr& inner = Unchecked(is_absolute ? Unchecked(expr).args(0) : expr);
    if (inner.op() != Expr::SUBTRACT || (inner.is_double() && !is_absolute)) return std::nullopt;
    std::optional<Difference> difference = Split(inner);
    if (difference) difference->is_absolute = is_absolute;
    return difference;
  }

  [[nodiscard]] std::optional<Range> RangeIn(const Expr& test) const {
    if (test.op() == Expr::IN_SET) return RangeOfDifference(test);
    if (test.op() != Expr::LESS && test.op() != Expr::LESS_OR_EQUAL) return std::nullopt;
    return Split(test).transform([&](const Difference& sides) {
      return Range{sides.right, {{sides.left, sides.is_right_first, test.op() == Expr::LESS}}};
    });
  }

 private:
  [[nodiscard]] std::optional<Range> RangeOfDifference(const Expr& test) const {
    const std::optional<Difference> difference = DifferenceIn(test.args(0));
    const auto& ends = test.set().bounds();
    if (!difference || ends.empty() || test.set().has_null()) return std::nullopt;
    std::int64_t low = *ends.begin();
    std::int64_t high = *ends.rbegin();
    Range range{.key = difference->right, .is_exact = ends.size() == 2};
    if (difference->right->is_double()) {
      const double most = DecodeDouble(high);
      if (!std::isfinite(most)) return std::nullopt;
      range.bounds = {{difference->left, false, false, EncodeDouble(-most)},
                      {difference->left, true, false, high}};
      range.is_exact = false;  // Sums are rounded otherwise than differences.
      return range;
    }
    if (difference->is_absolute) {
      range.is_exact &= low <= 0;
      low = high == kMost || high == kLeast ? kLeast : -high;
    }
    const bool flips = !difference->is_right_first && !difference->is_absolute;
    if (low == kMost || high == kLeast) return std::nullopt;
    if (low != kLeast) range.bounds.push_back({difference->left, flips, false, flips ? -low : low});
    if (high != kMost)
      range.bounds.push_back({difference->left, !flips, false, flips ? -high : high});
    return range.bounds.empty() ? std::nullopt : std::optional(range);
  }

  std::size_t left_width_;
};

void AddConjuncts(const Expr& test, std::vector<const Expr*>& all) {
  if (test.op() != Expr::AND) return all.push_back(&test);
  for (const Expr& part : test.args()) AddConjuncts(part, all);
}

// With the key that the matches lie together by.
std::optional<std::pair<const Expr*, Search::Nearest>> NearestOf(const pb::Step::Limit& limit,
                                                                 const Reader& reader) {
  constexpr std::uint64_t kMostKept = 1 << 20;
  if (!limit.has_count() || !limit.partition().empty() || limit.order().empty() ||
      std::max(limit.count(), limit.offset()) > kMostKept)
    return std::nullopt;
  const pb::SortKey& first = limit.order(0);
  Search::Nearest nearest{.is_upper = first.descending(),
                          .nulls_first = first.nulls_first(),
                          .count = limit.offset() + limit.count()};
  if (reader.SidesOf(first.value()) == Reader::kRight) return std::pair(&first.value(), nearest);
  const std::optional<Reader::Difference> difference = reader.DifferenceIn(first.value());
  if (!difference || (difference->is_absolute && first.descending())) return std::nullopt;
  nearest.is_upper = first.descending() == difference->is_right_first;
  nearest.centre = difference->left;
  nearest.is_around = difference->is_absolute;
  return std::pair(difference->right, nearest);
}

}  // namespace

std::optional<Search> Search::Of(const Expr& condition, std::size_t left_width,
                                 const pb::Step::Limit* limit) {
  const Reader reader(left_width);
  Search search{.left_width = left_width};
  std::vector<const Expr*> conjuncts;
  AddConjuncts(condition, conjuncts);
  std::vector<Reader::Range> ranges;
  for (const Expr* test : conjuncts) {
    const Reader::Sides sides = reader.SidesOf(*test);
    if (sides != Reader::kBoth) {
      (sides == Reader::kRight ? search.right_tests : search.left_tests).push_back(test);
    } else if (const auto equal = test->op() == Expr::EQUAL ? reader.Split(*test) : std::nullopt) {
      search.equalities.push_back({equal->right, equal->left});
    } else if (std::optional<Reader::Range> range = reader.RangeIn(*test)) {
      ranges.push_back(*std::move(range));
    } else {
      search.is_exact = false;
    }
  }
  const auto ends_of = [&](const Expr* key) {
    std::array<bool, 2> has{};
    for (const Reader::Range& range : ranges) {
      for (const Bound& bound : range.bounds) has[bound.is_upper] |= AreSame(*range.key, *key);
    }
    return std::ranges::count(has, true);
  };
  if (!ranges.empty())
    search.key =
        std::ranges::max_element(ranges, {}, [&](auto& one) { return ends_of(one.key); })->key;
  // Two bounds leave few rows in any order.
  const auto nearest = limit != nullptr ? NearestOf(*limit, reader) : std::nullopt;
  if (nearest && (search.key == nullptr || ends_of(search.key) < 2 || ends_of(nearest->first) == 2))
    std::tie(search.key, search.nearest) = *nearest;
  for (const Reader::Range& range : ranges) {
    const bool is_used = AreSame(*range.key, *search.key);
    if (is_used)
      search.bounds.insert(search.bounds.end(), range.bounds.begin(), range.bounds.end());
    search.is_exact &= is_used && range.is_exact;
  }
  if (search.key == nullptr && search.equalities.empty()) return std::nullopt;
  return search;
}

void Search::ForEachExpr(absl::FunctionRef<void(const Expr&)> visit) const {
  for (const Expr* test : right_tests) visit(*test);
  for (const Expr* test : left_tests) visit(*test);
  for (const auto& [right, left] : equalities) visit(*right), visit(*left);
  if (key != nullptr) visit(*key);
  for (const Bound& bound : bounds) visit(*bound.left);
  if (nearest && nearest->centre != nullptr) visit(*nearest->centre);
}

}  // namespace shellcube::query::relation
