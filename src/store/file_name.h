// A stored file's name says all that a node knows about it, so there is no index to keep in step.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "proto/node.pb.h"

namespace shellcube::store {

// The files that a removal of facts must store, even on full disks.
constexpr bool MayUseReserve(std::uint32_t kind) {
  return kind == pb::SHARD_KIND_STATE || kind == pb::SHARD_KIND_WITHDRAWN;
}

struct ShardName {
  std::uint32_t table = 0;
  std::uint32_t kind = 0;
  std::uint32_t id = 0;

  static ShardName Of(const pb::ShardKey& key);
  [[nodiscard]] pb::ShardKey Key() const;
  auto operator<=>(const ShardName&) const = default;
};

// TABLE-KIND-ID-DIGEST-BYTES-CHANGE, and ".damaged" once it is set aside.
struct FileName {
  ShardName shard;
  Digest digest;
  std::uint64_t bytes = 0;
  std::uint64_t change = 0;
  bool damaged = false;

  // Nothing, unless `text` is exactly what Text would give.
  static std::optional<FileName> Parse(std::string_view text);
  [[nodiscard]] std::string Text() const;
  [[nodiscard]] pb::StoredFile Listed() const;
  bool operator==(const FileName&) const = default;
};

}  // namespace shellcube::store
