#include "load/piece_pool.h"

#include <arrow/memory_pool.h>

#include <algorithm>
#include <atomic>
#include <latch>
#include <map>
#include <mutex>
#include <thread>

#include "base/free_memory.h"
#include "base/memory_account.h"
#include "base/pace.h"
#include "base/parallel.h"
#include "cluster/runtime/process.h"

namespace shellcube::load {
namespace {

// A piece takes about twice its facts' memory at the worst, and the loader may have half of all.
std::size_t ThreadsBeside(std::uint64_t held_bytes) {
  static const std::uint64_t kMostBytes = cluster::UsableMemoryBytes() / 2;
  const std::uint64_t left = kMostBytes - std::min(kMostBytes, held_bytes);
  return std::clamp<std::size_t>(left / (2 * kMostFactsBytes), 1, CoreCount());
}

// Cutting a file is serial, and slow if it is compressed. A thread that finds one file being cut
// goes on to the next, so that a folder of gzip files uses every core.
class PiecePool {
 public:
  using Work = std::function<Status(std::size_t, std::unique_ptr<Piece>)>;

  explicit PiecePool(const Sources& sources) : sources_(sources), files_(sources.size()) {}

  void Drain(const Work& work, const std::function<bool()>& has_room) {
    while (has_room()) {
      auto [file, lock] = Claim();
      if (!lock) return;
      const Place place(file, files_[file].pieces++);
      Result<std::unique_ptr<Piece>> piece = sources_[file]->Next();
      if (!piece || !*piece) files_[file].has_ended = true;
      lock.unlock();
      if (!piece) {
        Report(place, piece.error());
      } else if (*piece) {
        if (const Status status = work(file, std::move(*piece)); !status) {
          Report(place, status.error());
        }
      }
    }
  }

  Status Outcome() {
    if (errors_.empty()) return {};
    return std::unexpected(errors_.begin()->second);
  }

 private:
  using Place = std::pair<std::size_t, std::size_t>;

  struct File {
    std::mutex cutting;
    std::atomic<bool> has_ended = false;
    std::size_t pieces = 0;
  };

  // A file that may have more pieces, locked. With no lock, the work is over.
  std::pair<std::size_t, std::unique_lock<std::mutex>> Claim() {
    while (!has_failed_) {
      std::size_t first = first_open_;
      while (first < files_.size() && files_[first].has_ended) ++first;
      if (first == files_.size()) break;
      first_open_ = first;
      for (std::size_t file = first; file < files_.size(); ++file) {
        std::unique_lock lock(files_[file].cutting, std::try_to_lock);
        if (lock && !files_[file].has_ended) return {file, std::move(lock)};
      }
      std::unique_lock lock(files_[first].cutting);
      if (!files_[first].has_ended) return {first, std::move(lock)};
    }
    return {};
  }

  void Report(Place place, const Error& error) {
    has_failed_ = true;
    const std::scoped_lock lock(errors_mutex_);
    errors_.emplace(place, error);
  }

  const Sources& sources_;
  std::vector<File> files_;
  std::atomic<std::size_t> first_open_ = 0;
  std::atomic<bool> has_failed_ = false;
  std::mutex errors_mutex_;
  std::map<Place, Error> errors_;
};

}  // namespace

void ReleaseMemory() {
  // Under a sanitizer, Arrow would trim a glibc heap that isn't in use.
  if (ReturnFreedMemory()) arrow::default_memory_pool()->ReleaseUnused();
}

Status ForEachPiece(const Sources& sources,
                    const std::function<Status(std::size_t, std::unique_ptr<Piece>)>& work,
                    const std::function<std::uint64_t()>& held_bytes) {
  // Near this, freed memory is given back. The rest of the half is for what only the kernel counts.
  memory::SetLimit(cluster::UsableMemoryBytes() / 8 * 3);
  // Giving gigabytes back to the system takes over half a second, so the caller doesn't wait for
  // the threads to end. They are joined by its next call, or when it ends itself.
  thread_local std::vector<std::jthread> threads;
  threads = std::vector<std::jthread>(ThreadsBeside(held_bytes()));
  PiecePool pool(sources);
  const auto working = std::make_shared<std::latch>(std::ssize(threads));
  for (std::size_t number = 0; number < threads.size(); ++number) {
    threads[number] = std::jthread([&pool, &work, &held_bytes, working, number] {
      const PacedThread paced;  // The caller keeps its own pace, for leases and replies.
      pool.Drain(work, [&] { return number < ThreadsBeside(held_bytes()); });
      working->arrive_and_wait();
      ReleaseMemory();
    });
  }
  working->wait();
  return pool.Outcome();
}

Result<std::vector<FilePiece>> SamplePieces(const Sources& sources, std::size_t rows) {
  // From several places, since files are often sorted. Each place costs a read.
  constexpr std::size_t kPieces = 8;
  const std::size_t files = std::min(kPieces, sources.size());
  std::vector<FilePiece> pieces;
  for (std::size_t i = 0; i < files; ++i) {
    const std::size_t file = i * sources.size() / files;
    const std::size_t count = kPieces / files;
    for (auto& piece : SC_TRY(sources[file]->Sample(count, rows / files / count))) {
      pieces.push_back({.file = file, .piece = std::move(piece)});
    }
  }
  return pieces;
}

}  // namespace shellcube::load
