// Who may log in. The cluster decides that for its users, and the gateway sets LOGIN to match.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

bool CanLogIn(Oid role);

// Names the remedy to a barred user. Refuses to change a user's LOGIN in SQL, which would hold on
// one gateway, and only until the next change of users.
void InstallLoginHooks();

}  // namespace shellcube::postgres
