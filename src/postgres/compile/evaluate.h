// Has PostgreSQL evaluate a request's expressions.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// A part of an expression, and its value in each row.
struct Input {
  Node* expression;
  Vector<SqlValue> values;
  // If set, it makes them in place of `values`, in memory that lasts for one row.
  const std::function<SqlValue(std::size_t)>* make = nullptr;

  [[nodiscard]] SqlValue At(std::size_t row) const {
    return make != nullptr ? (*make)(row) : values[row];
  }
};

// As the planner would leave it: with immutable functions of constants evaluated.
Node* Simplified(Node* expression);
// Whether it is more than a constant, and has a value that needs no fact and no Param.
bool IsFoldable(Node* node);
bool HasFoldablePart(Node* expression);
// Evaluates every such part, and simplifies the rest.
Node* Folded(Node* expression);
// Requires: it doesn't depend on the facts.
SqlValue ConstantValue(Node* expression);

// The expression with constants in place of the inputs.
Node* WithRow(Node* expression, std::span<const Input> inputs, std::size_t row);
// Calls a set-returning function of constants. Each result lasts as long as the current context.
void ForEachOfSet(FuncExpr& call, absl::FunctionRef<void(SqlValue)> use);

// Requires: every Var and Aggref of `expression` is within one of the inputs.
Vector<SqlValue> EvaluateRows(Node* expression, std::span<const Input> inputs, std::size_t rows);
// The same, keeping nothing. `use` gets each row's number and its result, which lasts for that
// call.
void ForEachResult(Node* expression, std::span<const Input> inputs, std::size_t rows,
                   absl::FunctionRef<void(std::size_t, SqlValue)> use);
// Runs `body` in a subtransaction. Returns any error, having undone all that it did.
ErrorData* ErrorOf(absl::FunctionRef<void()> body);
// Returns false, and undoes the error, if `body` raises one. A cancel or a lack of memory is still
// raised.
bool Succeeds(absl::FunctionRef<void()> body);
// Null if a row raises an error.
Vector<SqlValue>* TryEvaluateRows(Node* expression, std::span<const Input> inputs,
                                  std::size_t rows);

Vector<SqlValue> ElementsOf(Datum array);

}  // namespace shellcube::postgres
