#include "store/store.h"

#include <absl/base/thread_annotations.h>
#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>

#include <algorithm>
#include <format>
#include <future>
#include <list>
#include <ranges>
#include <set>
#include <tuple>

#include "base/file_digest.h"
#include "base/paging.h"
#include "base/random_id.h"
#include "store/disk.h"
#include "store/evening.h"

namespace shellcube::store {
namespace {

// A guess at the directory's size. It only decides what is read ahead.
constexpr std::size_t kDirectoryBytes = 64 << 10;

void Advise(const OpenFile& file, int advice) {
  const std::string_view bytes = file.mapping->view();
  madvise(const_cast<char*>(bytes.data()), bytes.size(), advice);
}

std::unexpected<Error> Damaged(const Digest& digest) {
  return Fail(code::kCorrupt, std::format("this node's copy of file {} is damaged", digest.Hex()));
}

std::unexpected<Error> NoDisk() {
  return Fail(code::kIo, "the node has no working disk", "See `shellcube status`.");
}

// Every format begins with its version and ends with its directory.
void WillReadEnds(const OpenFile& file) {
  const std::string_view bytes = file.mapping->view();
  WillRead(bytes.substr(0, 1));
  WillRead(bytes.substr(bytes.size() - std::min(bytes.size(), kDirectoryBytes)));
}

}  // namespace

class Store::Impl {
 public:
  Impl(const std::vector<std::filesystem::path>& roots, std::string_view owner,
       FileSystem& file_system, const std::filesystem::path& records) {
    for (const auto& root : roots) {
      const auto record = records / std::format("{:016x}.mount", Checksum(root.native()));
      disks.push_back(std::make_unique<Disk>(root, owner, file_system,
                                             std::bind_front(&Impl::Dropped, this),
                                             records.empty() ? records : record));
    }
  }

  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;
  // Work that was left behind on a disk may still call Dropped.
  ~Impl() { disks.clear(); }

  void Dropped(const Digest& digest, Disk::Drop drop) {
    if (drop != Disk::Drop::kDeleted) incarnation = RandomId();
    if (drop == Disk::Drop::kDamaged) ++damaged_files;
    {
      const std::scoped_lock lock(seals_mutex);
      seals.erase(digest);
    }
    Notify(digest);
  }

  void Notify(const Digest& digest) const {
    for (const auto& listener : listeners) listener(digest);
  }

  // The Result of `work` for the number of a disk that has the file.
  template <class Work>
  std::invoke_result_t<Work, std::size_t> OnHolder(const Digest& digest, const Work& work) const {
    const auto holder = [&] {
      return std::ranges::find_if(disks,
                                  [&](const auto& d) { return d->Find(digest).has_value(); });
    };
    std::invoke_result_t<Work, std::size_t> outcome = NotHere(digest);
    // It may leave the disk on which it was just found, or that disk may be given up.
    for (int tries = 0; tries < 2; ++tries) {
      const auto disk = Steadily(holder);
      if (disk == disks.end()) break;
      outcome = work(disk - disks.begin());
      if (outcome || !(outcome.error().Is(code::kNotFound) || outcome.error().Is(code::kIo))) break;
    }
    return outcome;
  }

  Result<OpenFile> OpenVerified(const Digest& digest) const {
    return OnHolder(digest, [&](std::size_t number) {
      Disk* disk = disks[number].get();
      return disk->reading().Await([=]() -> Result<OpenFile> {
        OpenFile file{.mapping = SC_TRY(disk->Map(digest)), .disk = number};
        if (DigestOf(file.mapping->view()) == digest) return file;
        disk->SetAside(digest);
        return Damaged(digest);
      });
    });
  }

  Status Identify(const pb::File& named, const OpenFile& file) {
    const Digest digest = DigestOf(named);
    const std::uint64_t seal = SealOf(file.mapping->view());
    if (seal == named.seal() || HasSeal(digest, seal)) return {};
    Advise(file, MADV_NORMAL);
    if (DigestOf(file.mapping->view()) != digest || !file.intact()) return Damaged(digest);
    NoteSeal(digest, seal);
    return {};
  }

