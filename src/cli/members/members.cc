#include "cli/members/members.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <format>
#include <fstream>
#include <span>
#include <thread>

#include "base/file.h"
#include "base/parallel.h"
#include "cli/file_owner.h"
#include "cli/members/catalog_member.h"
#include "cli/members/postgres_parts.h"
#include "cluster/runtime/control_group.h"
#include "cluster/runtime/daemon.h"
#include "cluster/runtime/health_endpoint.h"
#include "cluster/runtime/process.h"
#include "cluster/witness/witness.h"

namespace shellcube::cli {
namespace {

using namespace std::chrono_literals;
using cluster::Config;
using cluster::Member;
using Clock = std::chrono::steady_clock;

// A member may have to start again, but one that keeps stopping needs its log read.
constexpr int kMaxLaunches = 3;
constexpr std::size_t kLogLinesShown = 8;
// They wait for members, so that a silent one doesn't hold up the rest.
constexpr std::size_t kCheckingThreads = 16;
// Well over the time that a member takes to answer, or a node to catch up with those that do.
constexpr auto kGrace = 3s;

std::vector<std::string> CommandLine(const Config& config, const Member& member) {
  const std::string program = cluster::OwnPrefix() / "bin" / "shellcube";
  if (member.role == net::Role::kCatalog) {
    return {program, "run", "--cluster", config.folder, "--name", member.name};
  }
  return {std::format("{}-{}", program, cluster::NameOfRole(member.role)), "--cluster",
          config.folder, "--name", member.name};
}

std::string LogAdvice(const Config& config, const Member& member) {
  std::ifstream log(config.LogOf(member));
  if (!log) {
    return std::format("See its log on {}: in logs/, or by 'journalctl -u {}'.", member.host,
                       UnitOf(member));
  }
  std::deque<std::string> last;
  for (std::string line; std::getline(log, line);) {
    last.push_back(line);
    if (last.size() > kLogLinesShown) last.pop_front();
  }
  return std::format("Its log, {}, ends:\n{}", config.LogOf(member).string(),
                     absl::StrJoin(last, "\n"));
}

// Root would add files to its folder that the owner can't read. NFS shows root's own as nobody's.
Status CheckAccount(const Config& config, const Member& member) {
  constexpr uid_t kNobody = 65534;
  if (!std::filesystem::exists(member.folder)) return {};
  const std::optional<Owner> owner = OtherOwnerOf(member.folder);
  if (!owner || owner->user == kNobody || !OtherOwnerOf(config.credentials_folder())) return {};
  return Fail(
      code::kDenied,
      std::format("{}'s files belong to user {}, and not to root", member.name, owner->user),
      std::format("Run this as that user, or run 'systemctl start {}'.", UnitOf(member)));
}

// One member on its way to serving.
class Starter {
 public:
  Starter(const Config& config, const Member& member, bool launch, Peers peers)
      : config_(&config), member_(&member), launch_(launch), peers_(peers) {}

  // Launches it unless it runs. A port may be slow to come free, and etcd's seat may have been
  // given away, so it gets a few tries.
  Status KeepRunning() {
    if (!launch_) return {};
    if (child_ != 0 && waitpid(child_, nullptr, WNOHANG) == 0) return {};
    child_ = 0;
    if (cluster::PidOf(*config_, *member_)) return {};
    if (++launches_ > kMaxLaunches) {
      return Fail(code::kUnavailable, member_->name + " stopped as it started",
                  LogAdvice(*config_, *member_));
    }
    SC_TRY(CheckAccount(*config_, *member_));
    SC_TRY(MakeFolder(config_->LogOf(*member_).parent_path(), 0755));
    child_ = SC_TRY(cluster::Spawn({.arguments = CommandLine(*config_, *member_),
                                    .environment = cluster::OwnEnvironment(),
                                    .log = config_->LogOf(*member_),
                                    .prepare = [] { return setsid() >= 0 && chdir("/") == 0; }}));
    return {};
  }

