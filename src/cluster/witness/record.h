// A witness's root, as the node's disks keep it. docs/internals/epochs.md has the reasoning.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <future>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/file.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

// Keeps the file "witness" at the top of every disk that is in use. A disk that missed a root holds
// a leftover, so a file on none of them, the roster, lists the disks that have missed none.
// Thread-safety: Read from any thread, and Write from one at a time.
class WitnessRecord {
 public:
  // Whether that disk is in use, and is this node's at this moment. It may touch the disk.
  using IsUsable = std::function<bool(std::size_t disk)>;
  // Frees some of a full disk, for a record that needs another block.
  using MakeRoom = std::function<void(std::size_t disk)>;

  struct Reading {
    std::vector<pb::Root> roots;  // Of each disk that was read. Version 0 if it has none.
    pb::Root root;                // The highest, but never a leftover that would pass for the last.
    bool is_whole = false;        // No disk that couldn't be read may have a later one.
    bool has_past = false;        // Something shows that the node has held a root.
    bool matches_roster = false;  // It lists just the disks that were read.
  };

  WitnessRecord(std::vector<std::filesystem::path> disks, IsUsable is_usable, MakeRoom make_room,
                std::filesystem::path roster);

  [[nodiscard]] Reading Read() const;

  // Whether a disk has synced it. It leaves alone a record that is later or of another history, and
  // doesn't wait for a disk that hangs. One that gives a read error may be later, so it is replaced
  // only by a root that `is_current`.
  bool Write(const pb::Root& root, bool is_current = false);

 private:
  [[nodiscard]] Result<pb::Root> ReadDisk(std::size_t disk) const;
  [[nodiscard]] bool WriteDisk(std::size_t disk, const pb::Root& root, bool is_current) const;
  [[nodiscard]] Result<Descriptor> OpenOwn(std::size_t disk, const std::filesystem::path& path,
                                           int flags) const;
  [[nodiscard]] Status Replace(std::size_t disk, std::string_view bytes) const;
  [[nodiscard]] bool Keep(std::size_t disk, const pb::Root& root) const;
  [[nodiscard]] std::string LineOf(std::size_t disk) const;
  [[nodiscard]] bool Enrol(const std::string& lines);

  const std::vector<std::filesystem::path> disks_;
  const IsUsable is_usable_;
  const MakeRoom make_room_;
  const std::filesystem::path roster_;
  bool is_roster_synced_ = false;          // By this process.
  std::vector<std::future<bool>> writes_;  // Valid while a disk's last write is unaccounted for.
};

}  // namespace shellcube::cluster