  void NoteSeal(const Digest& digest, std::uint64_t seal) {
    const std::scoped_lock lock(seals_mutex);
    seals[digest] = seal;
  }

  bool HasSeal(const Digest& digest, std::uint64_t seal) {
    const std::scoped_lock lock(seals_mutex);
    const auto found = seals.find(digest);
    return found != seals.end() && found->second == seal;
  }

  // Counts are halved now and then, so that they follow a change of which copies are preferred.
  void CountScan(const ShardName& slice) {
    constexpr std::uint64_t kMostScans = 20'000;
    const std::scoped_lock lock(scans_mutex);
    if (++scan_counts[slice] < kMostScans) return;
    for (auto& [other, count] : scan_counts) count >>= other.table == slice.table ? 1 : 0;
    std::erase_if(scan_counts, [](const auto& counted) { return counted.second == 0; });
  }

  ScanCounts scans() {
    const std::scoped_lock lock(scans_mutex);
    return scan_counts;
  }

  Status Write(const FileName& name, const Bytes& bytes) {
    std::unique_lock lock(mutex);
    const std::vector<Disk*> candidates = Rank(name.shard);
    if (candidates.empty()) return NoDisk();
    const auto reservation = writing.emplace(writing.end(), candidates.front(), name.shard);
    lock.unlock();
    const absl::Cleanup release = [&] {
      const std::scoped_lock relock(mutex);
      writing.erase(reservation);
    };

    Status status;
    for (Disk* disk : candidates) {
      status = disk->writing().Await([=] { return disk->Write(name, bytes.view); });
      if (status) break;
    }
    return status;
  }

  // The file is synced on `to` before it leaves `from`. If a writer raises its tag there meanwhile,
  // the tag follows it.
  Status Move(const Digest& digest, Disk& from, Disk& to) {
    ++move_steps;
    const absl::Cleanup ended = [this] { ++move_steps; };
    std::optional<FileName> name = from.Find(digest);
    if (!name) return {};
    const std::shared_ptr<const Mapping> mapping = SC_TRY(from.Map(digest));
    const std::string bytes(mapping->view());
    if (DigestOf(bytes) != digest) {
      from.SetAside(digest);
      return Fail(code::kCorrupt, "the file is damaged");
    }
    SC_TRY(to.Write(*name, bytes));
    move_steps += 2;
    while (!SC_TRY(from.Remove(*name)) && (name = from.Find(digest))) {
      SC_TRY(to.Retag(digest, name->change));
    }
    return {};
  }

  // A search of the disks in turn can miss a file that moves, so it is then repeated.
  template <class Search>
  std::invoke_result_t<Search> Steadily(const Search& search) const {
    while (true) {
      const std::uint64_t before = move_steps;
      auto found = search();
      if (move_steps == before) return found;
    }
  }

  // Odd during a move. It also grows when the file is on both disks. Nothing waits for a move,
  // since its disk may hang.
  std::atomic<std::uint64_t> move_steps = 0;
  std::vector<std::unique_ptr<Disk>> disks;
  std::vector<std::function<void(const Digest&)>> listeners;
  std::vector<std::function<void(const pb::ShardKey&, const Digest&)>> put_listeners;
  std::atomic<std::uint64_t> incarnation = RandomId();
  std::atomic<std::uint64_t> damaged_files = 0;
  std::atomic<std::uint64_t> scrubbed_bytes = 0;
  std::atomic<std::uint64_t> rows_scanned = 0;

 private:
  // The shard's own disk, then those with the fewest shards of its table and kind. Those are about
  // equal in size, and a query reads all of them, so counting them evens out both space and reads.
  [[nodiscard]] std::vector<Disk*> Rank(const ShardName& shard) const {
    std::vector<std::tuple<bool, std::ptrdiff_t, std::size_t, std::size_t>> ranks;
    for (std::size_t index = 0; index < disks.size(); ++index) {
      if (!disks[index]->healthy()) continue;
      std::set<ShardName> shards;
      for (const FileName& name : disks[index]->Files()) shards.insert(name.shard);
      for (const auto& [disk, other] : writing) {
        if (disk == disks[index].get()) shards.insert(other);
      }
      const auto alike = std::ranges::count_if(shards, [&](const ShardName& other) {
        return other.table == shard.table && other.kind == shard.kind;
      });
      ranks.emplace_back(!shards.contains(shard), alike, shards.size(), index);
    }
    std::ranges::sort(ranks);
    std::vector<Disk*> ranked;
    ranked.reserve(ranks.size());
    for (const auto& rank : ranks) ranked.push_back(disks[std::get<3>(rank)].get());
    return ranked;
  }

