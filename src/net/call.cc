// The part of rpc.h that needs no socket. The simulator keeps this file, and replaces rpc.cc.
#include <format>

#include "net/frames.h"
#include "net/rpc.h"
#include "proto/net.pb.h"

namespace shellcube::net {

Call::Call(std::shared_ptr<Connection> connection, std::uint64_t id, Role role, Bytes attachment)
    : connection_(std::move(connection)),
      id_(id),
      role_(role),
      attachment_(std::move(attachment)) {}

Call::~Call() {
  if (!answered_) Fail(shellcube::Fail(code::kUnavailable, "the peer dropped the request").error());
}

void Call::OnCancel(std::function<void()> task) {
  if (!answered_) cancellation_.Then(std::move(task));
  if (answered_) cancellation_.Then(nullptr);  // Finish may have come between the two.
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

Error Network::Malformed(const google::protobuf::Message& message) {
  return Fail(code::kProtocol, std::format("the peer sent a malformed {}", message.GetTypeName()))
      .error();
}

}  // namespace shellcube::net
