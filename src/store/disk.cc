#include "store/disk.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <format>
#include <map>
#include <ranges>

#include "store/recovery_tag.h"

namespace shellcube::store {
namespace {

constexpr std::string_view kFolder = "files-v1";
constexpr std::string_view kMark = "owner-";
// Every release leaves alone a disk with a mark that it doesn't know. So this one keeps earlier
// releases, which would take a witness's record for an empty disk, away from this one's files.
constexpr std::string_view kFormatMark = "owner-is-a-later-release-so-keep-this-disk-3";
constexpr std::string_view kTemporary = ".partial";
constexpr std::string_view kHangs = "it hangs";
// Below what the controller calls slow.
constexpr std::uint64_t kDoubtfulWriteUs = 250'000;
// Longer than a busy disk's queue, or one that spins up, keeps a read waiting.
constexpr std::chrono::seconds kDoubtfulStall{6};
// Enough to show a disk that is short of bandwidth, and not only of operations.
constexpr std::size_t kTrialBytes = 256 << 10;

std::atomic<std::uint64_t> all_writes = 0;
// One count for all disks, since a link may give two the same folder while they are in use.
std::atomic<std::uint64_t> all_temporaries = 0;

// The folder that each of the process's disks uses. Two in one would spoil each other's files.
class Occupants {
 public:
  // Records it, and gives another disk's path if that has the folder too.
  std::optional<std::string> Enter(const std::filesystem::path& root,
                                   const FileSystem::Space& folder) {
    const std::scoped_lock lock(mutex_);
    const Identity own = folders_[&root] = {folder.device, folder.inode};
    for (const auto& [other, identity] : folders_) {
      if (other != &root && identity == own && folder.inode != 0) return other->string();
    }
    return std::nullopt;
  }

  void Leave(const std::filesystem::path& root) {
    const std::scoped_lock lock(mutex_);
    folders_.erase(&root);
  }

  static Occupants& All() {
    static Occupants all;
    return all;
  }

 private:
  using Identity = std::pair<std::uint64_t, std::uint64_t>;

