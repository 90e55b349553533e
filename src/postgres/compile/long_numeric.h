// Numeric arithmetic that has no fixed scale, or passes 64 bits: quotients, roots, logarithms,
// powers and casts of doubles, and whatever is made of those. The nodes give any part of its
// result: see query/decimal.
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
  // The same, but nothing if each row would take microseconds.
  static std::optional<LongNumeric> IfQuick(Compiler& compiler, Node* node);
  // As Of, whatever ValueOf would need.
  static std::optional<LongNumeric> OfOperation(Compiler& compiler, Node* node);
  // -1, 0 or 1, as two numerics compare. Null unless the nodes can compute them.
  static Term Order(Compiler& compiler, Node* left, Node* right);

  // With a step of one number.
  [[nodiscard]] LongNumeric Then(pb::DecimalStep::Op op, int value) const;

  [[nodiscard]] Term Part(std::int64_t part) const;
  [[nodiscard]] Compound AsCompound() const;
  [[nodiscard]] Limbs AsLimbs() const;

 private:
  enum class Length : std::uint8_t { kShort, kLong, kVeryLong, kImpossible };

  explicit LongNumeric(Compiler& compiler) : compiler_(&compiler) {}

  static std::optional<LongNumeric> Of(Compiler& compiler, Node* node, bool may_be_slow);
  // Whether the steps so far are worth taking.
  [[nodiscard]] bool Suits(Length length, bool may_be_slow) const;
  [[nodiscard]] bool HasSteps(Node* node) const;
  // Whether it is sure to need a probe.
  [[nodiscard]] bool IsPlainlyLong(Node* node) const;
  [[nodiscard]] std::optional<Operand> AsOperand(Node* node) const;
  // These append the steps that leave it on the stack.
  Length Add(Node* node);
  Length AddOperand(const Operand& operand);
  void AddNumber(Term scale, std::span<const Term> pieces);
  Length AddDouble(Term value);
  Length AddLimbs(const Limbs& limbs);
  Length AddOperation(Node* node);
  Length AddChoice(const List* conditions, const List* results);
  Length AddWhere(Term guard, absl::FunctionRef<Length()> add);

  Compiler* compiler_;
  Vector<std::pair<pb::DecimalStep::Op, int>> steps_;
  Vector<Term> args_;
};

}  // namespace shellcube::postgres
