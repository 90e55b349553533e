// An entity's variance or deviation of exact numbers, as an expression of its sums. PostgreSQL can
// evaluate it, and the compiler recognises it, so that the nodes compute the same digits.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Requires: the call is such, of integers or numerics. `value_of` gives what stands for each sum
// and count.
Node* SpreadFrom(const Aggref& call, absl::FunctionRef<Node*(Aggref*)> value_of);

// A numeric quotient. A spread is a plain 0 if its dividend is 0, and may be that quotient's root.
struct Division {
  Node* dividend;
  Node* divisor;
  bool is_spread = false;
  bool is_root = false;
};
std::optional<Division> AsDivision(Node* node);
// Whether it is one, perhaps under a CASE that is otherwise NULL.
bool IsQuotient(Node* node);

}  // namespace shellcube::postgres
