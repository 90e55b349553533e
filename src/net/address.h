#pragma once

#include <string>
#include <utility>

namespace shellcube::net {

// Splits host:port, where an IPv6 host is in brackets.
inline std::pair<std::string, std::string> SplitAddress(const std::string& address) {
  const std::size_t colon = address.rfind(':');
  if (colon == std::string::npos) return {address, ""};
  const std::size_t bracket = address.starts_with('[') ? 1 : 0;
  return {address.substr(bracket, colon - (2 * bracket)), address.substr(colon + 1)};
}

// Whether the host of host:port is this machine. It may wait for a name to be resolved.
bool IsOwnAddress(const std::string& address);

}  // namespace shellcube::net
