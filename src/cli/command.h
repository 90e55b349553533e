// How a file adds commands to the `shellcube` program. Each is a constant at namespace scope:
//
//   const Command kDrop("drop", "Drops a table", [](CLI::App& app) -> ClusterAction {
//     auto table = std::make_shared<std::string>();
//     app.add_option("--table", *table, "The table to drop")->required();
//     return [table](const cluster::Config& config) { return Drop(config, *table); };
//   });
//
// An action's error is printed, and makes the exit status 1.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

// For a command that needs no cluster.
using Action = std::function<Status()>;

// For one that does: it gets the option --cluster, and the folder's configuration.
using ClusterAction = std::function<Status(const cluster::Config&)>;

// Whether a command's runs are recorded as changes: see cli/audit.h.
enum class Audit : std::uint8_t { kYes, kNo };

class Command {
 public:
  // `name` is one word, or a group's and a member's, such as "node add". `declare` adds the
  // options, and returns what to do once they are parsed.
  Command(std::string name, std::string summary, std::function<Action(CLI::App&)> declare);
  Command(std::string name, std::string summary, std::function<ClusterAction(CLI::App&)> declare,
          Audit audit = Audit::kYes);

  // Parses the arguments and runs the command that they name. Returns the exit status.
  static int Main(int argc, char** argv);

 private:
  std::string name_;
  std::string summary_;
  std::function<Action(CLI::App&)> declare_;
};

// The type name of a --to or --from that takes s3:// too.
inline constexpr const char* kFolderOrUrl = "FOLDER_OR_S3_URL";

// Adds --cluster, which SHELLCUBE_CLUSTER can stand for.
void AddClusterOption(CLI::App& app, std::filesystem::path& folder);

}  // namespace shellcube::cli
