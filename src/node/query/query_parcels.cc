#include "node/query/query_parcels.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <sys/resource.h>

#include <algorithm>
#include <ranges>

#include "base/file_digest.h"
#include "base/memory_shares.h"
#include "cluster/gather/routes.h"

namespace shellcube::node {
namespace {

// Statements that began before a commit still ask for the old parcel, and opening it is dear.
constexpr std::chrono::seconds kKeepReplacedOpen{3};
// Outlasts a night. A parcel that is forgotten costs only a reminder from the gateway.
constexpr std::chrono::hours kKeepUnused{24};
// Shards that are used more often than this would only push each other out.
constexpr std::chrono::seconds kKeepAgainstOthers{30};

std::vector<Digest> FilesOf(const pb::Shard& shard) {
  std::vector<Digest> files;
  for (const pb::File& file : shard.files()) files.push_back(DigestOf(file));
  return files;
}

// It takes its bytes from `room` for as long as it lives.
std::shared_ptr<const query::Slice> Charged(const std::shared_ptr<const query::Slice>& slice,
                                            const OpenRoom& room) {
  const auto bytes = static_cast<std::int64_t>(slice->memory_bytes());
  room->bytes -= bytes;
  return {slice.get(), [slice, room, bytes](const query::Slice*) { room->bytes += bytes; }};
}

// If no disk takes the file, it stays on the heap, and takes its bytes from `room`.
Result<Bytes> SpillOrCharge(const Bytes& file, store::Store& store, const OpenRoom& room) {
  if (Result<Bytes> spilled = store.Spill(file); spilled || MemoryShares::IsShort(0))
    return spilled;
  room->bytes -= std::ssize(file.view);
  const auto release = [file, room](const void*) { room->bytes += std::ssize(file.view); };
  return Bytes{.view = file.view, .owner = {file.owner.get(), release}};
}

// The part of opening a shard that waits for one file's disk, and may be left behind there.
struct FileRead {
  Status ReadCube() {
    cube = SC_TRY(cube::CubeFile::Open(bytes));
    return {};
  }
  Status ReadRun() {
    run = SC_TRY(fragment::Run::Open(bytes, codebook));
    std::vector<std::string_view> ranges;
    run->ListEntities(ranges);
    ReadIn(std::move(ranges));
    return {};
  }

