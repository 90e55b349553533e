// The order of a plan's rows. SQL promises none below the outermost ORDER BY, but PostgreSQL keeps
// it, and statements rely on that. The nodes keep none.
//
// So each operator gives an order, and each reader needs one. The binder lets a reader that can
// sort take on its input's keys. DropIdleSorts drops each Sort that no reader then needs, and any
// other is left to PostgreSQL.
#pragma once

#include "postgres/logical/plan.h"

namespace shellcube::postgres::logical {

enum class RowOrder : std::uint8_t {
  kNone,
  kBranches,  // Those of a UNION ALL, in turn.
  kSorted,    // It may follow an ORDER BY below.
};

// As PostgreSQL would give the operator's rows.
RowOrder OrderOf(Rel& rel);
// Whether its first table is Facts, so that the plan has each Sort that its rows follow.
bool LeadsWithFacts(Rel& rel);

}  // namespace shellcube::postgres::logical
