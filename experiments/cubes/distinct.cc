// Keeps the exact count of participants in every cell of the coarse cuboids, and prints what that
// costs a first load and a night's, and how many more statements it could answer.
// Usage: distinct ROWS SLICES
#include <absl/container/flat_hash_map.h>

#include <print>

#include "cube/cells.h"
#include "cube/layout.h"
#include "fragment/run.h"
#include "fragment/run_builder.h"
#include "generated.h"
#include "needs.h"

namespace shellcube::experiment {

using Cuboid = std::vector<std::vector<std::uint32_t>>;  // The columns of each axis.

// Distinct counts don't roll up, so a statement needs the cuboid of exactly its levels, and must
// pick one member of each level that it filters but doesn't group by.
std::vector<std::pair<double, Cuboid>> Busiest(const pb::Layout& layout,
                                               const std::vector<Need>& needs) {
  std::map<Depths, double> weights;
  double total = 0;
  for (const Need& need : needs) {
    if (need.query_class == "mini_cube") continue;
    total += need.weight;
    if (need.counts_people && !need.merges_cells && IsCovered(layout, need)) {
      weights[need.depths] += need.weight;
    }
  }
  std::vector<std::pair<double, Cuboid>> busiest;
  for (const auto& [depths, weight] : weights) {
    Cuboid& cuboid = busiest.emplace_back(weight / total, Cuboid()).second;
    for (const auto& [dimension, depth] : depths) {
      auto& columns = cuboid.emplace_back();
      for (std::size_t i = 0; i < depth; ++i) {
        columns.push_back(Schema().dimensions(dimension).levels(i).id());
      }
    }
  }
  std::ranges::sort(busiest, std::greater());
  return busiest;
}

// With the rows in order of participant, a cell counts each once by remembering the last.
std::size_t CountPeople(const fragment::Facts& facts, const Cuboid& cuboid) {
  std::vector<cube::AxisFacts> axes;
  std::vector<const cube::AxisFacts*> pointers;
  for (const auto& columns : cuboid) axes.push_back(cube::FindAxis(facts, columns));
  for (const auto& axis : axes) pointers.push_back(&axis);
  const query::Grouping cells = cube::FindCells(pointers, facts.rows);
  std::vector<std::pair<std::int64_t, std::uint32_t>> counts(cells.groups());
  for (std::size_t row = 0; row < facts.rows; ++row) {
    auto& [last, count] = counts[cells.ids[row]];
    count += std::exchange(last, facts.entities[row]) != facts.entities[row];
  }
  std::size_t total = 0;
  for (const auto& [last, count] : counts) total += count;
  return total;
}

void Run(std::size_t rows, std::size_t slices) {
  const generate::Batch batch{.seed = 1, .history_rows = rows};
  const pb::Layout layout = cube::ChooseLayout(
      Schema(), MakeFacts(batch, Slices(batch, cube::kLayoutSampleRows, 1)[0]), rows);
  const auto busiest = Busiest(layout, Needs(batch));
  std::vector<std::uint64_t> numbers = Slices(batch, rows, slices)[0];
  std::ranges::sort(numbers, {}, [&](auto row) { return generate::ParticipantOf(batch, row); });
  const fragment::Facts facts = MakeFacts(batch, numbers);

  // A night must learn which of its participants each cell already has, from the slice's history.
  const auto run =
      fragment::Run::Open(Bytes::Own(fragment::BuildRun(Schema(), layout, facts))).value();
  double start = Cpu();
  const std::size_t decoded = run->Decode().value().rows;
  std::println("decoding history: {:.2f} us a row", (Cpu() - start) * 1e6 / decoded);

  double share = 0;
  std::size_t pairs = 0;
  start = Cpu();
  for (std::size_t taken = 1; taken <= busiest.size(); ++taken) {
    share += busiest[taken - 1].first;
    pairs += CountPeople(facts, busiest[taken - 1].second);
    if (taken != 10 && taken != 30 && taken != busiest.size()) continue;
    std::println(
        "{} cuboids: {:.1f}% more of mixed, {:.2f} us a row, {:.1f} (cell, participant) pairs a "
        "row",
        taken, 100 * share, (Cpu() - start) * 1e6 / facts.rows, 1.0 * pairs / facts.rows);
  }
}

}  // namespace shellcube::experiment

int main(int, char** argv) {
  shellcube::experiment::Run(std::stoull(argv[1]), std::stoull(argv[2]));
}
