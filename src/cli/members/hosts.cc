#include "cli/members/hosts.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <format>
#include <span>

namespace shellcube::cli {
namespace {

namespace fs = std::filesystem;
using cluster::Member;
using net::Role;

constexpr std::string_view kHostCharacters =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.:";

Status ParseSetting(std::string_view key, std::string_view value, Member& settings) {
  std::uint32_t number = 0;
  const bool numeric = absl::SimpleAtoi(value, &number) && std::in_range<int>(number);
  if (key == "disks") {
    for (const fs::path disk : absl::StrSplit(value, ',')) {
      if (!disk.is_absolute()) return Fail(code::kInvalid, "a disk needs an absolute path");
      settings.disks.push_back(disk);
    }
  } else if (key == "listen") {
    settings.listen_host = value;
  } else if (key == "machine") {
    settings.machine = value;
  } else if (key == "rack") {
    settings.rack = value;
  } else if (key == "threads" && numeric) {
    settings.threads = static_cast<int>(number);
  } else if (key == "memory_mib" && numeric) {
    settings.memory_bytes = std::uint64_t{number} << 20;
  } else {
    return Fail(code::kInvalid, std::format("'{}={}' is not a setting", key, value),
                "Use disks=PATH,PATH, listen=ADDRESS, machine=NAME, rack=NAME, threads=N or "
                "memory_mib=N.");
  }
  return {};
}

Result<Host> ParseHost(const std::vector<std::string_view>& words) {
  Host host;
  host.settings.host = host.settings.machine = words[0];
  const auto colons = std::ranges::count(words[0], ':');
  if (colons == 1 || words[0].find_first_not_of(kHostCharacters) != std::string_view::npos) {
    return Fail(code::kInvalid, std::format("'{}' is not a host's name or address", words[0]),
                "Give it without a port.");
  }
  host.settings.listen_host = colons > 0 ? "::" : "0.0.0.0";
  for (const std::string_view word : std::span(words).subspan(1)) {
    if (const std::size_t equals = word.find('='); equals != std::string_view::npos) {
      SC_TRY(ParseSetting(word.substr(0, equals), word.substr(equals + 1), host.settings));
      continue;
    }
    for (const std::string_view role : absl::StrSplit(word, ',', absl::SkipEmpty())) {
      host.roles.push_back(SC_TRY(cluster::RoleNamed(role)));
    }
  }
  if (host.roles.empty()) host.roles = {Role::kNode};
  if (!host.settings.disks.empty() && std::ranges::count(host.roles, Role::kNode) != 1) {
    return Fail(code::kInvalid, "disks belong to exactly one node", "Give each node its own line.");
  }
  return host;
}

}  // namespace

Result<std::vector<Host>> ParseHosts(std::string_view text) {
  std::vector<Host> hosts;
  int number = 0;
  for (const std::string_view line :
       absl::StrSplit(absl::StripPrefix(text, "\xEF\xBB\xBF"), '\n')) {
    ++number;
    const std::vector<std::string_view> words =
        absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (words.empty()) continue;
    auto host = ParseHost(words);
    if (!host)
      host.error().cause = std::format("line {} of the hosts: {}", number, host.error().cause);
    hosts.push_back(SC_TRY(std::move(host)));
  }
  if (hosts.empty()) return Fail(code::kInvalid, "the list of hosts is empty", "Give one a line.");
  return hosts;
}

}  // namespace shellcube::cli
