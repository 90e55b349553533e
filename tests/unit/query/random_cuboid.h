// Random requests, whose constants are drawn from the rows so that they select something.
#pragma once

#include <algorithm>
#include <random>
#include <set>
#include <vector>

#include "proto/cuboid.pb.h"
#include "query/naive.h"

namespace shellcube::testing {

class RandomCuboids {
 public:
  using Expr = pb::Expr;

  // Requires: `rows` is not empty, and outlives this.
  RandomCuboids(std::uint64_t seed, const pb::TableSchema& schema, const std::vector<Row>& rows)
      : random_(seed), rows_(&rows), has_entity_(schema.has_entity()) {
    for (const pb::DimensionSchema& dimension : schema.dimensions()) {
      for (const pb::ColumnSchema& level : dimension.levels()) leaves.push_back(Leaf(level));
    }
    for (const pb::ColumnSchema& measure : schema.measures()) measures.push_back(Leaf(measure));
    leaves.insert(leaves.end(), measures.begin(), measures.end());
    if (has_entity_) leaves.push_back(Leaf(schema.entity()));
  }

  std::size_t Below(std::size_t limit) { return random_() % limit; }

  Expr Condition(int depth) {
    const bool is_double = Below(4) == 0;
    switch (depth == 0 ? 0 : Below(7)) {
      case 1:
      case 2: {
        Expr junction = Node(Pick({Expr::AND, Expr::OR}), false, {});
        for (std::size_t i = Below(4); i > 0; --i) *junction.add_args() = Condition(depth - 1);
        return junction;
      }
      case 3:
        return Node(Expr::NOT, false, {Condition(depth - 1)});
      case 4:
        return Node(Pick({Expr::EQUAL, Expr::LESS, Expr::LESS_OR_EQUAL}), false,
                    {Number(is_double, depth - 1), Number(is_double, depth - 1)});
      default:
        return WithSet(Expr::IN_SET, Number(is_double, Below(4) == 0 ? depth : 0));
    }
  }

  Expr Number(bool is_double, int depth) {
    if (depth == 0) return AnyLeaf(is_double);
    const auto next = [&] { return Number(is_double, static_cast<int>(Below(depth))); };
    switch (Below(8)) {
      case 0:
        return Constant(is_double);
      case 1:
        return Node(Expr::CASE, is_double,
                    {Condition(depth - 1), next(), Node(Expr::NULL_VALUE, is_double, {})});
      case 2:
        return Node(Expr::CASE, is_double,
                    {Condition(depth - 1), next(), Condition(depth - 1), next(), next()});
      case 3:
        return is_double ? ToDouble(Number(false, depth - 1)) : Lookup(next());
      case 4:
        if (is_double) {
          return Node(Pick({Expr::ABS, Expr::FLOOR, Expr::CEILING, Expr::ROUND}), true, {next()});
        }
        return Below(3) == 0   ? Node(Expr::TO_INTEGER, false, {Number(true, depth - 1)})
               : Below(4) == 0 ? WithSet(Expr::CHECK_RANGE, next())
                               : Node(Expr::ABS, false, {next()});
      default: {
        const Expr::Op op = !is_double && Below(3) == 0
                                ? Pick({Expr::MODULO, Expr::FLOOR_DIVIDE})
                                : Pick({Expr::ADD, Expr::SUBTRACT, Expr::MULTIPLY, Expr::DIVIDE});
        return Node(op, is_double, {next(), Below(2) == 0 ? Constant(is_double) : next()});
      }
    }
  }

