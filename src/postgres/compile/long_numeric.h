// Numeric arithmetic that has no fixed scale, or passes 64 bits: quotients, roots, logarithms and
// powers, and whatever is made of those. The nodes give any part of its result: see query/decimal.
#pragma once

#include <optional>

#include "postgres/compile/limbs.h"
#include "query/decimal/program.h"

namespace shellcube::postgres {

class Compiler;

class LongNumeric {
 public:
  // Nothing unless the nodes can compute it, and Compiler::ValueOf would need a probe.
  static std::optional<LongNumeric> Of(Compiler& compiler, Node* node);

  // With a step of one number.
  [[nodiscard]] LongNumeric Then(pb::DecimalStep::Op op, int value) const;

  [[nodiscard]] Term Part(std::int64_t part) const;
  // No two numbers have the same, and they sort as it does.
  [[nodiscard]] Limbs AsLimbs() const;

 private:
  enum class Length : std::uint8_t { kShort, kLong, kVeryLong, kImpossible };

  explicit LongNumeric(Compiler& compiler) : compiler_(&compiler) {}

  // Whether it is sure to need a probe.
  [[nodiscard]] bool IsPlainlyLong(Node* node) const;
  [[nodiscard]] std::optional<Operand> AsOperand(Node* node) const;
  // These append the steps that leave it on the stack.
  Length Add(Node* node);
  Length AddOperand(const Operand& operand);
  Length AddOperation(Node* node);
  Length AddChoice(const List* conditions, const List* results);
  Length AddWhere(Term guard, absl::FunctionRef<Length()> add);

  Compiler* compiler_;
  Vector<std::pair<pb::DecimalStep::Op, int>> steps_;
  Vector<Term> args_;
};

}  // namespace shellcube::postgres
