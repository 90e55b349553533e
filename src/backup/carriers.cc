#include "backup/carriers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/objects/passes.h"

namespace shellcube::backup {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kLanesForEachNode = 4;  // As many as it serves at once.
constexpr std::size_t kMostLanes = 1024;      // Each is a thread, which only waits.

}  // namespace

std::size_t Carriers::Lanes() const {
  return std::clamp(kLanesForEachNode * peers_.nodes().size(), kFilesAtOnce, kMostLanes);
}

std::vector<std::uint32_t> Carriers::InTurn(
    const google::protobuf::RepeatedField<std::uint32_t>& nodes, const pb::File& file) {
  std::vector<std::uint32_t> order(nodes.begin(), nodes.end());
  if (!order.empty())
    std::ranges::rotate(order, order.begin() + std::ptrdiff_t(file.hash_low() % order.size()));
  return order;
}

// Long, since a busy node rests. One that stops is found out in seconds.
std::chrono::milliseconds Carriers::TimeoutFor(const pb::File& file) {
  return 120s + 2s * (file.bytes() >> 20);
}

bool Carriers::HasFailed(std::uint32_t node) const {
  const std::scoped_lock lock(mutex_);
  return failed_.contains(node);
}

bool Carriers::NoteFailure(std::uint32_t node, const Error& error) {
  const bool is_silent = error.Is(code::kUnavailable);
  const std::scoped_lock lock(mutex_);
  if (!is_silent) detour_ = error;
  if (!is_silent && !error.Is(code::kStoreIsSilent)) return false;
  failed_.insert(node);
  return true;
}

Status Carriers::Here(const std::function<Status()>& work) {
  room_.acquire();
  std::unique_lock lock(mutex_);
  Status outcome = outcome_;
  lock.unlock();
  if (outcome) outcome = work();
  lock.lock();
  if (outcome_) outcome_ = outcome;
  room_.release();
  return outcome;
}

void Carriers::WarnOfDetours() const {
  const std::scoped_lock lock(mutex_);
  if (detour_) spdlog::warn("files went a slower way, since {}", detour_->cause);
}

}  // namespace shellcube::backup
