// Random steps, over small tables whose values often tie.
#pragma once

#include <algorithm>
#include <random>
#include <vector>

#include "fragment/run_builder.h"
#include "query/cuboid/building.h"

namespace shellcube::testing {

inline pb::Expr Leaf(pb::Expr::Op op, std::int64_t value, bool is_double = false) {
  pb::Expr leaf = query::Node(op, is_double);
  leaf.set_value(value);
  return leaf;
}

class RandomSteps {
 public:
  static constexpr std::uint32_t kTables = 3;
  // Columns 2 and 3 are levels, 4 is a small integer, 5 is any integer, 6 is a multiple of a
  // quarter and 7 is any double.
  static constexpr int kSmall = 4;
  static constexpr int kQuarters = 6;

  RandomSteps(std::uint64_t seed, std::int64_t entities) : random_(seed), entities_(entities) {}

  int Below(int limit) { return static_cast<int>(random_() % limit); }

  static pb::TableSchema Schema() {
    pb::TableSchema schema;
    schema.mutable_entity()->set_type(pb::TYPE_BIGINT);
    for (std::uint32_t id = 2; id < 8; ++id) {
      if (id < kSmall) schema.add_dimensions()->set_name("d" + std::to_string(id));
      pb::ColumnSchema& column = id < kSmall ? *schema.mutable_dimensions()->rbegin()->add_levels()
                                             : *schema.add_measures();
      column.set_id(id);
      column.set_type(id < kQuarters ? pb::TYPE_BIGINT : pb::TYPE_DOUBLE);
    }
    return schema;
  }

  fragment::Facts Facts(std::size_t rows) {
    fragment::Facts facts{.rows = rows};
    for (std::size_t row = 0; row < rows; ++row) facts.entities.push_back(Entity());
    for (std::uint32_t id = 2; id < kSmall; ++id) {
      fragment::DimensionFacts& dimension = facts.dimensions.emplace_back();
      dimension.levels = {ColumnId{id}};
      auto& labels = dimension.paths.emplace_back();
      for (const Value label : {Value(), Value(0), Value(1), Value(2), Value(5)})
        labels.push_back(label);
      for (std::size_t row = 0; row < rows; ++row) dimension.members.push_back(Below(5));
    }
    for (std::uint32_t id = kSmall; id < 8; ++id) {
      auto& column = facts.measures.emplace_back(ColumnId{id}, id >= kQuarters).column;
      const int null_percent = Below(2) * 20;
      for (std::size_t row = 0; row < rows; ++row) {
        column.push_back(Below(100) < null_percent ? Value()
                         : id % 2 == 0             ? Small(id >= kQuarters)
                                                   : Wild(id >= kQuarters));
      }
    }
    return facts;
  }

  // The last step has the returned columns, which are true for doubles.
  std::vector<bool> Fill(pb::Cuboid& cuboid) {
    cuboid_ = &cuboid;
    made_.clear();
    cuboid.set_grain(pb::Cuboid::STEPS);
    return Project(Relation(1 + Below(4), true), {}).types;
  }

