// net/rpc.h over simulated links. The linker takes this in place of net/rpc.cc.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <map>

#include "net/rpc.h"
#include "proto/net.pb.h"
#include "simulate/machine/links.h"
#include "simulate/machine/moments.h"

namespace shellcube::net {
namespace {

using simulate::EventLoop;
using simulate::Host;
using simulate::Links;
using simulate::Now;
using simulate::Process;
using simulate::Time;

struct Method {
  std::vector<Role> allowed;
  RawHandler handler;
};

// It outlives its Network, for the messages that are still on their way.
struct Endpoint {
  Credentials credentials;
  Role role;
  Process& process = Process::Current();
  EventLoop& loop = EventLoop::Start();
  bool is_closed = false;
  std::map<std::string_view, Method> methods;
  std::map<std::uint64_t, std::shared_ptr<Connection>> sent;
  std::map<std::uint64_t, std::shared_ptr<Connection>> served;
  std::map<const Endpoint*, Time> last_heard;

  void Close();
};

std::map<std::string, Endpoint*> listeners;  // The last at each address.
std::uint64_t requests = 0;

std::unexpected<Error> Unavailable(std::string cause) {
  return Fail(code::kUnavailable, std::move(cause));
}

}  // namespace

// Each request has one of its own.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Endpoint& client, Endpoint* server, RawCallback done)
      : client_(client), server_(server), done_(std::move(done)) {}

  void Request(std::string_view method, std::string message, Bytes attachment, Time timeout) {
    const auto self = shared_from_this();
    client_.sent[id_] = self;
    timeout_ = client_.loop.Post(Now() + timeout,
                                 [self] { self->Abandon(Unavailable("no answer came in time")); });
    if (server_ == nullptr) return Reset();
    server_->served[id_] = self;
    if (server_->is_closed) return Reset();
    Carry(client_, *server_,
          [self, method, message = std::move(message), attachment = std::move(attachment)] {
            self->Serve(method, message, attachment);
          });
  }

  void Answer(bool failed, std::string message, Bytes attachment) {
    if (server_->is_closed || server_->served.erase(id_) == 0) return;
    Carry(*server_, client_,
          [self = shared_from_this(), failed, message = std::move(message),
           attachment = std::move(attachment)] {
            self->client_.last_heard[self->server_] = Now();
            if (!failed) return self->Finish(Reply<std::string_view>{message, attachment});
            pb::Failure failure;
            SC_CHECK(failure.ParseFromString(message));
            self->Finish(Fail(failure.sqlstate(), failure.cause(), failure.remedy()));
          });
  }

  // From the server's end. A host that is off says nothing until it is on again.
  void Reset() {
    const auto self = shared_from_this();
    auto fail = [self] { self->Abandon(Unavailable("the connection was refused or reset")); };
    if (server_ == nullptr) {
      client_.loop.Post(Now() + std::chrono::milliseconds(1), fail);
    } else if (!server_->process.host().is_off) {
      server_->served.erase(id_);
      Carry(*server_, client_, fail);
    }
  }

  // From the client's end.
  void Abandon(std::unexpected<Error> why) {
    if (!done_) return;
    CancelAtServer();
    Finish(std::move(why));
  }

  void CancelAtServer() {
    if (server_ == nullptr) return;
    Carry(client_, *server_, [self = shared_from_this()] {
      self->is_cancelled_ = true;
      if (const auto call = self->call_.lock()) call->cancellation_.Cancel();
    });
  }

 private:
  static void Carry(const Endpoint& from, Endpoint& to, simulate::Task task) {
    Links::All().Carry(from.process.host(), to.process.host(),
                       [&to, task = std::move(task)](Time time) mutable {
                         if (!to.is_closed) to.loop.Post(time, std::move(task));
                       });
  }

  void Serve(std::string_view name, std::string_view message, const Bytes& attachment) {
    const auto call = std::make_shared<Call>(shared_from_this(), id_, client_.role, attachment);
    call_ = call;
    const auto method = server_->methods.find(name);
    if (method == server_->methods.end()) {
      return call->Fail(Fail(code::kUnsupported, std::format("{} is not served", name)).error());
    }
    if (!std::ranges::contains(method->second.allowed, client_.role)) {
      return call->Fail(Fail(code::kDenied, std::format("{} is not allowed", name)).error());
    }
    method->second.handler(message, call);
    if (is_cancelled_) CancelAtServer();  // That can't overtake its request.
  }

  void Finish(Result<Reply<std::string_view>> reply) {
    if (!done_) return;
    const RawCallback done = std::exchange(done_, nullptr);
    client_.loop.Cancel(timeout_);
    client_.sent.erase(id_);
    if (!reply) spdlog::debug("request {} failed: {}", id_, reply.error().cause);
    done(std::move(reply));
  }

