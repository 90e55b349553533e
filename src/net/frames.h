// Turns messages into one stream of frames and back: see docs/internals/network.md. It does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"

namespace shellcube::net {

inline constexpr std::uint8_t kProtocolVersion = 1;
inline constexpr std::size_t kChunkBytes = 64 << 10;

enum class Kind : std::uint8_t { kRequest, kReply, kFailure, kCancel };

// Every chunk of a message repeats its header. The body is attachment, method, message.
struct FrameHeader {
  std::uint8_t version = kProtocolVersion;
  Kind kind = Kind::kRequest;
  std::uint16_t method_bytes = 0;
  std::uint32_t chunk_bytes = 0;
  std::uint64_t id = 0;
  std::uint32_t message_bytes = 0;
  std::uint32_t attachment_bytes = 0;

  [[nodiscard]] std::size_t body_bytes() const {
    return std::size_t{attachment_bytes} + method_bytes + message_bytes;
  }
};
static_assert(sizeof(FrameHeader) == 24);

struct Outgoing {
  Kind kind = Kind::kRequest;
  std::uint64_t id = 0;
  std::string_view method;  // Must be static.
  std::string message;
  Bytes attachment;
  std::chrono::microseconds linger{};
};

Status CheckSize(std::size_t message_bytes, std::size_t attachment_bytes);

// Messages of one chunk go first, in order. Longer ones then take turns, a chunk at a time.
class Outbox {
 public:
  // Requires: it passes CheckSize.
  void Push(Outgoing message);
  // Forgets what is left of a message. Gives how much of it had been sent, if any was left.
  std::optional<std::size_t> Drop(std::uint64_t id);
  // Appends frames until `out` has `enough` bytes or nothing is left.
  void Drain(std::string& out, std::size_t enough);
  [[nodiscard]] bool empty() const { return short_.empty() && long_.empty(); }

 private:
  struct Entry {
    Outgoing message;
    std::size_t sent = 0;
  };
  std::deque<Entry> short_;
  std::deque<Entry> long_;
};

// The views last as long as `attachment.owner`.
struct Incoming {
  Kind kind = Kind::kRequest;
  std::uint64_t id = 0;
  std::string_view method;
  std::string_view message;
  Bytes attachment;
  bool refused = false;  // There was no room for it, so it has only its kind and id.
};

// Memory for the long messages that a process has begun to receive. Thread-safety: any thread.
struct InboxRoom {
  // One message may always be on its way, whatever its size. False takes nothing.
  [[nodiscard]] bool Take(std::uint64_t bytes);

  std::atomic<std::uint64_t> limit_bytes = UINT64_MAX;
  std::atomic<std::uint64_t> used_bytes = 0;
};

class Inbox {
 public:
  explicit Inbox(std::shared_ptr<InboxRoom> room = std::make_shared<InboxRoom>())
      : room_(std::move(room)) {}

  // Takes the stream in pieces of any size. After an error the stream can't go on.
  Status Feed(std::string_view bytes, absl::FunctionRef<void(Incoming)> deliver);

 private:
  struct Assembly {
    FrameHeader header;
    std::shared_ptr<std::uint64_t[]> body;  // Null if it is refused.
    std::shared_ptr<const void> reservation;
    std::size_t filled = 0;
  };
  [[nodiscard]] Assembly Begin() const;
  Status BeginChunk();
  void EndChunk(absl::FunctionRef<void(Incoming)> deliver);

  std::shared_ptr<InboxRoom> room_;
  FrameHeader header_;
  std::size_t header_filled_ = 0;
  std::size_t chunk_left_ = 0;
  Assembly current_;
  absl::flat_hash_map<std::uint64_t, Assembly> unfinished_;
};

}  // namespace shellcube::net
