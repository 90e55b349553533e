// Ungrouped requests, which bring raw rows to PostgreSQL.
#include "postgres/compile/batch.h"
#include "postgres/compile/group_limits.h"
#include "postgres/compile/row_limits.h"

namespace shellcube::postgres {
namespace {

// The size of the first request, which is wasted if there turn out to be more rows.
constexpr std::int64_t kFewValues = 20'000;

bool IsSent(Node* key) { return !IsA(key, Const); }

ChosenRows AllRows(Compiler& compiler) {
  const query::AnswerTable& total = compiler.Probe({});
  return {.condition = compiler.terms().Truth(true),
          .rows = total.rows == 0 ? 0 : total.aggregates.front().column.values.front()};
}

// No row that sorts after the `wanted`th of any sample is among the first.
Term AsGoodAsSample(Compiler& compiler, const Request& request, std::int64_t wanted,
                    const query::AnswerTable& sample) {
  Terms& terms = compiler.terms();
  const auto& clause = *Nth<SortGroupClause>(request.order, 0);
  const auto position = static_cast<int>(clause.tleSortGroupRef);
  Node* key = Nth(request.keys, position);
  if (!IsA(key, Var) || As<Var>(key)->varno != kFactsVarno || exprType(key) == TEXTOID ||
      std::cmp_greater(wanted, sample.rows))
    return terms.Truth(true);
  const Column& column = sample.keys[static_cast<std::size_t>(
      std::ranges::count_if(Each(list_copy_head(request.keys, position)), IsSent))];
  Vector<Value> values;
  for (std::size_t row = 0; row < sample.rows; ++row) values.push_back(column[row]);
  const auto bar = values.begin() + (wanted - 1);
  std::ranges::nth_element(values, bar, [&](Value a, Value b) { return Precedes(a, b, clause); });
  const Term term = compiler.ValueOf(key).term;
  const Value last = *bar;
  if (!last) return clause.nulls_first ? terms.IsNull(term) : terms.Truth(true);
  // One more, since -0 and 0 are neighbours that sort as equals.
  pb::ValueSet set = clause.reverse_sort ? RangeSet(Int128{*last} - 1, kHighest)
                                         : RangeSet(kLowest, Int128{*last} + 1);
  set.set_has_null(clause.nulls_first);
  return terms.InSet(term, set);
}

// The first rows have one of the first values of the first sort key.
ChosenRows LeadingRows(Compiler& compiler, const Request& request, std::int64_t wanted) {
  if (request.limits_ranks()) return FirstOfEachPartition(compiler, request, wanted);
  Terms& terms = compiler.terms();
  const auto& clause = *Nth<SortGroupClause>(request.order, 0);
  Node* value = Nth(request.keys, static_cast<int>(clause.tleSortGroupRef));
  const Compound parts = compiler.PartsOf(value, Use::kOrder);
  const Term key = parts.rough != nullptr ? parts.rough : parts.terms.front();
  auto& top = *Own<pb::TopN>();
  AddOrder(top, wanted, clause);
  const query::AnswerTable& first = compiler.Probe({{key}}, &top);

  // Fewer values may already have enough rows.
  Vector<std::pair<Value, std::int64_t>> counts;
  for (std::size_t row = 0; row < first.rows; ++row) {
    counts.emplace_back(first.keys.front()[row], first.aggregates.front().column.values[row]);
  }
  std::ranges::sort(
      counts, [&](const auto& a, const auto& b) { return Precedes(a.first, b.first, clause); });
  Vector<Value> values;
  std::int64_t rows = 0;
  for (const auto& [value, count] : counts) {
    values.push_back(value);
    rows += count;
    if (rows >= wanted) break;
  }
  return {.condition = IsAmong(terms, key, values), .rows = rows};
}

[[noreturn]] void Refuse(const Request& request, std::int64_t rows, const RowLimit& limit) {
  const char* cause = psprintf("the query needs " INT64_FORMAT
                               " rows brought to the gateway, and the limit is " INT64_FORMAT,
                               rows, limit.rows);
  if (request.obstacle == nullptr) {
    Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED, cause,
          psprintf("Narrow the filter, %s, or %s.",
                   request.limit == NIL ? "add a LIMIT" : "lower the LIMIT", limit.remedy));
  }
  Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED,
        psprintf("the nodes cannot compute %s, so %s", request.obstacle, cause),
        psprintf("Rewrite that part, narrow the filter, or %s.", limit.remedy));
}

