// shellcube-explorer: the server that `shellcube explore` becomes. It is a program of its own, so
// that none of the code that reads the cluster's credentials faces a browser.
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <print>

#include "explorer/server.h"

int main(int argc, char** argv) {
  shellcube::explorer::ServerOptions options;
  CLI::App app("Serves the explorer. Start it with `shellcube explore`.");
  app.add_option("--gateway", options.gateways, "A libpq connection string")->required();
  app.add_option("--page", options.page, "The folder of index.html")->required();
  app.add_option("--listen", options.listen);
  app.add_option("--certificate", options.certificate);
  app.add_option("--key", options.key);
  CLI11_PARSE(app, argc, argv);

  prctl(PR_SET_DUMPABLE, 0);  // A core file would hold analysts' passwords.
  std::println(stderr, "error: {}", shellcube::explorer::Serve(options).error().Text());
  return 1;
}
