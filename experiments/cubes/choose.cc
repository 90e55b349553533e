// Chooses cuboids from one gateway's log as if the table had any size, and scores them on another.
//
//   cube_choose --state FILE --train SHAPES --test SHAPES --facts 1.5e9 --nodes 400 RUN...
//
// The state and the runs are files of a node. A shape is taken to cost the same for each fact at
// every size. Sizes are the chooser's estimates.
#include <CLI/CLI.hpp>
#include <chrono>
#include <fstream>
#include <print>
#include <random>

#include "base/file.h"
#include "cluster/commit/records.h"
#include "cluster/placement/placement.h"
#include "cube/chooser.h"
#include "cube/cuboid_cost.h"
#include "cube/demand.h"
#include "cube/learned.h"
#include "cube/needs.h"
#include "cube/route.h"
#include "cube/shape_log.h"
#include "fragment/run.h"

namespace shellcube {
namespace {

pb::Shapes ReadShapes(std::span<const std::string> paths) {
  cube::ShapeLog log;
  for (const std::string& path : paths) {
    pb::StoredShapes stored;
    SC_CHECK(stored.ParseFromString(ReadFile(path).value().substr(8)));
    log.Add(*stored.tables().rbegin());
  }
  return log.ToMessage();
}

fragment::Facts SampleOf(const pb::TableSchema& schema, const std::vector<std::string>& runs) {
  std::vector<fragment::Facts> parts;
  std::mt19937_64 random(1);
  for (const std::string& path : runs) {
    const auto run = fragment::Run::Open(Bytes::Own(ReadFile(path).value())).value();
    std::vector<std::uint32_t> rows;
    for (std::uint32_t row = 0; row < run->rows(); ++row) {
      if (random() % run->rows() < (1 << 16) / runs.size()) rows.push_back(row);
    }
    parts.push_back(run->Decode(1, rows).value());
  }
  return fragment::Concatenate(schema, parts);
}

void Scale(pb::Table& table, double facts, double night) {
  table.mutable_batch_log()->rbegin()->set_rows(static_cast<std::uint64_t>(night));
  const double factor = facts / static_cast<double>(cube::Router(table).facts());
  for (pb::Shard& shard : *table.mutable_shards()) {
    if (shard.key().kind() != pb::SHARD_KIND_SLICE) continue;
    for (pb::File& file : *shard.mutable_files()) {
      file.set_rows(static_cast<std::uint64_t>(factor * static_cast<double>(file.rows())));
      file.set_bytes(static_cast<std::uint64_t>(factor * static_cast<double>(file.bytes())));
    }
  }
}

// A form that cubes always helped is taken to cost what the others do.
pb::Shapes Priced(pb::Shapes log) {
  double scans = 0;
  double scan_ns = 0;
  for (const pb::Shape& shape : log.shapes()) {
    scans += shape.scans();
    scan_ns += shape.scan_ns();
  }
  for (pb::Shape& shape : *log.mutable_shapes()) {
    shape.set_scan_ns(shape.requests() *
                      (shape.scans() > 0 ? shape.scan_ns() / shape.scans() : scan_ns / scans));
  }
  return log;
}

bool HasWholeMembers(const cube::Router& router, const pb::Form& form) {
  for (const pb::DimensionSchema& dimension : router.table().schema().dimensions()) {
    for (const auto& [parent, level] : std::views::pairwise(dimension.levels())) {
      if (!std::ranges::contains(form.ranged(), level.id())) continue;
      const auto whole = cube::WithWhole(form, level.id(), parent.id());
      if (whole && router.Plan(*whole, true, 1)) return true;
    }
  }
  return false;
}

// Of a scan, by the shares that journal/people-in-cells.md measured.
double Spared(const cube::Router& router, const pb::Form& form) {
  if (router.Plan(form, true, 1)) return 1;
  if (HasWholeMembers(router, form)) return 0.47;
  if (form.counts_entities()) return router.Route(form) || router.Plan(form, false, 1) ? 0.27 : 0;
  pb::Form strong = form;
  for (const std::uint32_t level : form.weak())
    google::protobuf::erase(*strong.mutable_levels(), level);
  return router.Route(strong) ? 0.5 : 0;
}

void Score(const pb::Table& table, const pb::Shapes& test) {
  const cube::Router router(table);
  double requests = 0;
  double scan_ns = 0;
  double whole = 0;
  double saved_ns = 0;
  for (const pb::Shape& shape : test.shapes()) {
    const double spared = shape.has_form() ? Spared(router, shape.form()) : 0;
    requests += shape.requests();
    scan_ns += shape.scan_ns();
    whole += spared == 1 ? shape.requests() : 0;
    saved_ns += spared * shape.scan_ns();
  }
  std::println("; wholly from cells {:.1f}%; saved {:.1f}%", 100 * whole / requests,
               100 * saved_ns / scan_ns);
}

pb::Table With(pb::Table table, std::span<const cube::NewCuboid> cuboids) {
  for (const cube::Kind kind : cube::kKinds) {
    std::vector<cube::NewCuboid> some;
    std::ranges::copy_if(cuboids, std::back_inserter(some),
                         [&](const auto& one) { return cube::KindOf(one.cuboid) == kind; });
    cube::AddCuboids(some, 1, *table.mutable_layout());
  }
  for (const std::uint32_t fragment : cube::LearnedFragments(table.layout())) {
    pb::Shard& shard = *table.add_shards();
    shard.mutable_key()->set_kind(pb::SHARD_KIND_CUBE);
    shard.mutable_key()->set_id(fragment);
    shard.add_files()->set_rows(1);
  }
  return table;
}

// With every cuboid that the log suggests, and every state. With `nodes`, only the feasible ones.
pb::Table WithAll(const pb::Table& bare, const pb::Shapes& log, const fragment::Facts& facts,
                  std::optional<std::size_t> nodes) {
  const cube::Demand demand(bare, log, cube::Constancy(facts, bare.layout()));
  const std::uint64_t rows = cube::Router(bare).facts();
  const cube::Sample sample(facts, rows);
  const cube::CellModel model(sample);
  std::vector<cube::NewCuboid> all;
  for (const cube::Outline& outline : demand.Candidates()) {
    const std::vector<std::uint32_t> levels = demand.LevelsOf(outline);
    const cube::CuboidCost cost(model, demand.CombinationOf(levels).value(),
                                static_cast<double>(rows), nodes.value_or(1));
    if (nodes && !cost.IsFeasible()) continue;
    pb::LearnedCuboid& cuboid = all.emplace_back().cuboid;
    cuboid.mutable_levels()->Assign(levels.begin(), levels.end());
    if (outline.people) *cuboid.mutable_people() = *outline.people;
    for (const cube::StateId state : demand.states()) cuboid.add_states(cube::CodeOf(state));
  }
  return With(bare, all);
}

void Explain(const pb::Table& bare, const pb::Table& chosen, const pb::Shapes& train,
             const pb::Shapes& test, const fragment::Facts& sample, std::size_t nodes) {
  const std::array tables = {chosen, WithAll(bare, train, sample, nodes),
                             WithAll(bare, test, sample, nodes), WithAll(bare, test, sample, {})};
  constexpr std::array kReasons = {"answered", "not chosen", "not in the log", "too large",
                                   "no cuboid can"};
  const std::vector<cube::Router> routers(tables.begin(), tables.end());
  std::map<std::string, std::pair<double, double>> tallies;
  std::pair<double, double> all;
  for (const pb::Shape& shape : test.shapes()) {
    const pb::Form& form = shape.form();
    const auto first = std::ranges::find_if(
        routers, [&](const auto& router) { return router.Plan(form, true, 1).has_value(); });
    const std::string reason = std::format("{}: {}{}", kReasons.at(first - routers.begin()),
                                           form.counts_entities() ? "people" : "totals",
                                           form.ranged().empty() ? "" : " in a range");
    for (auto* tally : {&all, &tallies[shape.has_form() ? reason : "no form"]}) {
      tally->first += shape.requests();
      tally->second += shape.scan_ns();
    }
  }
  for (const auto& [reason, tally] : tallies) {
    std::println("    {:40} {:4.1f}% of requests, {:4.1f}% of the scanning", reason,
                 100 * tally.first / all.first, 100 * tally.second / all.second);
  }
}

// For rounds.py.
void List(const std::string& path, const pb::Table& bare, std::span<const cube::NewCuboid> cuboids,
          const fragment::Facts& facts, std::size_t nodes) {
  const cube::Demand demand(bare, pb::Shapes());
  const std::uint64_t rows = cube::Router(bare).facts();
  const cube::Sample sample(facts, rows);
  const cube::CellModel model(sample);
  std::ofstream out(path);
  for (const auto& [cuboid, build_ns, merge_ns] : cuboids) {
    const auto spectrum = model.SpectrumOf(demand.CombinationOf(cuboid.levels()).value());
    const auto among = [&](std::size_t parts) {
      return cube::CellModel::Cells(spectrum,
                                    static_cast<double>(rows) / static_cast<double>(parts));
    };
    std::println(out, "{:d} {} {} {} {} {} {}", cuboid.has_people(), build_ns, merge_ns,
                 cuboid.cells(), cuboid.bytes(), among(nodes), among(std::max(nodes / 32, 1UZ)));
  }
}

int Main(int argc, char** argv) {
  std::string state;
  std::vector<std::string> train;
  std::vector<std::string> test;
  std::vector<std::string> runs;
  double facts = 1e7;
  std::size_t nodes = 5;
  std::optional<std::size_t> threads;
  std::optional<double> night;
  bool must_pay = false;
  bool explains = false;
  std::string list;
  CLI::App app;
  app.add_option("--list", list, "A file for the chosen cuboids' costs");
  app.add_flag("--explain", explains, "Says why the other requests scan");
  app.add_option("--state", state)->required();
  app.add_option("--train", train)->required()->delimiter(',')->allow_extra_args(false);
  app.add_option("--test", test)->required()->delimiter(',')->allow_extra_args(false);
  app.add_option("--facts", facts);
  app.add_option("--nodes", nodes);
  app.add_option("--threads", threads, "Of all the nodes");
  app.add_option("--night", night, "The facts of the last batch");
  app.add_flag("--background", must_pay, "Chooses as the controller does");
  app.add_option("RUN", runs)->required();
  CLI11_PARSE(app, argc, argv);

  pb::Table table = *cluster::DecodeState(ReadFile(state).value())->tables().rbegin();
  cluster::ForgetLearned(table);
  Scale(table, facts, night.value_or(facts));
  const fragment::Facts sample = SampleOf(table.schema(), runs);
  const std::clock_t began = std::clock();
  const cube::Choice choice = cube::ChooseCuboids(
      table, ReadShapes(train), sample,
      {.nodes = nodes, .threads = threads.value_or(nodes), .must_pay = must_pay});
  const double seconds = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
  const pb::Table bare = table;
  if (!list.empty()) List(list, bare, choice.added, sample, nodes);
  table = With(bare, choice.added);
  std::vector<std::uint64_t> cells;
  double bytes = 0;
  double build_ns = 0;
  double merge_ns = 0;
  for (const cube::NewCuboid& added : choice.added) {
    cells.push_back(added.cuboid.cells());
    bytes += static_cast<double>(added.cuboid.bytes());
    build_ns += added.build_ns;
    merge_ns += added.merge_ns;
  }
  std::ranges::sort(cells);
  double people = 0;
  double people_bytes = 0;
  double people_ns = 0;
  for (const cube::NewCuboid& added : choice.added) {
    if (!added.cuboid.has_people()) continue;
    ++people;
    people_bytes += static_cast<double>(added.cuboid.bytes());
    people_ns += added.build_ns;
  }
  std::print("{} of people, in {:.0f} MB and {:.0f} ns, among ", people, people_bytes / 1e6,
             people_ns);
  std::print(
      "{} cuboids in {:.1f} s, cells {} to {} (median), {:.0f} MB, layout {} kB, build {:.0f} ns "
      "({:.0f} merging), expects {:.1f}%",
      cells.size(), seconds, cells.at(cells.size() - 1), cells.at(cells.size() / 2), bytes / 1e6,
      table.layout().ByteSizeLong() / 1000, build_ns, merge_ns, 100 * choice.saved_after);
  Score(table, Priced(ReadShapes(test)));
  for (const std::string& one : test) {
    std::print("  {}", one);
    const pb::Shapes log = Priced(ReadShapes({&one, 1}));
    Score(table, log);
    if (explains) Explain(bare, table, ReadShapes(train), log, sample, nodes);
  }
  return 0;
}

}  // namespace
}  // namespace shellcube

int main(int argc, char** argv) { return shellcube::Main(argc, argv); }
