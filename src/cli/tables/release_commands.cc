// release create and release drop.
#include <optional>
#include <print>

#include "cli/tables/table_session.h"
#include "load/commit/tables.h"

namespace shellcube::cli {
namespace {

struct Options {
  std::string name;
  std::optional<std::uint64_t> epoch;
};

Status Create(const load::Session& session, const Options& options) {
  const auto epoch = options.epoch.transform([](std::uint64_t number) { return Epoch{number}; });
  const pb::Release release = SC_TRY(load::CreateRelease(session, options.name, epoch));
  std::println("release {} is epoch {}", release.name(), release.epoch());
  std::println(stderr, "Analysts read it after: SET shellcube.release = '{}'", release.name());
  return {};
}

const Command kCreate("release create", "Names an epoch, so that it can be read after later loads",
                      [](CLI::App& app) -> ClusterAction {
                        auto options = std::make_shared<Options>();
                        app.add_option("NAME", options->name, "Such as 2027-q1")->required();
                        app.add_option("--epoch", options->epoch, "The epoch, if not the latest");
                        return WithSession(app, [options](const load::Session& session) {
                          return Create(session, *options);
                        });
                      });

const Command kDrop("release drop", "Gives up a release, and the facts that only it keeps",
                    [](CLI::App& app) -> ClusterAction {
                      auto name = std::make_shared<std::string>();
                      app.add_option("NAME", *name, "The release's name")->required();
                      return WithSession(app, [name](const load::Session& session) -> Status {
                        SC_TRY(load::DropRelease(session, *name));
                        std::println("dropped release {}", *name);
                        return {};
                      });
                    });

}  // namespace
}  // namespace shellcube::cli
