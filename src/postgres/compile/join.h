// Joins the facts to a small table by looking its rows up, so that no fact leaves its node.
//
// A look-up gives one row. If a fact matches several that fall in the same groups, it gets a
// weight. If they fall in different groups, those go to different passes, whose answers are then
// disjoint. The planner allows either only where it is exact.
#pragma once

#include "postgres/compile/compiler.h"

namespace shellcube::postgres {

// The rows of a table that PostgreSQL has gathered.
struct JoinedRows {
  std::size_t count = 0;
  Vector<Input> fields;
  // If set, that field has arrays, and each row stands for one with each element.
  std::optional<std::size_t> listing;

  [[nodiscard]] Vector<SqlValue> Evaluate(Node* expression) const {
    return EvaluateRows(expression, fields, count);
  }
  // NULL for a row that raises an error, which comes again if a chosen fact matches that row.
  // `failed` then has a 1 for it, and is otherwise left alone.
  [[nodiscard]] Vector<SqlValue> EvaluateOrNull(Node* expression, Column& failed) const;
  [[nodiscard]] JoinedRows Only(std::span<const std::size_t> rows) const;
  // Drops the rows that fail, and their codes if they have any yet.
  void Filter(Vector<Value>& codes, List* conditions);
};

// From an array of records. Each of the Vars counts to a field.
JoinedRows ReadRecords(Node* array, const List* fields);

// The table's column that is its only key, if nothing else reads that. Otherwise null. Its rows may
// then be given as GatherByKey gives them.
const Var* BareKey(const JoinedTable& table, const Request& request);

// At least one, and for a look-up just one. For any other table, takes the conditions on it alone
// out of `request.filter`.
Vector<JoinPass> PlanJoin(Compiler& compiler, const JoinedTable& table, Request& request);

}  // namespace shellcube::postgres
