// What the gateways tell `shellcube status` of themselves, and what is wrong by that.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/error.h"
#include "cli/sessions.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

// Each map is by a gateway's name, and lacks those that gave no answer.
struct GatewayReports {
  // The tables, users and site files that it fails to take up.
  std::map<std::string, std::vector<std::string>> out_of_step;
  std::map<std::string, pb::LogDisk> log_disks;
  std::vector<GatewaySession> holding_up_purge;
};

// Empty without the credentials.
GatewayReports AskGateways(const cluster::Config& config, const std::vector<std::string>& names);

std::vector<Error> LogDiskProblems(const GatewayReports& reports);

// Names the first few sessions that hold up the purge. Requires: there is one.
std::string PurgeHolders(const GatewayReports& reports);

}  // namespace shellcube::cli
