#include "query/relation/sorted_rows.h"

#include <hwy/contrib/sort/vqsort.h>

#include <cmath>
#include <limits>

#include "query/relation/calls.h"

namespace shellcube::query::relation {
namespace {

using pb::Call;
using pb::Expr;

// Sorting a row, or searching for one, takes about as long as testing so many pairs.
constexpr std::uint64_t kPairsForARow = 12;
// Putting a match back in its input's order takes as long as testing so many.
constexpr std::uint64_t kPairsForAMatch = 4;
constexpr std::int64_t kMost = std::numeric_limits<std::int64_t>::max();

// The first place in the range that fails the test. Requires: those that pass come first.
template <class Test>
std::uint32_t FirstFailing(std::uint32_t begin, std::uint32_t end, Test test) {
  if (begin >= end) return begin;
  for (std::uint32_t size = end - begin; size > 1; size -= size / 2)
    begin += test(begin + (size / 2) - 1) ? size / 2 : 0;
  return begin + (test(begin) ? 1 : 0);
}

// The greatest key that is too low, or for an upper bound the greatest that is not too high.
Int128 EdgeOf(const Search::Bound& bound, std::int64_t left, bool is_double) {
  Int128 edge = Int128{left} + bound.offset;
  if (is_double && bound.offset != 0) {
    constexpr double kSlack = 4 * std::numeric_limits<double>::epsilon();
    const double value = DecodeDouble(left);
    const double offset = DecodeDouble(bound.offset);
    const double slack =
        ((std::abs(value) + std::abs(offset)) * kSlack) + std::numeric_limits<double>::min();
    const double widened = value + offset + (bound.is_upper ? slack : -slack);
    edge = EncodeDouble(widened == 0 ? 0 : widened);
    if (!std::isfinite(widened)) return bound.is_upper ? Int128{kMost} : -Int128{kMost} - 2;
  }
  return edge - (bound.is_upper == bound.is_strict ? 1 : 0);
}

// It sorts as their absolute difference does.
std::uint64_t Distance(std::int64_t a, std::int64_t b, bool is_double) {
  if (is_double) return EncodeDouble(std::abs(DecodeDouble(a) - DecodeDouble(b)));
  return static_cast<std::uint64_t>(std::max(a, b)) - static_cast<std::uint64_t>(std::min(a, b));
}

Pairs InOrder(const Pairs& pairs) {
  const Array<std::uint64_t> words(pairs.size());
  for (std::size_t i = 0; i < pairs.size(); ++i)
    words[i] = std::uint64_t{pairs.left[i]} << 32 | pairs.right[i];
  hwy::VQSort(words.data(), words.size(), hwy::SortAscending());
  const Pairs sorted{Indexes(pairs.size()), Indexes(pairs.size())};
  for (std::size_t i = 0; i < pairs.size(); ++i) {
    sorted.left[i] = words[i] >> 32;
    sorted.right[i] = static_cast<std::uint32_t>(words[i]);
  }
  return sorted;
}

std::int64_t LeastIn(std::span<const std::int64_t> tree, std::size_t begin, std::size_t end) {
  std::int64_t least = kMost;
  for (begin += tree.size() / 2, end += tree.size() / 2; begin < end; begin /= 2, end /= 2) {
    if (begin % 2 != 0) least = std::min(least, tree[begin++]);
    if (end % 2 != 0) least = std::min(least, tree[--end]);
  }
  return least;
}

}  // namespace

// A second argument, or a sum of doubles, could depend on which rows come first.
bool CanTotal(const pb::Step::Group& group) {
  return group.keeps_empty() && std::ranges::all_of(group.calls(), [](const Call& call) {
           bool reads_outer = false;
           const auto note = [&](const Expr& leaf) { reads_outer |= leaf.op() == Expr::OUTER; };
           ForEachLeaf(call.filter(), note);
           for (const Expr& arg : call.args()) ForEachLeaf(arg, note);
           return !reads_outer && !call.distinct() && call.args_size() <= 1 &&
                  call.function() <= Call::MAX &&
                  (call.function() != Call::SUM || !call.args(0).is_double());
         });
}

SortedRows::SortedRows(const StepPlan& step, Rows right, Indexes groups, Indexes rows)
    : step_(step),
      search_(*step.search),  // NOLINT(bugprone-unchecked-optional-access)
      right_(std::move(right)),
      groups_(std::move(groups)),
      rows_(std::move(rows)) {}

Result<bool> SortedRows::SortIfItPays(const Ranges& ranges, const Scope& scope) {
  const std::uint64_t pairs = ranges.TotalRows();
  if (pairs <= kPairsForARow * ranges.size()) return false;
  if (sorted_) return true;
  tested_ += pairs - (kPairsForARow * ranges.size());
  if (tested_ <= kPairsForARow * groups_.size()) return false;

  Rows right{right_.owners, std::vector<Field>(search_.left_width)};
  right.columns.insert(right.columns.end(), right_.columns.begin(), right_.columns.end());
  const std::size_t size = groups_.size();
  const auto key_of = [&](const Expr& expr) -> Result<Field> {
    return WithOneZero(SC_TRY(scope.Evaluate(expr, right, rows_)), expr.is_double());
  };
  const Array<std::int64_t> is_excluded(size, 0);
  std::vector<Key> keys{{{is_excluded}}};
  for (const Expr* test : search_.right_tests) {
    const Field passes = SC_TRY(key_of(*test));
    for (std::size_t i = 0; i < size; ++i) is_excluded[i] |= passes.values[i] == 0 ? 1 : 0;
  }
  for (const Search::Equality& equality : search_.equalities) {
    const Field field = SC_TRY(key_of(*equality.right));
    for (std::size_t i = 0; i < field.nulls.size(); ++i) is_excluded[i] |= field.nulls[i];
    keys.push_back({{field.values}});
  }
  if (search_.key != nullptr) keys.push_back({SC_TRY(key_of(*search_.key))});
  const Indexes order = Sort(groups_, keys, 0).order;
  is_excluded_ = Flags(size);
  std::ranges::copy(Take(is_excluded, order), is_excluded_.begin());
  equated_.clear();
  for (const Key& key : std::span(keys).subspan(1, search_.equalities.size()))
    equated_.push_back(Take(key.field.values, order));
  if (search_.key != nullptr) key_ = Take(keys.back().field, order);
  sorted_ = Take(rows_ ? rows_ : Iota(size), order);
  return true;
}

Result<SortedRows::Places> SortedRows::Narrow(const Rows& left, const Ranges& ranges,
                                              const Scope& scope) const {
  const std::size_t size = ranges.size();
  const Places places{{Indexes(size), Indexes(size)}, Indexes(size)};
  const auto& [begins, ends] = places.ranges;
  const auto each_row = [&](const Expr& expr, auto narrow) -> Status {
    const Field values = SC_TRY(scope.KeyOf(expr, left)).field;
    for (std::size_t row = 0; row < size; ++row) {
      if (values.IsNull(row)) ends[row] = begins[row];
      narrow(begins[row], ends[row], values.values[row]);
    }
    return {};
  };
  for (std::size_t row = 0; row < size; ++row) {
    begins[row] = ranges.begins[row];
    const bool is_as_before =
        row != 0 && begins[row] == begins[row - 1] && ranges.ends[row] == ranges.ends[row - 1];
    ends[row] = is_as_before ? ends[row - 1]
                             : FirstFailing(begins[row], ranges.ends[row],
                                            [&](auto at) { return is_excluded_[at] == 0; });
  }
  for (const Expr* test : search_.left_tests) {
    SC_TRY(each_row(*test, [](auto begin, auto& end, auto passes) { end = passes ? end : begin; }));
  }
  for (const auto& [equality, values] : std::views::zip(search_.equalities, equated_)) {
    const std::int64_t* sorted = values.data();
    SC_TRY(each_row(*equality.left, [&](auto& begin, auto& end, std::int64_t value) {
      begin = FirstFailing(begin, end, [&](auto at) { return sorted[at] < value; });
      end = FirstFailing(begin, end, [&](auto at) { return sorted[at] <= value; });
    }));
  }
  for (std::size_t row = 0; row < size; ++row) {
    places.nulls[row] = !key_.nulls ? ends[row]
                                    : FirstFailing(begins[row], ends[row],
                                                   [&](auto at) { return key_.nulls[at] == 0; });
    if (!search_.bounds.empty()) ends[row] = places.nulls[row];
  }
  for (const Search::Bound& bound : search_.bounds) {
    SC_TRY(each_row(*bound.left, [&](auto& begin, auto& end, std::int64_t value) {
      const Int128 edge = EdgeOf(bound, value, search_.key->is_double());
      (bound.is_upper ? end : begin) =
          FirstFailing(begin, end, [&](auto at) { return key_.values[at] <= edge; });
    }));
  }
  for (std::size_t row = 0; row < size; ++row)
    places.nulls[row] = std::clamp(places.nulls[row], begins[row], ends[row]);
  return places;
}

// Each round takes all the rows within some distance, so that any other comes after them all. A
// left row is done once enough of those match.
Result<Pairs> SortedRows::FindNearest(const Rows& left, const Places& places, const Expr* condition,
                                      const Scope& scope) const {
  const Search::Nearest& nearest = *search_.nearest;  // NOLINT(bugprone-unchecked-optional-access)
  const bool is_double = search_.key->is_double();
  const std::int64_t* keys = key_.values.data();
  const Field centres =
      nearest.centre != nullptr ? SC_TRY(scope.KeyOf(*nearest.centre, left)).field : Field();
  const auto within = [&](std::size_t row,
                          std::uint64_t count) -> std::pair<std::uint32_t, std::uint32_t> {
    const std::uint32_t begin = places.ranges.begins[row];
    const std::uint32_t end = places.nulls[row];
    const std::int64_t centre = centres ? centres.values[row] : 0;
    if (count >= end - begin || centres.IsNull(row) ||
        (nearest.nulls_first && end != places.ranges.ends[row]) ||
        (is_double && !std::isfinite(DecodeDouble(centre))))
      return {begin, places.ranges.ends[row]};
    if (!nearest.is_around && nearest.is_upper)
      return {FirstFailing(begin, end, [&](auto at) { return keys[at] < keys[end - count]; }), end};
    if (!nearest.is_around)
      return {begin, FirstFailing(begin, end,
                                  [&](auto at) { return keys[at] <= keys[begin + count - 1]; })};
    const auto distance = [&](std::size_t at) { return Distance(keys[at], centre, is_double); };
    const std::uint32_t middle =
        FirstFailing(begin, end, [&](auto at) { return keys[at] < centre; });
    std::uint64_t most = std::numeric_limits<std::uint64_t>::max();
    if (middle - begin >= count) most = distance(middle - count);
    if (end - middle >= count) most = std::min(most, distance(middle + count - 1));
    return {FirstFailing(begin, middle, [&](auto at) { return distance(at) > most; }),
            FirstFailing(middle, end, [&](auto at) { return distance(at) <= most; })};
  };

  const std::size_t size = places.nulls.size();
  Pairs all{Indexes(0), Indexes(0)};
  Indexes open = Iota(size);
  for (std::uint64_t count = std::max<std::uint64_t>(nearest.count, 1); open.size() != 0;
       count *= 4) {
    const Ranges near{Indexes(size, 0), Indexes(size, 0)};
    for (const std::uint32_t row : open)
      std::tie(near.begins[row], near.ends[row]) = within(row, count);
    const Pairs pairs =
        SC_TRY(Match(left, right_, {near, sorted_}, condition, Wanted::kAll, step_, scope));
    const Ranges found = Ranges::Of(pairs.left, size);
    const auto is_done = [&](std::uint32_t row) {
      return found.ends[row] - found.begins[row] >= nearest.count ||
             (near.begins[row] == places.ranges.begins[row] &&
              near.ends[row] == places.ranges.ends[row]);
    };
    const Indexes kept = Where(pairs.size(), [&](auto at) { return is_done(pairs.left[at]); });
    SC_TRY(scope.Admit(all.size() + kept.size(), step_));
    all.left.Append(Take(pairs.left, kept));
    all.right.Append(Take(pairs.right, kept));
    open = Take(open, Where(open.size(), [&](auto at) { return !is_done(open[at]); }));
  }
  return InOrder(all);
}

Result<Pairs> SortedRows::Find(const Rows& left, const Ranges& ranges, const Expr& condition,
                               Wanted wanted, const Scope& scope) {
  if (SC_TRY(SortIfItPays(ranges, scope))) {
    const Places places = SC_TRY(Narrow(left, ranges, scope));
    const Expr* rest = search_.is_exact ? nullptr : &condition;
    if (search_.nearest) return FindNearest(left, places, rest, scope);
    if (wanted == Wanted::kFirst)
      return Match(left, right_, {places.ranges, sorted_}, rest, wanted, step_, scope);
    if (kPairsForAMatch * places.ranges.TotalRows() < ranges.TotalRows()) {
      return Match(left, right_, {places.ranges, sorted_}, rest, wanted, step_, scope)
          .transform(InOrder);
    }
  }
  return Match(left, right_, {ranges, rows_}, &condition, wanted, step_, scope);
}

Result<const SortedRows::Totals*> SortedRows::TotalsOf(const Call& call, const Scope& scope) {
  if (const auto known = totals_.find(&call); known != totals_.end()) return &known->second;
  const std::size_t size = sorted_.size();
  const Arguments arguments = SC_TRY(Arguments::Of(call, right_, sorted_, scope));
  Totals totals{.counts_before = arguments.places ? Ranges::Of(arguments.places, size + 1).begins
                                                  : Iota(size + 1)};
  const std::size_t count = totals.counts_before[size];
  if (call.function() == Call::SUM) {
    totals.sums_before.resize(count + 1);
    for (std::size_t i = 0; i < count; ++i)
      totals.sums_before[i + 1] = totals.sums_before[i] + arguments.fields[0].values[i];
  } else if (call.function() != Call::COUNT) {
    const std::int64_t flip = call.function() == Call::MAX ? -1 : 0;
    totals.least.resize(2 * count);
    for (std::size_t i = 0; i < count; ++i)
      totals.least[count + i] = arguments.fields[0].values[i] ^ flip;
    for (std::size_t i = count; i-- > 1;)
      totals.least[i] = std::min(totals.least[2 * i], totals.least[(2 * i) + 1]);
  }
  return &(totals_[&call] = std::move(totals));
}

Result<std::optional<std::vector<Field>>> SortedRows::Total(const Rows& left, const Ranges& ranges,
                                                            const pb::Step::Group& group,
                                                            const std::vector<bool>& needed,
                                                            const Scope& scope) {
  if (!search_.is_exact || !SC_TRY(SortIfItPays(ranges, scope))) return std::nullopt;
  const Ranges places = SC_TRY(Narrow(left, ranges, scope)).ranges;
  std::vector<Field> fields(group.calls_size());
  for (const auto& [call, field, is_needed] : std::views::zip(group.calls(), fields, needed)) {
    if (!is_needed) continue;
    const Totals& totals = *SC_TRY(TotalsOf(call, scope));
    field = {Array<std::int64_t>(places.size(), 0), Flags(places.size(), 0)};
    for (std::size_t row = 0; row < places.size(); ++row) {
      const std::uint32_t begin = totals.counts_before[places.begins[row]];
      const std::uint32_t end = totals.counts_before[places.ends[row]];
      if (call.function() == Call::COUNT) {
        field.values[row] = end - begin;
      } else if (begin == end) {
        field.nulls[row] = 1;
      } else if (call.function() == Call::SUM) {
        const Int128 sum = totals.sums_before[end] - totals.sums_before[begin];
        field.values[row] = static_cast<std::int64_t>(sum);
        if (field.values[row] != sum) return std::nullopt;  // The usual way reports it.
      } else {
        field.values[row] =
            LeastIn(totals.least, begin, end) ^ (call.function() == Call::MAX ? -1 : 0);
      }
    }
  }
  return fields;
}

}  // namespace shellcube::query::relation
