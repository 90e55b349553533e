// Runs steps for one entity, one row at a time, straight from what relation.proto says.
#pragma once

#include <functional>
#include <numeric>

#include "query/naive.h"

namespace shellcube::testing {

using Tuple = std::vector<Value>;
using Tuples = std::vector<Tuple>;

class NaiveSteps {
 public:
  // `facts` has the entity's facts in each table, by its id.
  NaiveSteps(const pb::Cuboid& cuboid, std::int64_t entity,
             std::map<std::uint32_t, std::vector<Row>> facts)
      : cuboid_(cuboid), entity_(entity), facts_(std::move(facts)) {}

  // It gives up, with code::kLimit, rather than take long.
  Result<Tuples> Run(int index) {
    const pb::Step& step = cuboid_.steps(index);
    if (step.has_scan()) return Scan(step.scan());
    if (step.has_values()) return Values(step.values());
    Tuples input = SC_TRY(Run(step.inputs(0)));
    if (step.has_join()) return Join(step, input);
    if (step.has_group()) return Group(step.group(), input);
    if (step.has_window()) return Window(step.window(), input);
    if (step.has_limit()) return Limit(step.limit(), input);
    if (step.has_set_operation()) return SetOperation(step, std::move(input));
    Tuples out;
    for (const Tuple& row : input) {
      if (step.has_project()) out.push_back(SC_TRY(All(step.project().columns(), row)));
      if (step.has_filter() && SC_TRY(Of(step.filter().condition(), row)) == 1) out.push_back(row);
      if (!step.has_series()) continue;
      const Value start = SC_TRY(Of(step.series().start(), row));
      const Value stop = SC_TRY(Of(step.series().stop(), row));
      const std::int64_t by = step.series().step();
      for (auto at = start; at && stop && (by > 0 ? at <= stop : at >= stop); *at += by) {
        SC_TRY(Spend());
        out.push_back(Both(row, {at}));
      }
    }
    return out;
  }

 private:
  using Call = pb::Call;
  using Keys = std::vector<pb::SortKey>;

