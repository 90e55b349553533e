// Members as processes on this machine, and the programs that they are made of.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/file.h"
#include "cluster/runtime/config.h"

namespace shellcube::cluster {

// Raises the limit on descriptors as far as allowed, and turns SIGPIPE into an error.
void PrepareProcess();

// The machine's memory, or the container's or the unit's limit if that is lower.
std::uint64_t UsableMemoryBytes();

// Marks this process as the member, until the descriptor is closed or the process ends. The kernel
// keeps the mark, so it is never stale. Fails if the member is running.
Result<Descriptor> LockMember(const Config& config, const Member& member);

// The member's process, if it runs on this machine. Requires: it is not the calling process.
std::optional<pid_t> PidOf(const Config& config, const Member& member);

// The folder that holds bin/ with this program in it: an installation, or a build folder.
std::filesystem::path OwnPrefix();

// A file that Shellcube runs with, such as "bin/etcd": under OwnPrefix if it is there, and
// otherwise in the environment that this program was built in.
std::filesystem::path RuntimeFile(const std::filesystem::path& relative);

struct Launch {
  std::vector<std::string> arguments;    // The first is the program's path.
  std::vector<std::string> environment;  // NAME=VALUE. Nothing else is inherited.
  std::filesystem::path log;             // Takes its output; if empty, it shares ours.

  // Runs in the child, just before the program, so it may make only async-signal-safe calls.
  // Returns false, with errno set, to give up.
  std::function<bool()> prepare;
};

// Starts a program with no input, no blocked signal and none of our descriptors.
Result<pid_t> Spawn(const Launch& launch);

// This process's variables, for Launch::environment.
std::vector<std::string> OwnEnvironment();

// Replaces this process with the program. Returns only on failure.
std::unexpected<Error> Execute(const std::vector<std::string>& arguments);

}  // namespace shellcube::cluster
