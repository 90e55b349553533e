#include "load/commit/loaded_files.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <format>

#include "cluster/snapshot.h"
#include "load/commit/fingerprint.h"
#include "load/commit/stored.h"

namespace shellcube::load {
namespace {

constexpr std::string_view kMagic = "SCSRCS01";

Digest DigestIn(const pb::SourceFile& file) {
  return {.high = file.digest_high(), .low = file.digest_low()};
}

std::unexpected<Error> Repeated(std::string cause) {
  return Fail(
      code::kDuplicate, std::move(cause),
      "Loading that would count the same facts twice. If they really are new facts, add --again.");
}

Result<pb::SourceList> FetchList(cluster::Files& files, const pb::Table& table) {
  pb::SourceList list;
  const pb::Shard* shard = cluster::FindShard(table, pb::SHARD_KIND_SOURCES, 0);
  if (shard == nullptr || shard->files().empty()) return list;
  const Bytes bytes = SC_TRY(files.Get(shard->files(0)));
  if (bytes.view.starts_with(kMagic) && list.ParseFromString(bytes.view.substr(kMagic.size())))
    return list;
  return Fail(code::kUnsupported, "the table's list of loaded files has an unknown format",
              "Use the version of Shellcube that wrote it, or a later one.");
}

}  // namespace

Result<LoadedFiles> LoadedFiles::Fetch(cluster::Files& files, const pb::Table& table,
                                       bool allow_repeats) {
  LoadedFiles loaded(table, allow_repeats);
  absl::flat_hash_set<std::uint32_t> held;
  for (const pb::Batch& batch : table.batch_log()) {
    if (batch.retracted_epoch() == 0 && batch.rows() > 0) held.insert(batch.number());
  }
  absl::flat_hash_set<std::uint32_t> listed;
  const pb::SourceList stored = SC_TRY(FetchList(files, table));
  for (const pb::SourceFile& file : stored.files()) {
    if (!held.contains(file.batch())) continue;
    listed.insert(file.batch());
    loaded.places_.try_emplace(DigestIn(file), loaded.list_.files_size());
    *loaded.list_.add_files() = file;
  }
  for (const pb::Batch& batch : table.batch_log()) {
    if (held.contains(batch.number()) && !listed.contains(batch.number())) {
      loaded.unlisted_.try_emplace(SumIn(batch.fingerprint()), &batch);
    }
  }
  return loaded;
}

Status LoadedFiles::Add(const google::protobuf::RepeatedPtrField<pb::SourceFile>& files) {
  for (const pb::SourceFile& file : files) {
    if (!allow_repeats_) {
      SC_TRY(CheckNew(DigestIn(file), file.path()));
      for (const pb::SourceFile& alias : file.aliases())
        SC_TRY(CheckNew(DigestIn(alias), file.path()));
    }
    places_.try_emplace(DigestIn(file), list_.files_size());
    pb::SourceFile& added = *list_.add_files() = file;
    added.set_batch(table_->batches() + 1);
    added.clear_aliases();
  }
  return {};
}

Status LoadedFiles::CheckNew(Digest digest, const std::string& path) const {
  if (const auto batch = unlisted_.find(digest); batch != unlisted_.end()) {
    return Repeated(
        std::format("{} was already loaded, as batch '{}'", path, batch->second->name()));
  }
  const auto place = places_.find(digest);
  if (place == places_.end()) return {};
  const pb::SourceFile& earlier = list_.files(place->second);
  const auto batch = std::ranges::find(table_->batch_log(), earlier.batch(), &pb::Batch::number);
  return Repeated(batch == table_->batch_log().end()
                      ? std::format("{} has the same bytes as {}", path, earlier.path())
                      : std::format("{} was already loaded, in batch '{}'", path, batch->name()));
}

Status LoadedFiles::CheckUnlisted(Digest sum) const {
  const auto batch = unlisted_.find(sum);
  if (batch == unlisted_.end() || allow_repeats_) return {};
  return Repeated(
      std::format("these files were already loaded, as batch '{}'", batch->second->name()));
}

Status LoadedFiles::CheckPartitions(const pb::Batch& batch, const pb::SourceList& files) const {
  absl::flat_hash_set<Digest> listed;
  for (const pb::SourceFile& file : list_.files()) {
    if (file.batch() == batch.number()) listed.insert(DigestIn(file));
  }
  const auto is_listed = [&](const pb::SourceFile& file) {
    return listed.contains(DigestIn(file));
  };
  for (const pb::SourceFile& file : files.files()) {
    if (listed.empty() || is_listed(file) || std::ranges::any_of(file.aliases(), is_listed))
      continue;
    return Fail(
        code::kDuplicate,
        std::format("batch '{}' was already loaded at epoch {}, with {} in another partition",
                    batch.name(), batch.epoch(), file.path()),
        std::string(kReplaceBatch));
  }
  return {};
}

Result<pb::Shard> LoadedFiles::Store(cluster::Files& files, std::uint64_t change) const {
  const pb::Shard* present = cluster::FindShard(*table_, pb::SHARD_KIND_SOURCES, 0);
  pb::Shard shard = present != nullptr ? *present : SoleShard(*table_, pb::SHARD_KIND_DICTIONARY);
  shard.mutable_key()->set_kind(pb::SHARD_KIND_SOURCES);
  shard.clear_files();
  pb::SourceList stored = list_;
  for (pb::SourceFile& file : *stored.mutable_files()) file.clear_path();
  pb::File file = SC_TRY(
      files.Put(change, shard, Bytes::Own(std::string(kMagic) + stored.SerializeAsString())));
  *shard.add_files() = std::move(file);
  return shard;
}

}  // namespace shellcube::load
