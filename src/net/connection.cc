#include "net/connection.h"

#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <asio/connect.hpp>
#include <asio/write.hpp>
#include <format>

#include "net/address.h"
#include "proto/net.pb.h"

namespace shellcube::net {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

// Leaves room for a few lost packets, and for a server at which a thousand clients arrive at once.
constexpr auto kHandshakeTimeout = 10s;
// This only frees sockets. Callers have shorter timeouts, and probes find a silent node long
// before.
constexpr int kSilentPeerSeconds = 20;

// What a short message may find ahead of it, here and again in the kernel.
constexpr std::size_t kBatchBytes = 128 << 10;

// The most that a thread encrypts for itself. It holds the lock meanwhile.
constexpr std::size_t kShortBytes = 16 << 10;

// Lingering ends at a multiple of this, so that one wake-up serves many connections.
constexpr auto kLingerGrain = 1ms;

thread_local bool sends_for_itself = false;

Error NoRoom(std::string_view sqlstate) {
  return {std::string(sqlstate), "a member is receiving more at once than its memory allows",
          "Try again later, or raise its memory_mib."};
}

void Tune(tcp::socket& socket) {
  const auto set = [&](int level, int option, int value) {
    setsockopt(socket.native_handle(), level, option, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kBatchBytes);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, kSilentPeerSeconds * 1000);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kSilentPeerSeconds);
  set(IPPROTO_TCP, TCP_KEEPINTVL, kSilentPeerSeconds / 4);
}

bool HasHungUp(tcp::socket& socket) {
  pollfd watched{.fd = socket.native_handle(), .events = POLLRDHUP};
  return poll(&watched, 1, 0) > 0;
}

}  // namespace

void SendFromThisThread() { sends_for_itself = true; }

std::shared_ptr<Connection> Loop::FindClient(const Peer& server) {
  const std::scoped_lock lock(mutex);
  const auto found = clients.find(server);
  return found == clients.end() ? nullptr : found->second;
}

Connection::Connection(std::shared_ptr<Loop> loop, tcp::socket socket, SSL_CTX& context,
                       std::optional<Peer> server, std::optional<std::uint32_t> server_id)
    : loop_(std::move(loop)),
      server_(std::move(server)),
      address_(server_ ? loop_->directory->Choose(*server_) : "a client"),
      timer_(loop_->io),
      inbox_(loop_->inbox_room),
      socket_(std::move(socket)),
      tls_(context, !server_, server_id),
      linger_timer_(loop_->io) {}

void Connection::Serve(const Methods& methods) {
  methods_ = &methods;
  Enlist();
  Tune(socket_);
  Read();
}

void Connection::Enlist() {
  loop_->connections.insert(shared_from_this());
  const Lock lock(mutex_);
  WakeBy(created_ + kHandshakeTimeout);
}

void Connection::Connect() {
  Enlist();
  const auto connect = [this, self = shared_from_this()](const auto& endpoints) {
    asio::async_connect(socket_, endpoints, [this, self](std::error_code error, const auto&) {
      if (error) return Close(Unreachable(error.message()));
      loop_->handshakes.Begin([self] { self->Begin(); });
    });
  };
  const auto [host, port] = SplitAddress(address_);
  auto resolver = std::make_shared<tcp::resolver>(loop_->io);
  // A numeric address is resolved here, so that it never waits behind a slow name.
  std::error_code not_numeric;
  const auto numeric = resolver->resolve(host, port, tcp::resolver::numeric_host, not_numeric);
  if (!not_numeric) return connect(numeric);
  resolver->async_resolve(host, port, tcp::resolver::numeric_service,
                          [this, resolver, connect](std::error_code error, const auto& endpoints) {
                            if (error) return Close(Unreachable(error.message()));
                            if (!closed_) connect(endpoints);
                          });
}

void Connection::Begin() {
  if (closed_) return;
  Tune(socket_);
  if (const Status started = Receive({}); !started) return Close(started.error());
  Read();
}

