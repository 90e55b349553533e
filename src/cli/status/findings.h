// What `shellcube status` has found, and what is wrong by that. No I/O happens here.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "cli/gateway_reports.h"
#include "cluster/runtime/config.h"
#include "proto/control.pb.h"

namespace shellcube::cli {

struct MemberFinding {
  std::optional<pid_t> pid;
  Status health;  // code::kUnavailable if it is down.
};

struct Findings {
  cluster::Config config;
  Result<pb::Health> health;  // The controller's account.
  Status epoch;               // Fails if no statement can learn it, and says who is needed.
  Status writing;             // Fails if a recovery is open, or a site's etcd takes no write.
  std::vector<Error> failed_trials;
  // By name. A node's health is taken from the controller's account, if that has the node.
  std::map<std::string, MemberFinding> members;
  std::vector<std::string> of_other_release;
  Status anchors;  // Fails if members run with an earlier cluster.toml.
  GatewayReports gateways;
  std::string verifying_parameters;  // For the gateways' URLs.
  std::optional<std::string> password;
  std::optional<std::chrono::days> certificate_days;  // In this copy of the folder.
  std::map<std::string, std::chrono::days> members_certificate_days;
};

// A node as both the configuration and the controller know it.
struct NodeView {
  std::string name;
  std::string address;
  std::string state;
  std::optional<pid_t> pid;
  pb::NodeHealth health;

  // Each is "cpu", "link", or "disk" and its path.
  [[nodiscard]] std::vector<std::string> SlowParts() const;
  [[nodiscard]] std::uint64_t Bytes() const {
    std::uint64_t total = 0;
    for (const pb::DiskStatus& disk : health.status().disks()) total += disk.bytes();
    return total;
  }
};

std::vector<NodeView> Nodes(const Findings& findings);

// "up", "catching_up" or "down".
std::string StateOf(const Status& health);

// The names of such members.
std::vector<std::string> InState(const Findings& findings, net::Role role, std::string_view state);

// The gravest first. Empty for a healthy cluster.
std::vector<Error> Problems(const Findings& findings);

}  // namespace shellcube::cli
