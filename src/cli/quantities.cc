#include "cli/quantities.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <format>

namespace shellcube::cli {

std::string Counted(std::uint64_t count, std::string_view noun) {
  std::string digits = std::to_string(count);
  for (auto at = std::ssize(digits) - 3; at > 0; at -= 3) digits.insert(at, ",");
  return std::format("{} {}{}", digits, noun, count == 1 ? "" : "s");
}

std::string FirstNames(std::span<const std::string> names) {
  const std::size_t shown = std::min(names.size(), kNamesShown);
  const std::string list = absl::StrJoin(names.first(shown), ", ");
  return shown < names.size() ? std::format("{} and {} more", list, names.size() - shown) : list;
}

std::string Size(std::uint64_t bytes) {
  constexpr std::array kUnits = {"B", "kB", "MB", "GB", "TB", "PB"};
  auto amount = static_cast<double>(bytes);
  std::size_t unit = 0;
  for (; amount >= 1000 && unit + 1 < kUnits.size(); ++unit) amount /= 1000;
  return std::format("{:.{}f} {}", amount, unit == 0 ? 0 : 1, kUnits[unit]);
}

std::string WhenTaken(std::int64_t unix_s) {
  const std::chrono::sys_seconds taken{std::chrono::seconds(unix_s)};
  return unix_s == 0 ? "" : std::format(" (backed up {:%F %R} UTC)", taken);
}

}  // namespace shellcube::cli
