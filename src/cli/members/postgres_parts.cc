#include "cli/members/postgres_parts.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <filesystem>
#include <format>
#include <fstream>
#include <optional>
#include <set>

namespace shellcube::cli {
namespace {

namespace fs = std::filesystem;

std::string FirstLine(const fs::path& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

struct Stat {
  std::string parent;
  std::string started;
};

// Nothing if it has ended. The fields are in proc_pid_stat(5).
std::optional<Stat> StatOf(pid_t pid) {
  constexpr std::size_t kState = 1;
  constexpr std::size_t kParent = 2;
  constexpr std::size_t kStarted = 20;
  const std::string line = FirstLine(std::format("/proc/{}/stat", pid));
  const std::vector<std::string> fields = absl::StrSplit(line.substr(line.rfind(')') + 1), ' ');
  if (fields.size() <= kStarted || fields[kState] == "Z" || fields[kState] == "X") return {};
  return Stat{.parent = fields[kParent], .started = fields[kStarted]};
}

// The record may be stale, or a copy of another folder's.
std::optional<std::string> PostmasterOf(const fs::path& data) {
  std::string pid = FirstLine(data / "postmaster.pid");
  const std::vector<std::string> words =
      absl::StrSplit(FirstLine(std::format("/proc/{}/cmdline", pid)), '\0');
  std::error_code ignored;
  if (words.size() < 3 || words[1] != "-D" || !fs::equivalent(words[2], data, ignored)) return {};
  return pid;
}

}  // namespace

bool PostgresPart::Runs() const {
  const std::optional<Stat> stat = StatOf(pid);
  return stat && stat->started == started;
}

std::vector<PostgresPart> PostgresOf(std::span<const cluster::Member> members) {
  std::set<std::string> postmasters;
  for (const cluster::Member& member : members) {
    if (member.role != net::Role::kGateway) continue;
    if (const auto pid = PostmasterOf(member.folder / "postgres")) postmasters.insert(*pid);
  }
  std::vector<PostgresPart> parts;
  if (postmasters.empty()) return parts;
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc", ignored)) {
    const std::string name = entry.path().filename();
    pid_t pid = 0;
    if (!absl::SimpleAtoi(name, &pid)) continue;
    const std::optional<Stat> stat = StatOf(pid);
    if (stat && (postmasters.contains(name) || postmasters.contains(stat->parent))) {
      parts.push_back({.pid = pid, .started = stat->started});
    }
  }
  return parts;
}

}  // namespace shellcube::cli
