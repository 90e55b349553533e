// PostgreSQL serves no cancel or time-out while it waits to write to its client, and reports an
// error before it ends the transaction. So a client that stops reading could keep an epoch pinned
// for ever. Such a client's connection is closed, a few seconds after its statement should have
// ended.
#pragma once

namespace shellcube::postgres {

void InstallStalledClientHook();

}  // namespace shellcube::postgres
