// Runs steps for some owners: a batch of entities, or some rows of a lateral join's first input.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/error.h"
#include "query/relation/plan.h"
#include "query/relation/rows.h"
#include "query/relation/sort.h"

namespace shellcube::query::relation {

class ListIndex;
class SortedRows;

// Chooses how many owners to take at a time, so that their rows stay in the cache.
class Pace {
 public:
  [[nodiscard]] std::size_t owners() const;
  void Note(std::size_t owners, std::size_t most_rows);

 private:
  // Recent totals. It starts as if entities had 64 rows each.
  double owners_ = 1;
  double rows_ = 64;
};

// What one thread keeps while it runs a plan.
class Context {
 public:
  Context(const Plan& plan, std::size_t memory_limit_bytes);
  ~Context();

  // Fails if a step may not make so many rows, or the query was cancelled. It is a checkpoint.
  Status Admit(std::uint64_t rows, std::size_t columns);
  // Covers the owners below `total`, in order, with calls of `compute`. One that isn't admitted its
  // rows is tried again with fewer owners. Each result goes to `take`, which is outside the piece,
  // and returns whether it wants more. So does this.
  using Computer = absl::FunctionRef<Result<Rows>(std::size_t first, std::size_t count)>;
  using Taker = absl::FunctionRef<Result<bool>(Rows rows, std::size_t first)>;
  Result<bool> InPieces(std::size_t total, Pace& pace, Computer compute, Taker take);

  const Plan& plan;
  const std::size_t memory_limit_bytes;
  const std::atomic<bool>* cancelled = nullptr;
  // A join's second input is then run for each row of its first, if it can fail. That is slower, so
  // it follows an error, which a row that nothing asked for may have caused.
  bool is_careful = false;

  struct Kept {
    std::optional<Rows> constant;        // For one owner.
    std::unique_ptr<ListIndex> list;     // Of a join to such a step.
    std::unique_ptr<SortedRows> sorted;  // Of a search in such a step.
    Pace pace;                           // Of a lateral join.
  };
  std::vector<Kept> kept;  // For each step.

 private:
  struct Piece {
    bool may_split = false;
    std::size_t most_rows = 0;  // Of any step so far.
  };
  Piece piece_;
};

class Scope {
 public:
  using Sources = absl::FunctionRef<Result<Rows>(std::size_t step)>;

  // Its owners are the entities with these ids. `sources` gives their rows in each source step.
  Scope(Context& context, Array<std::int64_t> ids, Sources sources);
  // Its owners are `count` of the rows that `step` has in `parent`, from `first` on.
  Scope(Scope& parent, std::size_t step, const Rows& all, std::size_t first, std::size_t count);
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;
  ~Scope();

  [[nodiscard]] Context& context() const { return context_; }
  [[nodiscard]] std::size_t owners() const { return owners_; }
  [[nodiscard]] const StepPlan& step(std::size_t index) const {
    return context_.plan.steps()[index];
  }
  Status Admit(std::uint64_t rows, const StepPlan& step) const;

  Result<Rows> Run(std::size_t step);

  // Rows that several owners have are computed once, and these say which are whose.
  struct Shared {
    Rows rows;  // Their `owners` mean nothing.
    Ranges of_owner;
  };
  [[nodiscard]] bool IsShared(std::size_t step) const;
  // Computes all that a lateral join's second input will share, so that this scope's piece answers
  // for the rows which that takes.
  Status PrepareToShare(std::size_t step);
  // Of any step, without repeating what is shared.
  Result<Shared> Share(std::size_t step);

  // As Share, for a reader that has a Search. All the pieces of a lateral join get the same rows.
  struct Searched {
    SortedRows* rows;
    Ranges of_owner;
  };
  [[nodiscard]] bool CanSearch(const StepPlan& reader, std::size_t input) const;
  Result<Searched> Search(const StepPlan& reader, std::size_t input);

  // Unless `where` is unset, only those rows are evaluated, and there is a result for each.
  Result<Field> Evaluate(const pb::Expr& expr, const Rows& rows, const Indexes& where = {}) const;
  Result<Key> KeyOf(const pb::Expr& expr, const Rows& rows) const;
  Result<Key> KeyOf(const pb::SortKey& key, const Rows& rows, const Indexes& where = {}) const;
  // The rows for which it holds.
  Result<Indexes> Select(const pb::Expr& condition, const Rows& rows) const;
  // Likewise among pairs, whose columns are the left's and then the right's.
  Result<Indexes> Select(const pb::Expr& condition, const Rows& left, const Rows& right,
                         const Pairs& pairs) const;

  // For each owner, a number that depends only on which it is, for drawing `step`'s random numbers.
  [[nodiscard]] Array<std::int64_t> Seeds(const StepPlan& step) const;

 private:
  explicit Scope(Context& context);  // For constants.

  Result<Rows> Compute(std::size_t index);
  Result<Rows> Constant(std::size_t step);
  [[nodiscard]] Field Outer(const pb::Expr& leaf, Indexes owners) const;

  Context& context_;
  std::size_t owners_;
  Scope* root_ = this;
  absl::flat_hash_map<std::size_t, Rows> known_;
  // By reader, with the rows of each entity.
  absl::flat_hash_map<const StepPlan*, std::pair<std::unique_ptr<SortedRows>, Ranges>> searched_;

  // Of a batch of entities. The scope of constants has one owner, and no sources.
  Array<std::int64_t> ids_;
  std::optional<Sources> sources_;

  // Of a lateral join.
  const Scope* parent_ = nullptr;
  std::size_t outer_step_ = 0;
  Rows outer_;
  std::size_t rows_before_ = 0;  // That the first row's owner has in earlier pieces.
  Indexes entities_;             // Each one's owner in `root_`.
};

}  // namespace shellcube::query::relation
