// The aggregate functions that the cluster can compute.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

enum class Statistic : std::uint8_t {
  kCount,
  kMin,
  kMax,
  kBoolAnd,
  kBoolOr,
  kBitAnd,
  kBitOr,
  kBitXor,  // But not with DISTINCT.
  kSum,
  kAverage,
  // The rest don't take DISTINCT.
  kVariance,
  kPopulationVariance,
  kDeviation,
  kPopulationDeviation,
  kPercentileCont,
  kPercentileDisc,
  kMode,
  // The rest are of two doubles.
  kCorrelation,
  kCovariance,
  kPopulationCovariance,
  kSlope,
  kIntercept,
  kRSquared,
  kPairCount,
  kMeanOfX,
  kMeanOfY,
  kSquaresOfX,
  kSquaresOfY,
  kProducts,
};

inline bool IsOfBits(Statistic statistic) {
  return statistic >= Statistic::kBitAnd && statistic <= Statistic::kBitXor;
}

// By the name of its aggregate function.
std::optional<Statistic> StatisticNamed(std::string_view name);
// Nothing if the cluster can't compute this call.
std::optional<Statistic> StatisticOf(const Aggref& call);
// Whether it is the sum or the average of intervals, which only a request's own groups can take.
bool AddsIntervals(const Aggref& call);
// Whether the order of rows may change the result of a function that has a Statistic, beyond
// rounding.
bool HeedsOrder(const Aggref& call);
// The keys of its ORDER BY that may raise an error, and so must be evaluated though they order
// nothing.
List* RiskySortKeys(const Aggref& call);
// Whether its result is the same however often each row comes.
bool IgnoresRepeats(const Aggref& call);
// Whether it lists rows by an ORDER BY of its own, which may leave ties.
bool IsOrderedList(const Aggref& call);
// Whether it is any_value with such an order, which has no Statistic.
bool IsOrderedPick(const Aggref& call);
// Whether a request's own groups can take it.
bool SuitsGroups(const Aggref& call);
// It is equal for calls that put the same rows in the same order.
List* OrderOfRows(const Aggref& call);

inline Node* ArgumentOf(const Aggref& call, int index = 0) {
  return AsNode(Nth<TargetEntry>(call.args, index)->expr);
}

// Its first argument, in the collation that it compares by. That can differ from the argument's own
// once a choice is folded, or in a branch of a union.
Node* ComparedArgument(const Aggref& call);

// A request may declare a sum of doubles as bytea, to get it before it is rounded: as
// ExactSum::Encode gives it, or empty for -0.
inline bool IsUnrounded(const Aggref& call) {
  return call.aggfnoid == F_SUM_FLOAT8 && call.aggtype == BYTEAOID;
}

// An average as a sum divided by a count. `value_of` gives what stands for each of those.
Node* AverageFrom(const Aggref& average, absl::FunctionRef<Node*(Aggref*)> value_of);

// An argument that is `value` where `condition` holds, and elsewhere NULL or else `zero`.
struct Filtered {
  Node* condition;
  Node* value;
  Const* zero;
};
// Recognises CASE with one WHEN, and coalesce(x, 0).
std::optional<Filtered> AsFiltered(Node* argument);

bool HasDefaultOrders(const Aggref& call);
// Whether the clause sorts by the default order of `type`, or its reverse.
bool IsDefaultOrder(const SortGroupClause& clause, Oid type);

}  // namespace shellcube::postgres
