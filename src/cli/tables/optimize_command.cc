// optimize.
#include <absl/strings/str_join.h>

#include <format>
#include <print>

#include "cli/tables/table_session.h"
#include "cluster/erasure/marks.h"
#include "cluster/transfer/optimize.h"
#include "cluster/transfer/shape_logs.h"

namespace shellcube::cli {
namespace {

Status Optimize(const load::Session& session, const std::string& name) {
  const pb::Table table = SC_TRY(session.FindTable(name));
  if (!cluster::HasCubes(table)) {
    return Fail(code::kConflict, std::format("table {} is still erasing facts", name),
                "Run this again once 'shellcube status' says that they are purged.");
  }
  const TableId id{table.id()};
  const auto [shapes, silent] =
      cluster::CollectShapes(session.config, session.cluster.network(), id);
  if (silent.size() == session.config.WithRole(net::Role::kGateway).size()) {
    return Fail(code::kUnavailable, "no gateway answers, and they keep the log of queries",
                "Start one. 'shellcube status' says which are down.");
  }
  if (!silent.empty()) {
    session.tell(std::format("warning: the queries of {} are left out, since it does not answer",
                             absl::StrJoin(silent, " and ")));
  }
  const cluster::OptimizeOptions options{
      .change = session.Options("new cuboids", id, pb::TABLE_LOCK_LEARN),
      // With no controller there is no repair to wait for.
      .needs_repair =
          [&] {
            return session.cluster.Health(/*fresh=*/true)
                .transform(cluster::NeedsRepair)
                .value_or(false);
          },
      .on_round =
          [&](const cluster::OptimizeProgress& so_far) {
            session.tell(std::format("{} now in use, and {} to build",
                                     Counted(so_far.built, "new cuboid"), so_far.left));
          }};
  cluster::OptimizeProgress progress;
  const cluster::Optimized done = SC_TRY(session.Persist<cluster::Optimized>(
      [&] { return cluster::Optimize(session.cluster, options, shapes, progress); }));

  double requests = 0;
  for (const pb::Shape& shape : shapes.shapes()) requests += shape.requests();
  std::uint64_t bytes = 0;
  for (const pb::LearnedCuboid& cuboid : done.layout.learned()) bytes += cuboid.bytes();
  std::println("table {} has {} in {}, after building {} and dropping {}", name,
               Counted(done.layout.learned_size(), "learned cuboid"), Size(bytes), progress.built,
               progress.dropped);
  if (progress.given_up > 0) {
    std::println("gave up {} that turned out too large", Counted(progress.given_up, "cuboid"));
  }
  std::println("cubes should spare {:.0f}% of the scanning for {} in the log", 100 * done.saved,
               Counted(static_cast<std::uint64_t>(requests), "request"));
  return {};
}

const Command kOptimize("optimize", "Builds the cuboids that a table's queries have asked for, now",
                        [](CLI::App& app) -> ClusterAction {
                          auto table = std::make_shared<std::string>();
                          AddTableOption(app, *table);
                          return WithSession(app, [table](const load::Session& session) {
                            return Optimize(session, *table);
                          });
                        });

}  // namespace
}  // namespace shellcube::cli
