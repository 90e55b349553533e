// shellcube-drive: runs a workload against gateways, and prints throughput and latency.
#include <CLI/CLI.hpp>
#include <format>
#include <print>

#include "base/file.h"
#include "drive/driver.h"

namespace shellcube::drive {
namespace {

// Enough to check a sample of an endless run, in some hundreds of MB.
constexpr std::uint64_t kEndlessAnswers = 10'000;

struct Options {
  Plan plan;
  Reporting reporting;
  std::filesystem::path workload;
  workload::Recipe recipe;           // If there is no workload file.
  std::vector<std::string> classes;  // Empty means the mix.
  bool once = false;
};

Result<workload::Workload> ReadWorkload(const std::filesystem::path& path) {
  const auto json = nlohmann::json::parse(SC_TRY(ReadFile(path)), nullptr, false);
  if (!json.is_object() || json.value("format", 0) != workload::kFormat) {
    return Fail(code::kBadData, std::format("{} is not a workload of this version", path.string()),
                "Write it again with shellcube-workload.");
  }
  return json.get<workload::Workload>();
}

Status Run(Options options) {
  Reporting& reporting = options.reporting;
  workload::Workload workload;
  Sessions sessions;
  if (options.workload.empty()) {
    sessions = SC_TRY(EndlessSessions(options.recipe, options.classes));
    reporting.answers_below = reporting.answers_below.value_or(kEndlessAnswers);
  } else {
    workload = SC_TRY(ReadWorkload(options.workload));
    sessions = SC_TRY(SessionsOf(workload, options.classes, options.once, options.plan.seed));
  }
  if (!reporting.out.empty()) SC_TRY(MakeFolder(reporting.out));
  nlohmann::json summary = SC_TRY(Drive(std::move(sessions), options.plan, reporting));
  PrintTable("class", summary["classes"]);
  for (const auto& [name, classes] : summary["windows"].items()) PrintTable(name, classes);
  return {};
}

}  // namespace
}  // namespace shellcube::drive

int main(int argc, char** argv) {
  shellcube::drive::Options options;
  shellcube::drive::Plan& plan = options.plan;
  CLI::App app("Runs a workload through the PostgreSQL protocol.");
  app.option_defaults()->always_capture_default();
  auto* file = app.add_option("--workload", options.workload, "A file from shellcube-workload");
  auto* endless = app.add_option_group(
      "Without a file", "--mix hard or day makes new statements for as long as the run lasts");
  AddRecipeOptions(*endless, options.recipe);
  app.add_option("--url", plan.urls, "Gateways' URLs, parted by spaces")
      ->envname("SHELLCUBE_URLS")
      ->delimiter(' ')
      ->required();
  app.add_option("--class", options.classes, "Classes to run; the mix if absent")->delimiter(',');
  app.add_option("--clients", plan.clients)->check(CLI::PositiveNumber);
  app.add_option("--threads", plan.threads)->check(CLI::PositiveNumber);
  app.add_option("--warm-up", plan.warm_up_s, "Seconds that are logged but not summarised");
  app.add_option("--duration", plan.duration_s, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--patience", plan.patience_s, "Seconds to wait for answers after the end");
  auto* rate = app.add_option("--rate", plan.rate, "Arrivals a second; a closed loop if 0");
  app.add_flag("--once", options.once, "Run each statement once")->excludes(rate)->needs(file);
  app.add_flag("--cache", plan.cache, "Leave the result cache on");
  app.add_flag("--epochs", plan.epochs, "Log the epoch of each answer");
  app.add_option("--window", options.reporting.windows,
                 "Also summarise FROM:TO, in seconds after warm-up")
      ->delimiter(':');
  app.add_option("--interval", options.reporting.interval_s, "Seconds between running reports")
      ->check(CLI::Range(0.01, 1e6));
  app.add_option("--answers", options.reporting.answers_below,
                 "Keep the rows of this many first statements; all of a file's, or 10000");
  app.add_option("--out", options.reporting.out,
                 "A folder for summary.json, intervals.csv, log.csv and answers.jsonl");
  for (const char* name : {"--mix", "--rows", "--nights", "--shape", "--statement-seed"}) {
    endless->get_option(name)->excludes(file);
  }
  endless->get_option("--seed")->description(
      "The table's. With or without a file, it also sets the order of sessions and arrivals");
  CLI11_PARSE(app, argc, argv);
  plan.seed = options.recipe.history.seed;

  const shellcube::Status done = shellcube::drive::Run(options);
  if (!done) std::println(stderr, "shellcube-drive: {}", done.error().Text());
  return done ? 0 : 1;
}
