#include "postgres/session/coordinator.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "postgres/session/traffic.h"
#include "postgres/settings.h"

namespace shellcube::postgres {
namespace {

constexpr int kSocketEvent = 2;  // The socket's position in the wait set.

struct Connection {
  Descriptor socket;
  WaitEventSet* events = nullptr;
  gateway::FrameReader reader;
  std::string outgoing;  // Empty once all has been sent.
  std::size_t sent = 0;  // Of that.
  int replies_owed = 0;  // All but the last are to requests that were given up.
};

Connection connection;
std::uint64_t connection_number = 1;

bool IsOpen() { return connection.socket.get() >= 0; }

void Close() {
  if (connection.events != nullptr) FreeWaitEventSet(connection.events);
  connection = {};
  ++connection_number;
}

bool WouldBlock() { return errno == EAGAIN || errno == EINTR; }

// Sends as much as the socket takes at once.
void Flush() {
  const std::string_view unsent = std::string_view(connection.outgoing).substr(connection.sent);
  const ssize_t sent =
      send(connection.socket.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  if (sent == std::ssize(unsent)) {
    connection.outgoing.clear();
    connection.sent = 0;
  } else if (sent >= 0) {
    connection.sent += static_cast<std::size_t>(sent);
  } else if (!WouldBlock()) {
    Close();
  }
}

void Send(const pb::BackendRequest& request) {
  if (!IsOpen()) return;
  connection.outgoing += gateway::EncodeFrame(request);
  Flush();
}

// Closing cancels too, but it would also drop the pins of the transaction and of open cursors. What
// stayed unsent would hold up an idle session's releases, so a coordinator that hangs does lose
// them.
void Abandon() {
  constexpr int kPatienceMs = 10'000;
  GiveUp();
  while (IsOpen() && !connection.outgoing.empty()) {
    pollfd watched{.fd = connection.socket.get(), .events = POLLOUT};
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(kPatienceMs);
    while (poll(&watched, 1, kPatienceMs) <= 0) {
      if (std::chrono::steady_clock::now() >= deadline) return Close();
    }
    Flush();
  }
}

void Await(std::uint32_t readiness) {
  static const std::uint32_t kWaitEvent = WaitEventExtensionNew("ShellcubeCoordinator");
  ModifyWaitEvent(connection.events, kSocketEvent, readiness, nullptr);
  WaitEvent event{};
  WaitEventSetWait(connection.events, -1, &event, 1, kWaitEvent);
  if ((event.events & WL_LATCH_SET) != 0) ResetLatch(MyLatch);
  if ((event.events & WL_SOCKET_CLOSED) != 0) {
    ClientConnectionLost = 1;
    InterruptPending = 1;
  }
  CHECK_FOR_INTERRUPTS();
}

void Fill() {
  const std::span<char> space = connection.reader.Space();
  const ssize_t received = recv(connection.socket.get(), space.data(), space.size(), MSG_DONTWAIT);
  if (received > 0) {
    connection.reader.Filled(static_cast<std::size_t>(received));
  } else if (received == 0 || !WouldBlock()) {
    Close();
  }
}

// Closes the connection if what arrived makes no sense.
std::optional<Reply> TakeReply(google::protobuf::Arena* arena) {
  const auto frame = connection.reader.Next();
  if (frame && !*frame) return std::nullopt;
  auto& message = NewMessage<pb::BackendReply>(arena);
  if (!frame || !message.ParseFromString((*frame)->message)) {
    Close();
    return std::nullopt;
  }
  return Reply{.message = &message, .attachment = (*frame)->attachment};
}

std::optional<Reply> Exchange(const pb::BackendRequest& request) {
  ++connection.replies_owed;
  Send(request);
  while (IsOpen()) {
    if (const std::optional<Reply> reply = TakeReply(request.GetArena())) {
      if (--connection.replies_owed == 0) return reply;
    } else if (IsOpen()) {
      const bool sending = !connection.outgoing.empty();
      Await(WL_SOCKET_READABLE | (sending ? WL_SOCKET_WRITEABLE : 0));
      if (sending) Flush();
      if (IsOpen()) Fill();
    }
  }
  return std::nullopt;
}

}  // namespace

std::uint64_t Connect() {
  if (IsOpen()) return connection_number;
  // It would have neither the statement's epoch nor its user's settings, and nothing audits it.
  if (MyProcPort == nullptr) {
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE, "a background worker can't read the cluster",
          "Don't read fact tables in the expressions of indexes or statistics.");
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  strlcpy(address.sun_path, CurrentSettings().socket, sizeof address.sun_path);
  connection.socket = Descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!IsOpen() || connect(connection.socket.get(), reinterpret_cast<sockaddr*>(&address),
                           sizeof address) != 0) {
    const char* reason = strerror(errno);
    Close();
    CHECK_FOR_INTERRUPTS();
    Raise(ERRCODE_CONNECTION_FAILURE, psprintf("cannot reach the coordinator: %s", reason),
          "Try again, or use another gateway. `shellcube status` shows which are up.");
  }
  connection.events = CreateWaitEventSet(nullptr, kSocketEvent + 2);
  AddWaitEventToSet(connection.events, WL_LATCH_SET, PGINVALID_SOCKET, MyLatch, nullptr);
  AddWaitEventToSet(connection.events, WL_EXIT_ON_PM_DEATH, PGINVALID_SOCKET, nullptr, nullptr);
  AddWaitEventToSet(connection.events, WL_SOCKET_READABLE, connection.socket.get(), nullptr,
                    nullptr);
  // PostgreSQL looks only once in that interval, and until then the nodes would work for nobody.
  if (MyProcPort != nullptr && client_connection_check_interval > 0) {
    AddWaitEventToSet(connection.events, WL_SOCKET_CLOSED, MyProcPort->sock, nullptr, nullptr);
  }
  return connection_number;
}

void Reconnect() {
  pollfd watched{.fd = connection.socket.get(), .events = POLLRDHUP};
  if (IsOpen() && poll(&watched, 1, 0) > 0) Close();
  Connect();
}

bool IsCurrentConnection(std::uint64_t number) { return number == connection_number; }

std::optional<Reply> TryCall(const pb::BackendRequest& request) {
  const std::size_t bytes = request.ByteSizeLong();
  if (bytes > kMaxRequestBytes) {
    Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED,
          psprintf("the query's lists and look-up tables exceed %zu MiB", kMaxRequestBytes >> 20),
          "Split the longest list across several queries.");
  }
  if (!IsOpen()) return std::nullopt;
  auto* reply = New<std::optional<Reply>>();
  PG_TRY();
  {
    *reply = Entered([&] { return Exchange(request); });
  }
  PG_CATCH();
  {
    Abandon();
    PG_RE_THROW();
  }
  PG_END_TRY();
  CountTraffic({.received_bytes = *reply ? (*reply)->attachment.size() : 0,
                .sent_bytes = bytes,
                .most_request_bytes = request.has_run() ? bytes : 0});
  return *reply;
}

