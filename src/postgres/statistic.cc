#include "postgres/statistic.h"

#include "postgres/numerics.h"
#include "postgres/properties.h"
#include "postgres/request.h"

namespace shellcube::postgres {
namespace {

using enum Statistic;

constexpr auto kByName = std::to_array<std::pair<std::string_view, Statistic>>({
    {"count", kCount},
    {"sum", kSum},
    {"avg", kAverage},
    {"min", kMin},
    {"any_value", kMin},
    {"max", kMax},
    {"bool_and", kBoolAnd},
    {"every", kBoolAnd},
    {"bool_or", kBoolOr},
    {"bit_and", kBitAnd},
    {"bit_or", kBitOr},
    {"bit_xor", kBitXor},
    {"variance", kVariance},
    {"var_samp", kVariance},
    {"var_pop", kPopulationVariance},
    {"stddev", kDeviation},
    {"stddev_samp", kDeviation},
    {"stddev_pop", kPopulationDeviation},
    {"percentile_cont", kPercentileCont},
    {"percentile_disc", kPercentileDisc},
    {"mode", kMode},
    {"corr", kCorrelation},
    {"covar_samp", kCovariance},
    {"covar_pop", kPopulationCovariance},
    {"regr_slope", kSlope},
    {"regr_intercept", kIntercept},
    {"regr_r2", kRSquared},
    {"regr_count", kPairCount},
    {"regr_avgx", kMeanOfX},
    {"regr_avgy", kMeanOfY},
    {"regr_sxx", kSquaresOfX},
    {"regr_syy", kSquaresOfY},
    {"regr_sxy", kProducts},
});

bool SuitsArguments(Statistic statistic, const Aggref& call) {
  if (statistic <= kBoolOr || statistic >= kCorrelation) return true;
  const Oid type = exprType(ArgumentOf(call));
  if (IsOfBits(statistic))
    return (type == INT2OID || type == INT4OID || type == INT8OID) &&
           (statistic != kBitXor || call.aggdistinct == NIL);
  if (call.aggkind == AGGKIND_ORDERED_SET) {
    return IsDefaultOrder(*Nth<SortGroupClause>(call.aggorder, 0), type) &&
           (statistic != kPercentileCont || type == FLOAT8OID);
  }
  if (AddsIntervals(call)) return call.aggdistinct == NIL;
  return type == INT2OID || type == INT4OID || type == INT8OID || type == NUMERICOID ||
         type == FLOAT8OID;
}

// ORDER BY may be dropped only if it can't change the result.
bool SuitsClauses(const Aggref& call) {
  if (call.aggvariadic || call.aggsplit != AGGSPLIT_SIMPLE) return false;
  if (call.aggkind != AGGKIND_NORMAL) return call.aggkind == AGGKIND_ORDERED_SET;
  for (auto* clause : Each<SortGroupClause>(call.aggdistinct)) {
    if (!IsDefaultOrder(*clause, exprType(get_sortgroupclause_expr(clause, call.args))))
      return false;
  }
  // DISTINCT leaves open which of equal values is kept.
  return call.aggorder == NIL || !HeedsOrder(call) ||
         (call.aggdistinct != NIL && call.aggfnoid != F_ANY_VALUE);
}

bool IsZero(const Const& constant) {
  if (constant.consttype == NUMERICOID) {
    return IsFinite(constant.constvalue) && ScaleOf(constant.constvalue) == 0 &&
           Compare(constant.constvalue, NumericOf(0)) == 0;
  }
  return constant.constbyval && constant.constvalue == 0;
}

}  // namespace

std::optional<Statistic> StatisticNamed(std::string_view name) {
  for (const auto& [known, statistic] : kByName) {
    if (known == name) return statistic;
  }
  return std::nullopt;
}

std::optional<Statistic> StatisticOf(const Aggref& call) {
  if (call.aggfnoid >= FirstGenbkiObjectId || !SuitsClauses(call)) return std::nullopt;
  if (call.aggfnoid == F_COUNT_ || call.aggfnoid == F_COUNT_ANY) return kCount;
  const std::optional<Statistic> statistic = StatisticNamed(FunctionName(call.aggfnoid));
  const bool suits = statistic && (call.aggdistinct == NIL || statistic <= kAverage) &&
                     SuitsArguments(*statistic, call);
  return suits ? statistic : std::nullopt;
}

bool AddsIntervals(const Aggref& call) {
  return call.aggfnoid == F_SUM_INTERVAL || call.aggfnoid == F_AVG_INTERVAL;
}

Node* ComparedArgument(const Aggref& call) {
  Node* argument = ArgumentOf(call);
  const Oid own = exprCollation(argument);
  const std::optional<Statistic> statistic = StatisticOf(call);
  if ((statistic != kMin && statistic != kMax) || !OidIsValid(call.inputcollid) ||
      own == call.inputcollid || (SortsBytewise(own) && SortsBytewise(call.inputcollid)))
    return argument;
  return AsNode(makeRelabelType(AsExpr(argument), exprType(argument), exprTypmod(argument),
                                call.inputcollid, COERCE_IMPLICIT_CAST));
}

List* RiskySortKeys(const Aggref& call) {
  List* keys = NIL;
  for (const auto* argument : Each<TargetEntry>(call.args)) {
    if (argument->resjunk && MayFail(AsNode(argument->expr))) keys = lappend(keys, argument->expr);
  }
  return keys;
}

bool HeedsOrder(const Aggref& call) {
  if (call.aggfnoid == F_ANY_VALUE) return true;
  const std::string_view name = FunctionName(call.aggfnoid);
  if (name != "min" && name != "max") return false;
  return !HasOneImage(ArgumentOf(call));  // They keep the first or last of equal values.
}

bool IsOrderedList(const Aggref& call) {
  return call.aggorder != NIL && call.aggdistinct == NIL && !StatisticOf(call);
}

bool IsOrderedPick(const Aggref& call) {
  return call.aggfnoid == F_ANY_VALUE && call.aggsplit == AGGSPLIT_SIMPLE && IsOrderedList(call) &&
         HasDefaultOrders(call);
}

bool SuitsGroups(const Aggref& call) {
  return (StatisticOf(call) || IsOrderedPick(call)) && !DependsOnFacts(AsNode(call.aggdirectargs));
}

List* OrderOfRows(const Aggref& call) {
  List* order = call.aggfilter != nullptr ? ListOf(call.aggfilter) : NIL;
  for (auto* clause : Each<SortGroupClause>(call.aggorder)) {
    order =
        lappend(order, ListOf(get_sortgroupclause_expr(clause, call.args),
                              makeBoolean(clause->reverse_sort), makeBoolean(clause->nulls_first)));
  }
  return order;
}

bool HasDefaultOrders(const Aggref& call) {
  return std::ranges::all_of(
      Each<SortGroupClause>(list_concat_copy(call.aggorder, call.aggdistinct)), [&](auto* clause) {
        return IsDefaultOrder(*clause, exprType(get_sortgroupclause_expr(clause, call.args)));
      });
}

bool IgnoresRepeats(const Aggref& call) {
  if (call.aggdistinct != NIL) return true;
  const std::optional<Statistic> statistic = StatisticOf(call);
  if (statistic) return statistic >= kMin && statistic <= kBitOr;
  const std::string_view name = FunctionName(call.aggfnoid);
  return call.aggfnoid < FirstGenbkiObjectId && (name == "bit_and" || name == "bit_or");
}

Node* AverageFrom(const Aggref& average, absl::FunctionRef<Node*(Aggref*)> value_of) {
  const auto of = [&](Oid function) {
    Aggref* renamed = Shallow(&average);
    renamed->aggfnoid = function;
    renamed->aggtype = get_func_rettype(function);
    return value_of(renamed);
  };
  Node* sum = of(BuiltinFunction("sum", exprType(ArgumentOf(average))));
  // An average starts from 0, so it is never -0.
  if (average.aggtype == FLOAT8OID) sum = Operator("+", sum, CastTo(FLOAT8OID, BigintConstant(0)));
  return Operator("/", CastTo(average.aggtype, sum), CastTo(average.aggtype, of(F_COUNT_ANY)));
}

std::optional<Filtered> AsFiltered(Node* argument) {
  Filtered filtered{};
  const auto* choice = As<CaseExpr>(argument);
  const auto* coalesce = As<CoalesceExpr>(argument);
  if (choice != nullptr && choice->arg == nullptr && list_length(choice->args) == 1) {
    const auto* branch = Nth<CaseWhen>(choice->args, 0);
    filtered = {AsNode(branch->expr), AsNode(branch->result), As<Const>(choice->defresult)};
  } else if (coalesce != nullptr && list_length(coalesce->args) == 2) {
    Node* value = Nth(coalesce->args, 0);
    filtered = {IsNotNullTest(value), value, As<Const>(Nth(coalesce->args, 1))};
  }
  if (filtered.zero == nullptr || exprCollation(filtered.value) != exprCollation(argument))
    return std::nullopt;
  if (filtered.zero->constisnull) filtered.zero = nullptr;
  return filtered.zero == nullptr || IsZero(*filtered.zero) ? std::optional(filtered)
                                                            : std::nullopt;
}

bool IsDefaultOrder(const SortGroupClause& clause, Oid type) {
  const TypeCacheEntry* entry = lookup_type_cache(type, TYPECACHE_LT_OPR | TYPECACHE_GT_OPR);
  return OidIsValid(clause.sortop) &&
         clause.sortop == (clause.reverse_sort ? entry->gt_opr : entry->lt_opr);
}

}  // namespace shellcube::postgres