  pb::Aggregate AnyAggregate() {
    using pb::Aggregate;
    Aggregate aggregate;
    Aggregate::Function function = functions[Below(functions.size())];
    if (function == Aggregate::COUNT_ENTITIES && !has_entity_) function = Aggregate::COUNT;
    aggregate.set_function(function);
    aggregate.set_fraction(Pick({0.0, 0.25, 0.5, 0.9, 1.0}));
    aggregate.set_descending(Below(3) == 0);
    if (Below(4) == 0) *aggregate.mutable_filter() = Condition(1);
    if (function == Aggregate::COUNT_ENTITIES || (function == Aggregate::COUNT && Below(2) == 0)) {
      return aggregate;
    }
    Expr arg = Below(2) == 0 && !measures.empty() ? measures[Below(measures.size())] : Simple();
    if (function == Aggregate::PERCENTILE_CONT && !arg.is_double()) arg = ToDouble(arg);
    *aggregate.add_args() = arg;
    if (function == Aggregate::SUM_OF_PRODUCTS || function == Aggregate::COMOMENT) {
      *aggregate.add_args() = Below(2) == 0 ? arg : AnyLeaf(arg.is_double());
    }
    return aggregate;
  }

  // Every key and aggregate is in the first set. The others have some of the keys.
  pb::Cuboid Request() {
    pb::Cuboid request;
    if (Below(4) != 0) *request.mutable_filter() = Condition(static_cast<int>(Below(3)));
    for (std::size_t i = Below(4); i > 0; --i) *request.add_keys() = Simple();
    for (std::size_t i = Below(5); i > 0; --i) *request.add_aggregates() = AnyAggregate();
    for (std::size_t i = 0, sets = Below(2) == 0 ? 1 : 2 + Below(3); i < sets; ++i) {
      pb::GroupingSet& set = *request.add_sets();
      for (int key = request.keys_size(); key-- > 0;) {
        if (i == 0 || Below(2) == 0) set.add_keys(key);
      }
      for (int index = 0; index < request.aggregates_size(); ++index) set.add_aggregates(index);
    }
    return request;
  }

  // Conditions and keys on the levels of one dimension, and perhaps another condition.
  pb::Cuboid DrillDown(const pb::DimensionSchema& dimension) {
    const auto any_level = [&] {
      return Leaf(dimension.levels(static_cast<int>(Below(dimension.levels_size()))));
    };
    pb::Cuboid request;
    Expr& filter = *request.mutable_filter() = Node(Expr::AND, false, {});
    const Row& row = (*rows_)[Below(rows_->size())];
    for (std::size_t i = 1 + Below(3); i > 0; --i) {
      Expr part = WithSet(Expr::IN_SET, any_level());
      const Value own = row.at(static_cast<ColumnId>(part.args(0).value()));
      if (own && Below(3) != 0) {
        part.clear_set();
        part.mutable_set()->add_bounds(*own);
        part.mutable_set()->add_bounds(*own);
      }
      *filter.add_args() = Below(8) == 0 ? Node(Expr::NOT, false, {part}) : part;
    }
    if (Below(3) == 0) *filter.add_args() = Condition(1);
    pb::GroupingSet& set = *request.add_sets();
    for (std::size_t i = 1 + Below(2); i > 0; --i) {
      set.add_keys(request.keys_size());
      *request.add_keys() = Below(4) == 0 ? Lookup(any_level()) : any_level();
    }
    request.add_aggregates()->set_function(pb::Aggregate::COUNT);
    set.add_aggregates(0);
    return request;
  }

  Expr WithSet(Expr::Op op, const Expr& arg) {
    Expr expr = Node(op, false, {arg});
    pb::ValueSet& set = *expr.mutable_set();
    set.set_has_null(Below(4) == 0);
    std::set<std::int64_t> values = ValuesOf(arg);
    if (Below(3) == 0) values.insert(INT64_MIN);
    if (Below(3) == 0) values.insert(INT64_MAX);
    for (const std::int64_t value : values) {
      set.add_bounds(value);
      if (set.bounds_size() % 2 == 1 && Below(3) == 0) set.add_bounds(value);
    }
    if (set.bounds_size() % 2 == 1) set.add_bounds(*set.bounds().rbegin());
    return expr;
  }

