// Enters what PostgreSQL's backends have drawn in the gateway's own account, so that together they
// keep within memory_mib.
#pragma once

#include <memory>
#include <thread>

#include "base/bytes.h"
#include "base/error.h"
#include "gateway/backend_ledger.h"

namespace shellcube::gateway {

class BackendMemory {
 public:
  // Makes the ledger anew in the working folder. Requires: PostgreSQL hasn't started.
  static Result<std::unique_ptr<BackendMemory>> Start();

  BackendMemory(BackendLedger& ledger, Bytes mapping);
  BackendMemory(const BackendMemory&) = delete;
  BackendMemory& operator=(const BackendMemory&) = delete;
  ~BackendMemory();

 private:
  void Follow(const std::stop_token& stop);

  BackendLedger& ledger_;
  const Bytes mapping_;
  std::jthread thread_;
};

}  // namespace shellcube::gateway
