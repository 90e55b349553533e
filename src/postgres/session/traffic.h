// Counts what passes between this backend and the cluster, for EXPLAIN ANALYZE and for the notice
// that a statement nears a limit.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

namespace shellcube::postgres {

struct Traffic {
  void Add(const Traffic& more);

  std::uint64_t rows = 0;  // Of every answer, whether or not it was used.
  std::uint64_t received_bytes = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t most_probed_rows = 0;
  std::uint64_t most_request_bytes = 0;
};

void CountTraffic(const Traffic& more);
// What was counted during `body`, apart from within any inner call of this.
Traffic TrafficOf(absl::FunctionRef<void()> body);

}  // namespace shellcube::postgres
