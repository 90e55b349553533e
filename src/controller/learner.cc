#include "controller/learner.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>

#include <cstdlib>
#include <format>
#include <map>

#include "cluster/commit/standby.h"
#include "cluster/transfer/cuboid_rounds.h"
#include "cluster/transfer/optimize.h"
#include "cluster/transfer/relayout.h"
#include "cluster/transfer/shape_logs.h"
#include "cluster/waiting.h"

namespace shellcube::controller {
namespace {

using Clock = std::chrono::steady_clock;

// A choice reads a few runs and takes some seconds of one core. SHELLCUBE_LEARN_EVERY_S
// shortens the wait for tests. A site has `shellcube optimize` for that.
constexpr int kBetweenLooksS = 600;
// A log or a table that has changed by less would give the same choice.
constexpr double kLeastNews = 0.1;
// A round's commit waits for a load that replaces a batch.
constexpr std::chrono::minutes kLockPatience{30};

std::chrono::seconds BetweenLooks() {
  const char* given = std::getenv("SHELLCUBE_LEARN_EVERY_S");  // NOLINT(concurrency-mt-unsafe)
  int seconds = 0;
  return std::chrono::seconds(
      given != nullptr && absl::SimpleAtoi(given, &seconds) ? seconds : kBetweenLooksS);
}

cluster::ChangeOptions OptionsFor(const View& view, std::string_view work, const pb::Table& table,
                                  const std::stop_token& stop) {
  cluster::ChangeOptions options =
      Office::OptionsFor(view, std::format("{} of {}", work, table.schema().name()));
  options.table = TableId{table.id()};
  options.lock = pb::TABLE_LOCK_LEARN;
  options.lock_patience = kLockPatience;
  options.stop = stop;
  return options;
}

// What the last choice for a table was made from.
struct Basis {
  double requests = 0;
  double facts = 0;  // A larger table can afford to count people for fewer cuboids.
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
  const auto facts = static_cast<double>(cluster::RowsOf(table));
  if (std::abs(requests - basis.requests) <= kLeastNews * requests &&
      std::abs(facts - basis.facts) <= kLeastNews * facts &&
      table.layout().learned_size() == basis.cuboids &&
      std::ranges::none_of(shapes.lacking(), is_listed)) {
    return {};
  }
  const std::string& name = table.schema().name();
  cluster::OptimizeOptions options{.change = OptionsFor(view, "new cuboids", table, stop),
                                   .urgency = cluster::Urgency::kBackground,
                                   .needs_repair = needs_repair,
                                   .on_round = [&](const cluster::OptimizeProgress& so_far) {
                                     spdlog::info(
                                         "built {} cuboids of {} and gave up {}; {} are left",
                                         so_far.built, name, so_far.given_up, so_far.left);
                                   }};
  cluster::OptimizeProgress progress;
  const auto done = SC_TRY(cluster::Optimize(cluster, options, shapes, progress));
  basis = {.requests = requests, .facts = facts, .cuboids = done.layout.learned_size()};
  return {};
}

Status KeepUp(cluster::Cluster& cluster, const View& view, const pb::Table& table, cube::Kind kind,
              const std::stop_token& stop) {
  const auto change =
      SC_TRY(cluster::Change::Begin(cluster, OptionsFor(view, "cuboids", table, stop)));
  const spdlog::stopwatch stopwatch;
  const auto round =
      SC_TRY(cluster::CatchUp(cluster.network(), *change, TableId{table.id()}, kind));
  spdlog::info("{} cuboids of {} caught up in {:.2f} s, and {} were given up", round.built,
               table.schema().name(), stopwatch, round.given_up);
  return {};
}

}  // namespace

Duty CuboidKeeper(cluster::Cluster& cluster, Office& office, std::function<pb::Health()> health) {
  return [&cluster, &office, health = std::move(health)](
             const View& view, const std::stop_token& stop) -> Result<bool> {
    // Batches that come meanwhile then share a round, and a purge has its turn.
    constexpr Millis kLongestRest = std::chrono::seconds(10);
    const auto began = Clock::now();
    bool has_tried = false;
    bool has_failed = false;
    for (const cube::Kind kind : cube::kKinds) {
      for (const pb::Table& table : view.snapshot->state.tables()) {
        if (!cube::LagOf(table.layout(), kind) ||
            cluster::TableForCuboids(view.snapshot->state, TableId{table.id()}) == nullptr) {
          continue;
        }
        if (kind == cube::Kind::kPeople && cluster::MustStartAgain(table, kind) &&
            (view.Holder(table, pb::TABLE_LOCK_APPEND) != nullptr ||
             cluster::NeedsRepair(health()))) {
          continue;
        }
        has_tried = true;
        if (const Status kept = KeepUp(cluster, view, table, kind, stop); !kept) {
          spdlog::warn("the cuboids of {} lag: {}", table.schema().name(), kept.error().cause);
          has_failed = true;
        }
      }
    }
    if (!has_tried) return false;
    const auto worked = std::chrono::duration_cast<Millis>(Clock::now() - began);
    cluster::Sleep(stop, has_failed ? kLongestRest : std::min(worked, kLongestRest));
    office.Observe(SC_TRY(cluster.Latest()));
    return false;
  };
}

Duty Learner(cluster::Cluster& cluster, const cluster::Config& config,
             std::function<pb::Health()> health) {
  const auto needs_repair = [health = std::move(health)] { return cluster::NeedsRepair(health()); };
  return [&cluster, needs_repair, folder = config.folder, last_look = Clock::now(),
          bases = std::map<std::uint32_t, Basis>()](
             const View& view, const std::stop_token& stop) mutable -> Result<bool> {
    if (cluster::IsStandby(view.snapshot->state)) return false;
    if (Clock::now() - last_look < BetweenLooks() || needs_repair()) return false;
    last_look = Clock::now();
    const cluster::Config present = SC_TRY(cluster::Config::Load(folder));  // Gateways come and go.
    for (const pb::Table& table : view.snapshot->state.tables()) {
      if (table.has_derived()) continue;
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
