// clang-format off: PostgreSQL's macros would break it.
#include <hwy/contrib/sort/vqsort.h>
// clang-format on

#include "postgres/compile/join.h"

#include "postgres/compile/wide_bounds.h"

namespace shellcube::postgres {

Vector<SqlValue> JoinedRows::EvaluateOrNull(Node* expression, Column& failed) const {
  if (const Vector<SqlValue>* all = TryEvaluateRows(expression, fields, count)) return *all;
  Vector<SqlValue> values(count);
  for (std::size_t row = 0; row < count; ++row) {
    failed.resize(count);
    if (!Succeeds([&] { values[row] = Only({&row, 1}).Evaluate(expression).front(); }))
      failed.values[row] = 1;
  }
  return values;
}

JoinedRows JoinedRows::Only(std::span<const std::size_t> rows) const {
  JoinedRows kept{.count = rows.size(), .listing = listing};
  for (const Input& field : fields) {
    Input& copy = kept.fields.emplace_back(field.expression);
    copy.values.reserve(rows.size() + 1);
    for (const std::size_t row : rows) copy.values.push_back(field.values[row]);
  }
  return kept;
}

void JoinedRows::Filter(Vector<Value>& codes, List* conditions) {
  if (conditions == NIL) return;
  Vector<std::size_t> passing;
  const Vector<Value> all = std::exchange(codes, {});
  const Vector<SqlValue> results = Evaluate(Conjunction(conditions));
  for (std::size_t row = 0; row < count; ++row) {
    if (!DatumGetBool(results[row].value_or(0))) continue;
    passing.push_back(row);
    if (!all.empty()) codes.push_back(all[row]);
  }
  *this = Only(passing);
}

namespace {

JoinedRows ReadAsGiven(Node* array, const List* fields) {
  const Vector<SqlValue> records = ElementsOf(ConstantValue(array).value_or(0));
  JoinedRows rows{.count = records.size()};
  for (Node* var : Each(fields)) rows.fields.emplace_back(var).values.reserve(rows.count + 1);
  TupleDesc columns = nullptr;
  for (const SqlValue& record : records) {
    HeapTupleData tuple{.t_data = DatumGetHeapTupleHeader(record.value_or(0))};
    if (columns == nullptr)
      columns = lookup_rowtype_tupdesc_copy(RECORDOID, HeapTupleHeaderGetTypMod(tuple.t_data));
    for (Input& field : rows.fields) {
      bool is_null = false;
      const Datum value =
          heap_getattr(&tuple, As<Var>(field.expression)->varattno, columns, &is_null);
      field.values.push_back(is_null ? SqlValue() : value);
    }
  }
  for (std::size_t i = 0; i < rows.fields.size() && columns != nullptr; ++i) {
    const Var& field = *As<Var>(rows.fields[i].expression);
    if (TupleDescAttr(columns, field.varattno - 1)->atttypid == get_array_type(field.vartype))
      rows.listing = i;
  }
  return rows;
}

JoinedRows Unlisted(const JoinedRows& rows) {
  if (!rows.listing) return rows;
  Vector<std::size_t> sources;
  Vector<SqlValue> keys;
  for (std::size_t row = 0; row < rows.count; ++row) {
    std::ranges::copy(ElementsOf(rows.fields[*rows.listing].values[row].value_or(0)),
                      std::back_inserter(keys));
    sources.resize(keys.size(), row);
  }
  JoinedRows all = rows.Only(sources);
  all.fields[*rows.listing].values = std::move(keys);
  return all;
}

}  // namespace

JoinedRows ReadRecords(Node* array, const List* fields) {
  return Unlisted(ReadAsGiven(array, fields));
}

const Var* BareKey(const JoinedTable& table, const Request& request) {
  if (list_length(table.keys) != 1) return nullptr;
  const JoinKey key = UnpackKey(Nth<List>(table.keys, 0));
  List* others = lappend(RowExpressions(request), table.conditions);
  for (const List* join : Each<List>(request.joins)) {
    for (const List* each : Each<List>(UnpackJoin(join).keys))
      others = lappend(others, UnpackKey(each).facts);
  }
  const auto* column = As<Var>(key.joined);
  const bool is_bare = column != nullptr && !key.matches_null && column->vartype != NUMERICOID &&
                       !std::ranges::contains(Each<Var>(JoinedVars(AsNode(others), table.varno)),
                                              column->varattno, &Var::varattno);
  return is_bare ? column : nullptr;
}

namespace {

// Adds the row of NULLs that a LEFT JOIN gives to the facts that match nothing. Its code is NULL.
Term AddNullRow(Terms& terms, Term index, JoinedRows& rows, Vector<Value>& codes) {
  index = terms.Densify(index, codes);
  ++rows.count;
  for (Input& field : rows.fields) field.values.emplace_back();
  codes.emplace_back();
  return index;
}

// Finds the engine's values for each row's join keys, and drops the rows that can match no fact.
Term Match(Compiler& compiler, const JoinedTable& table, JoinedRows& rows, Vector<Value>& codes) {
  Vector<Term> keys;
  Vector<Vector<Value>> found;
  Vector<std::uint8_t> matches(rows.count, 1);
  for (const JoinKey key : Each<List>(table.keys) | std::views::transform(UnpackKey)) {
    const Operand operand = compiler.ValueOf(key.facts);
    keys.push_back(ComparedTerm(compiler.terms(), operand));
    found.emplace_back();
    bool has_wide = false;
    for (std::size_t row = 0; const SqlValue& value : rows.Evaluate(key.joined)) {
      found.back().push_back(value ? Find(operand, *value, exprType(key.joined)) : Value());
      if (!found.back().back() && (value || !key.matches_null)) matches[row] = 0;
      has_wide = has_wide || (!found.back().back() && IsWideBound(operand, value));
      ++row;
    }
    // Such rows are dropped, which is right only if no fact's key overflows.
    if (has_wide) {
      Terms& terms = compiler.terms();
      compiler.Probe(
          {{terms.If(NeverUnlessWide(terms, operand.term), terms.Constant(1), terms.Constant(0))}});
    }
    // A NULL code stands for no match, and a combination of two keys has none.
    if (key.matches_null && list_length(table.keys) == 1) {
      keys.push_back(compiler.terms().Constant(0));
      found.emplace_back(rows.count, 0);
    }
  }
  Vector<std::size_t> matching;
  auto& columns = *Own<std::vector<Column>>(keys.size());
  for (std::size_t row = 0; row < rows.count; ++row) {
    if (matches[row] == 0) continue;
    matching.push_back(row);
    for (const auto& [column, key] : std::views::zip(columns, found)) column.push_back(key[row]);
  }
  rows = rows.Only(matching);
  codes.resize(rows.count);
  return compiler.terms().Combination(keys, columns, codes);
}

// The same for rows that list their keys, so that all later work is for each row and not each key.
// Null, having changed nothing, if a key repeats.
Term MatchListed(Compiler& compiler, const JoinKey& key, JoinedRows& rows, Vector<Value>& codes) {
  constexpr std::uint64_t kSign = std::uint64_t{1} << 63;
  const Operand operand = compiler.ValueOf(key.facts);
  const Oid type = exprType(key.joined);
  auto& pairs = *Own<std::vector<hwy::K64V64>>();
  Vector<std::size_t> matching;
  for (std::size_t row = 0; row < rows.count; ++row) {
    const std::size_t before = pairs.size();
    for (const SqlValue& value :
         ElementsOf(rows.fields[rows.listing.value_or(0)].values[row].value_or(0))) {
      if (const Value code = Find(operand, value.value_or(0), type))
        pairs.push_back({.value = matching.size(), .key = *code ^ kSign});
    }
    if (pairs.size() > before) matching.push_back(row);
  }
  hwy::VQSort(pairs.data(), pairs.size(), hwy::SortAscending());
  if (std::ranges::adjacent_find(pairs, {}, &hwy::K64V64::key) != pairs.end()) return nullptr;
  Vector<Entry> entries;
  entries.reserve(pairs.size());
  for (const hwy::K64V64& pair : pairs) entries.emplace_back(pair.key ^ kSign, pair.value);
  rows = rows.Only(matching);
  rows.fields.erase(rows.fields.begin() + static_cast<int>(rows.listing.value_or(0)));
  rows.listing.reset();
  for (std::size_t row = 0; row < rows.count; ++row) codes.emplace_back(row);
  return compiler.terms().Lookup(ComparedTerm(compiler.terms(), operand), entries);
}

// Rows have the same group if they give the same keys.
Vector<Value> GroupsOf(Terms& terms, const Request& request, int varno, const JoinedRows& rows) {
  auto& columns = *Own<std::vector<Column>>();
  auto& failed = *Own<Column>();  // Or a row whose key is NULL could stand for one that fails.
  Vector<Value> codes;
  for (Node* key : Each(request.keys)) {
    if (OnlyJoinedTable(key) != varno) continue;
    const Operand listed =
        EncodeListed(exprType(key), exprCollation(key), rows.EvaluateOrNull(key, failed), codes);
    Column& column = columns.emplace_back();
    for (const Value code : codes) column.push_back(ComparedCode(listed, code));
  }
  if (failed.size() != 0) columns.push_back(failed);
  codes.resize(rows.count);
  terms.Combination(Vector<Term>(columns.size(), terms.Constant(0)), columns, codes);
  return codes;
}

}  // namespace

Vector<JoinPass> PlanJoin(Compiler& compiler, const JoinedTable& table, Request& request) {
  JoinedRows rows = ReadAsGiven(
      table.rows, JoinedVars(AsNode(lappend(RowExpressions(request), request.joins)), table.varno));
  if (BareKey(table, request) == nullptr) rows = Unlisted(rows);
  List* own = NIL;
  for (Node* condition : Each(std::exchange(request.filter, NIL))) {
    // A constant may be what is left of a condition that the planner relied on to make keys unique.
    const bool is_own = OnlyJoinedTable(condition) == table.varno || !DependsOnFacts(condition);
    List*& list = is_own && !table.is_lookup ? own : request.filter;
    list = lappend(list, condition);
    // Those may be the keys of a later table.
    if (&list == &own && IsA(condition, Const)) request.filter = lappend(request.filter, condition);
  }
  Vector<Value> codes;
  rows.Filter(codes, table.is_outer ? table.conditions : own);
  Term index = rows.listing
                   ? MatchListed(compiler, UnpackKey(Nth<List>(table.keys, 0)), rows, codes)
                   : nullptr;
  if (index == nullptr) index = Match(compiler, table, rows = Unlisted(rows), codes);
  if (table.is_outer) {
    index = AddNullRow(compiler.terms(), index, rows, codes);
    rows.Filter(codes, own);
  }
  const Vector<Value> groups = GroupsOf(compiler.terms(), request, table.varno, rows);

  Vector<JoinPass> passes;
  for (const Pass& pass : *Own<std::vector<Pass>>(SplitIntoPasses(codes, groups))) {
    JoinPass& planned =
        passes.emplace_back(table.varno, index, Vector<Value>(), rows.Only(pass.rows).fields);
    Vector<Entry> weights;
    for (const auto& [row, weight] : std::views::zip(pass.rows, pass.weights)) {
      planned.codes.push_back(codes[row]);
      weights.emplace_back(codes[row], weight);
    }
    if (std::ranges::any_of(pass.weights, [](std::int64_t weight) { return weight > 1; })) {
      planned.weight = compiler.terms().Lookup(index, weights);
    }
  }
  const bool has_weights =
      std::ranges::any_of(passes, [](const JoinPass& pass) { return pass.weight != nullptr; });
  if ((table.must_be_unique && passes.size() > 1) ||
      ((table.must_be_unique || table.must_differ) && has_weights)) {
    ResetPlanCache();
    Raise(ERRCODE_T_R_SERIALIZATION_FAILURE,
          "a joined table has gained repeated keys since the query was planned",
          "Run the statement again.");
  }
  return passes;
}

}  // namespace shellcube::postgres
