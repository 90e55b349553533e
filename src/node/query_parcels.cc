#include "node/query_parcels.h"

#include <algorithm>

#include "base/file_digest.h"
#include "cluster/gather/routes.h"

namespace shellcube::node {
namespace {

constexpr std::chrono::seconds kKeepReplaced{3};
constexpr std::chrono::hours kKeepUnused{24};

}  // namespace

CachedShard::CachedShard(store::Store& store, const pb::Shard& shard)
    : store_(store), key_(shard.key()), is_cube_(shard.key().kind() == pb::SHARD_KIND_CUBE) {
  for (const pb::File& file : shard.files()) files_.push_back(DigestOf(file));
}

Result<ShardReading> CachedShard::Open() {
  if (auto open = open_.load()) {
    SC_TRY(VouchForFiles(*open, {}));  // The kernels trust bytes that they have verified once.
    return ShardReading(std::move(open));
  }
  std::unique_lock lock(opening_);
  if (auto open = open_.load()) return ShardReading(std::move(open));
  auto open = std::make_shared<OpenShard>();
  for (const Digest& file : files_) {
    open->files.push_back(SC_TRY(store_.Open(file)));
    open->sparse.emplace_back(open->files.back().mapping->view());
  }
  const Status read = Read(*open);
  if (read) open_.store(open);
  lock.unlock();
  SC_TRY(VouchForFiles(*open, read));
  return ShardReading(std::move(open));
}

Status CachedShard::Read(OpenShard& open) const {
  std::vector<std::shared_ptr<const fragment::Run>> runs;
  for (const store::OpenFile& file : open.files) {
    if (is_cube_) {
      open.cubes.push_back(SC_TRY(cube::CubeFile::Open(file.bytes())));
      open.rereads.Add(file.mapping->view(), open.cubes.back());
    } else {
      runs.push_back(SC_TRY(fragment::Run::Open(file.bytes())));
      open.rereads.Add(file.mapping->view(), runs.back());
    }
  }
  if (!is_cube_) open.slice = SC_TRY(query::Slice::Open(std::move(runs)));
  return {};
}

Status CachedShard::Vouch(const OpenShard& open, Status outcome) {
  if (!open.rereads.Check()) outcome = Fail(code::kCorrupt, "a disk gave other bytes than before");
  return VouchForFiles(open, std::move(outcome));
}

Status CachedShard::VouchForFiles(const OpenShard& open, Status outcome) {
  const bool corrupt = !outcome && outcome.error().Is(code::kCorrupt);
  if (!corrupt && std::ranges::all_of(open.files, &store::OpenFile::intact)) return outcome;
  // Verifying reads whole files, so one thread does it while the others fail at once.
  if (!verifying_.exchange(true)) {
    for (std::size_t i = 0; i < files_.size(); ++i) {
      if (corrupt || !open.files[i].intact()) store_.ReportCorrupt(files_[i]);
    }
    Close();
    verifying_ = false;
  }
  return corrupt ? outcome : Fail(code::kCorrupt, "a file changed or failed while it was read");
}

// It takes no lock, since the store may call it from inside Open.
void CachedShard::Close() { open_ = nullptr; }

void ParcelCache::Prepare(const pb::PrepareRequest& request) {
  const std::scoped_lock lock(mutex_);
  for (const pb::Parcel& parcel : request.parcels()) {
    Add(parcel, request.version());
    for (const pb::Parcel& single : cluster::SplitParcel(parcel)) Add(single, request.version());
  }
}

void ParcelCache::Add(const pb::Parcel& parcel, std::uint64_t version) {
  const auto [found, is_new] = parcels_.try_emplace(cluster::DigestOf(parcel));
  Entry& entry = found->second;
  entry.used = Clock::now();
  entry.version = std::max(entry.version, version);
  for (const pb::Shard& shard : parcel.shards()) {
    const Key key(shard.key().table(), shard.key().kind(), shard.key().id());
    std::uint64_t& newest = newest_versions_[key];
    newest = std::max(newest, entry.version);
    if (!is_new) continue;
    auto cached = std::make_shared<CachedShard>(store_, shard);
    std::weak_ptr<CachedShard>& earlier = shards_[cached->files()];
    if (auto same = earlier.lock()) cached = std::move(same);
    earlier = cached;
    entry.shards.push_back(std::move(cached));
    entry.keys.push_back(key);
  }
}

bool ParcelCache::Find(const Digest& parcel, CachedShards& shards) {
  const std::scoped_lock lock(mutex_);
  const auto found = parcels_.find(parcel);
  if (found == parcels_.end()) return false;
  found->second.used = Clock::now();
  shards.insert(shards.end(), found->second.shards.begin(), found->second.shards.end());
  return true;
}

void ParcelCache::OnDrop(const Digest& file) {
  CachedShards users;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [files, weak] : shards_) {
      if (!std::ranges::contains(files, file)) continue;
      if (auto shard = weak.lock()) users.push_back(std::move(shard));
    }
  }
  for (const auto& shard : users) shard->Close();
}

void ParcelCache::Sweep() {
  const std::scoped_lock lock(mutex_);
  const auto now = Clock::now();
  absl::erase_if(parcels_, [&](const auto& named) {
    const Entry& entry = named.second;
    const bool replaced = std::ranges::any_of(
        entry.keys, [&](const Key& key) { return newest_versions_[key] > entry.version; });
    return now - entry.used > (replaced ? kKeepReplaced : kKeepUnused);
  });
  absl::erase_if(shards_, [](const auto& named) { return named.second.expired(); });
}

}  // namespace shellcube::node
