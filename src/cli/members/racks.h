// Which racks the cluster can't do without. No I/O.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/runtime/config.h"
#include "proto/control.pb.h"

namespace shellcube::cli {

struct VitalRack {
  std::string name;
  std::string stops;             // "queries", or else "loads", or else "repairs".
  std::vector<std::string> has;  // Why, such as "every gateway".

  [[nodiscard]] std::string Text() const;
};

// Those whose loss would stop something, beside the members that are down already. None, unless
// there are two racks or more. `health` may be empty, and then only the folder's members count.
std::vector<VitalRack> VitalRacks(const cluster::Config& config, const pb::Health& health,
                                  const std::function<bool(const cluster::Member&)>& is_up);

}  // namespace shellcube::cli
