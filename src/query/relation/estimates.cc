#include "query/relation/estimates.h"

#include <algorithm>
#include <vector>

#include "query/cuboid/building.h"
#include "query/relation/shape.h"

namespace shellcube::query::relation {
namespace {

using pb::Call;
using pb::Expr;
using pb::Step;
using Counts = WorkVector<std::uint32_t>;

// Of what nothing is known about: an entity's counts and ranks, a series, or a saved cohort's
// column.
constexpr std::uint32_t kSomeValues = 100;

// A function of several columns is taken to have as many values as the one with most.
std::uint32_t ValuesOf(const Expr& expr, const Counts& columns) {
  if (expr.op() == Expr::COLUMN) {
    return expr.value() < std::ssize(columns) ? columns[expr.value()] : kSomeValues;
  }
  if (expr.op() == Expr::OUTER) return kSomeValues;
  if (expr.op() >= Expr::IN_SET && expr.op() <= Expr::LESS_OR_EQUAL) return 2;
  std::uint32_t values = 1;
  for (const Expr& arg : expr.args()) values = std::max(values, ValuesOf(arg, columns));
  constexpr std::array kBins{Expr::FLOOR, Expr::CEILING, Expr::ROUND, Expr::FLOOR_DIVIDE,
                             Expr::YEAR,  Expr::MONTH,   Expr::DAY};
  return std::ranges::contains(kBins, expr.op()) ? std::min(values, kSomeValues) : values;
}

std::uint32_t ValuesOf(const Call& call, const Counts& columns) {
  if (call.args().empty() || call.function() == Call::COUNT) return kSomeValues;
  const bool gives_last = call.function() <= Call::PERCENTILE_DISC;
  return ValuesOf(gives_last ? *call.args().rbegin() : call.args(0), columns);
}

// `inputs` has its inputs' columns.
Counts ValuesOf(const Step& step, const Counts& inputs, std::size_t width) {
  const bool keeps_inputs = !step.has_scan() && !step.has_project() && !step.has_group();
  Counts counts = keeps_inputs ? inputs : Counts();
  const auto add = [&](const auto& all) {
    for (const auto& each : all) counts.push_back(ValuesOf(each, inputs));
  };
  add(step.scan().columns());
  add(step.project().columns());
  add(step.group().keys());
  add(step.group().calls());
  add(step.window().calls());
  counts.resize(width,
                step.has_values() ? std::min(step.values().rows(), kSomeValues) : kSomeValues);
  if (step.join().kind() == Step::Join::MARK) counts.back() = 2;
  return counts;
}

}  // namespace

pb::Layout EstimateRows(const pb::Cuboid& cuboid,
                        absl::FunctionRef<const pb::Layout&(std::uint32_t)> layout_of) {
  const auto shapes = ShapesOf(cuboid, [](const Expr&, std::size_t) { return Status(); }).value();
  pb::Layout result;
  std::vector<Counts> of_step;
  for (const Step& step : cuboid.steps()) {
    Counts inputs;
    for (const std::size_t input : step.inputs()) {
      inputs.insert(inputs.end(), of_step[input].begin(), of_step[input].end());
    }
    if (step.has_scan() && step.scan().supplied().empty()) {
      const pb::Layout& table = layout_of(step.scan().table());
      inputs.assign(table.values().begin(), table.values().end());
      if (!inputs.empty()) inputs[0] = std::min<std::uint64_t>(table.planned_rows(), ~0U);
      result.set_planned_rows(std::max(result.planned_rows(), table.planned_rows()));
    }
    of_step.push_back(ValuesOf(step, inputs, shapes[of_step.size()].width));
  }
  result.mutable_values()->resize(std::to_underlying(kFirstUserColumn));
  result.mutable_values()->Add(of_step.back().begin(), of_step.back().end());
  return result;
}

}  // namespace shellcube::query::relation
