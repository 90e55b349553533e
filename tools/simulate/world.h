// A cluster of the real members, on simulated hosts.
#pragma once

#include <deque>
#include <functional>

#include "cluster/runtime/config.h"
#include "load/session.h"
#include "simulate/catalog.h"
#include "simulate/machine/disk.h"

namespace shellcube::gateway {
class Coordinator;
}

namespace shellcube::simulate {

// One member's, or an operator's.
struct Machine {
  explicit Machine(cluster::Member self) : member(std::move(self)) {}

  [[nodiscard]] bool is_running() const { return process != nullptr && process->is_running(); }

  const cluster::Member member;
  Disk disk;
  Host host{.name = member.name, .disk = &disk};
  Process* process = nullptr;      // The last that was started.
  int stops = 0;                   // The faults that keep it from starting.
  std::function<bool()> is_ready;  // Of a running node: whether it has caught up.
  std::function<bool(const Digest&)> has_state_in_memory;
};

class World {
 public:
  // The seed chooses the other members, and the number of nodes if that is 0. None is started.
  explicit World(int node_count);

  void Start(Machine& machine);
  // In a process of its own on an operator's machine, as `shellcube` would. It waits for the end.
  Status RunCommand(Machine& machine, const std::function<Status(const load::Session&)>& command);

  CatalogServer catalog;
  cluster::Config config;     // It lacks the nodes that may be added later.
  std::deque<Machine> nodes;  // By id.
  std::deque<Machine> controllers;
  std::deque<Machine> gateways;
  std::deque<Machine> operators;
  // Runs on a gateway's main thread, in PostgreSQL's place. It must not return.
  std::function<void(Machine&, gateway::Coordinator&)> serve_analysts;

 private:
  void RunNode(Machine& machine, net::Network& network);
  void RunGateway(Machine& machine, net::Network& network);
};

}  // namespace shellcube::simulate
