#include "postgres/pure/term_shapes.h"

#include <cmath>
#include <cstdlib>

namespace shellcube::postgres {
namespace {

constexpr std::int64_t kMaxFactor = 1 << 20;

bool IsSmallConstant(const pb::Expr& term) {
  return term.op() == pb::Expr::CONSTANT && term.value() >= -kMaxFactor &&
         term.value() <= kMaxFactor;
}

bool AddParts(const pb::Expr& term, std::int64_t factor, LinearForm& form) {
  if (std::abs(factor) > kMaxFactor) return false;
  switch (term.op()) {
    case pb::Expr::COLUMN:
      if (form.size == form.room.size()) return false;
      form.room[form.size++] = {.column = &term, .factor = factor};
      return true;
    case pb::Expr::ADD:
    case pb::Expr::SUBTRACT:
      return AddParts(term.args(0), factor, form) &&
             AddParts(term.args(1), term.op() == pb::Expr::ADD ? factor : -factor, form);
    case pb::Expr::MULTIPLY: {
      const int constant = IsSmallConstant(term.args(0)) ? 0 : 1;
      return IsSmallConstant(term.args(constant)) &&
             AddParts(term.args(1 - constant), factor * term.args(constant).value(), form);
    }
    default:
      return false;
  }
}

}  // namespace

std::optional<LinearForm> AsLinear(Term integer) {
  LinearForm form;
  return AddParts(*integer, 1, form) ? std::optional(form) : std::nullopt;
}

Term SourceOfNegativeZero(Term term) {
  if (term->op() == pb::Expr::COLUMN) return term;
  // Underflow is an error, so scaling makes no new zero.
  const bool scales = (term->op() == pb::Expr::DIVIDE || term->op() == pb::Expr::MULTIPLY) &&
                      term->args(1).op() == pb::Expr::CONSTANT && term->args(1).value() > 0 &&
                      std::isfinite(DecodeDouble(term->args(1).value()));
  return scales || term->op() == pb::Expr::FLOOR ? SourceOfNegativeZero(&term->args(0)) : nullptr;
}

}  // namespace shellcube::postgres
