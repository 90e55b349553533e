#include "postgres/compile/join.h"

namespace shellcube::postgres {
namespace {

struct JoinedRows {
  std::size_t count = 0;
  Vector<Input> fields;

  [[nodiscard]] Vector<SqlValue> Evaluate(Node* expression) const {
    return EvaluateRows(expression, fields, count);
  }

  [[nodiscard]] JoinedRows Only(std::span<const std::size_t> rows) const {
    JoinedRows kept{.count = rows.size()};
    for (const Input& field : fields) {
      Input& copy = kept.fields.emplace_back(field.expression);
      for (const std::size_t row : rows) copy.values.push_back(field.values[row]);
    }
    return kept;
  }
};

void CollectVars(Node* node, List*& vars) {
  const auto* var = As<Var>(node);
  if (var != nullptr && var->varno == kJoinedVarno) Intern(vars, node);
  ForEachChild(node, [&](Node* child) { CollectVars(child, vars); });
}

JoinedRows ReadRows(const Request& request) {
  List* vars = NIL;
  CollectVars(
      AsNode(ListOf(request.filter, request.keys, request.outputs, request.join_conditions)), vars);
  const Vector<SqlValue> records = ElementsOf(ConstantValue(request.joined_rows).value_or(0));
  JoinedRows rows{.count = records.size()};
  for (auto* var : Each<Var>(vars)) {
    Input& field = rows.fields.emplace_back(AsNode(var));
    for (const SqlValue& record : records) {
      bool is_null = false;
      const Datum value =
          GetAttributeByNum(DatumGetHeapTupleHeader(record.value_or(0)), var->varattno, &is_null);
      field.values.push_back(is_null ? SqlValue() : value);
    }
  }
  return rows;
}

JoinedRows Filtered(const JoinedRows& rows, List* conditions) {
  Vector<std::size_t> passing;
  for (const auto& [row, passes] : std::views::enumerate(rows.Evaluate(Conjunction(conditions)))) {
    if (passes && DatumGetBool(*passes)) passing.push_back(static_cast<std::size_t>(row));
  }
  return rows.Only(passing);
}

// Finds the engine's values for each row's join keys, and drops the rows that can match no fact.
Term Match(Compiler& compiler, const Request& request, JoinedRows& rows, Vector<Value>& codes) {
  Vector<Term> keys;
  Vector<Vector<Value>> found;
  for (const auto* test : Each<OpExpr>(request.join_conditions)) {
    const Operand operand = compiler.ValueOf(Nth(test->args, 0));
    Node* joined = Nth(test->args, 1);
    keys.push_back(operand.term);
    found.emplace_back();
    for (const SqlValue& value : rows.Evaluate(joined)) {
      found.back().push_back(value ? Find(operand, *value, exprType(joined)) : Value());
    }
  }
  Vector<std::size_t> matching;
  auto& columns = *Own<std::vector<Column>>(keys.size());
  for (std::size_t row = 0; row < rows.count; ++row) {
    if (!std::ranges::all_of(found, [&](const auto& key) { return key[row].has_value(); }))
      continue;
    matching.push_back(row);
    for (const auto& [column, key] : std::views::zip(columns, found)) column.push_back(key[row]);
  }
  rows = rows.Only(matching);
  codes.resize(rows.count);
  return compiler.terms().Combination(keys, columns, codes);
}

// Rows have the same group if they give the same keys.
Vector<Value> GroupsOf(Terms& terms, const Request& request, const JoinedRows& rows) {
  auto& columns = *Own<std::vector<Column>>();
  Vector<Value> codes;
  for (Node* key : Each(request.keys)) {
    if (!IsJoinedOnly(key)) continue;
    EncodeListed(exprType(key), exprCollation(key), rows.Evaluate(key), codes);
    Column& column = columns.emplace_back();
    for (const Value code : codes) column.push_back(code);
  }
  codes.resize(rows.count);
  terms.Combination(Vector<Term>(columns.size(), terms.Constant(0)), columns, codes);
  return codes;
}

}  // namespace

Vector<JoinPass> PlanJoin(Compiler& compiler, Request& request) {
  JoinedRows rows = ReadRows(request);
  List* local = NIL;
  for (Node* condition : Each(std::exchange(request.filter, NIL))) {
    List*& list = IsJoinedOnly(condition) ? local : request.filter;
    list = lappend(list, condition);
  }
  rows = Filtered(rows, local);
  Vector<Value> codes;
  const Term index = Match(compiler, request, rows, codes);
  const Vector<Value> groups = GroupsOf(compiler.terms(), request, rows);

  Vector<JoinPass> passes;
  for (const Pass& pass : *Own<std::vector<Pass>>(SplitIntoPasses(codes, groups))) {
    JoinPass& planned = passes.emplace_back(index, Vector<Value>(), rows.Only(pass.rows).fields);
    Vector<Entry> weights;
    for (const auto& [row, weight] : std::views::zip(pass.rows, pass.weights)) {
      planned.codes.push_back(codes[row]);
      weights.emplace_back(codes[row], weight);
    }
    if (std::ranges::any_of(pass.weights, [](std::int64_t weight) { return weight > 1; })) {
      planned.weight = compiler.terms().Lookup(index, weights);
    }
  }
  return passes;
}

}  // namespace shellcube::postgres
