// Ungrouped requests, which bring raw rows to PostgreSQL.
#include "postgres/compile/batch.h"
#include "postgres/session/coordinator.h"
#include "postgres/settings.h"

namespace shellcube::postgres {
namespace {

constexpr std::int64_t kFewValues = 20'000;
// A piece takes 18 MB, a few times over on its way, which the smallest gateway has. Each piece
// costs a scan of the filter, and the limit on values makes at most 25.
constexpr std::int64_t kPieceValues = 2'000'000;
// A prime, so that round numbers spread evenly too. Pieces differ in size by about a bin.
constexpr std::int64_t kBins = 4093;

struct Chosen {
  Term condition;
  std::int64_t rows;
};

Chosen AllRows(Compiler& compiler) {
  const query::AnswerTable& total = compiler.Probe({});
  return {.condition = compiler.terms().Truth(true),
          .rows = total.rows == 0 ? 0 : total.aggregates.front().column.values.front()};
}

// Whether the value comes before the other, in the order of the engine's values.
bool Precedes(Value a, Value b, const SortGroupClause& clause) {
  if (!a || !b) return a != b && !a == clause.nulls_first;
  return clause.reverse_sort ? a > b : a < b;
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
  const auto is_sent = [](Node* earlier) { return !IsA(earlier, Const); };
  const Column& column = sample.keys[static_cast<std::size_t>(
      std::ranges::count_if(Each(list_copy_head(request.keys, position)), is_sent))];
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
Chosen LeadingRows(Compiler& compiler, const Request& request, std::int64_t wanted) {
  Terms& terms = compiler.terms();
  const auto& clause = *Nth<SortGroupClause>(request.order, 0);
  const Operand operand =
      compiler.ValueOf(Nth(request.keys, static_cast<int>(clause.tleSortGroupRef)));
  const Term key = GroupingTerm(terms, Ordered(terms, operand));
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

[[noreturn]] void Refuse(const Request& request, std::int64_t rows, std::int64_t limit) {
  const char* cause = psprintf("the query needs " INT64_FORMAT
                               " rows brought to the gateway, and the limit is " INT64_FORMAT,
                               rows, limit);
  if (request.obstacle == nullptr) {
    Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED, cause,
          "Aggregate them, narrow the filter, select fewer columns or add a LIMIT.");
  }
  Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED,
        psprintf("the nodes cannot compute %s, so %s", request.obstacle, cause),
        "Narrow the filter, or aggregate in a subquery first.");
}

Batch Columns(Compiler& compiler, const Request& request, std::int64_t rows) {
  pb::Cuboid& cuboid = compiler.NewCuboid();
  cuboid.set_row_limit(static_cast<std::uint64_t>(rows));
  Batch batch{.cuboid = &cuboid};
  for (Node* key : Each(request.keys)) {
    if (IsA(key, Const)) {
      batch.readers.push_back(ConstantReader(ConstantValue(key)));
      continue;
    }
    const Operand operand = Packed(compiler.terms(), compiler.ValueOf(key));
    batch.readers.push_back(KeyReader(cuboid.keys_size(), operand));
    cuboid.mutable_keys()->UnsafeArenaAddAllocated(Shared(operand.term));
  }
  if (cuboid.keys().empty()) cuboid.add_keys()->set_op(pb::Expr::CONSTANT);
  return batch;
}

// A term that spreads the rows over the bins, or null if they must come at once. It is made from
// the entity, or else from the column that varies most in a sample.
Term Scatter(Compiler& compiler, const Request& request, const query::AnswerTable& sample) {
  // An error in a later piece would come too late for another way to be tried.
  const auto is_stored = [](Node* key) {
    return IsA(key, Const) || (IsA(key, Var) && As<Var>(key)->varno == kFactsVarno);
  };
  if (request.per_entity || !std::ranges::all_of(Each(request.keys), is_stored)) return nullptr;
  Term best = compiler.EntityColumn();
  std::size_t most = best != nullptr ? sample.rows : 1;
  for (const auto& [key, column] :
       std::views::zip(Each(request.keys) | std::views::filter(DependsOnFacts), sample.keys)) {
    Vector<std::int64_t> values(column.values.begin(), column.values.end());
    std::ranges::sort(values);
    const std::size_t different = values.size() - std::ranges::unique(values).size();
    if (different <= most || exprType(key) == FLOAT8OID) continue;
    most = different;
    best = compiler.ValueOf(key).term;
  }
  Terms& terms = compiler.terms();
  return best != nullptr ? terms.Apply(pb::Expr::MODULO, {best, terms.Constant(kBins)}) : nullptr;
}

// At least `rows` of the assumed rows, of which each piece gives its share from some of the bins.
Batch InPieces(Compiler& compiler, const Request& request, Term scatter, std::int64_t rows,
               std::int64_t piece_rows) {
  const query::AnswerTable& bins = compiler.Probe({{scatter}});
  if (bins.rows == 0) return Columns(compiler, request, rows);
  const std::span<const std::int64_t> counts = bins.aggregates.front().column.values;
  const std::int64_t total = std::reduce(counts.begin(), counts.end());
  Vector<Term> conditions;
  Vector<std::uint64_t> shares;
  Vector<Value> chosen;
  Int128 count = 0;
  for (std::size_t bin = 0; bin < bins.rows; ++bin) {
    chosen.push_back(bins.keys.front()[bin]);
    count += counts[bin];
    const auto share = static_cast<std::int64_t>(((count * rows) + total - 1) / total);
    if (share < piece_rows && bin + 1 < bins.rows) continue;
    conditions.push_back(IsAmong(compiler.terms(), scatter, chosen));
    shares.push_back(static_cast<std::uint64_t>(share));
    chosen.clear();
    count = 0;
  }
  Batch batch = Columns(compiler, request, 0);
  batch.later = compiler.Variants(*batch.cuboid, conditions);
  for (const auto& [piece, share] : std::views::zip(batch.later, shares))
    piece->set_row_limit(share);
  // The batch's own table is empty, so that no piece stays in memory.
  auto& nothing = *Own<query::Answer>();
  nothing.tables.emplace_back();
  batch.outcome = {.reply = &NewMessage<pb::BackendReply>(batch.cuboid->GetArena()),
                   .answer = &nothing};
  return batch;
}

}  // namespace

Batch CompileRows(Compiler& compiler, const Request& request) {
  const auto columns = std::ranges::count_if(Each(request.keys), DependsOnFacts);
  const std::int64_t limit = std::min<std::int64_t>(
      CurrentSettings().max_streamed_rows, kMaxStreamedValues / std::max<std::int64_t>(columns, 1));
  const std::optional<std::int64_t> wanted = RowsWanted(request);
  const bool takes_any = wanted && request.order == NIL && *wanted <= limit;
  const std::int64_t piece_rows = kPieceValues / std::max<std::int64_t>(columns, 1);
  if (takes_any && *wanted <= piece_rows) return Columns(compiler, request, *wanted);
  // Most cells hold few facts, and then one request is enough.
  const std::int64_t few = std::min(limit, kFewValues / std::max<std::int64_t>(columns, 1));
  Batch first = Columns(compiler, request, few + 1);
  first.outcome = compiler.Send(*first.cuboid);
  if (first.outcome.answer == nullptr ||
      std::cmp_less_equal(first.outcome.answer->tables.front().rows, few))
    return first;

  // Counting is quick, and fetching rows only to refuse them is not.
  const bool is_top = wanted && request.order != NIL;
  const Term bar =
      is_top ? AsGoodAsSample(compiler, request, *wanted, first.outcome.answer->tables.front())
             : compiler.terms().Truth(true);
  return compiler.Assuming(bar, [&] {
    const Chosen chosen = is_top ? LeadingRows(compiler, request, *wanted) : AllRows(compiler);
    const std::int64_t rows = takes_any ? std::min(*wanted, chosen.rows) : chosen.rows;
    if (rows > limit) Refuse(request, rows, limit);
    return compiler.Assuming(chosen.condition, [&] {
      const Term scatter = rows > piece_rows
                               ? Scatter(compiler, request, first.outcome.answer->tables.front())
                               : nullptr;
      return scatter != nullptr ? InPieces(compiler, request, scatter, rows, piece_rows)
                                : Columns(compiler, request, takes_any ? *wanted : limit + 1);
    });
  });
}

}  // namespace shellcube::postgres
