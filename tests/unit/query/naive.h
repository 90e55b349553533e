// Answers a request one row at a time, straight from what cuboid.proto says.
#pragma once

#include <absl/numeric/int128.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/exact_sum.h"
#include "fragment/random_facts.h"
#include "proto/cuboid.pb.h"
#include "query/cuboid/answer.h"

namespace shellcube::testing {

// A row, and the values of its entity's aggregates. A column that it lacks is NULL.
struct NaiveRow {
  const Row* columns = nullptr;
  const std::vector<Value>* entity_aggregates = nullptr;
  const std::vector<std::vector<std::int64_t>>* lists = nullptr;  // A LIST's value indexes these.
};

// What NaiveRows point to.
struct NaiveEntities {
  std::deque<std::vector<Value>> aggregates;
  std::vector<std::vector<std::int64_t>> lists;
};

inline bool NaiveContains(const pb::ValueSet& set, Value value) {
  for (int i = 0; value && i < set.bounds_size(); i += 2) {
    if (set.bounds(i) <= *value && *value <= set.bounds(i + 1)) return true;
  }
  return !value && set.has_null();
}

inline Value NaiveLookup(const pb::ValueMap& map, Value value) {
  if (!value) return map.has_null_to() ? Value(map.null_to()) : Value();
  for (int i = 0; i < map.to_size(); ++i) {
    if ((map.from().empty() ? i : map.from(i)) != *value) continue;
    return std::ranges::contains(map.null_at(), static_cast<std::uint32_t>(i)) ? Value()
                                                                               : map.to(i);
  }
  return {};
}

inline std::int64_t OneZero(std::int64_t value, bool is_double) {
  return is_double && DecodeDouble(value) == 0 ? 0 : value;
}

inline Result<Value> NaiveDoubleOperator(pb::Expr::Op op, double a, double b) {
  using pb::Expr;
  if (op == Expr::ABS) return EncodeDouble(std::fabs(a));
  if (op == Expr::FLOOR) return EncodeDouble(std::floor(a));
  if (op == Expr::CEILING) return EncodeDouble(std::ceil(a));
  if (op == Expr::ROUND) return EncodeDouble(std::nearbyint(a));
  if (op == Expr::DIVIDE && b == 0 && !std::isnan(a)) return Fail(code::kDivisionByZero, "");
  const double result = op == Expr::ADD        ? a + b
                        : op == Expr::SUBTRACT ? a - b
                        : op == Expr::MULTIPLY ? a * b
                                               : a / b;
  const bool overflows = std::isinf(result) && std::isfinite(a) && std::isfinite(b);
  const bool underflows = (op == Expr::MULTIPLY || op == Expr::DIVIDE) && result == 0 && a != 0 &&
                          b != 0 && std::isfinite(b);
  if (overflows || underflows) return Fail(code::kOverflow, "");
  return EncodeDouble(result);
}

inline Result<Value> NaiveIntegerOperator(pb::Expr::Op op, Int128 a, Int128 b) {
  using pb::Expr;
  const bool divides = op == Expr::DIVIDE || op == Expr::MODULO || op == Expr::FLOOR_DIVIDE;
  if (divides && b == 0) return Fail(code::kDivisionByZero, "");
  const Int128 result = op == Expr::ADD        ? a + b
                        : op == Expr::SUBTRACT ? a - b
                        : op == Expr::MULTIPLY ? a * b
                        : op == Expr::DIVIDE   ? a / b
                        : op == Expr::MODULO   ? a % b
                        : op == Expr::ABS      ? std::max(a, -a)
                                               : (a - (((a % b) + b) % b)) / b;
  if (result != static_cast<std::int64_t>(result)) return Fail(code::kOverflow, "");
  return static_cast<std::int64_t>(result);
}

inline Result<Value> NaiveStrictOperator(const pb::Expr& expr, std::int64_t a, std::int64_t b) {
  using pb::Expr;
  if (expr.op() == Expr::TO_DOUBLE) {
    return EncodeDouble(std::strtod(absl::StrCat(a, "e-", expr.value()).c_str(), nullptr));
  }
  if (expr.op() == Expr::TO_INTEGER) {
    const long double whole = std::nearbyint(DecodeDouble(a));
    if (whole >= INT64_MIN && whole <= INT64_MAX) return static_cast<std::int64_t>(whole);
    return Fail(code::kOverflow, "");
  }
  if (expr.op() == Expr::CHECK_RANGE) {
    if (NaiveContains(expr.set(), a)) return a;
    return Fail(code::kOverflow, "");
  }
  return expr.is_double() ? NaiveDoubleOperator(expr.op(), DecodeDouble(a), DecodeDouble(b))
                          : NaiveIntegerOperator(expr.op(), a, b);
}

inline Result<Value> NaiveEvaluate(const pb::Expr& expr, NaiveRow row) {
  using pb::Expr;
  const auto arg = [&](int i) { return NaiveEvaluate(expr.args(i), row); };
  switch (expr.op()) {
    case Expr::COLUMN: {
      const auto found = row.columns->find(static_cast<ColumnId>(expr.value()));
      return found == row.columns->end() ? Value() : found->second;
    }
    case Expr::ENTITY_AGGREGATE:
      return row.entity_aggregates->at(expr.value());
    case Expr::CONSTANT:
      return expr.value();
    case Expr::NULL_VALUE:
      return Value();
    case Expr::LOOKUP:
      return NaiveLookup(expr.map(), SC_TRY(arg(0)));
    case Expr::CASE:
      for (int i = 0; i + 1 < expr.args_size(); i += 2) {
        if (SC_TRY(arg(i)) == 1) return arg(i + 1);
      }
      return arg(expr.args_size() - 1);
    case Expr::IN_SET:
      return NaiveContains(expr.set(), SC_TRY(arg(0)));
    case Expr::AND:
    case Expr::OR:
      for (int i = 0; i < expr.args_size(); ++i) {
        if (SC_TRY(arg(i)) == (expr.op() == Expr::OR)) return expr.op() == Expr::OR;
      }
      return expr.op() == Expr::AND;
    case Expr::NOT:
      return SC_TRY(arg(0)) == 0;
    case Expr::COUNT_WITHIN: {
      const Value low = SC_TRY(arg(1));
      const Value high = SC_TRY(arg(2));
      if (!low || !high || row.lists == nullptr) return 0;
      return std::ranges::count_if(row.lists->at(SC_TRY(arg(0)).value_or(0)), [&](auto value) {
        return (expr.value() % 2 == 1 ? value > low : value >= low) &&
               (expr.value() / 2 == 1 ? value < high : value <= high);
      });
    }
    default:
      break;
  }
  const Value a = SC_TRY(arg(0));
  const Value b = expr.args_size() == 2 ? SC_TRY(arg(1)) : a;
  if (expr.op() == Expr::EQUAL || expr.op() == Expr::LESS || expr.op() == Expr::LESS_OR_EQUAL) {
    if (!a || !b) return 0;
    const bool is_double = expr.args(0).is_double();
    const auto order = OneZero(*a, is_double) <=> OneZero(*b, is_double);
    return (order == 0 && expr.op() != Expr::LESS) || (order < 0 && expr.op() != Expr::EQUAL);
  }
  if (!a || !b) return Value();
  return NaiveStrictOperator(expr, *a, *b);
}

// An aggregate's value as the digits of its integer, or of its encoded double.
using Digits = std::optional<std::string>;
// For each grouping set, its groups' keys and aggregates.
using Canonical = std::vector<std::map<std::vector<Value>, std::vector<Digits>>>;

inline Result<Digits> DigitsOf(const ExactSum& sum, bool is_double) {
  if (!is_double) return sum.Decimal();
  if (sum.IsFinite() && std::isinf(sum.Round())) return Fail(code::kOverflow, "");
  return std::to_string(EncodeDouble(sum.Round()));
}

inline ExactSum NaiveSum(const std::vector<std::int64_t>& values, bool is_double) {
  ExactSum sum;
  for (const std::int64_t value : values) {
    is_double ? sum.Add(DecodeDouble(value)) : sum.AddScaled(value, 0);
  }
  return sum;
}

// Requires: `sorted` is in the aggregate's order, and not empty.
inline std::int64_t NaivePick(const pb::Aggregate& aggregate, std::vector<std::int64_t> sorted) {
  using pb::Aggregate;
  const auto count = static_cast<double>(sorted.size());
  if (aggregate.function() == Aggregate::MIN) return std::ranges::min(sorted);
  if (aggregate.function() == Aggregate::MAX) return std::ranges::max(sorted);
  if (aggregate.function() == Aggregate::MODE) {
    std::map<std::int64_t, int> counts;
    const bool joins_zeros = aggregate.args(0).is_double() && std::ranges::contains(sorted, 0);
    for (auto& value : sorted) ++counts[value = OneZero(value, joins_zeros)];
    return std::ranges::max(sorted, {}, [&](std::int64_t value) { return counts[value]; });
  }
  if (aggregate.function() == Aggregate::PERCENTILE_DISC) {
    return sorted[static_cast<std::size_t>(std::max(1.0, std::ceil(aggregate.fraction() * count))) -
                  1];
  }
  const double place = aggregate.fraction() * (count - 1);
  const double low = DecodeDouble(sorted[static_cast<std::size_t>(place)]);
  const double high = DecodeDouble(sorted[static_cast<std::size_t>(std::ceil(place))]);
  const double share = place - std::floor(place);
  return EncodeDouble(share == 0 ? low : low + (share * (high - low)));
}

inline Result<Digits> NaiveAggregate(const pb::Aggregate& aggregate,
                                     const std::vector<NaiveRow>& rows) {
  using pb::Aggregate;
  const Aggregate::Function function = aggregate.function();
  const bool is_double = !aggregate.args().empty() && aggregate.args(0).is_double();
  std::vector<std::int64_t> xs;
  std::vector<std::int64_t> ys;
  for (const NaiveRow row : rows) {
    if (aggregate.has_filter() && SC_TRY(NaiveEvaluate(aggregate.filter(), row)) != 1) continue;
    Value x = function == Aggregate::COUNT_ENTITIES ? row.columns->at(kEntityColumn) : 0;
    if (!aggregate.args().empty()) x = SC_TRY(NaiveEvaluate(aggregate.args(0), row));
    const Value y = aggregate.args_size() == 2 ? SC_TRY(NaiveEvaluate(aggregate.args(1), row)) : x;
    if (!x || !y) continue;
    xs.push_back(*x);
    ys.push_back(*y);
  }
  const bool counts_distinct =
      function == Aggregate::COUNT_ENTITIES || function == Aggregate::COUNT_DISTINCT;
  if (counts_distinct || function == Aggregate::SUM_DISTINCT) {
    std::set<std::int64_t> distinct;
    for (const std::int64_t x : xs) distinct.insert(OneZero(x, is_double));
    xs.assign(distinct.begin(), distinct.end());
  }
  if (counts_distinct || function == Aggregate::COUNT) return std::to_string(xs.size());
  if (xs.empty()) return Digits();
  if (function == Aggregate::SUM || function == Aggregate::SUM_DISTINCT) {
    return DigitsOf(NaiveSum(xs, is_double), is_double);
  }
  if (aggregate.args_size() == 1) {
    std::ranges::sort(xs);
    if (aggregate.descending()) std::ranges::reverse(xs);
    return std::to_string(NaivePick(aggregate, xs));
  }
  ExactSum products;
  for (std::size_t i = 0; i < xs.size(); ++i) {
    is_double ? products.AddProduct(DecodeDouble(xs[i]), DecodeDouble(ys[i]))
              : products.AddProduct(xs[i], ys[i]);
  }
  if (function == Aggregate::SUM_OF_PRODUCTS) return DigitsOf(products, is_double);
  return DigitsOf(ExactSum::Comoment(std::ssize(xs), products, NaiveSum(xs, is_double),
                                     NaiveSum(ys, is_double)),
                  is_double);
}

// The rows that pass the aggregate's filter, by the values of its arguments.
inline Result<std::map<std::vector<Value>, std::vector<NaiveRow>>> NaiveParts(
    const pb::Aggregate& aggregate, const std::vector<NaiveRow>& rows) {
  std::map<std::vector<Value>, std::vector<NaiveRow>> parts;
  for (const NaiveRow row : rows) {
    if (aggregate.has_filter() && SC_TRY(NaiveEvaluate(aggregate.filter(), row)) != 1) continue;
    std::vector<Value> keys;
    for (const pb::Expr& arg : aggregate.args()) keys.push_back(SC_TRY(NaiveEvaluate(arg, row)));
    parts[keys].push_back(row);
  }
  return parts;
}

// Adds the aggregates of one entity to `entities`, and its rows to `out`.
inline Status NaiveEntity(const pb::Cuboid& request, std::vector<NaiveRow> own,
                          NaiveEntities& entities, std::vector<NaiveRow>& out) {
  std::vector<Value>& values = entities.aggregates.emplace_back();
  for (NaiveRow& row : own) row = {row.columns, &values, &entities.lists};
  while (std::ssize(values) < request.entity_aggregates_size()) {
    const pb::Aggregate& aggregate = request.entity_aggregates(static_cast<int>(values.size()));
    if (aggregate.function() == pb::Aggregate::LIST) {
      std::vector<std::int64_t> list;
      for (const auto& [keys, rows] : SC_TRY(NaiveParts(aggregate, own))) {
        list.insert(list.end(), keys[0] ? rows.size() : 0, keys[0].value_or(0));
      }
      values.emplace_back(std::ssize(entities.lists));
      entities.lists.push_back(list);
      continue;
    }
    const Digits digits = SC_TRY(NaiveAggregate(aggregate, own));
    std::int64_t value = 0;
    if (digits && !absl::SimpleAtoi(*digits, &value)) return Fail(code::kOverflow, "");
    values.push_back(digits ? Value(value) : Value());
  }
  out.insert(out.end(), own.begin(),
             request.grain() == pb::Cuboid::FACTS ? own.end() : own.begin() + 1);
  return {};
}

// The rows at the request's grain.
inline Result<std::vector<NaiveRow>> NaiveGrain(const pb::Cuboid& request,
                                                const std::vector<Row>& facts,
                                                NaiveEntities& entities) {
  std::map<Value, std::vector<NaiveRow>> by_entity;
  for (const Row& fact : facts) {
    by_entity[fact.contains(kEntityColumn) ? fact.at(kEntityColumn) : Value()].push_back({&fact});
  }
  std::vector<NaiveRow> rows;
  for (const auto& [entity, own] : by_entity) SC_TRY(NaiveEntity(request, own, entities, rows));
  return rows;
}

// It ignores `having`, `top` and `row_limit`. Where several errors are possible, it gives any one.
inline Result<Canonical> NaiveAnswer(const pb::Cuboid& request, const std::vector<Row>& facts) {
  NaiveEntities entities;
  const std::vector<NaiveRow> rows = SC_TRY(NaiveGrain(request, facts, entities));
  Canonical answer;
  for (const pb::GroupingSet& set : request.sets()) {
    std::map<std::vector<Value>, std::vector<NaiveRow>> groups;
    if (set.keys().empty()) groups[{}];
    for (const NaiveRow row : rows) {
      if (request.has_filter() && SC_TRY(NaiveEvaluate(request.filter(), row)) != 1) continue;
      std::vector<Value> keys;
      for (const std::uint32_t key : set.keys()) {
        keys.push_back(SC_TRY(NaiveEvaluate(request.keys(static_cast<int>(key)), row)));
      }
      groups[keys].push_back(row);
    }
    auto& table = answer.emplace_back();
    for (const auto& [keys, members] : groups) {
      std::vector<Digits>& values = table[keys];
      for (const std::uint32_t index : set.aggregates()) {
        values.push_back(
            SC_TRY(NaiveAggregate(request.aggregates(static_cast<int>(index)), members)));
      }
    }
  }
  return answer;
}

inline Digits DigitsAt(const query::AnswerColumn& values, std::size_t row) {
  if (values.column.nulls[row] != 0) return {};
  if (values.kind == query::AnswerColumn::Kind::kDecimal) return values.decimals[row];
  if (values.kind == query::AnswerColumn::Kind::kValue)
    return absl::StrCat(values.column.values[row]);
  return absl::StrCat(absl::int128(values.wide[row]));
}

// A group that comes twice gets its aggregates twice, so it equals no naive answer.
inline Canonical CanonicalOf(const query::Answer& answer) {
  Canonical canonical;
  for (const query::AnswerTable& table : answer.tables) {
    auto& groups = canonical.emplace_back();
    for (std::size_t row = 0; row < table.rows; ++row) {
      std::vector<Value> keys;
      for (const Column& key : table.keys) keys.push_back(key[row]);
      if (groups.contains(keys)) groups[keys].emplace_back("again");
      std::vector<Digits>& values = groups[keys];
      for (const query::AnswerColumn& column : table.aggregates)
        values.push_back(DigitsAt(column, row));
    }
  }
  return canonical;
}

}  // namespace shellcube::testing
