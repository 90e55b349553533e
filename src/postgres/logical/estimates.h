// About how many rows a plan's operators give. PostgreSQL's own estimators do the work, on the
// statistics of plan/table_sizes.h.
#pragma once

#include "postgres/logical/sources.h"

namespace shellcube::postgres::logical {

// About what one request can hold.
inline constexpr double kMostGatheredRows = 2.5e6;

class Estimates {
 public:
  // With `are_shown`, they tell nothing that is hidden from the user.
  Estimates(const Plan& plan, bool are_shown);

  // A join is taken to look rows up: it has those of its largest member, less what filters drop.
  struct Size {
    double unfiltered = 1;
    double share = 1;  // That passes the conditions in and above it.

    [[nodiscard]] double rows() const { return clamp_row_est(unfiltered * share); }
    // Members are taken to have equally many facts, but one batch may give a day a tenth of all.
    [[nodiscard]] double most_rows() const {
      constexpr double kMostSkew = 200;
      return std::min(unfiltered, kMostSkew * rows());
    }
  };
  [[nodiscard]] Size SizeOf(Rel& rel) const;
  // Among so many rows.
  [[nodiscard]] double GroupsOf(List* keys, double rows) const;
  // Of the rows of the key's own table, those that the other's filtered rows can match.
  [[nodiscard]] double ShareMatched(const SharedKey& key) const;
  // Takes a table to have gained a filter that passes this share.
  void Narrow(const Rel& table, double share);
  // As ConditionsAbove gives them.
  [[nodiscard]] const List* conditions_above(const Rel& rel) const {
    return above_[static_cast<std::size_t>(rel.id)];
  }

 private:
  // In `root_`, each operator is the relation whose index is one more than its id.
  [[nodiscard]] RelOptInfo& RelationOf(const Rel& rel) const;
  void AddRelation(Rel& rel);
  [[nodiscard]] Node* OverRelations(Node* expression) const;
  [[nodiscard]] double ShareOf(const List* conditions) const;

  const Plan& plan_;
  Vector<List*> above_;
  PlannerInfo* root_;
};

// The size of a scan's result, for PostgreSQL's plan above it. It is worked out when first asked.
class ScanSize {
 public:
  // `keys` and `sets` are as in a Request, but the keys are the plan's expressions.
  ScanSize(Plan plan, List* keys, List* sets) : plan_(std::move(plan)), keys_(keys), sets_(sets) {}

  double Rows();
  double ValuesOf(int key);

 private:
  const Estimates& Known();

  Plan plan_;
  List* keys_;
  List* sets_;
  const Estimates* estimates_ = nullptr;
  double input_rows_ = 0;
};

}  // namespace shellcube::postgres::logical
