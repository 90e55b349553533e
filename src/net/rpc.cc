#include "net/rpc.h"

#include <fcntl.h>
#include <pthread.h>

#include <format>
#include <thread>

#include "net/connection.h"
#include "proto/net.pb.h"

namespace shellcube::net {
namespace {

using asio::ip::tcp;

Error Stopping() { return Fail(code::kUnavailable, "this process is stopping").error(); }

}  // namespace

Call::Call(std::shared_ptr<Connection> connection, std::uint64_t id, Bytes attachment)
    : connection_(std::move(connection)), id_(id), attachment_(std::move(attachment)) {}

Call::~Call() {
  if (!answered_) Fail(shellcube::Fail(code::kUnavailable, "the peer dropped the request").error());
}

void Call::OnCancel(std::function<void()> task) {
  {
    const std::scoped_lock lock(mutex_);
    if (answered_) return;
    if (!cancelled_) return on_cancel_.swap(task);
  }
  task();
}

void Call::Cancel() {
  std::function<void()> task;
  {
    const std::scoped_lock lock(mutex_);
    cancelled_ = true;
    task.swap(on_cancel_);
  }
  if (task) task();
}

void Call::Respond(const google::protobuf::Message& message, Bytes attachment) {
  std::string bytes = message.SerializeAsString();
  if (const Status fits = CheckSize(bytes.size(), attachment.view.size()); !fits) {
    return Fail(fits.error());
  }
  Finish(false, std::move(bytes), std::move(attachment));
}

void Call::Fail(const Error& error) {
  pb::Failure failure;
  failure.set_sqlstate(error.sqlstate);
  failure.set_cause(error.cause);
  failure.set_remedy(error.remedy);
  Finish(true, failure.SerializeAsString(), {});
}

void Call::Finish(bool failed, std::string message, Bytes attachment) {
  std::function<void()> unneeded;
  {
    const std::scoped_lock lock(mutex_);
    if (answered_.exchange(true)) return;
    unneeded.swap(on_cancel_);
  }
  Outgoing reply{.kind = failed ? Kind::kFailure : Kind::kReply,
                 .id = id_,
                 .message = std::move(message),
                 .attachment = std::move(attachment)};
  connection_->loop().Post([connection = connection_, reply = std::move(reply)]() mutable {
    connection->Answer(std::move(reply));
  });
}

struct Network::Impl {
  explicit Impl(const Credentials& credentials) : tls(credentials) {}

  void Accept();
  Result<std::shared_ptr<Connection>> Dial(const std::shared_ptr<Loop>& loop, const Peer& peer);

