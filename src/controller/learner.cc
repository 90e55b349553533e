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
// A round's commits wait for a night's load.
constexpr std::chrono::minutes kLockPatience{30};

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
             const pb::Table& table, Basis& basis, const std::function<bool()>& needs_repair,
             const std::stop_token& stop) {
  const pb::Shapes shapes =
      cluster::CollectShapes(config, cluster.network(), TableId{table.id()}).shapes;
  double requests = 0;
  for (const pb::Shape& shape : shapes.shapes()) requests += shape.requests();
  const auto is_listed = [&](std::uint32_t id) {
    return std::ranges::contains(table.layout().learned(), id, &pb::LearnedCuboid::id);
  };
  if (std::abs(requests - basis.requests) <= kLeastNews * requests &&
      table.layout().learned_size() == basis.cuboids &&
      std::ranges::none_of(table.layout().learned(), &pb::LearnedCuboid::is_pending) &&
      std::ranges::none_of(shapes.lacking(), is_listed)) {
    return {};
  }
  const std::string& name = table.schema().name();
  cluster::OptimizeOptions options{.change = Office::OptionsFor(view, "new cuboids of " + name),
                                   .urgency = cluster::Urgency::kBackground,
                                   .needs_repair = needs_repair,
                                   .on_round = [&](const cluster::OptimizeProgress& so_far) {
                                     spdlog::info(
                                         "built {} cuboids of {} and gave up {}; {} are left",
                                         so_far.built, name, so_far.given_up, so_far.left);
                                   }};
  options.change.table = TableId{table.id()};
  options.change.lock = pb::TABLE_LOCK_LEARN;
  options.change.lock_patience = kLockPatience;
  options.change.stop = stop;
  cluster::OptimizeProgress progress;
  const auto done = SC_TRY(cluster::Optimize(cluster, options, shapes, progress));
  basis = {.requests = requests, .cuboids = done.layout.learned_size()};
  return {};
}

}  // namespace

Duty Learner(cluster::Cluster& cluster, const cluster::Config& config,
             std::function<pb::Health()> health) {
  const auto needs_repair = [health = std::move(health)] { return cluster::NeedsRepair(health()); };
  return [&cluster, needs_repair, folder = config.folder, last_look = Clock::now(),
          bases = std::map<std::uint32_t, Basis>()](
             const View& view, const std::stop_token& stop) mutable -> Result<bool> {
    if (Clock::now() - last_look < BetweenLooks() || needs_repair()) return false;
    last_look = Clock::now();
    const cluster::Config present = SC_TRY(cluster::Config::Load(folder));  // Gateways come and go.
    for (const pb::Table& table : view.snapshot->state.tables()) {
      if (const Status learned =
              Learn(cluster, present, view, table, bases[table.id()], needs_repair, stop);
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
