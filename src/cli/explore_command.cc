// The command that serves the explorer: see docs/guide/explorer.md.
#include <absl/strings/str_join.h>

#include <cstdlib>

#include "cli/command.h"
#include "cli/connection.h"
#include "cluster/runtime/process.h"
#include "explorer/connection.h"

namespace shellcube::cli {
namespace {

struct ExploreOptions {
  std::string url;
  std::filesystem::path cluster;
  std::string listen;
  std::string certificate;
  std::string key;
};

// Of the folder it reads no secret.
Result<std::vector<std::string>> GatewaysIn(const std::filesystem::path& folder) {
  if (folder.empty())
    return Fail(code::kInvalid, "no gateway is named", "Give --url or --cluster.");
  const cluster::Config config = SC_TRY(cluster::Config::Load(folder));
  std::vector<std::string> addresses;
  for (const cluster::Member& gateway : config.WithRole(net::Role::kGateway)) {
    addresses.push_back(gateway.At(gateway.sql_port));
  }
  const std::string url = "postgresql://" + absl::StrJoin(addresses, ",");
  std::vector<std::string> by_default = SC_TRY(explorer::GatewaysOf(url));
  if (getenv("PGSSLROOTCERT") != nullptr) return by_default;
  auto gateways = SC_TRY(explorer::GatewaysOf(url + "/?" + VerifyingParameters(config)));
  // They may take up a site's certificate while the explorer runs. Channel binding verifies those.
  if (gateways != by_default) gateways.insert(gateways.end(), by_default.begin(), by_default.end());
  return gateways;
}

Status Explore(const ExploreOptions& options) {
  const std::vector<std::string> gateways =
      SC_TRY(options.url.empty() ? GatewaysIn(options.cluster) : explorer::GatewaysOf(options.url));
  const std::filesystem::path prefix = cluster::OwnPrefix();
  std::vector<std::string> arguments = {prefix / "bin/shellcube-explorer"};
  const auto pass = [&](const char* name, const std::string& value) {
    if (!value.empty()) arguments.insert(arguments.end(), {name, value});
  };
  for (const std::string& gateway : gateways) pass("--gateway", gateway);
  pass("--page", prefix / "share/explorer");
  pass("--listen", options.listen);
  pass("--certificate", options.certificate);
  pass("--key", options.key);
  unsetenv("PGPASSWORD");
  return cluster::Execute(arguments);
}

const Command kExplore(
    "explore", "Serves the explorer, for analysts' browsers", [](CLI::App& app) -> Action {
      auto options = std::make_shared<ExploreOptions>();
      AddClusterOption(app, options->cluster);
      app.get_option("--cluster")->required(false);
      app.add_option("--url", options->url,
                     "The gateways, in place of --cluster: postgresql://HOST:PORT,HOST:PORT");
      app.add_option("--listen", options->listen,
                     "By default 127.0.0.1:8433, or a free port if that is taken")
          ->type_name("HOST:PORT");
      CLI::Option* certificate =
          app.add_option("--certificate", options->certificate,
                         "A PEM file for TLS, which is needed beyond loopback");
      certificate->needs(app.add_option("--key", options->key, "Its key")->needs(certificate));
      return [options] { return Explore(*options); };
    });

}  // namespace
}  // namespace shellcube::cli
