#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <print>

#include "cli/finish_purges.h"
#include "cli/progress_bar.h"
#include "cli/tables/load_options.h"
#include "cli/tables/table_session.h"
#include "cluster/catalog/outcomes.h"
#include "cluster/erasure/marks.h"
#include "load/load.h"

namespace shellcube::cli {
namespace {

ProgressBar::State StateOf(const load::LoadProgress& progress) {
  using Stage = load::LoadProgress::Stage;
  constexpr std::string_view kStages[] = {"starting", "reading", "waiting for the other parts",
                                          "building", "committing"};
  const Stage stage = progress.stage;
  // Reading is most of the work.
  const std::uint64_t read = 90 * progress.bytes / std::max<std::uint64_t>(progress.total_bytes, 1);
  return {.percent = stage == Stage::kCommitting ? 100 : std::min<std::uint64_t>(read, 90),
          .text = std::format("{}, {}", Counted(progress.rows, "row"),
                              kStages[std::to_underlying(stage)])};
}

struct Options {
  load::LoadRequest request;
  bool dry_run = false;
};

void ParsePart(const std::string& text, load::LoadRequest& request) {
  const std::pair<std::string, std::string> halves = absl::StrSplit(text, absl::MaxSplits('/', 1));
  if (!absl::SimpleAtoi(halves.first, &request.part) ||
      !absl::SimpleAtoi(halves.second, &request.parts) || request.part < 1 ||
      request.part > request.parts || request.parts > load::kMaxParts) {
    throw CLI::ValidationError(
        "--part", std::format("write I/N, with I from 1 to N, and N at most {}", load::kMaxParts));
  }
}

Status RunLoad(const load::Session& session, const Options& options) {
  load::LoadProgress progress;
  const Result<load::Loaded> outcome = [&] {
    const ProgressBar bar([&] { return StateOf(progress); });
    return (options.dry_run ? load::DryRun : load::Load)(session, options.request, progress);
  }();
  const auto [batch, is_repeat] = SC_TRY(outcome);

  if (progress.skipped_rows > 0) {
    std::println(stderr, "left out {} of withdrawn entities",
                 Counted(progress.skipped_rows, "row"));
  }
  for (const std::string& note : progress.notes.Sorted()) std::println(stderr, "note: {}", note);
  std::string rows = Counted(batch.rows(), "row");
  if (!options.request.replace.empty()) rows += ", in place of " + options.request.replace;
  if (!options.request.replace_by.empty()) {
    rows += ", in place of " + Counted(batch.replaced_rows(), "earlier row");
  } else if (!options.request.replace.empty() && !is_repeat) {
    std::println(stderr, "note: {} of {} {}", Counted(batch.replaced_rows(), "row"),
                 options.request.replace, options.dry_run ? "would be removed" : "removed");
  }
  if (is_repeat) {
    std::println("epoch {}: batch {} was already loaded, with {}", batch.epoch(), batch.name(),
                 rows);
  } else if (options.dry_run) {
    std::println("batch {} would load {}; nothing was changed", batch.name(), rows);
  } else {
    std::println("epoch {}: loaded batch {}, with {}", batch.epoch(), batch.name(), rows);
  }
  return {};
}

// The labels of removed facts count towards the dictionary's limits until they are purged.
Status LoadOrPurgeFirst(const load::Session& session, const Options& options) {
  const auto unpurged = [&]() -> Result<bool> {
    const pb::Table table = SC_TRY(session.FindTable(options.request.table));
    return cluster::AwaitsPurge(table);
  };
  // Asked first, since the purge may end while the files are being read.
  const bool may_purge = !options.dry_run && options.request.parts == 1 && SC_TRY(unpurged());
  Status loaded = RunLoad(session, options);
  if (loaded || !loaded.error().Is(code::kLimit) || !may_purge) return loaded;
  session.tell("trying again once removed facts are purged, since " + loaded.error().cause);
  const TableId table{SC_TRY(session.FindTable(options.request.table)).id()};
  SC_TRY(FinishPurges(session.cluster, {table}));
  return RunLoad(session, options);
}

// Part 1 speaks for its batch.
Status LoadAndRecord(const load::Session& session, const Options& options) {
  const auto began = std::chrono::steady_clock::now();
  Status loaded = LoadOrPurgeFirst(session, options);
  if (!options.dry_run && options.request.part == 1) {
    cluster::RecordOutcome(session.cluster.catalog(),
                           cluster::LoadOutcome(load::FoldName(options.request.table)),
                           loaded.has_value(), began);
  }
  return loaded;
}

const Command kLoad(
    "load", "Loads Parquet or CSV files as one batch", [](CLI::App& app) -> ClusterAction {
      auto options = std::make_shared<Options>();
      load::LoadRequest& request = options->request;
      AddTableOption(app, request.table);
      app.add_option("--batch", request.batch, "The batch's name: a repeat adds nothing")
          ->type_name("NAME")
          ->required();
      app.add_option("--replace", request.replace, "Retract this batch in the same epoch")
          ->type_name("NAME");
      app.add_option_function<std::string>(
             "--replace-by",
             [&request](const std::string& names) {
               request.replace_by = absl::StrSplit(names, ',');
             },
             "In the same epoch, remove each earlier fact that equals one of the batch's "
             "rows in the entity and these columns")
          ->type_name("COLUMN[,COLUMN]")
          ->excludes("--replace");
      app.add_option("FILE", request.paths, "Files, or folders of them")->required();
      app.add_option_function<std::string>(
             "--part", [&request](const std::string& text) { ParsePart(text, request); },
             "Feed part I of a batch of N parts, and wait for the others")
          ->type_name("I/N");
      app.add_option("--listen", request.listen,
                     std::format("Where part 1 serves the others; by default, port {}",
                                 load::kFirstWriterPort))
          ->type_name("[HOST][:PORT]");
      app.add_flag("--dry-run", options->dry_run, "Check every row, and change nothing");
      app.add_flag("--skip-withdrawn", request.skip_withdrawn,
                   "Leave out the rows of withdrawn entities, instead of refusing the batch");
      app.add_flag("--again", request.again, "Count files that are already loaded once more");
      app.add_flag("--missing-null", request.read.missing_null,
                   "Leave NULL each level or measure that a file lacks");
      app.add_flag("--skip-unknown", request.read.skip_unknown,
                   "Pass over the columns that the table lacks");
      AddReadOptions(app, request.read);
      return WithSession(
          app, [options](const auto& session) { return LoadAndRecord(session, *options); });
    });

}  // namespace
}  // namespace shellcube::cli