  Expr Lookup(const Expr& arg) {
    Expr expr = Node(Expr::LOOKUP, false, {arg});
    pb::ValueMap& map = *expr.mutable_map();
    const bool is_dense = Below(2) == 0;
    for (const std::int64_t from : ValuesOf(arg)) {
      if (!is_dense) map.add_from(from);
      if (Below(5) == 0) map.add_null_at(map.to_size());
      map.add_to(static_cast<std::int64_t>(Below(6)) - 1);
    }
    if (Below(2) == 0) map.set_null_to(3);
    return expr;
  }

  // Narrow these to get requests of one kind.
  std::vector<Expr> leaves;    // For any expression. At least one is an integer.
  std::vector<Expr> measures;  // Also for an aggregate's bare argument.
  std::vector<pb::Aggregate::Function> functions = {pb::Aggregate::COUNT,
                                                    pb::Aggregate::COUNT_ENTITIES,
                                                    pb::Aggregate::SUM,
                                                    pb::Aggregate::MIN,
                                                    pb::Aggregate::MAX,
                                                    pb::Aggregate::SUM_OF_PRODUCTS,
                                                    pb::Aggregate::COUNT_DISTINCT,
                                                    pb::Aggregate::SUM_DISTINCT,
                                                    pb::Aggregate::PERCENTILE_DISC,
                                                    pb::Aggregate::PERCENTILE_CONT,
                                                    pb::Aggregate::MODE,
                                                    pb::Aggregate::COMOMENT};

  static Expr Node(Expr::Op op, bool is_double, std::initializer_list<Expr> args,
                   std::int64_t value = 0) {
    Expr expr;
    expr.set_op(op);
    expr.set_is_double(is_double);
    expr.set_value(value);
    expr.mutable_args()->Add(args.begin(), args.end());
    return expr;
  }

 private:
  template <class T>
  T Pick(std::initializer_list<T> choices) {
    return choices.begin()[Below(choices.size())];
  }

  static Expr Leaf(const pb::ColumnSchema& column) {
    return Node(Expr::COLUMN, column.type() == pb::TYPE_DOUBLE, {}, column.id());
  }

  Expr AnyLeaf(bool is_double) {
    for (int tries = 0; tries < 20 || !is_double; ++tries) {
      const Expr& leaf = leaves[Below(leaves.size())];
      if (leaf.is_double() == is_double) return leaf;
    }
    return ToDouble(AnyLeaf(false));
  }

  Expr Simple() {
    return Number(Below(5) == 0, Below(3) == 0 ? 2 + static_cast<int>(Below(2)) : 0);
  }

  Expr ToDouble(const Expr& arg) { return Node(Expr::TO_DOUBLE, true, {arg}, Pick({0, 2, 25})); }

  Expr Constant(bool is_double) {
    return Node(Expr::CONSTANT, is_double, {},
                is_double ? EncodeDouble(Pick({-0.0, 0.5, -3.0, 10.0, 7.0, 1e300, 1e-300}))
                          : Pick<std::int64_t>({0, 1, -1, 2, -7, 10, 1000, 86400, INT64_MIN}));
  }

  // Some of the values that `expr` takes, and their neighbours.
  std::set<std::int64_t> ValuesOf(const Expr& expr) {
    const std::vector<Value> entity_aggregates(8, static_cast<std::int64_t>(Below(4)));
    std::set<std::int64_t> values;
    for (std::size_t i = 1 + Below(Below(4) == 0 ? 60 : 4); i > 0; --i) {
      const NaiveRow row{&(*rows_)[Below(rows_->size())], &entity_aggregates};
      const std::int64_t value = NaiveEvaluate(expr, row).value_or(Value()).value_or(0);
      values.insert(Below(4) == 0 ? value ^ 1 : value);
    }
    return values;
  }

  std::mt19937_64 random_;
  const std::vector<Row>* rows_;
  bool has_entity_;
};

}  // namespace shellcube::testing
