#include "query/relation/stages.h"

#include <limits>
#include <ranges>

#include "query/cuboid/building.h"
#include "query/expression/expression.h"
#include "query/relation/exchange.h"

namespace shellcube::query::relation {
namespace {

using pb::Expr;
using pb::Step;

bool IsReceived(const Step& step) { return step.has_exchange() && !step.exchange().is_sent(); }

// The steps that those read, and themselves, short of the inputs of any that `stops`.
std::vector<bool> Reached(const pb::Cuboid& cuboid, std::span<const int> from,
                          absl::FunctionRef<bool(const Step&)> stops) {
  std::vector<bool> is_reached(cuboid.steps().size());
  for (const int index : from) is_reached[index] = true;
  for (int index = cuboid.steps_size(); index-- > 0;) {
    if (!is_reached[index] || stops(cuboid.steps(index))) continue;
    for (const std::uint32_t input : cuboid.steps(index).inputs()) is_reached[input] = true;
  }
  return is_reached;
}

struct Stage {
  Stage(const pb::Cuboid& cuboid, std::span<const int> last_steps)
      : has(Reached(cuboid, last_steps, IsReceived)) {
    for (const auto& [index, step] : std::views::enumerate(cuboid.steps())) {
      if (!has[index]) continue;
      reads_slices |= step.has_scan() || step.values().has_entities();
      if (!IsReceived(step)) continue;
      exchanges.push_back(static_cast<int>(index));
      is_on_slices &= step.exchange().to_entities();
    }
  }