  std::mutex scans_mutex;
  ScanCounts scan_counts ABSL_GUARDED_BY(scans_mutex);

  std::mutex seals_mutex;
  absl::flat_hash_map<Digest, std::uint64_t> seals;  // From bytes that had the digest.

  std::mutex mutex;
  std::list<std::pair<Disk*, ShardName>> writing;
};

Store::Store(const std::vector<std::filesystem::path>& disks, std::string_view owner,
             FileSystem& file_system, const std::filesystem::path& records)
    : impl_(std::make_unique<Impl>(disks, owner, file_system, records)) {
  for (const auto& one : impl_->disks) {
    const auto checked = std::async(std::launch::async, [disk = one.get()] {
      std::ignore = disk->reading().Await([disk] {
        disk->Check(/*for_marks=*/0);
        return Status();
      });
    });
    // One that can be read may still be writing its reserve.
    while (checked.wait_for(Watchdog::kBetweenLooks) != std::future_status::ready) {
      one->Watch();
      if (one->writing().is_cut()) one->GiveUp();
    }
  }
}

Store::~Store() = default;

Result<OpenFile> Store::Open(const Digest& digest) {
  OpenFile file = SC_TRY(impl_->OnHolder(digest, [&](std::size_t disk) -> Result<OpenFile> {
    return OpenFile{.mapping = SC_TRY(impl_->disks[disk]->Map(digest)), .disk = disk};
  }));
  WillReadEnds(file);
  return file;
}

Result<OpenFile> Store::OpenIdentified(const pb::File& named) {
  return impl_->OnHolder(DigestOf(named), [&](std::size_t number) {
    Disk* disk = impl_->disks[number].get();
    return disk->reading().Await([=, impl = impl_.get()]() -> Result<OpenFile> {
      OpenFile file{.mapping = SC_TRY(disk->Map(DigestOf(named))), .disk = number};
      WillReadEnds(file);
      SC_TRY(impl->Identify(named, file));
      return file;
    });
  });
}

std::optional<std::size_t> Store::DiskOf(const Digest& digest) const {
  const auto disk =
      impl_->OnHolder(digest, [](std::size_t number) { return Result<std::size_t>(number); });
  return disk ? std::optional(*disk) : std::nullopt;
}

Status Store::OnDisk(std::size_t disk, std::function<Status()> work) {
  return impl_->disks[disk]->reading().Await(std::move(work));
}

Status Store::Skim(const pb::File& named, Pages pages, const std::function<Status(Bytes)>& read) {
  const Digest digest = DigestOf(named);
  return impl_->OnHolder(digest, [&](std::size_t number) {
    Disk* disk = impl_->disks[number].get();
    return disk->reading().Await([=, impl = impl_.get()]() -> Status {
      const OpenFile file{.mapping = SC_TRY(disk->Map(digest)), .disk = number};
      if (pages == Pages::kOnlyTouched) Advise(file, MADV_RANDOM);
      SC_TRY(impl->Identify(named, file));
      SC_TRY(read(file.bytes()));
      return file.intact() ? Status() : Damaged(digest);
    });
  });
}

Result<OpenFile> Store::OpenVerified(const Digest& digest) { return impl_->OpenVerified(digest); }

Result<Bytes> Store::ReadPart(const Digest& digest, std::uint64_t offset, std::uint64_t bytes) {
  return impl_->OnHolder(digest, [&](std::size_t number) {
    Disk* disk = impl_->disks[number].get();
    return disk->reading().Await([=]() -> Result<Bytes> {
      const std::shared_ptr<const Mapping> mapping = SC_TRY(disk->Map(digest));
      if (offset > mapping->view().size())
        return Fail(code::kInvalid, "a part lies outside its file");
      return Bytes::Own(std::string(mapping->view().substr(offset, bytes)));
    });
  });
}

Result<Bytes> Store::Read(const Digest& digest) {
  return SC_TRY(impl_->OpenVerified(digest)).bytes();
}

void Store::ReportCorrupt(const Digest& digest) {
  // The file may be sound and only the reporter's mapping spoilt, so it must be opened afresh.
  if (impl_->OpenVerified(digest)) impl_->Notify(digest);
}

std::uint64_t Store::Scrub(std::size_t disk, const Digest& digest) {
  const std::uint64_t bytes = impl_->disks[disk]->Scrub(digest);
  impl_->scrubbed_bytes += bytes;
  return bytes;
}

std::vector<FileName> Store::FilesOn(std::size_t disk) const { return impl_->disks[disk]->Files(); }

std::vector<Digest> Store::SetAsideOn(std::size_t disk) const {
  return impl_->disks[disk]->FilesSetAside();
}

void Store::Reexamine(std::size_t disk, const Digest& digest) {
  impl_->disks[disk]->Reexamine(digest);
}

void Store::OnDrop(std::function<void(const Digest&)> listener) {
  impl_->listeners.push_back(std::move(listener));
}

void Store::OnPut(std::function<void(const pb::ShardKey&, const Digest&)> listener) {
  impl_->put_listeners.push_back(std::move(listener));
}

void Store::CountScan(const pb::ShardKey& slice, std::size_t disk, std::uint64_t bytes,
                      std::uint64_t rows) {
  impl_->CountScan(ShardName::Of(slice));
  impl_->disks[disk]->CountRead(bytes);
  impl_->rows_scanned.fetch_add(rows, std::memory_order_relaxed);
}

Status Store::Put(std::uint64_t change, const pb::ShardKey& shard, const Digest& digest,
                  const Bytes& bytes) {
  if (Retag(change, digest)) return {};
  SC_TRY(impl_->Write({.shard = ShardName::Of(shard),
                       .digest = digest,
                       .bytes = bytes.view.size(),
                       .change = change},
                      bytes));
  impl_->NoteSeal(digest, SealOf(bytes.view));
  for (const auto& listener : impl_->put_listeners) listener(shard, digest);
  return {};
}

Status Store::Expecting(const FileName& name, std::uint64_t version,
                        const std::function<Status()>& put) {
  std::vector<PurgeProof*> told;
  const absl::Cleanup ended = [&] {
    for (PurgeProof* proof : told) proof->EndWrite(name);
  };
  for (const auto& disk : impl_->disks) {
    SC_TRY(disk->purge_proof().Expect(name, version));
    told.push_back(&disk->purge_proof());
  }
  return put();
}

Status Store::Retag(std::uint64_t change, const Digest& digest) {
  Disk* disk = impl_->disks[SC_TRY(impl_->OpenVerified(digest)).disk].get();
  return disk->writing().Await([=] { return disk->Retag(digest, change); });
}

Status Store::Remove(std::size_t disk, const FileName& name) {
  Disk* holder = impl_->disks[disk].get();
  SC_TRY(holder->writing().Await([=] { return holder->Remove(name); }));
  return {};
}

pb::Inventory Store::List(const pb::InventoryRequest& request) const {
  return impl_->Steadily([&] { return ListOnce(request); });
}

pb::Inventory Store::ListOnce(const pb::InventoryRequest& request) const {
  pb::Inventory inventory;
  // Read first, so that a file lost during the listing also makes this incarnation an old one.
  inventory.set_incarnation(impl_->incarnation);
  const auto add = [&](const FileName& name) { *inventory.add_files() = name.Listed(); };
  for (const auto& disk : impl_->disks) {
    if (request.files().empty()) std::ranges::for_each(disk->Files(), add);
    for (const pb::File& file : request.files()) {
      if (const auto name = disk->Find(DigestOf(file))) add(*name);
    }
  }
  return inventory;
}

std::uint64_t Store::CountWrite() { return Disk::CountWrite(); }

std::optional<std::uint64_t> Store::WritesBefore(const pb::CleanRequest& order) const {
  if (!order.has_as_of()) return Disk::Writes();
  if (order.as_of().incarnation() != impl_->incarnation) return std::nullopt;
  return order.as_of().writes();
}

pb::CleanResponse Store::Clean(const pb::CleanRequest& request) {
  const auto keep = std::make_shared<absl::flat_hash_set<Digest>>();
  for (const pb::File& file : request.keep()) keep->insert(DigestOf(file));
  pb::CleanResponse response;
  const std::optional<std::uint64_t> writes = WritesBefore(request);
  if (!writes) return response;
  response.set_complete(true);
  const std::uint64_t steps = impl_->move_steps;
  pb::CleanRequest order = request;
  order.clear_keep();  // Each disk gets a copy.
  for (const auto& one : impl_->disks) {
    const auto cleaned =
        one->writing().Await([disk = one.get(), keep, order, before = *writes, sum = response] {
          Result<pb::CleanResponse> more = sum;
          disk->Clean(keep, order, before, *more);
          return more;
        });
    if (cleaned) {
      response = *cleaned;
    } else {
      response.set_complete(false);
    }
  }
  // A move may have carried a file past it.
  if (steps % 2 == 1 || impl_->move_steps != steps) response.set_complete(false);
  return response;
}

bool Store::EvenDisks() {
  std::vector<Disk*> disks;
  std::vector<DiskContents> contents;
  for (const auto& disk : impl_->disks) {
    if (!disk->healthy()) continue;
    disks.push_back(disk.get());
    contents.push_back({.files = disk->Files(), .free_bytes = disk->free_bytes()});
  }
  const std::optional<DiskMove> move = PlanDiskMove(contents, impl_->scans());
  return move && std::ranges::all_of(move->files, [&](const FileName& name) {
           return impl_->Move(name.digest, *disks[move->from], *disks[move->to]).has_value();
         });
}

pb::NodeStatus Store::Describe() const {
  pb::NodeStatus status;
  status.set_incarnation(impl_->incarnation);
  status.set_writes(Disk::Writes());
  status.set_rows_scanned(impl_->rows_scanned);
  status.set_scrubbed_bytes(impl_->scrubbed_bytes);
  status.set_damaged_files(impl_->damaged_files);
  for (const auto& disk : impl_->disks) *status.add_disks() = disk->Describe();
  return status;
}

void Store::CheckDisks() {
  for (const auto& disk : impl_->disks) disk->Check(for_marks_);
}

void Store::CheckDisk(std::size_t disk) {
  impl_->disks[disk]->Check(for_marks_);
  impl_->disks[disk]->RetryIfSlow();
}

bool Store::ConfirmDisk(std::size_t disk) { return impl_->disks[disk]->Confirm(); }

void Store::ReserveBeside(const Digest& state, std::uint64_t for_marks) {
  ReserveForMarks(for_marks);
  std::ignore = impl_->OnHolder(state, [&](std::size_t number) {
    Disk* disk = impl_->disks[number].get();
    return disk->writing().Await([=] { return disk->RestoreReserve(for_marks); });
  });
}

void Store::ReleaseReserve(std::size_t disk) { impl_->disks[disk]->ReleaseReserve(); }
void Store::GiveUpDisk(std::size_t disk) { impl_->disks[disk]->GiveUp(); }

void Store::WatchDisks() {
  for (const auto& disk : impl_->disks) disk->Watch();
}

bool Store::HasHungDisk() const {
  return std::ranges::any_of(impl_->disks,
                             [](const auto& disk) { return disk->reading().is_cut(); });
}

Result<Bytes> Store::Spill(const Bytes& bytes) {
  std::vector<std::pair<std::uint64_t, Disk*>> by_space;
  for (const auto& disk : impl_->disks) {
    if (disk->healthy()) by_space.emplace_back(disk->free_bytes(), disk.get());
  }
  std::ranges::sort(by_space, std::greater());
  Result<Bytes> spilled = NoDisk();
  for (const auto& [space, disk] : by_space) {
    spilled = disk->writing().Await([disk, bytes] { return disk->Spill(bytes.view); });
    if (spilled) break;
  }
  return spilled;
}

}  // namespace shellcube::store
