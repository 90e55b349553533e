// Expressions that PostgreSQL evaluates ahead, for the engine to look up.
#include "postgres/compile/row_limits.h"
#include "postgres/compile/shown_members.h"
#include "postgres/compile/spellings.h"
#include "postgres/compile/steps.h"
#include "postgres/harmless.h"
#include "postgres/session/statement.h"
#include "query/expression/expression.h"

namespace shellcube::postgres {
namespace {

// Whether the node may skip some of its operands, so that they mustn't be computed ahead of it.
bool IsLazy(Node* node) {
  return !IsA(node, FuncExpr) && !IsA(node, OpExpr) && !IsA(node, RelabelType) &&
         !IsA(node, CoerceViaIO) && !IsA(node, ScalarArrayOpExpr) && !IsA(node, List);
}

// NULL, and then a level's members, ascending as the engine's values.
struct Members {
  Operand column;
  const schema::ColumnDictionary& dictionary;
  const std::vector<std::int64_t>* shown;  // If set, only these.

  Members(const Operand& operand, const Snapshot& snapshot, Level level, Node* reader)
      : column(operand),
        dictionary(level.table->Members(*level.column)),
        shown((IsHarmless(reader) ? NeededMembers : MembersForUsersCode)(snapshot, *level.table,
                                                                         *level.column)) {}

  [[nodiscard]] std::size_t size() const {
    return (shown != nullptr ? shown->size() : dictionary.values().size()) + 1;
  }
  [[nodiscard]] Value At(std::size_t row) const {
    if (row == 0) return std::nullopt;
    if (shown != nullptr) return (*shown)[row - 1];
    return dictionary.values()[static_cast<std::ptrdiff_t>(row - 1)];
  }
  [[nodiscard]] Input AsInput(Var& level) const {
    return {.expression = AsNode(&level),
            .make = Own<std::function<SqlValue(std::size_t)>>([*this](std::size_t row) {
              return At(row).transform([&](std::int64_t member) { return Decode(column, member); });
            })};
  }
};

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
    return var->varno != only->varno || var->varattno != only->varattno;
  };
  if (reads_other(node) || only == nullptr) return nullptr;
  return LevelOf(*only) ? only : nullptr;
}

const JoinPass* Compiler::OnlyTable(Node* node) const {
  if (steps_ != nullptr) return steps_->OnlyTable(node);
  const int varno = OnlyJoinedTable(node);
  return varno != 0 ? passes_[static_cast<std::size_t>(varno - kFirstJoinedVarno)] : nullptr;
}

Operand Compiler::ListedValue(Node* node) {
  const Operand operand = Packed(terms_, ValueOf(node));
  if (operand.form == Form::kListed || operand.labels != nullptr) return operand;
  const Column& found = ProbeInputs(node, {{operand.term}}).keys.front();
  auto& table = *New<Tabulation>(operand.term);
  for (std::size_t row = 0; row < found.size(); ++row) {
    table.from.push_back(found[row]);
    table.values.push_back(
        found[row].transform([&](std::int64_t value) { return Decode(operand, value); }));
  }
  return ListedTabulation(terms_, exprType(node), exprCollation(node), table);
}

Operand Compiler::Tabulate(Node* node) {
  ++look_ups_;
  const Tabulation* table = nullptr;
  if (const JoinPass* pass = OnlyTable(node)) {
    if (const Vector<SqlValue>* values = TryEvaluateRows(node, pass->fields, pass->codes.size())) {
      table = New<Tabulation>(pass->index, pass->codes, *values);
    }
  } else if (Var* level = OnlyLevel(node)) {
    table = OverMembers(node, *level);
  } else {
    table = OverListed(node);
  }
  if (table == nullptr && !may_probe()) {
    blocked_ = true;
    table = New<Tabulation>(terms_.Constant(0));
  }
  return EncodeTabulation(terms_, exprType(node), exprCollation(node),
                          table != nullptr ? *table : OverProbedRows(node));
}

const Tabulation* Compiler::OverMembers(Node* node, Var& level) {
  const Members members(ColumnValue(level), snapshot_, LevelOf(level), node);
  Vector<SqlValue>* values = TryEvaluateRows(node, {{members.AsInput(level)}}, members.size());
  if (values == nullptr) return nullptr;
  auto& table =
      *New<Tabulation>(members.column.term, Vector<Value>(members.size()), std::move(*values));
  for (std::size_t row = 0; row < members.size(); ++row) table.from[row] = members.At(row);
  return &table;
}

const Tabulation* Compiler::OverListed(Node* node) {
  // Evaluating more takes longer than a probe of a few million facts.
  constexpr std::size_t kMostValues = 100'000;
  List* inputs = NIL;
  Vector<Operand> operands;
  const auto collect = [&] {
    CollectInputs(node, false, inputs, operands);
    return operands.size() == 1 && operands.front().form == Form::kListed &&
           operands.front().listed.size() <= kMostValues;
  };
  // A list may hold labels that a policy hides, or that only removed facts had.
  const auto has_removed = [](const auto& one) { return one->description().has_erased_rows(); };
  if (steps_ == nullptr || !StatementPolicies().empty() ||
      (std::ranges::any_of(snapshot_.tables(), has_removed) && !IsHarmless(node)) ||
      !WithoutProbes(collect).value_or(false))
    return nullptr;
  const Operand& operand = operands.front();
  Input input{.expression = Nth(inputs, 0),
              .values = {operand.listed.begin(), operand.listed.end()}};
  input.values.emplace_back();
  const Vector<SqlValue>* values = TryEvaluateRows(node, {&input, 1}, input.values.size());
  if (values == nullptr) return nullptr;
  auto* table = New<Tabulation>(operand.term, Vector<Value>(values->size()), *values);
  for (std::size_t row = 0; row < operand.listed.size(); ++row)
    table->from[row] = static_cast<std::int64_t>(row);
  return table;
}

