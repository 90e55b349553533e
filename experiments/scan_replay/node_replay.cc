// Replays recorded cuboids as one node meets them: on a third of its slices each, through its
// cache. in_turns.py drives it. For each line "FIRST END" of its input, it prints a line for each
// of those cuboids.

#include <absl/strings/str_split.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <fstream>
#include <iostream>
#include <map>
#include <numeric>
#include <print>
#include <ranges>

#include "base/cache.h"
#include "base/huge_pages.h"
#include "fragment/run_builder.h"
#include "query/scanner.h"
#include "recorded.h"
#include "schema/schema.h"

namespace shellcube {
namespace {

struct Options {
  std::string cuboids;
  std::vector<std::filesystem::path> runs;  // Named as on a node's disk.
  std::size_t cache_bytes_a_fact = 0;       // Of each copy.
  std::size_t copies = 3;
  std::string schema;
  std::filesystem::path rebuild_into;
  std::vector<std::string> fragment_by;
  int cut = 1;
  std::size_t one_removed_in = 0;
  bool joins_pages = true;
};

using Slices = std::vector<std::shared_ptr<const query::Slice>>;

SliceId SliceOf(const std::filesystem::path& run) {
  const std::vector<std::string> parts = absl::StrSplit(run.filename().string(), '-');
  return static_cast<SliceId>(std::stoi(parts.at(2)));
}

// Equal parts, in the order of the first fragmentation dimension's finest level.
std::vector<std::vector<std::uint32_t>> Cut(const Options& options, const pb::TableSchema& schema,
                                            const fragment::Facts& facts) {
  std::vector<std::uint32_t> rows(facts.rows);
  std::ranges::iota(rows, 0U);
  if (options.cut > 1) {
    const auto& all = schema.dimensions();
    const auto& first = facts.dimensions.at(
        std::ranges::find(all, options.fragment_by.at(0), &pb::DimensionSchema::name) -
        all.begin());
    std::ranges::stable_sort(rows, {},
                             [&](auto row) { return first.paths.back()[first.members[row]]; });
  }
  return rows | std::views::chunk((std::ssize(rows) + options.cut - 1) / options.cut) |
         std::ranges::to<std::vector<std::vector<std::uint32_t>>>();
}

Status Rebuild(const Options& options) {
  const auto schema = SC_TRY(schema::ParseSchema(SC_TRY(ReadFile(options.schema)), options.schema));
  pb::Layout layout;
  layout.mutable_fragment_by()->Add(options.fragment_by.begin(), options.fragment_by.end());
  double rows = 0;
  double bytes = 0;
  double ticks = 0;
  std::map<SliceId, fragment::Numbering> numberings;
  for (const auto& path : options.runs) {
    const auto number = [&](auto ids) { return numberings[SliceOf(path)].Add(ids); };
    const fragment::Facts decoded = SC_TRY(SC_TRY(MapRun(path))->Decode());
    for (const auto& [index, some] : std::views::enumerate(Cut(options, schema, decoded))) {
      const fragment::Facts part = fragment::Take(decoded, some);
      fragment::Facts facts = fragment::Concatenate(schema, {&part, 1});
      const std::clock_t start = std::clock();
      const std::string file = SortAndBuildRun(schema, layout, facts, 1, number);
      ticks += static_cast<double>(std::clock() - start);
      rows += static_cast<double>(facts.rows);
      bytes += static_cast<double>(file.size());
      std::ofstream(options.rebuild_into / std::format("{}-{}", path.filename().string(), index))
          << file;
    }
  }
  std::println("{:.1f} bytes and {:.0f} ns a fact", bytes / rows,
               1e9 * ticks / CLOCKS_PER_SEC / rows);
  return {};
}

Result<Slices> OpenSlices(const Options& options) {
  std::map<SliceId, std::vector<std::shared_ptr<const fragment::Run>>> runs;
  for (const auto& path : options.runs) runs[SliceOf(path)].push_back(SC_TRY(MapRun(path)));
  Slices slices;
  for (auto& [id, own] : runs) {
    SC_TRY(query::Slice::Align(own));
    std::vector<query::RemovedRows> removed;
    for (std::size_t i = 0; i < own.size() && options.one_removed_in != 0; ++i) {
      std::vector<fragment::Word> bits(fragment::WordsFor(own[i]->rows()));
      for (std::size_t row = 0; row < own[i]->rows(); ++row) {
        if (Mix(row + 1) % options.one_removed_in == 0) fragment::SetBit(bits.data(), row);
      }
      removed.push_back(std::make_shared<const std::vector<fragment::Word>>(std::move(bits)));
    }
    slices.push_back(SC_TRY(query::Slice::Open(own, id, nullptr, removed)));
  }
  return slices;
}

Status Replay(const pb::Cuboid& cuboid, const Slices& slices, std::size_t copy,
              std::size_t copies) {
  const std::atomic<bool> cancelled = false;
  const std::clock_t start = std::clock();
  query::Scanner scanner(SC_TRY(query::PlanScan(cuboid)), 1 << 30);
  query::ScanStats stats;
  std::size_t rows = 0;
  for (std::size_t i = copy; i < slices.size(); i += copies) {
    stats += SC_TRY(scanner.Scan(*slices[i], cancelled));
    rows += slices[i]->rows();
  }
  const query::Partial partial = std::move(scanner).Finish();
  const std::clock_t ticks = std::clock() - start;
  const bool counts_entities = std::ranges::contains(
      cuboid.aggregates(), pb::Aggregate::COUNT_ENTITIES, &pb::Aggregate::function);
  std::string_view kind = counts_entities ? "distinct" : "plain";
  if (!cuboid.entity_aggregates().empty()) kind = "across";
  if (cuboid.has_screen()) kind = "top";
  if (cuboid.has_sample()) kind = "sample";
  std::println("{} {} {} {} {} {:x}", kind, 1'000'000'000 / CLOCKS_PER_SEC * ticks, rows,
               stats.rows_selected, partial.tables[0].rows, Digest(partial));
  return {};
}

Status Run(const Options& options) {
  if (!options.rebuild_into.empty()) return Rebuild(options);
  const Slices slices = SC_TRY(OpenSlices(options));
  const auto cuboids = SC_TRY(ReadCuboids(options.cuboids, SIZE_MAX));
  std::size_t rows = 0;
  for (const auto& slice : slices) rows += slice->rows();
  cache::SetLimit(rows * options.cache_bytes_a_fact);
  PageJoiner joiner;
  for (std::size_t next = 0, end = 0; std::cin >> next >> end; std::fflush(stdout)) {
    for (; next < end; ++next) {
      SC_TRY(Replay(cuboids.at(next), slices, Mix(next) % options.copies, options.copies));
    }
    if (options.joins_pages) joiner.Join(std::chrono::milliseconds(200));
  }
  return {};
}

}  // namespace
}  // namespace shellcube

int main(int argc, char** argv) {
  shellcube::Options options;
  CLI::App app("Replays cuboids against a node's run files");
  app.add_option("--cuboids", options.cuboids);
  app.add_option("--cache", options.cache_bytes_a_fact, "Bytes for each fact in the files");
  app.add_option("--copies", options.copies, "Each cuboid reads one in so many slices");
  app.add_option("--rebuild-into", options.rebuild_into, "Only write the runs as this build would")
      ->needs(app.add_option("--schema", options.schema));
  app.add_option("--fragment-by", options.fragment_by)->delimiter(',')->allow_extra_args(false);
  app.add_option("--cut", options.cut, "Rebuild each run as so many");
  app.add_option("--remove", options.one_removed_in, "Mark one in so many rows as removed");
  app.add_flag("!--small-pages", options.joins_pages, "Make no huge pages, unlike a node");
  app.add_option("runs", options.runs)->required();
  CLI11_PARSE(app, argc, argv);
  const shellcube::Status status = shellcube::Run(options);
  if (!status) std::println(stderr, "{}", status.error().Text());
  return status ? 0 : 1;
}
