// Right rows in the order that a Search needs, so that each left row finds its own by halving.
#pragma once

#include <unordered_map>

#include "query/relation/matches.h"
#include "query/relation/search.h"

namespace shellcube::query::relation {

// It serves one step's Search in one set of right rows, and sorts them once that would pay. Every
// result is just what testing each pair would give. Thread-safety: one thread at a time.
class SortedRows {
 public:
  // `groups` ascend, and have a number for each place of the candidates. A left row's candidates
  // are one whole group, or none. `rows` are as in Candidates.
  SortedRows(const StepPlan& step, Rows right, Indexes groups, Indexes rows = {});

  [[nodiscard]] const Rows& right() const { return right_; }

  // As Match, but it may leave out the matches that the Search's limit would drop.
  Result<Pairs> Find(const Rows& left, const Ranges& ranges, const pb::Expr& condition,
                     Wanted wanted, const Scope& scope);

  // Each call's value over each left row's matches. Nothing unless that is quicker than listing
  // them. Requires: the calls pass CanTotal, and `needed` says which of them to compute.
  Result<std::optional<std::vector<Field>>> Total(const Rows& left, const Ranges& ranges,
                                                  const pb::Step::Group& group,
                                                  const std::vector<bool>& needed,
                                                  const Scope& scope);

 private:
  // For one call: what gives its value over any range of places.
  struct Totals {
    Indexes counts_before;
    WorkVector<Int128> sums_before;
    WorkVector<std::int64_t> least;  // A binary tree, whose leaves are its second half.
  };
  // A left row's places, of which those from `nulls` on have no key.
  struct Places {
    Ranges ranges;
    Indexes nulls;
  };

  Result<bool> SortIfItPays(const Ranges& ranges, const Scope& scope);
  Result<Places> Narrow(const Rows& left, const Ranges& ranges, const Scope& scope) const;
  Result<Pairs> FindNearest(const Rows& left, const Places& places, const pb::Expr* condition,
                            const Scope& scope) const;
  Result<const Totals*> TotalsOf(const pb::Call& call, const Scope& scope);

  const StepPlan& step_;
  const Search& search_;
  Rows right_;
  Indexes groups_;
  Indexes rows_;
  std::uint64_t tested_ = 0;  // Pairs, before it was sorted.

  // These are for each place, once it is sorted. A row that can match nobody is last in its group.
  Indexes sorted_;
  Flags is_excluded_;
  std::vector<Array<std::int64_t>> equated_;
  Field key_;
  std::unordered_map<const pb::Call*, Totals> totals_;
};

// Whether the group's calls can be read off the places of the rows that pass its input's Search.
bool CanTotal(const pb::Step::Group& group);

}  // namespace shellcube::query::relation
