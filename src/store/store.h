// A node's disks, and the immutable files on them. docs/internals/storage.md describes the folders.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "proto/node.pb.h"
#include "store/file_name.h"
#include "store/file_system.h"

namespace shellcube::store {

struct OpenFile {
  std::shared_ptr<const Mapping> mapping;
  std::size_t disk = 0;

  // Page aligned. They stay readable while they are held, even if the file is deleted.
  [[nodiscard]] Bytes bytes() const { return {.view = mapping->view(), .owner = mapping}; }

  // Ask after reading and before using the result: it costs one atomic load, or an fstat where the
  // file has no lease. Once it is false, a read may have seen wrong bytes, so drop whatever came
  // from the file and call ReportCorrupt.
  [[nodiscard]] bool intact() const { return mapping->intact(); }
};

// Which of a mapped file's pages the disk reads.
enum class Pages : std::uint8_t { kOnlyTouched, kWithReadAhead };

// Thread-safety: all methods, from any thread. Those that touch a disk say so. Whoever verifies,
// reads, writes or cleans stops waiting for a disk when it is given up.
class Store {
 public:
  // Creates missing folders. A disk that fails or hangs is reported by Describe, and is no error.
  // Each disk is marked with `owner`, and one that bears another mark is left untouched.
  // With `records`, a folder on none of them, it notices a disk that is no longer mounted.
  Store(const std::vector<std::filesystem::path>& disks, std::string_view owner,
        FileSystem& file_system = LocalFileSystem(), const std::filesystem::path& records = {});
  ~Store();

  // Maps a file, without verifying it. code::kNotFound if it isn't here. Touches the disk.
  // It never calls a listener.
  Result<OpenFile> Open(const Digest& digest);

  // Open, for a file that ends with the checksum of a directory of its sections' checksums. It
  // makes sure that this directory is the named file's, by its seal. With no seal, that takes
  // reading it all the first time. After code::kCorrupt, call ReportCorrupt.
  Result<OpenFile> OpenIdentified(const pb::File& named);

  // Open, and verify every byte. A damaged file is set aside, and is code::kCorrupt.
  Result<OpenFile> OpenVerified(const Digest& digest);
  Result<Bytes> Read(const Digest& digest);

  // The disk that has the file, unless none in use does.
  [[nodiscard]] std::optional<std::size_t> DiskOf(const Digest& digest) const;
  // Runs something that touches the disk, and fails if that is given up first.
  // Requires: `work` owns what it uses, as for a Tether.
  Status OnDisk(std::size_t disk, std::function<Status()> work);

  // Gives `read` a file as OpenIdentified does.
  // It fails unless the file stayed intact. Requires: `read` owns what it uses, as for a Tether.
  Status Skim(const pb::File& named, Pages pages, const std::function<Status(Bytes)>& read);

  // A copy of up to `bytes`, which is not verified.
  Result<Bytes> ReadPart(const Digest& digest, std::uint64_t offset, std::uint64_t bytes);

  // Verifies the file and, if it is damaged, sets it aside and changes the incarnation, which
  // makes the controller repair it. Reads the whole file.
  void ReportCorrupt(const Digest& digest);

  // As ReportCorrupt, but it reads the disk itself, past the page cache. Returns the bytes read.
  std::uint64_t Scrub(std::size_t disk, const Digest& digest);
  [[nodiscard]] std::vector<FileName> FilesOn(std::size_t disk) const;

  // A file is also set aside when it can't be read, which may pass. Reexamine reads it again, and
  // takes it back if it is sound. That too changes the incarnation.
  [[nodiscard]] std::vector<Digest> SetAsideOn(std::size_t disk) const;
  void Reexamine(std::size_t disk, const Digest& digest);

  // `listener` is called, with no lock held, after a file is deleted or set aside. Its space is
  // freed only once nothing holds its mapping. Requires: no other thread uses the store yet.
  void OnDrop(std::function<void(const Digest&)> listener);

  // The same, after Put has written a file.
  void OnPut(std::function<void(const pb::ShardKey&, const Digest&)> listener);

  // Adds to the counters in Describe, and to those that EvenDisks goes by.
  void CountScan(const pb::ShardKey& slice, std::size_t disk, std::uint64_t bytes,
                 std::uint64_t rows);

  // Returns once the file is synced, with a tag of at least `change`. It goes to the disk that
  // has the shard's other files, unless that one is full or dead.
  // Requires: `digest` is that of `bytes`.
  Status Put(std::uint64_t change, const pb::ShardKey& shard, const Digest& digest,
             const Bytes& bytes);

  // Runs `put`, which obtains that file and stores it. Put alone refuses a file that a purge has
  // passed. This takes it if `version`, the latest that it can be from, is later than the purge,
  // and no disk then counts as purged until it has had another order.
  Status Expecting(const FileName& name, std::uint64_t version, const std::function<Status()>& put);

  // As Put, for a file that is already here and is verified to be intact. Otherwise it fails.
  Status Retag(std::uint64_t change, const Digest& digest);

  // Deletes a file of FilesOn, unless it has been retagged since. Touches the disk.
  Status Remove(std::size_t disk, const FileName& name);

  [[nodiscard]] pb::Inventory List(const pb::InventoryRequest& request = {}) const;
  pb::CleanResponse Clean(const pb::CleanRequest& request);

  // For other things that clean-up deletes: keep this count with each, whenever it is added to.
  static std::uint64_t CountWrite();
  // An order spares whatever has a higher count than this, and everything if there is none.
  [[nodiscard]] std::optional<std::uint64_t> WritesBefore(const pb::CleanRequest& order) const;

  // Moves one slice's files to another disk, if that evens out its table. Returns whether it did.
  // Touches the disks. Thread-safety: one thread at a time.
  bool EvenDisks();

  // The incarnation, the disks and the store's counters.
  [[nodiscard]] pb::NodeStatus Describe() const;

  // Notices files that vanished, and disks that died, came back or were replaced.
  void CheckDisks();
  void CheckDisk(std::size_t disk);

  // Whether the disk is in use, and still bears this owner's mark. Touches the disk.
  bool ConfirmDisk(std::size_t disk);

  // From their next checks, the disks keep this much for the states of a long withdrawal.
  void ReserveForMarks(std::uint64_t bytes) { for_marks_ = bytes; }
  // The same, but the disk that has this state does so before it returns.
  void ReserveBeside(const Digest& state, std::uint64_t for_marks);
  // Frees the room that the disk keeps for commits, until its next check. Touches the disk.
  void ReleaseReserve(std::size_t disk);

  // Takes a disk that hangs out of use, until a check of it succeeds. It doesn't touch the disk.
  void GiveUpDisk(std::size_t disk);
  // Whether one that was given up has yet to pass a check.
  [[nodiscard]] bool HasHungDisk() const;
  // Gives up the disks that hang. Where only a write does, the disk is still read. Call it every
  // Watchdog::kBetweenLooks, from one thread. It touches no disk.
  void WatchDisks();

  // Room for data that need not outlive the process, on the healthy disk with the most space.
  Result<Bytes> Spill(const Bytes& bytes);

 private:
  [[nodiscard]] pb::Inventory ListOnce(const pb::InventoryRequest& request) const;

  class Impl;
  std::unique_ptr<Impl> impl_;
  std::atomic<std::uint64_t> for_marks_ = 0;
};

}  // namespace shellcube::store
