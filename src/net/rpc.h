// Requests and replies between members, over mutual TLS. A request's protobuf type is its method.
// Bulk data travels beside the message as an attachment, so protobuf never copies it.
#pragma once

#include <google/protobuf/message.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace shellcube::net {

// Named in a certificate's organizational unit: admin, node, gateway, controller or catalog.
enum class Role : std::uint8_t { kAdmin, kNode, kGateway, kController, kCatalog };

struct Credentials {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

template <class Message>
struct Reply {
  Message message;
  Bytes attachment;
};

// A request being served. Answer it once, from any thread. Dropping it unanswered is a failure.
class Call {
 public:
  [[nodiscard]] const Bytes& attachment() const;
  // Set when the caller cancels, times out or disconnects.
  [[nodiscard]] const std::atomic<bool>& cancelled() const;
  void Respond(const google::protobuf::Message& message, Bytes attachment = {});
  void Fail(const Error& error);
};

// A process's sockets, and the threads that serve them. Handlers and callbacks run on those
// threads, so they must not block. Thread-safety: all methods, from any thread.
class Network {
 public:
  static Result<std::unique_ptr<Network>> Create(const Credentials& credentials, int threads);

  // Requires: Listen has not been called yet.
  template <class Request>
  void Handle(std::vector<Role> allowed,
              std::function<void(Request, std::shared_ptr<Call>)> handler);
  Status Listen(const std::string& address);

  // Calls `done` exactly once. An unreachable peer or a timeout is code::kUnavailable. The
  // returned function cancels the request, at the peer too.
  template <class Response>
  std::function<void()> Send(const std::string& address, const google::protobuf::Message& request,
                             Bytes attachment, std::chrono::milliseconds timeout,
                             std::function<void(Result<Reply<Response>>)> done);

  // Send, and wait. Requires: not on a network thread.
  template <class Response>
  Result<Reply<Response>> Ask(const std::string& address, const google::protobuf::Message& request,
                              Bytes attachment, std::chrono::milliseconds timeout);

  // Runs `task` on a network thread after `delay`, unless the returned function is called first.
  std::function<void()> After(std::chrono::microseconds delay, std::function<void()> task);
};

}  // namespace shellcube::net
