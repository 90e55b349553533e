// Values: columns, constants and choices.
#include "postgres/compile/calendar.h"
#include "postgres/compile/choices.h"
#include "postgres/compile/hashes.h"
#include "postgres/compile/maths.h"
#include "postgres/compile/shown_members.h"
#include "postgres/compile/spellings.h"
#include "postgres/compile/steps.h"

namespace shellcube::postgres {
namespace {

Operand OperandFor(const pb::ColumnSchema& column) {
  switch (column.type()) {
    case pb::TYPE_TEXT:
      return {.type = TEXTOID, .form = Form::kLabel};
    case pb::TYPE_INTEGER:
      return {.type = INT4OID};
    case pb::TYPE_DATE:
      return {.type = DATEOID, .form = Form::kDate};
    case pb::TYPE_BOOLEAN:
      return {.type = BOOLOID};
    case pb::TYPE_NUMERIC:
      return {
          .type = NUMERICOID, .form = Form::kNumeric, .scale = static_cast<int>(column.scale())};
    case pb::TYPE_DOUBLE:
      return {.type = FLOAT8OID, .form = Form::kDouble};
    case pb::TYPE_TIMESTAMP:
      return {.type = TIMESTAMPOID};
    case pb::TYPE_TIMESTAMPTZ:
      return {.type = TIMESTAMPTZOID};
    default:
      return {.type = INT8OID};
  }
}

// Null if the snapshot's epoch lacks it. It may have been widened since, in which case the same
// values are read as the wider type.
const schema::ColumnRef* ColumnOf(const FactTable& facts, Oid table, const Var& var) {
  if (facts.IsDropped(table, var.varattno)) {
    Raise(ERRCODE_UNDEFINED_COLUMN,
          psprintf("a column that the statement reads has been dropped from \"%s\"",
                   facts.name().c_str()),
          "If a view reads it, make that view again without it.");
  }
  const schema::ColumnRef* column = facts.Find(table, var.varattno);
  if (column == nullptr) return nullptr;
  const Oid type = OperandFor(*column->column).type;
  // A numeric's modifier has its precision in the upper half.
  const bool has_more_digits = type == NUMERICOID && var.vartypmod >= 0 &&
                               std::cmp_greater(column->column->precision(), var.vartypmod >> 16);
  if ((type == var.vartype && !has_more_digits) || (type == INT4OID && var.vartype == INT8OID))
    return column;
  Raise(ERRCODE_T_R_SERIALIZATION_FAILURE,
        psprintf("column \"%s\" has been given another type", column->name().c_str()),
        "Run the statement again in a new transaction. If it still fails, make again the view or "
        "function that reads the column.");
}

bool IsCondition(Node* node) {
  return exprType(node) == BOOLOID &&
         (IsA(node, BoolExpr) || IsA(node, BooleanTest) || IsA(node, NullTest) ||
          IsA(node, OpExpr) || IsA(node, ScalarArrayOpExpr) || IsA(node, DistinctExpr));
}

}  // namespace

// A column that was added after the snapshot's epoch is NULL.
Operand Compiler::StoredValue(Oid table, const Var& var) {
  const FactTable& facts = snapshot_.Table(table);
  const schema::ColumnRef* column = ColumnOf(facts, table, var);
  if (column == nullptr) return Constant(NullLike(AsNode(Shallow(&var))));
  Operand operand = OperandFor(*column->column);
  operand.type = var.vartype;
  operand.term = terms_.Leaf(pb::Expr::COLUMN, column->column->id(), operand.form == Form::kDouble);
  if (operand.form == Form::kLabel) operand.labels = &facts.Members(*column);
  if (operand.form == Form::kLabel && MayHaveManyRemoved(facts, *column)) {
    operand.find_labels = Own<std::function<const std::vector<std::int64_t>*()>>(
        [&snapshot = snapshot_, &facts, column] {
          return NeededMembers(snapshot, facts, *column);
        });
  }
  return operand;
}

Level Compiler::StoredLevel(Oid table, const Var& var) const {
  const FactTable& facts = snapshot_.Table(table);
  const schema::ColumnRef* column = ColumnOf(facts, table, var);
  return column != nullptr && column->role == schema::Role::kLevel ? Level{&facts, column}
                                                                   : Level();
}

// A step's column may have only members of a level, and yet other codes for them.
Level Compiler::LevelOf(const Var& var) const {
  if (var.varno == kFactsVarno) return StoredLevel(request_.table, var);
  if (var.varno != kStepVarno || !steps_->Of(var).level) return {};
  const auto& [operand, level, table, most_rows] = steps_->Of(var);
  const Operand stored = OperandFor(*level.column->column);
  const bool has_its_codes =
      operand.form == stored.form && operand.scale == stored.scale &&
      (stored.form != Form::kLabel || operand.labels == &level.table->Members(*level.column));
  return has_its_codes ? level : Level();
}

Operand Compiler::ColumnValue(const Var& var) {
  if (var.varno != kStepVarno) return StoredValue(request_.table, var);
  Operand operand = steps_->Of(var).operand;
  if (var.varattno == kEntityOfSteps) operand.type = var.vartype;
  return operand;
}

Operand Compiler::VariableValue(Var& var) {
  const auto aggregate = EntityAggregateOf(request_, AsNode(&var));
  return aggregate ? EntityValue(AsNode(&var), *aggregate) : ColumnValue(var);
}

Operand Compiler::Constant(Node* node) {
  Vector<Value> codes;
  Operand operand = Encode(exprType(node), exprCollation(node), {{ConstantValue(node)}}, codes);
  operand.term = terms_.Constant(codes.front(), operand.form == Form::kDouble);
  return operand;
}

Operand Compiler::AnyValue(Node* node) {
  check_stack_depth();
  DrawForTerms();
  if (!DependsOnFacts(node)) return Constant(node);
  if (IsCondition(node) && OnlyLevel(node) == nullptr) {
    return {.term = terms_.Boolean(Condition(node, true), Condition(node, false)), .type = BOOLOID};
  }
  const std::optional<Operand> direct = AnyDirect(node);
  return direct ? *direct : Tabulate(node);
}

std::optional<Operand> Compiler::AnyDirect(Node* node) {
  if (OnlyTable(node) != nullptr) return std::nullopt;
  if (auto* var = As<Var>(node)) {
    const Operand value = VariableValue(*var);
    return value.form != Form::kCompound ? std::optional(value) : std::nullopt;
  }
  if (const auto* relabel = As<RelabelType>(node)) {
    Node* arg = AsNode(relabel->arg);
    const Oid family = ComparisonFamily(exprType(node));
    const bool is_idle =
        family == ComparisonFamily(exprType(arg)) &&
        (family == NUMERICOID || (family == TEXTOID && SortsBytewise(exprCollation(arg)) &&
                                  SortsBytewise(exprCollation(node))));
    return is_idle ? std::optional(ValueOf(arg)) : std::nullopt;
  }
  if (const auto* call = As<FuncExpr>(node)) {
    if (const std::optional<Operand> same = Cast(*call)) return same;
  }
  // One look-up is the engine's fastest form.
  if (OnlyLevel(node) != nullptr) return std::nullopt;
  if (const auto* extreme = As<MinMaxExpr>(node)) return Extreme(*extreme);
  if (const auto choices = AsChoices(node))
    return Choose(choices->conditions, choices->results, node);
  if (options_.cautious) return std::nullopt;
  if (const std::optional<Operand> hash = HashValue(*this, node)) return hash;
  if (const std::optional<Operand> time = Calendar(*this).ValueOf(node)) return time;
  if (Node* simpler = SpelledOut(node)) return ValueOf(simpler);
  return MathValue(*this, node).or_else([&] { return Arithmetic(node); });
}

// The last result is for when no condition holds.
std::optional<Operand> Compiler::Choose(const List* conditions, const List* results, Node* whole) {
  if (options_.cautious && exprType(whole) == NUMERICOID) return std::nullopt;
  Vector<Term> whens;
  Vector<Operand> thens;
  Term reached = terms_.Truth(true);
  for (const auto& [condition, result] : std::views::zip(Each(conditions), Each(results))) {
    const Term when = whens.emplace_back(Assuming(reached, [&] { return Condition(condition); }));
    thens.push_back(Assuming(terms_.Both(reached, when), [&] { return ValueOf(result); }));
    reached = terms_.Both(reached, terms_.Not(when));
  }
  thens.push_back(Assuming(reached, [&] { return ValueOf(AsNode(llast(results))); }));
  // Labels sort and group bytewise.
  const Oid collation = exprCollation(whole);
  const bool may_keep_labels = !OidIsValid(collation) || SortsBytewise(collation);
  if (!(may_keep_labels ? Align : Unify)(terms_, thens, collation)) return std::nullopt;
  return Merge(whens, thens);
}

// Requires: the results are unified, and one more than the conditions.
Operand Compiler::Merge(std::span<const Term> conditions, std::span<const Operand> results) {
  const auto choose = [&](auto part) {
    Vector<Branch> branches;
    for (const auto& [when, result] : std::views::zip(conditions, results)) {
      branches.push_back({.when = when, .then = part(result)});
    }
    return terms_.Case(branches, part(results.back()));
  };
  Operand merged = results.back();
  merged.may_be_infinite = std::ranges::any_of(results, &Operand::may_be_infinite);
  merged.term = choose([](const Operand& result) { return result.term; });
  if (std::ranges::any_of(results,
                          [](const Operand& result) { return result.shown_scale != nullptr; })) {
    merged.shown_scale = choose([&](const Operand& result) { return ShownScale(terms_, result); });
  }
  return merged;
}

// GREATEST and LEAST skip NULLs, and keep the first of equal values.
std::optional<Operand> Compiler::Extreme(const MinMaxExpr& extreme) {
  constexpr int kMaxArguments = 3;  // Each one triples the size of the term.
  if (options_.cautious) return std::nullopt;
  if (list_length(extreme.args) > kMaxArguments)
    return ValueOf(SpelledOut(AsNode(Shallow(&extreme))));
  Vector<Operand> args;
  for (Node* arg : Each(extreme.args)) args.push_back(ValueOf(arg));
  if (!Unify(terms_, args, extreme.inputcollid)) return std::nullopt;
  Operand best = args.front();
  for (const Operand& next : std::span(args).subspan(1)) {
    const Term a = ComparedTerm(terms_, extreme.op == IS_GREATEST ? best : next);
    const Term b = ComparedTerm(terms_, extreme.op == IS_GREATEST ? next : best);
    const Term better =
        terms_.Either(terms_.IsNull(best.term), terms_.Apply(pb::Expr::LESS, {a, b}));
    best = Merge({{better}}, {{next, best}});
  }
  return best;
}

}  // namespace shellcube::postgres
