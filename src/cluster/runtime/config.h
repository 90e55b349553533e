// The cluster folder: who the members are, where they listen, and the credentials that they use.
//
//   cluster.toml    this configuration; docs/reference/cluster-folder.md lists its keys
//   credentials/    the authorities, each role's certificate and key, the administrator's password
//   data/NAME/      a member's own folder, and by default a node's disks
//   run/, logs/     a lock and a log for each member that runs on this machine
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "net/rpc.h"

namespace shellcube::cluster {

inline constexpr std::string_view kDatabase = "shellcube";
inline constexpr std::string_view kAdministrator = "shellcube";  // The first SQL user.

// The coordinator's Unix socket, in its gateway's folder. A socket's path may have only 107 bytes,
// so both ends use a relative one: the coordinator runs in that folder, and PostgreSQL one below.
inline constexpr std::string_view kCoordinatorSocket = "coordinator.sock";

struct Member {
  std::string name;  // Such as "node-3".
  net::Role role = net::Role::kNode;
  std::uint32_t id = 0;  // From 0, unique within the role, never reused. A node's NodeId.

  std::string host;         // Where others reach it.
  std::string listen_host;  // What it binds.
  std::uint16_t port = 0;   // Requests between members; for a catalog member, etcd's clients.
  std::uint16_t metrics_port = 0;
  std::uint16_t peer_port = 0;  // Catalog members only.
  std::uint16_t sql_port = 0;   // Gateways only.

  // Absolute once loaded. They may not exist yet, or may have been wiped.
  std::filesystem::path folder;
  std::vector<std::filesystem::path> disks;  // Nodes only.

  // 0 means a fair share of the machine: Daemon::threads and memory_bytes say how much that is.
  int threads = 0;
  std::uint64_t memory_bytes = 0;

  std::string machine;  // Labels for placement. Empty means not given.
  std::string rack;

  [[nodiscard]] std::string Address() const { return At(port); }
  [[nodiscard]] std::string ListenAddress() const { return ListenAt(port); }
  [[nodiscard]] std::string At(std::uint16_t any_port) const;
  [[nodiscard]] std::string ListenAt(std::uint16_t any_port) const;

  bool operator==(const Member&) const = default;
};

struct Config {
  std::filesystem::path folder;  // Absolute.
  std::string id;                // Random, and the same for the cluster's whole life.
  std::vector<Member> members;

  // The URLs of a site's own etcd, used when no member has the catalog role.
  std::vector<std::string> external_catalog;

  // One more than the highest id that a node ever had.
  std::uint32_t next_node_id = 0;

  static Result<Config> Load(const std::filesystem::path& folder);
  [[nodiscard]] Status Save() const;

  [[nodiscard]] Result<Member> Find(std::string_view name) const;
  [[nodiscard]] std::vector<Member> WithRole(net::Role role) const;

  // The members whose addresses tell this cluster from a copy of it, and who must all be new for it
  // to be founded: the catalog's or, with a site's own etcd, the controllers.
  [[nodiscard]] std::vector<Member> Anchors() const;
  [[nodiscard]] std::uint32_t AnchorsChecksum() const;

  // "https://host:port" for each of etcd's members.
  [[nodiscard]] std::vector<std::string> CatalogUrls() const;

  [[nodiscard]] net::Credentials CredentialsFor(net::Role role) const;
  // A site's own etcd has its own authority, which must vouch for no member.
  [[nodiscard]] net::Credentials ForCatalog(net::Credentials credentials) const;
  // The first line of its file.
  [[nodiscard]] Result<std::string> AdministratorPassword() const;

  [[nodiscard]] std::filesystem::path credentials_folder() const { return folder / "credentials"; }
  [[nodiscard]] std::filesystem::path catalog_authority() const {
    return credentials_folder() / "etcd-authority.crt";
  }
  [[nodiscard]] std::filesystem::path LockOf(const Member& member) const;
  [[nodiscard]] std::filesystem::path LogOf(const Member& member) const;
};

// "admin", "node", "gateway", "controller" or "catalog".
std::string_view NameOfRole(net::Role role);
Result<net::Role> RoleNamed(std::string_view name);

// "ROLE-ID", with its folder and `disks` disks at their default places and no address yet.
Member NewMember(const std::filesystem::path& cluster_folder, net::Role role, std::uint32_t id,
                 int disks = 0);

}  // namespace shellcube::cluster
