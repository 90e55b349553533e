#include "drive/outcome.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>
#include <ostream>
#include <print>

namespace shellcube::drive {
namespace {

std::vector<std::string_view> ClassOfStatement(const workload::Workload& workload) {
  std::vector<std::string_view> classes(workload.statements.size());
  for (const workload::Session& session : workload.sessions) {
    for (const std::size_t statement : session.statements) classes[statement] = session.query_class;
  }
  return classes;
}

struct Tally {
  std::vector<std::int64_t> latencies_us;
  std::size_t answered = 0;
  std::size_t failed = 0;
};

nlohmann::json Describe(Tally& tally, double seconds) {
  std::ranges::sort(tally.latencies_us);
  nlohmann::json figures = {{"count", tally.latencies_us.size()},
                            {"failed", tally.failed},
                            {"per_second", static_cast<double>(tally.answered) / seconds}};
  if (tally.latencies_us.empty()) return figures;
  for (const auto& [name, quantile] :
       {std::pair{"p50_ms", 0.5}, {"p99_ms", 0.99}, {"p999_ms", 0.999}, {"max_ms", 1}}) {
    const auto rank = static_cast<std::size_t>(
        std::ceil(quantile * static_cast<double>(tally.latencies_us.size())));
    figures[name] = static_cast<double>(tally.latencies_us[rank - 1]) / 1000;
  }
  return figures;
}

}  // namespace

nlohmann::json Summarise(const workload::Workload& workload, std::span<const Execution> executions,
                         std::int64_t from_us, std::int64_t to_us) {
  const std::vector<std::string_view> classes = ClassOfStatement(workload);
  std::map<std::string_view, Tally> tallies = {{"all", {}}};
  const auto within = [&](std::int64_t time_us) { return from_us <= time_us && time_us < to_us; };
  for (const Execution& execution : executions) {
    for (Tally* tally : {&tallies["all"], &tallies[classes[execution.statement]]}) {
      const bool failed = !execution.error.empty();
      if (within(execution.done_us) && !failed) ++tally->answered;
      if (!within(execution.due_us)) continue;
      if (failed) ++tally->failed;
      tally->latencies_us.push_back(execution.done_us - execution.due_us);
    }
  }
  nlohmann::json summary;
  for (auto& [name, tally] : tallies) {
    summary[name] = Describe(tally, static_cast<double>(to_us - from_us) / 1e6);
  }
  return summary;
}

void WriteLog(std::ostream& out, const workload::Workload& workload, const Outcome& outcome) {
  const std::vector<std::string_view> classes = ClassOfStatement(workload);
  std::println(out, "class,statement,client,due_us,sent_us,done_us,epoch,digest,error");
  for (const Execution& run : outcome.executions) {
    std::println(out, "{},{},{},{},{},{},{},{:016x},\"{}\"", classes[run.statement], run.statement,
                 run.client, run.due_us, run.sent_us, run.done_us,
                 run.epoch < 0 ? "" : std::to_string(run.epoch), run.digest,
                 absl::StrReplaceAll(run.error, {{"\"", "\"\""}, {"\n", " "}}));
  }
}

void WriteAnswers(std::ostream& out, const Outcome& outcome) {
  for (const auto& [key, answer] : outcome.answers) {
    nlohmann::json rows = nlohmann::json::array();
    for (const auto& row : answer.rows) {
      nlohmann::json& cells = rows.emplace_back(nlohmann::json::array());
      for (const auto& cell : row) cells.push_back(cell ? nlohmann::json(*cell) : nullptr);
    }
    out << nlohmann::json{{"statement", key.first},
                          {"digest", std::format("{:016x}", key.second)},
                          {"types", answer.types},
                          {"rows", std::move(rows)}}
        << '\n';
  }
}

}  // namespace shellcube::drive