  std::vector<bool> has;       // For each step.
  std::vector<int> exchanges;  // That bring it rows.
  bool reads_slices = false;
  bool is_on_slices = true;
};

Stage LastStage(const pb::Cuboid& cuboid) { return {cuboid, {{cuboid.steps_size() - 1}}}; }

Stage StageUnder(const pb::Cuboid& cuboid, std::span<const int> exchanges) {
  std::vector<int> inputs;
  for (const int index : exchanges)
    inputs.push_back(static_cast<int>(cuboid.steps(index).inputs(0)));
  return {cuboid, inputs};
}

// Steps that don't read each other can share a stage, whatever their entities mean.
std::vector<std::vector<int>> BySender(const pb::Cuboid& cuboid, const Stage& stage) {
  std::vector<std::vector<int>> groups(2);
  for (const int index : stage.exchanges)
    groups[StageUnder(cuboid, {{index}}).is_on_slices ? 0 : 1].push_back(index);
  std::erase(groups, std::vector<int>());
  return groups;
}

Expr Leaf(Expr::Op op, std::size_t value) {
  Expr leaf = Node(op, false);
  leaf.set_value(static_cast<std::int64_t>(value));
  return leaf;
}

// A group's rows come in the order of its keys, however its input's came.
bool OnlyGroups(const pb::Cuboid& cuboid, std::span<const int> exchanges) {
  return std::ranges::all_of(cuboid.steps(),
                             [&](const Step& step) {
                               const auto is_received = [&](int input) {
                                 return std::ranges::contains(exchanges, input);
                               };
                               return std::ranges::none_of(step.inputs(), is_received) ||
                                      (step.has_group() && !MayHeedOrder(step));
                             }) &&
         exchanges.back() + 1 < cuboid.steps_size();
}

// Listed rows come in pieces, which must have one order. Sent ones have what their receiver needs.
bool AnswerHeedsOrder(const pb::Cuboid& cuboid) {
  return SentExchange(cuboid) != nullptr ? std::ranges::any_of(cuboid.keys(), IsEntity)
                                         : cuboid.has_row_limit();
}

bool LeadAlike(const Step::Exchange& a, const Step::Exchange& b) {
  return a.slice_bits() == b.slice_bits() && a.first_slice() == b.first_slice() &&
         a.end_slice() == b.end_slice() && a.to_entities() == b.to_entities() &&
         a.columns() == b.columns() && a.passes() == b.passes() &&
         std::ranges::equal(a.places(), b.places());
}

// Steps keep their numbers, which OUTERs have.
Step::Values& Blank(Step& step) {
  step.Clear();
  return *step.mutable_values();
}

void KeepPass(std::uint64_t pass, Step::Exchange& exchange) {
  const std::uint64_t passes = std::max(exchange.passes(), 1U);
  const std::uint64_t first = exchange.first_slice();
  const std::uint64_t slices = exchange.end_slice() - first;
  exchange.set_first_slice(first + (slices * pass / passes));
  exchange.set_end_slice(first + (slices * (pass + 1) / passes));
}

// The facts of other slices would lack the rows that other passes bring.
void Confine(const Step::Exchange& exchange, pb::Cuboid& cuboid) {
  const std::uint64_t width = std::uint64_t{1} << (32 - exchange.slice_bits());
  if ((exchange.end_slice() - exchange.first_slice()) >> exchange.slice_bits() != 0) return;
  cuboid.mutable_slices()->set_first(exchange.first_slice() * width);
  cuboid.mutable_slices()->set_last((exchange.end_slice() * width) - 1);
}

void AddListing(std::span<const StagePlan::Side> sides, bool keeps_order, pb::Cuboid& cuboid) {
  std::size_t width = 0;
  for (const StagePlan::Side& side : sides) width = std::max(width, side.sent.size());
  Step all;
  all.mutable_set_operation()->set_keeps_repeats(true);
  for (const StagePlan::Side& side : sides) {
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
  if (sides.size() > 1) *cuboid.add_steps() = std::move(all);
  const std::size_t first = std::to_underlying(kFirstUserColumn);
  *cuboid.add_keys() = Leaf(Expr::COLUMN, first);
  if (keeps_order) *cuboid.add_keys() = Leaf(Expr::COLUMN, std::to_underlying(kEntityColumn));
  for (std::size_t i = 1; i <= width; ++i) *cuboid.add_keys() = Leaf(Expr::COLUMN, first + i);
  cuboid.set_grain(pb::Cuboid::STEPS);
  cuboid.set_row_limit(std::numeric_limits<std::int64_t>::max());
}

Result<StagePlan::Sender> SenderOf(const pb::Cuboid& whole, std::span<const int> exchanges,
                                   const StagePlan& plan) {
  const Stage stage = StageUnder(whole, exchanges);
  StagePlan::Sender sender{.receives = !stage.exchanges.empty()};
  if (!stage.is_on_slices) {
    sender.columns = whole.steps(stage.exchanges.front()).exchange().columns();
    if (sender.columns == 0) return MalformedExchange();
  }
  const std::vector<bool> is_earlier = Reached(whole, exchanges, [](const Step&) { return false; });
  for (const auto& [step, is_kept] : std::views::zip(whole.steps(), is_earlier)) {
    Step& copy = *sender.cuboid.add_steps();
    is_kept ? copy.CopyFrom(step) : void(Blank(copy));
  }
  std::vector<StagePlan::Side> sides;
  for (const int index : exchanges) {
    sender.cuboid.mutable_steps(index)->mutable_exchange()->set_is_sent(true);
    sides.push_back(*std::ranges::find(plan.sides, index, &StagePlan::Side::step));
  }
  AddListing(sides, plan.keeps_order, sender.cuboid);
  return sender;
}

}  // namespace

std::vector<std::vector<int>> ExchangesByStage(const pb::Cuboid& cuboid) {
  std::vector<std::vector<int>> all;
  const auto visit = [&](this auto self, const Stage& stage) -> void {
    if (!stage.exchanges.empty()) all.push_back(stage.exchanges);
    for (const std::vector<int>& some : BySender(cuboid, stage)) self(StageUnder(cuboid, some));
  };
  visit(LastStage(cuboid));
  return all;
}

Result<StagePlan> StagePlan::Of(pb::Cuboid whole, std::uint32_t pass) {
  SC_TRY(Validate(whole));
  if (!HasExchange(whole)) return MalformedExchange();
  const auto shapes = SC_TRY(ShapesOf(whole, [](const Expr&, std::size_t) { return Status(); }));
  const Stage stage(LastStage(whole));
  if (stage.exchanges.empty() || (stage.reads_slices && !stage.is_on_slices))
    return MalformedExchange();
  for (const int index : stage.exchanges)
    KeepPass(pass, *whole.mutable_steps(index)->mutable_exchange());
  const Step::Exchange& first = whole.steps(stage.exchanges.front()).exchange();
  if (first.columns() == 0 || first.first_slice() == first.end_slice()) return MalformedExchange();
  StagePlan plan{.receiving = whole,
                 .slice_bits = first.slice_bits(),
                 .columns = first.columns(),
                 .passes = std::max(first.passes(), 1U),
                 .most_rows = first.most_rows(),
                 .to_entities = first.to_entities(),
                 .keeps_order = AnswerHeedsOrder(whole)};
  if (plan.to_entities) Confine(first, plan.receiving);
  for (auto [step, is_own] : std::views::zip(*plan.receiving.mutable_steps(), stage.has)) {
    if (!is_own) Blank(step);
    plan.keeps_order |= MayHeedOrder(step);
  }
  plan.keeps_order &= !OnlyGroups(plan.receiving, stage.exchanges);
  for (const int index : stage.exchanges) {
    if (!LeadAlike(whole.steps(index).exchange(), first) || !shapes[index].outers.empty())
      return MalformedExchange();
    plan.sides.push_back({.step = static_cast<std::size_t>(index), .width = shapes[index].width});
    Step::Values& received = Blank(*plan.receiving.mutable_steps(index));
    received.set_has_entities(true);
    for (std::size_t i = 0; i < shapes[index].width; ++i) received.add_columns();
  }
  SC_TRY(Validate(plan.receiving));
  const Plan later(plan.receiving, scan::ColumnsOf(plan.receiving));
  for (Side& side : plan.sides) {
    if (later.steps()[side.step].needed.back()) return MalformedExchange();
    for (std::size_t position = 0; position < side.width; ++position) {
      if (later.steps()[side.step].needed[position]) side.sent.push_back(position);
    }
    side.keys = SentKeys(whole.steps(static_cast<int>(side.step)).exchange(),
                         later.steps()[side.step].needed);
  }
  for (const std::vector<int>& some : BySender(whole, stage))
    plan.senders.push_back(SC_TRY(SenderOf(whole, some, plan)));
  return plan;
}

}  // namespace shellcube::query::relation
