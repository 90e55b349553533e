// Chooses cuboids from one gateway's log as if the table had any size, and scores them on another.
//
//   cube_choose --state FILE --train SHAPES --test SHAPES --facts 1.5e9 --nodes 400 RUN...
//
// The state and the runs are files of a node. A shape is taken to cost the same for each fact at
// every size. Sizes are the chooser's estimates, and the residues are those that it assumes.
#include <CLI/CLI.hpp>
#include <chrono>
#include <print>
#include <random>

#include "base/file.h"
#include "cluster/commit/records.h"
#include "cluster/placement/placement.h"
#include "cube/chooser.h"
#include "cube/demand.h"
#include "cube/learned.h"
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

void Scale(pb::Table& table, double facts) {
  const double factor = facts / static_cast<double>(cube::Router(table).facts());
  for (pb::Shard& shard : *table.mutable_shards()) {
    if (shard.key().kind() != pb::SHARD_KIND_SLICE) continue;
    for (pb::File& file : *shard.mutable_files()) {
      file.set_rows(static_cast<std::uint64_t>(factor * static_cast<double>(file.rows())));
      file.set_bytes(static_cast<std::uint64_t>(factor * static_cast<double>(file.bytes())));
    }
  }
}

// Prints the shares of the requests and of their scanning that each kind of answer spares.
void Score(const pb::Table& table, const pb::Shapes& test, const fragment::Facts& sample) {
  cube::Demand demand(table, test, cube::Constancy(sample, table.layout()));
  const auto facts = static_cast<double>(cube::Router(table).facts());
  std::vector<double> left(demand.needs().size(), 1);
  const auto offer = [&](const cube::Outline& outline, cube::StateSet states, std::uint64_t cells) {
    const double share = cube::ReadShare(static_cast<double>(cells), facts);
    for (const auto [need, residue] : demand.Matches(outline)) {
      if ((demand.needs()[need].states & ~states).any()) continue;
      left[need] = std::min(left[need], residue + share);
    }
  };
  for (const auto& group : table.layout().groups()) {
    offer({demand.CombinationOf(cube::ColumnsOf(cube::AxesOf(group))).value()}, ~cube::StateSet(),
          group.cells());
  }
  for (const auto& cuboid : table.layout().learned()) {
    offer(demand.OutlineOf(cuboid).value(), demand.StatesOf(cuboid.states()), cuboid.cells());
  }
  double saved = 0;
  for (const auto& [need, share] : std::views::zip(demand.needs(), left)) {
    if (!need.is_census) saved += need.requests * need.scan_ns * need.spared * (1 - share);
  }
  const cube::Router router(table);
  double requests = 0;
  double whole = 0;
  double whole_ns = 0;
  double with_people = 0;
  for (const pb::Shape& shape : test.shapes()) {
    requests += shape.requests();
    if (!shape.has_form() || !router.Plan(shape.form(), true, 1)) continue;
    whole += shape.requests();
    whole_ns += shape.scans() > 0 ? shape.requests() * shape.scan_ns() / shape.scans() : 0;
    with_people += shape.form().counts_entities() ? shape.requests() : 0;
  }
  std::println(
      "; wholly from cells {:.1f}% ({:.1f} with people), {:.1f}% of the scanning; saved {:.1f}%",
      100 * whole / requests, 100 * with_people / requests, 100 * whole_ns / demand.total_ns(),
      100 * saved / demand.total_ns());
}

int Main(int argc, char** argv) {
  std::string state;
  std::vector<std::string> train;
  std::vector<std::string> test;
  std::vector<std::string> runs;
  double facts = 1e7;
  std::size_t nodes = 5;
  CLI::App app;
  app.add_option("--state", state)->required();
  app.add_option("--train", train)->required()->delimiter(',')->allow_extra_args(false);
  app.add_option("--test", test)->required()->delimiter(',')->allow_extra_args(false);
  app.add_option("--facts", facts);
  app.add_option("--nodes", nodes);
  app.add_option("RUN", runs)->required();
  CLI11_PARSE(app, argc, argv);

  pb::Table table = *cluster::DecodeState(ReadFile(state).value())->tables().rbegin();
  cluster::ForgetLearned(table);
  Scale(table, facts);
  const fragment::Facts sample = SampleOf(table.schema(), runs);
  const std::clock_t began = std::clock();
  const cube::Choice choice =
      cube::ChooseCuboids(table, ReadShapes(train), sample, {.nodes = nodes});
  const double seconds = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
  for (const cube::NewCuboid& added : choice.added)
    cube::AddCuboids({&added, 1}, 1, *table.mutable_layout());
  for (const std::uint32_t fragment : cube::LearnedFragments(table.layout())) {
    pb::Shard& shard = *table.add_shards();
    shard.mutable_key()->set_kind(pb::SHARD_KIND_CUBE);
    shard.mutable_key()->set_id(fragment);
    shard.add_files()->set_rows(1);
  }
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
  Score(table, ReadShapes(test), sample);
  for (const std::string& one : test) {
    std::print("  {}", one);
    Score(table, ReadShapes({&one, 1}), sample);
  }
  return 0;
}

}  // namespace
}  // namespace shellcube

int main(int argc, char** argv) { return shellcube::Main(argc, argv); }
