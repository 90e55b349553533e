// Helps to build the expressions of a cuboid.
#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <limits>
#include <utility>

#include "base/ids.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/expression/expression.h"

namespace shellcube::query {

// It copies the arguments.
inline pb::Expr Node(pb::Expr::Op op, bool is_double,
                     std::initializer_list<const pb::Expr*> args = {}) {
  pb::Expr expr;
  expr.set_op(op);
  expr.set_is_double(is_double);
  for (const pb::Expr* arg : args) *expr.add_args() = *arg;
  return expr;
}

inline pb::Expr IsWithin(const pb::Expr& arg, std::int64_t least, std::int64_t most) {
  pb::Expr test = Node(pb::Expr::IN_SET, false, {&arg});
  test.mutable_set()->add_bounds(least);
  test.mutable_set()->add_bounds(most);
  return test;
}

inline pb::Expr IsAtLeast(const pb::Expr& arg, std::int64_t least) {
  return IsWithin(arg, least, std::numeric_limits<std::int64_t>::max());
}

// The values are distinct, and in any order.
inline pb::ValueSet SetOf(WorkVector<std::int64_t> values) {
  std::ranges::sort(values);
  pb::ValueSet set;
  auto& bounds = *set.mutable_bounds();
  for (const std::int64_t value : values) {
    if (bounds.empty() || *bounds.rbegin() + 1 < value) bounds.resize(bounds.size() + 2, value);
    *bounds.rbegin() = value;
  }
  return set;
}

inline pb::Expr IsAmong(const pb::Expr& arg, WorkVector<std::int64_t> values) {
  pb::Expr test = Node(pb::Expr::IN_SET, false, {&arg});
  *test.mutable_set() = SetOf(std::move(values));
  return test;
}

// A conversion is NULL only where its argument is, which is cheaper to test.
inline pb::Expr IsNotNull(const pb::Expr& arg) {
  return IsAtLeast(arg.op() == pb::Expr::TO_DOUBLE ? arg.args(0) : arg,
                   std::numeric_limits<std::int64_t>::min());
}

// Whether `part` is the condition, or one of those that it joins with AND.
inline bool Implies(const pb::Expr& condition, const pb::Expr& part) {
  return SameExpr(condition, part) ||
         (condition.op() == pb::Expr::AND &&
          std::ranges::any_of(condition.args(), [&](auto& arg) { return Implies(arg, part); }));
}

inline bool SameInputs(const pb::Aggregate& a, const pb::Aggregate& b) {
  return std::ranges::equal(a.args(), b.args(), SameExpr) && SameExpr(a.filter(), b.filter());
}

inline pb::Aggregate WithFunction(pb::Aggregate aggregate, pb::Aggregate::Function function) {
  aggregate.set_function(function);
  return aggregate;
}

inline bool IsEntity(const pb::Expr& expr) {
  return expr.op() == pb::Expr::COLUMN && expr.value() == std::to_underlying(kEntityColumn);
}

// Narrows the filter of a cuboid or an aggregate. Only rows that pass the old one reach
// `condition`.
template <class Filtered>
void AddFilter(Filtered& filtered, pb::Expr condition) {
  if (filtered.has_filter())
    condition = Node(pb::Expr::AND, false, {&filtered.filter(), &condition});
  *filtered.mutable_filter() = std::move(condition);
}

}  // namespace shellcube::query
