#include "simulate/world.h"

#include <spdlog/spdlog.h>

#include <array>
#include <format>

#include "controller/controller.h"
#include "gateway/coordinator.h"
#include "node/node.h"
#include "proto/sessions.pb.h"

namespace shellcube::simulate {
namespace {

using net::Role;

constexpr std::uint64_t kMemoryBytes = 4ULL << 30;

void Serve(net::Network& network, const cluster::Member& self) {
  SC_CHECK(network.Listen(self.Address(), self.id));
  Wait(nullptr);
}

}  // namespace

World::World(int node_count) : config{.folder = kSimulatedFolder, .id = "simulated"} {
  const int disks = 1 + Below(2);
  const int racks = OneIn(4) ? 3 : 0;
  const auto add = [&](std::deque<Machine>& machines, Role role, int count, bool is_listed) {
    for (; count > 0; --count) {
      const auto id = static_cast<std::uint32_t>(machines.size());
      cluster::Member member =
          cluster::NewMember(config.folder, role, id, role == Role::kNode ? disks : 0);
      member.host = member.name;
      member.port = 1;
      if (racks > 0) member.rack = std::format("rack-{}", id % racks);
      if (is_listed) config.members.push_back(member);
      machines.emplace_back(std::move(member));
    }
  };
  constexpr std::array kSizes = {3, 4, 5, 5, 6, 7, 7, 8};
  add(nodes, Role::kNode, node_count > 0 ? node_count : AnyOf(kSizes), true);
  add(nodes, Role::kNode, OneIn(4) ? 1 + Below(2) : 0, false);
  add(controllers, Role::kController, 1 + Below(2), true);
  add(gateways, Role::kGateway, 1 + Below(2), true);
  add(operators, Role::kAdmin, 1 + Below(2), false);
}

void World::Start(Machine& machine) {
  machine.is_ready = [] { return false; };
  machine.has_state_in_memory = nullptr;
  machine.process = &Process::Start(machine.host, [this, &machine] {
    const cluster::Member& self = machine.member;
    const auto network = net::Network::Create(config.CredentialsFor(self.role), 1).value();
    if (self.role == Role::kNode) return RunNode(machine, *network);
    if (self.role == Role::kGateway) return RunGateway(machine, *network);
    const controller::Controller controller(config, *network, catalog.Connect(), self.name);
    Serve(*network, self);
  });
}

void World::RunNode(Machine& machine, net::Network& network) {
  cluster::Config own = config;
  if (!own.Find(machine.member.name)) own.members.push_back(machine.member);
  node::Node node(own, machine.member, network, machine.disk, 1 + Below(2), kMemoryBytes);
  machine.is_ready = [&node] { return node.Health().has_value(); };
  machine.has_state_in_memory = std::bind_front(&node::Node::HasStateInMemory, &node);
  Serve(network, machine.member);
}

void World::RunGateway(Machine& machine, net::Network& network) {
  const cluster::Member& self = machine.member;
  cluster::Cluster cluster(config, network, catalog.Connect(), self.name);
  // Dictionaries are mapped, so they are real files.
  gateway::Coordinator coordinator(cluster, {.dictionary_folder = self.name,
                                             .shapes_file = self.folder / "shapes",
                                             .address = self.Address(),
                                             .memory_bytes = kMemoryBytes});
  network.Handle<pb::PurgeGatewayRequest>({Role::kController}, [&](const auto&, const auto& call) {
    pb::GatewayPurge report;
    report.set_purged_version(coordinator.views().OldestVersion());
    call->Respond(report);
  });
  SC_CHECK(network.Listen(self.Address(), self.id));
  serve_analysts(machine, coordinator);
}

Status World::RunCommand(Machine& machine,
                         const std::function<Status(const load::Session&)>& command) {
  while (machine.stops > 0) Sleep(1s);
  Status outcome = Fail(code::kUnavailable, "it was killed");
  machine.process = &Process::Start(machine.host, [&] {
    const auto network = net::Network::Create(config.CredentialsFor(Role::kAdmin), 1).value();
    cluster::Cluster cluster(config, *network, catalog.Connect());
    outcome = command(
        {.config = config, .cluster = cluster, .timeout = 60s, .tell = [](const std::string& why) {
           spdlog::info("{}", why);
         }});
    network->Stop();
  });
  machine.process->AwaitDeath();
  return outcome;
}

}  // namespace shellcube::simulate
