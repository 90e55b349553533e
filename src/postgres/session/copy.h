#pragma once

namespace shellcube::postgres {

// Makes COPY table TO work for a fact table. PostgreSQL allows it only for ordinary tables.
void InstallCopyHook();

}  // namespace shellcube::postgres