  TlsContext tls;
  Methods methods;
  std::vector<std::shared_ptr<Loop>> loops;
  std::vector<std::jthread> threads;
  std::optional<tcp::acceptor> acceptor;  // On the first loop.
  std::uint16_t port = 0;
  std::size_t accepted = 0;
  std::atomic<std::uint64_t> next_id = 1;
};

void Network::Impl::Accept() {
  const auto& loop = loops[accepted++ % loops.size()];
  acceptor->async_accept(loop->io, [this, loop](std::error_code error, tcp::socket socket) {
    if (!acceptor->is_open()) return;
    if (error) {  // Out of descriptors, most likely.
      auto pause = std::make_shared<asio::steady_timer>(acceptor->get_executor(),
                                                        std::chrono::milliseconds(50));
      return pause->async_wait([this, pause](std::error_code) { Accept(); });
    }
    fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    loop->Post([this, loop, socket = std::move(socket)]() mutable {
      std::make_shared<Connection>(loop, std::move(socket), **tls.Current(), std::nullopt)
          ->Serve(methods);
    });
    Accept();
  });
}

Result<std::shared_ptr<Connection>> Network::Impl::Dial(const std::shared_ptr<Loop>& loop,
                                                        const Peer& peer) {
  std::pair key(peer.address, peer.role);
  if (const auto open = loop->clients.find(key); open != loop->clients.end()) return open->second;
  auto connection =
      std::make_shared<Connection>(loop, tcp::socket(loop->io), *SC_TRY(tls.Current()), peer);
  loop->clients.emplace(std::move(key), connection);
  connection->Connect();
  return connection;
}

Network::Network(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}

Network::~Network() { Stop(); }

Result<std::unique_ptr<Network>> Network::Create(const Credentials& credentials, int threads) {
  auto impl = std::make_unique<Impl>(credentials);
  SC_TRY(impl->tls.Current());
  for (int i = 0; i < std::max(threads, 1); ++i) {
    impl->threads.emplace_back([loop = impl->loops.emplace_back(std::make_shared<Loop>())] {
      pthread_setname_np(pthread_self(), "network");
      loop->io.run();
    });
  }
  return std::unique_ptr<Network>(new Network(std::move(impl)));
}

void Network::Stop() {
  for (const auto& loop : impl_->loops) {
    const std::scoped_lock lock(loop->mutex);
    if (std::exchange(loop->stopped, true)) continue;
    asio::post(loop->io, [this, loop] {
      if (loop == impl_->loops.front() && impl_->acceptor) impl_->acceptor->close();
      for (const auto& connection : std::exchange(loop->connections, {})) {
        connection->Close(Stopping());
      }
      loop->timers.clear();
      loop->work.reset();
    });
  }
  impl_->threads.clear();
}

void Network::HandleRaw(std::string_view method, std::vector<Role> allowed, RawHandler handler) {
  SC_CHECK(!impl_->acceptor);
  SC_CHECK(impl_->methods.emplace(method, Method{std::move(allowed), std::move(handler)}).second);
}

Status Network::Listen(const std::string& address) {
  Loop& loop = *impl_->loops.front();
  const auto [host, port] = SplitAddress(address);
  try {
    const auto endpoints = tcp::resolver(loop.io).resolve(host, port, tcp::resolver::passive);
    impl_->acceptor.emplace(loop.io, endpoints.begin()->endpoint());
    impl_->port = impl_->acceptor->local_endpoint().port();
  } catch (const std::system_error& error) {
    return Fail(code::kIo, std::format("can't listen on {}: {}", address, error.code().message()),
                "Check that the address is this machine's and that no other process has it.");
  }
  fcntl(impl_->acceptor->native_handle(), F_SETFD, FD_CLOEXEC);
  loop.Post([this] { impl_->Accept(); });
  return {};
}

std::uint16_t Network::port() const { return impl_->port; }

const Credentials& Network::credentials() const { return impl_->tls.credentials(); }

std::function<void()> Network::SendRaw(const Peer& peer, const google::protobuf::Message& request,
                                       Bytes attachment, std::chrono::milliseconds timeout,
                                       RawCallback done) {
  const std::uint64_t id = impl_->next_id++;
  const auto& loop = impl_->loops[absl::HashOf(peer.address) % impl_->loops.size()];
  Outgoing message{.id = id,
                   .method = request.GetDescriptor()->name(),
                   .message = request.SerializeAsString(),
                   .attachment = std::move(attachment)};
  auto start = [this, loop, peer, message = std::move(message), deadline = Clock::now() + timeout,
                done = std::move(done)](bool stopped = false) mutable {
    if (stopped) return done(std::unexpected(Stopping()));
    const auto connection =
        CheckSize(message.message.size(), message.attachment.view.size()).and_then([&] {
          return impl_->Dial(loop, peer);
        });
    if (!connection) return done(std::unexpected(connection.error()));
    (*connection)->Request(std::move(message), deadline, std::move(done));
  };
  if (!loop->Post(std::move(start))) start(true);  // NOLINT(bugprone-use-after-move)
  return [loop, id, key = std::pair(peer.address, peer.role)] {
    loop->Post([loop, id, key] {
      const auto open = loop->clients.find(key);
      if (open == loop->clients.end()) return;
      open->second->Abandon(id, Fail(code::kCancelled, "the request was cancelled").error());
    });
  };
}

std::function<void()> Network::After(std::chrono::microseconds delay, std::function<void()> task) {
  const std::uint64_t id = impl_->next_id++;
  const auto& loop = impl_->loops[id % impl_->loops.size()];
  auto cancelled = std::make_shared<std::atomic<bool>>(false);
  loop->Post([loop, id, cancelled, time = Clock::now() + delay, task = std::move(task)]() mutable {
    auto& timer = loop->timers[id] = std::make_unique<asio::steady_timer>(loop->io, time);
    timer->async_wait([loop, id, cancelled, task = std::move(task)](std::error_code) {
      if (loop->timers.erase(id) != 0 && !*cancelled) task();
    });
  });
  return [loop, id, cancelled] {
    *cancelled = true;
    loop->Post([loop, id] { loop->timers.erase(id); });
  };
}

Error Network::Malformed(const google::protobuf::Message& message) {
  return Fail(code::kProtocol, std::format("the peer sent a malformed {}", message.GetTypeName()))
      .error();
}

}  // namespace shellcube::net
