// Keeps the passwords in a site's pg_hba.conf, such as ldapbindpasswd, out of PostgreSQL's log.
#pragma once

namespace shellcube::postgres {

// Messages still name the rule's file and line.
void InstallSiteSecretsHook();

}  // namespace shellcube::postgres