// It keeps a bit for each member, where a Tabulation would keep a hundred bytes.
Term Compiler::MembersWhere(Node* condition, bool wanted) {
  Var* level = OnlyLevel(condition);
  if (level == nullptr) return nullptr;
  ++look_ups_;
  const Members members(ColumnValue(*level), snapshot_, LevelOf(*level), condition);
  Vector<bool> passes(members.size());
  const bool succeeds = Succeeds([&] {
    ForEachResult(condition, {{members.AsInput(*level)}}, members.size(),
                  [&](std::size_t row, SqlValue value) {
                    passes[row] = value && DatumGetBool(*value) == wanted;
                  });
  });
  if (!succeeds) return nullptr;
  pb::ValueSet set;
  set.set_has_null(passes[0]);
  for (std::size_t row = 1; row < members.size(); ++row) {
    if (const Value member = members.At(row); member && passes[row])
      AppendRange(set, *member, *member);
  }
  return terms_.InSet(members.column.term, set);
}

// The largest parts that the engine can compute have the fewest combinations.
void Compiler::CollectInputs(Node* node, bool is_lazy, List*& inputs, Vector<Operand>& operands) {
  if (auto* var = As<Var>(node)) {
    inputs = lappend(inputs, node);
    return operands.push_back(StoredCompound(node) != nullptr ? VariableValue(*var)
                                                              : Packed(terms_, ValueOf(node)));
  }
  ForEachChild(node, [&](Node* child) {
    if (!DependsOnFacts(child) || list_member(inputs, child)) return;
    std::optional<Operand> operand;
    if (!IsA(child, Var) && !is_lazy && !IsLazy(node) && !IsA(child, List))
      operand = WithoutProbes([&] { return ValueOf(child); });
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
        has_overflowed()
            ? "The nodes left it to PostgreSQL, since some value is out of their range. Filter "
              "such values out, or narrow the filter."
            : "The nodes can't compute it. Narrow the filter, or write it with the functions that "
              "the SQL reference lists under \"What expressions cost\".");
}

const query::AnswerTable& Compiler::ProbeInputs(Node* node, std::span<const Term> keys) {
  ProbeContext probe{.request = &request_, .expression = node};
  ErrorContextCallback naming{
      .previous = error_context_stack, .callback = NameProbe, .arg = &probe};
  error_context_stack = &naming;
  const query::AnswerTable& found = Probe(keys);
  error_context_stack = naming.previous;
  // Their look-ups may already fill a request.
  if (has_slow_way_ && found.rows > kMaxProbedRows / 4) {
    retry_.emplace(options_).is_patient = true;
    return Probe(keys);
  }
  if (found.rows > kMaxProbedRows) RefuseInputs(node, found.rows);
  // The user's own function sees each, and may keep it.
  if (!IsHarmless(node)) LimitOnGroups(/*are_of_entities=*/false).Check(found.rows);
  // Fewer can't be what makes a request too large.
  if (found.rows > std::max<std::size_t>(most_probed_, kMaxProbedRows / 100)) {
    largest_probed_ = node;
    most_probed_ = found.rows;
  }
  return found;
}

const Tabulation& Compiler::OverProbedRows(Node* node) {
  if (!options_.cautious) node = WithCoarserTimes(node);
  const bool is_of_facts =
      steps_ == nullptr && request_.joins == NIL && grain_ == pb::Cuboid::FACTS;
  const Term assumed = terms_.All(guards_);
  for (const auto& [known, rows, table] : known_probes_) {
    if (is_of_facts && equal(known, node) && query::SameExpr(*rows, *assumed)) return *table;
  }
  List* expressions = NIL;
  Vector<Operand> operands;
  CollectInputs(node, false, expressions, operands);
  Vector<Term> keys;
  Vector<Compound> values;
  for (const Operand& operand : operands) {
    std::ranges::copy(values.emplace_back(postgres::PartsOf(terms_, operand, Use::kValue)).terms,
                      std::back_inserter(keys));
  }

  const query::AnswerTable& found = ProbeInputs(node, keys);
  evaluated_inputs_ += found.rows;
  // In the order of their codes, so that no look-up that is made from them need sort again.
  Vector<Value> codes(found.rows);
  const Term index = terms_.Combination(keys, found.keys, codes);
  Vector<std::pair<Value, std::size_t>> rows;
  rows.reserve(found.rows);
  for (const Value code : codes) rows.emplace_back(code, rows.size());
  std::ranges::sort(rows);
  std::ranges::copy(rows | std::views::keys, codes.begin());
  Vector<Input> inputs;
  Vector<Value> own(keys.size());
  for (std::size_t first = 0;
       const auto& [expression, value] : std::views::zip(Each(expressions), values)) {
    inputs.push_back(
        {.expression = expression,
         .make = Own<std::function<SqlValue(std::size_t)>>([&, first](std::size_t row) {
           for (std::size_t i = 0; i < value.terms.size(); ++i)
             own[i] = found.keys[first + i][rows[row].second];
           return value.Decode(std::span(own).first(value.terms.size()));
         })});
    first += value.terms.size();
  }
  auto& table = *New<Tabulation>(index, std::move(codes), Vector<SqlValue>(found.rows));
  const auto evaluate = [&] { table.values = EvaluateRows(node, inputs, found.rows); };
  if (options_.guards_errors) {
    evaluate();
  } else if (!Succeeds(evaluate)) {
    retry_.emplace(options_).guards_errors = true;
  }
  if (is_of_facts) known_probes_.emplace_back(node, assumed, &table);
  return table;
}

}  // namespace shellcube::postgres
