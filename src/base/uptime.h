// Machines' uptimes, as stopwatches. Two readings of one machine say which was first, whatever any
// host's clock says. Readings of different machines are never compared.
#pragma once

#include <cstdint>
#include <map>

namespace shellcube {

// It counts a suspension too.
std::int64_t UptimeMs();

// Names this machine's uptime. It changes at each boot.
using BootId = std::uint64_t;
BootId OwnBoot();

// What another machine's uptime is ahead of this one's by.
struct Lead {
  std::int64_t least_ms = 0;
  std::int64_t most_ms = 0;
};
using Leads = std::map<BootId, Lead>;

}  // namespace shellcube
