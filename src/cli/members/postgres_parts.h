// The processes of gateways' PostgreSQL servers on this machine, which can outlive their gateways.
#pragma once

#include <sys/types.h>

#include <span>
#include <string>
#include <vector>

#include "cluster/runtime/config.h"

namespace shellcube::cli {

struct PostgresPart {
  pid_t pid = 0;
  std::string started;  // Tells it from a later process with its id.

  [[nodiscard]] bool Runs() const;
};

// Each postmaster, and its children.
std::vector<PostgresPart> PostgresOf(std::span<const cluster::Member> members);

}  // namespace shellcube::cli
