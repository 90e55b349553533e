#pragma once

#include <arpa/inet.h>

#include <string>

namespace shellcube {

// Whether only this machine can reach it. No name is looked up.
inline bool IsLoopback(const std::string& host) {
  in_addr address{};
  return host == "localhost" || host == "::1" ||
         (inet_pton(AF_INET, host.c_str(), &address) == 1 &&
          ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET);
}

}  // namespace shellcube
