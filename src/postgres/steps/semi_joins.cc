#include "postgres/steps/semi_joins.h"

namespace shellcube::postgres {
namespace {

// Whether a step under `step`, other than the join and those under it, reads that input.
bool IsReadOutside(const Step& step, const Step& join, const Step& input) {
  const auto in = [&](const Step* below) { return IsReadOutside(*below, join, input); };
  return &step != &join &&
         (ReadsAny(AsNode(step.Expressions()), input) || std::ranges::any_of(step.inputs, in));
}

}  // namespace

void MakeSemiJoins(const Step& last, List* results, std::span<Step* const> joins,
                   bool may_reorder) {
  for (Step* join : joins) {
    // PostgreSQL would test every pair, and might fail on any.
    if (join->kind != Step::Kind::kJoin || join->join != pb::Step::Join::INNER ||
        std::ranges::any_of(Each(join->conditions), MayFail))
      continue;
    const auto is_only_tested = [&](const Step& input, const Step& other) {
      return other.HasSource() && !ReadsAny(AsNode(results), input) &&
             !IsReadOutside(last, *join, input);
    };
    Step*& first = join->inputs.front();
    Step*& second = join->inputs.back();
    if (!is_only_tested(*second, *first)) {
      if (!may_reorder || DependsOn(*second, *first) || !is_only_tested(*first, *second)) continue;
      std::swap(first, second);
    }
    join->join = pb::Step::Join::SEMI;
  }
}

}  // namespace shellcube::postgres
