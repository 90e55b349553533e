// Replays recorded cuboids against run files, with no SQL, network or cubes, to compare layouts
// and kernels. README.md says how to record them.

#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <ctime>
#include <mutex>
#include <numeric>
#include <print>
#include <random>

#include "base/file.h"
#include "base/parallel.h"
#include "fragment/run_builder.h"
#include "query/scanner.h"
#include "recorded.h"
#include "schema/schema.h"

namespace shellcube {
namespace {

struct Options {
  std::string schema;
  std::string cuboids;
  std::vector<std::string> runs;  // One for each slice.
  std::vector<std::string> fragment_by;
  std::size_t threads = CoreCount();
  std::size_t queries = 2000;
  std::size_t slices_per_scanner = 8;
  std::size_t turn = 64;  // Queries, with --in-step.
  std::size_t together = 1;
  int split_bits = 0;  // Cuts each slice into smaller ones, down to a block that fits the cache.
  int repeats = 2;
  bool huge_pages = false;
  bool itemise = false;
  bool as_stored = false;
  bool in_step = false;  // Waits for a line of input before each few queries. See in_step.py.
  std::pair<double, double> chosen = {0, 1};  // Only queries that choose such a share of the rows.
};

using Slices = std::vector<std::shared_ptr<const query::Slice>>;

Bytes InMemory(const std::string& file, bool huge_pages) {
  constexpr std::size_t kHugePage = 2 << 20;
  const std::size_t size = (file.size() / kHugePage + 1) * kHugePage;
  std::shared_ptr<char> copy(static_cast<char*>(std::aligned_alloc(kHugePage, size)), free);
  if (huge_pages) madvise(copy.get(), size, MADV_HUGEPAGE);
  std::ranges::copy(file, copy.get());
  return {.view = {copy.get(), file.size()}, .owner = copy};
}

// As a node has them.
Result<Slices> Map(const Options& options) {
  Slices slices;
  for (const std::string& path : options.runs) {
    slices.push_back(
        SC_TRY(query::Slice::Open({SC_TRY(MapRun(path))}, static_cast<SliceId>(slices.size()))));
  }
  std::println("{} runs as stored", slices.size());
  return slices;
}

Result<Slices> Rebuild(const Options& options) {
  const auto schema = SC_TRY(schema::ParseSchema(SC_TRY(ReadFile(options.schema)), options.schema));
  pb::Layout layout;
  layout.mutable_fragment_by()->Add(options.fragment_by.begin(), options.fragment_by.end());
  const std::size_t pieces = std::size_t{1} << options.split_bits;
  Slices slices(options.runs.size() * pieces);
  std::atomic<std::size_t> bytes = 0;
  std::atomic<std::size_t> rows = 0;
  SC_TRY(ParallelFor(options.runs.size(), CoreCount(), [&](std::size_t run) -> Status {
    const auto stored =
        SC_TRY(fragment::Run::Open(Bytes::Own(SC_TRY(ReadFile(options.runs[run])))));
    const fragment::Facts facts = SC_TRY(stored->Decode());
    std::vector<std::vector<std::uint32_t>> lists(pieces);
    for (std::uint32_t row = 0; row < facts.rows; ++row) {
      lists[Mix(facts.entities[row]) % pieces].push_back(row);
    }
    for (std::size_t piece = 0; piece < pieces; ++piece) {
      const fragment::Facts some = Take(facts, lists[piece]);
      const std::string file = BuildRun(schema, layout, fragment::Concatenate(schema, {&some, 1}));
      bytes += file.size();
      rows += some.rows;
      slices[run * pieces + piece] = SC_TRY(
          query::Slice::Open({SC_TRY(fragment::Run::Open(InMemory(file, options.huge_pages)))}));
    }
    return {};
  }));
  std::println("{} rows, {:.1f} bytes a row", rows.load(), 1.0 * bytes / rows);
  return slices;
}

// Each task is a few queries on a few slices. With --together, they take turns on each slice.
Status Replay(const Options& options, const Slices& slices, std::span<const pb::Cuboid> cuboids) {
  const std::size_t shares = (slices.size() - 1) / options.slices_per_scanner + 1;
  const std::size_t batches = cuboids.size() / options.together;
  std::mutex mutex;
  query::ScanStats total;
  std::size_t groups = 0;
  std::uint64_t digest = 0;
  const std::atomic<bool> cancelled = false;
  const std::clock_t start = std::clock();
  SC_TRY(ParallelFor(batches * shares, options.threads, [&](std::size_t task) -> Status {
    std::vector<std::unique_ptr<query::Scanner>> scanners;
    for (std::size_t i = 0; i < options.together; ++i) {
      const pb::Cuboid& cuboid = cuboids[task / shares * options.together + i];
      scanners.push_back(
          std::make_unique<query::Scanner>(SC_TRY(query::PlanScan(cuboid)), 1 << 30));
    }
    for (std::size_t slice = task % shares; slice < slices.size(); slice += shares) {
      for (auto& scanner : scanners) {
        const query::ScanStats stats = SC_TRY(scanner->Scan(*slices[slice], cancelled));
        const std::scoped_lock lock(mutex);
        total.rows_scanned += stats.rows_scanned;
        total.rows_selected += stats.rows_selected;
        total.bytes_read += stats.bytes_read;
      }
    }
    for (auto& scanner : scanners) {
      const query::Partial partial = std::move(*scanner).Finish();
      const std::uint64_t more = Digest(partial);
      const std::scoped_lock lock(mutex);
      digest += more;
      groups += partial.tables[0].rows;
    }
    return {};
  }));
  const double count = batches * options.together;
  std::println(
      "{:.2f} core-ms a query; {:.2f}M rows scanned, {:.2f}M chosen, {:.1f} MB, {:.0f} groups, "
      "digest {:x}",
      1e3 * (std::clock() - start) / CLOCKS_PER_SEC / count, total.rows_scanned / count / 1e6,
      total.rows_selected / count / 1e6, total.bytes_read / count / 1e6, groups / count / shares,
      digest >> 40);
  return {};
}

int Leaves(const pb::Expr& expr) {
  int leaves = expr.op() == pb::Expr::IN_SET ? 1 : 0;
  for (const pb::Expr& arg : expr.args()) leaves += Leaves(arg);
  return leaves;
}

// One line for each query, to see which kinds take the time.
Status Itemise(const Slices& slices, const std::vector<pb::Cuboid>& cuboids) {
  const std::atomic<bool> cancelled = false;
  std::println("ms,scanned,chosen,conditions,keys,sets,groups,aggregates,distinct");
  for (const pb::Cuboid& cuboid : cuboids) {
    const std::clock_t start = std::clock();
    query::Scanner scanner(SC_TRY(query::PlanScan(cuboid)), 1 << 30);
    query::ScanStats total;
    for (const auto& slice : slices) {
      const query::ScanStats stats = SC_TRY(scanner.Scan(*slice, cancelled));
      total.rows_scanned += stats.rows_scanned;
      total.rows_selected += stats.rows_selected;
    }
    const std::size_t groups = std::move(scanner).Finish().tables[0].rows;
    std::println("{},{},{},{},{},{},{},{},{:d}", 1e3 * (std::clock() - start) / CLOCKS_PER_SEC,
                 total.rows_scanned, total.rows_selected, Leaves(cuboid.filter()),
                 cuboid.keys_size(), cuboid.sets_size(), groups, cuboid.aggregates_size(),
                 std::ranges::contains(cuboid.aggregates(), pb::Aggregate::COUNT_ENTITIES,
                                       &pb::Aggregate::function));
  }
  return {};
}

Status Run(const Options& options) {
  cache::SetLimit(SIZE_MAX);
  const Slices slices = SC_TRY(options.as_stored ? Map(options) : Rebuild(options));
  auto cuboids = SC_TRY(ReadCuboids(options.cuboids, SIZE_MAX));
  // In a session's order, each query would find the last one's columns in the cache.
  std::ranges::shuffle(cuboids, std::mt19937());
  std::erase_if(cuboids, [&](const pb::Cuboid& cuboid) {
    const std::atomic<bool> cancelled = false;
    query::Scanner scanner(query::PlanScan(cuboid).value(), 1 << 30);
    const double share =
        1.0 * scanner.Scan(*slices[0], cancelled)->rows_selected / slices[0]->rows();
    return share < options.chosen.first || share > options.chosen.second;
  });
  cuboids.resize(std::min(cuboids.size(), options.queries));
  // A node that has been running has the row lists that pay.
  SC_TRY(ParallelFor(slices.size(), options.threads, [&](std::size_t slice) -> Status {
    const std::atomic<bool> cancelled = false;
    for (std::size_t i = 0; i < std::min<std::size_t>(2000, 2 * cuboids.size()); ++i) {
      const pb::Cuboid& cuboid = cuboids[i % cuboids.size()];
      SC_TRY(
          query::Scanner(SC_TRY(query::PlanScan(cuboid)), 1 << 30).Scan(*slices[slice], cancelled));
    }
    return {};
  }));
  std::println("{} queries", cuboids.size());
  if (options.itemise) return Itemise(slices, cuboids);
  pthread_setname_np(pthread_self(), "replay");  // So that a profile can leave out the above.
  const std::size_t step =
      options.in_step ? std::min(options.turn, cuboids.size()) : cuboids.size();
  for (int i = 0; i < options.repeats; ++i) {
    for (std::size_t first = 0; first + step <= cuboids.size(); first += step) {
      std::fflush(stdout);
      if (options.in_step) std::getchar();
      SC_TRY(Replay(options, slices, std::span(cuboids).subspan(first, step)));
    }
  }
  return {};
}

}  // namespace
}  // namespace shellcube

int main(int argc, char** argv) {
  shellcube::Options options;
  CLI::App app("Replays cuboids against run files");
  app.add_option("--schema", options.schema)->required();
  app.add_option("--cuboids", options.cuboids)->required();
  app.add_option("--fragment-by", options.fragment_by)->delimiter(',')->allow_extra_args(false);
  app.add_option("--threads", options.threads);
  app.add_option("--queries", options.queries);
  app.add_option("--slices-per-scanner", options.slices_per_scanner);
  app.add_option("--turn", options.turn);
  app.add_option("--together", options.together);
  app.add_option("--repeats", options.repeats);
  app.add_flag("--huge-pages", options.huge_pages);
  app.add_flag("--as-stored", options.as_stored);
  app.add_flag("--in-step", options.in_step);
  app.add_flag("--itemise", options.itemise);
  app.add_option("--chosen", options.chosen)->delimiter(':')->allow_extra_args(false);
  app.add_option("--split-bits", options.split_bits);
  app.add_option("runs", options.runs)->required();
  CLI11_PARSE(app, argc, argv);
  const shellcube::Status status = shellcube::Run(options);
  if (!status) std::println(stderr, "{}", status.error().Text());
  return status ? 0 : 1;
}