  // The same, for a join or a subquery whose condition a sort may serve.
  std::vector<bool> FillSearch(pb::Cuboid& cuboid) {
    cuboid_ = &cuboid;
    cuboid.set_grain(pb::Cuboid::STEPS);
    const Made left = EveryColumn();
    Made right = Below(5) == 0 ? List(left.types) : EveryColumn();
    const int width = static_cast<int>(left.types.size());
    const bool is_lateral = Below(3) != 0;
    const auto side = [&](bool is_left, int position) {
      const bool is_double = left.types[position];
      if (is_left && is_lateral)
        return Leaf(Expr::OUTER, (std::int64_t{left.index} << 32) + position, is_double);
      return Leaf(Expr::COLUMN, position + (is_left || is_lateral ? 0 : width), is_double);
    };
    const int key = Below(width);
    const auto either_way = [&](Expr::Op op, bool is_double) {
      const int position = Below(3) == 0 ? Below(width) : key;
      const bool is_left_first = Below(2) == 0;
      const Expr a = side(is_left_first, position);
      const Expr b = side(!is_left_first, position);
      return query::Node(op, is_double && a.is_double(), {&a, &b});
    };
    const auto difference = [&] {
      const Expr plain = either_way(Expr::SUBTRACT, true);
      return Below(2) == 0 ? plain : query::Node(Expr::ABS, plain.is_double(), {&plain});
    };
    Expr condition = query::Node(Expr::AND, false);
    for (int count = 1 + Below(3); count > 0; --count) {
      Expr& test = *condition.add_args();
      if (const int kind = Below(8); kind < 4) {
        test = either_way(static_cast<Expr::Op>(Expr::EQUAL + std::min(kind, 1 + Below(2))), false);
        if (const Expr plain = test; Below(8) == 0) test = query::Node(Expr::NOT, false, {&plain});
      } else if (kind < 6) {
        const Expr value = difference();
        const auto bound = [&](int number) {
          return value.is_double() ? EncodeDouble((number / 4.0) + 0.25) : number;
        };
        const int low = Below(7) - 4;
        test = query::IsWithin(value, Below(3) == 0 ? INT64_MIN : bound(low),
                               Below(4) == 0 ? INT64_MAX : bound(low + Below(5)));
      } else {
        test = query::IsAtLeast(side(kind == 6, Below(3)), 1);
      }
    }

    pb::Step step;
    pb::Step::Join& join = *step.mutable_join();
    join.set_kind(static_cast<pb::Step::Join::Kind>(std::array{0, 1, 1, 4, 5, 6}[Below(6)]));
    if (!is_lateral) {
      *join.mutable_condition() = condition;
      if (Below(2) == 0) {
        *join.add_keys()->mutable_left() = side(true, 1);
        *join.mutable_keys(0)->mutable_right() = side(true, 1);
      }
    } else {
      pb::Step inner;
      *inner.mutable_filter()->mutable_condition() = condition;
      right = Add(inner, {&right}, right.types, false);
      if (const int kind = Below(5); kind < 2) {
        pb::Step::Limit& limit = *inner.mutable_limit();
        AddOrder(right.types, 1 + Below(2), *limit.mutable_order());
        *limit.mutable_order(0)->mutable_value() = Below(3) == 0 ? side(false, key) : difference();
        limit.set_count(1 + (Below(2) * Below(4)));
        limit.set_offset(Below(2) * Below(3));
        limit.set_with_ties(Below(4) == 0);
        right = Add(inner, {&right}, right.types, false);
      } else if (kind < 4) {
        inner.mutable_group()->set_keeps_empty(true);
        Types types;
        for (int count = 1 + Below(2); count > 0; --count) {
          types.push_back(FillCall(right.types, static_cast<Call::Function>(Call::COUNT + Below(4)),
                                   *inner.mutable_group()->add_calls()));
        }
        right = Add(inner, {&right}, types, false);
      }
    }
    Types types = left.types;
    if (join.kind() <= pb::Step::Join::LEFT)
      types.insert(types.end(), right.types.begin(), right.types.end());
    if (join.kind() == pb::Step::Join::MARK) types.push_back(false);
    return Add(step, {&left, &right}, types, true).types;
  }

 private:
  using Expr = pb::Expr;
  using Call = pb::Call;
  using Types = std::vector<bool>;
  struct Made {
    int index = 0;
    Types types;
    bool is_anchored = false;  // It has rows only for entities that have facts.
    std::vector<int> outers;
  };

  std::int64_t Entity() { return (Below(static_cast<int>(entities_)) * 7) - 20; }
  std::int64_t Small(bool is_double) {
    if (!is_double) return Below(9) - 2;
    return EncodeDouble(Below(12) == 0 ? -0.0 : (Below(17) - 4) / 4.0);
  }
  std::int64_t Wild(bool is_double) {
    const auto bits = static_cast<std::int64_t>(random_()) >> (Below(4) == 0 ? 0 : 30);
    if (!is_double) return bits;
    return EncodeDouble(Below(60) == 0 ? std::array{NAN, INFINITY, 1e-40F}[Below(3)] : bits * 0.1);
  }

