// Loads files into a table as one batch. docs/internals/building.md explains the protocol.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "load/facts_reader.h"
#include "load/session.h"

namespace shellcube::load {

inline constexpr std::uint32_t kMaxParts = 10'000;
inline constexpr std::size_t kMaxBatchNameBytes = 200;

// Without `listen`, part 1 takes the first free port from here on.
inline constexpr std::uint16_t kFirstWriterPort = 7390;
inline constexpr std::uint16_t kWriterPorts = 10;

struct LoadRequest {
  std::string table;
  std::string batch;
  std::string replace;  // A batch that leaves in the same epoch, or empty.
  // Or else earlier facts leave that equal one of its rows in the entity and these columns.
  std::vector<std::string> replace_by;
  std::vector<std::filesystem::path> paths;  // Files or folders.
  ReadOptions read;
  bool skip_withdrawn = false;
  bool again = false;      // Files that the table has already loaded are new facts.
  std::uint32_t part = 1;  // From 1.
  std::uint32_t parts = 1;
  // Where part 1 serves the others, as host:port. Either half may be empty.
  std::string listen;
};

// Any thread may read it while the load runs.
struct LoadProgress : ReadProgress {
  enum class Stage : std::uint8_t { kStarting, kReading, kWaiting, kBuilding, kCommitting };
  std::atomic<Stage> stage = Stage::kStarting;
  std::atomic<std::uint64_t> total_bytes = 0;
};

struct Loaded {
  pb::Batch batch;
  bool is_repeat = false;  // It had been committed before the command started.
};

// Success is the acknowledgement of the whole batch, whichever part this is. After a failure the
// batch is wholly there or wholly absent, and the same request finishes the job.
Result<Loaded> Load(const Session& session, const LoadRequest& request, LoadProgress& progress);

// Reads and checks all that Load would, and commits nothing. The batch has no epoch unless it
// is a repeat. Only for `replace_by` does it write files, which clean-up deletes.
Result<Loaded> DryRun(const Session& session, const LoadRequest& request, LoadProgress& progress);

}  // namespace shellcube::load
