// What `shellcube status` says, given what was found. No I/O happens here.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/config.h"
#include "proto/control.pb.h"

namespace shellcube::cli {

struct MemberFinding {
  std::optional<pid_t> pid;
  Status health;  // code::kUnavailable if it is down.
};

struct Findings {
  cluster::Config config;
  Result<pb::Health> health;  // The controller's account.
  // By name. A node's health is taken from the controller's account, if that has the node.
  std::map<std::string, MemberFinding> members;
  // By a gateway's name, the tables and users that it fails to show.
  std::map<std::string, std::vector<std::string>> out_of_step;
  std::optional<std::string> password;
  std::optional<std::chrono::days> certificate_days;
};

// The gravest first. Empty for a healthy cluster.
std::vector<Error> Problems(const Findings& findings);

// Lists every node of a small cluster, and of a large one only if `all_nodes`.
std::string StatusText(const Findings& findings, bool all_nodes);

std::string StatusJson(const Findings& findings);

}  // namespace shellcube::cli