  Expr Column(const Types& types, bool is_double) {
    for (int tries = 0; tries < 6; ++tries) {
      const bool is_outer = !scopes_.empty() && Below(3) == 0;
      const Made* outer = is_outer ? &scopes_[Below(std::ssize(scopes_))] : nullptr;
      const Types& from = is_outer ? outer->types : types;
      const int position = from.empty() ? -1 : Below(std::ssize(from));
      if (position < 0 || from[position] != is_double) continue;
      return is_outer ? Leaf(Expr::OUTER, (std::int64_t{outer->index} << 32) + position, is_double)
                      : Leaf(Expr::COLUMN, position, is_double);
    }
    return Leaf(Below(8) == 0 ? Expr::NULL_VALUE : Expr::CONSTANT, Small(is_double), is_double);
  }
  Expr Operand(const Types& types, bool is_double) {
    const Expr a = Column(types, is_double);
    const Expr b = Column(types, is_double);
    const int kind = Below(30);
    if (kind == 0 && !is_double) return query::Node(Expr::DIVIDE, false, {&a, &b});
    if (kind > 3) return a;
    const Expr test = Condition(types);
    return query::Node(Expr::CASE, is_double, {&test, &a, &b});
  }
  // From -`most` to `most`.
  Expr Few(const Types& types, int most) {
    const Expr a = Column(types, false);
    const Expr b = Leaf(Expr::CONSTANT, most + 1);
    return query::Node(Expr::MODULO, false, {&a, &b});
  }
  Expr Positive(const Types& types) {
    const Expr a = Few(types, 2);
    const Expr b = Leaf(Expr::CONSTANT, 3);
    return query::Node(Expr::ADD, false, {&a, &b});
  }
  Expr Condition(const Types& types) {
    const bool is_double = Below(4) == 0;
    const Expr a = Column(types, is_double);
    const Expr b = Column(types, is_double);
    const Expr test = query::Node(static_cast<Expr::Op>(Expr::EQUAL + Below(3)), false, {&a, &b});
    return Below(3) == 0 ? query::Node(Expr::NOT, false, {&test}) : test;
  }
  // Its second part would fail for one entity, which its first leaves out.
  Expr TestOfId() {
    const Expr id = Leaf(Expr::COLUMN, 0);
    const Expr one = Leaf(Expr::CONSTANT, Entity());
    const Expr is_one = query::Node(Expr::EQUAL, false, {&id, &one});
    const Expr is_other = query::Node(Expr::NOT, false, {&is_one});
    const Expr distance = query::Node(Expr::SUBTRACT, false, {&id, &one});
    const Expr some = query::IsAtLeast(query::Node(Expr::MODULO, false, {&id, &distance}), 2);
    return query::Node(Expr::AND, false, {&is_other, &some});
  }
  template <class List>
  void AddKeys(const Types& types, int count, List& keys) {
    for (int i = 0; i < count; ++i) *keys.Add() = Operand(types, Below(4) == 0);
  }
  void AddOrder(const Types& types, int count,
                google::protobuf::RepeatedPtrField<pb::SortKey>& keys) {
    for (int i = 0; i < count; ++i) {
      pb::SortKey& key = *keys.Add();
      *key.mutable_value() = Operand(types, Below(3) == 0);
      key.set_descending(Below(2) == 0);
      key.set_nulls_first(Below(2) == 0);
    }
  }

  // Returns whether it gives a double.
  bool FillCall(const Types& types, Call::Function function, Call& call) {
    call.set_function(function);
    const bool is_double = function == Call::PERCENTILE_CONT || Below(3) == 0;
    if (function < Call::ROW_NUMBER && Below(4) == 0) *call.mutable_filter() = Condition(types);
    if (function == Call::NTILE || function == Call::PACK) {
      *call.add_args() = Positive(types);
      call.set_bits(4 + Below(28));
      call.set_skip(Below(3));
      return false;
    }
    if (function == Call::COMOMENT) {
      // Small values, so that doubles are summed exactly.
      for (int i = 0; i < 2; ++i) {
        const Expr few = Few(types, 50);
        *call.add_args() = is_double ? query::Node(Expr::TO_DOUBLE, true, {&few}) : few;
      }
      return is_double;
    }
    if (function >= Call::ROW_NUMBER && function != Call::LAG)
      return function >= Call::PERCENT_RANK;
    if (function != Call::COUNT || Below(2) == 0) *call.add_args() = Operand(types, is_double);
    if (function == Call::NTH) *call.add_args() = Positive(types);
    if (function == Call::LAG) {
      *call.add_args() = Few(types, 2);
      *call.add_args() = Column(types, is_double);
    }
    call.set_fraction(Below(5) / 4.0);
    call.set_descending(Below(3) == 0);
    if (function >= Call::MIN && function <= Call::PERCENTILE_DISC && Below(2) == 0) {
      return (*call.add_args() = Column(types, Below(2) == 0)).is_double();
    }
    return function != Call::COUNT && is_double;
  }

  void FillFrame(const pb::Step::Window& window, pb::Frame& frame) {
    frame.set_unit(static_cast<pb::Frame::Unit>(Below(3)));
    const bool is_range = frame.unit() == pb::Frame::RANGE;
    const auto offset = [&]() -> std::int64_t {
      const int rows = Below(7) - 3;
      if (is_range && window.order_size() != 1) return 0;
      return is_range && window.order(0).value().is_double() ? EncodeDouble(rows / 2.0) : rows;
    };
    if (Below(3) != 0) frame.set_start(offset());
    if (Below(3) != 0) frame.set_end(offset());
    if (Below(4) == 0) frame.set_exclusion(static_cast<pb::Frame::Exclusion>(Below(4)));
  }

