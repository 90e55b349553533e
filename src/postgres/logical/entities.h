// Which expressions are the entity that a row is about.
#pragma once

#include "postgres/logical/join_proof.h"

namespace shellcube::postgres::logical {

struct EntityValue {
  // From the most that can be known to the least.
  enum class Nulls : std::uint8_t {
    kNever,
    kTogether,  // The rows that have NULL are all in one place, as if that were an entity.
    kAnywhere,  // An outer join has hidden the entity.
  };
  Sources sources;  // Facts, or Gathered rows that have an entity. Any of them may give the value.
  Nulls nulls;
};

// Nothing unless the expression can be proved to be a source's entity wherever it isn't NULL.
std::optional<EntityValue> AsEntity(Plan& plan, Node* expression);
// The sources, if rows that agree on the expression are one entity's. Otherwise null.
Sources EntityOf(Plan& plan, Node* expression);

// If the condition equates two entities.
std::optional<Tie> TieOf(Plan& plan, Node* condition);

// If the condition equates an entity with a column of Gathered rows, makes that their entity.
// Returns whether that changed them.
bool TakeEntityFrom(Plan& plan, Node* condition);
bool TakeEntityFrom(Plan& plan, Node* left, Node* right);

}  // namespace shellcube::postgres::logical