Reply Call(const pb::BackendRequest& request) {
  const std::optional<Reply> reply = TryCall(request);
  if (!reply) RaiseConnectionLost();
  return *reply;
}

void Release(std::uint64_t number, std::uint64_t version) {
  if (!IsCurrentConnection(number)) return;
  pb::BackendRequest request;
  request.mutable_release()->set_version(version);
  Send(request);
}

void GiveUp() {
  pb::BackendRequest request;
  request.mutable_cancel();
  Send(request);
}

void ReportEndOfTransaction(std::uint64_t number) {
  if (!IsCurrentConnection(number)) return;
  pb::BackendRequest request;
  request.set_end_of_transaction(true);
  Send(request);
}

void ReportDamagedImage(std::uint64_t number, const std::string& path) {
  if (!IsCurrentConnection(number)) return;
  pb::BackendRequest request;
  request.set_damaged_image(path);
  Send(request);
}

void RaiseAnyFailure(const pb::BackendReply& reply) {
  if (!reply.has_failure()) return;
  const pb::Failure& failure = reply.failure();
  Raise(*Own<Error>(failure.sqlstate(), failure.cause(), failure.remedy()));
}

void RaiseConnectionLost() {
  Raise(ERRCODE_CONNECTION_FAILURE, "the connection to the coordinator was lost",
        "Run the statement again, in a new transaction.");
}

google::protobuf::Arena* NewArena() {
  constexpr std::size_t kFirstBlockBytes = 4 << 10;
  return Own<google::protobuf::Arena>(static_cast<char*>(palloc(kFirstBlockBytes)),
                                      kFirstBlockBytes);
}

}  // namespace shellcube::postgres
