// Catches a device that returns other bytes for a page that was verified, and then evicted.
//
// A section is verified at its first use. Its bytes can change afterwards only if the kernel evicts
// a page, and some reader of this mapping then takes a page fault. Once there are signs of both, or
// a reader has read a disk, each section is verified once more, after its next use.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/read_log.h"
#include "cube/file.h"
#include "fragment/run.h"

namespace shellcube::node {

// For one shard's mappings, which nothing else reads. Thread-safety: any thread.
class RereadGuard {
 public:
  // Spans one thread's reading of the files. Requires: it stays on that thread, which makes any
  // others before it reads.
  class Reader {
   public:
    explicit Reader(RereadGuard& guard);
    Reader(const Reader&) = delete;
    Reader& operator=(const Reader&) = delete;
    ~Reader();

   private:
    friend class RereadGuard;

    void ReportReads();

    RereadGuard& guard_;
    ReadLog& log_ = ReadLog::Own();
    ThreadReads reported_ = ThreadReads::Now();         // What the guard knows of already.
    std::uint64_t reported_blocks_ = reported_.blocks;  // Others update it too, under the mutex.
    bool is_checked_ = false;
  };

  // `file` is the bytes from which the other was opened. It is guarded for as long as that lives.
  void Add(std::string_view file, std::weak_ptr<const fragment::Run> run);
  void Add(std::string_view file, std::weak_ptr<const cube::CubeFile> cube);

  // Whether what this thread's Reader has read is sound. Call it once, after reading and before the
  // result is used.
  [[nodiscard]] bool Check();

 private:
  using Clock = std::chrono::steady_clock;

  struct Section {
    std::string_view bytes;
    std::uint64_t checksum = 0;

    [[nodiscard]] const char* begin() const { return bytes.data(); }
  };

  using Sections = std::vector<Section>;  // By address.

  // After a fault that read no disk: on the heap, or on a page that something else read back.
  void Suspect();
  bool DoubtIfEvicted();
  void Doubt();  // Requires: the mutex is held.
  bool VerifyDoubtful(Reader& reader);
  static bool IsSound(const Sections& sections, std::string_view range);
  // These require that the mutex is held.
  [[nodiscard]] Sections ListSections() const;
  [[nodiscard]] std::shared_ptr<const void> OpenFileAt(const char* address) const;  // Or null.
  void ForgetClosedFiles();

  std::mutex mutex_;
  std::vector<std::pair<std::string_view, std::weak_ptr<const fragment::Run>>> runs_;
  std::vector<std::pair<std::string_view, std::weak_ptr<const cube::CubeFile>>> cubes_;
  std::shared_ptr<const Sections> sections_;  // Null until a doubt needs them.
  std::vector<Reader*> readers_;
  std::optional<std::uint64_t> signs_ = SignsOfEviction();  // At the last doubt.
  std::atomic<Clock::time_point> look_again_ = Clock::time_point::max();
  std::atomic<std::uint64_t> doubts_ = 0;
  absl::flat_hash_set<std::pair<const void*, std::size_t>> sound_;  // Since the last doubt.
};

}  // namespace shellcube::node
