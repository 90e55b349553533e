// A cuboid's steps, prepared once for all the threads that run them.
#pragma once

#include <memory>
#include <unordered_map>
#include <vector>

#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/expression/formula.h"
#include "query/relation/rows.h"
#include "query/relation/search.h"
#include "query/relation/shape.h"
#include "query/scan/pass.h"

namespace shellcube::query::relation {

struct StepPlan : Shape {
  [[nodiscard]] std::size_t input(int which) const { return message->inputs(which); }
  [[nodiscard]] bool is_leaf() const { return message->inputs().empty(); }
  // Whether its rows come from the slice.
  [[nodiscard]] bool is_source() const {
    return message->has_scan() || message->values().has_entities();
  }

  const pb::Step* message = nullptr;
  std::size_t readers = 0;   // With none it is never run.
  std::vector<bool> needed;  // Of its columns.
  std::size_t needed_count = 0;
  bool is_constant = false;     // Every owner has the same rows.
  bool can_fail = false;        // It, or a step under it, may meet a value that is an error.
  bool narrows_others = false;  // Entities that it has no row for may be left out of other scans.

  const pb::Step* last_reader = nullptr;

  // Of a join, or of a Filter that reads outer rows and whose input doesn't.
  std::optional<Search> search;

  // Of a source: where its entities are listed. Those of SourcesOf come first, and then each
  // Values.
  std::size_t origin = 0;

  // Of a Scan. The pass's keys are the needed columns, apart from the entity's id.
  std::unique_ptr<const scan::PassPlan> pass;
  std::vector<std::size_t> columns_read;
  // If set, its rows only go to that, which takes some slices. These are its keys, of the facts.
  const pb::Step::Exchange* exchange = nullptr;
  std::vector<pb::Expr> exchange_keys;

  // Of a Values: its needed columns and, if it has entities, a word for each row that is the top
  // half of its entity's hash and then its position. Those ascend, so a slice's are together.
  std::vector<Field> values;
  WorkVector<std::uint64_t> by_hash;
};

// Immutable. It points into its own copy of the steps, so it can't move.
class Plan {
 public:
  // Requires: `steps` has those of a cuboid that passed Validate, which reads the columns `read`.
  Plan(pb::Cuboid steps, std::span<const ColumnId> read);
  Plan(const Plan&) = delete;
  Plan& operator=(const Plan&) = delete;

  [[nodiscard]] const std::vector<StepPlan>& steps() const { return steps_; }
  [[nodiscard]] std::size_t last() const { return steps_.size() - 1; }
  [[nodiscard]] std::size_t sources() const { return sources_; }
  [[nodiscard]] std::size_t origins() const { return origins_; }
  // Requires: `expr` is one of a step's own, that isn't a Scan's, and its result is needed.
  [[nodiscard]] const Formula& FormulaOf(const pb::Expr& expr) const { return formulas_.at(&expr); }

 private:
  void PassDownNeeds(StepPlan& step);
  void PrepareSearch(StepPlan& step);
  void NarrowScanUnder(const StepPlan& step);
  void Prepare(StepPlan& step, const Use& use);

  pb::Cuboid messages_;
  std::vector<StepPlan> steps_;
  std::size_t sources_ = 0;
  std::size_t origins_ = 0;
  // Making a Formula may stop the Work, which this kind of table survives.
  std::unordered_map<const pb::Expr*, Formula> formulas_;
};

// Whether a row of the step needs one in both of its inputs, or only in the first, for that entity.
enum class Needs : std::uint8_t { kNone, kAny, kFirst, kBoth };
Needs NeedsOf(const pb::Step& step);

}  // namespace shellcube::query::relation
