// The largest parts of a plan that are about one entity at a time.
#pragma once

#include "postgres/logical/ties.h"

namespace shellcube::postgres::logical {

// It has facts, and reads nothing outside itself.
struct LocalPart {
  Rel* rel;
  Rel** place;                 // In what reads it.
  Vector<Column*> subqueries;  // In its expressions, at any depth.
};

struct LocalParts {
  // Whether it is one of them.
  [[nodiscard]] bool Has(const Rel& rel) const {
    return std::ranges::contains(parts, &rel, &LocalPart::rel);
  }
  // Whether it is one or lies in one, or in a subquery of one.
  [[nodiscard]] bool Holds(const Rel& rel) const;

  Vector<LocalPart> parts;
  Vector<Column*> other_subqueries;
};

// Where a Join is not local, the members that it ties by their entities become a Join of their own,
// with their conditions. Nothing else is changed.
LocalParts FindLocalParts(Plan& plan, MaySpan may_span);

}  // namespace shellcube::postgres::logical
