#include "base/uptime.h"

#include <absl/time/time.h>

#include <ctime>
#include <string>

#include "base/bytes.h"
#include "base/file.h"
#include "base/random_id.h"

namespace shellcube {

std::int64_t UptimeMs() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return absl::ToInt64Milliseconds(absl::DurationFromTimespec(time));
}

BootId OwnBoot() {
  static const BootId kBoot = [] {
    const Result<std::string> boot = ReadFile("/proc/sys/kernel/random/boot_id");
    if (!boot) return RandomId();
    // Virtual machines that resume one snapshot share its boot, and a namespace can shift uptime.
    return Checksum(*boot + ReadFile("/proc/sys/kernel/hostname").value_or("") +
                    ReadFile("/proc/self/timens_offsets").value_or(""));
  }();
  return kBoot;
}

}  // namespace shellcube
