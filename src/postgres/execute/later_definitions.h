// Planning inlines and evaluates functions, and lists partitions, as they are now and under the
// present search path. A cursor means them as they were when it was opened, so it can't always be
// planned again.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// A function or a domain.
bool UsesUsersDefinition(Query& query, const PlannedStmt& plan);

// Whether one of the plan's functions has been replaced since that snapshot.
bool CallsLaterFunction(const PlannedStmt& plan, ::Snapshot snapshot);

// What any plan of a query could have read when its cursor was opened, whatever the first has
// pruned. Its lists are in the memory context in which it is made.
class OpeningTables {
 public:
  OpeningTables(Query& query, const PlannedStmt& plan);

  // Whether a partition or a child has since come or gone. Even an old plan prunes by that.
  [[nodiscard]] bool AreRelinked() const;
  // Whether a plan that is made now has no other table.
  [[nodiscard]] bool Cover(const PlannedStmt& plan) const;

 private:
  const List* tables_;
  const List* links_;
};

}  // namespace shellcube::postgres
