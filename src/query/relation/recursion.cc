#include "query/relation/operators.h"

namespace shellcube::query::relation {

// Each round takes the last one's rows, for all the owners at once.
Result<Rows> RunRecursion(std::size_t index, Scope& scope) {
  const StepPlan& step = scope.step(index);
  Rows last = SC_TRY(scope.Run(step.input(0)));
  Rows all;
  all.Append(Take(last, {}, step.needed));
  if (last.size() != 0) SC_TRY(scope.PrepareToShare(step.input(1)));
  while (last.size() != 0) {
    Rows next;
    const auto compute = [&](std::size_t first, std::size_t count) -> Result<Rows> {
      Rows rows = SC_TRY(Scope(scope, step.input(0), last, first, count).Run(step.input(1)));
      rows.owners = Take(last.owners.Part(first, count), rows.owners);
      return rows;
    };
    const auto take = [&](const Rows& more, std::size_t) -> Result<bool> {
      SC_TRY(scope.Admit(all.size() + next.size() + more.size(), step));
      next.Append(more);
      return true;
    };
    SC_TRY(scope.context().InPieces(last.size(), scope.context().kept[index].pace, compute, take));
    all.Append(Take(next, {}, step.needed));
    last = std::move(next);
  }
  return Take(all, OrderOf(all.owners, scope.owners()), step.needed);
}

}  // namespace shellcube::query::relation
