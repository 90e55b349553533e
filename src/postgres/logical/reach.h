// What a part of a plan reads, through its subqueries too.
#pragma once

#include "postgres/logical/plan.h"

namespace shellcube::postgres::logical {

class Reach {
 public:
  explicit Reach(const Plan& plan) : plan_(plan) {}

  // With all that lies under it.
  void Add(Rel& rel);
  void Add(Node* expression);

  // Whether every column that is read belongs to one of the operators, or to their subqueries.
  [[nodiscard]] bool is_closed() const { return bms_is_subset(read_, held_); }
  [[nodiscard]] bool Has(const Rel& rel) const { return bms_is_member(rel.id, held_); }

  Vector<Column*> subqueries;
  bool draws = false;

 private:
  const Plan& plan_;
  Bitmapset* held_ = nullptr;
  Bitmapset* read_ = nullptr;
};

// Whether those operators, and the expression, read no others.
bool IsClosed(const Plan& plan, std::span<Rel* const> rels, Node* expression = nullptr);

}  // namespace shellcube::postgres::logical