  Status Spend() { return ++spent_ > 20'000 ? Fail(code::kLimit, "") : Status(); }

  static Tuple Both(Tuple a, const Tuple& b) {
    a.insert(a.end(), b.begin(), b.end());
    return a;
  }

  void Substitute(pb::Expr& expr, const Tuple& row) const {
    for (pb::Expr& arg : *expr.mutable_args()) Substitute(arg, row);
    if (expr.op() != pb::Expr::COLUMN && expr.op() != pb::Expr::OUTER) return;
    const Value value = (expr.op() == pb::Expr::COLUMN ? row : outer_.at(expr.value() >> 32))
                            .at(static_cast<std::uint32_t>(expr.value()));
    expr.set_op(value ? pb::Expr::CONSTANT : pb::Expr::NULL_VALUE);
    expr.set_value(value.value_or(0));
  }
  Result<Value> Of(pb::Expr expr, const Tuple& row) {
    SC_TRY(Spend());
    Substitute(expr, row);
    return NaiveEvaluate(expr, {});
  }
  template <class Exprs>
  Result<Tuple> All(const Exprs& exprs, const Tuple& row) {
    Tuple values;
    for (const pb::Expr& expr : exprs) values.push_back(SC_TRY(Of(expr, row)));
    return values;
  }

  template <class Exprs, class Order = Keys>
  static Keys KeysOf(const Exprs& exprs, const Order& order = {}) {
    Keys keys;
    for (const pb::Expr& expr : exprs) *keys.emplace_back().mutable_value() = expr;
    keys.insert(keys.end(), order.begin(), order.end());
    return keys;
  }
  // Something that sorts as the row does.
  using Rank = std::vector<Int128>;
  Result<Rank> RankOf(const Keys& keys, const Tuple& row) {
    Rank rank;
    for (const pb::SortKey& key : keys) {
      const Value value = SC_TRY(Of(key.value(), row));
      const Int128 number = OneZero(value.value_or(0), key.value().is_double());
      rank.push_back(!value ? (Int128{1} << 100) * (key.nulls_first() ? -1 : 1)
                            : number * (key.descending() ? -1 : 1));
    }
    return rank;
  }
  Result<std::map<Rank, Tuples>> Split(const Keys& keys, const Tuples& rows) {
    std::map<Rank, Tuples> parts;
    for (const Tuple& row : rows) parts[SC_TRY(RankOf(keys, row))].push_back(row);
    return parts;
  }
  // Also gives the number of each row's group of peers.
  Result<std::vector<int>> Sort(const Keys& keys, Tuples& rows) {
    std::vector<int> groups;
    for (const auto& [rank, peers] : SC_TRY(Split(keys, std::exchange(rows, {})))) {
      rows.insert(rows.end(), peers.begin(), peers.end());
      groups.resize(rows.size(), groups.empty() ? 0 : groups.back() + 1);
    }
    return groups;
  }

  Result<Tuples> Scan(const pb::Step::Scan& scan) {
    Tuples out;
    for (const Row& fact : facts_[scan.table()]) {
      SC_TRY(Spend());
      if (scan.has_filter() && SC_TRY(NaiveEvaluate(scan.filter(), {&fact})) != 1) continue;
      Tuple& row = out.emplace_back();
      for (const pb::Expr& expr : scan.columns())
        row.push_back(SC_TRY(NaiveEvaluate(expr, {&fact})));
    }
    return out;
  }

  [[nodiscard]] Tuples Values(const pb::Step::Values& values) const {
    Tuples out;
    for (std::uint32_t i = 0; i < values.rows(); ++i) {
      if (values.has_entities() && values.entities(i) != entity_) continue;
      Tuple& row = out.emplace_back();
      for (const auto& column : values.columns()) {
        row.push_back(std::ranges::contains(column.null_at(), i) ? Value() : column.values(i));
      }
    }
    return out;
  }

  [[nodiscard]] std::size_t WidthOf(int index) const {
    const pb::Step& step = cuboid_.steps(index);
    const std::size_t own = step.scan().columns_size() + step.values().columns_size() +
                            step.project().columns_size() + step.group().keys_size() +
                            step.group().calls_size() + step.window().calls_size();
    if (step.inputs().empty() || step.has_project() || step.has_group()) return own;
    const bool is_paired = step.has_join() && step.join().kind() <= pb::Step::Join::SINGLE;
    return WidthOf(step.inputs(0)) + own + (is_paired ? WidthOf(step.inputs(1)) : 0) +
           (step.has_series() || step.join().kind() == pb::Step::Join::MARK ? 1 : 0);
  }

  Result<bool> Matches(const pb::Step::Join& join, const Tuple& left, const Tuple& right) {
    SC_TRY(Spend());
    bool are_equal = true;
    for (const auto& key : join.keys()) {
      const Rank a = SC_TRY(RankOf(KeysOf(std::array{key.left()}), left));
      are_equal &= a == SC_TRY(RankOf(KeysOf(std::array{key.right()}), right)) &&
                   (key.nulls_match() || SC_TRY(Of(key.left(), left)));
    }
    return are_equal &&
           (!join.has_condition() || SC_TRY(Of(join.condition(), Both(left, right))) == 1);
  }

  Result<Tuples> Join(const pb::Step& step, const Tuples& lefts) {
    using Kind = pb::Step::Join;
    const Kind::Kind kind = step.join().kind();
    Tuples rights = kind == Kind::FULL ? SC_TRY(Run(step.inputs(1))) : Tuples();
    std::set<std::size_t> matched;
    Tuples out;
    for (const Tuple& left : lefts) {
      if (kind != Kind::FULL) {
        const auto before = outer_;
        outer_[step.inputs(0)] = left;
        rights = SC_TRY(Run(step.inputs(1)));
        outer_ = before;
      }
      int matches = 0;
      for (std::size_t i = 0; i < rights.size(); ++i) {
        if (!SC_TRY(Matches(step.join(), left, rights[i]))) continue;
        if (++matches == 2 && kind == Kind::SINGLE) return Fail("21000", "");
        matched.insert(i);
        if (kind <= Kind::SINGLE) out.push_back(Both(left, rights[i]));
      }
      if (kind == Kind::MARK) out.push_back(Both(left, {matches != 0}));
      if (kind == (matches != 0 ? Kind::SEMI : Kind::ANTI)) out.push_back(left);
      if (matches == 0 && kind >= Kind::LEFT && kind <= Kind::SINGLE) {
        out.push_back(Both(left, Tuple(WidthOf(step.inputs(1)))));
      }
    }
    for (std::size_t i = 0; kind == Kind::FULL && i < rights.size(); ++i) {
      if (!matched.contains(i)) out.push_back(Both(Tuple(WidthOf(step.inputs(0))), rights[i]));
    }
    return out;
  }

  Result<Value> Aggregate(const Call& call, const Tuples& all, const Tuple& current) {
    const Call::Function function = call.function();
    Tuples rows;
    for (const Tuple& row : all) {
      if (call.has_filter() && SC_TRY(Of(call.filter(), row)) != 1) continue;
      const Tuple args = SC_TRY(All(call.args(), row));
      const bool is_null = (!args.empty() && !args[0]) || (function == Call::COMOMENT && !args[1]);
      if (function >= Call::FIRST || !is_null) rows.push_back(row);
    }
    const bool by_value = function >= Call::MODE && function <= Call::PERCENTILE_CONT;
    std::size_t mode = 0;
    if (call.distinct() || by_value) {
      Keys keys = KeysOf(std::array{call.args(0)});
      keys[0].set_descending(call.descending());
      std::size_t most = 0;
      for (auto& [rank, equal] : SC_TRY(Split(keys, std::exchange(rows, {})))) {
        if (call.distinct()) equal.resize(1);
        if (equal.size() > most) mode = rows.size();
        most = std::max(most, equal.size());
        rows.insert(rows.end(), equal.begin(), equal.end());
      }
    }
    if (!by_value) SC_TRY(Sort({call.order().begin(), call.order().end()}, rows));
    Tuples args;
    for (const Tuple& row : rows) args.push_back(SC_TRY(All(call.args(), row)));
    if (function == Call::COUNT) return std::ssize(rows);
    if (function == Call::NTH) {
      const Value place = SC_TRY(Of(call.args(1), current));
      if (place && place < 1) return Fail("22016", "");
      return place && place <= std::ssize(args) ? args[*place - 1][0] : Value();
    }
    if (args.empty()) return Value();
    if (function == Call::MODE) return args[mode].back();
    return OfValues(call, args);
  }

  static Result<Value> OfValues(const Call& call, const Tuples& args) {
    const auto first = [](const Tuple& row) { return row[0]; };
    std::vector<std::int64_t> xs;
    for (const Tuple& row : args) xs.push_back(row[0].value_or(0));
    pb::Aggregate plain;
    plain.set_fraction(call.fraction());
    switch (call.function()) {
      case Call::MIN:
        return std::ranges::min_element(args, {}, first)->back();
      case Call::MAX:
        return std::ranges::max_element(args, {}, first)->back();
      case Call::FIRST:
        return args.front()[0];
      case Call::LAST:
        return args.back()[0];
      case Call::PERCENTILE_DISC:
        std::ranges::iota(xs, 0);
        plain.set_function(pb::Aggregate::PERCENTILE_DISC);
        return args[NaivePick(plain, xs)].back();
      case Call::PERCENTILE_CONT:
        return NaivePick(plain, xs);
      case Call::PACK: {
        std::int64_t word = 0;
        for (std::size_t i = 0; i < 63 / call.bits() && call.skip() + i < args.size(); ++i) {
          const Value value = args[call.skip() + i][0];
          if (value && (value < 0 || value > (1L << call.bits()) - 3))
            return Fail(code::kOverflow, "");
          word |= (value ? *value + 2 : 1) << (i * call.bits());
        }
        return word;
      }
      default:
        return Total(call, args, xs);
    }
  }

  static Result<Value> Total(const Call& call, const Tuples& args,
                             const std::vector<std::int64_t>& xs) {
    const bool is_double = call.args(0).is_double();
    ExactSum sum = NaiveSum(xs, is_double);
    if (call.function() == Call::COMOMENT) {
      ExactSum products;
      std::vector<std::int64_t> ys;
      for (const Tuple& row : args) {
        ys.push_back(*row[1]);
        is_double ? products.AddProduct(DecodeDouble(*row[0]), DecodeDouble(*row[1]))
                  : products.AddProduct(*row[0], *row[1]);
      }
      sum = ExactSum::Comoment(std::ssize(xs), products, sum, NaiveSum(ys, is_double));
    } else if (is_double && std::ranges::count(xs, EncodeDouble(-0.0)) == std::ssize(xs)) {
      return xs[0];
    }
    std::int64_t value = 0;
    if (absl::SimpleAtoi(*SC_TRY(DigitsOf(sum, is_double)), &value)) return value;
    return Fail(code::kOverflow, "");
  }

  Result<Tuples> Group(const pb::Step::Group& group, const Tuples& input) {
    auto parts = SC_TRY(Split(KeysOf(group.keys()), input));
    if (group.keeps_empty()) parts[{}];
    Tuples out;
    for (const auto& [rank, rows] : parts) {
      Tuple row = rows.empty() ? Tuple() : SC_TRY(All(group.keys(), rows[0]));
      for (const Call& call : group.calls()) row.push_back(SC_TRY(Aggregate(call, rows, {})));
      out.push_back(row);
    }
    return out;
  }

  // Where row `other` is, as against the bound that is `offset` from row `row`.
  Result<std::strong_ordering> Against(const pb::Step::Window& window, const pb::Frame& frame,
                                       const Tuples& rows, const std::vector<int>& groups, int row,
                                       int other, std::int64_t offset) {
    if (frame.unit() == pb::Frame::ROWS) return other - row <=> offset;
    if (frame.unit() == pb::Frame::GROUPS || offset == 0)
      return groups[other] - groups[row] <=> offset;
    const pb::SortKey& key = window.order(0);
    const Value own = SC_TRY(Of(key.value(), rows[row]));
    const Value its = SC_TRY(Of(key.value(), rows[other]));
    if (!own || !its) return groups[other] <=> groups[row];
    const int sign = key.descending() ? -1 : 1;
    if (!key.value().is_double()) return (Int128{*its} - *own) * sign <=> offset;
    const double bound = DecodeDouble(*own) + (sign * DecodeDouble(offset));
    return Int128{OneZero(*its, true)} * sign <=> Int128{OneZero(EncodeDouble(bound), true)} * sign;
  }

  Result<Value> Windowed(const pb::Step::Window& window, const Call& call, const Tuples& rows,
                         const std::vector<int>& groups, int row) {
    const int count = std::ssize(rows);
    const auto before = std::ranges::lower_bound(groups, groups[row]) - groups.begin();
    const auto through = std::ranges::upper_bound(groups, groups[row]) - groups.begin();
    if (call.function() == Call::ROW_NUMBER) return row + 1;
    if (call.function() == Call::RANK) return before + 1;
    if (call.function() == Call::DENSE_RANK) return groups[row] + 1;
    if (call.function() == Call::CUME_DIST) return EncodeDouble(1.0 * through / count);
    if (call.function() == Call::PERCENT_RANK) {
      return EncodeDouble(count == 1 ? 0 : 1.0 * before / (count - 1));
    }
    if (call.function() == Call::NTILE) {
      const Value tiles = SC_TRY(Of(call.args(0), rows[0]));
      if (!tiles) return Value();
      if (tiles < 1) return Fail("22014", "");
      std::vector<std::int64_t> dealt;
      for (int i = 0; i < count; ++i) dealt.push_back((i % *tiles) + 1);
      std::ranges::sort(dealt);
      return dealt[row];
    }
    if (call.function() == Call::LAG) {
      const Tuple args = SC_TRY(All(call.args(), rows[row]));
      if (!args[1]) return Value();
      const Int128 other = Int128{row} - *args[1];
      return other >= 0 && other < count ? Of(call.args(0), rows[other]) : args[2];
    }
    const pb::Frame& frame = call.frame();
    Tuples framed;
    for (int other = 0; other < count; ++other) {
      const auto against = [&](auto offset) {
        return Against(window, frame, rows, groups, row, other, offset);
      };
      const bool is_peer = groups[other] == groups[row];
      const std::array excluded{false, other == row, is_peer, is_peer && other != row};
      if (!excluded[frame.exclusion()] &&
          (!frame.has_start() || SC_TRY(against(frame.start())) >= 0) &&
          (!frame.has_end() || SC_TRY(against(frame.end())) <= 0)) {
        framed.push_back(rows[other]);
      }
    }
    if (!call.has_filter() || SC_TRY(Of(call.filter(), rows[row])) == 1)
      SC_TRY(All(call.args(), rows[row]));
    return Aggregate(call, framed, rows[row]);
  }

  Result<Tuples> Window(const pb::Step::Window& window, const Tuples& input) {
    Tuples out;
    for (auto& [rank, rows] : SC_TRY(Split(KeysOf(window.partition()), input))) {
      const auto groups = SC_TRY(Sort({window.order().begin(), window.order().end()}, rows));
      for (int row = 0; row < std::ssize(rows); ++row) {
        out.push_back(rows[row]);
        for (const Call& call : window.calls()) {
          out.back().push_back(SC_TRY(Windowed(window, call, rows, groups, row)));
        }
      }
    }
    return out;
  }

  Result<Tuples> Limit(const pb::Step::Limit& limit, const Tuples& input) {
    Tuples out;
    for (auto& [rank, rows] : SC_TRY(Split(KeysOf(limit.partition()), input))) {
      const auto groups = SC_TRY(Sort({limit.order().begin(), limit.order().end()}, rows));
      const std::size_t end = limit.offset() + limit.count();
      for (std::size_t row = limit.offset(); row < rows.size(); ++row) {
        if (!limit.has_count() || row < end ||
            (limit.with_ties() && limit.count() != 0 && groups[row] == groups[end - 1])) {
          out.push_back(rows[row]);
        }
      }
    }
    return out;
  }

  Result<Tuples> SetOperation(const pb::Step& step, Tuples first) {
    using Kind = pb::Step::SetOperation;
    const Kind& set = step.set_operation();
    Tuples second;
    for (int i = 1; i < step.inputs_size(); ++i) {
      std::ranges::move(SC_TRY(Run(step.inputs(i))),
                        std::back_inserter(set.kind() == Kind::UNION ? first : second));
    }
    if (set.kind() == Kind::UNION && set.keeps_repeats()) return first;
    Keys keys(WidthOf(step.inputs(0)));
    for (std::uint32_t i = 0; i < keys.size(); ++i) {
      keys[i].mutable_value()->set_op(pb::Expr::COLUMN);
      keys[i].mutable_value()->set_value(i);
      keys[i].mutable_value()->set_is_double(std::ranges::contains(set.doubles(), i));
    }
    auto others = SC_TRY(Split(keys, second));
    Tuples out;
    for (auto& [rank, rows] : SC_TRY(Split(keys, first))) {
      if (!set.keeps_repeats()) rows.resize(1);
      const auto middle = rows.begin() + std::min(std::ssize(rows), std::ssize(others[rank]));
      set.kind() == Kind::INTERSECT ? out.insert(out.end(), rows.begin(), middle)
                                    : out.insert(out.end(), middle, rows.end());
    }
    return out;
  }

  const pb::Cuboid& cuboid_;
  std::int64_t entity_;
  std::map<std::uint32_t, std::vector<Row>> facts_;
  std::map<std::int64_t, Tuple> outer_;
  int spent_ = 0;
};

}  // namespace shellcube::testing
