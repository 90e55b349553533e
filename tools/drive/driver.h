// Runs a workload through the PostgreSQL protocol, from many clients at once.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/error.h"
#include "drive/recorder.h"
#include "drive/sessions.h"

namespace shellcube::drive {

struct Plan {
  std::vector<std::string> urls;  // Clients are dealt out among these gateways.
  std::size_t clients = 250;
  std::size_t threads = 4;
  double warm_up_s = 1;
  double duration_s = 10;
  // Statements a second that fall due at random times, whether or not a client is free. With 0,
  // each client sends its next statement as soon as it has an answer.
  double rate = 0;
  double patience_s = 60;  // After the end, statements still unanswered for this long have failed.
  bool cache = false;
  bool epochs = false;  // Asks for shellcube.epoch() beside each answer.
  std::uint64_t seed = 1;
};

// Gives the run's summary. Finite sessions are run to their end, however long that takes. Fails
// only if the clients can't connect at the start, or a file can't be written. A client that loses
// its connection later records the failure and moves to the next gateway.
Result<nlohmann::json> Drive(Sessions sessions, const Plan& plan, const Reporting& reporting);

}  // namespace shellcube::drive
