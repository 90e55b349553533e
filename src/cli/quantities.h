// Quantities as the commands print them.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace shellcube::cli {

inline constexpr std::size_t kNamesShown = 5;

// Such as "1 row" and "1,500 rows".
std::string Counted(std::uint64_t count, std::string_view noun);

// Such as "a, b, c, d, e and 3 more".
std::string FirstNames(std::span<const std::string> names);

// Such as "1.5 GB".
std::string Size(std::uint64_t bytes);

// Such as " (backed up 2027-01-04 02:00 UTC)", or nothing for 0.
std::string WhenTaken(std::int64_t unix_s);

}  // namespace shellcube::cli
