// Throughput and latency over a period, in memory that doesn't grow with the number of statements.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace shellcube::drive {

inline constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::max();

// Times are microseconds since the Unix epoch, advanced by a steady clock.
struct Execution {
  std::string_view query_class;
  std::uint64_t statement = 0;
  std::uint32_t client = 0;
  std::int64_t due_us = 0;  // Latency is timed from here.
  std::int64_t sent_us = 0;
  std::int64_t done_us = 0;
  std::int64_t epoch = -1;
  std::uint64_t digest = 0;  // Of the rows; their order counts only if the statement is ordered.
  std::string error;         // The SQLSTATE and message. Empty on success.
};

// Counts the answers that arrive in a period, and the failures and latencies of the statements
// that fall due in it. Thread-safety: one owner at a time.
class Period {
 public:
  // With `to_us` of kNever, it runs from the first statement added to the last answer.
  Period(std::int64_t from_us, std::int64_t to_us) : from_us_(from_us), to_us_(to_us) {}

  [[nodiscard]] std::int64_t to_us() const { return to_us_; }

  // Ignores what lies outside the period.
  void Add(const Execution& execution);

  // The figures of "all" and of each class. A percentile is rounded up, by less than 1%. A failure
  // is a miss: it ranks above every answer, and a percentile that falls on one is null.
  [[nodiscard]] nlohmann::json Summary() const;

 private:
  struct Tally {
    std::map<std::int64_t, std::uint64_t> latencies_us;  // How many answers took each time.
    std::int64_t longest_us = 0;
    std::uint64_t due = 0;
    std::uint64_t failed = 0;
    std::uint64_t answered = 0;

    [[nodiscard]] nlohmann::json PercentileMs(std::uint64_t per_thousand) const;
  };

  std::int64_t from_us_;
  std::int64_t to_us_;
  std::int64_t first_us_ = kNever;
  std::int64_t last_us_ = 0;
  std::map<std::string_view, Tally> tallies_ = {{"all", {}}};
};

}  // namespace shellcube::drive
