// The command that opens psql on a gateway.
#include <algorithm>
#include <cstdlib>
#include <format>

#include "cli/command.h"
#include "cli/connection.h"
#include "cluster/runtime/process.h"

namespace shellcube::cli {
namespace {

using cluster::Config;
using cluster::Member;

struct SqlOptions {
  std::string gateway;
  std::string user{cluster::kAdministrator};
};

Status OpenPsql(const Config& config, const SqlOptions& options,
                const std::vector<std::string>& rest) {
  const Member gateway = SC_TRY(PrepareSqlClient(config, options.gateway, options.user));
  setenv("TERMINFO_DIRS", "/etc/terminfo:/lib/terminfo:/usr/share/terminfo", 0);
  std::vector<std::string> arguments = {cluster::RuntimeFile("bin/psql"), "--host=" + gateway.host,
                                        std::format("--port={}", gateway.sql_port),
                                        "--username=" + options.user,
                                        std::format("--dbname={}", cluster::kDatabase)};
  // Without this, psql's exit status would tell only of a script's last statement, or of none.
  if (!rest.empty() || isatty(STDIN_FILENO) == 0) {
    arguments.emplace_back("--set=ON_ERROR_STOP=1");
  }

  std::ranges::copy_if(rest, std::back_inserter(arguments),
                       [](const std::string& word) { return word != "--"; });
  return cluster::Execute(arguments);
}

const Command kSql(
    "sql", "Opens psql on a gateway, or with -c SQL runs that",
    [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<SqlOptions>();
      app.footer("Other options go to psql, in order: -c SQL, -f FILE, --csv and so on.");
      app.add_option("-U,--user", options->user, "The SQL user")->capture_default_str();
      app.add_option("--gateway", options->gateway, "Which one; by default the first that serves");
      app.allow_extras();
      return [options, &app](const Config& config) {
        return OpenPsql(config, *options, app.remaining());
      };
    },
    Audit::kNo);

}  // namespace
}  // namespace shellcube::cli
