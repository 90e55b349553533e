// How many rows PostgreSQL would work on, if a plan were not exchanged. It could have groups and
// first rows made on the nodes, and the smaller side of a join gathered.
#pragma once

#include "postgres/logical/estimates.h"
#include "postgres/logical/local_parts.h"

namespace shellcube::postgres::logical {

class Burden {
 public:
  // All must outlive it. Fewer than `least_rows` are not worth an exchange.
  Burden(Plan& plan, const Estimates& estimates, const LocalParts& local, double least_rows);

  [[nodiscard]] bool IsWorthExchanges() const;
  // Whether it is a subquery that isn't local, and is better computed by itself and gathered. Its
  // groups are then made on each node, or come from a mini-cube.
  [[nodiscard]] bool IsBetterGathered(Rel& rel) const;

 private:
  // With `is_answer`, its rows are all wanted at the gateway anyway.
  [[nodiscard]] double Of(Rel& rel, bool is_answer) const;
  [[nodiscard]] double OfSubquery(Rel& rows, bool may_look_up) const;
  // Of an operator that removes repeats. Nothing if the nodes had better just group for it.
  [[nodiscard]] std::optional<double> ManyGroupsOf(Rel& rel) const;
  [[nodiscard]] double JoinedRows(const Join& join, Rel& member) const;
  [[nodiscard]] bool AreFew(double groups, double rows) const;
  [[nodiscard]] double LeastGroups(const List* keys, Rel& input) const;
  [[nodiscard]] double RowsOf(Rel& rel) const { return estimates_.SizeOf(rel).rows(); }

  Plan& plan_;
  const Estimates& estimates_;
  const LocalParts& local_;
  const double least_rows_;
  const bool suits_partial_groups_;
};

}  // namespace shellcube::postgres::logical
