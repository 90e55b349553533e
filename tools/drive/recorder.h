// Writes what a run observes while it goes on, in bounded memory.
#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/error.h"
#include "drive/client.h"
#include "drive/tally.h"

namespace shellcube::drive {

struct Reporting {
  std::filesystem::path out;                       // A folder that exists, or empty for no files.
  std::vector<std::pair<double, double>> windows;  // In seconds after the warm-up.
  double interval_s = 10;                          // Every such stretch is reported as it ends.
  std::optional<std::uint64_t> answers_below;      // Later statements' rows aren't written.
};

// Prints a table of a Period's summary.
void PrintTable(std::string_view title, const nlohmann::json& classes);

// Has a thread of its own, so that writing a large answer delays no client's clock.
// Thread-safety: any thread may call Add and Settle until Finish is called.
class Recorder {
 public:
  // `end_us` may be kNever. `sources` is the number of threads that call Settle.
  Recorder(Reporting reporting, std::int64_t start_us, std::int64_t end_us, std::size_t sources);

  // Blocks only if the disk has fallen far behind. `rows` is null for a failure.
  void Add(Execution execution, Rows rows);
  // Says that `source` has added all of its statements that fell due before `time_us`.
  void Settle(std::size_t source, std::int64_t time_us);

  // Writes the rest, and gives the summary. Fails if any file could not be written.
  Result<nlohmann::json> Finish(std::int64_t now_us);

 private:
  struct Entry {
    Execution execution;
    Rows rows;
  };

  void Work(const std::stop_token& stop);
  void Write(const Entry& entry);
  void WriteAnswer(const Entry& entry);
  void ReportIntervalsBefore(std::int64_t time_us);
  Period& Interval(std::int64_t number);

  const Reporting reporting_;
  const std::int64_t start_us_;
  const std::int64_t end_us_;
  const std::int64_t interval_us_;

  std::mutex mutex_;  // Guards the next three.
  std::deque<Entry> queue_;
  std::size_t queued_bytes_ = 0;
  std::vector<std::int64_t> settled_us_;
  std::condition_variable room_;

  // The rest is the worker's, until it has ended.
  std::ofstream log_;
  std::ofstream answers_;
  std::ofstream intervals_file_;
  std::vector<std::uint64_t>
      written_;  // Hashes of answers. One that is displaced is written again.
  Period timed_;
  Period whole_run_{0, kNever};
  std::vector<Period> windows_;
  std::map<std::int64_t, Period> intervals_;  // By number, until they are reported.
  std::int64_t reported_ = 0;
  bool has_failed_ = false;
  std::jthread worker_;
};

}  // namespace shellcube::drive