  const std::uint64_t id_ = ++requests;
  Endpoint& client_;
  Endpoint* const server_;
  RawCallback done_;  // Empty once it has been called.
  EventLoop::Ticket timeout_;
  std::weak_ptr<Call> call_;
  bool is_cancelled_ = false;
};

namespace {

void ResetAll(const Endpoint& server) {
  for (const auto& [id, connection] : auto(server.served)) connection->Reset();
}

void Endpoint::Close() {
  if (std::exchange(is_closed, true) || process.host().is_off) return;
  ResetAll(*this);
  for (const auto& [id, connection] : auto(sent)) connection->CancelAtServer();
}

// The receiver must share no memory with the sender.
Bytes CopyOf(const Bytes& bytes) {
  return bytes.view.empty() ? Bytes() : Bytes::Own(std::string(bytes.view));
}

Role RoleOf(const Credentials& credentials) {
  const std::string name = credentials.certificate.stem();
  return name == "node"         ? Role::kNode
         : name == "gateway"    ? Role::kGateway
         : name == "controller" ? Role::kController
                                : Role::kAdmin;
}

}  // namespace

void SendFromThisThread() {}

void Call::Finish(bool failed, std::string message, Bytes attachment) {
  if (answered_.exchange(true)) return;
  cancellation_.Then(nullptr);
  simulate::AddToHash(Checksum(message));
  connection_->Answer(failed, std::move(message), CopyOf(attachment));
}

struct Network::Impl {
  Endpoint& self;
};

Network::Network(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
Network::~Network() { Stop(); }

Result<std::unique_ptr<Network>> Network::Create(const Credentials& credentials, int /*threads*/) {
  auto* self = new Endpoint{.credentials = credentials, .role = RoleOf(credentials)};
  self->process.OnDeath([self] { self->Close(); });
  return std::unique_ptr<Network>(new Network(std::make_unique<Impl>(*self)));
}

Result<std::unique_ptr<Network>> Network::CreateSibling(int threads) const {
  return Create(credentials(), threads);
}

void Network::Stop() {
  Endpoint& self = impl_->self;
  if (self.is_closed) return;
  self.Close();
  self.loop.Post(Now(), [&self] {
    for (const auto& [id, connection] : auto(self.sent)) {
      connection->Abandon(Unavailable("this process is stopping"));
    }
  });
  self.loop.Stop();
}

void Network::HandleRaw(std::string_view method, std::vector<Role> allowed, RawHandler handler) {
  impl_->self.methods[method] = {std::move(allowed), std::move(handler)};
}

Status Network::Listen(const std::string& address, std::optional<std::uint32_t> /*id*/) {
  listeners[address] = &impl_->self;
  return {};
}

void Network::LimitReceiving(std::uint64_t /*bytes*/) {}
void Network::HangUpAfter(std::chrono::milliseconds /*idle*/) {}
void Network::Suggest(std::uint32_t /*node*/, const std::string& /*address*/) {}
std::uint16_t Network::port() const { return 0; }
const Credentials& Network::credentials() const { return impl_->self.credentials; }

std::function<void()> Network::SendRaw(const Peer& peer, const google::protobuf::Message& request,
                                       Bytes attachment, std::chrono::milliseconds timeout,
                                       Linger /*linger*/, RawCallback done) {
  Endpoint& self = impl_->self;
  const std::string_view method = request.GetDescriptor()->name();
  for (const auto* name : {"PutFileRequest", "CopyFileRequest", "BuildRequest", "CleanRequest"}) {
    if (method == name) simulate::Reach(simulate::Moment::kRequest);
  }
  if (self.is_closed) {
    done(Unavailable("this process is stopping"));
    return [] {};
  }
  std::string message = request.SerializeAsString();
  simulate::AddToHash(Checksum(message));
  const auto connection =
      std::make_shared<Connection>(self, listeners[peer.address], std::move(done));
  spdlog::debug("request {} is a {} to {}", requests, method, peer.address);
  connection->Request(method, std::move(message), CopyOf(attachment), timeout);
  return [&self, connection] {
    self.loop.Post(Now(), [connection] {
      connection->Abandon(Fail(code::kCancelled, "the request was cancelled"));
    });
  };
}

std::chrono::steady_clock::time_point Network::LastHeardFrom(const Peer& peer) const {
  const auto found = impl_->self.last_heard.find(listeners[peer.address]);
  return std::chrono::steady_clock::time_point(
      found == impl_->self.last_heard.end() ? Time::min() : found->second);
}

std::function<void()> Network::After(std::chrono::microseconds delay, std::function<void()> task) {
  EventLoop& loop = impl_->self.loop;
  return [&loop, ticket = loop.Post(Now() + std::max<Time>(delay, Time(1000)), std::move(task))] {
    loop.Cancel(ticket);
  };
}

}  // namespace shellcube::net

void shellcube::simulate::ResetConnections(const Host& host) {
  for (const auto& [address, server] : net::listeners) {
    if (server != nullptr && &server->process.host() == &host) net::ResetAll(*server);
  }
}
