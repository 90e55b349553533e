#include "gateway/backend_server.h"

#include <pthread.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include "gateway/backend_session.h"

namespace shellcube::gateway {

Result<std::unique_ptr<BackendServer>> BackendServer::Start(Coordinator& coordinator,
                                                            const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  SC_CHECK(path.copy(address.sun_path, sizeof address.sun_path - 1) == path.size());
  Descriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  unlink(path.c_str());
  if (bind(listener.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      chmod(path.c_str(), 0666) != 0 || listen(listener.get(), SOMAXCONN) != 0) {
    return FailFromErrno("listen on", path);
  }
  return std::make_unique<BackendServer>(coordinator, std::move(listener));
}

BackendServer::BackendServer(Coordinator& coordinator, Descriptor listener)
    : coordinator_(coordinator),
      listener_(std::move(listener)),
      acceptor_([this](const std::stop_token& stop) { Accept(stop); }) {}

BackendServer::~BackendServer() {
  acceptor_.request_stop();
  shutdown(listener_.get(), SHUT_RDWR);
  acceptor_.join();
  for (const Backend& backend : backends_) shutdown(backend.socket.get(), SHUT_RDWR);
}

void BackendServer::Accept(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    Descriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    backends_.remove_if([](const Backend& backend) { return backend.ended.load(); });
    if (socket.get() < 0) {  // Out of descriptors, unless it is stopping.
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      continue;
    }
    Backend& backend = backends_.emplace_back(std::move(socket));
    backend.thread = std::jthread([this, &backend] {
      pthread_setname_np(pthread_self(), "backend");
      net::SendFromThisThread();
      BackendSession(coordinator_, backend.socket.get()).Serve();
      shutdown(backend.socket.get(), SHUT_RDWR);
      backend.ended = true;
    });
  }
}

}  // namespace shellcube::gateway
