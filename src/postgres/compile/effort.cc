// A choice uses its operands several times, and terms share nothing on the wire, so nested choices
// multiply. An expression that grows far beyond its text is given up, and PostgreSQL evaluates it.
#include "postgres/compile/compiler.h"

namespace shellcube::postgres {
namespace {

// The nodes could not evaluate many more terms for each fact in good time.
constexpr std::int64_t kAnyTerms = 20'000;
constexpr std::int64_t kTermsPerNode = 10;
constexpr int kMostVisits = 4096;
// A part that is looked up has few terms, but may take a probe and a large table each time.
constexpr int kVisitsPerLookUp = 64;

}  // namespace

std::optional<Operand> Compiler::WithinEffort(Node* node,
                                              absl::FunctionRef<std::optional<Operand>()> compile) {
  const bool has_parts = !IsA(node, Var) && DependsOnFacts(node);
  if (effort_) {
    if (!has_parts || !is_exhausted()) {
      const std::size_t before = look_ups_;
      const std::optional<Operand> operand = compile();
      const int visits = look_ups_ == before ? 1 : kVisitsPerLookUp;
      if (has_parts && ((*visits_)[node] += visits) > kMostVisits) effort_ = -1;
      if (operand && SizeOf(*operand->term, *effort_) > *effort_) effort_ = -1;
      if (!has_parts || !is_exhausted()) return operand;
    }
    return EncodeTabulation(terms_, exprType(node), exprCollation(node),
                            *New<Tabulation>(terms_.Constant(0)));
  }
  if (!has_parts) return compile();
  effort_ = kAnyTerms + (kTermsPerNode * CountNodes(node));
  visits_->clear();
  const bool was_blocked = blocked_;
  const std::size_t aggregates = entity_aggregates_.size();
  const std::size_t known = known_aggregates_.size();
  const std::optional<Operand> operand = compile();
  const bool gives_up = is_exhausted() || (operand && SizeOf(*operand->term, *effort_) > *effort_);
  effort_.reset();
  if (!gives_up) return operand;
  blocked_ = was_blocked;
  entity_aggregates_.resize(aggregates);
  known_aggregates_.resize(known);
  // No part of a choice is computed ahead of it, so its inputs are just its columns.
  CoalesceExpr* whole = makeNode(CoalesceExpr);
  whole->coalescetype = exprType(node);
  whole->coalescecollid = exprCollation(node);
  whole->args = ListOf(node);
  return Tabulate(AsNode(whole));
}

Operand Compiler::ValueOf(Node* node) {
  return WithinEffort(node, [&] { return AnyValue(node); }).value_or(Operand());
}

std::optional<Operand> Compiler::Direct(Node* node) {
  return WithinEffort(node, [&] { return AnyDirect(node); });
}

}  // namespace shellcube::postgres