  Made Add(pb::Step step, std::initializer_list<const Made*> inputs, Types types,
           bool is_anchored) {
    for (const Made* input : inputs) step.add_inputs(input->index);
    *cuboid_->add_steps() = std::move(step);
    Made made{cuboid_->steps_size() - 1, std::move(types), is_anchored};
    for (const Made& scope : scopes_) made.outers.push_back(scope.index);
    return made_.emplace_back(std::move(made));
  }

  Made Source(bool is_anchored) {
    pb::Step step;
    Types types;
    if (Below(4) != 0) {
      pb::Step::Scan& scan = *step.mutable_scan();
      scan.set_table(Below(kTables));
      if (Below(2) == 0) {
        *scan.mutable_filter() =
            query::IsWithin(Leaf(Expr::COLUMN, 2 + Below(3)), Below(3), 2 + Below(4));
      }
      if (Below(8) == 0) query::AddFilter(scan, TestOfId());
      for (int count = Below(5); count > 0; --count) {
        const int id = std::array{0, 2, 3, 4, 4, 4, 5, 6, 6, 7}[Below(10)];
        types.push_back(id >= kQuarters);
        *scan.add_columns() = Leaf(Expr::COLUMN, id, types.back());
      }
      return Add(step, {}, types, true);
    }
    pb::Step::Values& values = *step.mutable_values();
    values.set_has_entities(is_anchored || Below(4) == 0);
    values.set_rows(Below(values.has_entities() ? 2 * static_cast<int>(entities_) : 8));
    for (std::uint32_t row = 0; values.has_entities() && row < values.rows(); ++row) {
      values.add_entities(Entity());
    }
    for (int count = Below(4); count > 0; --count) {
      types.push_back(Below(4) == 0);
      auto& column = *values.add_columns();
      for (std::uint32_t row = 0; row < values.rows(); ++row) {
        column.add_values(Small(types.back()));
        if (Below(8) == 0) column.add_null_at(row);
      }
    }
    return Add(step, {}, types, values.has_entities());
  }

  Made EveryColumn() {
    pb::Step step;
    step.mutable_scan()->set_table(Below(kTables));
    Types types;
    for (int id = 2; id < 8; ++id) {
      types.push_back(id >= kQuarters);
      *step.mutable_scan()->add_columns() = Leaf(Expr::COLUMN, id, types.back());
    }
    return Add(step, {}, types, true);
  }

  Made List(const Types& types) {
    pb::Step step;
    pb::Step::Values& values = *step.mutable_values();
    values.set_rows(40);
    for (const bool is_double : types) {
      auto& column = *values.add_columns();
      for (std::uint32_t row = 0; row < values.rows(); ++row) {
        column.add_values(Small(is_double));
        if (Below(12) == 0) column.add_null_at(row);
      }
    }
    return Add(step, {}, types, false);
  }

  // With no `types`, it gives some of the input's columns.
  Made Project(const Made& input, std::optional<Types> types) {
    pb::Step step;
    step.mutable_project();
    for (std::size_t i = 0; i < (types ? *types : input.types).size(); ++i) {
      *step.mutable_project()->add_columns() =
          types ? Operand(input.types, (*types)[i]) : Leaf(Expr::COLUMN, i, input.types[i]);
    }
    return Add(step, {&input}, types.value_or(input.types), input.is_anchored);
  }

  Made Join(const Made& left, int depth) {
    using Kind = pb::Step::Join;
    pb::Step step;
    Kind& join = *step.mutable_join();
    join.set_kind(static_cast<Kind::Kind>(Below(7)));
    const bool is_lateral = join.kind() != Kind::FULL && Below(2) == 0;
    if (is_lateral) scopes_.push_back(left);
    Made right = Relation(Below(depth), join.kind() == Kind::FULL && left.is_anchored);
    if (join.kind() == Kind::SINGLE && Below(6) != 0) right = Group(right, false, 0);
    if (is_lateral) scopes_.pop_back();
    for (int count = Below(2) * Below(3); count > 0; --count) {
      Kind::Key& key = *join.add_keys();
      const bool is_double = Below(4) == 0;
      *key.mutable_left() = Column(left.types, is_double);
      *key.mutable_right() = Column(right.types, is_double);
      key.set_nulls_match(Below(2) == 0);
    }
    Types types = left.types;
    types.insert(types.end(), right.types.begin(), right.types.end());
    if (Below(2) == 0) *join.mutable_condition() = Condition(types);
    if (join.kind() > Kind::SINGLE) types = left.types;
    if (join.kind() == Kind::MARK) types.push_back(false);
    return Add(step, {&left, &right}, types, left.is_anchored);
  }

