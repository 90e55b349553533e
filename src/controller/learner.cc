#include "controller/learner.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <map>

#include "cluster/transfer/optimize.h"

namespace shellcube::controller {
namespace {

using Clock = std::chrono::steady_clock;

// A choice reads a few runs and takes some seconds of one core. SHELLCUBE_LEARN_EVERY_S
// shortens the wait for tests. A site has `shellcube optimize` for that.
constexpr int kBetweenLooksS = 600;
// A log that has changed by less would give the same choice.
constexpr double kLeastNews = 0.1;
constexpr std::chrono::minutes kLockPatience{1};

std::chrono::seconds BetweenLooks() {
  const char* given = std::getenv("SHELLCUBE_LEARN_EVERY_S");  // NOLINT(concurrency-mt-unsafe)
  int seconds = 0;
  return std::chrono::seconds(
      given != nullptr && absl::SimpleAtoi(given, &seconds) ? seconds : kBetweenLooksS);
}

// What the last choice for a table was made from.
struct Basis {
  double requests = 0;
  int cuboids = 0;
};

Status Learn(cluster::Cluster& cluster, const cluster::Config& config, const View& view,
             const pb::Table& table, Basis& basis, const std::stop_token& stop) {
  const pb::Shapes shapes =
      cluster::CollectShapes(config, cluster.network(), TableId{table.id()}).shapes;
  double requests = 0;
  for (const pb::Shape& shape : shapes.shapes()) requests += shape.requests();
  const auto is_listed = [&](std::uint32_t id) {
    return std::ranges::contains(table.layout().learned(), id, &pb::LearnedCuboid::id);
  };
  if (std::abs(requests - basis.requests) <= kLeastNews * requests &&
      table.layout().learned_size() == basis.cuboids &&
      std::ranges::none_of(shapes.lacking(), is_listed)) {
    return {};
  }
  cluster::ChangeOptions options =
      Office::OptionsFor(view, "new cuboids of " + table.schema().name());
  options.table = TableId{table.id()};
  options.lock = pb::TABLE_LOCK_APPEND;
  options.lock_patience = kLockPatience;
  options.stop = stop;
  const auto done =
      SC_TRY(cluster::Optimize(cluster, options, shapes, cluster::Urgency::kBackground));
  basis = {.requests = requests, .cuboids = done.layout.learned_size()};
  return {};
}

}  // namespace

Duty Learner(cluster::Cluster& cluster, const cluster::Config& config) {
  return [&cluster, folder = config.folder, last_look = Clock::now(),
          bases = std::map<std::uint32_t, Basis>()](
             const View& view, const std::stop_token& stop) mutable -> Result<bool> {
    if (Clock::now() - last_look < BetweenLooks()) return false;
    last_look = Clock::now();
    const cluster::Config present = SC_TRY(cluster::Config::Load(folder));  // Gateways come and go.
    for (const pb::Table& table : view.snapshot->state.tables()) {
      if (const Status learned = Learn(cluster, present, view, table, bases[table.id()], stop);
          !learned) {
        spdlog::warn("choosing cuboids for {} failed: {}", table.schema().name(),
                     learned.error().cause);
      }
    }
    last_look = Clock::now();
    return false;
  };
}

}  // namespace shellcube::controller
