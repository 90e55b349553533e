// Quantities as the commands print them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace shellcube::cli {

// Such as "1 row" and "1,500 rows".
std::string Counted(std::uint64_t count, std::string_view noun);

// Such as "1.5 GB".
std::string Size(std::uint64_t bytes);

}  // namespace shellcube::cli