  Made Group(const Made& input, bool is_anchored, int keys) {
    pb::Step step;
    pb::Step::Group& group = *step.mutable_group();
    AddKeys(input.types, keys, *group.mutable_keys());
    group.set_keeps_empty(keys == 0 && !is_anchored && Below(2) == 0);
    Types types;
    for (const Expr& key : group.keys()) types.push_back(key.is_double());
    for (int count = Below(4); count > 0; --count) {
      Call& call = *group.add_calls();
      const int function = std::array{1, 1, 2, 2, 3, 4, 5, 6, 7, 8, 10, 11, 13}[Below(13)];
      types.push_back(FillCall(input.types, static_cast<Call::Function>(function), call));
      call.set_distinct(!call.args().empty() && Below(4) == 0);
      if (function >= Call::FIRST) AddOrder(input.types, Below(3), *call.mutable_order());
    }
    return Add(step, {&input}, types, input.is_anchored && !group.keeps_empty());
  }

  Made Window(const Made& input) {
    pb::Step step;
    pb::Step::Window& window = *step.mutable_window();
    AddKeys(input.types, Below(2) * Below(3), *window.mutable_partition());
    AddOrder(input.types, Below(2) == 0 ? 1 : Below(4), *window.mutable_order());
    Types types = input.types;
    for (int count = 1 + Below(3); count > 0; --count) {
      Call& call = *window.add_calls();
      const int function =
          std::array{1, 2, 2, 3, 4, 8, 10, 11, 12, 13, 20, 21, 22, 23, 24, 25, 26, 26}[Below(18)];
      types.push_back(FillCall(input.types, static_cast<Call::Function>(function), call));
      FillFrame(window, *call.mutable_frame());
    }
    return Add(step, {&input}, types, input.is_anchored);
  }

  Made SetOperation(const Made& first, int depth) {
    pb::Step step;
    pb::Step::SetOperation& set = *step.mutable_set_operation();
    set.set_kind(static_cast<pb::Step::SetOperation::Kind>(Below(3)));
    set.set_keeps_repeats(Below(2) == 0);
    for (std::uint32_t i = 0; i < first.types.size(); ++i) {
      if (first.types[i]) set.add_doubles(i);
    }
    const Made second =
        Project(Below(3) == 0 ? first : Relation(Below(depth), first.is_anchored), first.types);
    return Add(step, {&first, &second}, first.types, first.is_anchored);
  }

  Made Relation(int depth, bool is_anchored) {
    if (!made_.empty() && Below(6) == 0) {
      const Made& old = made_[Below(std::ssize(made_))];
      const auto is_open = [&](int step) {
        return std::ranges::contains(scopes_, step, &Made::index);
      };
      if (old.is_anchored >= is_anchored && std::ranges::all_of(old.outers, is_open)) return old;
    }
    if (depth == 0) return Source(is_anchored);
    const Made input = Relation(depth - 1, is_anchored);
    pb::Step step;
    Types types = input.types;
    switch (Below(12)) {
      case 0:
      case 1:
        *step.mutable_filter()->mutable_condition() = Condition(types);
        break;
      case 2:
        *step.mutable_series()->mutable_start() = Few(types, 2);
        *step.mutable_series()->mutable_stop() = Few(types, 4);
        step.mutable_series()->set_step(std::array{1, 1, 2, -1, -3}[Below(5)]);
        types.push_back(false);
        break;
      case 3:
        AddKeys(types, Below(2), *step.mutable_limit()->mutable_partition());
        AddOrder(types, Below(3), *step.mutable_limit()->mutable_order());
        step.mutable_limit()->set_offset(Below(2) * Below(3));
        if (Below(5) != 0) step.mutable_limit()->set_count(Below(2) == 0 ? 1 : Below(4));
        step.mutable_limit()->set_with_ties(Below(3) == 0);
        break;
      case 4:
      case 5:
        return Group(input, is_anchored, Below(3));
      case 6:
      case 7:
        return Window(input);
      case 8:
        return SetOperation(input, depth);
      default:
        return Join(input, depth);
    }
    return Add(step, {&input}, types, input.is_anchored);
  }

  std::mt19937_64 random_;
  std::int64_t entities_;
  pb::Cuboid* cuboid_ = nullptr;
  std::vector<Made> made_;
  std::vector<Made> scopes_;  // The first inputs of the enclosing lateral joins.
};

}  // namespace shellcube::testing