void Connection::Read() {
  socket_.async_read_some(asio::buffer(received_), [this, self = shared_from_this()](
                                                       std::error_code error, std::size_t bytes) {
    if (closed_) return;
    if (error) return Close(Unreachable(error.message()));
    if (role_) return OnRead(bytes);
    const auto step = [self, bytes] { self->OnRead(bytes); };
    has_begun_handshake_ ? loop_->handshakes.Continue(step) : loop_->handshakes.Begin(step);
  });
}

void Connection::OnRead(std::size_t bytes) {
  if (closed_) return;
  // A server that was paused, or is far behind, finds thousands of these.
  if (!server_ && !role_ && HasHungUp(socket_)) return Close(Unreachable("it has left"));
  const std::string_view read(received_.data(), bytes);
  const Status taken = Receive(bytes == received_.size() ? WithWhatFollows(read) : read);
  taken ? Read() : Close(taken.error());
}

// The result lasts until the loop's next read.
std::string_view Connection::WithWhatFollows(std::string_view first) {
  std::string& all = loop_->long_read;
  all.resize(kBatchBytes);
  first.copy(all.data(), first.size());
  const ssize_t more = recv(socket_.native_handle(), &all[first.size()], all.size() - first.size(),
                            MSG_DONTWAIT);  // The next read will find a broken connection too.
  return {all.data(), first.size() + std::max<ssize_t>(more, 0)};
}

Status Connection::Receive(std::string_view ciphertext) {
  has_begun_handshake_ = true;
  Arrivals arrived;
  SC_TRY(Decrypt(ciphertext, arrived));
  for (Incoming& message : arrived) {
    server_ ? OnReply(std::move(message)) : OnRequest(std::move(message));
  }
  return {};
}