  std::mutex mutex_;
  std::map<const std::filesystem::path*, Identity> folders_;
};

}  // namespace

std::unexpected<Error> NotHere(const Digest& digest) {
  return Fail(code::kNotFound, std::format("file {} is not on this node", digest.Hex()));
}

Disk::Disk(std::filesystem::path root, std::string_view owner, FileSystem& file_system,
           Listener listener, std::filesystem::path mount_record)
    : root_(std::move(root)),
      folder_(root_ / kFolder),
      mark_(std::format("{}{}", kMark, owner)),
      file_system_(file_system),
      listener_(std::move(listener)),
      mount_(root_, std::move(mount_record)),
      reserve_(root_, file_system) {}

Disk::~Disk() { Occupants::All().Leave(root_); }

// Whoever holds it keeps readers waiting, and so must answer to their watchdog.
std::unique_lock<std::mutex> Disk::LockNames() {
  const Watchdog::Task waiting(nullptr);
  return std::unique_lock(names_mutex_);
}

Status Disk::Exclusively(const std::function<Status()>& work) {
  std::unique_lock lock = LockNames();
  const Watchdog::Task watched(&reading_.watchdog());
  Status status = work();
  const auto dropped = std::exchange(dropped_, {});
  lock.unlock();
  const Watchdog::Task telling(nullptr);
  for (const auto& [digest, drop] : dropped) listener_(digest, drop);
  return status;
}

// Takes the disk out of use if `status` is its fault.
Status Disk::Observe(Status status) {
  if (status || status.error().Is(code::kOverloaded)) return status;
  if (status.error().Is(code::kDiskFull) && is_readable()) {
    free_bytes_ = 0;
    return status;
  }
  return Exclusively([&] {
    const std::string& cause = status.error().cause;
    if (Describe().failure() != cause)
      spdlog::error("disk {} is out of use: {}", root_.string(), cause);
    for (const FileName& name : Files()) Forget(name.digest, Drop::kLost);
    const std::scoped_lock lock(mutex_);
    failure_ = cause;
    return status;
  });
}

bool Disk::Confirm() { return healthy() && Observe(CheckMarks()); }

void Disk::Check(std::uint64_t for_marks) {
  const Watchdog::Task watched(&reading_.watchdog());
  const bool agrees = is_readable() && Observe(CheckMarks()) && AgreesWithFolder();
  (void)Observe(Exclusively([&]() -> Status {
    const bool was_out_of_use = !is_readable();
    if (was_out_of_use) SC_TRY(Revive());
    if (!is_marked_) SC_TRY(Claim());
    if (was_out_of_use || !agrees) SC_TRY(Reconcile());
    const FileSystem::Space space = SC_TRY(file_system_.Measure(folder_));
    free_bytes_ = space.free_bytes;
    device_ = space.device;
    Occupants::All().Enter(root_, space);  // Disks may have changed places.
    const std::scoped_lock lock(mutex_);
    if (!was_out_of_use) return failure_.empty() ? Status() : Fail(code::kIo, failure_);
    failure_.clear();
    reading_.Mend();
    writing_.Mend();
    return {};
  }));
  if (healthy()) std::ignore = RestoreReserve(for_marks);
}

Status Disk::RestoreReserve(std::uint64_t for_marks) {
  std::uint64_t state_bytes = 0;
  std::uint64_t list_bytes = 0;
  for (const FileName& name : Files()) {
    if (name.shard.kind == pb::SHARD_KIND_STATE) state_bytes = std::max(state_bytes, name.bytes);
    if (name.shard.kind == pb::SHARD_KIND_WITHDRAWN) list_bytes += name.bytes;
  }
  const Watchdog::Task restoring(&writing_.watchdog());
  return reserve_.Restore(state_bytes, list_bytes, for_marks, [this] { return CheckMarks(); });
}

void Disk::GiveUp() {
  spdlog::error("disk {} is out of use: {}", root_.string(), kHangs);
  std::unique_lock lock(mutex_);
  failure_ = kHangs;
  const auto lost = std::exchange(files_, {});
  reading_.Cut();
  writing_.Cut();
  lock.unlock();
  for (const auto& [digest, name] : lost) listener_(digest, Drop::kLost);
}

void Disk::Watch() {
  if (reading_.watchdog().Look()) GiveUp();
  const std::chrono::microseconds stall = reading_.watchdog().LongestStall();
  stalled_read_us_ = stall >= kDoubtfulStall ? stall.count() : 0;
  if (writing_.watchdog().Look()) {
    spdlog::error("disk {} takes no more files, since a write hangs", root_.string());
    writing_.Cut();
  } else if (!reading_.is_cut() && !writing_.watchdog().HasHungTask()) {
    writing_.Mend();
  }
}

Status Disk::Revive() {
  is_marked_ = false;
  purged_.Void();
  Occupants::All().Leave(root_);
  SC_TRY(mount_.Check(mark_));
  SC_TRY(file_system_.MakeFolder(root_));
  SC_TRY(CheckMarks());
  SC_TRY(file_system_.MakeFolder(folder_));
  if (const auto other = Occupants::All().Enter(root_, SC_TRY(file_system_.Measure(folder_)))) {
    Occupants::All().Leave(root_);
    return Fail(code::kIo, std::format("it is the same folder as {}; give it its own", *other));
  }
  SC_TRY(Claim());
  mount_.Update();
  const auto probe = folder_ / std::format("probe{}", kTemporary);
  // A full disk can still be read.
  if (Status wrote = file_system_.Write(probe, "probe");
      !wrote && !wrote.error().Is(code::kDiskFull)) {
    return wrote;
  }
  for (const auto& entry : SC_TRY(file_system_.ListAll(folder_))) {
    if (entry.name.ends_with(kTemporary)) SC_TRY(file_system_.Remove(folder_ / entry.name));
  }
  // A process that crashed may have left names that aren't durable yet.
  return file_system_.SyncFolder(folder_);
}

// Clean-up would delete another cluster's files, and two nodes on one folder are only one copy.
Result<bool> Disk::HasMarks() {
  int found = 0;
  for (const auto& entry : SC_TRY(file_system_.ListAll(root_))) {
    if (entry.name == mark_ || entry.name == kFormatMark) {
      ++found;
    } else if (entry.name.starts_with(kMark)) {
      return Fail(code::kIo,
                  std::format("it is marked {}, for another node, cluster or release; use another "
                              "folder, or empty this one",
                              entry.name));
    }
  }
  return found == 2;
}

Status Disk::CheckMarks() {
  const bool was_marked = is_marked_;
  if (SC_TRY(HasMarks()) || !was_marked) return {};
  return Fail(code::kIo, "it has been emptied, unmounted or replaced");
}

Status Disk::Claim() {
  if (!SC_TRY(HasMarks())) {
    const Status marked = file_system_.Write(root_ / mark_, "").and_then([&] {
      return file_system_.Write(root_ / kFormatMark, "");
    });
    if (!marked) return marked.error().Is(code::kDiskFull) ? Status() : marked;
    SC_TRY(file_system_.SyncFolder(root_));
  }
  is_marked_ = true;
  return {};
}

// It takes no lock for the listing, which can take minutes on a busy node. So it passes over the
// files that are stored, retagged or deleted meanwhile.
bool Disk::AgreesWithFolder() {
  std::unique_lock lock(mutex_);
  auto unseen = files_;
  auto unseen_aside = set_aside_;
  lock.unlock();
  const auto entries = file_system_.ListAll(folder_);
  if (!entries || !CheckMarks()) return false;
  for (const auto& entry : *entries) {
    const auto name = FileName::Parse(entry.name);
    if (!name || !entry.is_examined) continue;
    if (name->bytes != entry.bytes) {
      if (!name->damaged) return false;
      continue;
    }
    auto& known = name->damaged ? unseen_aside : unseen;
    if (const auto found = known.find(name->digest);
        found != known.end() && found->second == *name) {
      known.erase(found);
    } else if (const auto now = Find(name->digest);
               !now || (!name->damaged && name->change > now->change)) {
      return false;
    }
  }
  return unseen_aside.empty() && std::ranges::none_of(unseen, [this](const auto& one) {
           return Find(one.first) == one.second;
         });
}

Status Disk::Reconcile() {
  absl::flat_hash_map<Digest, FileName> found;
  absl::flat_hash_map<Digest, FileName> set_aside;
  const auto entries = SC_TRY(file_system_.ListAll(folder_));
  SC_TRY(CheckMarks());
  for (const auto& entry : entries) {
    const auto name = FileName::Parse(entry.name);
    if (!name || !entry.is_examined) continue;
    if (name->damaged) {
      if (name->bytes == entry.bytes) set_aside.emplace(name->digest, *name);
    } else if (name->bytes != entry.bytes) {
      SC_TRY(Quarantine(*name));
    } else if (FileName& best = found.try_emplace(name->digest, *name).first->second;
               name->change > best.change) {
      best = *name;
    }
  }
  for (const FileName& name : Files()) {
    if (!found.contains(name.digest)) Forget(name.digest, Drop::kLost);
  }
  absl::erase_if(set_aside, [&](const auto& one) { return found.contains(one.first); });
  const std::scoped_lock lock(mutex_);
  if (!std::ranges::all_of(found, [&](const auto& one) { return files_.contains(one.first); })) {
    purged_.Void();
  }
  files_ = std::move(found);
  set_aside_ = std::move(set_aside);
  return {};
}

Status Disk::CheckRoom(std::uint64_t bytes) const {
  const std::uint64_t shortfall = reserve_.shortfall();
  if (shortfall == 0 || SC_TRY(file_system_.Measure(folder_)).free_bytes >= shortfall + bytes)
    return {};
  return Fail(code::kDiskFull, std::format("disk {} is full", root_.string()),
              "Free some space, or add nodes.");
}

Status Disk::Write(const FileName& name, std::string_view bytes) {
  SC_TRY(purged_.BeginWrite(name));
  const absl::Cleanup ended = [&] { purged_.EndWrite(name); };
  if (!MayUseReserve(name.shard.kind)) {
    SC_TRY(Observe(CheckRoom(bytes.size())));
    return WriteOnce(name, bytes);
  }
  // The file system needs some blocks for itself, and another program may take what is freed.
  constexpr std::uint64_t kBesideAFile = 16 << 10;
  for (std::uint64_t wanted = bytes.size() + kBesideAFile;; wanted *= 2) {
    if (Status status = WriteOnce(name, bytes); status || !status.error().Is(code::kDiskFull))
      return status;
    if (!reserve_.Release(wanted)) return WriteOnce(name, bytes);
  }
}

Status Disk::WriteOnce(const FileName& name, std::string_view bytes) {
  const auto temporary = folder_ / std::format("{}-{}{}", mark_, ++all_temporaries, kTemporary);
  SC_TRY(Observe(CheckMarks()));
  Status status = WriteTimed(temporary, bytes);
  // The file is then on our disk, so the renaming finds nothing on any that takes its place.
  if (status) status = CheckMarks();
  if (status) status = Exclusively([&] { return Install(temporary, name); });
  if (status) status = file_system_.SyncFolder(folder_);
  if (status) status = CheckMarks();
  if (!status) (void)file_system_.Remove(temporary);
  // The next round of a rewrite is planned from this figure, well before the next check.
  if (const auto space = file_system_.Measure(folder_)) free_bytes_ = space->free_bytes;
  return Observe(std::move(status));
}

Status Disk::WriteTimed(const std::filesystem::path& path, std::string_view bytes) {
  const auto began = std::chrono::steady_clock::now();
  Status status = file_system_.Write(path, bytes);
  const std::uint64_t took_us =
      (std::chrono::steady_clock::now() - began) / std::chrono::microseconds(1);
  ++writes_;
  writing_us_ += took_us;
  last_write_us_ = took_us / (1 + (bytes.size() >> 20));
  return status;
}

// A disk that is thought slow gets no files, so nothing else would show that it has recovered.
void Disk::RetryIfSlow() {
  if (last_write_us_ < kDoubtfulWriteUs || !healthy()) return;
  const auto temporary = folder_ / std::format("{}-{}{}", mark_, ++all_temporaries, kTemporary);
  const Watchdog::Task watched(&writing_.watchdog());
  std::ignore = WriteTimed(temporary, std::string(kTrialBytes, 'x'));
  std::ignore = file_system_.Remove(temporary);
}

std::uint64_t Disk::Writes() { return all_writes; }
std::uint64_t Disk::CountWrite() { return ++all_writes; }

Status Disk::Install(const std::filesystem::path& temporary, const FileName& name) {
  written_[name.digest] = CountWrite();
  if (const auto present = Find(name.digest)) {
    SC_TRY(file_system_.Rename(temporary, PathOf(*present)));
    return RaiseTag(*present, name.change);
  }
  SC_TRY(file_system_.Rename(temporary, PathOf(name)));
  Remember(name);
  return {};
}

Status Disk::RaiseTag(FileName name, std::uint64_t change) {
  if (name.change >= change) return {};
  const auto from = PathOf(name);
  name.change = change;
  SC_TRY(file_system_.Rename(from, PathOf(name)));
  Remember(name);
  return {};
}

Status Disk::Retag(const Digest& digest, std::uint64_t change) {
  SC_TRY(Exclusively([&]() -> Status {
    const auto name = Find(digest);
    if (!name) return NotHere(digest);
    written_[digest] = CountWrite();
    return RaiseTag(*name, change);
  }));
  // Even with the tag unchanged, whoever set it may not have synced yet.
  return Observe(file_system_.SyncFolder(folder_));
}

Result<bool> Disk::Remove(const FileName& name) {
  bool removed = false;
  SC_TRY(Observe(Exclusively([&]() -> Status {
    if (Find(name.digest) != name) return {};
    SC_TRY(file_system_.Remove(PathOf(name)));
    Forget(name.digest, Drop::kDeleted);
    removed = true;
    return {};
  })));
  if (removed) SC_TRY(Observe(file_system_.SyncFolder(folder_)));
  return removed;
}

// The caller may hold a lock that the listener takes, so a loss is told of later, by Check.
Result<std::shared_ptr<const Mapping>> Disk::Map(const Digest& digest) {
  const std::unique_lock lock = LockNames();
  const Watchdog::Task watched(&reading_.watchdog());
  const auto name = Find(digest);
  if (!name) return NotHere(digest);
  auto mapping = file_system_.Map(PathOf(*name));
  if (!mapping && !mapping.error().Is(code::kOverloaded)) Forget(digest, Drop::kLost);
  return mapping;
}

std::uint64_t Disk::Scrub(const Digest& digest) {
  const auto name = Find(digest);
  if (!name) return 0;
  const Watchdog::Task watched(&reading_.watchdog());
  // A file that isn't found was retagged or deleted just now, or else Check will miss it too.
  const auto found = file_system_.DigestOnDisk(PathOf(*name));
  if (found ? *found != digest : found.error().Is(code::kIo)) SetAside(digest);
  return name->bytes;
}

void Disk::SetAside(const Digest& digest) {
  (void)Observe(Exclusively([&] {
    const auto name = Find(digest);
    return name ? Quarantine(*name) : Status();
  }));
}

void Disk::Reexamine(const Digest& digest) {
  std::unique_lock lock(mutex_);
  const auto aside = set_aside_.extract(digest);
  lock.unlock();
  if (aside.empty() || !healthy()) return;
  const Watchdog::Task watched(&reading_.watchdog());
  FileName name = aside.mapped();
  const auto from = PathOf(name);
  if (file_system_.DigestOnDisk(from) != digest) return;
  name.damaged = false;
  (void)Exclusively([&]() -> Status {
    if (Find(digest) || !healthy()) return {};
    SC_TRY(file_system_.Rename(from, PathOf(name)));  // Clean-up may have deleted it.
    spdlog::info("{} is sound after all, and is in use again", PathOf(name).string());
    written_[digest] = CountWrite();  // An order to clean may have listed its other name.
    Remember(name);
    dropped_.emplace_back(digest, Drop::kCleared);
    return {};
  });
}

Status Disk::Quarantine(FileName name) {
  const auto from = PathOf(name);
  spdlog::error("{} is damaged, and is set aside", from.string());
  Forget(name.digest, Drop::kDamaged);
  name.damaged = true;
  return file_system_.Rename(from, PathOf(name));
}

Result<Bytes> Disk::Spill(std::string_view bytes) {
  SC_TRY(CheckRoom(bytes.size()));
  return file_system_.Spill(folder_, bytes);
}

Result<std::vector<FileName>> Disk::ListFolder() {
  std::vector<FileName> names;
  for (const auto& entry : SC_TRY(file_system_.ListAll(folder_))) {
    if (const auto name = FileName::Parse(entry.name)) names.push_back(*name);
  }
  SC_TRY(CheckMarks());  // Or the names may be another owner's.
  return names;
}

void Disk::Clean(const KeptFiles& keep, const pb::CleanRequest& order, std::uint64_t writes,
                 pb::CleanResponse& response) {
  purged_.BeginOrder(order, keep);
  bool has_recovery = false;
  std::vector<FileName> spared;
  const auto clean = [&]() -> Status {
    const std::uint64_t before = response.files();
    for (const FileName& name : SC_TRY(ListFolder())) {
      // A damaged copy stays until a good one is here, in case it is the last that anyone has.
      const bool replaced = name.damaged && Find(name.digest);
      const bool may_commit =
          name.change >= order.horizon() && !IsOvertaken(name.change, order.version());
      // That state may be from before an erasure.
      if (may_commit && IsRecoveryTag(name.change) && order.erasure_version() > 0) {
        response.set_needs_later_version(true);
        has_recovery = true;
      }
      if (!replaced && (keep->contains(name.digest) || may_commit)) continue;
      SC_TRY(Exclusively([&]() -> Status {
        const auto written = written_.find(name.digest);
        if (!replaced && written != written_.end() && written->second > writes) {
          spared.push_back(name);
          return {};
        }
        // Retagging renames a file, so this name can't be that of one retagged since the listing.
        SC_TRY(file_system_.Remove(PathOf(name)));
        if (Find(name.digest) == name) Forget(name.digest, Drop::kDeleted);
        response.set_files(response.files() + 1);
        response.set_bytes(response.bytes() + name.bytes);
        return {};
      }));
    }
    return response.files() > before ? file_system_.SyncFolder(folder_) : Status();
  };
  // The listing may have missed a file that was stored or renamed meanwhile.
  const auto left = [&] {
    std::vector<FileName> names = Files();
    names.insert(names.end(), spared.begin(), spared.end());
    return names;
  };
  const bool is_purged =
      healthy() && Observe(clean()) && !has_recovery && purged_.EndOrder(order, left);
  if (!is_purged || !spared.empty()) response.set_complete(false);
}

void Disk::Remember(const FileName& name) {
  const std::scoped_lock lock(mutex_);
  files_[name.digest] = name;
}

void Disk::Forget(const Digest& digest, Drop drop) {
  dropped_.emplace_back(digest, drop);
  if (drop == Drop::kDeleted) written_.erase(digest);
  const std::scoped_lock lock(mutex_);
  files_.erase(digest);
}

std::optional<FileName> Disk::Find(const Digest& digest) const {
  const std::scoped_lock lock(mutex_);
  const auto found = files_.find(digest);
  return found == files_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<FileName> Disk::Files() const {
  const std::scoped_lock lock(mutex_);
  return files_ | std::views::values | std::ranges::to<std::vector>();
}

std::vector<Digest> Disk::FilesSetAside() const {
  const std::scoped_lock lock(mutex_);
  return set_aside_ | std::views::keys | std::ranges::to<std::vector>();
}

bool Disk::is_readable() const {
  const std::scoped_lock lock(mutex_);
  return failure_.empty();
}

pb::DiskStatus Disk::Describe() const {
  pb::DiskStatus status;
  status.set_path(root_.string());
  status.set_bytes_read(bytes_read_);
  status.set_free_bytes(free_bytes_);
  status.set_device(device_);
  status.set_writes(writes_);
  status.set_writing_us(writing_us_);
  // The controller judges a disk by this figure. A build that waits for a read would finish no
  // write.
  status.set_last_write_us(std::max(last_write_us_.load(), stalled_read_us_.load()));
  status.set_purged_version(purged_.version());
  const std::scoped_lock lock(mutex_);
  for (const auto& [digest, name] : files_) status.set_bytes(status.bytes() + name.bytes);
  status.set_files(files_.size());
  status.set_failure(failure_.empty() && writing_.is_cut() ? kHangs : std::string_view(failure_));
  return status;
}

}  // namespace shellcube::store
