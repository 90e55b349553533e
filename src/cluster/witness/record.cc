#include "cluster/witness/record.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <format>
#include <optional>
#include <tuple>
#include <utility>

#include "base/bytes.h"
#include "base/file.h"
#include "cluster/commit/records.h"
#include "cluster/witness/lineage.h"

namespace shellcube::cluster {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::string_view kFileName = "witness";
// Once one disk has a root, the others get this long. One that takes longer leaves the roster.
constexpr auto kLaggardPatience = 1s;
// Whoever sent the root has given up by then, and sends it again.
constexpr auto kWritePatience = 4s;

// A root grows by 2 KiB over its first commits, and with the labels of the nodes that it lists.
constexpr off_t kRoomToGrow = 4 << 10;

// Takes blocks past the record's end, since a full disk can't be cleaned up until it has the next
// root.
bool LacksRoomToGrow(const Descriptor& file, off_t bytes) {
  return fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, (2 * bytes) + kRoomToGrow) != 0 &&
         (errno == ENOSPC || errno == EDQUOT);
}

// What passes the old end goes first, so that the old record stays whole if there is no room.
bool Overwrite(const Result<Descriptor>& file, std::string_view bytes) {
  const off_t end = file ? lseek(file->get(), 0, SEEK_END) : -1;
  if (end < 0) return false;
  const auto write_from = [&](off_t offset) {
    const std::string_view rest = bytes.substr(offset);
    return pwrite(file->get(), rest.data(), rest.size(), offset) == std::ssize(rest);
  };
  if (end < std::ssize(bytes) && !write_from(end)) {
    std::ignore = ftruncate(file->get(), end);
    return false;
  }
  // Any truncation frees the blocks past the end.
  if (!write_from(0) || (end > std::ssize(bytes) && ftruncate(file->get(), std::ssize(bytes)) != 0))
    return false;
  std::ignore = LacksRoomToGrow(*file, std::ssize(bytes));
  return fsync(file->get()) == 0;
}

bool SyncName(const fs::path& path) {
  const auto folder = Descriptor::Open(path.parent_path(), O_RDONLY | O_DIRECTORY);
  return folder && fsync(folder->get()) == 0;
}

bool RemoveDurably(const fs::path& path) {
  return unlink(path.c_str()) == 0 ? SyncName(path) : errno == ENOENT;
}

}  // namespace

WitnessRecord::WitnessRecord(std::vector<fs::path> disks, IsUsable is_usable, MakeRoom make_room,
                             fs::path roster)
    : disks_(std::move(disks)),
      is_usable_(std::move(is_usable)),
      make_room_(std::move(make_room)),
      roster_(std::move(roster)),
      writes_(disks_.size()) {}

// A disk inside the cluster folder keeps its line when that is moved.
std::string WitnessRecord::LineOf(std::size_t disk) const {
  const fs::path inside = disks_[disk].lexically_relative(roster_.parent_path().parent_path());
  const bool is_inside = !inside.empty() && *inside.begin() != "..";
  return std::format("{:016x}\n", Checksum((is_inside ? inside : disks_[disk]).native()));
}

// Another disk may take this one's place at any moment, so it is asked after as well as before.
Result<pb::Root> WitnessRecord::ReadDisk(std::size_t disk) const {
  const auto out_of_use = [] { return Fail(code::kUnavailable, "the disk is out of use"); };
  if (!is_usable_(disk)) return out_of_use();
  const std::optional<std::string> bytes = SC_TRY(ReadIfPresent(disks_[disk] / kFileName));
  if (!is_usable_(disk)) return out_of_use();
  if (!bytes) return pb::Root();
  Result<pb::Root> root = DecodeRoot(*bytes);
  return root || !root.error().Is(code::kCorrupt) ? root : pb::Root();
}

WitnessRecord::Reading WitnessRecord::Read() const {
  const auto stored = ReadIfPresent(roster_);
  const std::string roster = stored.value_or(std::nullopt).value_or("");
  Reading reading{.has_past = !stored || stored->has_value()};
  std::string read;
  bool any_is_listed = false;
  for (std::size_t disk = 0; disk < disks_.size(); ++disk) {
    const Result<pb::Root> root = ReadDisk(disk);
    if (!root) continue;
    read += LineOf(disk);
    const bool is_listed = roster.contains(LineOf(disk));
    any_is_listed |= is_listed;
    reading.is_whole |= is_listed && root->version() > 0;
    reading.has_past |= IsPresent(disks_[disk] / kFileName).value_or(true);
    reading.roots.push_back(*root);
    if (Outranks(*root, reading.root)) reading.root = *root;
  }
  reading.matches_roster = read == roster;
  if (!reading.is_whole && reading.roots.size() == disks_.size()) {
    reading.is_whole = true;
    if (any_is_listed) reading.root.Clear();  // Those that had the last root have been emptied.
  }
  return reading;
}

