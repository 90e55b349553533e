#include "cluster/saved/sections.h"

#include <algorithm>
#include <format>

#include "base/file_digest.h"
#include "cluster/placement/placement.h"
#include "cluster/rights/shared_rows.h"

namespace shellcube::cluster {
namespace {

constexpr std::uint32_t kFormat = 1;
// Every commit writes the section again, but a file of its own costs a place in the state.
constexpr std::size_t kMostInSection = 16 << 10;
// A commit waits for it.
constexpr int kSectionCompression = 1;
// As text. Every gateway has a copy.
constexpr std::uint64_t kDefaultQuota = std::uint64_t{8} << 30;

Digest NameOf(const pb::SavedFile& file) {
  return {.high = file.hash_high(), .low = file.hash_low()};
}

template <class Shards>
auto FindById(Shards& shards, std::uint32_t id) {
  return std::ranges::find(shards, id, [](const pb::Shard& one) { return one.key().id(); });
}

// Rivals who make a schema at once then choose alike.
pb::Shard NewShard(const pb::State& state, std::string_view token) {
  auto id = static_cast<std::uint32_t>(Checksum(token));
  while (id == 0 || FindById(state.shared_rows(), id) != state.shared_rows().end()) ++id;
  pb::State placed = state;
  pb::Shard& shard = *placed.add_shared_rows();
  shard.mutable_key()->set_kind(pb::SHARD_KIND_SHARED);
  shard.mutable_key()->set_id(id);
  AssignHomes(placed);
  return shard;
}

}  // namespace

const pb::SavedSchema* FindSaved(const pb::State& state, std::string_view token) {
  const auto found = std::ranges::find(state.saved(), token, &pb::SavedSchema::token);
  return found != state.saved().end() ? &*found : nullptr;
}

const pb::SavedObject* FindObject(const pb::SavedSection& section, std::string_view key) {
  const auto found = std::ranges::find(section.objects(), key, &pb::SavedObject::key);
  return found != section.objects().end() ? &*found : nullptr;
}

bool HasName(const pb::SavedObject& object, std::string_view schema, std::string_view name) {
  const pb::SavedNames& names = object.definition().names();
  return names.schema() == schema && names.name() == name &&
         (object.key().starts_with("relation ") || object.key().starts_with("type "));
}

std::optional<std::uint64_t> ChosenQuota(const pb::Access& access, std::string_view token) {
  const auto among = [&](const auto& holders) -> std::optional<std::uint64_t> {
    for (const auto& holder : holders) {
      if (holder.token() == token && holder.quota_bytes() != 0) return holder.quota_bytes();
    }
    return std::nullopt;
  };
  return among(access.users()).or_else([&] { return among(access.groups()); });
}

std::uint64_t QuotaOf(const pb::State& state, std::string_view token) {
  return ChosenQuota(state.access(), token).value_or(kDefaultQuota);
}

Result<SectionPtr> Sections::Of(const pb::State& state, const std::string& token) {
  const pb::SavedSchema* schema = FindSaved(state, token);
  if (schema == nullptr) return std::make_shared<pb::SavedSection>();
  {
    const std::scoped_lock lock(mutex_);
    const auto found = kept_.find(token);
    if (found != kept_.end() && found->second.first == NameOf(schema->section()))
      return found->second.second;
  }
  const Bytes packed = SC_TRY(SchemaFiles(network_, state, token).Read(schema->section()));
  const std::optional<std::string> plain = Decompress(packed.view);
  auto section = std::make_shared<pb::SavedSection>();
  if (!plain || !section->ParseFromString(*plain) || section->format() != kFormat) {
    return Fail(code::kCorrupt,
                std::format("the schema {} is damaged, or of a later release", schema->name()));
  }
  Keep(*schema, section);
  return section;
}

void Sections::Keep(const pb::SavedSchema& schema, SectionPtr section) {
  const std::scoped_lock lock(mutex_);
  kept_[schema.token()] = {NameOf(schema.section()), std::move(section)};
}

SchemaFiles::SchemaFiles(net::Network& network, const pb::State& state, std::string token,
                         std::uint64_t change)
    : files_(network, state.nodes()), token_(std::move(token)), change_(change) {
  Follow(state);
}

void SchemaFiles::Follow(const pb::State& state) {
  const pb::SavedSchema* schema = FindSaved(state, token_);
  if (schema == nullptr) {
    shard_ = NewShard(state, token_);
    return;
  }
  const auto shard = FindById(state.shared_rows(), schema->shard());
  SC_CHECK(shard != state.shared_rows().end());
  shard_ = *shard;
  for (const pb::File& file : shard_.files()) known_[DigestOf(file)] = file;
  shard_.clear_files();
}

Result<Bytes> SchemaFiles::Read(const pb::SavedFile& name) {
  const auto found = known_.find(NameOf(name));
  if (found == known_.end()) return Fail(code::kCorrupt, "a saved schema lacks one of its files");
  return files_.Get(found->second);
}

Result<Bytes> SchemaFiles::Read(const pb::SavedPart& part) {
  return part.has_file() ? Read(part.file()) : Bytes::Own(part.packed());
}

Result<pb::SavedFile> SchemaFiles::Put(std::string bytes) {
  const pb::File file = SC_TRY(files_.Put(change_, shard_, Bytes::Own(std::move(bytes))));
  known_[DigestOf(file)] = file;
  pb::SavedFile name;
  name.set_hash_high(file.hash_high());
  name.set_hash_low(file.hash_low());
  return name;
}

Status SchemaFiles::Write(std::string packed, pb::SavedPart& part) {
  part.set_plain_bytes(PlainBytes(packed));
  if (packed.size() <= kMostInSection) {
    part.set_packed(std::move(packed));
  } else {
    *part.mutable_file() = SC_TRY(Put(std::move(packed)));
  }
  return {};
}

Result<pb::SavedSchema*> SchemaFiles::Store(pb::SavedSection section, Sections& sections,
                                            pb::State& state) {
  auto schema = std::ranges::find(*state.mutable_saved(), token_, &pb::SavedSchema::token);
  if (schema == state.mutable_saved()->end()) {
    shard_ = NewShard(state, token_);
    *state.add_shared_rows() = shard_;
    state.add_saved()->set_token(token_);
    schema = std::prev(state.mutable_saved()->end());
    schema->set_shard(shard_.key().id());
    const auto name_after = [&](const auto& holder) {
      if (holder.token() == token_) schema->set_name(holder.name());
    };
    std::ranges::for_each(state.access().users(), name_after);
    std::ranges::for_each(state.access().groups(), name_after);
  }
  section.set_format(kFormat);
  section.set_token(token_);
  *schema->mutable_section() =
      SC_TRY(Put(Compress(section.SerializeAsString(), kSectionCompression)));
  pb::Shard& shard = *FindById(*state.mutable_shared_rows(), schema->shard());
  shard.clear_files();
  *shard.add_files() = known_.at(NameOf(schema->section()));
  schema->clear_doubts();
  for (const pb::SavedObject& object : section.objects()) {
    schema->mutable_doubts()->MergeFrom(object.doubts());
    for (const pb::SavedPart& part : object.parts()) {
      if (part.has_file()) *shard.add_files() = known_.at(NameOf(part.file()));
    }
  }
  sections.Keep(*schema, std::make_shared<pb::SavedSection>(std::move(section)));
  NoteEditOfSaved(state);
  return &*schema;
}

}  // namespace shellcube::cluster
