#include "postgres/compile/estimate.h"

#include "postgres/compile/answers.h"
#include "postgres/plan/tables.h"
#include "postgres/session/coordinator.h"

namespace shellcube::postgres {
namespace {

// They take a few milliseconds of a few nodes, and show a filter that passes one fact in 100,000.
constexpr double kSampledFacts = 2e6;

std::int64_t CountIn(const Batch& batch, const Row& row) {
  return DatumGetInt64(batch.readers.back()->Read(row).value_or(0));
}

// By the estimator of Haas and Stokes, which ANALYZE uses too.
double GroupsInAll(const Batch& batch, Row row, double scale) {
  double facts = 0;
  double singles = 0;
  for (; row.index < row.table->rows; ++row.index) {
    const std::int64_t count = CountIn(batch, row);
    facts += static_cast<double>(count);
    singles += count == 1 ? 1 : 0;
  }
  const auto groups = static_cast<double>(row.table->rows);
  return facts == 0 ? groups : facts * groups / (facts - singles + (singles / scale));
}

Request PartitionsOf(Request request) {
  List* keys = NIL;
  List* set = NIL;
  for (int i = 0; i < request.partition_keys; ++i) {
    const Index position = Nth<SortGroupClause>(request.order, i)->tleSortGroupRef;
    keys = lappend(keys, Nth(request.keys, static_cast<int>(position)));
    set = lappend_int(set, i);
  }
  request.keys = keys;
  request.sets = ListOf(set);
  request.order = request.limit = NIL;
  request.partition_keys = 0;
  return request;
}

}  // namespace

Sample ChooseSample(const Snapshot& snapshot, const FactTable& table, double facts) {
  auto& any = NewMessage<pb::Cuboid>(NewArena());
  any.add_keys()->set_op(pb::Expr::CONSTANT);
  any.set_row_limit(1);
  const std::span<const std::uint32_t> starts = SliceStarts(snapshot, table, any);
  const double wanted =
      std::ldexp(facts, 32) / std::max(static_cast<double>(table.description().rows()), 1.0);
  const auto end = std::ranges::find_if(starts, [&](auto start) { return start >= wanted; });
  auto& range = NewMessage<pb::SliceRange>(any.GetArena());
  range.set_last(end == starts.end() ? ~0U : *end - 1);
  return {.slices = &range, .scale = std::ldexp(1 / (range.last() + 1.0), 32)};
}

double EstimateRows(const Snapshot& snapshot, Request request) {
  const bool is_grouped = request.sets != NIL;
  if (is_grouped && request.keys == NIL) return list_length(request.sets);
  const auto wanted = static_cast<double>(RowsWanted(request).value_or(kHighest));
  if (request.partition_keys != 0) return wanted * EstimateRows(snapshot, PartitionsOf(request));
  const Sample sample = ChooseSample(snapshot, snapshot.Table(request.table), kSampledFacts);
  const bool is_by_entity = std::ranges::any_of(Each(request.keys), [&](Node* key) {
    const auto* var = As<Var>(key);
    return var != nullptr && var->varno == kFactsVarno &&
           var->varattno == EntityColumn(request.table);
  });
  // Other groups have only a part of their facts in a sample, so HAVING can't be tested there.
  if (sample.scale > 1 && !is_by_entity) request.having = NIL;
  if (request.having == NIL) request.outputs = NIL;
  request.outputs = lappend(list_copy(request.outputs), AggregateCall(F_COUNT_, NIL));
  request.order = request.limit = NIL;
  if (!is_grouped) {
    request.keys = NIL;
    request.sets = lappend(NIL, NIL);
  }
  double rows = 0;
  for (const Batch& batch : Answer(snapshot, request, {.slices = sample.slices}).batches) {
    for (const auto& [set, table] : std::views::enumerate(batch.outcome.answer->tables)) {
      const Row first{.table = &table};
      if (!is_grouped) {
        rows += table.rows == 0 ? 0 : static_cast<double>(CountIn(batch, first)) * sample.scale;
      } else if (KeepsToOneSlice(*batch.cuboid, static_cast<int>(set))) {
        rows += static_cast<double>(table.rows) * sample.scale;
      } else {
        rows += GroupsInAll(batch, first, sample.scale);
      }
    }
  }
  return std::round(std::min(rows, wanted));
}

}  // namespace shellcube::postgres
