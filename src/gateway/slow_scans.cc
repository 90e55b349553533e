#include "gateway/slow_scans.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <format>

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;

constexpr double kLeastSlowUs = 500'000;
constexpr double kTimesTheUsual = 1.5;  // A perfect queue has its p99 at 1.4 times the mean.
constexpr auto kBetweenLines = 500ms;

std::string Describe(const pb::State& state, const pb::Stay& stay) {
  const auto node = std::ranges::find(state.nodes(), stay.node(), &pb::Node::id);
  return std::format(
      "{} was asked after {} ms and sent {} kB {} ms later. It had the request for {} ms, with {} "
      "ms of CPU, {} ms of scans, and {} ms of merging {} kB",
      node == state.nodes().end() ? "a removed node" : node->name(), stay.sent_after_us() / 1000,
      stay.reply_bytes() / 1000, stay.waited_us() / 1000, stay.us() / 1000, stay.cpu_us() / 1000,
      stay.scanning_us() / 1000, stay.merging_us() / 1000, stay.merged_bytes() / 1000);
}

}  // namespace

// Threads that race lose a sample or add a line, which does no harm.
void SlowScans::Note(const pb::State& state, const cluster::Gathered& gathered) {
  if (gathered.last_stays.empty()) return;
  const pb::Stay& last = gathered.last_stays.front();
  const auto took_us = static_cast<double>(last.sent_after_us() + last.waited_us());
  const double usual_us = usual_us_;
  usual_us_ = std::lerp(usual_us, took_us, 1.0 / 64);
  const cluster::Time now = std::chrono::steady_clock::now();
  if (took_us < std::max(kLeastSlowUs, kTimesTheUsual * usual_us) || now < next_line_.load())
    return;
  next_line_ = now + kBetweenLines;
  std::string path;
  for (const pb::Stay& stay : gathered.last_stays) path += ". Last, " + Describe(state, stay);
  spdlog::info("a slow scan took {:.0f} ms, where {:.0f} is usual, for {} ms of scanning{}",
               took_us / 1000, usual_us / 1000, gathered.work.scan_us() / 1000, path);
}

}  // namespace shellcube::gateway
