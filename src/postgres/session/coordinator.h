// This backend's connection to the coordinator.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Beyond this a request is refused here, before the coordinator has to read it.
inline constexpr std::size_t kMaxRequestBytes = 48 << 20;

struct Reply {
  const pb::BackendReply* message;  // Lives in the request's arena.
  std::string_view attachment;      // Lives until the next call.
};

// Connects, unless there is a connection already. Returns its number. Pins last only as long as
// the connection that made them. Raises in a process that has no client.
std::uint64_t Connect();
// The same, but it first closes one that the coordinator has closed, as when that was restarted.
void Reconnect();
bool IsCurrentConnection(std::uint64_t number);

// Waits for the reply, which may be a failure. If the statement is cancelled or times out
// meanwhile, so is the request. Returns nothing if the connection is lost. Requires: `request` is
// in an arena, and Connect has been called.
std::optional<Reply> TryCall(const pb::BackendRequest& request);
Reply Call(const pb::BackendRequest& request);

// These never raise or wait.
void Release(std::uint64_t number, std::uint64_t version);
void GiveUp();  // Has the coordinator forget the parts of a commit that won't be finished.
void ReportEndOfTransaction(std::uint64_t number);
void ReportDamagedImage(std::uint64_t number, const std::string& path);

void RaiseAnyFailure(const pb::BackendReply& reply);
[[noreturn]] void RaiseConnectionLost();

// An arena that is freed with the current memory context.
google::protobuf::Arena* NewArena();

template <class Message>
Message& NewMessage(google::protobuf::Arena* arena) {
  return *google::protobuf::Arena::Create<Message>(arena);
}

}  // namespace shellcube::postgres
