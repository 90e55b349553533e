// Serves the explorer's page, and runs the SQL that the page writes:
//
//   POST /api/sign-in   {"user": "ana", "password": "..."}   sets the session's cookie
//   POST /api/sign-out  {}
//   POST /api/run       {"statements": ["..."], "release": "", "writes": false}
//
// A failure is {"sqlstate": "...", "cause": "...", "remedy": "..."}. The statements are not
// inspected: they have the analyst's rights, as they would from any other client.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"

namespace shellcube::explorer {

struct ServerOptions {
  std::vector<std::string> gateways;  // From GatewaysOf, in the order in which they are tried.
  std::string listen;                 // HOST:PORT. If empty, a port of the loopback address.
  std::filesystem::path certificate;  // With `key`, it turns TLS on.
  std::filesystem::path key;
  std::filesystem::path page;  // The folder of index.html.
};

// Prints the address once it listens. Returns only on failure.
Status Serve(const ServerOptions& options);

}  // namespace shellcube::explorer
