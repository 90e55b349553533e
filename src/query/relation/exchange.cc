#include "query/relation/exchange.h"

#include <limits>
#include <ranges>

#include "query/cuboid/building.h"
#include "query/expression/expression.h"
#include "query/relation/kernels.h"
#include "query/scan/kernels.h"
#include "query/scan/scratch.h"

namespace shellcube::query::relation {
namespace {

using pb::Expr;
using pb::Step;

Expr Leaf(Expr::Op op, std::size_t value) {
  Expr leaf = Node(op, false);
  leaf.set_value(static_cast<std::int64_t>(value));
  return leaf;
}

// Whether the last step reads each, other than through an Exchange.
std::vector<bool> LaterSteps(const pb::Cuboid& cuboid) {
  std::vector<bool> is_later(cuboid.steps().size());
  is_later.back() = true;
  for (int index = cuboid.steps_size(); index-- > 0;) {
    const Step& step = cuboid.steps(index);
    if (!is_later[index] || step.has_exchange()) continue;
    for (const std::uint32_t input : step.inputs()) is_later[input] = true;
  }
  return is_later;
}

bool MayHeedOrder(const Step& step) {
  return step.has_window() || step.has_limit() || step.has_group() || step.has_set_operation();
}

bool HaveSameSlices(const Step::Exchange& a, const Step::Exchange& b) {
  return a.slice_bits() == b.slice_bits() && a.first_slice() == b.first_slice() &&
         a.end_slice() == b.end_slice();
}

// Steps keep their numbers, which OUTERs have.
Step::Values& Blank(Step& step) {
  step.Clear();
  return *step.mutable_values();
}

void AddListing(ExchangePlan& plan) {
  pb::Cuboid& cuboid = plan.sending;
  std::size_t width = 0;
  for (const ExchangePlan::Side& side : plan.sides) width = std::max(width, side.sent.size());
  Step all;
  all.mutable_set_operation()->set_keeps_repeats(true);
  for (const ExchangePlan::Side& side : plan.sides) {
    all.add_inputs(cuboid.steps_size());
    Step& step = *cuboid.add_steps();
    step.add_inputs(side.step);
    Step::Project& project = *step.mutable_project();
    *project.add_columns() = Leaf(Expr::COLUMN, side.width - 1);
    for (const std::size_t position : side.sent)
      *project.add_columns() = Leaf(Expr::COLUMN, position);
    while (std::cmp_less_equal(project.columns_size(), width))
      *project.add_columns() = Leaf(Expr::CONSTANT, 0);
  }
  if (plan.sides.size() > 1) *cuboid.add_steps() = std::move(all);
  const std::size_t first = std::to_underlying(kFirstUserColumn);
  *cuboid.add_keys() = Leaf(Expr::COLUMN, first);
  if (plan.keeps_order) *cuboid.add_keys() = Leaf(Expr::COLUMN, std::to_underlying(kEntityColumn));
  for (std::size_t i = 1; i <= width; ++i) *cuboid.add_keys() = Leaf(Expr::COLUMN, first + i);
  cuboid.set_grain(pb::Cuboid::STEPS);
  cuboid.set_row_limit(std::numeric_limits<std::int64_t>::max());
}

}  // namespace

bool HasExchange(const pb::Cuboid& cuboid) {
  return std::ranges::any_of(cuboid.steps(), &Step::has_exchange);
}

std::unexpected<Error> MalformedExchange() {
  return Fail(code::kProtocol, "a cuboid's steps can't be exchanged as asked");
}

const Word* HashRows(const Step::Exchange& exchange, std::span<const Vector> keys, std::size_t rows,
                     std::int64_t* hashes) {
  HashKeys(keys, rows, hashes);
  const std::size_t words = fragment::WordsFor(rows);
  Word* taken = scan::Take<Word>(words);
  std::fill_n(taken, words, 0);
  const std::int64_t width = std::int64_t{1} << (32 - exchange.slice_bits());
  scan::MarkWithin(
      hashes, rows,
      {.low = exchange.first_slice() * width, .high = (exchange.end_slice() * width) - 1}, taken);
  return taken;
}

Result<Rows> RunExchange(const StepPlan& step, Scope& scope) {
  const Step::Exchange& exchange = step.message->exchange();
  Rows rows = SC_TRY(scope.Run(step.input(0)));
  std::vector<Field> keys;
  for (const Expr& key : exchange.keys())
    keys.push_back(WithOneZero(SC_TRY(scope.Evaluate(key, rows)), key.is_double()));
  const Array<std::int64_t> hashes(rows.size());
  Indexes kept(rows.size());
  std::size_t count = 0;
  for (std::size_t first = 0; first < rows.size(); first += scan::kBlockRows) {
    const scan::ScratchFrame frame;
    const std::size_t some = std::min(scan::kBlockRows, rows.size() - first);
    std::vector<Vector> parts;
    for (const Field& key : keys) parts.push_back({.values = &key.values[first]});
    count += ListRows(HashRows(exchange, parts, some, &hashes[first]), some, first, &kept[count]);
  }
  kept.Shrink(count);
  rows.columns.resize(step.input_width);
  rows.columns.push_back({hashes});
  return Take(rows, count == rows.size() ? Indexes() : kept, step.needed);
}

Result<ExchangePlan> ExchangePlan::Of(const pb::Cuboid& whole) {
  SC_TRY(Validate(whole));
  const auto shapes = SC_TRY(ShapesOf(whole, [](const Expr&, std::size_t) { return Status(); }));
  const std::vector<bool> is_later = LaterSteps(whole);
  ExchangePlan plan{.receiving = whole, .keeps_order = whole.has_row_limit()};
  *plan.sending.mutable_steps() = whole.steps();
  for (int index = 0; index < whole.steps_size(); ++index) {
    const Step& step = whole.steps(index);
    if (is_later[index] ? step.has_scan() || step.values().has_entities() : step.has_exchange())
      return MalformedExchange();
    if (!is_later[index]) {
      Blank(*plan.receiving.mutable_steps(index));
    } else if (!step.has_exchange()) {
      Blank(*plan.sending.mutable_steps(index));
      plan.keeps_order |= MayHeedOrder(step);
    } else {
      if (!plan.sides.empty() &&
          !HaveSameSlices(step.exchange(),
                          whole.steps(static_cast<int>(plan.sides.front().step)).exchange()))
        return MalformedExchange();
      plan.slice_bits = step.exchange().slice_bits();
      plan.sides.push_back({.step = static_cast<std::size_t>(index), .width = shapes[index].width});
      Step::Values& received = Blank(*plan.receiving.mutable_steps(index));
      received.set_has_entities(true);
      for (std::size_t i = 0; i < shapes[index].width; ++i) received.add_columns();
    }
  }
  if (plan.sides.empty()) return MalformedExchange();
  SC_TRY(Validate(plan.receiving));
  const Plan later(plan.receiving, scan::ColumnsOf(plan.receiving));
  for (Side& side : plan.sides) {
    if (later.steps()[side.step].needed.back()) return MalformedExchange();
    for (std::size_t position = 0; position < side.width; ++position) {
      if (later.steps()[side.step].needed[position]) side.sent.push_back(position);
    }
  }
  AddListing(plan);
  return plan;
}

}  // namespace shellcube::query::relation
