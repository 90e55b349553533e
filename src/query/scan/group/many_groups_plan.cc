#include "query/scan/group/many_groups_plan.h"

#include <algorithm>
#include <bit>

#include "query/expression/expression.h"

namespace shellcube::query::scan {
namespace {

using pb::Aggregate;

constexpr std::size_t kMostInputs = 16;

bool Reads(const ManyGroupsPlan::Input& input, const Aggregate& aggregate) {
  const pb::Expr* filter = input.filter.expr;
  return input.is_entity == (aggregate.function() == Aggregate::COUNT_ENTITIES) &&
         (filter == nullptr ? !aggregate.has_filter() : SameExpr(*filter, aggregate.filter())) &&
         (input.arg == nullptr
              ? aggregate.args().empty()
              : !aggregate.args().empty() && SameExpr(*input.arg, aggregate.args(0)));
}

}  // namespace

std::optional<ManyGroupsPlan> ManyGroupsPlan::For(const pb::Cuboid& cuboid,
                                                  const pb::Cuboid& keys) {
  if (cuboid.sets_size() != 1 || cuboid.sets(0).keys_size() < 2) return std::nullopt;
  ManyGroupsPlan plan;
  for (const std::uint32_t key : cuboid.sets(0).keys()) {
    plan.keys.push_back(&keys.keys(static_cast<int>(key)));
  }
  for (const std::uint32_t index : cuboid.sets(0).aggregates()) {
    const Aggregate& aggregate = cuboid.aggregates(static_cast<int>(index));
    if (aggregate.function() > Aggregate::MAX || plan.inputs.size() == kMostInputs) {
      return std::nullopt;
    }
    const std::size_t at =
        std::ranges::find_if(plan.inputs, [&](auto& input) { return Reads(input, aggregate); }) -
        plan.inputs.begin();
    if (at == plan.inputs.size()) {
      const bool may_lack = aggregate.has_filter() || !aggregate.args().empty();
      plan.inputs.push_back(
          {.filter = Condition(aggregate.has_filter() ? &aggregate.filter() : nullptr),
           .arg = aggregate.args().empty() ? nullptr : &aggregate.args(0),
           .is_entity = aggregate.function() == Aggregate::COUNT_ENTITIES,
           .flag = may_lack ? std::uint64_t{1} << (63 - at) : 0});
    }
    if (aggregate.function() != Aggregate::COUNT && plan.inputs[at].word == 0) {
      plan.inputs[at].word = plan.words++;
    }
    plan.outputs.push_back({.kind = KindOf(aggregate), .input = at});
  }
  if (plan.words > kMostWords) return std::nullopt;
  return plan;
}

std::optional<std::vector<int>> ManyGroupsPlan::WidthsFor(
    std::span<const std::size_t> values) const {
  std::vector<int> widths;
  int spare = 63 - static_cast<int>(inputs.size());
  for (const std::size_t count : values) spare -= widths.emplace_back(std::bit_width(count));
  const int each = spare / static_cast<int>(widths.size());
  if (each < 1) return std::nullopt;
  for (int& width : widths) width += each;
  return widths;
}

}  // namespace shellcube::query::scan
