#include "load/timestamps.h"

#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include "cluster/runtime/process.h"

namespace shellcube::load {

absl::Time TimeOf(std::string_view cell, const CellType& type) {
  const auto ticks = NumberIn<std::int64_t>(cell);
  if (type.scale == 3) return absl::FromUnixMillis(ticks);
  if (type.scale == 6) return absl::FromUnixMicros(ticks);
  if (cell.size() == sizeof ticks) return absl::FromUnixNanos(ticks);
  constexpr std::int64_t kJulianDayOf1970 = 2'440'588;
  const std::int64_t day = NumberIn<std::int32_t>(cell.substr(sizeof ticks)) - kJulianDayOf1970;
  return absl::FromUnixNanos(ticks) + absl::Hours(24 * day);
}

std::string RenderTimestamp(std::string_view cell, const CellType& type) {
  return absl::FormatTime(type.zone ? "%E4Y-%m-%d %H:%M:%E*S%Ez" : "%E4Y-%m-%d %H:%M:%E*S",
                          TimeOf(cell, type), type.zone.value_or(absl::UTCTimeZone()));
}

std::optional<absl::Time> ParseTimestamp(std::string_view text, const CellType& type) {
  for (const std::string_view format : {"%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d %H:%M:%E*S%Ez", "%Y-%m-%d",
                                        "%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d%ET%H:%M:%E*S%Ez"}) {
    absl::Time time;
    if (absl::ParseTime(format, text, type.zone.value_or(absl::UTCTimeZone()), &time, nullptr)) {
      return time;
    }
  }
  return std::nullopt;
}

std::optional<absl::TimeZone> FindZone(std::string_view name) {
  if (absl::EqualsIgnoreCase(name, "UTC")) return absl::UTCTimeZone();
  if (absl::Time start; absl::ParseTime("%Ez", absl::StripPrefix(name, "UTC"), &start, nullptr)) {
    return absl::FixedTimeZone(-static_cast<int>(absl::ToUnixSeconds(start)));
  }
  // The name comes from a file, and must not lead out of the folder.
  if (name.contains('.')) return std::nullopt;
  absl::TimeZone zone;
  const std::string folder = cluster::RuntimeFile("share/zoneinfo");
  if (!absl::LoadTimeZone(folder + "/" + std::string(name), &zone)) return std::nullopt;
  return zone;
}

}  // namespace shellcube::load
