// shellcube-drive: runs a workload against gateways, and prints throughput and latency.
#include <CLI/CLI.hpp>
#include <format>
#include <fstream>
#include <print>

#include "base/file.h"
#include "drive/driver.h"

namespace shellcube::drive {
namespace {

struct Options {
  Plan plan;
  std::filesystem::path workload;
  std::filesystem::path out;
  std::vector<std::pair<double, double>> windows;
};

Result<workload::Workload> ReadWorkload(const std::filesystem::path& path) {
  const auto json = nlohmann::json::parse(SC_TRY(ReadFile(path)), nullptr, false);
  if (!json.is_object() || json.value("format", 0) != workload::kFormat) {
    return Fail(code::kBadData, std::format("{} is not a workload of this version", path.string()),
                "Write it again with shellcube-workload.");
  }
  return json.get<workload::Workload>();
}

void PrintTable(std::string_view title, const nlohmann::json& classes) {
  std::println("{:<16}{:>9}{:>7}{:>10}{:>9}{:>9}{:>9}{:>9}", title, "count", "failed", "a second",
               "p50 ms", "p99", "p99.9", "max");
  for (const auto& [name, row] : classes.items()) {
    std::println("{:<16}{:>9}{:>7}{:>10.1f}{:>9.2f}{:>9.2f}{:>9.2f}{:>9.2f}", name,
                 row.value("count", 0), row.value("failed", 0), row.value("per_second", 0.0),
                 row.value("p50_ms", 0.0), row.value("p99_ms", 0.0), row.value("p999_ms", 0.0),
                 row.value("max_ms", 0.0));
  }
}

Status Save(const std::filesystem::path& path, const std::function<void(std::ostream&)>& write) {
  std::ofstream file(path);
  write(file);
  if (!file.flush()) return FailFromErrno("write", path);
  return {};
}

Status Run(const Options& options) {
  const workload::Workload workload = SC_TRY(ReadWorkload(options.workload));
  if (!options.out.empty()) SC_TRY(MakeFolder(options.out));
  const Outcome outcome = SC_TRY(Drive(workload, options.plan));

  nlohmann::json summary = {
      {"start_us", outcome.start_us},
      {"end_us", outcome.end_us},
      {"classes", Summarise(workload, outcome.executions, outcome.start_us, outcome.end_us)}};
  if (!outcome.executions.empty()) {
    const std::int64_t last_us =
        std::ranges::max(outcome.executions, {}, &Execution::done_us).done_us;
    summary["whole_run"] =
        Summarise(workload, outcome.executions, outcome.executions[0].due_us, last_us + 1);
  }
  PrintTable("class", summary["classes"]);
  for (const auto& [from_s, to_s] : options.windows) {
    const std::string name = std::format("{}-{} s", from_s, to_s);
    summary["windows"][name] =
        Summarise(workload, outcome.executions, outcome.start_us + std::llround(from_s * 1e6),
                  outcome.start_us + std::llround(to_s * 1e6));
    PrintTable(name, summary["windows"][name]);
  }
  if (!options.out.empty()) {
    SC_TRY(Save(options.out / "summary.json", [&](auto& out) { out << summary.dump(1); }));
    SC_TRY(Save(options.out / "log.csv", [&](auto& out) { WriteLog(out, workload, outcome); }));
    SC_TRY(Save(options.out / "answers.jsonl", [&](auto& out) { WriteAnswers(out, outcome); }));
  }
  const auto failed = std::ranges::find_if(outcome.executions,
                                           [](const Execution& run) { return !run.error.empty(); });
  if (failed != outcome.executions.end()) {
    std::println(stderr, "first failure, in statement {}: {}", failed->statement, failed->error);
  }
  return {};
}

}  // namespace
}  // namespace shellcube::drive

int main(int argc, char** argv) {
  shellcube::drive::Options options;
  shellcube::drive::Plan& plan = options.plan;
  CLI::App app("Runs a workload through the PostgreSQL protocol.");
  app.option_defaults()->always_capture_default();
  app.add_option("--workload", options.workload, "A file from shellcube-workload")->required();
  app.add_option("--url", plan.urls, "Gateways' URLs, parted by spaces")
      ->envname("SHELLCUBE_URLS")
      ->delimiter(' ')
      ->required();
  app.add_option("--class", plan.classes, "Classes to run; the mixed workload if absent")
      ->delimiter(',');
  app.add_option("--clients", plan.clients)->check(CLI::PositiveNumber);
  app.add_option("--threads", plan.threads)->check(CLI::PositiveNumber);
  app.add_option("--warm-up", plan.warm_up_s, "Seconds that are logged but not summarised");
  app.add_option("--duration", plan.duration_s, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--patience", plan.patience_s, "Seconds to wait for answers after the end");
  auto* rate = app.add_option("--rate", plan.rate, "Arrivals a second; a closed loop if 0");
  app.add_flag("--once", plan.once, "Run each statement once")->excludes(rate);
  app.add_flag("--cache", plan.cache, "Leave the result cache on");
  app.add_flag("--epochs", plan.epochs, "Log the epoch of each answer");
  app.add_option("--seed", plan.seed, "For the order of sessions and the times of arrivals");
  app.add_option("--window", options.windows, "Also summarise FROM:TO, in seconds after warm-up")
      ->delimiter(':');
  app.add_option("--out", options.out, "A folder for summary.json, log.csv and answers.jsonl");
  CLI11_PARSE(app, argc, argv);

  const shellcube::Status done = shellcube::drive::Run(options);
  if (!done) std::println(stderr, "shellcube-drive: {}", done.error().Text());
  return done ? 0 : 1;
}
