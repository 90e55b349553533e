// Requests and replies between members, over mutual TLS. A request's protobuf type is its method.
// Bulk data travels beside the message as an attachment, so protobuf never copies it.
//
// Requests are not ordered: small ones overtake large ones, even to the same peer.
#pragma once

#include <google/protobuf/message.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "net/cancellation.h"

namespace shellcube::net {

// A larger request or reply fails with code::kLimit.
inline constexpr std::size_t kMaxMessageBytes = std::size_t{256} << 20;
inline constexpr std::size_t kMaxAttachmentBytes = std::size_t{1} << 30;

// Named in a certificate's organizational unit: admin, node, gateway, controller or catalog.
enum class Role : std::uint8_t { kAdmin, kNode, kGateway, kController, kCatalog };

// The files are read again when they change. Open connections are not disturbed.
struct Credentials {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
  // A copy of a cluster has the same certificates. So two processes connect only if they have one
  // of these in common, or neither has any. See Config::Anchors.
  std::vector<std::string> anchors;
};

// Nothing is sent to a server unless its certificate has the role. An address alone means a node.
// An address may have passed to another member, so give the id wherever it matters who answers.
struct Peer {
  // NOLINTNEXTLINE(google-explicit-constructor)
  Peer(std::string host_and_port, Role expected = Role::kNode,
       std::optional<std::uint32_t> member = {})
      : address(std::move(host_and_port)), role(expected), id(member) {}

  friend bool operator==(const Peer&, const Peer&) = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Peer& peer) {
    return Hash::combine(std::move(hash), peer.address, peer.role, peer.id);
  }

  std::string address;
  Role role;
  std::optional<std::uint32_t> id;  // Among the members of that role.
};

inline Peer NodeAt(std::string address, std::uint32_t id) {
  return {std::move(address), Role::kNode, id};
}

// A received attachment is 8-byte aligned.
template <class Message>
struct Reply {
  Message message;
  Bytes attachment;
};

// A short message may wait for others to share its packet, until this long after the last packet to
// that peer. So it never waits on a connection that is seldom used, and any message that doesn't
// wait takes it along.
using Linger = std::chrono::microseconds;

class Connection;

// A request being served. Answer it once, from any thread. Dropping it unanswered fails it with
// code::kUnavailable. It may outlive its Network.
class Call {
 public:
  Call(std::shared_ptr<Connection> connection, std::uint64_t id, Role role, Bytes attachment);
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call();

  [[nodiscard]] Role role() const { return role_; }  // The caller's.
  [[nodiscard]] const Bytes& attachment() const { return attachment_; }
  // Set when the caller cancels, times out or disconnects.
  [[nodiscard]] const std::atomic<bool>& cancelled() const { return cancellation_.flag(); }
  // Runs `task` when that happens, or now if it has, unless the call is answered first.
  void OnCancel(std::function<void()> task);

  void AllowLinger(Linger linger) { linger_ = linger; }  // Of a reply. Requires: none is begun.
  void Respond(const google::protobuf::Message& message, Bytes attachment = {});
  void Fail(const Error& error);

 private:
  friend class Connection;
  void Finish(bool failed, std::string message, Bytes attachment);

  const std::shared_ptr<Connection> connection_;
  const std::uint64_t id_;
  const Role role_;
  const Bytes attachment_;
  Linger linger_{};
  std::atomic<bool> answered_ = false;
  Cancellation cancellation_;
};

// From now on, the calling thread sends its own short messages, which is cheaper than waking a
// network thread. Requires: it has normal priority, since others on the connection wait for it.
void SendFromThisThread();

using RawHandler = std::function<void(std::string_view message, std::shared_ptr<Call>)>;
using RawCallback = std::function<void(Result<Reply<std::string_view>>)>;

// A process's sockets, and the threads that serve them. Handlers and callbacks run on those
// threads, so they must not block. Thread-safety: all methods, from any thread.
class Network {
 public:
  static Result<std::unique_ptr<Network>> Create(const Credentials& credentials, int threads);
  // With threads of its own, but these credentials, and the same knowledge of where nodes are.
  [[nodiscard]] Result<std::unique_ptr<Network>> CreateSibling(int threads) const;
  ~Network();

