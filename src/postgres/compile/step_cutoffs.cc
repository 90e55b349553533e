// Drops the rows that come too late for a bounded rank, before they are exchanged. A sample only
// proposes the places, and a count of every row proves one. See journal/rank-cutoffs.md.
#include "postgres/compile/estimate.h"
#include "postgres/compile/steps.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/statement.h"

namespace shellcube::postgres {
namespace {

using enum Step::Kind;

// The gateway may get a group for each.
constexpr double kSampledFacts = 500'000;
// Each is counted at about thirty places.
constexpr std::size_t kMostPartitions = 50'000;

const auto& CountsOf(const query::AnswerTable& groups) {
  return groups.aggregates.front().column.values;
}

// A probe would run it again.
bool HasExchange(const Step& step) {
  check_stack_depth();
  return step.kind == kExchange ||
         std::ranges::any_of(step.inputs, [](const Step* input) { return HasExchange(*input); });
}

// Where a sample has a partition's only row, it has probably missed others, which may be millions.
bool AreFew(const query::AnswerTable& partitions, const Sample& sample) {
  return partitions.rows <= kMostPartitions &&
         (sample.scale == 1 || !std::ranges::contains(CountsOf(partitions), 1));
}

// The values that sort no later than `last`.
pb::ValueSet UpTo(std::int64_t last, const pb::SortKey& key) {
  pb::ValueSet early = key.descending() ? RangeSet(last, kHighest) : RangeSet(kLowest, last);
  early.set_has_null(key.nulls_first());
  return early;
}

// Values from the first half of the order, each with half as many rows again before it.
Vector<std::int64_t> PlacesAmong(const query::AnswerTable& values, bool descends) {
  Vector<std::pair<std::int64_t, std::int64_t>> counted;
  std::int64_t all = 0;
  for (std::size_t row = 0; row < values.rows; ++row) {
    if (const Value value = values.keys.front()[row])
      all += counted.emplace_back(*value, CountsOf(values)[row]).second;
  }
  std::ranges::sort(counted);
  if (descends) std::ranges::reverse(counted);
  Vector<std::int64_t> places;
  for (std::int64_t so_far = 0, next = 0; const auto& [value, rows] : counted) {
    if (2 * so_far > all) break;
    so_far += rows;
    if (so_far < next) continue;
    places.push_back(value);
    next = so_far + (so_far / 2);
  }
  return places;
}

// The first stretch by whose end each partition has had so many rows, or all of its own. The
// groups' last key is the stretch.
std::int64_t LastStretch(const query::AnswerTable& groups, std::int64_t wanted) {
  const auto key_of = [&](std::size_t row, std::size_t keys) {
    return groups.keys | std::views::take(keys) |
           std::views::transform([row](const Column& key) { return key[row]; });
  };
  const std::size_t keys = groups.keys.size();
  Vector<std::size_t> order(groups.rows);
  std::ranges::iota(order, 0);
  std::ranges::sort(order, [&](std::size_t a, std::size_t b) {
    return std::ranges::lexicographical_compare(key_of(a, keys), key_of(b, keys));
  });
  std::int64_t last = 0;
  for (const auto partition : order | std::views::chunk_by([&](std::size_t a, std::size_t b) {
                                return std::ranges::equal(key_of(a, keys - 1), key_of(b, keys - 1));
                              })) {
    for (std::int64_t before = 0; const std::size_t row : partition) {
      if (before < wanted) last = std::max(last, groups.keys.back().values[row]);
      before += CountsOf(groups)[row];
    }
  }
  return last;
}

}  // namespace

Steps::Cutoff Steps::CutoffUnder(const Step& step) const {
  for (const Step* below = step.inputs.front();; below = below->inputs.front()) {
    for (const auto& [known, cutoff] : cutoffs_) {
      if (known == below) return cutoff;
    }
    if (!std::ranges::contains(std::array{kRanges, kAcross, kCompute, kFilter}, below->kind))
      return {};
  }
}

Vector<std::int64_t> Steps::ProposedCutoffs(const pb::Step::Window& window) {
  const Sample sample = ChooseSample(compiler_.snapshot_, compiler_.table_, kSampledFacts);
  const Vector<Term> keys(window.partition().pointer_begin(), window.partition().pointer_end());
  pb::Cuboid& cuboid = compiler_.CountBy(keys);
  pb::GroupingSet& values = *cuboid.add_sets();
  values.add_keys(cuboid.keys_size());
  values.add_aggregates(0);
  cuboid.mutable_keys()->UnsafeArenaAddAllocated(Shared(&window.order(0).value()));
  const pb::SliceRange* slices = std::exchange(compiler_.options_.slices, sample.slices);
  const Outcome outcome = compiler_.Send(cuboid);
  compiler_.options_.slices = slices;
  if (!compiler_.Accept(outcome) || !AreFew(outcome.answer->tables.front(), sample)) return {};
  return PlacesAmong(outcome.answer->tables.back(), window.order(0).descending());
}

std::optional<std::int64_t> Steps::CutOff(const Step& step) {
  auto& window = NewMessage<pb::Step::Window>(compiler_.arena_);
  AddPartition(step, window);
  if (compiler_.retry_) return std::nullopt;
  const Vector<std::int64_t> places = ProposedCutoffs(window);
  if (places.empty()) return std::nullopt;
  const pb::SortKey& key = window.order(0);
  Draft* input = place_.step;
  Above(input)->message->mutable_project()->mutable_columns()->UnsafeArenaAddAllocated(
      Shared(&key.value()));
  const Term bits = program_.AddColumn(*place_.step, false);
  Vector<Branch> stretches;
  for (const auto& [number, place] : std::views::enumerate(places) | std::views::reverse)
    stretches.push_back(
        {terms_.Not(terms_.InSet(bits, UpTo(place, key))), terms_.Constant(number + 1)});
  Vector<Term> keys(window.partition().pointer_begin(), window.partition().pointer_end());
  keys.push_back(terms_.Case(stretches, terms_.Constant(0)));
  const query::AnswerTable* groups = compiler_.Ask(compiler_.CountBy(keys));
  place_.step = input;
  const std::int64_t last =
      groups != nullptr ? LastStretch(*groups, step.count) : std::ssize(places);
  if (last == std::ssize(places)) return std::nullopt;
  Keep(input, terms_.InSet(&key.value(), UpTo(places[static_cast<std::size_t>(last)], key)));
  std::int64_t rows = 0;
  for (const auto [stretch, count] : std::views::zip(groups->keys.back().values, CountsOf(*groups)))
    rows += stretch <= last ? count : 0;
  return rows;
}

Steps::Draft* Steps::AddCutoff(const Step& step) {
  const Vector<Draft*> outer = std::exchange(place_.outer, {});
  Add(*step.inputs.front());
  const Splits splits = compiler_.options_.splits;
  Cutoff cutoff = CutoffUnder(step);
  // A user who must count several participants may not sample.
  const bool is_possible = splits != Splits::kFixed && compiler_.may_probe() &&
                           compiler_.reads_every_slice() && !HasExchange(step) &&
                           StatementPolicies().min_participants() == 0;
  if (is_possible && splits == Splits::kAsPlanned && step.expected_rows < RowsWorthCounting()) {
    cutoff.is_put_off = true;
  } else if (is_possible && cutoff.rows.value_or(kHighest) > RowsWorthCounting()) {
    if (const std::optional<std::int64_t> rows = CutOff(step)) cutoff.rows = rows;
  }
  cutoffs_.emplace_back(&step, cutoff);
  place_.outer = outer;
  return place_.step;
}

}  // namespace shellcube::postgres
