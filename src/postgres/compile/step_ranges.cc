// Numbers ranges of a sort key. A sample chooses the cuts, and any cuts give the same answer.
#include "postgres/compile/steps.h"
#include "postgres/session/coordinator.h"
#include "postgres/settings.h"

namespace shellcube::postgres {
namespace {

// Ranges then differ in size by about a quarter.
constexpr std::int64_t kSamplesOfRange = 16;
// If the rows are far more than was expected, the sample is cut short, and is drawn again.
constexpr std::int64_t kSpareSamples = 16;
// These are in ranges, each of about shellcube.repartition_rows. A partition of fewer stays whole.
constexpr std::int64_t kLeastRanges = 4;
constexpr std::int64_t kMostRanges = 4096;
constexpr std::int64_t kMostRangesOfAll = 500'000;  // Every node is sent each one's totals.
// Counting the partitions takes a scan, which pays once one may have so many ranges' rows.
constexpr std::int64_t kRangesWorthCounting = 40;
// The engine adds a zone's offset in vectors up to here, where no sum can overflow.
constexpr std::int64_t kLargest = std::int64_t{1} << 60;

// How many of the cuts are no greater than the integer, or NULL. It is the offset that a zone would
// have whose clocks went on by one at each cut.
Term CutsUpTo(Terms& terms, Term integer, Vector<std::int64_t> cuts) {
  if (cuts.front() < -kLargest || cuts.back() > kLargest) {
    integer = terms.Apply(pb::Expr::FLOOR_DIVIDE, {integer, terms.Constant(8)});
    for (std::int64_t& cut : cuts) cut >>= 3;
  }
  cuts.erase(std::ranges::unique(cuts).begin(), cuts.end());
  pb::Expr& shifted = *Shared(terms.Apply(pb::Expr::SHIFT_ZONE, {integer}));
  for (const std::int64_t cut : cuts) {
    shifted.mutable_map()->add_from(cut);
    shifted.mutable_map()->add_to(shifted.map().from_size());
  }
  const std::array ends{
      Branch{terms.InSet(integer, RangeSet(kLowest, cuts.front() - 1)), terms.Constant(0)},
      Branch{terms.InSet(integer, RangeSet(cuts.back(), kHighest)),
             terms.Constant(std::ssize(cuts))}};
  return terms.Case(ends, terms.Apply(pb::Expr::SUBTRACT, {&shifted, integer}));
}

std::int64_t RowsOfARange() { return std::max(CurrentSettings().repartition_rows, 1); }

}  // namespace

std::int64_t Steps::RowsWorthCounting() {
  return kRangesWorthCounting * CurrentSettings().repartition_rows;
}

Steps::Split Steps::LargePartitions(const pb::Step::Window& window) {
  const Vector<Term> keys(window.partition().pointer_begin(), window.partition().pointer_end());
  pb::Cuboid& cuboid = compiler_.CountBy(keys);
  if (!keys.empty())
    *cuboid.add_having()->mutable_set() = RangeSet(kLeastRanges * RowsOfARange(), kHighest);
  const query::AnswerTable* found = compiler_.Ask(cuboid);
  if (found == nullptr || found->rows == 0) return {};
  const auto& counts = found->aggregates.front().column.values;
  const std::int64_t ranges = std::ranges::max(counts) / RowsOfARange();
  if (ranges < kLeastRanges) return {};
  Vector<Value> codes(found->rows);
  const Term code = terms_.Combination(keys, found->keys, codes);
  return {.condition = IsAmong(terms_, code, codes),
          .rows = std::ranges::fold_left(counts, std::int64_t{0}, std::plus()),
          .ranges = std::min({ranges, kMostRanges, 1 + (kMostRangesOfAll / std::ssize(codes))})};
}

Vector<std::int64_t> Steps::CutsOf(Term key, const Split& split) {
  Draft* input = place_.step;
  Draft* drawn = caller_ = Above(input);
  caller_->message->mutable_window();
  const Term lot = AddCall(pb::Call::RANDOM, {}, nullptr, true);
  const std::int64_t wanted = kSamplesOfRange * split.ranges;
  const query::AnswerTable* found = nullptr;
  for (double share = static_cast<double>(wanted) / static_cast<double>(split.rows);;
       share /= kSpareSamples) {
    const Term is_drawn = terms_.All({{terms_.InSet(lot, RangeSet(kLowest, EncodeDouble(share))),
                                       terms_.IsNotNull(key), split.condition}});
    Above(drawn)->message->mutable_filter()->unsafe_arena_set_allocated_condition(Shared(is_drawn));
    pb::Cuboid& cuboid = compiler_.NewCuboid();
    cuboid.set_row_limit(static_cast<std::uint64_t>(kSpareSamples * wanted));
    cuboid.mutable_keys()->UnsafeArenaAddAllocated(Shared(key));
    found = compiler_.Ask(cuboid);
    if (found == nullptr || found->rows < cuboid.row_limit()) break;
  }
  place_.step = input;
  if (found == nullptr || found->rows == 0) return {0};
  Vector<std::int64_t> sample(found->keys.front().values.begin(), found->keys.front().values.end());
  std::ranges::sort(sample);
  const std::int64_t ranges = std::min(std::ssize(sample), split.ranges);
  Vector<std::int64_t> cuts;
  for (std::int64_t range = 0; range < ranges; ++range)
    cuts.push_back(sample[static_cast<std::size_t>(std::ssize(sample) * range / ranges)]);
  return cuts;
}

Steps::Draft* Steps::AddRanges(const Step& step) {
  const Vector<Draft*> outer = std::exchange(place_.outer, {});
  Draft* input = Add(*step.inputs.front());
  const Splits splits = compiler_.options_.splits;
  auto& window = NewMessage<pb::Step::Window>(compiler_.arena_);
  Split split{.condition = terms_.Truth(true), .rows = step.expected_rows, .ranges = step.count};
  const std::optional<std::int64_t> left = CutoffUnder(step).rows;
  const bool counts = splits == Splits::kAllCounted ||
                      (left ? *left > RowsWorthCounting() : splits == Splits::kCounted);
  if (left) split = {};
  if (split.ranges > 1 || counts) AddPartition(step, window);
  if (counts) split = LargePartitions(window);
  Term range = terms_.Constant(std::nullopt);
  if (split.ranges > 1) {
    const pb::SortKey& key = window.order(0);
    // A double's bits sort as it does, and a column can be read as either.
    pb::Step::Project& project = *Above(input)->message->mutable_project();
    project.mutable_columns()->UnsafeArenaAddAllocated(Shared(&key.value()));
    const Term bits = program_.AddColumn(*place_.step, false);
    const Term number = CutsUpTo(terms_, bits, CutsOf(bits, split));
    const Term of_null = terms_.Constant((key.nulls_first() ? -1 : 1) * (split.ranges + 1));
    const Term of_value = terms_.Times(number, key.descending() ? -1 : 1);
    range = terms_.If(split.condition, terms_.If(terms_.IsNull(bits), of_null, of_value), range);
  }
  Defined& defined = Define(*Nth<Var>(step.columns, 0));
  defined.operand = {.term = range, .type = INT8OID};
  if (!counts && splits != Splits::kFixed) defined.most_rows = RowsWorthCounting();
  if (split.ranges > 1) Store(place_.step, step.columns);
  place_.outer = outer;
  return place_.step;
}

}  // namespace shellcube::postgres
