#include "query/relation/exchange.h"

#include <hwy/contrib/sort/vqsort.h>

#include <limits>
#include <ranges>

#include "base/bytes.h"
#include "base/work.h"
#include "query/cuboid/building.h"
#include "query/expression/expression.h"

namespace shellcube::query::relation {
namespace {

using pb::Expr;
using pb::Step;

// An address is a row's slice, its hash, and then its side.
constexpr int kSideBits = 8;
constexpr std::size_t kMostSides = 1 << kSideBits;

std::uint32_t HashIn(std::int64_t address) {
  return static_cast<std::uint32_t>(address >> kSideBits);
}
std::size_t SideIn(std::int64_t address) { return static_cast<std::size_t>(address) % kMostSides; }

std::unexpected<Error> Malformed() {
  return Fail(code::kProtocol, "a cuboid's steps can't be exchanged as asked");
}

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
  for (const auto& [number, side] : std::views::enumerate(plan.sides)) {
    all.add_inputs(cuboid.steps_size());
    Step& step = *cuboid.add_steps();
    step.add_inputs(side.step);
    Step::Project& project = *step.mutable_project();
    const Expr address = Leaf(Expr::COLUMN, side.width - 1);
    const Expr tag = Leaf(Expr::CONSTANT, number);
    *project.add_columns() = Node(Expr::ADD, false, {&address, &tag});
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

Indexes InOrderOfHash(const Column& addresses) {
  Array<std::uint64_t> words(addresses.size());
  for (std::size_t row = 0; row < words.size(); ++row)
    words[row] = std::uint64_t{HashIn(addresses.values[row])} << 32 | row;
  hwy::VQSort(words.data(), words.size(), hwy::SortAscending());
  Indexes order(words.size());
  std::ranges::transform(words, order.begin(),
                         [](auto word) { return static_cast<std::uint32_t>(word); });
  return order;
}

Indexes InOrderOfHashAndEntity(const Column& addresses, const Column& entities) {
  constexpr std::uint64_t kSign = std::uint64_t{1} << 63;
  WorkVector<hwy::uint128_t> words(addresses.size());
  for (std::size_t row = 0; row < words.size(); ++row) {
    const std::uint64_t entity = entities.values[row] ^ kSign;
    words[row] = {.lo = entity << 32 | row,
                  .hi = std::uint64_t{HashIn(addresses.values[row])} << 32 | entity >> 32};
  }
  hwy::VQSort(words.data(), words.size(), hwy::SortAscending());
  Indexes order(words.size());
  std::ranges::transform(words, order.begin(),
                         [](auto word) { return static_cast<std::uint32_t>(word.lo); });
  return order;
}

Array<std::int64_t> ValuesOf(const Column& column, const Indexes& rows) {
  Array<std::int64_t> values(rows.size());
  std::ranges::transform(rows, values.begin(),
                         [all = column.values.data()](std::uint32_t row) { return all[row]; });
  return values;
}

Field FieldOf(const Column& column, const Indexes& rows) {
  Field field{ValuesOf(column, rows)};
  if (column.nulls.empty()) return field;
  field.nulls = Flags(rows.size());
  for (std::size_t i = 0; i < rows.size(); ++i) {
    field.nulls[i] = column.nulls[rows[i]];
    field.values[i] &= field.nulls[i] - std::int64_t{1};
  }
  return field;
}

}  // namespace

bool HasExchange(const pb::Cuboid& cuboid) {
  return std::ranges::any_of(cuboid.steps(), &Step::has_exchange);
}

Result<Rows> RunExchange(const StepPlan& step, Scope& scope) {
  const Step::Exchange& exchange = step.message->exchange();
  Rows rows = SC_TRY(scope.Run(step.input(0)));
  Array<std::int64_t> addresses(rows.size(), 1);
  for (const Expr& key : exchange.keys()) {
    const Field field = WithOneZero(SC_TRY(scope.Evaluate(key, rows)), key.is_double());
    for (std::size_t row = 0; row < rows.size(); ++row) {
      addresses[row] = static_cast<std::int64_t>(HashWith(addresses[row], field.values[row]));
    }
  }
  for (std::int64_t& address : addresses) {
    const std::uint64_t hash = static_cast<std::uint64_t>(address) >> 32;
    address = static_cast<std::int64_t>(SliceOfHash(exchange, address) << 40 | hash << kSideBits);
  }
  const Indexes kept =
      Where(rows.size(), [&, first = exchange.first_slice(), end = exchange.end_slice()](auto row) {
        return SliceOfListed(addresses[row]) - first < end - first;
      });
  rows.columns.resize(step.input_width);
  rows.columns.push_back({addresses});
  return Take(rows, kept.size() == rows.size() ? Indexes() : kept, step.needed);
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
      return Malformed();
    if (!is_later[index]) {
      Blank(*plan.receiving.mutable_steps(index));
    } else if (!step.has_exchange()) {
      Blank(*plan.sending.mutable_steps(index));
      plan.keeps_order |= MayHeedOrder(step);
    } else {
      plan.slice_bits = step.exchange().slice_bits();
      plan.sides.push_back({.step = static_cast<std::size_t>(index), .width = shapes[index].width});
      Step::Values& received = Blank(*plan.receiving.mutable_steps(index));
      received.set_has_entities(true);
      for (std::size_t i = 0; i < shapes[index].width; ++i) received.add_columns();
    }
  }
  if (plan.sides.empty() || plan.sides.size() > kMostSides) return Malformed();
  SC_TRY(Validate(plan.receiving));
  const Plan later(plan.receiving, scan::ColumnsOf(plan.receiving));
  for (Side& side : plan.sides) {
    for (std::size_t position = 0; position < side.width; ++position) {
      if (later.steps()[side.step].needed[position]) side.sent.push_back(position);
    }
  }
  AddListing(plan);
  return plan;
}

std::size_t ReceivedRows::CountRows(std::size_t step, std::size_t first, std::size_t count) const {
  const Indexes& starts = sides_.at(step).starts;
  return starts[first + count] - starts[first];
}

Rows ReceivedRows::RowsOf(std::size_t step, std::size_t first, std::size_t count) const {
  const Side& side = sides_.at(step);
  const std::size_t size = CountRows(step, first, count);
  const Ranges ranges{side.starts.Part(first, count), side.starts.Part(first + 1, count)};
  Rows rows{.owners = ranges.Numbers(size)};
  for (const Field& column : side.columns)
    rows.columns.push_back(column.Part(side.starts[first], size));
  return rows;
}

Result<Share> Share::Of(const ExchangePlan& plan, GroupTable listed) {
  Share share(plan, std::move(listed));
  const std::vector<Column>& columns = share.listed_.keys;
  const auto is_sound = [&](std::int64_t address) { return SideIn(address) < plan.sides.size(); };
  if (share.listed_.rows >= kNoRow || !std::ranges::all_of(columns.front().values, is_sound))
    return Malformed();
  for (Column& column : share.listed_.keys) {
    if (std::ranges::fold_left(column.nulls, 0, std::bit_or()) == 0) column.nulls.clear();
  }
  share.order_ =
      plan.keeps_order ? InOrderOfHashAndEntity(columns[0], columns[1]) : InOrderOfHash(columns[0]);
  const auto slice_of = [&](std::uint32_t row) {
    return SliceOfListed(columns.front().values[row]);
  };
  for (const std::uint32_t* at = share.order_.begin(); at != share.order_.end();) {
    at = std::ranges::upper_bound(at, share.order_.end(), slice_of(*at), {}, slice_of);
    share.ends_.push_back(static_cast<std::uint32_t>(at - share.order_.begin()));
  }
  return share;
}

ReceivedRows Share::Slice(std::size_t index) const {
  Checkpoint();
  const std::size_t begin = index == 0 ? 0 : ends_[index - 1];
  const Indexes rows = order_.Part(begin, ends_[index] - begin);
  const Array<std::int64_t> addresses = ValuesOf(listed_.keys.front(), rows);
  ReceivedRows received;
  received.id_ = SliceId{(1U << plan_->slice_bits) | SliceOfListed(addresses[0])};
  received.ids_ = Array<std::int64_t>(rows.size());
  Indexes owners(rows.size());
  std::uint32_t count = 0;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    received.ids_[count] = HashIn(addresses[i]);
    count += i == 0 || HashIn(addresses[i]) != HashIn(addresses[i - 1]) ? 1 : 0;
    owners[i] = count - 1;
  }
  received.ids_.Shrink(count);
  for (const auto& [number, side] : std::views::enumerate(plan_->sides)) {
    const Indexes own =
        Where(rows.size(), [&](auto i) { return std::cmp_equal(SideIn(addresses[i]), number); });
    const Indexes listed = Take(rows, own);
    ReceivedRows::Side& held = received.sides_[side.step];
    held.starts = Ranges::Of(Take(owners, own), count + 1).begins;
    held.columns.resize(side.width);
    for (std::size_t column = plan_->keeps_order ? 2 : 1; const std::size_t position : side.sent)
      held.columns[position] = FieldOf(listed_.keys[column++], listed);
  }
  return received;
}

}  // namespace shellcube::query::relation
