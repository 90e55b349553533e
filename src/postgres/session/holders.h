// The users and groups that have schemas. Each has the one of its own name, and any further ones
// whose names begin with that and an underscore.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

struct Holder {
  Oid role = InvalidOid;
  const char* token = nullptr;  // In the current memory context.
  bool is_group = false;
  bool is_removed = false;
};

// Nothing for a role that was made in SQL.
std::optional<Holder> HolderFor(Oid role);
// A removed one is given for every schema that it owns.
std::optional<Holder> HolderOfSchema(Oid schema);

// Whether the role stands for an analyst of the cluster's.
bool IsClustersUser(Oid role);

// The schema's holder, if that is the role or one of its groups. No superuser has one.
std::optional<Holder> HolderOnBehalfOf(Oid role, Oid schema);
// The same for a schema that is yet to be made. The longest name that fits wins.
std::optional<Holder> HolderOnBehalfOf(Oid role, std::string_view schema);

}  // namespace shellcube::postgres
