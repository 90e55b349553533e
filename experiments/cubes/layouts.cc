// Builds the cubes of generated facts under a layout, and prints what they cost and answer.
// Usage: layouts ROWS SLICES [NAME...]. It builds only the named layouts.

#include <map>
#include <print>

#include "alternatives.h"
#include "base/parallel.h"
#include "cube/builder.h"
#include "cube/layout.h"
#include "generated.h"
#include "needs.h"

namespace shellcube::experiment {

constexpr std::size_t kThreads = 4;
constexpr std::size_t kNodes = 5;

void PrintShares(const pb::Layout& layout, const std::vector<Need>& needs) {
  std::map<std::string, std::array<double, 3>> shares;
  for (const Need& need : needs) {
    const bool covered = IsCovered(layout, need);
    for (const std::string& name : {need.query_class, std::string("MIXED")}) {
      if (name == "MIXED" && need.query_class == "mini_cube") continue;
      shares[name][0] += need.weight;
      if (covered) shares[name][need.counts_people ? 2 : 1] += need.weight;
    }
  }
  double cells = 0;
  for (const auto& group : layout.groups()) cells += group.cells();
  const auto share = [&](const char* name, int kind) {
    return 100 * shares[name][kind] / shares[name][0];
  };
  std::println(
      "{:3} groups {:9.0f} cells: mixed {:.1f}% (+{:.1f}% that count people), dashboards {:.1f}%, "
      "drill-downs {:.1f}%, one dimension {:.1f}%",
      layout.groups_size(), cells, share("MIXED", 1), share("MIXED", 2), share("dashboard", 1),
      share("drill_down", 1), share("mini_cube", 1));
}

void PrintCosts(const pb::Layout& layout, const std::vector<fragment::Facts>& slices, double rows) {
  std::vector<std::vector<cube::Piece>> pieces(slices.size());
  std::atomic<double> build = 0, merge = 0, built_bytes = 0, sent_bytes = 0, bytes = 0, cells = 0;
  (void)ParallelFor(slices.size(), kThreads, [&](std::size_t i) -> Status {
    const double start = Cpu();
    pieces[i] = cube::BuildPieces(layout, slices[i]);
    build += Cpu() - start;
    return {};
  });
  (void)ParallelFor(layout.cube_fragments(), kThreads, [&](std::size_t fragment) -> Status {
    const double start = Cpu();
    std::vector<std::vector<Bytes>> by_node(kNodes);
    for (std::size_t i = 0; i < slices.size(); ++i) {
      built_bytes += pieces[i][fragment].bytes.size();
      by_node[i % kNodes].push_back(Bytes::Own(std::move(pieces[i][fragment].bytes)));
    }
    std::vector<Bytes> sent;
    for (const auto& own : by_node) {
      sent.push_back(Bytes::Own(cube::Merge(own, cube::Form::kPiece).value().bytes));
      sent_bytes += sent.back().view.size();
    }
    const cube::Piece delta = cube::Merge(sent, cube::Form::kDelta).value();
    merge += Cpu() - start;
    bytes += delta.bytes.size();
    cells += delta.cells;
    return {};
  });
  double planned = 0;
  for (const auto& group : layout.groups()) planned += group.cells();
  std::println(
      "{} groups, {:.0f} cells planned, {:.0f} stored; a row: {:.2f} us to build, {:.2f} us to "
      "merge, {:.1f} B built, {:.1f} B sent, {:.2f} B stored",
      layout.groups_size(), planned, cells.load(), build / rows * 1e6, merge / rows * 1e6,
      built_bytes / rows, sent_bytes / rows, bytes / rows);
}

std::vector<std::pair<std::string, pb::Layout>> Layouts(const generate::Batch& batch) {
  const fragment::Facts facts = MakeFacts(batch, Slices(batch, cube::kLayoutSampleRows, 1)[0]);
  const double start = Cpu();
  std::vector<std::pair<std::string, pb::Layout>> layouts = {
      {"chosen", cube::ChooseLayout(Schema(), facts, batch.history_rows)}};
  std::println("chosen in {:.0f} ms", (Cpu() - start) * 1e3);
  for (const auto& group : layouts[0].second.groups()) {
    for (int i = 0; i < group.axes_size(); ++i) {
      std::print("{}:{} ", group.dimensions(i), group.axes(i).columns_size());
    }
    std::print("/{} {}; ", group.split_columns_size(), group.cells());
  }
  std::println("");

  const cube::Sample sample(facts, batch.history_rows);
  const std::map<std::string, Axes> splits = {
      {"none", {}}, {"year", {{2, 1}}}, {"month", {{2, 2}}}, {"year+region", {{2, 1}, {0, 1}}}};
  for (std::size_t size = 1; size <= 4; ++size) {
    for (const auto& [name, split] : splits) {
      layouts.emplace_back(std::format("size{}/{}", size, name),
                           LayoutOf(sample, Disjoint(sample, size, split, 10'000)));
    }
  }
  // The log is of other sessions than those that are then counted.
  std::map<Depths, double> log;
  for (const Need& need : Needs({.seed = 2, .history_rows = batch.history_rows})) {
    if (!need.counts_people && !need.filters_measure) log[need.depths] += 1;
  }
  for (const double budget : {250e3, 500e3, 1e6, 2e6}) {
    layouts.emplace_back(std::format("log/{:.0f}k", budget / 1e3),
                         LayoutOf(sample, FromLog(sample, log, budget, 2000)));
  }
  return layouts;
}

void Run(std::vector<std::string> args) {
  const generate::Batch batch{.seed = 1, .history_rows = std::stoull(args[1])};
  const auto numbers = Slices(batch, batch.history_rows, std::stoul(args[2]));
  std::vector<fragment::Facts> slices(args.size() > 3 ? numbers.size() : 0);
  (void)ParallelFor(slices.size(), kThreads, [&](std::size_t i) -> Status {
    slices[i] = MakeFacts(batch, numbers[i]);
    return {};
  });
  const std::vector<Need> needs = Needs(batch);
  for (const auto& [name, layout] : Layouts(batch)) {
    const bool builds = std::ranges::contains(args, name);
    if (!builds && !slices.empty()) continue;
    std::print("{:18}", name);
    PrintShares(layout, needs);
    if (builds) PrintCosts(layout, slices, static_cast<double>(batch.history_rows));
  }
}

}  // namespace shellcube::experiment

int main(int argc, char** argv) { shellcube::experiment::Run({argv, argv + argc}); }
