#include "controller/slowness.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace shellcube::controller {
namespace {

// Machines differ by two or three times, and a busy one from an idle one by as much again.
constexpr std::uint64_t kTimesMedian = 6;
// A lack of CPU doesn't explain so long a wait for a disk.
constexpr std::uint64_t kStalledUs = 6'000'000;

// The lower of two, so that one slow node of two that answer is still found.
std::uint64_t Median(std::vector<std::uint64_t> figures) {
  if (figures.empty()) return 0;
  const auto middle = figures.begin() + ((std::ssize(figures) - 1) / 2);
  std::ranges::nth_element(figures, middle);
  return *middle;
}

}  // namespace

// It is slow once `least_bad` of the last `window` samples are bad, and until `window` are good.
struct Slowness::Rule {
  std::uint64_t least_us;  // No lower figure is bad.
  int least_bad;
  int window;

  [[nodiscard]] std::uint64_t LimitAmong(std::vector<std::uint64_t> figures) const {
    return std::max(least_us, kTimesMedian * Median(std::move(figures)));
  }
};

void Slowness::Record::Add(const Rule& rule, bool is_bad, std::uint64_t id) {
  if (std::exchange(last_id, id) == id && is_bad) return;
  bad_samples = ((bad_samples << 1U) | (is_bad ? 1 : 0)) & ((std::uint64_t{1} << rule.window) - 1);
  is_slow = std::popcount(bad_samples) >= (is_slow ? 1 : rule.least_bad);
}

void Slowness::Judge(std::span<const Sample> round) {
  // Under a tenth of a core.
  constexpr Rule kCpu{.least_us = 100'000, .least_bad = 3, .window = 4};
  // TCP sends a lost packet again after 200 ms or more. This finds a link that loses a tenth.
  constexpr Rule kLink{.least_us = 180'000, .least_bad = 5, .window = 30};
  // For a synced file of up to 1 MiB.
  constexpr Rule kDisk{.least_us = 500'000, .least_bad = 3, .window = 4};

  std::vector<std::uint64_t> trials;
  std::vector<std::uint64_t> trips;
  std::vector<std::uint64_t> writes;
  for (const Sample& sample : round) {
    trials.push_back(sample.status.cpu_trial_us());
    trips.push_back(sample.round_trip.count());
    for (const pb::DiskStatus& disk : sample.status.disks()) writes.push_back(disk.last_write_us());
  }
  const std::uint64_t trial_limit = kCpu.LimitAmong(std::move(trials));
  const std::uint64_t trip_limit = kLink.LimitAmong(std::move(trips));
  const std::uint64_t write_limit = kDisk.LimitAmong(std::move(writes));

  for (const auto& [slowness, status, round_trip] : round) {
    slowness.trial_limit_us_ = trial_limit;
    slowness.cpu_.Add(kCpu, status.cpu_trial_us() > trial_limit, status.cpu_trial_us());
    // A starved process is late in everything.
    const bool is_starved = slowness.cpu_.bad_samples != 0;
    slowness.link_.Add(kLink, !is_starved && std::cmp_greater(round_trip.count(), trip_limit),
                       ++slowness.heartbeats_);
    for (const pb::DiskStatus& disk : status.disks()) {
      const bool is_excused = is_starved && disk.last_write_us() < kStalledUs;
      const bool is_bad =
          disk.failure().empty() && !is_excused && disk.last_write_us() > write_limit;
      // The figure also grows while a read is stalled, with no new write.
      slowness.disks_[disk.path()].Add(kDisk, is_bad, disk.writes() + disk.last_write_us());
    }
    std::erase_if(slowness.disks_, [&](const auto& known) {
      return !std::ranges::contains(status.disks(), known.first, &pb::DiskStatus::path);
    });
  }
}

std::vector<std::string> Slowness::disks() const {
  std::vector<std::string> paths;
  for (const auto& [path, disk] : disks_) {
    if (disk.is_slow) paths.push_back(path);
  }
  return paths;
}

}  // namespace shellcube::controller
