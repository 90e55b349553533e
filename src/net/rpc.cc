#include "net/rpc.h"

#include <fcntl.h>
#include <pthread.h>

#include <format>
#include <thread>

#include "net/address.h"
#include "net/connection.h"
#include "net/timers.h"

namespace shellcube::net {
namespace {

using asio::ip::tcp;

Error Stopping() { return Fail(code::kUnavailable, "this process is stopping").error(); }

}  // namespace

void Call::Finish(bool failed, std::string message, Bytes attachment) {
  if (answered_.exchange(true)) return;
  cancellation_.Then(nullptr);
  connection_->Answer({.kind = failed ? Kind::kFailure : Kind::kReply,
                       .id = id_,
                       .message = std::move(message),
                       .attachment = std::move(attachment),
                       .linger = failed ? Linger() : linger_});
}

struct Network::Impl {
  Impl(const Credentials& credentials, std::shared_ptr<Directory> nodes)
      : tls(credentials), directory(std::move(nodes)) {}

  [[nodiscard]] const std::shared_ptr<Loop>& LoopOf(const Peer& peer) const {
    return loops[absl::HashOf(peer.address) % loops.size()];
  }
  void Accept();
  Result<std::shared_ptr<Connection>> Dial(const std::shared_ptr<Loop>& loop, const Peer& peer);

  TlsContext tls;
  Methods methods;
  const std::shared_ptr<InboxRoom> inbox_room = std::make_shared<InboxRoom>();
  const std::shared_ptr<Directory> directory;
  std::vector<std::shared_ptr<Loop>> loops;
  std::vector<std::jthread> threads;
  std::optional<tcp::acceptor> acceptor;  // On the first loop.
  std::shared_ptr<Timers> timers;         // Likewise.
  std::uint16_t port = 0;
  std::optional<std::uint32_t> id;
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
      std::make_shared<Connection>(loop, std::move(socket), **tls.Current(), std::nullopt, id)
          ->Serve(methods);
    });
    Accept();
  });
}

Result<std::shared_ptr<Connection>> Network::Impl::Dial(const std::shared_ptr<Loop>& loop,
                                                        const Peer& peer) {
  if (auto open = loop->FindClient(peer)) return open;
  auto connection = std::make_shared<Connection>(loop, tcp::socket(loop->io),
                                                 *SC_TRY(tls.Current()), peer, peer.id);
  {
    const std::scoped_lock lock(loop->mutex);
    loop->clients.emplace(peer, connection);
  }
  connection->Connect();
  return connection;
}

Network::Network(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}

Network::~Network() { Stop(); }

Result<std::unique_ptr<Network>> Network::Create(const Credentials& credentials, int threads) {
  return Start(std::make_unique<Impl>(credentials, std::make_shared<Directory>()), threads);
}

Result<std::unique_ptr<Network>> Network::CreateSibling(int threads) const {
  return Start(std::make_unique<Impl>(credentials(), impl_->directory), threads);
}

Result<std::unique_ptr<Network>> Network::Start(std::unique_ptr<Impl> impl, int threads) {
  SC_TRY(impl->tls.Current());
  for (int i = 0; i < std::max(threads, 1); ++i) {
    impl->threads.emplace_back([loop = impl->loops.emplace_back(
                                    std::make_shared<Loop>(impl->inbox_room, impl->directory))] {
      pthread_setname_np(pthread_self(), "network");
      Loop::Current() = loop.get();
      loop->io.run();
    });
  }
  impl->timers = std::make_shared<Timers>(impl->loops.front());
  return std::unique_ptr<Network>(new Network(std::move(impl)));
}

void Network::Stop() {
  for (const auto& loop : impl_->loops) {
    const std::scoped_lock lock(loop->mutex);
    if (std::exchange(loop->stopped, true)) continue;
    const auto close = [this, loop] {
      if (loop == impl_->loops.front()) {
        if (impl_->acceptor) impl_->acceptor->close();
        impl_->timers->Stop();
      }
      for (const auto& connection : std::exchange(loop->connections, {})) {
        connection->Close(Stopping());
      }
      loop->work.reset();
    };
    // What a running handler posts joins Asio's queue only when it returns. That may make a
    // connection, so this goes to the back of the queue once more.
    asio::post(loop->io, [loop, close] { asio::post(loop->io, close); });
  }
  impl_->threads.clear();
}

void Network::HandleRaw(std::string_view method, std::vector<Role> allowed, RawHandler handler) {
  SC_CHECK(!impl_->acceptor);
  SC_CHECK(impl_->methods.emplace(method, Method{std::move(allowed), std::move(handler)}).second);
}

Status Network::Listen(const std::string& address, std::optional<std::uint32_t> id) {
  impl_->id = id;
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

void Network::LimitReceiving(std::uint64_t bytes) { impl_->inbox_room->limit_bytes = bytes; }

void Network::HangUpAfter(std::chrono::milliseconds idle) {
  for (const auto& loop : impl_->loops) loop->idle_timeout = idle;
}

void Network::Suggest(std::uint32_t node, const std::string& address) {
  impl_->directory->Suggest(node, address);
}

std::uint16_t Network::port() const { return impl_->port; }

const Credentials& Network::credentials() const { return impl_->tls.credentials(); }

std::function<void()> Network::SendRaw(const Peer& peer, const google::protobuf::Message& request,
                                       Bytes attachment, std::chrono::milliseconds timeout,
                                       Linger linger, RawCallback done) {
  const std::uint64_t id = impl_->next_id++;
  const auto& loop = impl_->LoopOf(peer);
  Outgoing message{.id = id,
                   .method = request.GetDescriptor()->name(),
                   .message = request.SerializeAsString(),
                   .attachment = std::move(attachment),
                   .linger = linger};
  Connection::Pending pending{.deadline = Clock::now() + timeout, .done = std::move(done)};
  const Status fits = CheckSize(message.message.size(), message.attachment.view.size());
  if (const auto open = loop->FindClient(peer);
      !fits || !open || !open->TryRequest(message, pending)) {
    auto start = [this, loop, peer, fits, message = std::move(message),
                  pending = std::move(pending)](bool stopped = false) mutable {
      if (stopped) return pending.done(std::unexpected(Stopping()));
      const auto connection = fits.and_then([&] { return impl_->Dial(loop, peer); });
      if (!connection) return pending.done(std::unexpected(connection.error()));
      (*connection)->Request(std::move(message), std::move(pending));
    };
    if (!loop->Post(std::move(start))) start(true);  // NOLINT(bugprone-use-after-move)
  }
  return [loop, id, peer] {
    loop->Post([loop, id, peer] {
      const auto open = loop->FindClient(peer);
      if (open) open->Abandon(id, Fail(code::kCancelled, "the request was cancelled").error());
    });
  };
}

Clock::time_point Network::LastHeardFrom(const Peer& peer) const {
  const auto open = impl_->LoopOf(peer)->FindClient(peer);
  return open ? open->last_heard() : Clock::time_point::min();
}

std::function<void()> Network::After(std::chrono::microseconds delay, std::function<void()> task) {
  return impl_->timers->Add(Clock::now() + delay, std::move(task));
}

}  // namespace shellcube::net
