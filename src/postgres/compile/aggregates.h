// Turns SQL's aggregates into the engine's, and their results into PostgreSQL's.
#pragma once

#include "postgres/compile/compiler.h"
#include "postgres/compile/reader.h"
#include "postgres/session/statement.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {

class Aggregates {
 public:
  // With `cuts_groups`, a sum stays one aggregate, so that the cluster can test and sort by it.
  // `outputs` must have each call that IsOrderedPick. The cuboid must have its keys and sets before
  // any call is compiled.
  Aggregates(Compiler& compiler, pb::Cuboid& cuboid, bool cuts_groups, const List* outputs = NIL)
      : compiler_(compiler),
        terms_(compiler.terms()),
        cuboid_(cuboid),
        cuts_groups_(cuts_groups),
        outputs_(outputs) {}

  Output Compile(const Aggref& call);
  // Of rows, if `argument` is null. Returns its position in the cuboid.
  int AddCount(Term argument, Term filter, bool distinct);
  // For the functions that choose one of their inputs.
  Output Pick(pb::Aggregate::Function function, const Operand& operand, Term filter);
  // The sums of doubles that would give 0 where every input is -0.
  [[nodiscard]] const Vector<int>& unsigned_sums() const { return unsigned_sums_; }

 private:
  // The rows that one aggregate takes.
  struct Call {
    const Aggref& node;
    Statistic statistic;
    Node* argument;
    Term filter;
    [[nodiscard]] bool distinct() const { return node.aggdistinct != NIL; }
  };

  // aggregates.cc
  Output Compile(const Call& call);
  // Returns its position in the cuboid.
  int Add(pb::Aggregate::Function function, std::initializer_list<Term> arguments, Term filter);

  // For an argument that another aggregate computes, and so checks.
  int AddInputCount(Term argument, Term filter);
  Output Count(const Call& call);
  Operand RankedFinalists(pb::Aggregate::Function function, Operand operand);
  // The results of the aggregate for the groups of those keys, less any NULL.
  Vector<Value> ResultsBy(std::span<const Term> keys, pb::Aggregate* aggregate);
  Vector<Value> BestOfGroups(pb::Aggregate::Function function, Term rough);
  // Whether a probe may have as many groups as the request.
  bool MayProbeGroups() { return (!cuts_groups_ && !IsExtract()) || compiler_.TakesSlowWay(); }
  Output Extreme(pb::Aggregate::Function function, const Call& call);
  Output Logic(const Call& call);
  Output Bits(const Call& call);

  Output Percentile(const Call& call);
  // Null unless the argument is a long numeric.
  const Reader* RankedRoughly(const Call& call, pb::Aggregate::Function function, double fraction);

  // picks.cc
  Output First(const Aggref& call, Term filter);

  // sums.cc
  Output Sum(const Call& call);
  Output SumOf(const Call& call, const Operand& operand);
  // If its argument is a LongNumeric.
  std::optional<Limbs> LimbsToAdd(const Call& call);
  // Also has the nodes check it, and leaves in its `present` only the rows that the call takes.
  std::optional<Polynomial> PolynomialOf(const Call& call);
  const Reader* PolynomialTotal(const Polynomial& polynomial);
  Output WithSignedZero(Output sum, Datum negative_zero, int position, Term argument, Term filter);
  Output SumWithZeros(const Call& call, const Filtered& parts);
  Output Total(const Operand& operand, Term filter, bool distinct, Oid type);
  Output LinearTotal(const LinearForm& form, int scale, Term filter);
  Output ListedTotal(const Tabulation& table, Term filter);
  Output DistinctListedTotal(Operand operand, Term filter);
  Output LimbTotal(const Limbs& limbs, Term filter);
  // `sums` read each limb's sum as a numeric.
  Output JoinedLimbs(const Limbs& limbs, const Vector<const Reader*>& sums, Term filter);
  Output Average(const Call& call);
  // Null if every row of a numeric shows the same decimals. Otherwise it reads the most, as an
  // int4.
  const Reader* MostDecimals(const Operand& operand, Term filter);

  // spans.cc
  Output IntervalTotal(const Call& call);

  // moments.cc
  Output Spread(const Call& call);
  const Reader* ExactComoment(const Operand& operand, Term filter, int count);
  Output Regression(const Call& call);

  Compiler& compiler_;
  Terms& terms_;
  pb::Cuboid& cuboid_;
  bool cuts_groups_;
  const List* outputs_;
  Vector<int> unsigned_sums_;
};

}  // namespace shellcube::postgres
