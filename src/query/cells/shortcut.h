// Takes from a scanner the counts of entities that a slice's cells can give.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "query/cells/counter.h"
#include "query/cuboid/split.h"
#include "query/scan/pass.h"
#include "query/scanner.h"

namespace shellcube::query::cells {

// Immutable, and shared by all threads.
class ShortcutPlan {
 public:
  // Null unless cells may count the entities of `cuboid`. `filter` is its own, and must outlive
  // this.
  static std::unique_ptr<const ShortcutPlan> For(const pb::Cuboid& cuboid,
                                                 const scan::Condition& filter);

  ShortcutPlan(const pb::Cuboid& whole, const scan::Condition& filter);

 private:
  friend class Shortcut;

  struct Parts {
    SplitCuboid split;
    Result<std::shared_ptr<const ScanPlan>> others;
  };

  const Parts& parts() const;

  const pb::Cuboid whole_;
  const bool has_others_;  // Aggregates that don't count entities.
  const std::optional<Question> question_;
  mutable std::once_flag splitting_;
  mutable Parts parts_;
};

// Thread-safety: one thread at a time.
class Shortcut {
 public:
  // `plan` must outlive this.
  Shortcut(const ShortcutPlan& plan, std::size_t memory_limit_bytes);

  // Answers for the slice, from cells and any scan of the other aggregates, or has `scan` do so.
  Status Scan(Finder& finder, const scan::Entities& entities, const std::atomic<bool>& cancelled,
              ScanStats& stats, absl::FunctionRef<Status()> scan);

  [[nodiscard]] std::size_t memory_bytes() const;
  // Gives parts for Merge, of the slices that it answered for.
  std::vector<Partial> Finish() &&;

 private:
  // How long the facts take to give what cells would.
  static double FactsNs(const Needs& needs, const Slice& slice, std::size_t selected,
                        bool spares_scan);

  const ShortcutPlan& plan_;
  const std::size_t memory_limit_bytes_;
  std::optional<Counter> whole_;
  // These two share the other slices.
  std::optional<Counter> entities_;
  std::optional<Scanner> others_;
};

}  // namespace shellcube::query::cells
