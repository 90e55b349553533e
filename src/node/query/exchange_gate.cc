#include "node/query/exchange_gate.h"

#include <utility>

namespace shellcube::node {
namespace {

void TurnAway(net::Call& call) {
  call.Fail(
      Fail(code::kIo, "a node's scans wait for a disk that hangs", "Check the disk.").error());
}

}  // namespace

bool ExchangeGate::Admit(const std::shared_ptr<net::Call>& call) {
  std::unique_lock lock(mutex_);
  if (!is_shut_) {
    admitted_.push_back(call);
    return true;
  }
  lock.unlock();
  TurnAway(*call);
  return false;
}

void ExchangeGate::Review(bool is_shut) {
  std::unique_lock lock(mutex_);
  is_shut_ = is_shut;
  std::erase_if(admitted_, [](const auto& call) { return call.expired(); });
  if (!is_shut) return;
  const auto calls = std::exchange(admitted_, {});
  lock.unlock();
  for (const auto& weak : calls) {
    if (const auto call = weak.lock()) TurnAway(*call);
  }
}

}  // namespace shellcube::node
