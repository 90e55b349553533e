// Keeps a node out of exchanges while a hung disk holds its query threads. It still answers probes,
// and requests for shares and pieces are hedged so late that statements would wait for minutes.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "net/rpc.h"

namespace shellcube::node {

// Thread-safety: any thread.
class ExchangeGate {
 public:
  // If the gate is shut, it fails the call, so that another holder is asked.
  [[nodiscard]] bool Admit(const std::shared_ptr<net::Call>& call);

  // Shutting it fails the calls that it has admitted too. Call this now and then, since it also
  // forgets those that have ended.
  void Review(bool is_shut);

 private:
  std::mutex mutex_;
  bool is_shut_ = false;
  std::vector<std::weak_ptr<net::Call>> admitted_;
};

}  // namespace shellcube::node
