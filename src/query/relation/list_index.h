// Speeds up a join to rows that every entity has, such as a list of codes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "base/work_vector.h"
#include "query/relation/matches.h"

namespace shellcube::query::relation {

// Gives each different tuple of values a number, from 0 in the order that they come.
class TupleNumbers {
 public:
  // An unknown tuple is given the next number, or without `adds` is kNoRow.
  Indexes Number(std::span<const Field> fields, std::size_t rows, bool adds);
  [[nodiscard]] std::size_t size() const { return levels_.empty() ? 1 : levels_.back().count; }

 private:
  // Numbers a field's value together with the number of those before it.
  struct Level {
    WorkVector<std::uint32_t> of_small;  // For the first field's small values, such as labels.
    absl::flat_hash_map<std::pair<std::uint64_t, std::int64_t>, std::uint32_t> of_others;
    std::uint32_t count = 0;
  };
  std::vector<Level> levels_;
};

// It belongs to one join, and one thread.
class ListIndex {
 public:
  // For a join with keys. The list's are `list_keys`.
  ListIndex(std::span<const Field> list_keys, std::size_t rows);
  // For one with only a condition.
  ListIndex() = default;

  // The list's rows whose keys equal each row's, NULLs included.
  Candidates Find(std::span<const Field> keys, std::size_t rows);

  // The list's rows that the condition holds for. It is evaluated only for the first row that has
  // each tuple of the values that it reads. Requires: it has no OUTER.
  static bool RecallPays(const Rows& left, const Rows& list, const pb::Expr& condition,
                         const Scope& scope);
  Result<Candidates> Recall(const Rows& left, const Rows& list, const pb::Expr& condition,
                            const StepPlan& step, const Scope& scope);

 private:
  TupleNumbers numbers_;
  Candidates of_number_{{Indexes(0), Indexes(0)}, Indexes(0)};
};

}  // namespace shellcube::query::relation