  Bytes bytes;
  std::shared_ptr<fragment::Codebook> codebook;
  std::shared_ptr<const cube::CubeFile> cube;
  std::shared_ptr<const fragment::Run> run;
};

auto KeyOf(const pb::ShardKey& key) { return std::tuple(key.table(), int{key.kind()}, key.id()); }

}  // namespace

std::uint64_t MostOpenFiles() {
  constexpr rlim_t kMostMappings = 65'530;  // Linux's default, and about all that a store guards.
  rlimit limit{};
  SC_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return std::min(limit.rlim_cur, kMostMappings) / 2;
}

CachedShard::CachedShard(store::Store& store, pb::Shard shard, std::shared_ptr<LastOpened> last,
                         OpenRoom room, std::shared_ptr<fragment::Codebook> codebook)
    : store_(store),
      shard_(std::move(shard)),
      is_cube_(key().kind() == pb::SHARD_KIND_CUBE),
      files_(FilesOf(shard_)),
      last_(std::move(last)),
      room_(std::move(room)),
      codebook_(std::move(codebook)) {}

bool CachedShard::has_room() const {
  return room_->files >= 0 && (is_cube_ || (room_->bytes >= 0 && !MemoryShares::IsShort(0)));
}

Result<ShardReading> CachedShard::IfOpen() {
  used_ = std::chrono::steady_clock::now();
  ShardReading open = open_.load();
  if (open) SC_TRY(Vouch(*open, {}));
  return open;
}

Result<ShardReading> CachedShard::Open() {
  if (ShardReading open = SC_TRY(IfOpen())) return open;
  std::unique_lock lock(opening_);
  if (auto open = open_.load()) return open;
  auto open = std::make_shared<OpenShard>();
  room_->files -= std::ssize(files_);
  open->charge = {nullptr,
                  [room = room_, files = std::ssize(files_)](void*) { room->files += files; }};
  const std::shared_ptr<const OpenShard> last = last_->shard.load().lock();
  if (const Status mapped = MapFiles(*open, last.get()); !mapped) {
    lock.unlock();
    if (mapped.error().Is(code::kCorrupt)) store_.ReportCorrupt(files_[open->files.size()]);
    return std::unexpected(mapped.error());
  }
  const Status read = Read(*open, last.get());
  if (read) {
    if (has_room()) open_.store(open);
    last_->shard.store(open);
    has_dropped_file_ = false;
  }
  lock.unlock();
  SC_TRY(Vouch(*open, read));
  return open;
}

// Leaves a null run or cube for each file that has yet to be read.
Status CachedShard::MapFiles(OpenShard& open, const OpenShard* last) const {
  open.digests = files_;
  open.runs.resize(is_cube_ ? 0 : files_.size());
  open.cubes.resize(is_cube_ ? files_.size() : 0);
  for (std::size_t i = 0; i < files_.size(); ++i) {
    const std::size_t at =
        last != nullptr ? std::ranges::find(last->digests, files_[i]) - last->digests.begin() : 0;
    if (last != nullptr && at < last->files.size() && last->files[at].intact()) {
      open.files.push_back(last->files[at]);
      if (is_cube_) {
        open.cubes[i] = last->cubes[at];
      } else {
        open.runs[i] = last->runs[at];
      }
    } else {
      open.files.push_back(SC_TRY(store_.OpenIdentified(shard_.files(static_cast<int>(i)))));
    }
    open.sparse.emplace_back(open.files[i].mapping->view());
  }
  return {};
}

Status CachedShard::Read(OpenShard& open, const OpenShard* last) const {
  for (std::size_t i = 0; i < files_.size(); ++i) {
    if (is_cube_ ? open.cubes[i] != nullptr : open.runs[i] != nullptr) continue;
    const auto file = std::make_shared<FileRead>(open.files[i].bytes(), codebook_);
    SC_TRY(store_.OnDisk(open.files[i].disk, [file, is_cube = is_cube_] {
      return is_cube ? file->ReadCube() : file->ReadRun();
    }));
    if (is_cube_) {
      open.cubes[i] = file->cube;
    } else {
      open.runs[i] = file->run;
    }
  }
  if (is_cube_) return {};
  const bool converts = std::ranges::any_of(open.runs, &fragment::Run::is_old);
  if (converts) room_->conversions.acquire();
  const absl::Cleanup release = [&] {
    if (converts) room_->conversions.release();
  };
  // The next list of files takes over any copies that this makes.
  SC_TRY(query::Slice::Align(open.runs, [this](std::string file) {
    return SpillOrCharge(Bytes::Own(std::move(file)), store_, room_);
  }));
  open.marks = shard_.marks();
  SC_TRY(open.FindRemoved(last));
  open.slice = Charged(
      SC_TRY(query::Slice::Open(open.runs, SliceId{key().id()}, last_->cells, open.removed)),
      room_);
  return {};
}

Status CachedShard::Vouch(const OpenShard& open, Status outcome) {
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
void CachedShard::Close() {
  last_->shard.store({});
  open_ = nullptr;
}

void CachedShard::OnDrop() {
  has_dropped_file_ = true;
  Close();
}

bool CachedShard::IsLastOpened() const {
  const auto open = open_.load();
  return open && open == last_->shard.load().lock();
}

void ParcelCache::Prepare(const pb::PrepareRequest& request) {
  const std::scoped_lock lock(mutex_);
  for (const pb::Parcel& parcel : request.parcels()) {
    if (!parcel.joints().empty()) {
      AddJoints(parcel, request.version());
      continue;
    }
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
    const Key key = KeyOf(shard.key());
    History& history = histories_[key];
    history.newest_version = std::max(history.newest_version, entry.version);
    if (!is_new) continue;
    entry.shards.push_back(ShardOf(shard));
    entry.keys.push_back(key);
  }
}

// These come when a join first needs them, so they say nothing of what a version has replaced.
void ParcelCache::AddJoints(const pb::Parcel& parcel, std::uint64_t version) {
  const auto keep = [&](const pb::Parcel& named, JointSlices joints) {
    Entry& entry = parcels_[cluster::DigestOf(named)];
    entry = {.joints = std::move(joints),
             .version = std::max(entry.version, version),
             .used = Clock::now()};
    for (const auto& joint : entry.joints) {
      for (const pb::Shard& shard : joint->description.shards())
        entry.keys.push_back(KeyOf(shard.key()));
    }
  };
  const std::vector<pb::Parcel> singles = cluster::SplitParcel(parcel);
  JointSlices all;
  for (const auto& [single, description] : std::views::zip(singles, parcel.joints())) {
    const auto joint = std::make_shared<JointSlice>(description);
    for (const pb::Shard& shard : description.shards()) {
      joint->shards.push_back(shard.files().empty() ? nullptr : ShardOf(shard));
    }
    keep(single, {joint});
    all.push_back(joint);
  }
  keep(parcel, std::move(all));
}

std::shared_ptr<CachedShard> ParcelCache::ShardOf(const pb::Shard& shard) {
  const Key key = KeyOf(shard.key());
  std::weak_ptr<CachedShard>& known =
      shards_[{key, FilesOf(shard), shard.marks().SerializeAsString()}];
  if (auto same = known.lock()) return same;
  auto codebook = codebooks_[shard.key().table()].lock();
  if (!codebook)
    codebooks_[shard.key().table()] = codebook = std::make_shared<fragment::Codebook>();
  auto made = std::make_shared<CachedShard>(store_, shard, histories_[key].last, room_, codebook);
  known = made;
  return made;
}

std::shared_ptr<const fragment::Run> ParcelCache::ModelFor(const pb::ShardKey& slice) const {
  std::shared_ptr<const OpenShard> model;
  for (const auto& [key, history] : histories_) {
    if (std::get<0>(key) != slice.table() || history.newest_version == 0) continue;
    auto open = history.last->shard.load().lock();
    if (open && !open->runs.empty() && (!model || key == KeyOf(slice))) model = std::move(open);
  }
  return model ? std::ranges::max(model->runs, {}, &fragment::Run::rows) : nullptr;
}

// A load appends its run, so this is mostly the very list that the next version has. Any other
// takes over the files.
void ParcelCache::Warm(const pb::ShardKey& slice, const Digest& run) {
  if (IsPaging()) return;  // It would evict what queries are using.
  std::unique_lock lock(mutex_);
  const auto last = histories_[KeyOf(slice)].last->shard.load().lock();
  std::vector<Digest> files = last ? last->digests : std::vector<Digest>();
  if (std::ranges::contains(files, run)) return;
  files.push_back(run);
  pb::Shard next;
  *next.mutable_key() = slice;
  for (const Digest& file : files) *next.add_files() = FileNamed(file, 0);
  if (last) *next.mutable_marks() = last->marks;
  const std::shared_ptr<CachedShard> shard = ShardOf(next);
  const auto model = ModelFor(slice);
  lock.unlock();

  const Result<ShardReading> open = shard->Open();
  if (!open || !shard->Vouch(**open, (*open)->runs.back()->Warm(model.get()))) return;
  // A file that was deleted while this opened it mustn't stay on the disk for its sake.
  if (!std::ranges::all_of(files, [&](const Digest& file) { return bool{store_.Open(file)}; })) {
    return shard->Close();
  }
  lock.lock();
  histories_[KeyOf(slice)].warmed = shard;
}

bool ParcelCache::Find(const Digest& parcel, CachedShards& shards, JointSlices& joints) {
  const std::scoped_lock lock(mutex_);
  const auto found = parcels_.find(parcel);
  if (found == parcels_.end()) return false;
  found->second.used = Clock::now();
  shards.insert(shards.end(), found->second.shards.begin(), found->second.shards.end());
  joints.insert(joints.end(), found->second.joints.begin(), found->second.joints.end());
  return true;
}

void ParcelCache::OnDrop(const Digest& file) {
  CachedShards users;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [name, weak] : shards_) {
      if (!std::ranges::contains(std::get<1>(name), file)) continue;
      if (auto shard = weak.lock()) users.push_back(std::move(shard));
    }
  }
  for (const auto& shard : users) shard->OnDrop();
}

