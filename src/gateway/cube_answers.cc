// The parts of an Execution that use mini-cubes, and that teach the table which ones it needs.
#include <algorithm>
#include <functional>
#include <limits>

#include "base/work.h"
#include "cluster/erasure/marks.h"
#include "cube/cell_plan.h"
#include "cube/file.h"
#include "cube/kinds.h"
#include "cube/needs.h"
#include "gateway/execution.h"
#include "query/cuboid/split.h"

namespace shellcube::gateway {
namespace {

// Before it gives up on a fragment none of whose holders answers, and scans.
constexpr std::chrono::milliseconds kCubePatience{50};
// The CPU time that asking one node takes, at both ends, beyond the scan that the node reports.
constexpr double kAskingNs = 50'000;

void OpenRangesIn(pb::Expr& test, const schema::Dictionary& dictionary) {
  if (test.op() == pb::Expr::AND) {
    for (pb::Expr& part : *test.mutable_args()) OpenRangesIn(part, dictionary);
  }
  const auto& bounds = test.set().bounds();
  if (!cube::TestsColumn(test) || bounds.size() != 2 || bounds[0] == bounds[1]) return;
  const auto& level = dictionary.column(ColumnId{static_cast<std::uint32_t>(test.args(0).value())});
  const bool is_text = level.size() != 0;
  if (const auto values = level.values(); !is_text && !values.empty() && values.back() <= bounds[1])
    test.mutable_set()->set_bounds(1, std::numeric_limits<std::int64_t>::max());
}

}  // namespace

// Cells count people since a day, but not between two. A range that ends today is of the first
// kind.
Status Execution::OpenRanges(pb::Cuboid& cuboid) const {
  if (!cuboid.has_filter() || std::ranges::none_of(cuboid.aggregates(), cube::CountsEntities))
    return {};
  return Attempt([&] {
    OpenRangesIn(*cuboid.mutable_filter(), table_->dictionary->dictionary);
    return Status();
  });
}

Result<query::Partial> Execution::AskCube(const cube::CubeRoute& route, const pb::Cuboid& cuboid) {
  const Source& fragment = table_->cubes.at(route.fragment);
  cluster::Errand errand{
      .routes = fragment.flat, .cuboid = cluster::Payload::Of(cuboid), .patience = kCubePatience};
  errand.request.set_cube_group(route.group);
  errand.request.set_cube_facts(route.facts);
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

Result<query::Partial> Execution::ReadCells(const cube::CellPlan& plan, const pb::Cuboid& cuboid) {
  return cube::ReadCells(plan, cuboid, std::bind_front(&Execution::AskCube, this));
}

// Gives nothing if no cube can help, or if the one that could doesn't answer.
Result<std::optional<query::Partial>> Execution::FromCells(const pb::Cuboid& cuboid,
                                                           bool may_scan) {
  std::optional<cube::Assembly> assembly;
  if (auto plan = table_->router->Plan(cuboid)) {
    assembly = cube::WithLackedBatches(*std::move(plan), cuboid);
  } else if (may_scan) {
    assembly = table_->assembler->Plan(cuboid, std::bind_front(&Execution::AskCube, this));
  }
  if (!assembly || (assembly->of_facts && !may_scan)) return std::nullopt;
  return FromAssembly(cuboid, *assembly);
}

Result<std::optional<query::Partial>> Execution::FromAssembly(const pb::Cuboid& cuboid,
                                                              const cube::Assembly& assembly) {
  Result<query::Partial> cells = ReadCells(assembly.plan, assembly.of_cells);
  if (!cells && cells.error().Is(code::kUnavailable)) return std::nullopt;
  if (!cells) return std::unexpected(cells.error());
  query::Partial facts = assembly.of_facts ? SC_TRY(Scan(*assembly.of_facts)) : query::Partial();
  return cube::Combine(cuboid, assembly, *std::move(cells), std::move(facts));
}

// Without its other aggregates a count of entities reads no measure, and may read no fact at all.
// There is never a second scan, which would wait in the nodes' queues again.
Result<query::Partial> Execution::ScanWhatCubesLack(const pb::Cuboid& cuboid) {
  std::optional<query::Partial> whole = SC_TRY(FromCells(cuboid, true));
  if (const auto split = whole ? std::nullopt : query::SplitOffEntities(cuboid)) {
    std::optional<query::Partial> people = SC_TRY(FromCells(split->entities, false));
    std::optional<query::Partial> others = SC_TRY(FromCells(split->others, people.has_value()));
    if (people || others) {
      if (!people) people = SC_TRY(Scan(split->entities));
      if (!others) others = SC_TRY(Scan(split->others));
      whole = query::Rejoin(cuboid, *std::move(people), *std::move(others));
    }
  }
  if (!whole) return Scan(cuboid);
  reply_.set_cubes_helped(true);
  return *std::move(whole);
}

Execution Execution::OfThePresent() {
  Execution present(commons_, present_, *present_->FindTable(table_->table->id()), waiter_, entry_,
                    reply_);
  present.most_merge_bytes_ = most_merge_bytes_;
  present.head_start_ = head_start_;
  return present;
}

Result<query::Partial> Execution::FromCubesOfThePresent(const pb::Cuboid& cuboid) {
  Execution present = OfThePresent();
  const std::uint32_t last = pinned_->FindTable(table_->table->id())->last_batch;
  const auto assembly = cube::UpToBatch(*present.table_->router, cuboid, last);
  auto whole = assembly ? SC_TRY(present.FromAssembly(cuboid, *assembly)) : std::nullopt;
  if (!whole) return Scan(cuboid);
  reply_.set_cubes_helped(true);
  return *std::move(whole);
}

void Execution::LogShape(const pb::Cuboid& cuboid, const pb::WorkStats& before) {
  if (present_) return OfThePresent().LogShape(cuboid, before);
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
