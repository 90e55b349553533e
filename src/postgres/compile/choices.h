// The expressions that choose one of several values.
#pragma once

#include <optional>

#include "postgres/nodes.h"

namespace shellcube::postgres {

struct Choices {
  List* conditions = NIL;
  List* results = NIL;  // The last is for when no condition holds.
};

// For CASE, NULLIF, COALESCE, and a GREATEST or LEAST of numerics.
std::optional<Choices> AsChoices(Node* node);

}  // namespace shellcube::postgres