Status Connection::Decrypt(std::string_view ciphertext, Arrivals& arrived) {
  Lock lock(mutex_);
  const Status received = tls_.Receive(ciphertext, [&](std::string_view plaintext) {
    last_heard_ = Clock::now();
    return inbox_.Feed(plaintext, [&](Incoming message) { arrived.push_back(std::move(message)); });
  });
  if (!received) {
    // The alert tells the peer why.
    const std::string alert = tls_.TakeCiphertext();
    send(socket_.native_handle(), alert.data(), alert.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    role_.reset();
    return std::unexpected(Unreachable(received.error().cause, received.error().remedy));
  }
  if (role_) return {};
  if (const auto role = tls_.peer_role(); server_ && role && role != server_->role) {
    return std::unexpected(Unreachable(std::format("its certificate has the role {}, not {}",
                                                   RoleName(*role), RoleName(server_->role))));
  }
  role_ = tls_.peer_role();
  has_shaken_hands_ = role_.has_value();
  if (server_ && role_) {
    loop_->directory->OnReached(*server_, address_);
    WakeBy(Clock::now() + loop_->idle_timeout.load());
  }
  if (std::exchange(flushing_, true)) return {};
  lock.unlock();
  Flush();
  return {};
}

void Connection::OnRequest(Incoming request) {
  if (request.kind == Kind::kCancel) return OnCancel(request.id);
  Lock lock(mutex_);
  const auto body = request.attachment.owner;
  const Role role = role_.value_or(Role{});
  auto call =
      std::make_shared<Call>(shared_from_this(), request.id, role, std::move(request.attachment));
  calls_[request.id] = call;
  lock.unlock();
  if (request.refused) return call->Fail(NoRoom(code::kOverloaded));
  const auto method = methods_->find(request.method);
  if (method == methods_->end()) {
    return call->Fail(
        Fail(code::kUnsupported, std::format("unknown request {}", request.method)).error());
  }
  if (!std::ranges::contains(method->second.allowed, role)) {
    return call->Fail(Fail(code::kDenied, std::format("the role {} may not send {}", RoleName(role),
                                                      request.method))
                          .error());
  }
  method->second.handler(request.message, std::move(call));
}

void Connection::OnCancel(std::uint64_t id) {
  Lock lock(mutex_);
  const auto entry = calls_.extract(id);
  // The client holds what it has of a long reply until it hears that no more will come.
  const bool is_cut_short = outbox_.Drop(id).value_or(0) > 0;
  is_cut_short ? Enqueue({.kind = Kind::kCancel, .id = id}, std::move(lock)) : lock.unlock();
  if (const auto call = entry ? entry.mapped().lock() : nullptr) call->cancellation_.Cancel();
}

void Connection::Answer(Outgoing reply) {
  Lock lock(mutex_);
  if (calls_.erase(reply.id) != 0) Enqueue(std::move(reply), std::move(lock));
}

void Connection::Request(Outgoing request, Pending pending) {
  {
    const Lock lock(mutex_);
    WakeBy(pending.deadline);
  }
  SC_CHECK(TryRequest(request, pending));
}

bool Connection::TryRequest(Outgoing& request, Pending& pending) {
  Lock lock(mutex_);
  if (closed_ || pending.deadline < wake_at_) return false;
  pending_.emplace(request.id, std::move(pending));
  last_request_ = Clock::now();
  Enqueue(std::move(request), std::move(lock));
  return true;
}

void Connection::OnReply(Incoming reply) {
  Lock lock(mutex_);
  const auto entry = pending_.extract(reply.id);
  lock.unlock();
  if (!entry) return;
  const RawCallback& done = entry.mapped().done;
  if (reply.refused) return done(std::unexpected(NoRoom(code::kOutOfMemory)));
  if (reply.kind == Kind::kReply) {
    const auto body = reply.attachment.owner;
    return done(Reply<std::string_view>{reply.message, std::move(reply.attachment)});
  }
  pb::Failure failure;
  if (!failure.ParseFromString(reply.message)) {
    return done(Fail(code::kProtocol, "the peer sent a malformed failure"));
  }
  done(Fail(failure.sqlstate(), failure.cause(), failure.remedy()));
}

void Connection::Abandon(std::uint64_t id, const Error& why) {
  Lock lock(mutex_);
  const auto entry = pending_.extract(id);
  if (!entry) return;
  const bool is_unsent = outbox_.Drop(id) == 0;
  is_unsent ? lock.unlock() : Enqueue({.kind = Kind::kCancel, .id = id}, std::move(lock));
  entry.mapped().done(std::unexpected(why));
}

void Connection::Enqueue(Outgoing message, Lock lock) {
  const bool is_short = message.message.size() + message.attachment.view.size() <= kShortBytes;
  const bool may_linger = is_short && role_ && !closed_ && message.linger > 0us;
  const Clock::time_point until = last_flush_ + message.linger;
  outbox_.Push(std::move(message));
  if (may_linger && until > Clock::now() + kLingerGrain) return FlushAt(until);
  const bool is_mine = role_ && !std::exchange(flushing_, true);
  lock.unlock();
  if (!is_mine) return;
  const auto flush = [self = shared_from_this()] { self->Flush(); };
  if (is_short && sends_for_itself) return flush();
  // A network thread waits for the end of its turn, so that one call takes all that the turn adds.
  Loop* const here = Loop::Current();
  if (!is_short || here == nullptr || !here->Post(flush)) loop_->Post(flush);
}

void Connection::FlushAt(Clock::time_point time) {
  time -= time.time_since_epoch() % kLingerGrain;
  if (time >= flush_at_) return;
  flush_at_ = time;
  linger_timer_.expires_at(time);
  linger_timer_.async_wait([this, self = shared_from_this()](std::error_code error) {
    if (error) return;
    Lock lock(mutex_);
    flush_at_ = Clock::time_point::max();
    if (outbox_.empty() || std::exchange(flushing_, true)) return;
    lock.unlock();
    Flush();
  });
}

void Connection::Flush() {
  if (!Seal()) return;
  {
    const std::scoped_lock open(closing_);
    const ssize_t sent = send(socket_.native_handle(), sending_.data(), sending_.size(),
                              MSG_DONTWAIT | MSG_NOSIGNAL);
    sending_.erase(0, std::max<ssize_t>(sent, 0));  // The loop will meet any error again.
  }
  if (sending_.empty() && !Seal()) return;
  loop_->Post([self = shared_from_this()] { self->WriteRest(); });
}

// Encrypts the next batch into `sending_`. Gives whether there is one.
bool Connection::Seal() {
  thread_local std::string plaintext;
  const Lock lock(mutex_);
  if (closed_) return false;
  if (role_ && !outbox_.empty()) {
    plaintext.clear();
    outbox_.Drain(plaintext, kBatchBytes);
    tls_.Encrypt(plaintext);
    last_flush_ = Clock::now();
  }
  tls_.TakeCiphertext().swap(sending_);  // Assigning an empty string would keep the memory.
  return flushing_ = !sending_.empty();
}

void Connection::WriteRest() {
  if (closed_) return;
  asio::async_write(
      socket_, asio::buffer(sending_),
      [](std::error_code error, std::size_t) { return error ? 0 : 2 * kBatchBytes; },
      [this, self = shared_from_this()](std::error_code error, std::size_t) {
        error ? Close(Unreachable(error.message())) : Flush();
      });
}

// One timer serves all the deadlines, so most requests cost it nothing.
void Connection::WakeBy(Clock::time_point time) {
  if (time >= wake_at_) return;
  wake_at_ = time;
  timer_.expires_at(time);
  timer_.async_wait([self = shared_from_this()](std::error_code error) {
    if (!error && !self->closed_) self->OnTimer();
  });
}

void Connection::OnTimer() {
  const auto now = Clock::now();
  const Clock::duration idle_timeout = loop_->idle_timeout;
  auto next = role_ ? now + idle_timeout : created_ + kHandshakeTimeout;
  if (now >= next) return Close(Unreachable("the connection timed out"));
  if (role_ && !server_) return;

  Lock lock(mutex_);
  wake_at_ = Clock::time_point::max();  // Until it is set again, TryRequest takes nothing.
  if (server_ && pending_.empty() && now >= last_request_ + idle_timeout) {
    lock.unlock();
    return Close(Unreachable("idle"));
  }
  std::vector<std::uint64_t> late;
  for (const auto& [id, request] : pending_) {
    if (request.deadline <= now) {
      late.push_back(id);
    } else {
      next = std::min(next, request.deadline);
    }
  }
  WakeBy(next);
  lock.unlock();
  for (const std::uint64_t id : late) Abandon(id, Unreachable("no reply in time"));
}

void Connection::Close(const Error& why) {
  const auto self = shared_from_this();
  Lock lock(mutex_);
  if (std::exchange(closed_, true)) return;
  linger_timer_.cancel();
  const Outbox unsent = std::exchange(outbox_, {});
  const auto pending = std::exchange(pending_, {});
  const auto calls = std::exchange(calls_, {});
  lock.unlock();
  {
    const std::scoped_lock unused(closing_);
    std::error_code ignored;
    std::ignore = socket_.close(ignored);
  }
  timer_.cancel();
  loop_->connections.erase(self);
  if (server_) {
    if (!has_shaken_hands_) loop_->directory->OnUnreached(*server_, address_);
    const std::scoped_lock listed(loop_->mutex);
    loop_->clients.erase(*server_);
  }
  for (const auto& [id, request] : pending) request.done(std::unexpected(why));
  for (const auto& [id, weak] : calls) {
    if (const auto call = weak.lock()) call->cancellation_.Cancel();
  }
}

Error Connection::Unreachable(std::string_view why, std::string remedy) const {
  return {std::string(code::kUnavailable), std::format("can't reach {}: {}", address_, why),
          std::move(remedy)};
}

}  // namespace shellcube::net
