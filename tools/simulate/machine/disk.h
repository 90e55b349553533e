// A host's files, in memory. They take time to sync, and whatever isn't synced can be lost.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulate/machine/scheduler.h"
#include "store/file_system.h"

namespace shellcube::simulate {

// The C library's calls reach the disk for paths in this folder. Other paths are real.
inline constexpr std::string_view kSimulatedFolder = "/simulated";

class Disk final : public store::FileSystem {
 public:
  struct Contents {
    std::string bytes;
    bool is_synced = false;
    bool is_damaged = false;
  };
  using Files = std::map<std::string, std::shared_ptr<Contents>, std::less<>>;

  // Each change of a name since its folder's last sync is kept or lost, by itself.
  void LosePower();
  // What would survive that for certain.
  [[nodiscard]] const Files& durable() const { return durable_; }
  // Makes what is under `prefix` as it is in `copy`. Requires: no change is unsynced.
  void PutBack(const Files& copy, std::string_view prefix);

  [[nodiscard]] std::shared_ptr<Contents> Find(std::string_view file) const;
  std::shared_ptr<Contents> Create(std::string file);
  void Sync(Contents& contents) const;

  Status MakeFolder(const Path& /*folder*/) override { return {}; }
  Result<std::vector<Entry>> List(const Path& folder) override;
  Result<Space> Measure(const Path& folder) override;
  Status Write(const Path& file, std::string_view bytes) override;
  Status Append(const Path& file, std::string_view bytes) override;
  Status Shorten(const Path& file, std::uint64_t bytes) override;
  Status Rename(const Path& from, const Path& to) override;
  Status Remove(const Path& file) override;
  Status SyncFolder(const Path& folder) override;
  Result<std::shared_ptr<const store::Mapping>> Map(const Path& file) override;
  Result<Digest> DigestOnDisk(const Path& file) override;
  Result<Bytes> Spill(const Path& folder, std::string_view bytes) override;

  void FlipBit(const std::string& file);
  // Each of these gives the function that ends it.
  std::function<void()> SlowDown(Time longest_sync);
  std::function<void()> Fill(std::uint64_t free_bytes);
  std::function<void()> Break(std::string folder);
  [[nodiscard]] std::uint64_t FreeBytes() const;
  [[nodiscard]] bool is_well() const {
    return longest_sync_ == kUsualSync && !capacity_ && broken_.empty();
  }

  // Told of each name that has durably come or gone.
  std::function<void(const std::string& file)> on_durable = [](const std::string&) {};

 private:
  struct Edit {
    std::string from;  // Either may be empty.
    std::string to;
    std::shared_ptr<Contents> contents;

    void ApplyTo(Files& files) const;
  };

  [[nodiscard]] Result<std::shared_ptr<Contents>> Open(const Path& file) const;
  [[nodiscard]] Status CheckWorks(const Path& path) const;
  [[nodiscard]] std::uint64_t UsedBytes() const;
  void Record(Edit edit) { unsynced_.emplace_back(std::move(edit)).ApplyTo(files_); }
  void MakeDurable(const Edit& edit);
  void AwaitSync() const { Wait(this, Now() + Between(longest_sync_ / 30, longest_sync_)); }

  static constexpr Time kUsualSync = 3ms;
  Time longest_sync_ = kUsualSync;
  std::optional<std::uint64_t> capacity_;
  std::string broken_;
  Files files_;
  Files durable_;
  std::vector<Edit> unsynced_;
};

}  // namespace shellcube::simulate
