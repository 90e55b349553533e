// The list of hosts that `init` and `node add` read. docs/guide/installing.md describes it.
#pragma once

#include <string_view>
#include <vector>

#include "base/error.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

// One line: an address, roles, and KEY=VALUE settings. With no role it is a node.
struct Host {
  std::vector<net::Role> roles;
  cluster::Member settings;
};

// At least one. An error names the line.
Result<std::vector<Host>> ParseHosts(std::string_view text);

}  // namespace shellcube::cli
