// Expressions that PostgreSQL evaluates ahead, for the engine to look up.
#include "postgres/compile/compiler.h"

namespace shellcube::postgres {
namespace {

// Whether the node may skip some of its operands, so that they mustn't be computed ahead of it.
bool IsLazy(Node* node) {
  return !IsA(node, FuncExpr) && !IsA(node, OpExpr) && !IsA(node, RelabelType) &&
         !IsA(node, CoerceViaIO) && !IsA(node, ScalarArrayOpExpr) && !IsA(node, List);
}

struct ProbeContext {
  const Request* request;
  Node* expression;
};

void NameProbe(void* context) {
  const auto& probe = *static_cast<ProbeContext*>(context);
  errcontext("finding the values that reach %s", Describe(*probe.request, probe.expression));
}

}  // namespace

Var* Compiler::OnlyLevel(Node* node) const {
  Var* only = nullptr;
  const auto reads_other = [&](this auto self, Node* part) -> bool {
    auto* var = As<Var>(part);
    if (var == nullptr) return AnyChild(part, self);
    if (only == nullptr) only = var;
    return var->varno != kFactsVarno || var->varattno != only->varattno;
  };
  if (reads_other(node) || only == nullptr) return nullptr;
  return ColumnOf(*only).role == schema::Role::kLevel ? only : nullptr;
}

Operand Compiler::Tabulate(Node* node) {
  const Tabulation* table = nullptr;
  if (const int varno = OnlyJoinedTable(node)) {
    const JoinPass& pass = *passes_[static_cast<std::size_t>(varno - kFirstJoinedVarno)];
    if (const Vector<SqlValue>* values = TryEvaluateRows(node, pass.fields, pass.codes.size())) {
      table = New<Tabulation>(pass.index, pass.codes, *values);
    }
  } else if (Var* level = OnlyLevel(node)) {
    table = OverMembers(node, *level);
  }
  if (table == nullptr && !may_probe()) {
    blocked_ = true;
    table = New<Tabulation>(terms_.Constant(0));
  }
  return EncodeTabulation(terms_, exprType(node), exprCollation(node),
                          table != nullptr ? *table : OverProbedRows(node));
}

const Tabulation* Compiler::OverMembers(Node* node, Var& level) {
  const Operand column = ColumnValue(level);
  const schema::ColumnDictionary& members = table_.Members(ColumnOf(level));
  auto& table = *New<Tabulation>(column.term);
  Input input{.expression = AsNode(&level)};
  table.from.reserve(members.size() + 1);
  input.values.reserve(members.size() + 1);
  table.from.emplace_back();
  input.values.emplace_back();
  for (std::size_t i = 0; i < members.size(); ++i) {
    const auto member =
        column.form == Form::kLabel ? static_cast<std::int64_t>(i) : members.values()[i];
    table.from.emplace_back(member);
    input.values.emplace_back(Decode(column, member));
  }
  Vector<SqlValue>* values = TryEvaluateRows(node, {&input, 1}, table.from.size());
  if (values == nullptr) return nullptr;
  table.values = std::move(*values);
  return &table;
}

// The largest parts that the engine can compute have the fewest combinations.
void Compiler::CollectInputs(Node* node, bool is_lazy, List*& inputs, Vector<Operand>& operands) {
  ForEachChild(node, [&](Node* child) {
    if (!DependsOnFacts(child) || list_member(inputs, child)) return;
    std::optional<Operand> operand;
    if (IsA(child, Var)) {
      operand = ValueOf(child);
    } else if (!is_lazy && !IsLazy(node) && !IsA(child, List)) {
      operand = WithoutProbes([&] { return ValueOf(child); });
    }
    if (!operand) return CollectInputs(child, is_lazy || IsLazy(node), inputs, operands);
    inputs = lappend(inputs, child);
    operands.push_back(Packed(terms_, *operand));
  });
}

void Compiler::RefuseInputs(Node* node, std::size_t inputs) const {
  Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED,
        psprintf("%s would have to be evaluated for %zu different inputs, which is too many to "
                 "send to the nodes",
                 Describe(request_, node), inputs),
        options_.cautious
            ? "Some of its numbers need more than 64 bits. Cast them to double precision, or "
              "narrow the filter."
            : "Narrow the filter, round the inputs, or cast them to double precision.");
}

const query::AnswerTable& Compiler::ProbeInputs(Node* node, std::span<const Term> keys) {
  ProbeContext probe{.request = &request_, .expression = node};
  ErrorContextCallback naming{
      .previous = error_context_stack, .callback = NameProbe, .arg = &probe};
  error_context_stack = &naming;
  const query::AnswerTable& found = Probe(keys);
  error_context_stack = naming.previous;
  if (found.rows > kMaxProbedRows) RefuseInputs(node, found.rows);
  // Fewer can't be what makes a request too large.
  if (found.rows > std::max<std::size_t>(most_probed_, kMaxProbedRows / 100)) {
    largest_probed_ = node;
    most_probed_ = found.rows;
  }
  return found;
}

const Tabulation& Compiler::OverProbedRows(Node* node) {
  List* expressions = NIL;
  Vector<Operand> operands;
  CollectInputs(node, false, expressions, operands);
  Vector<Term> keys;
  for (const Operand& operand : operands) keys.push_back(operand.term);

  const query::AnswerTable& found = ProbeInputs(node, keys);
  Vector<Input> inputs;
  for (const auto& [expression, operand, column] :
       std::views::zip(Each(expressions), operands, found.keys)) {
    Input& input = inputs.emplace_back(expression, Vector<SqlValue>(found.rows));
    for (std::size_t row = 0; row < found.rows; ++row) {
      if (const Value value = column[row]) input.values[row] = Decode(operand, *value);
    }
  }
  auto& table = *New<Tabulation>(nullptr, Vector<Value>(found.rows), Vector<SqlValue>(found.rows));
  const auto evaluate = [&] { table.values = EvaluateRows(node, inputs, found.rows); };
  if (options_.guards_errors) {
    evaluate();
  } else if (!Succeeds(evaluate)) {
    retry_.emplace(options_).guards_errors = true;
  }
  table.index = terms_.Combination(keys, found.keys, table.from);
  return table;
}

}  // namespace shellcube::postgres
