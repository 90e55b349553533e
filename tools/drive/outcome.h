// What a run observed, and its reports.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "workload/workload.h"

namespace shellcube::drive {

// Times are microseconds since the Unix epoch, advanced by a steady clock.
struct Execution {
  std::uint32_t statement = 0;
  std::uint32_t client = 0;
  std::int64_t due_us = 0;  // Latency is timed from here.
  std::int64_t sent_us = 0;
  std::int64_t done_us = 0;
  std::int64_t epoch = -1;
  std::uint64_t digest = 0;  // Of the rows; their order counts only if the statement is ordered.
  std::string error;         // The SQLSTATE and message. Empty on success.
};

struct Answer {
  std::vector<std::uint32_t> types;  // PostgreSQL's OIDs.
  std::vector<std::vector<std::optional<std::string>>> rows;
};

struct Outcome {
  std::int64_t start_us = 0;  // The end of the warm-up.
  std::int64_t end_us = 0;
  std::vector<Execution> executions;
  // Each different answer that a statement gave, by statement and digest.
  std::map<std::pair<std::uint32_t, std::uint64_t>, Answer> answers;
};

// For "all" and each class: answers a second between the two times, and the failures and latencies
// of the statements that fell due between them.
nlohmann::json Summarise(const workload::Workload& workload, std::span<const Execution> executions,
                         std::int64_t from_us, std::int64_t to_us);

// CSV with a header, one line for each execution.
void WriteLog(std::ostream& out, const workload::Workload& workload, const Outcome& outcome);

// One JSON object a line.
void WriteAnswers(std::ostream& out, const Outcome& outcome);

}  // namespace shellcube::drive
