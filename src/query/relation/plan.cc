#include "query/relation/plan.h"

#include <hwy/contrib/sort/vqsort.h>

#include <ranges>

#include "base/bytes.h"
#include "base/work.h"
#include "query/cuboid/building.h"
#include "query/relation/sources.h"

namespace shellcube::query::relation {
namespace {

using pb::Call;
using pb::Expr;
using pb::Step;

// Formulas build tables for sets and maps if so many rows will repay them.
constexpr std::size_t kExpectedRows = 1 << 18;

bool CallsCanFail(const google::protobuf::RepeatedPtrField<Call>& calls) {
  return std::ranges::any_of(calls, [](const Call& call) {
    return std::ranges::contains(
        std::array{Call::SUM, Call::COMOMENT, Call::NTH, Call::PACK, Call::NTILE}, call.function());
  });
}

void PrepareScan(StepPlan& step) {
  const Step::Scan& scan = step.message->scan();
  pb::Cuboid pass;
  if (scan.has_filter()) *pass.mutable_filter() = scan.filter();
  for (int i = 0; i < scan.columns_size(); ++i) {
    if (!step.needed[i] || IsEntity(scan.columns(i))) continue;
    *pass.add_keys() = scan.columns(i);
    step.columns_read.push_back(i);
  }
  step.pass = std::make_unique<const scan::PassPlan>(std::move(pass));
}

void PrepareValues(StepPlan& step) {
  const Step::Values& values = step.message->values();
  step.values.resize(step.width);
  for (const auto& [field, column, is_needed] :
       std::views::zip(step.values, values.columns(), std::as_const(step.needed))) {
    if (!is_needed) continue;
    std::ranges::copy(column.values(), field.values.Grow(values.rows()));
    if (!column.null_at().empty()) field.nulls = Flags(values.rows(), 0);
    for (const std::uint32_t row : column.null_at()) {
      field.values[row] = 0;
      field.nulls[row] = 1;
    }
  }
  step.by_hash.reserve(values.entities_size());
  for (const std::int64_t entity : values.entities()) {
    step.by_hash.push_back(Mix(entity) >> 32 << 32 | step.by_hash.size());
  }
  hwy::VQSort(step.by_hash.data(), step.by_hash.size(), hwy::SortAscending());
}

}  // namespace

Needs NeedsOf(const Step& step) {
  if (step.has_join()) {
    const Step::Join::Kind kind = step.join().kind();
    if (kind == Step::Join::FULL) return Needs::kAny;
    return kind == Step::Join::INNER || kind == Step::Join::SEMI ? Needs::kBoth : Needs::kFirst;
  }
  if (step.has_set_operation()) {
    const Step::SetOperation::Kind kind = step.set_operation().kind();
    if (kind == Step::SetOperation::UNION) return Needs::kAny;
    return kind == Step::SetOperation::INTERSECT ? Needs::kBoth : Needs::kFirst;
  }
  return step.inputs().empty() || step.group().keeps_empty() ? Needs::kNone : Needs::kFirst;
}

Plan::Plan(pb::Cuboid steps, std::span<const ColumnId> read) : messages_(std::move(steps)) {
  const std::vector<SourceName> names = SourcesOf(messages_);
  origins_ = sources_ = names.size();
  const auto shapes = ShapesOf(messages_, [](const Expr&, std::size_t) { return Status(); });
  for (const auto& [message, shape] : std::views::zip(messages_.steps(), shapes.value())) {
    StepPlan step{shape};
    step.message = &message;
    step.needed.resize(step.width);
    step.origin = message.values().has_entities()
                      ? origins_++
                      : std::ranges::find(names, SourceName::Of(message.scan())) - names.begin();
    step.is_constant =
        !step.is_source() && step.outers.empty() &&
        !std::ranges::contains(message.window().calls(), Call::RANDOM, &Call::function);
    step.can_fail = message.join().kind() == Step::Join::SINGLE ||
                    CallsCanFail(message.group().calls()) || CallsCanFail(message.window().calls());
    ForEachUse(message, step.input_width,
               [&](Use use) { step.can_fail |= !message.has_scan() && CanFail(use.expr); });
    for (const std::size_t input : message.inputs()) {
      step.is_constant &= steps_[input].is_constant;
      step.can_fail |= steps_[input].can_fail;
    }
    steps_.push_back(std::move(step));
  }
  steps_.back().readers = 1;
  for (const ColumnId id : read) {
    if (id < kFirstUserColumn) continue;
    steps_.back().needed[std::to_underlying(id) - std::to_underlying(kFirstUserColumn)] = true;
  }
  for (StepPlan& step : steps_ | std::views::reverse) {
    if (step.readers == 0) continue;
    Checkpoint();
    step.needed_count = std::ranges::count(step.needed, true);
    PassDownNeeds(step);
    PrepareSearch(step);
    if (step.message->has_scan()) PrepareScan(step);
    if (step.message->has_values()) PrepareValues(step);
  }
  for (const StepPlan& step : steps_) {
    if (step.readers != 0 && step.message->has_exchange()) NarrowScanUnder(step);
  }
}

void Plan::PrepareSearch(StepPlan& step) {
  const Step& message = *step.message;
  if (message.join().has_condition()) {
    step.search = Search::Of(message.join().condition(), steps_[step.input(0)].width, nullptr);
  } else if (message.has_filter() && !step.outers.empty() && steps_[step.input(0)].outers.empty()) {
    const bool is_limited = step.readers == 1 && step.last_reader->has_limit();
    step.search = Search::Of(message.filter().condition(), 0,
                             is_limited ? &step.last_reader->limit() : nullptr);
  }
  if (step.search) step.search->ForEachExpr([&](const Expr& part) { Prepare(step, {part}); });
}

void Plan::NarrowScanUnder(const StepPlan& step) {
  const Step::Exchange& exchange = step.message->exchange();
  StepPlan* below = &steps_[step.input(0)];
  while (below->readers == 1 && below->message->has_filter()) below = &steps_[below->input(0)];
  if (below->readers != 1 || !below->pass || exchange.to_entities() ||
      (exchange.end_slice() - exchange.first_slice()) >> exchange.slice_bits() != 0)
    return;
  const auto of_facts = [&](this auto self, Expr& key) -> bool {
    if (key.op() != Expr::COLUMN)
      return key.op() != Expr::OUTER && std::ranges::all_of(*key.mutable_args(), self);
    key = below->message->scan().columns(static_cast<int>(key.value()));
    return true;
  };
  std::vector<Expr> keys(exchange.keys().begin(), exchange.keys().end());
  if (std::ranges::any_of(keys, &Expr::is_double) || std::ranges::any_of(keys, CanFail) ||
      !std::ranges::all_of(keys, of_facts))
    return;
  below->exchange = &exchange;
  below->exchange_keys = std::move(keys);
}

void Plan::PassDownNeeds(StepPlan& step) {
  const Step& message = *step.message;
  const Step::SetOperation& set = message.set_operation();
  const bool compares_all = message.has_set_operation() &&
                            (set.kind() != Step::SetOperation::UNION || !set.keeps_repeats());
  const Needs needs = NeedsOf(message);
  std::size_t first = 0;  // Where the input's columns are among the step's.
  for (int i = 0; i < message.inputs_size(); ++i) {
    StepPlan& input = steps_[step.input(i)];
    ++input.readers;
    input.last_reader = &message;
    if (message.join().kind() == Step::Join::RECURSIVE) input.needed.assign(input.width, true);
    input.narrows_others |=
        needs == Needs::kBoth || (needs == Needs::kAny && step.narrows_others) ||
        (needs == Needs::kFirst && i == 0 && (message.inputs_size() == 2 || step.narrows_others));
    const bool is_shown = !message.has_project() && !message.has_group() &&
                          (i == 0 || message.join().kind() <= Step::Join::SINGLE);
    for (std::size_t column = 0; is_shown && column < input.width; ++column) {
      if (compares_all || step.needed[first + column]) input.needed[column] = true;
    }
    if (message.has_join()) first += input.width;
  }
  if (message.has_scan()) return;
  ForEachUse(message, step.input_width, [&](Use use) {
    if (use.column == Use::kEveryColumn || step.needed[use.column]) Prepare(step, use);
  });
}

void Plan::Prepare(StepPlan& step, const Use& use) {
  formulas_.try_emplace(&use.expr, use.expr, kExpectedRows,
                        [](const Expr& part) { return part.op() == Expr::OUTER; });
  ForEachLeaf(use.expr, [&](const Expr& leaf) {
    if (leaf.op() == Expr::OUTER) {
      const OuterPlace place(leaf);
      steps_[place.step].needed[place.position] = true;
      return;
    }
    StepPlan& first = steps_[step.input(0)];
    const std::size_t position =
        leaf.value() + (use.reads == Use::Reads::kSecondInput ? first.width : 0);
    (position < first.width ? first.needed[position]
                            : steps_[step.input(1)].needed[position - first.width]) = true;
  });
}

}  // namespace shellcube::query::relation
