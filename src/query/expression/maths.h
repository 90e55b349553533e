// The functions of doubles that the C library computes, with PostgreSQL's rules at their edges.
#pragma once

#include <optional>

#include "proto/expression.pb.h"

namespace shellcube::query {

inline bool IsMath(pb::Expr::Op op) {
  return (op >= pb::Expr::LN && op <= pb::Expr::POWER) || op == pb::Expr::MATH;
}

// Nothing where PostgreSQL may raise an error. A function of one argument is given it twice.
// Requires: IsMath(expr.op()).
std::optional<double> ApplyMath(const pb::Expr& expr, double a, double b);

}  // namespace shellcube::query
