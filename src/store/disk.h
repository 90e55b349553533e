// One disk's folder of files.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "proto/node.pb.h"
#include "store/file_name.h"
#include "store/file_system.h"
#include "store/mount_record.h"
#include "store/purge_proof.h"
#include "store/reserve.h"
#include "store/tether.h"

namespace shellcube::store {

std::unexpected<Error> NotHere(const Digest& digest);

// An I/O error takes the disk out of use, with all its files, until Check finds it working. So
// does a hang, but while only a write hangs its files can still be read.
// Thread-safety: any thread. The const methods never wait for the disk.
class Disk {
 public:
  enum class Drop : std::uint8_t { kDeleted, kLost, kDamaged, kCleared };
  // Called with no lock held.
  using Listener = std::function<void(const Digest&, Drop)>;

  Disk(std::filesystem::path root, std::string_view owner, FileSystem& file_system,
       Listener listener, std::filesystem::path mount_record = {});
  Disk(const Disk&) = delete;
  Disk& operator=(const Disk&) = delete;
  ~Disk();

  // Makes the list of files agree with the folder, and restores the reserve.
  void Check(std::uint64_t for_marks);
  // Whether it is in use, and the same disk is still at its path. If not, it goes out of use.
  bool Confirm();
  // As after an I/O error, but without waiting for whatever is stuck on the disk.
  void GiveUp();
  // See Store::WatchDisks.
  void Watch();
  // Both are cut from GiveUp until a check succeeds, and the second also while a write hangs.
  Tether& reading() { return reading_; }
  Tether& writing() { return writing_; }
  PurgeProof& purge_proof() { return purged_; }

  // A state or a list of the withdrawn may use the reserve. See PurgeProof for late files.
  Status Write(const FileName& name, std::string_view bytes);
  // Writes and deletes a small file, only to time that, if the last write was slow.
  void RetryIfSlow();
  Status RestoreReserve(std::uint64_t for_marks);
  void ReleaseReserve() { reserve_.Release(UINT64_MAX); }
  Status Retag(const Digest& digest, std::uint64_t change);
  // Deletes the file, durably. False if it has another name by now, as when it was retagged.
  Result<bool> Remove(const FileName& name);
  Result<std::shared_ptr<const Mapping>> Map(const Digest& digest);
  // Returns the bytes read.
  std::uint64_t Scrub(const Digest& digest);
  void SetAside(const Digest& digest);
  // Takes back a file that was set aside, if it has its digest after all.
  void Reexamine(const Digest& digest);
  Result<Bytes> Spill(std::string_view bytes);

  // How often any of the process's disks has stored or retagged a file, or CountWrite was called.
  static std::uint64_t Writes();
  static std::uint64_t CountWrite();  // Returns the new count.

  // Spares the files stored or retagged since Writes() was `writes`. Adds the rest to `response`.
  void Clean(const KeptFiles& keep, const pb::CleanRequest& order, std::uint64_t writes,
             pb::CleanResponse& response);

  void CountRead(std::uint64_t bytes) { bytes_read_.fetch_add(bytes, std::memory_order_relaxed); }

  [[nodiscard]] std::optional<FileName> Find(const Digest& digest) const;
  [[nodiscard]] std::vector<FileName> Files() const;
  [[nodiscard]] std::vector<Digest> FilesSetAside() const;
  [[nodiscard]] bool healthy() const { return is_readable() && !writing_.is_cut(); }
  [[nodiscard]] std::uint64_t free_bytes() const { return free_bytes_; }
  [[nodiscard]] pb::DiskStatus Describe() const;

 private:
  [[nodiscard]] bool is_readable() const;
  std::unique_lock<std::mutex> LockNames();
  // Runs `work` with the folder's names to itself, and then tells the listener what it dropped.
  Status Exclusively(const std::function<Status()>& work);
  Status Observe(Status status);
  Status Revive();
  Result<bool> HasMarks();
  Status CheckMarks();
  Status Claim();
  bool AgreesWithFolder();
  Status Reconcile();
  Status WriteOnce(const FileName& name, std::string_view bytes);
  Status WriteTimed(const std::filesystem::path& path, std::string_view bytes);
  [[nodiscard]] Status CheckRoom(std::uint64_t bytes) const;
  Status Install(const std::filesystem::path& temporary, const FileName& name);
  Status RaiseTag(FileName name, std::uint64_t change);
  Status Quarantine(FileName name);
  Result<std::vector<FileName>> ListFolder();
  void Remember(const FileName& name);
  void Forget(const Digest& digest, Drop drop);
  [[nodiscard]] std::filesystem::path PathOf(const FileName& name) const {
    return folder_ / name.Text();
  }

  const std::filesystem::path root_;
  const std::filesystem::path folder_;
  const std::string mark_;
  FileSystem& file_system_;
  const Listener listener_;
  const MountRecord mount_;
  Reserve reserve_;
  std::atomic<bool> is_marked_ = false;  // A full disk may have to wait for that.
  std::atomic<std::uint64_t> device_ = 0;
  std::atomic<std::uint64_t> bytes_read_ = 0;
  std::atomic<std::uint64_t> free_bytes_ = 0;
  std::atomic<std::uint64_t> writes_ = 0;  // These three are as in pb::DiskStatus.
  std::atomic<std::uint64_t> writing_us_ = 0;
  std::atomic<std::uint64_t> last_write_us_ = 0;
  std::atomic<std::uint64_t> stalled_read_us_ = 0;  // At the last Watch.
  PurgeProof purged_;

  std::mutex names_mutex_;  // Held while names in the folder change or are read. Taken first.
  std::vector<std::pair<Digest, Drop>> dropped_;
  absl::flat_hash_map<Digest, std::uint64_t> written_;  // Writes() just after each file's last.

  mutable std::mutex mutex_;  // Never held across I/O.
  absl::flat_hash_map<Digest, FileName> files_;
  std::string failure_ = "not checked yet";
  absl::flat_hash_map<Digest, FileName> set_aside_;  // At the last check, with no good copy here.

  Tether reading_;  // Last, since their work uses the rest.
  Tether writing_;
};

}  // namespace shellcube::store
