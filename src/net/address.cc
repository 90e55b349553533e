#include "net/address.h"

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>

namespace shellcube::net {

// Only this machine's own addresses can be bound.
bool IsOwnAddress(const std::string& address) {
  using asio::ip::udp;
  asio::io_context io;
  std::error_code error;
  for (const auto& entry : udp::resolver(io).resolve(SplitAddress(address).first, "0", error)) {
    udp::socket socket(io);
    if (!socket.open(entry.endpoint().protocol(), error) && !socket.bind(entry.endpoint(), error))
      return true;
  }
  return false;
}

}  // namespace shellcube::net