std::vector<const CachedShard*> ParcelCache::Entry::AllShards() const {
  std::vector<const CachedShard*> all;
  const auto add = [&](const CachedShards& some) {
    for (const auto& shard : some) {
      if (shard) all.push_back(shard.get());
    }
  };
  add(shards);
  for (const auto& joint : joints) add(joint->shards);
  return all;
}

void ParcelCache::CloseWhile(absl::FunctionRef<bool(const CachedShard&)> goes) {
  std::vector<std::pair<Clock::time_point, std::shared_ptr<CachedShard>>> open;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [name, weak] : shards_) {
      if (auto shard = weak.lock(); shard && shard->is_open())
        open.emplace_back(shard->used(), shard);
    }
  }
  std::ranges::sort(open);
  for (const auto& [used, shard] : open) {
    if (!goes(*shard)) return;
    shard->Rest();
  }
}

void ParcelCache::Sweep(Clock::time_point now) {
  SweepReplaced(now);
  if (room_->files >= spare_files_) return;
  CloseWhile([&](const CachedShard& shard) {
    return room_->files < spare_files_ && now - shard.used() > kKeepAgainstOthers;
  });
}

void ParcelCache::SweepReplaced(Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  const auto is_idle = [&](const Entry& entry) {
    return now - entry.used > kKeepReplacedOpen &&
           std::ranges::any_of(entry.keys, [&](const Key& key) {
             return histories_[key].newest_version > entry.version;
           });
  };
  absl::erase_if(parcels_, [&](const auto& named) {
    const Entry& entry = named.second;
    return now - entry.used > kKeepUnused ||
           (is_idle(entry) &&
            std::ranges::any_of(entry.AllShards(), &CachedShard::has_dropped_file));
  });
  absl::flat_hash_set<const CachedShard*> wanted;
  for (const auto& [key, history] : histories_) wanted.insert(history.warmed.get());
  for (const auto& [digest, entry] : parcels_) {
    if (is_idle(entry)) continue;
    for (const CachedShard* shard : entry.AllShards()) wanted.insert(shard);
  }
  for (const auto& [name, weak] : shards_) {
    if (const auto shard = weak.lock(); shard && !wanted.contains(shard.get())) shard->Rest();
  }
  for (auto& [key, history] : histories_) {
    if (history.warmed && !history.warmed->IsLastOpened()) history.warmed = nullptr;
  }
  const auto is_gone = [](const auto& named) { return named.second.expired(); };
  absl::erase_if(shards_, is_gone);
  absl::erase_if(codebooks_, is_gone);
}

}  // namespace shellcube::node