  // Closes every socket, fails every open request, drops the timers and joins the threads. Call it
  // before destroying what handlers use. Later requests fail at once, on the caller's thread.
  // Requires: not on a network thread.
  void Stop();

  // Bounds the long messages that are partly received, all together, unless there is only one. A
  // request past it fails with code::kOverloaded, and a reply with code::kOutOfMemory.
  void LimitReceiving(std::uint64_t bytes);

  // A connection that this process opens from now on is closed once it has had no request for that
  // long, or up to twice as long. Both ends' kernels keep probing an idle one, which adds up where
  // every machine has one to every other. Requires: it is positive.
  void HangUpAfter(std::chrono::milliseconds idle);

  // Where else to look for a node that has yet to answer, once a caller's address for it has
  // failed.
  void Suggest(std::uint32_t node, const std::string& address);

  // Requires: Listen has not been called yet.
  template <class Request>
  void Handle(std::vector<Role> allowed,
              std::function<void(Request, std::shared_ptr<Call>)> handler) {
    HandleRaw(Request::descriptor()->name(), std::move(allowed),
              [handler = std::move(handler)](std::string_view bytes, std::shared_ptr<Call> call) {
                Request request;
                if (!request.ParseFromString(bytes)) return call->Fail(Malformed(request));
                handler(std::move(request), std::move(call));
              });
  }
  // `address` is host:port. Port 0 takes a free one. With an `id`, callers who ask for another are
  // refused.
  Status Listen(const std::string& address, std::optional<std::uint32_t> id = {});
  [[nodiscard]] std::uint16_t port() const;
  [[nodiscard]] const Credentials& credentials() const;

  // Calls `done` exactly once. An unreachable peer or a timeout is code::kUnavailable. The
  // returned function cancels the request, at the peer too, and `done` then gets code::kCancelled.
  template <class Response>
  std::function<void()> Send(const Peer& peer, const google::protobuf::Message& request,
                             Bytes attachment, std::chrono::milliseconds timeout,
                             std::function<void(Result<Reply<Response>>)> done,
                             Linger linger = {}) {
    return SendRaw(peer, request, std::move(attachment), timeout, linger,
                   [done = std::move(done)](Result<Reply<std::string_view>> raw) {
                     done(Parse<Response>(std::move(raw)));
                   });
  }

  // Send, and wait. Requires: not on a network thread.
  template <class Response>
  Result<Reply<Response>> Ask(const Peer& peer, const google::protobuf::Message& request,
                              Bytes attachment, std::chrono::milliseconds timeout) {
    auto promise = std::make_shared<std::promise<Result<Reply<Response>>>>();
    auto future = promise->get_future();
    Send<Response>(peer, request, std::move(attachment), timeout,
                   [promise](Result<Reply<Response>> got) { promise->set_value(std::move(got)); });
    return future.get();
  }

  // When a part of any reply last came from the peer, or the earliest time if none has on the
  // connection that is open now.
  [[nodiscard]] std::chrono::steady_clock::time_point LastHeardFrom(const Peer& peer) const;

  // Runs `task` on a network thread after `delay`, unless the returned function is called first.
  std::function<void()> After(std::chrono::microseconds delay, std::function<void()> task);

 private:
  struct Impl;
  explicit Network(std::unique_ptr<Impl> impl);
  static Result<std::unique_ptr<Network>> Start(std::unique_ptr<Impl> impl, int threads);

  static Error Malformed(const google::protobuf::Message& message);
  template <class Response>
  static Result<Reply<Response>> Parse(Result<Reply<std::string_view>> raw) {
    if (!raw) return std::unexpected(std::move(raw).error());
    Reply<Response> reply{.attachment = std::move(raw->attachment)};
    if (!reply.message.ParseFromString(raw->message)) {
      return std::unexpected(Malformed(reply.message));
    }
    return reply;
  }

  void HandleRaw(std::string_view method, std::vector<Role> allowed, RawHandler handler);
  std::function<void()> SendRaw(const Peer& peer, const google::protobuf::Message& request,
                                Bytes attachment, std::chrono::milliseconds timeout, Linger linger,
                                RawCallback done);

  std::unique_ptr<Impl> impl_;
};

}  // namespace shellcube::net