Batch Columns(Compiler& compiler, const Request& request, std::int64_t rows) {
  pb::Cuboid& cuboid = compiler.NewCuboid();
  cuboid.set_row_limit(static_cast<std::uint64_t>(rows));
  Batch batch{.cuboid = &cuboid};
  // Each column has one key in its own place. A compound's other terms follow them all.
  const auto sent = std::ranges::count_if(Each(request.keys), IsSent);
  Vector<Term> further;
  for (Node* key : Each(request.keys)) {
    if (const std::optional<Compound> value = compiler.CompoundOf(key, Use::kValue)) {
      Vector<int> positions{cuboid.keys_size()};
      cuboid.mutable_keys()->UnsafeArenaAddAllocated(Shared(value->terms.front()));
      for (const Term term : std::span(value->terms).subspan(1)) {
        positions.push_back(static_cast<int>(sent + std::ssize(further)));
        further.push_back(term);
      }
      batch.readers.push_back(CompoundReader(*value, positions));
      continue;
    }
    if (!IsSent(key)) {
      batch.readers.push_back(ConstantReader(ConstantValue(key)));
      continue;
    }
    const Operand operand = Packed(compiler.terms(), compiler.ValueOf(key));
    batch.readers.push_back(KeyReader(cuboid.keys_size(), operand));
    cuboid.mutable_keys()->UnsafeArenaAddAllocated(Shared(operand.term));
  }
  for (const Term term : further) cuboid.mutable_keys()->UnsafeArenaAddAllocated(Shared(term));
  if (cuboid.keys().empty()) cuboid.add_keys()->set_op(pb::Expr::CONSTANT);
  return batch;
}

// Other options may encode a step's keys otherwise, which moves rows between the slices of an
// exchange and settles ties anew. So any value that needs them must be met before the first piece.
void TryEveryValue(Compiler& compiler, const pb::Cuboid& rows) {
  pb::Cuboid& probe = compiler.CountBy({});
  for (const pb::Expr& key : rows.keys()) {
    if (key.args().empty()) continue;
    probe.mutable_sets(0)->add_aggregates(probe.aggregates_size());
    probe.mutable_aggregates()->UnsafeArenaAddAllocated(
        NewAggregate(probe.GetArena(), pb::Aggregate::MAX, {&key}, compiler.terms().Truth(true)));
  }
  if (probe.aggregates_size() > 1) compiler.Ask(probe);
}

}  // namespace

Batch CompileRows(Compiler& compiler, const Request& request) {
  const auto columns = std::ranges::count_if(Each(request.keys), DependsOnFacts);
  const RowLimit limit = LimitOnFacts();
  const std::optional<std::int64_t> wanted = RowsWanted(request);
  const bool takes_any = wanted && request.order == NIL && *wanted <= limit.rows;
  const std::int64_t piece_rows = PieceRows(columns);
  if (takes_any && *wanted <= piece_rows) return Columns(compiler, request, *wanted);
  // Most cells hold few facts, and then one request is enough. So it is for all of a small table.
  const std::int64_t at_once = std::min(limit.rows, piece_rows);
  const std::int64_t few = !wanted && std::cmp_less_equal(compiler.facts(), at_once)
                               ? at_once
                               : std::min(at_once, kFewValues / std::max<std::int64_t>(columns, 1));
  Batch first = Columns(compiler, request, few + 1);
  first.outcome = compiler.Send(*first.cuboid);
  if (first.outcome.answer == nullptr ||
      std::cmp_less_equal(first.outcome.answer->tables.front().rows, few))
    return first;

  // Counting is quick, and fetching rows only to refuse them is not.
  const bool is_top = wanted && request.order != NIL;
  const Term bar =
      is_top && !request.limits_ranks()
          ? AsGoodAsSample(compiler, request, *wanted, first.outcome.answer->tables.front())
          : compiler.terms().Truth(true);
  return compiler.Assuming(bar, [&] {
    const ChosenRows chosen = is_top ? LeadingRows(compiler, request, *wanted) : AllRows(compiler);
    const std::int64_t rows = takes_any ? std::min(*wanted, chosen.rows) : chosen.rows;
    if (rows > limit.rows) Refuse(request, rows, limit);
    return compiler.Assuming(chosen.condition, [&] {
      Batch batch = Columns(compiler, request, takes_any ? *wanted : limit.rows);
      if (rows <= piece_rows) return batch;
      if (request.steps != NIL) TryEveryValue(compiler, *batch.cuboid);
      batch.pieces = &compiler.InPieces(*batch.cuboid);
      batch.rows_in_pieces = rows;
      return batch;
    });
  });
}

}  // namespace shellcube::postgres
