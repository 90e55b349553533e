// Frames on the Unix socket between a backend and its coordinator (proto/gateway.proto). It does no
// I/O, so each side waits in its own way. It is all inline, so the extension needn't link the
// coordinator.
#pragma once

#include <google/protobuf/message_lite.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/error.h"

namespace shellcube::gateway {

inline constexpr std::uint32_t kBackendProtocol = 1;

struct FrameHeader {
  std::uint32_t protocol = kBackendProtocol;
  std::uint32_t message_bytes = 0;
  std::uint64_t attachment_bytes = 0;
};

// What to send ahead of an attachment of that size.
inline std::string EncodeFrame(const google::protobuf::MessageLite& message,
                               std::size_t attachment_bytes = 0) {
  std::string frame(sizeof(FrameHeader), '\0');
  SC_CHECK(message.AppendToString(&frame));
  const FrameHeader header{
      .message_bytes = static_cast<std::uint32_t>(frame.size() - sizeof(FrameHeader)),
      .attachment_bytes = attachment_bytes};
  std::memcpy(frame.data(), &header, sizeof header);
  return frame;
}

struct Frame {
  std::string_view message;
  std::string_view attachment;
};

// Call Next until it gives nothing, then read into Space, report the bytes to Filled, and repeat.
class FrameReader {
 public:
  // Ends the life of the frames that Next gave.
  std::span<char> Space() {
    const std::size_t held = end_ - begin_;
    const std::size_t size = std::max({kUsualBytes, wanted_, held + sizeof(FrameHeader)});
    if (size != size_) {
      auto buffer = std::make_unique_for_overwrite<char[]>(size);
      std::copy_n(buffer_.get() + begin_, held, buffer.get());
      buffer_ = std::move(buffer);
      size_ = size;
    } else if (begin_ != 0) {
      std::memmove(buffer_.get(), buffer_.get() + begin_, held);
    }
    begin_ = 0;
    end_ = held;
    return {buffer_.get() + end_, size_ - end_};
  }

  void Filled(std::size_t bytes) { end_ += bytes; }

  Result<std::optional<Frame>> Next() {
    FrameHeader header;
    if (end_ - begin_ < sizeof header) return std::nullopt;
    std::memcpy(&header, buffer_.get() + begin_, sizeof header);
    if (header.protocol != kBackendProtocol || header.attachment_bytes > kMaxAttachmentBytes) {
      return Fail(code::kProtocol, "the extension and the coordinator speak different protocols",
                  "Restart the gateway, so that both come from one release.");
    }
    const std::size_t bytes = sizeof header + header.message_bytes + header.attachment_bytes;
    wanted_ = end_ - begin_ < bytes ? bytes + sizeof header : 0;
    if (wanted_ != 0) return std::nullopt;
    const char* body = buffer_.get() + begin_ + sizeof header;
    begin_ += bytes;
    return Frame{.message = {body, header.message_bytes},
                 .attachment = {body + header.message_bytes, header.attachment_bytes}};
  }

 private:
  static constexpr std::size_t kUsualBytes = 64 << 10;
  static constexpr std::uint64_t kMaxAttachmentBytes = std::uint64_t{1} << 36;

  std::unique_ptr<char[]> buffer_;
  std::size_t size_ = 0;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::size_t wanted_ = 0;  // Room for the frame that is arriving.
};

}  // namespace shellcube::gateway
