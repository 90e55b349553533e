// Finds the cells that one scanner's questions need, and tells each slice's store what they save.
#pragma once

#include <absl/container/node_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "query/cells/question.h"
#include "query/scan/pass.h"

namespace shellcube::query::cells {

struct Found {
  const Needs* needs = nullptr;  // Null if no cells could answer.
  std::shared_ptr<const Cells> main;
  // Unless that is null, one for each need, or null.
  std::vector<std::shared_ptr<const Cells>> constants;

  [[nodiscard]] bool is_complete() const {
    return main && !std::ranges::contains(constants, nullptr);
  }
};

// Thread-safety: one thread at a time.
class Finder {
 public:
  // The result is good until the next call. `question` must outlive this.
  Result<Found> Find(const Question& question, const scan::Entities& entities);

  // Notes how long the facts take to answer, and how long the cells do, if they were complete.
  static void Settle(const Found& found, const Slice& slice, double facts_ns,
                     std::optional<double> cells_ns);

 private:
  // Slices are alike, so the first one's numbers of members stand for all.
  struct Known {
    std::optional<std::vector<Use>> uses;
    std::optional<Needs> needs;
  };

  // Each takes a millisecond or two, and the next statements will make the rest.
  static constexpr int kMostMade = 12;

  absl::node_hash_map<const Question*, Known> known_;
  int may_make_ = kMostMade;
};

}  // namespace shellcube::query::cells
