#include "postgres/session/traffic.h"

#include <algorithm>
#include <utility>

namespace shellcube::postgres {
namespace {

Traffic counted;

}  // namespace

void Traffic::Add(const Traffic& more) {
  rows += more.rows;
  received_bytes += more.received_bytes;
  sent_bytes += more.sent_bytes;
  most_probed_rows = std::max(most_probed_rows, more.most_probed_rows);
  most_request_bytes = std::max(most_request_bytes, more.most_request_bytes);
}

void CountTraffic(const Traffic& more) { counted.Add(more); }

Traffic TrafficOf(absl::FunctionRef<void()> body) {
  const Traffic around = std::exchange(counted, {});
  body();
  return std::exchange(counted, around);
}

}  // namespace shellcube::postgres
