// What each open portal has read, itself or through the functions that it ran. Its later rows may
// come from any of that, and from a store, with no plan left to check.
#pragma once

#include <set>

#include "postgres/session/policies.h"
#include "postgres/session/table_sources.h"

extern "C" {
#include <utils/portal.h>
}

namespace shellcube::postgres {

struct PortalReads {
  struct Read {
    Oid relation = InvalidOid;
    Oid user = InvalidOid;
    bool is_clusters = false;  // A fact table or what is shared, which a cursor doesn't outlive.
    std::vector<Oid> roles;    // The user's, if the table has row security.
    std::vector<int> columns;  // As in RTEPermissionInfo::selectedCols.

    auto operator<=>(const Read&) const = default;
  };

  void Add(const PortalReads& other);

  std::set<Read> relations;
  std::set<std::pair<Oid, Oid>> lenders;  // A fact table, and a role through whom it was read.
  std::map<Oid, Sources> sources;  // Of analysts' tables, which may go before the portal does.
  DefinerCalls calls;
  PoliciesPtr policies;  // Null until it reads facts.
  Oid outer_user = InvalidOid;
  TimestampTz confirmed_in = 0;  // The start of the client's message.
  bool is_block = false;         // Its statements each stand alone, so it is never checked.
};

// Keeps a record for the active portal from now on.
void FollowActivePortal();

// Null if it has none, or is a block.
PortalReads* ReadsOf(Portal portal);

// Visits the portals that are starting or running, or else a block that stands for the rest of the
// transaction, such as its deferred triggers. `visit` may raise.
void ForEachRunningPortal(absl::FunctionRef<void(PortalReads&)> visit);
// Those whose rows lie in a store.
Vector<Portal> StoredPortals();

}  // namespace shellcube::postgres
