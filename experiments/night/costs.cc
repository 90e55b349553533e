// What one machine's share of a night costs in bytes and CPU time, step by step, as if the cluster
// had many machines. See journal/night-moves-less.md.
//
//   shellcube-generate --rows 1500000000 --part 1/8000 --out history
//   shellcube-generate --rows 1500000000 --night 1 --part 7/400 --by-participant --out night
//   night_costs history/schema.toml --history history/*.parquet --night night/*.parquet
#include <sys/resource.h>
#include <zstd.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <mutex>
#include <print>
#include <ranges>

#include "base/file.h"
#include "cube/builder.h"
#include "cube/layout.h"
#include "fragment/recode.h"
#include "fragment/run_builder.h"
#include "load/facts_reader.h"
#include "schema/schema.h"

namespace shellcube {
namespace {

using fragment::CommonPaths;
using fragment::Facts;
using Paths = std::vector<std::filesystem::path>;

struct Options {
  std::filesystem::path schema;
  Paths history;
  Paths night;
  Paths sample;
  std::uint64_t table_rows = 1'500'000'000;
  std::size_t runs = 10;
  std::vector<std::size_t> chunk_rows = {92, 275, 375, 937, 3900};
};

// Prints what the process has spent since the last call.
void Report(std::string_view step, std::size_t bytes, std::size_t rows) {
  static std::clock_t clock = 0;
  static std::int64_t faults = 0;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto each = [rows](auto total) { return static_cast<double>(total) / rows; };
  const std::clock_t before = std::exchange(clock, std::clock());
  std::println("{:<34} {:6.1f} bytes {:6.2f} us a row, {} page faults", step, each(bytes),
               each(clock - before), usage.ru_minflt - std::exchange(faults, usage.ru_minflt));
}

std::size_t BytesOf(std::span<const std::string> texts) {
  return std::ranges::fold_left(texts | std::views::transform(&std::string::size), 0UZ,
                                std::plus());
}

void ReportZstd(std::span<const std::string> texts, int level, std::size_t rows) {
  std::size_t bytes = 0;
  std::string packed;
  std::string again;
  for (const std::string& text : texts) {
    packed.resize(ZSTD_compressBound(text.size()));
    again.resize(text.size());
    packed.resize(ZSTD_compress(packed.data(), packed.size(), text.data(), text.size(), level));
    SC_CHECK(ZSTD_decompress(again.data(), again.size(), packed.data(), packed.size()) ==
             text.size());
    bytes += packed.size();
  }
  Report(std::format("  through zstd {} and back", level), bytes, rows);
}

// Each piece's facts, as a feeder gathers them.
Result<std::vector<std::string>> Read(const pb::TableSchema& schema, const Paths& paths,
                                      load::LabelBook& labels) {
  const load::Sources sources = SC_TRY(load::OpenSources(paths, {}, &schema));
  std::mutex mutex;
  std::vector<std::string> pieces;
  load::ReadProgress progress;
  SC_TRY(load::ReadFacts(schema, sources, {.batch = 1}, labels, progress, [&](const Facts& facts) {
    const std::scoped_lock lock(mutex);
    pieces.push_back(fragment::Encode(facts));
    return Status();
  }));
  Report("reading and gathering", BytesOf(pieces), progress.rows);
  return pieces;
}

Result<Facts> Decode(std::span<const std::string> chunks, const CommonPaths* common = nullptr) {
  return fragment::DecodeChunks(std::vector<std::string_view>(chunks.begin(), chunks.end()),
                                common);
}

Result<std::vector<std::string>> Cut(std::span<const std::string> pieces, std::size_t chunk_rows,
                                     const CommonPaths* common) {
  const std::vector<std::string_view> parts(pieces.begin(), pieces.end());
  const std::vector<std::int64_t> entities = SC_TRY(fragment::DecodeEntities(parts)).entities;
  const std::size_t rows = entities.size();
  std::vector<std::vector<std::uint32_t>> lists(rows / chunk_rows);
  for (std::uint32_t row = 0; row < rows; ++row) {
    lists[Mix(entities[row]) % lists.size()].push_back(row);
  }
  std::vector<std::string> chunks;
  SC_TRY(fragment::RecodeEach(parts, lists, common, [&](std::size_t, std::string_view chunk) {
    chunks.emplace_back(chunk);
    return Status();
  }));
  Report(std::format("chunks of {} rows", chunk_rows), BytesOf(chunks), rows);
  return chunks;
}

Status Measure(const Options& options) {
  const pb::TableSchema schema = SC_TRY(schema::ParseSchema(SC_TRY(ReadFile(options.schema)), ""));
  load::LabelBook labels(schema, {});
  const Facts history = SC_TRY(Decode(SC_TRY(Read(schema, options.history, labels))));
  const pb::Layout layout = cube::ChooseLayout(schema, history, options.table_rows);
  Report("choosing a layout", 0, history.rows);
  const std::vector<std::string> pieces = SC_TRY(Read(schema, options.night, labels));

  std::unique_ptr<CommonPaths> common;
  if (!options.sample.empty()) {
    const Facts sample = SC_TRY(Decode(SC_TRY(Read(schema, options.sample, labels))));
    fragment::PathCounter counter;
    counter.Add(sample);
    const std::string paths = counter.Finish();
    Report("choosing common paths", paths.size(), sample.rows);
    common = std::make_unique<CommonPaths>(SC_TRY(CommonPaths::Read(paths)));
    Report("  reading them", 0, sample.rows);
  }

  std::vector<Facts> slices;
  std::size_t rows = 0;
  for (const std::size_t chunk_rows : options.chunk_rows) {
    slices.clear();
    rows = 0;
    const std::vector<std::string> chunks = SC_TRY(Cut(pieces, chunk_rows, common.get()));
    for (const auto some : std::views::chunk(chunks, (chunks.size() / options.runs) + 1)) {
      rows += slices.emplace_back(SC_TRY(Decode(some, common.get()))).rows;
    }
    Report("  decoding them", 0, rows);
    ReportZstd(chunks, 1, rows);
  }
  std::vector<std::string> runs;
  for (Facts& facts : slices) runs.push_back(fragment::SortAndBuildRun(schema, layout, facts, 1));
  Report("runs", BytesOf(runs), rows);
  for (const int level : {-1, 1, 3}) ReportZstd(runs, level, rows);

  std::vector<std::vector<Bytes>> fragments(layout.cube_fragments());
  std::size_t bytes = 0;
  for (const Facts& facts : slices) {
    for (auto&& [held, piece] : std::views::zip(fragments, cube::BuildPieces(layout, facts))) {
      bytes += held.emplace_back(Bytes::Own(std::move(piece.bytes))).view.size();
    }
  }
  Report("each run's pieces of cubes", bytes, rows);
  std::vector<std::string> merged;
  for (const auto& held : fragments) {
    merged.push_back(SC_TRY(cube::Merge(held, cube::Form::kPiece)).bytes);
  }
  Report("merging them", BytesOf(merged), rows);
  ReportZstd(merged, 1, rows);
  return {};
}

}  // namespace
}  // namespace shellcube

int main(int argc, char** argv) {
  shellcube::Options options;
  CLI::App app("What one machine's share of a night costs");
  app.add_option("schema", options.schema)->required();
  app.add_option("--history", options.history, "A sample, for labels and the layout")->required();
  app.add_option("--night", options.night, "One machine's part")->required();
  app.add_option("--sample", options.sample, "The start of another part, for common paths");
  app.add_option("--table-rows", options.table_rows);
  app.add_option("--runs", options.runs, "That a node builds");
  app.add_option("--chunk-rows", options.chunk_rows);
  CLI11_PARSE(app, argc, argv);
  const shellcube::Status status = shellcube::Measure(options);
  if (!status) std::println(stderr, "{}", status.error().Text());
  return status ? 0 : 1;
}
