// Starting and stopping the members on this machine.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

using Members = std::vector<cluster::Member>;

inline constexpr std::chrono::seconds kStartPatience{120};

// Becomes the member. Returns only on failure.
Status RunMember(const cluster::Config& config, const cluster::Member& member);

enum class Peers : std::uint8_t {
  kRunning,
  kMayBeDown,  // A node that needs them to catch up then gets only a warning.
};

// Starts, in the background, those that are not running, and waits for all to serve. One that was
// running already but is silent, as when paused, gets only a warning. No patience means no wait.
// It starts none if one is running from another folder.
Status StartMembers(const cluster::Config& config, const Members& members,
                    std::chrono::seconds patience = kStartPatience, Peers peers = Peers::kRunning);

// Fails if one of them answers, although no process of this folder's is that member.
Status CheckNoneElsewhere(const cluster::Config& config, const Members& members);

// Waits for them to serve, wherever they run, and starts none.
Status AwaitMembers(const cluster::Config& config, const Members& members,
                    std::chrono::seconds patience);

// Returns once they have ended. Those that take too long are killed, which loses nothing. It stops
// none if systemd runs any, since that would start again.
Status StopMembers(const cluster::Config& config, const Members& members);

// Stops it, and waits until it serves again. One that systemd ran is left for systemd to start.
Status RestartMember(const cluster::Config& config, const cluster::Member& member);

// The name that systemd knows it by.
std::string UnitOf(const cluster::Member& member);
bool RunsUnderSystemd(const cluster::Config& config, const cluster::Member& member);

// Why the member doesn't serve, if it doesn't. No answer is code::kUnavailable.
Status CheckMember(const cluster::Config& config, const cluster::Member& member);

Result<Members> Named(const cluster::Config& config, const std::vector<std::string>& names);

// Those of `host`, or else of this machine's own name.
Result<Members> MembersOnHost(const cluster::Config& config, std::string host);

// Whether every member is on the loopback address, as `shellcube up` makes them.
bool IsLocal(const cluster::Config& config);

}  // namespace shellcube::cli
