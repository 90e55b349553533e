// The foreign server's version, by which a gateway tells its backends how far it has come. It is
// the serial of the rights, and then words with a space before each.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace shellcube::gateway {

inline constexpr std::string_view kUnconfirmed = " unconfirmed";
// Fact tables are yet to get the columns that they have as of that serial.
inline constexpr std::string_view kAltering = " altering";

// Starts the word of a large shared table that is yet to be filled, or of a view that is yet to be
// replaced. The serial that it is of follows, or else kFillFailed.
inline std::string LagOf(std::string_view group, std::string_view table) {
  return " " + std::to_string(Checksum(std::string(group) + '"' + std::string(table))) + ":";
}
inline constexpr std::string_view kFillFailed = "failed";

}  // namespace shellcube::gateway
