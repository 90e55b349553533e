#include "drive/tally.h"

#include <algorithm>
#include <bit>

namespace shellcube::drive {
namespace {

// Keeps eight significant bits, so that an hour has under 3,500 different values.
std::int64_t RoundUp(std::int64_t latency_us) {
  const int dropped = std::max(0, std::bit_width(static_cast<std::uint64_t>(latency_us)) - 8);
  return latency_us | ((std::int64_t{1} << dropped) - 1);
}

double Millis(std::int64_t time_us) { return static_cast<double>(time_us) / 1000; }

}  // namespace

void Period::Add(const Execution& execution) {
  const auto within = [&](std::int64_t time_us) { return from_us_ <= time_us && time_us < to_us_; };
  if (!within(execution.due_us) && !within(execution.done_us)) return;
  first_us_ = std::min(first_us_, execution.due_us);
  last_us_ = std::max(last_us_, execution.done_us);
  const bool failed = !execution.error.empty();
  const std::int64_t latency_us = execution.done_us - execution.due_us;
  for (Tally* tally : {&tallies_["all"], &tallies_[execution.query_class]}) {
    if (within(execution.done_us) && !failed) ++tally->answered;
    if (!within(execution.due_us)) continue;
    ++tally->due;
    ++(failed ? tally->failed : tally->latencies_us[RoundUp(latency_us)]);
    tally->longest_us = std::max(tally->longest_us, latency_us);
  }
}

nlohmann::json Period::Tally::PercentileMs(std::uint64_t per_thousand) const {
  std::uint64_t seen = 0;
  for (const auto& [latency_us, count] : latencies_us) {
    seen += count;
    if (seen * 1000 >= due * per_thousand) return Millis(std::min(latency_us, longest_us));
  }
  return nullptr;
}

nlohmann::json Period::Summary() const {
  const std::int64_t length_us = to_us_ == kNever ? last_us_ - first_us_ : to_us_ - from_us_;
  const double seconds = Millis(std::max<std::int64_t>(length_us, 1)) / 1000;
  nlohmann::json summary;
  for (const auto& [name, tally] : tallies_) {
    nlohmann::json& figures = summary[name];
    figures = {{"count", tally.due},
               {"failed", tally.failed},
               {"per_second", static_cast<double>(tally.answered) / seconds}};
    if (tally.due == 0) continue;
    figures.update({{"p50_ms", tally.PercentileMs(500)},
                    {"p99_ms", tally.PercentileMs(990)},
                    {"p999_ms", tally.PercentileMs(999)},
                    {"max_ms", Millis(tally.longest_us)}});
  }
  return summary;
}

}  // namespace shellcube::drive
