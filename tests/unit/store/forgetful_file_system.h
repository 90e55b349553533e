// A file system in memory that loses whatever wasn't synced, and fails on request.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <random>
#include <set>

#include "store/file_system.h"

namespace shellcube::store {

class ForgetfulFileSystem : public FileSystem {
 public:
  // Each change of a name since its folder's last sync is kept or lost, independently.
  void LosePower(std::uint64_t seed) {
    const std::scoped_lock lock(mutex_);
    std::mt19937_64 random(seed);
    for (const Edit& edit : std::exchange(unsynced_, {})) {
      if (random() % 2 == 0) Apply(edit, durable_);
    }
    files_ = durable_;
    operations_left_.reset();
  }

  // Everything fails after that many more operations, until LosePower.
  void FreezeAfter(int operations) { operations_left_ = operations; }

  // `sqlstate` is code::kIo for a dead disk, code::kDiskFull for a full one, or empty to mend it.
  void Break(const Path& disk, std::string_view sqlstate) {
    const std::scoped_lock lock(mutex_);
    faults_[disk] = sqlstate;
  }

  void Wipe(const Path& disk) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(files_, [&](const auto& file) { return DiskOf(file.first) == disk; });
  }

  void FlipFirstByte(const Digest& digest) {
    const std::scoped_lock lock(mutex_);
    for (auto& [path, bytes] : files_) {
      if (path.native().contains(digest.Hex())) bytes[0] ^= 1;
    }
  }

  [[nodiscard]] std::size_t FileCount() {
    const std::scoped_lock lock(mutex_);
    return std::ranges::count_if(files_, [](const auto& file) {
      return !file.second.empty() && file.first.filename() != "reserve";
    });
  }

  Status MakeFolder(const Path& folder) override {
    return Begin(folder).transform([](auto) {});
  }

  Result<std::vector<Entry>> List(const Path& folder) override {
    const auto lock = SC_TRY(Begin(folder));
    std::vector<Entry> entries;
    for (const auto& [path, bytes] : files_) {
      if (path.parent_path() == folder) entries.push_back({path.filename(), bytes.size()});
    }
    return entries;
  }

  Result<Space> Measure(const Path& folder) override {
    const std::scoped_lock lock(mutex_);
    return Space{.free_bytes = faults_[DiskOf(folder)] == code::kDiskFull ? 0U : 1U << 30};
  }

  Status Write(const Path& file, std::string_view bytes) override {
    auto lock = SC_TRY(Begin(file, /*needs_space=*/true));
    Record({.to = file, .bytes = std::string(bytes)});
    const auto meanwhile = std::exchange(during_next_write, nullptr);
    lock.unlock();
    if (meanwhile) meanwhile();
    return {};
  }

  Status Append(const Path& file, std::string_view bytes) override {
    const auto lock = SC_TRY(Begin(file, /*needs_space=*/true));
    const std::string before = SC_TRY(Contents(file));
    Record({.to = file, .bytes = before + std::string(bytes)});
    return {};
  }

  Status Shorten(const Path& file, std::uint64_t bytes) override {
    const auto lock = SC_TRY(Begin(file));
    const std::string before = SC_TRY(Contents(file));
    Record({.to = file, .bytes = before.substr(0, bytes)});
    return {};
  }

  Status Rename(const Path& from, const Path& to) override {
    const auto lock = SC_TRY(Begin(from));
    std::string bytes = SC_TRY(Contents(from));
    Record({.from = from, .to = to, .bytes = std::move(bytes)});
    return {};
  }

  Status Remove(const Path& file) override {
    const auto lock = SC_TRY(Begin(file));
    Record({.from = file});
    return {};
  }

  Status SyncFolder(const Path& folder) override {
    is_stalled.wait(true);
    const auto lock = SC_TRY(Begin(folder));
    std::erase_if(unsynced_, [&](const Edit& edit) {
      const bool here = edit.from.parent_path() == folder || edit.to.parent_path() == folder;
      if (here) Apply(edit, durable_);
      return here;
    });
    return {};
  }

  Result<std::shared_ptr<const Mapping>> Map(const Path& file) override {
    const auto lock = SC_TRY(Begin(file));
    return std::make_shared<const Copy>(SC_TRY(Contents(file)));
  }

  Result<Digest> DigestOnDisk(const Path& file) override {
    return DigestOf(SC_TRY(Map(file))->view());
  }

  Result<Bytes> Spill(const Path& folder, std::string_view bytes) override {
    is_stalled.wait(true);
    const auto lock = SC_TRY(Begin(folder, /*needs_space=*/true));
    spilled_bytes += bytes.size();
    return Bytes::Own(std::string(bytes));
  }

  std::atomic<bool> is_stalled = false;  // Syncs and spills wait until it is cleared, and notified.
  std::atomic<std::size_t> spilled_bytes = 0;
  std::function<void()> during_next_write;

 private:
  using Files = std::map<Path, std::string>;
  struct Edit {
    Path from;
    Path to;
    std::string bytes;
  };
  struct Copy : Mapping {
    explicit Copy(std::string text) : bytes(std::move(text)) { view_ = bytes; }
    std::string bytes;
  };

  static Path DiskOf(const Path& path) { return *path.begin(); }

  static void Apply(const Edit& edit, Files& files) {
    files.erase(edit.from);
    if (!edit.to.empty()) files[edit.to] = edit.bytes;
  }

  void Record(Edit edit) { Apply(unsynced_.emplace_back(std::move(edit)), files_); }

  Result<std::string> Contents(const Path& file) {
    if (!files_.contains(file)) return Fail(code::kNotFound, "no such file");
    return files_[file];
  }

  Result<std::unique_lock<std::mutex>> Begin(const Path& path, bool needs_space = false) {
    std::unique_lock lock(mutex_);
    if (operations_left_ && --*operations_left_ < 0) return Fail(code::kIo, "the power is off");
    const std::string& fault = faults_[DiskOf(path)];
    if (fault == code::kIo || (needs_space && !fault.empty()))
      return Fail(fault, "a planted fault");
    return lock;
  }

  std::mutex mutex_;
  Files files_;
  Files durable_;
  std::vector<Edit> unsynced_;
  std::map<Path, std::string> faults_;
  std::optional<int> operations_left_;
};

}  // namespace shellcube::store
