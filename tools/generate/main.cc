// shellcube-generate: writes a made-up biobank's facts and their schema.
#include <CLI/CLI.hpp>
#include <filesystem>
#include <format>
#include <fstream>
#include <print>

#include "base/parallel.h"
#include "generate/fact_file.h"
#include "generate/options.h"

namespace shellcube::generate {
namespace {

struct Options {
  Batch batch{.history_rows = 100'000};
  std::int32_t last_night = 0;
  std::optional<std::uint64_t> night_rows;
  std::pair<std::uint64_t, std::uint64_t> part = {1, 1};
  bool by_participant = false;
  std::uint64_t file_rows = 125'000;
  std::size_t threads = CoreCount();
  std::string format = "parquet";
  std::filesystem::path out;
};

// The bounds of share `index` when `total` is cut into `shares`.
std::pair<std::uint64_t, std::uint64_t> Share(std::uint64_t total, std::uint64_t index,
                                              std::uint64_t shares) {
  return {total * index / shares, total * (index + 1) / shares};
}

Status Generate(const Options& options) {
  const auto [part, parts] = options.part;
  if (part < 1 || part > parts) {
    return Fail(code::kInvalid, std::format("there is no part {}/{}", part, parts),
                "Parts are numbered from 1 to N.");
  }
  std::error_code ignored;  // Writing the schema reports it.
  std::filesystem::create_directories(options.out, ignored);
  if (!(std::ofstream(options.out / "schema.toml")
        << SchemaToml(Biobank(options.batch.shape)) << std::flush)) {
    return Fail(code::kIo, std::format("cannot write in {}", options.out.string()));
  }

  const std::uint64_t rows = options.batch.history_rows;
  const std::uint64_t total =
      options.batch.night == 0 ? rows : options.night_rows.value_or(rows / 10);
  const auto [first, end] =
      options.by_participant ? Share(total, 0, 1) : Share(total, part - 1, parts);
  const std::uint64_t files =
      std::max<std::uint64_t>(1, (total / parts + options.file_rows - 1) / options.file_rows);
  const std::size_t batches = 1 + std::max(options.last_night - options.batch.night, 0);
  return ParallelFor(batches * files, options.threads, [&](std::size_t task) {
    const std::size_t file = task % files;
    Batch batch = options.batch;
    batch.night += static_cast<std::int32_t>(task / files);
    const std::string name = batch.night == 0 ? "history" : std::format("night{:03}", batch.night);
    const auto [from, to] = Share(end - first, file, files);
    std::vector<std::uint64_t> row_numbers;
    for (std::uint64_t row = first + from; row < first + to; ++row) {
      if (!options.by_participant || ParticipantOf(batch, row) % parts == part - 1) {
        row_numbers.push_back(row);
      }
    }
    const auto path =
        options.out / std::format("{}-{:04}-{:04}.{}", name, part, file, options.format);
    return WriteFactFile(path, batch, row_numbers).transform([&] {
      std::println("{}", path.string());
    });
  });
}

}  // namespace
}  // namespace shellcube::generate

int main(int argc, char** argv) {
  shellcube::generate::Options options;
  CLI::App app(
      "Writes one batch of a made-up biobank's visits, and schema.toml. Prints the paths "
      "of the fact files.");
  app.option_defaults()->always_capture_default();
  app.add_option("--out", options.out, "The folder to write in")->required();
  shellcube::generate::AddTableOptions(app, options.batch);
  const CLI::Range any_night(0, shellcube::generate::kMaxNights);
  auto* night = app.add_option("--night", options.batch.night,
                               "Write this nightly batch instead of the history");
  app.add_option("--last-night", options.last_night, "Also write the later nights up to this one")
      ->check(any_night)
      ->needs(night->check(any_night));
  app.add_option("--night-rows", options.night_rows,
                 "Rows in the night; a tenth of --rows if absent");
  app.add_option("--part", options.part, "Write only part I/N of the batch, from 1")
      ->delimiter('/');
  app.add_flag("--by-participant", options.by_participant,
               "Cut the same rows so that each participant is in one part");
  app.add_option("--format", options.format)->check(CLI::IsMember({"parquet", "csv"}));
  app.add_option("--file-rows", options.file_rows, "Rows in a file")->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const shellcube::Status done = shellcube::generate::Generate(options);
  if (!done) std::println(stderr, "shellcube-generate: {}", done.error().Text());
  return done ? 0 : 1;
}
