// A message that goes to many nodes. A short one travels as it is. A long one travels as a recipe,
// which names its chunks by their digests.
#pragma once

#include <google/protobuf/message.h>

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace shellcube::cluster {

// Asking 400 nodes with one this long takes a 4 Gbit/s link for 7 ms.
inline constexpr std::size_t kMostInlineBytes = 8 << 10;
inline constexpr std::size_t kMostChunkBytes = 128 << 10;

// Copies share the bytes. Thread-safety: const, from any thread.
class Payload {
 public:
  struct Part {
    Bytes bytes;
    std::optional<Digest> name;  // Unless the recipe has the bytes themselves.
  };

  Payload() = default;
  explicit Payload(Bytes message) : wire_(std::move(message)) {}
  Payload(Bytes recipe, std::vector<Part> parts)
      : wire_(std::move(recipe)),
        parts_(std::make_shared<const std::vector<Part>>(std::move(parts))) {}

  // Each long list or table gets chunks of its own, so it has the same ones in every message that
  // has it. A long message takes about 1 ms a MB. Requires: `serialized` is of that type.
  static Payload Of(std::string serialized, const google::protobuf::Descriptor& type);
  static Payload Of(const google::protobuf::Message& message) {
    return Of(message.SerializeAsString(), *message.GetDescriptor());
  }

  // What a request carries: the message or its recipe. Either tells it from all others.
  [[nodiscard]] const Bytes& wire() const { return wire_; }
  [[nodiscard]] bool is_recipe() const { return parts_ != nullptr; }
  [[nodiscard]] std::span<const Part> parts() const;  // None, unless it is a recipe.
  [[nodiscard]] std::size_t message_bytes() const;

  // False if it is malformed.
  [[nodiscard]] bool ParseInto(google::protobuf::Message& message) const;

 private:
  Bytes wire_;
  std::shared_ptr<const std::vector<Part>> parts_;
};

}  // namespace shellcube::cluster
