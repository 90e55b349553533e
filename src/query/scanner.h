// Assembles a cuboid from the facts of slices.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "proto/cuboid.pb.h"
#include "query/merge/partial.h"
#include "query/relation/sources.h"
#include "query/slice.h"

namespace shellcube::query {

namespace scan {
struct Entities;
class EntityTopPlan;
class Prepared;
}  // namespace scan
namespace cells {
class Finder;
class Shortcut;
}  // namespace cells
namespace relation {
class Bundler;
class Executor;
}  // namespace relation

struct ScanStats {
  std::uint64_t fragments_read = 0;
  std::uint64_t fragments_skipped = 0;
  std::uint64_t rows_scanned = 0;
  std::uint64_t rows_selected = 0;
  std::uint64_t bytes_read = 0;
  std::uint64_t cells_read = 0;

  ScanStats& operator+=(const ScanStats& more);
};

// A hash table of more groups misses the cache, so they are found a partition at a time.
inline constexpr std::size_t kMostHashedGroups = 1 << 17;

// Whether these parts of a slice's files can be read without waiting for a disk.
using HasParts = std::function<bool(std::vector<std::string_view>)>;

// A lowered cuboid, validated and prepared once for all the threads that scan for it.
class ScanPlan;
Result<std::shared_ptr<const ScanPlan>> PlanScan(
    const pb::Cuboid& cuboid, std::size_t most_hashed_groups = kMostHashedGroups);

// Accumulates any number of slices. Thread-safety: one thread at a time, though not always the
// same one.
class Scanner {
 public:
  // Scanning fails with code::kOutOfMemory once the groups need more than `memory_limit_bytes`.
  Scanner(std::shared_ptr<const ScanPlan> plan, std::size_t memory_limit_bytes);
  ~Scanner();

  // Looks at `cancelled` every few thousand rows. After an error the scanner holds part of a
  // slice, so it must be dropped with everything in it.
  // But if it fails because `has_parts` said no, it holds none of the slice, and may try again.
  Result<ScanStats> Scan(const Slice& slice, const std::atomic<bool>& cancelled,
                         const HasParts* has_parts = nullptr);
  // The same, for a cuboid whose steps read more than its own table. Requires: it has steps.
  Result<ScanStats> Scan(const relation::Sources& sources, const std::atomic<bool>& cancelled,
                         const HasParts* has_parts = nullptr);

  [[nodiscard]] std::size_t memory_bytes() const;
  // The same, after `done` of `all` slices. But if it pays to learn early that the rows of an
  // exchange won't fit, this is what they will take in the end.
  [[nodiscard]] std::size_t ForeseenBytes(std::size_t done, std::size_t all) const;
  Partial Finish() &&;

  // Whether it is quicker to finish this one along with the scan's others than by itself.
  [[nodiscard]] bool prefers_company() const;
  // Gives parts for Merge. Requires: they have one plan, and all prefer company.
  static std::vector<Partial> FinishTogether(std::span<Scanner* const> scanners);

 private:
  class Impl;

  [[nodiscard]] bool Wants(SliceId slice) const;
  Result<ScanStats> ScanFacts(const Slice& slice, const std::atomic<bool>& cancelled,
                              const HasParts* has_parts = nullptr);
  Status ScanRows(scan::Entities& entities, const std::atomic<bool>& cancelled, ScanStats& stats);
  void Regroup();
  void KeepShortcut();
  Status ScanBestEntities(const scan::EntityTopPlan& top, scan::Entities& entities,
                          const std::atomic<bool>& cancelled, ScanStats& stats);

  std::shared_ptr<const ScanPlan> plan_;
  std::size_t memory_limit_bytes_;
  std::shared_ptr<scan::Prepared> prepared_;
  std::unique_ptr<Impl> impl_;
  std::vector<std::size_t> key_values_;  // The most that each key had when `impl_` was outgrown.
  std::vector<Partial> kept_;            // The groups of earlier slices that `impl_` lacks.
  std::size_t kept_bytes_ = 0;
  std::unique_ptr<cells::Finder> finder_;  // Null unless the cuboid may use cells.
  std::unique_ptr<cells::Shortcut> shortcut_;
  std::unique_ptr<relation::Executor> steps_;   // Null unless the cuboid has them.
  std::unique_ptr<relation::Bundler> bundler_;  // Null unless those have an Exchange.
};

}  // namespace shellcube::query