  void Check() {
    health_ = CheckMember(*config_, *member_);
    const bool silent = !health_ && health_.error().Is(code::kUnavailable);
    if (silent && launch_ && launches_ == 0 && Clock::now() - began_ > kGrace) {
      spdlog::warn("{} is running but does not answer", member_->name);
      health_ = {};
    }
    if (health_ || health_.error().cause != cluster::kYetToCatchUp) {
      catching_up_since_ = Clock::now();
    } else if (peers_ == Peers::kMayBeDown && Clock::now() - catching_up_since_ > kGrace) {
      spdlog::warn("{} is running, but {}", member_->name, cluster::kYetToCatchUp);
      health_ = {};
    }
  }

  [[nodiscard]] bool IsCatalog() const { return member_->role == net::Role::kCatalog; }
  [[nodiscard]] bool done() const { return health_.has_value(); }

  [[nodiscard]] Status GiveUp(std::chrono::seconds patience) const {
    return Fail(code::kUnavailable,
                std::format("{} does not serve after {}: {}", member_->name, patience,
                            health_.error().cause),
                LogAdvice(*config_, *member_));
  }

 private:
  const Config* config_;
  const Member* member_;
  bool launch_;
  Peers peers_;
  Clock::time_point began_ = Clock::now();
  Clock::time_point catching_up_since_ = began_;
  pid_t child_ = 0;
  int launches_ = 0;
  Status health_;
};

Status Await(const Config& config, const Members& members, std::chrono::seconds patience,
             bool launch, Peers peers = Peers::kRunning) {
  const auto deadline = Clock::now() + patience;
  std::vector<Starter> starters;
  for (const Member& member : members) starters.emplace_back(config, member, launch, peers);
  // The others wait for the catalog, so it is the first to start, and the first to be blamed.
  std::ranges::stable_partition(starters, &Starter::IsCatalog);
  while (true) {
    for (Starter& starter : starters) SC_TRY(starter.KeepRunning());
    if (patience == 0s) return {};
    SC_TRY(ParallelFor(starters.size(), kCheckingThreads, [&](std::size_t index) -> Status {
      starters[index].Check();
      return {};
    }));
    std::erase_if(starters, std::mem_fn(&Starter::done));
    if (starters.empty()) return {};
    if (Clock::now() > deadline) return starters.front().GiveUp(patience);
    std::this_thread::sleep_for(50ms);
  }
}

// Returns whether all had ended within `patience`.
Result<bool> Signal(const Config& config, const Members& members,
                    std::span<const PostgresPart> postgres, int signal,
                    std::chrono::milliseconds patience) {
  for (const Member& member : members) {
    const auto pid = cluster::PidOf(config, member);
    if (!pid) continue;
    if (kill(*pid, signal) != 0 && errno == EPERM) {
      return Fail(code::kDenied, member.name + " belongs to another user",
                  "Run this as the user who started it.");
    }
    kill(*pid, SIGCONT);
  }
  // Its gateway tells it to stop, even by dying, but a paused process doesn't hear that.
  for (const PostgresPart& part : postgres) {
    if (part.Runs()) kill(part.pid, signal == SIGKILL ? SIGKILL : SIGCONT);
  }
  const auto runs = [&](const Member& member) {
    return cluster::PidOf(config, member).has_value();
  };
  const auto deadline = Clock::now() + patience;
  while (std::ranges::any_of(members, runs) || std::ranges::any_of(postgres, &PostgresPart::Runs)) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

// Each role is stopped while those that it depends on still run.
struct Stage {
  std::vector<net::Role> roles;
  std::chrono::seconds patience;
  int signal = SIGTERM;
};

Status End(const Config& config, const Members& members, bool drains = false) {
  const Stage first{{net::Role::kGateway, net::Role::kController},
                    drains ? cluster::kDrainTime + 3s : 3s,
                    drains ? SIGTERM : SIGINT};
  // etcd's leader would spend seconds looking for a successor among members that are stopping.
  for (const Stage& stage :
       {first, Stage{{net::Role::kNode}, 3s}, Stage{{net::Role::kCatalog}, 1s}}) {
    Members chosen = members;
    std::erase_if(chosen,
                  [&](const Member& one) { return !std::ranges::contains(stage.roles, one.role); });
    const std::vector<PostgresPart> postgres = PostgresOf(chosen);
    if (SC_TRY(Signal(config, chosen, postgres, stage.signal, stage.patience))) continue;
    if (SC_TRY(Signal(config, chosen, postgres, SIGKILL, 30s))) continue;
    return Fail(code::kUnavailable, "a member does not end even when killed",
                "It may be waiting for a failed disk. 'shellcube status' gives its process.");
  }
  return {};
}

}  // namespace

Status RunMember(const Config& config, const Member& member) {
  SC_TRY(CheckAccount(config, member));
  if (member.role == net::Role::kCatalog) return RunCatalogMember(config, member);
  return cluster::Execute(CommandLine(config, member));
}

Status StartMembers(const Config& config, const Members& members, std::chrono::seconds patience,
                    Peers peers) {
  SC_TRY(CheckNoneElsewhere(config, members));
  return Await(config, members, patience, true, peers);
}

Status CheckNoneElsewhere(const Config& config, const Members& members) {
  return ParallelFor(members.size(), kCheckingThreads, [&](std::size_t index) -> Status {
    const Member& member = members[index];
    if (cluster::PidOf(config, member)) return {};
    const Status health = CheckMember(config, member);
    if (!health && health.error().Is(code::kUnavailable)) return {};
    if (cluster::PidOf(config, member)) return {};  // Another command has just started it.
    return Fail(
        code::kConflict,
        std::format("{} is running at {}, but not from this folder", member.name, member.Address()),
        "Use the cluster folder that it was started from, on its own machine. If that is "
        "another cluster's member, change the ports in cluster.toml.");
  });
}

Status AwaitMembers(const Config& config, const Members& members, std::chrono::seconds patience) {
  return Await(config, members, patience, false);
}

Status StopMembers(const Config& config, const Members& members) {
  for (const Member& member : members) {
    if (!RunsUnderSystemd(config, member)) continue;
    return Fail(code::kConflict,
                std::format("systemd runs {}, and would start it again", member.name),
                std::format("Run 'systemctl stop {}', or stop shellcube.target for all of this "
                            "machine's members.",
                            UnitOf(member)));
  }
  return End(config, members);
}

Status RestartMember(const Config& config, const Member& member) {
  const bool launch = !RunsUnderSystemd(config, member);
  if (launch) SC_TRY(CheckAccount(config, member));
  SC_TRY(End(config, {member}, /*drains=*/member.role == net::Role::kGateway));
  return Await(config, {member}, kStartPatience, launch);
}

std::string UnitOf(const Member& member) {
  return std::format("shellcube@{}.service", member.name);
}

bool RunsUnderSystemd(const Config& config, const Member& member) {
  const std::optional<pid_t> pid = cluster::PidOf(config, member);
  return pid && cluster::ControlGroupOf(*pid).filename() == UnitOf(member);
}

Status CheckMember(const Config& config, const Member& member) {
  // etcd's own /health doesn't tell a learner from a voter.
  if (member.role == net::Role::kCatalog &&
      access(config.CredentialsFor(member.role).key.c_str(), R_OK) == 0) {
    return CheckCatalogMember(config, member);
  }
  return cluster::CheckHealth(member, 2s, cluster::OwnCredentials(config));
}

Result<Members> Named(const Config& config, const std::vector<std::string>& names) {
  Members members;
  for (const std::string& name : names) members.push_back(SC_TRY(config.Find(name)));
  return members;
}

Result<Members> MembersOnHost(const Config& config, std::string host) {
  if (host.empty() && IsLocal(config)) return config.members;
  if (host.empty()) {
    utsname machine{};
    uname(&machine);
    host = machine.nodename;
  }
  Members members = config.members;
  std::erase_if(members, [&](const Member& member) { return member.host != host; });
  if (!members.empty()) return members;
  return Fail(code::kNotFound, std::format("the cluster has no member on the host '{}'", host),
              "Give --host as it stands in cluster.toml.");
}

bool IsLocal(const Config& config) {
  return std::ranges::all_of(config.members,
                             [](const Member& member) { return member.host == "127.0.0.1"; });
}

}  // namespace shellcube::cli
