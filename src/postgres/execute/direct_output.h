// Sends a scan's answer straight to the client, when the plan above only sorts and limits it. The
// client gets the bytes that the executor would have sent, but no tuple or Datum is made. See
// journal/around-the-scan.md.
#pragma once

namespace shellcube::postgres {

// Requires: the hooks that must see every statement run are installed after it.
void InstallDirectOutput();

}  // namespace shellcube::postgres
