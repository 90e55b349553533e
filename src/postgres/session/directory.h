// Tries a site's LDAP server as a login would, up to where an analyst's password is needed.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// The SQL function try_directory.
Datum TryDirectory(FunctionCallInfo fcinfo);

}  // namespace shellcube::postgres
