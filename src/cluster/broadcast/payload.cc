#include "cluster/broadcast/payload.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <deque>

#include "base/error.h"
#include "proto/broadcast.pb.h"

namespace shellcube::cluster {
namespace {

namespace io = google::protobuf::io;
using google::protobuf::Descriptor;

// Shorter fields share chunks with their neighbours, so that a recipe is never long itself.
constexpr std::size_t kLeastOwnBytes = 2 << 10;
constexpr std::size_t kMostOwnFields = 128;

// Analysts choose these bytes, and a node trusts the name. Someone who could make XXH3 collide
// could put a list of their own in the place of their policy's.
Digest NameOf(std::string_view chunk) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(chunk.data()), chunk.size(), hash.data());
  Digest name;
  std::memcpy(&name.high, hash.data(), sizeof name.high);
  std::memcpy(&name.low, hash.data() + sizeof name.high, sizeof name.low);
  return name;
}

// The strings and packed lists of at least `least` bytes, at any depth, in order.
void FindLongFields(std::string_view message, const Descriptor& type, std::size_t least,
                    std::vector<std::string_view>& found) {
  enum WireType : std::uint8_t { kVarint = 0, kFixed64 = 1, kDelimited = 2, kFixed32 = 5 };
  io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(message.data()),
                             static_cast<int>(message.size()));
  while (const std::uint32_t tag = input.ReadTag()) {
    const std::uint32_t wire_type = tag & 7;
    std::uint64_t length = wire_type == kFixed32 ? 4 : 8;
    if (wire_type == kVarint || wire_type == kDelimited) SC_CHECK(input.ReadVarint64(&length));
    if (wire_type == kVarint) continue;
    const std::string_view value = message.substr(input.CurrentPosition(), length);
    SC_CHECK(input.Skip(static_cast<int>(length)));
    if (value.size() < least) continue;
    const auto* field = type.FindFieldByNumber(static_cast<int>(tag >> 3));
    const Descriptor* inner = field == nullptr ? nullptr : field->message_type();
    inner != nullptr ? FindLongFields(value, *inner, least, found) : found.push_back(value);
  }
}

class Cutter {
 public:
  explicit Cutter(std::shared_ptr<const void> owner) : owner_(std::move(owner)) {}

  void AddChunks(std::string_view bytes) {
    for (std::size_t at = 0; at < bytes.size(); at += kMostChunkBytes) {
      const std::string_view chunk = bytes.substr(at, kMostChunkBytes);
      const Digest digest = NameOf(chunk);
      pb::ChunkName& name = *recipe_.add_parts()->mutable_chunk();
      name.set_high(digest.high);
      name.set_low(digest.low);
      name.set_bytes(static_cast<std::uint32_t>(chunk.size()));
      parts_.push_back({.bytes = {chunk, owner_}, .name = digest});
    }
  }

  // What lies between long fields differs from one request to the next, and is mostly short.
  void AddGap(std::string_view bytes) {
    if (bytes.size() > inline_room_) return AddChunks(bytes);
    inline_room_ -= bytes.size();
    recipe_.add_parts()->set_text(bytes);
    parts_.push_back({.bytes = {bytes, owner_}});
  }

  Payload Finish() && { return {Bytes::Own(recipe_.SerializeAsString()), std::move(parts_)}; }

 private:
  const std::shared_ptr<const void> owner_;
  std::size_t inline_room_ = kMostInlineBytes / 2;
  pb::Recipe recipe_;
  std::vector<Payload::Part> parts_;
};

}  // namespace

Payload Payload::Of(std::string serialized, const Descriptor& type) {
  Bytes message = Bytes::Own(std::move(serialized));
  std::string_view rest = message.view;
  if (rest.size() <= kMostInlineBytes) return Payload(std::move(message));
  std::vector<std::string_view> fields;
  FindLongFields(rest, type, std::max(kLeastOwnBytes, rest.size() / kMostOwnFields), fields);
  Cutter cutter(message.owner);
  for (const std::string_view field : fields) {
    const auto gap = static_cast<std::size_t>(field.data() - rest.data());
    cutter.AddGap(rest.substr(0, gap));
    cutter.AddChunks(field);
    rest.remove_prefix(gap + field.size());
  }
  cutter.AddGap(rest);
  return std::move(cutter).Finish();
}

std::span<const Payload::Part> Payload::parts() const {
  return parts_ ? std::span(*parts_) : std::span<const Part>();
}

std::size_t Payload::message_bytes() const {
  std::size_t bytes = parts_ ? 0 : wire_.view.size();
  for (const Part& part : parts()) bytes += part.bytes.view.size();
  return bytes;
}

bool Payload::ParseInto(google::protobuf::Message& message) const {
  if (!parts_) return message.ParseFromString(wire_.view);
  std::deque<io::ArrayInputStream> streams;
  std::vector<io::ZeroCopyInputStream*> pointers;
  for (const Part& part : *parts_) {
    const std::string_view bytes = part.bytes.view;
    pointers.push_back(&streams.emplace_back(bytes.data(), static_cast<int>(bytes.size())));
  }
  io::ConcatenatingInputStream whole(pointers.data(), static_cast<int>(pointers.size()));
  return message.ParseFromZeroCopyStream(&whole);
}

}  // namespace shellcube::cluster
