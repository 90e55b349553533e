#include "cluster/transfer/phase_log.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <ranges>
#include <utility>

namespace shellcube::cluster {
namespace {

// A shorter step times the disks' syncs and the first contacts, more than the machines.
constexpr std::chrono::seconds kLeastLogged{3};
constexpr std::ptrdiff_t kNamed = 8;

}  // namespace

std::string DescribePhase(std::vector<PhaseEnd> ends) {
  std::ranges::sort(ends, {}, &PhaseEnd::work);
  const std::size_t usual_work = ends[ends.size() / 2].work;
  std::ranges::sort(ends, {}, &PhaseEnd::after);
  const auto until = [&](std::size_t tenths) {
    return ends[(((tenths * ends.size()) + 9) / 10) - 1].after.count();
  };
  std::vector<std::string> last;
  for (const PhaseEnd& end : ends | std::views::reverse | std::views::take(kNamed))
    last.push_back(std::format("{}:{:.1f}:{}", end.name, end.after.count(), end.work));
  return std::format(
      "machines={} open={} half_s={:.1f} most_s={:.1f} all_s={:.1f} usual_work={} last={}",
      ends.size(), std::ranges::count_if(ends, &PhaseEnd::is_open), until(5), until(9), until(10),
      usual_work, absl::StrJoin(last, ","));
}

void LogPhase(std::string_view step, std::vector<PhaseEnd> ends) {
  if (std::ranges::all_of(ends, [](const PhaseEnd& end) { return end.after < kLeastLogged; }))
    return;
  // A command's log has no times of its own.
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  spdlog::info("phase: step={} at={:.1f} {}", step, now.count(), DescribePhase(std::move(ends)));
}

}  // namespace shellcube::cluster
