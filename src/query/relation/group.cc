#include "query/relation/calls.h"
#include "query/relation/operators.h"
#include "query/relation/sorted_rows.h"

namespace shellcube::query::relation {
namespace {

using pb::Call;

bool SortsByArgument(const Call& call) {
  return call.function() >= Call::MODE && call.function() <= Call::PERCENTILE_CONT;
}

// `groups` are of the rows in `order`.
Result<Field> RunCall(const Call& call, const Rows& rows, const Indexes& order,
                      const Classes& groups, const Scope& scope) {
  Arguments arguments = SC_TRY(Arguments::Of(call, rows, order, scope));
  const bool by_argument = call.distinct() || SortsByArgument(call);
  if (!by_argument && call.order().empty()) {
    return Aggregate(call, arguments.fields, arguments.Within(groups.ranges, rows.size()));
  }
  if (by_argument) {
    const Key key{.field = WithOneZero(arguments.fields[0], call.args(0).is_double()),
                  .descending = call.descending()};
    const Sorted sorted = Sort(Take(groups.of_row, arguments.places), {&key, 1}, 0);
    arguments.Keep(call.distinct() ? sorted.RowsAt(sorted.peers.ranges.begins) : sorted.order);
  }
  if (!SortsByArgument(call) && !call.order().empty()) {
    const Indexes where = order ? Take(order, arguments.places) : arguments.places;
    std::vector<Key> keys;
    for (const pb::SortKey& key : call.order())
      keys.push_back(SC_TRY(scope.KeyOf(key, rows, where)));
    arguments.Keep(Sort(Take(groups.of_row, arguments.places), keys, 0).order);
  }
  return Aggregate(call, arguments.fields,
                   Ranges::Of(Take(groups.of_row, arguments.places), groups.count()));
}

}  // namespace

Result<Rows> RunGroup(const StepPlan& step, Scope& scope) {
  const pb::Step::Group& group = step.message->group();
  if (const StepPlan& filter = scope.step(step.input(0));
      filter.message->has_filter() && scope.CanSearch(filter, filter.input(0)) && CanTotal(group)) {
    const auto [sorted, of_owner] = SC_TRY(scope.Search(filter, filter.input(0)));
    const Rows outer{.owners = Iota(scope.owners())};
    if (auto totals = SC_TRY(sorted->Total(outer, of_owner, group, step.needed, scope)))
      return Rows{outer.owners, *std::move(totals)};
  }
  const Rows input = SC_TRY(scope.Run(step.input(0)));
  std::vector<Field> values;
  std::vector<Key> keys;
  for (const pb::Expr& key : group.keys()) {
    values.push_back(SC_TRY(scope.Evaluate(key, input)));
    keys.push_back({WithOneZero(values.back(), key.is_double())});
  }
  const Sorted sorted = group.keeps_empty()
                            ? Sorted{.peers = {.of_row = input.owners,
                                               .ranges = Ranges::Of(input.owners, scope.owners())}}
                            : Sort(input.owners, keys, keys.size());
  const Ranges ranges = sorted.peers.ranges;
  Rows rows{group.keeps_empty() ? Iota(scope.owners()) : Take(input.owners, ranges.begins)};
  const Indexes firsts = sorted.RowsAt(ranges.begins);
  for (const Field& key : values) {
    rows.columns.push_back(step.needed[rows.columns.size()] ? Take(key, firsts) : Field());
  }
  for (const Call& call : group.calls()) {
    rows.columns.push_back(step.needed[rows.columns.size()]
                               ? SC_TRY(RunCall(call, input, sorted.order, sorted.peers, scope))
                               : Field());
  }
  return rows;
}

}  // namespace shellcube::query::relation
