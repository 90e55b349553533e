#include "net/frames.h"

#include <algorithm>
#include <bit>
#include <format>

#include "base/memory_account.h"
#include "net/rpc.h"

namespace shellcube::net {
namespace {

static_assert(std::endian::native == std::endian::little);

FrameHeader HeaderOf(const Outgoing& message) {
  return {.kind = message.kind,
          .method_bytes = static_cast<std::uint16_t>(message.method.size()),
          .id = message.id,
          .message_bytes = static_cast<std::uint32_t>(message.message.size()),
          .attachment_bytes = static_cast<std::uint32_t>(message.attachment.view.size())};
}

// Appends the chunk that starts `sent` bytes into the body. Returns whether it was the last.
bool AppendChunk(const Outgoing& message, std::size_t& sent, std::string& out) {
  FrameHeader header = HeaderOf(message);
  std::size_t left = std::min(kChunkBytes, header.body_bytes() - sent);
  header.chunk_bytes = static_cast<std::uint32_t>(left);
  out.append(reinterpret_cast<const char*>(&header), sizeof header);
  std::size_t skip = sent;
  sent += left;
  for (const std::string_view part :
       {message.attachment.view, message.method, std::string_view(message.message)}) {
    const std::size_t from = std::min(skip, part.size());
    const std::string_view piece = part.substr(from, left);
    out += piece;
    skip -= from;
    left -= piece.size();
  }
  return sent == header.body_bytes();
}

}  // namespace

Status CheckSize(std::size_t message_bytes, std::size_t attachment_bytes) {
  if (message_bytes <= kMaxMessageBytes && attachment_bytes <= kMaxAttachmentBytes) return {};
  return Fail(code::kLimit,
              std::format("a message of {} bytes with {} attached is over the limits of {} and {}",
                          message_bytes, attachment_bytes, kMaxMessageBytes, kMaxAttachmentBytes));
}

void Outbox::Push(Outgoing message) {
  (HeaderOf(message).body_bytes() <= kChunkBytes ? short_ : long_).push_back({std::move(message)});
}

std::optional<std::size_t> Outbox::Drop(std::uint64_t id) {
  for (auto* queue : {&short_, &long_}) {
    const auto found =
        std::ranges::find(*queue, id, [](const Entry& entry) { return entry.message.id; });
    if (found == queue->end()) continue;
    const std::size_t sent = found->sent;
    queue->erase(found);
    return sent;
  }
  return std::nullopt;
}

void Outbox::Drain(std::string& out, std::size_t enough) {
  while (out.size() < enough && !empty()) {
    auto& queue = short_.empty() ? long_ : short_;
    Entry& entry = queue.front();
    if (!AppendChunk(entry.message, entry.sent, out)) queue.push_back(std::move(entry));
    queue.pop_front();
  }
}

bool InboxRoom::Take(std::uint64_t bytes) {
  const std::uint64_t before = used_bytes.fetch_add(bytes);
  // The longest can't take the room that ordinary answers need.
  constexpr std::uint64_t kOrdinaryPart = 64;
  const std::uint64_t spare = bytes <= limit_bytes / kOrdinaryPart ? limit_bytes / 4 : 0;
  const bool fits_account = spare > 0 || memory::Held() + bytes <= memory::Limit();
  if (before == 0 || (fits_account && before + bytes - std::min(before, spare) <= limit_bytes)) {
    return true;
  }
  used_bytes -= bytes;
  return false;
}

Status Inbox::Feed(std::string_view bytes, absl::FunctionRef<void(Incoming)> deliver) {
  const auto take = [&bytes](void* base, std::size_t& filled, std::size_t wanted) {
    const std::size_t taken = std::min(bytes.size(), wanted);
    if (base != nullptr) bytes.copy(static_cast<char*>(base) + filled, taken);
    bytes.remove_prefix(taken);
    filled += taken;
    return taken;
  };
  while (!bytes.empty()) {
    if (header_filled_ < sizeof header_) {
      take(&header_, header_filled_, sizeof header_ - header_filled_);
      if (header_filled_ < sizeof header_) break;
      SC_TRY(BeginChunk());
    }
    chunk_left_ -= take(current_.body.get(), current_.filled, chunk_left_);
    if (chunk_left_ == 0) EndChunk(deliver);
  }
  return {};
}

Inbox::Assembly Inbox::Begin() const {
  const std::size_t bytes = header_.body_bytes();
  Assembly assembly{.header = header_};
  if (bytes > kChunkBytes) {
    if (!room_->Take(bytes)) return assembly;
    assembly.reservation = {nullptr,
                            [room = room_, bytes](const void*) { room->used_bytes -= bytes; }};
  }
  assembly.body = std::make_shared_for_overwrite<std::uint64_t[]>((bytes / 8) + 1);
  return assembly;
}

Status Inbox::BeginChunk() {
  if (header_.version != kProtocolVersion) {
    return Fail(code::kProtocol, std::format("the peer sent a frame of format {}, not {}",
                                             header_.version, kProtocolVersion));
  }
  SC_TRY(CheckSize(header_.message_bytes, header_.attachment_bytes));
  auto earlier = unfinished_.extract(header_.id);
  current_ = earlier && header_.kind != Kind::kCancel ? std::move(earlier.mapped()) : Begin();
  chunk_left_ = header_.chunk_bytes;
  if (header_.kind > Kind::kCancel ||
      chunk_left_ > current_.header.body_bytes() - current_.filled) {
    return Fail(code::kProtocol, "the peer sent a malformed frame");
  }
  return {};
}

void Inbox::EndChunk(absl::FunctionRef<void(Incoming)> deliver) {
  header_filled_ = 0;
  const FrameHeader header = current_.header;
  if (current_.filled < header.body_bytes()) {
    unfinished_.emplace(header.id, std::move(current_));
    return;
  }
  current_.reservation = nullptr;
  if (!current_.body) return deliver({.kind = header.kind, .id = header.id, .refused = true});
  const std::string_view body(reinterpret_cast<const char*>(current_.body.get()), current_.filled);
  deliver({.kind = header.kind,
           .id = header.id,
           .method = body.substr(header.attachment_bytes, header.method_bytes),
           .message = body.substr(std::size_t{header.attachment_bytes} + header.method_bytes),
           .attachment = {body.substr(0, header.attachment_bytes), std::move(current_.body)}});
}

}  // namespace shellcube::net
