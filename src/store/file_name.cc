#include "store/file_name.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <format>
#include <vector>

#include "base/file_digest.h"

namespace shellcube::store {
namespace {
constexpr std::string_view kDamaged = ".damaged";
}  // namespace

ShardName ShardName::Of(const pb::ShardKey& key) {
  return {.table = key.table(), .kind = static_cast<std::uint32_t>(key.kind()), .id = key.id()};
}

pb::ShardKey ShardName::Key() const {
  pb::ShardKey key;
  key.set_table(table);
  key.set_kind(static_cast<pb::ShardKind>(kind));
  key.set_id(id);
  return key;
}

std::optional<FileName> FileName::Parse(std::string_view text) {
  FileName name;
  std::string_view stem = text;
  name.damaged = absl::ConsumeSuffix(&stem, kDamaged);
  const std::vector<std::string_view> fields = absl::StrSplit(stem, '-');
  const bool parsed = fields.size() == 6 && fields[3].size() == 32 &&
                      absl::SimpleAtoi(fields[0], &name.shard.table) &&
                      absl::SimpleAtoi(fields[1], &name.shard.kind) &&
                      absl::SimpleAtoi(fields[2], &name.shard.id) &&
                      absl::SimpleHexAtoi(fields[3].substr(0, 16), &name.digest.high) &&
                      absl::SimpleHexAtoi(fields[3].substr(16), &name.digest.low) &&
                      absl::SimpleAtoi(fields[4], &name.bytes) &&
                      absl::SimpleAtoi(fields[5], &name.change);
  if (!parsed || name.Text() != text) return std::nullopt;
  return name;
}

pb::StoredFile FileName::Listed() const {
  pb::StoredFile stored;
  *stored.mutable_shard() = shard.Key();
  *stored.mutable_file() = FileNamed(digest, bytes);
  stored.set_change(change);
  return stored;
}

std::string FileName::Text() const {
  return std::format("{}-{}-{}-{}-{}-{}{}", shard.table, shard.kind, shard.id, digest.Hex(), bytes,
                     change, damaged ? kDamaged : "");
}

}  // namespace shellcube::store
