#include "cli/command.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <memory>
#include <print>
#include <ranges>

#include "base/file.h"
#include "base/version.h"
#include "cli/audit.h"
#include "cli/member_gauges.h"
#include "cli/releases.h"
#include "cluster/runtime/process.h"
#include "load/cells.h"
#include "load/input/s3.h"

namespace shellcube::cli {
namespace {

std::map<std::string, const Command*>& Commands() {
  static std::map<std::string, const Command*> commands;
  return commands;
}

std::vector<std::string>& Arguments() {
  static std::vector<std::string> arguments;
  return arguments;
}

// The parent of the command called `name`: the program, or a group such as "node".
CLI::App& ParentOf(CLI::App& program, const std::string& name) {
  const std::size_t space = name.find(' ');
  if (space == std::string::npos) return program;
  const std::string word = name.substr(0, space);
  CLI::App* group = program.get_subcommand_no_throw(word);
  if (group == nullptr) group = program.add_subcommand(word)->require_subcommand(1);
  const std::string& listed = group->get_description();
  group->description((listed.empty() ? "" : listed + ", ") + name.substr(space + 1));
  return *group;
}

// Standard output is for results, so the libraries' warnings go to standard error.
void LogPlainly() {
  const char* level = std::getenv("SHELLCUBE_LOG_LEVEL");
  spdlog::set_default_logger(spdlog::stderr_logger_mt("shellcube"));
  spdlog::set_pattern("%l: %v");
  spdlog::set_level(spdlog::level::from_str(level != nullptr ? level : "warning"));
}

// The system would read s3://bucket as a folder named "s3:". Some tools leave only one slash.
Status CheckIsNoUrl(const CLI::Option& given, const std::string& path) {
  const std::string option = given.get_name();
  const std::size_t slash = path.find('/');
  if (slash == std::string::npos || !path.substr(0, slash).ends_with(':')) return {};
  const bool takes_s3 =
      option == "FILE" || option == "--file" || given.get_type_name() == kFolderOrUrl;
  if (takes_s3 && load::IsS3(path)) return {};
  // The rest may have a password.
  return Fail(
      code::kInvalid,
      std::format("{} takes a path, and {}//... is a URL", option, path.substr(0, slash)),
      takes_s3 && path.starts_with("s3")
          ? "Write s3://BUCKET/KEY, and give the credentials and the endpoint in the AWS_ "
            "variables."
          : "Mount that store, or copy the files with its own tool. For a local folder of that "
            "name, begin the path with ./");
}

// Paths are bytes, and psql takes statements in its client's encoding. All other text is UTF-8.
Status CheckText(const CLI::App& app) {
  constexpr std::string_view kOfAnyBytes[] = {"FILE",   "SCHEMA",  "hosts",      "--file",
                                              "--from", "--hosts", "--key-file", "--to"};
  constexpr std::string_view kStoredPaths[] = {"--cluster", "--data", "--etcd-authority", "--logs"};
  constexpr std::string_view kMayBeEmpty[] = {"--label", "--null"};
  for (const CLI::Option* option : app.get_options()) {
    const bool is_bytes = std::ranges::contains(kOfAnyBytes, option->get_name());
    const bool is_path = is_bytes || std::ranges::contains(kStoredPaths, option->get_name());
    for (const std::string& text : option->results()) {
      if (text.empty() && !std::ranges::contains(kMayBeEmpty, option->get_name())) {
        return Fail(code::kInvalid, std::format("{} is given an empty value", option->get_name()),
                    "If it comes from a variable, check that the variable is set.");
      }
      if (is_path) SC_TRY(CheckIsNoUrl(*option, text));
      if (is_bytes || load::IsUtf8(text)) continue;
      return Fail(code::kInvalid,
                  std::format("{} {} is not valid UTF-8", option->get_name(), load::Excerpt(text)),
                  "Set the terminal or the script to UTF-8.");
    }
  }
  return {};
}

// Members that seem to be out of reach may run another release or cluster.toml, with another
// remedy.
Status RunOnCluster(const cluster::Config& config, const ClusterAction& action) {
  Status outcome = action(config);
  if (outcome || !outcome.error().Is(code::kUnavailable)) return outcome;
  const Status alike = ReportOtherRelease(MembersOfOtherRelease(config)).and_then([&] {
    return CheckMembersAnchors(config);
  });
  if (alike) return outcome;
  return Fail(code::kUnavailable, outcome.error().cause + "; and " + alike.error().cause,
              alike.error().remedy);
}

// CLI11 takes [a,b] for a list, unless each of its characters is doubled.
std::string AsOneValue(const std::string& word) {
  const std::size_t start = word.starts_with("--") ? word.find('=') + 1 : 0;
  if (!word.ends_with(']') || word[start] != '[') return word;
  std::string escaped = word.substr(0, start);
  for (const char c : word.substr(start)) escaped.append(2, c);
  return escaped;
}

Status Perform(const CLI::App& app, const Action& action) {
  SC_TRY(CheckText(app));
  try {
    SC_TRY(action());
    if (std::fflush(stdout) != 0) return FailFromErrno("write", "the output");
    return {};
  } catch (const std::system_error& error) {  // From std::filesystem, and from printing.
    return Fail(code::kIo, error.what());
  }
}

}  // namespace

Command::Command(std::string name, std::string summary, std::function<Action(CLI::App&)> declare)
    : name_(std::move(name)), summary_(std::move(summary)), declare_(std::move(declare)) {
  SC_CHECK(Commands().emplace(name_, this).second);
}

Command::Command(std::string name, std::string summary,
                 std::function<ClusterAction(CLI::App&)> declare, Audit audit)
    : Command(std::move(name), std::move(summary),
              [declare = std::move(declare), audit](CLI::App& app) -> Action {
                auto folder = std::make_shared<std::filesystem::path>();
                AddClusterOption(app, *folder);
                return [folder, audit, action = declare(app)]() -> Status {
                  const cluster::Config config = SC_TRY(cluster::Config::Load(*folder));
                  if (audit == Audit::kNo) return RunOnCluster(config, action);
                  return RunAudited(config, Arguments(), [&] {
                    return CheckClusterRelease(config).and_then(
                        [&] { return RunOnCluster(config, action); });
                  });
                };
              }) {}

int Command::Main(int argc, char** argv) {
  CLI::App program("Shellcube: exact OLAP over hierarchical facts, on one machine or a thousand.",
                   "shellcube");
  program.set_version_flag("--version", Version());
  program.require_subcommand(0, 1);
  std::map<const CLI::App*, Action> actions;
  for (const auto& [name, command] : Commands()) {
    CLI::App* app =
        ParentOf(program, name).add_subcommand(name.substr(name.find(' ') + 1), command->summary_);
    actions[app] = command->declare_(*app);
  }
  Arguments().assign(argv + 1, argv + argc);
  std::vector<std::string> words(Arguments().rbegin(), Arguments().rend());
  // The words that a command passes on to another program are not read by CLI11.
  const CLI::App* named = argc > 1 ? program.get_subcommand_no_throw(argv[1]) : nullptr;
  if (named != nullptr && !named->get_allow_extras()) {
    words.clear();
    for (const std::string& word : Arguments() | std::views::reverse) {
      // CLI11 would give --name= the next word for its value.
      const bool lacks_value = word.starts_with("--") && word.find('=') == word.size() - 1;
      if (lacks_value) words.emplace_back();
      words.push_back(lacks_value ? word.substr(0, word.size() - 1) : AsOneValue(word));
    }
  }
  CLI11_PARSE(program, words);

  LogPlainly();
  cluster::PrepareProcess();
  for (const auto& [app, action] : actions) {
    if (!app->parsed()) continue;
    const Status outcome = Perform(*app, action);
    load::CloseS3();
    if (!outcome) std::println(stderr, "error: {}", outcome.error().Text());
    return outcome ? 0 : 1;
  }
  std::print(stderr, "{}", program.help());
  return 2;
}

void AddClusterOption(CLI::App& app, std::filesystem::path& folder) {
  app.add_option("--cluster", folder, "The folder with the cluster's addresses and credentials")
      ->envname("SHELLCUBE_CLUSTER")
      ->type_name("DIR")
      ->required();
}

}  // namespace shellcube::cli