// Another owner's disk may take this one's place at any moment, but an open file stays where it is.
Result<Descriptor> WitnessRecord::OpenOwn(std::size_t disk, const fs::path& path, int flags) const {
  Descriptor file = SC_TRY(Descriptor::Open(path, flags));
  if (!is_usable_(disk)) return Fail(code::kUnavailable, "the disk is out of use");
  return file;
}

// As ReplaceFile. The renaming finds nothing on a disk that has come since the file was opened.
Status WitnessRecord::Replace(std::size_t disk, std::string_view bytes) const {
  const fs::path path = disks_[disk] / kFileName;
  const fs::path temporary = std::format("{}.{}.tmp", path.string(), gettid());
  absl::Cleanup remover = [&] { unlink(temporary.c_str()); };
  const Descriptor file = SC_TRY(OpenOwn(disk, temporary, O_WRONLY | O_CREAT | O_TRUNC));
  if (LacksRoomToGrow(file, std::ssize(bytes))) return FailFromErrno("write", temporary);
  while (!bytes.empty()) {
    const ssize_t written = write(file.get(), bytes.data(), bytes.size());
    if (written < 0) return FailFromErrno("write", temporary);
    bytes.remove_prefix(written);
  }
  if (fsync(file.get()) != 0 || rename(temporary.c_str(), path.c_str()) != 0 || !SyncName(path)) {
    return FailFromErrno("replace", path);
  }
  std::move(remover).Cancel();
  return {};
}

// A full disk has no room for a second file, and clean-up can't make any until a version is
// published. So the old file is then overwritten. If that tears, it reads as an empty disk.
bool WitnessRecord::Keep(std::size_t disk, const pb::Root& root) const {
  const fs::path path = disks_[disk] / kFileName;
  const std::string bytes = EncodeRoot(root);
  const Status replaced = Replace(disk, bytes);
  if (replaced || !replaced.error().Is(code::kDiskFull)) return replaced.has_value();
  if (Overwrite(OpenOwn(disk, path, O_WRONLY), bytes)) return true;
  make_room_(disk);
  return Replace(disk, bytes) || Overwrite(OpenOwn(disk, path, O_WRONLY), bytes);
}

bool WitnessRecord::WriteDisk(std::size_t disk, const pb::Root& root, bool is_current) const {
  const Result<pb::Root> stored = ReadDisk(disk);
  if (!stored && is_current && stored.error().Is(code::kIo) && is_usable_(disk)) {
    return Keep(disk, root) && is_usable_(disk);
  }
  if (!stored || Replaces(*stored, root) || Diverge(*stored, root)) return false;
  const bool has_it = !Outranks(root, *stored) && !Outranks(*stored, root);
  // A process that was killed may have written it without syncing its name.
  return (has_it ? SyncName(disks_[disk] / kFileName) : Keep(disk, root)) && is_usable_(disk);
}

// With no roster, every disk must be read, so removing it will do when there is no room for it.
bool WitnessRecord::Enrol(const std::string& lines) {
  is_roster_synced_ = ReadFile(roster_) == lines ? is_roster_synced_ || SyncName(roster_)
                                                 : ReplaceFile(roster_, lines).has_value();
  return is_roster_synced_ || RemoveDurably(roster_);
}

bool WitnessRecord::Write(const pb::Root& root, bool is_current) {
  const auto began = Clock::now();
  std::vector<std::size_t> open;
  for (std::size_t disk = 0; disk < disks_.size(); ++disk) {
    std::future<bool>& write = writes_[disk];
    if (write.valid() && write.wait_for(0s) != std::future_status::ready) continue;
    write = std::async(std::launch::async, &WitnessRecord::WriteDisk, this, disk, root, is_current);
    open.push_back(disk);
  }
  std::string lines;
  for (const std::chrono::seconds patience : {kLaggardPatience, kWritePatience}) {
    std::erase_if(open, [&](std::size_t disk) {
      if (writes_[disk].wait_until(began + patience) != std::future_status::ready) return false;
      if (writes_[disk].get()) lines += LineOf(disk);
      return true;
    });
    if (!lines.empty()) return Enrol(lines);
  }
  return false;
}

}  // namespace shellcube::cluster
