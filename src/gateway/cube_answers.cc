// The parts of an Execution that use mini-cubes, and that teach the table which ones it needs.
#include <algorithm>
#include <functional>

#include "cluster/erasure/marks.h"
#include "cube/learned.h"
#include "gateway/execution.h"
#include "query/cuboid/split.h"

namespace shellcube::gateway {
namespace {

// Before it gives up on a fragment none of whose holders answers, and scans.
constexpr std::chrono::milliseconds kCubePatience{50};
// The CPU time that asking one node takes, at both ends, beyond the scan that the node reports.
constexpr double kAskingNs = 50'000;

bool ReadsValues(const pb::Cuboid& cuboid) {
  return std::ranges::any_of(cuboid.aggregates(),
                             [](const pb::Aggregate& one) { return !one.args().empty(); });
}

}  // namespace

Result<query::Partial> Execution::AskCube(const cube::CubeRoute& route, const pb::Cuboid& cuboid) {
  const Source& fragment = table_->cubes.at(route.fragment);
  cluster::Errand errand{.routes = fragment.flat,
                         .cuboid = Bytes::Own(cuboid.SerializeAsString()),
                         .patience = kCubePatience};
  errand.request.set_cube_group(route.group);
  errand.request.set_cube_facts(table_->router->facts());
  Result<query::Partial> cells = Merge(cuboid, Gather(fragment, std::move(errand)));
  const bool is_lacking = !cells && cells.error().Is(cube::kLacking);
  if (route.group >= cube::kFirstLearnedId) {
    commons_.shapes.With(table_->table->id(), [&](cube::ShapeLog& log) {
      if (cells) log.AddHit(route.group);
      if (is_lacking) log.AddLacking(route.group);
    });
  }
  return is_lacking ? Fail(code::kUnavailable, cells.error().cause) : std::move(cells);
}

// Gives nothing if no cube can help, or if the one that could doesn't answer.
Result<std::optional<query::Partial>> Execution::FromCells(const pb::Cuboid& cuboid,
                                                           bool may_scan) {
  std::optional<cube::Assembly> assembly;
  if (const auto route = table_->router->Route(cuboid)) {
    assembly = {.route = *route, .of_cells = cuboid};
  } else if (may_scan) {
    assembly = table_->assembler->Plan(cuboid, std::bind_front(&Execution::AskCube, this));
  }
  if (!assembly) return std::nullopt;
  Result<query::Partial> cells = AskCube(assembly->route, assembly->of_cells);
  if (!cells && cells.error().Is(code::kUnavailable)) return std::nullopt;
  if (!cells) return std::unexpected(cells.error());
  query::Partial facts = assembly->of_facts ? SC_TRY(Scan(*assembly->of_facts)) : query::Partial();
  return cube::Combine(cuboid, *assembly, *std::move(cells), std::move(facts));
}

// Cells can't count entities, but without its other aggregates that count reads no measure, and
// may read no fact at all. A count of rows alone isn't worth a second scan.
Result<query::Partial> Execution::ScanWhatCubesLack(const pb::Cuboid& cuboid) {
  const auto split = query::SplitOffEntities(cuboid);
  std::optional<query::Partial> others =
      SC_TRY(FromCells(split ? split->others : cuboid, !split || ReadsValues(cuboid)));
  if (!others) return Scan(cuboid);
  reply_.set_cubes_helped(true);
  if (!split) return *std::move(others);
  return query::Rejoin(cuboid, SC_TRY(Scan(split->entities)), *std::move(others));
}

void Execution::LogShape(const pb::Cuboid& cuboid, const pb::WorkStats& before) {
  const auto facts = static_cast<double>(table_->router->facts());
  if (facts == 0 || !cluster::HasCubes(*table_->table)) return;
  const pb::WorkStats& work = reply_.work();
  std::optional<double> scan_ns;
  if (reply_.path() == pb::QUERY_PATH_ASSEMBLY && !reply_.cubes_helped()) {
    scan_ns = ((1000 * static_cast<double>(work.scan_us() - before.scan_us())) +
               (kAskingNs * (work.nodes_asked() - before.nodes_asked()))) /
              facts;
  }
  // What it asks in order to describe the request is no part of that request's work.
  const pb::RunReply told = reply_;
  const auto form = table_->assembler->Describe(cuboid, std::bind_front(&Execution::AskCube, this));
  reply_ = told;
  commons_.shapes.With(table_->table->id(),
                       [&](cube::ShapeLog& log) { log.Add(form ? &*form : nullptr, scan_ns); });
}

}  // namespace shellcube::gateway
