#include "query/relation/shape.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/column.h"
#include "base/work.h"
#include "query/relation/exchange.h"

namespace shellcube::query::relation {
namespace {

using pb::Call;
using pb::Expr;
using pb::Step;

// Steps are run by recursion, at about 2 KiB of stack each.
constexpr std::size_t kMostDepth = 500;
constexpr std::size_t kMostSteps = 8192;
constexpr std::size_t kMostColumns = 8192;

Status Check(bool holds, std::string_view what) {
  if (holds) return {};
  return Fail(code::kProtocol, absl::StrCat("a cuboid request has a step with ", what),
              "Report this, with the query: it is a bug in Shellcube.");
}

bool HasRightInputs(const Step& step) {
  const int inputs = step.inputs_size();
  switch (step.op_case()) {
    case Step::kScan:
    case Step::kValues:
      return inputs == 0;
    case Step::kJoin:
      return inputs == 2;
    case Step::kSetOperation:
      return step.set_operation().kind() == Step::SetOperation::UNION ? inputs >= 1 : inputs == 2;
    case Step::OP_NOT_SET:
      return false;
    default:
      return inputs == 1;
  }
}

bool IsSound(const Call& call, bool of_window) {
  const int args = call.args_size();
  if (of_window ? call.distinct() || !call.order().empty() : call.has_frame()) return false;
  if (call.distinct() && args == 0) return false;
  if (call.function() >= Call::ROW_NUMBER && (!of_window || call.has_filter())) return false;
  const bool has_fraction = call.fraction() >= 0 && call.fraction() <= 1;
  switch (call.function()) {
    case Call::COUNT:
      return args <= 1;
    case Call::SUM:
    case Call::FIRST:
    case Call::LAST:
    case Call::NTILE:
      return args == 1;
    case Call::MIN:
    case Call::MAX:
      return args == 1 || args == 2;
    case Call::MODE:
    case Call::PERCENTILE_DISC:
      return !of_window && (args == 1 || args == 2) && has_fraction;
    case Call::PERCENTILE_CONT:
      return !of_window && args == 1 && has_fraction;
    case Call::COMOMENT:
      return args == 2 && call.args(0).is_double() == call.args(1).is_double();
    case Call::NTH:
      return of_window && args == 2;
    case Call::PACK:
      return args == 1 && call.bits() >= 2 && call.bits() <= 63;
    case Call::LAG:
      return args == 2 || args == 3;
    case Call::ROW_NUMBER:
    case Call::RANK:
    case Call::DENSE_RANK:
    case Call::PERCENT_RANK:
    case Call::CUME_DIST:
    case Call::RANDOM:
      return args == 0;
    default:
      return false;
  }
}

bool IsSound(const pb::Frame& frame, const Step::Window& window) {
  if (!pb::Frame::Unit_IsValid(frame.unit()) || !pb::Frame::Exclusion_IsValid(frame.exclusion())) {
    return false;
  }
  const bool has_offset = frame.start() != 0 || frame.end() != 0 || frame.start_months() != 0 ||
                          frame.end_months() != 0;
  if (frame.unit() != pb::Frame::RANGE || !has_offset) return true;
  return window.order_size() == 1 &&
         !(window.order(0).value().is_double() &&
           (std::isnan(DecodeDouble(frame.start())) || std::isnan(DecodeDouble(frame.end()))));
}

bool IsSound(const Step::Values& values) {
  const auto is_whole = [&](const Step::Values::Column& column) {
    const auto& nulls = column.null_at();
    return std::cmp_equal(column.values_size(), values.rows()) &&
           std::ranges::adjacent_find(nulls, std::greater_equal()) == nulls.end() &&
           (nulls.empty() || *nulls.rbegin() < values.rows());
  };
  return std::ranges::all_of(values.columns(), is_whole) &&
         std::cmp_equal(values.entities_size(), values.has_entities() ? values.rows() : 0);
}

// `first` is the number of its first input's columns.
Result<std::size_t> WidthOf(const Step& step, std::size_t first, std::size_t all) {
  switch (step.op_case()) {
    case Step::kScan:
      return step.scan().columns_size();
    case Step::kValues:
      SC_TRY(Check(IsSound(step.values()), "malformed values"));
      return step.values().columns_size();
    case Step::kProject:
      return step.project().columns_size();
    case Step::kSeries:
      SC_TRY(Check(step.series().step() != 0, "a series that stands still"));
      return all + 1;
    case Step::kExchange:
      SC_TRY(Check(step.exchange().slice_bits() <= kMostSliceBits &&
                       step.exchange().first_slice() <= step.exchange().end_slice() &&
                       step.exchange().end_slice() <= 1U << step.exchange().slice_bits(),
                   "too many slices"));
      SC_TRY(Check(!step.exchange().to_entities() || step.exchange().keys_size() <= 1,
                   "several keys for an entity"));
      SC_TRY(Check(
          step.exchange().totals().empty() || std::cmp_equal(step.exchange().totals_size(), all),
          "totals of other columns"));
      return all + 1;
    case Step::kJoin: {
      const Step::Join::Kind kind = step.join().kind();
      SC_TRY(Check(Step::Join::Kind_IsValid(kind), "an unknown kind of join"));
      SC_TRY(Check(kind != Step::Join::RECURSIVE || all == 2 * first, "rounds that differ"));
      return kind <= Step::Join::SINGLE ? all : first + (kind == Step::Join::MARK ? 1 : 0);
    }
    case Step::kGroup: {
      const Step::Group& group = step.group();
      SC_TRY(Check(!group.keeps_empty() || group.keys().empty(), "keys for an empty group"));
      for (const Call& call : group.calls()) SC_TRY(Check(IsSound(call, false), "a wrong call"));
      return group.keys_size() + group.calls_size();
    }
    case Step::kWindow:
      for (const Call& call : step.window().calls()) {
        SC_TRY(Check(IsSound(call, true) && IsSound(call.frame(), step.window()), "a wrong call"));
      }
      return all + step.window().calls_size();
    case Step::kSetOperation:
      SC_TRY(Check(Step::SetOperation::Kind_IsValid(step.set_operation().kind()),
                   "an unknown set operation"));
      return first;
    default:
      return all;
  }
}

Result<Shape> ShapeOf(const Step& step, std::span<const Shape> earlier, ExprCheck check) {
  SC_TRY(Check(HasRightInputs(step), "the wrong number of inputs"));
  Shape shape;
  std::size_t first = 0;
  for (int i = 0; i < step.inputs_size(); ++i) {
    SC_TRY(Check(step.inputs(i) < earlier.size(), "an input that comes after it"));
    const Shape& input = earlier[step.inputs(i)];
    if (i == 0) first = input.width;
    SC_TRY(Check(!step.has_set_operation() || input.width == first, "inputs that differ"));
    shape.input_width += input.width;
    shape.depth = std::max(shape.depth, input.depth + 1);
    const bool may_be_lateral = i == 1 && step.has_join() && step.join().kind() != Step::Join::FULL;
    for (const std::size_t outer : input.outers) {
      if (!may_be_lateral || outer != step.inputs(0)) shape.outers.push_back(outer);
    }
  }
  shape.width = SC_TRY(WidthOf(step, first, shape.input_width));

  Status status;
  ForEachUse(step, shape.input_width, [&](Use use) {
    const std::size_t columns = step.has_scan()                        ? std::size_t{1} << 32
                                : use.reads == Use::Reads::kInputs     ? shape.input_width
                                : use.reads == Use::Reads::kFirstInput ? first
                                                                       : shape.input_width - first;
    if (status) status = check(use.expr, columns);
    if (!status) return;
    ForEachLeaf(use.expr, [&](const Expr& leaf) {
      if (leaf.op() != Expr::OUTER) return;
      const OuterPlace place(leaf);
      shape.outers.push_back(place.step);
      if (step.has_scan() || place.step >= earlier.size() ||
          place.position >= earlier[place.step].width) {
        status = Check(false, "an unknown outer column");
      }
    });
  });
  SC_TRY(status);
  std::ranges::sort(shape.outers);
  shape.outers.erase(std::ranges::unique(shape.outers).begin(), shape.outers.end());
  return shape;
}

// Sums are exact. Of values that are equal and look different, the first may be taken.
bool IgnoresOrder(const Call& call) {
  const pb::Frame& frame = call.frame();
  if (call.function() >= Call::RANK && call.function() <= Call::CUME_DIST) return true;
  return call.function() <= Call::MAX && call.args_size() <= 1 &&
         !(call.distinct() && call.args(0).is_double()) &&
         (frame.unit() != pb::Frame::ROWS || (!frame.has_start() && !frame.has_end()));
}

}  // namespace

bool MayHeedOrder(const Step& step) {
  const Step::SetOperation& set = step.set_operation();
  return step.has_limit() || std::ranges::any_of(step.group().keys(), &Expr::is_double) ||
         !std::ranges::all_of(step.group().calls(), IgnoresOrder) ||
         !std::ranges::all_of(step.window().calls(), IgnoresOrder) ||
         (step.has_set_operation() &&
          (set.kind() != Step::SetOperation::UNION || !set.keeps_repeats()));
}

void ForEachUse(const Step& step, std::size_t input_width, absl::FunctionRef<void(Use)> visit) {
  std::size_t column = step.has_window() ? input_width : 0;
  const auto each_column = [&](const auto& exprs) {
    for (const Expr& expr : exprs) visit({.expr = expr, .column = column++});
  };
  const auto each_key = [&](const auto& sorted) {
    for (const Expr& key : sorted.partition()) visit({key});
    for (const pb::SortKey& key : sorted.order()) visit({key.value()});
  };
  const auto each_call = [&](const auto& calls) {
    for (const Call& call : calls) {
      if (call.has_filter()) visit({.expr = call.filter(), .column = column});
      for (const Expr& arg : call.args()) visit({.expr = arg, .column = column});
      for (const pb::SortKey& key : call.order()) visit({.expr = key.value(), .column = column});
      ++column;
    }
  };
  if (step.scan().has_filter()) visit({step.scan().filter()});
  each_column(step.scan().columns());
  if (step.has_filter()) visit({step.filter().condition()});
  each_column(step.project().columns());
  if (step.has_series()) {
    visit({step.series().start()});
    visit({step.series().stop()});
  }
  for (const Step::Join::Key& key : step.join().keys()) {
    visit({.expr = key.left(), .reads = Use::Reads::kFirstInput});
    visit({.expr = key.right(), .reads = Use::Reads::kSecondInput});
  }
  if (step.join().has_condition()) visit({step.join().condition()});
  for (const Expr& key : step.group().keys()) visit({key});
  column += step.group().keys_size();
  each_call(step.group().calls());
  each_key(step.window());
  each_call(step.window().calls());
  each_key(step.limit());
  for (const Expr& key : step.exchange().keys()) visit({key});
}

void ForEachLeaf(const Expr& expr, absl::FunctionRef<void(const Expr&)> visit) {
  if (expr.op() == Expr::COLUMN || expr.op() == Expr::OUTER) visit(expr);
  for (const Expr& arg : expr.args()) ForEachLeaf(arg, visit);
}

Result<std::vector<Shape>> ShapesOf(const pb::Cuboid& cuboid, ExprCheck check) {
  std::vector<Shape> shapes;
  for (const Step& step : cuboid.steps()) {
    Checkpoint();
    shapes.push_back(SC_TRY(ShapeOf(step, shapes, check)));
    if (shapes.size() > kMostSteps || shapes.back().depth > kMostDepth ||
        shapes.back().width > kMostColumns) {
      return Fail(code::kLimit,
                  absl::StrCat("what a query computes for each entity has more than ", kMostSteps,
                               " steps or ", kMostColumns, " columns, or is more than ", kMostDepth,
                               " steps deep"),
                  "Save part of it as a table, and join that.");
    }
  }
  SC_TRY(Check(shapes.back().outers.empty(), "an outer column that no join provides"));
  return shapes;
}

}  // namespace shellcube::query::relation
