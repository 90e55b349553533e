// Follows a plan's columns and conditions down to the tables that they are about.
#pragma once

#include "postgres/logical/plan.h"

namespace shellcube::postgres::logical {

// The Stored column that has every value of the expression but NULL. Null if there is none.
Column* OriginOf(const Plan& plan, Node* expression);
// Calls `visit` with each Stored column that the expression is computed from, row by row.
void ForEachSource(const Plan& plan, Node* expression, absl::FunctionRef<void(Column&)> visit);

// Of every join and filter.
List* AllConditions(const Plan& plan);
// For each operator, by its id: conditions that a row of it must pass to make any difference. They
// may read other operators' columns too.
Vector<List*> ConditionsAbove(const Plan& plan);
// Those of the conditions that read the operator's own columns, and no others.
List* OwnConditions(const Plan& plan, const Rel& rel, const List* conditions);

// Puts the Stored columns that any condition equates in one class, through whatever lies between.
// It proves nothing, since a condition may hold for only some rows.
class EquatedColumns {
 public:
  explicit EquatedColumns(const Plan& plan);

  // Never 0.
  [[nodiscard]] int ClassOf(const Column& column) const {
    return classes_[static_cast<std::size_t>(column.reference->varno)];
  }

 private:
  Vector<int> classes_;
};

// Whether it is an entity or equated with one, as a cohort's ids are.
bool FollowsEntity(Plan& plan, Node* expression);

// A condition that equates a table's column with one of another table.
struct SharedKey {
  const OpExpr* test;  // Its first operand is `own`, but for any change of type in name alone.
  Column* own;
  Column* other;
};
Vector<SharedKey> SharedKeys(const Plan& plan, const Rel& table, const List* conditions);

}  // namespace shellcube::postgres::logical
