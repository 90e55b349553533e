#include "query/plan/solve.h"

#include "base/work.h"
#include "query/plan/solver.h"

namespace shellcube::query {
namespace {

// Below this, sending and merging every group costs about as much as a sample and a census.
constexpr double kManyGroups = 100'000;

bool DropsAtTheEnd(const Lowered& lowered) {
  return DropsGroups(lowered.request) && !DropsGroups(lowered.cuboid) &&
         !lowered.request.sets(0).keys().empty();
}

}  // namespace

pb::Strategy ChooseStrategy(const Lowered& lowered, const TableEstimates& table,
                            pb::Strategy wanted) {
  const bool may_narrow = DropsAtTheEnd(lowered);
  const bool should =
      wanted == pb::STRATEGY_AUTO && may_narrow && GroupsOf(lowered, table) >= kManyGroups;
  if ((should || (may_narrow && wanted == pb::STRATEGY_FIRST_VALUES)) &&
      SuitsFirstValues(lowered, table, !should)) {
    return pb::STRATEGY_FIRST_VALUES;
  }
  if ((should || (may_narrow && wanted == pb::STRATEGY_PRUNE)) && SuitsPruning(lowered, table)) {
    return pb::STRATEGY_PRUNE;
  }
  if ((should || (may_narrow && wanted == pb::STRATEGY_HASHES)) && SuitsHashes(lowered)) {
    return pb::STRATEGY_HASHES;
  }
  const bool exchanges = wanted == pb::STRATEGY_EXCHANGE || wanted == pb::STRATEGY_PASSES;
  return exchanges && !CommonKeys(lowered).empty() ? wanted : pb::STRATEGY_ALL_GROUPS;
}

Result<Answer> Solve(const Lowered& lowered, const TableEstimates& table, const Nodes& nodes,
                     pb::Strategy wanted, std::vector<std::string>& steps) {
  const Solver solver{
      .table = table, .nodes = nodes, .is_forced = wanted != pb::STRATEGY_AUTO, .steps = steps};
  const pb::Strategy strategy = ChooseStrategy(lowered, table, wanted);
  if (strategy != pb::STRATEGY_FIRST_VALUES && strategy != pb::STRATEGY_PRUNE &&
      strategy != pb::STRATEGY_HASHES) {
    return SolveExactly(lowered, solver, strategy);
  }
  Result<Answer> answer = Attempt([&]() -> Result<Answer> {
    if (strategy == pb::STRATEGY_FIRST_VALUES) {
      if (auto first = SC_TRY(SolveByFirstValues(lowered, solver))) return *std::move(first);
    }
    if (strategy == pb::STRATEGY_HASHES) return SolveByPruning(lowered, solver, strategy);
    return SuitsPruning(lowered, table) ? SolveByPruning(lowered, solver, pb::STRATEGY_PRUNE)
                                        : SolveExactly(lowered, solver);
  });
  // A key's values, or a census, may themselves be too many for a small gateway.
  if (answer || !answer.error().Is(code::kOutOfMemory)) return answer;
  return SolveExactly(lowered, solver, pb::STRATEGY_EXCHANGE);
}

}  // namespace shellcube::query
