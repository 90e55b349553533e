// Window functions whose partitions span entities. Probes find what each row needs to know of the
// others, and the row looks that up. So they count every row, whatever encloses the step.
#include "postgres/compile/aggregates.h"
#include "postgres/compile/steps.h"
#include "postgres/session/coordinator.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

// Of two neighbouring stretches of ranges. any_value takes the nearer's, even if that is NULL.
SqlValue Combined(const Aggref& call, SqlValue further, SqlValue nearer) {
  if (call.aggfnoid == F_ANY_VALUE || !further) return nearer;
  if (!nearer) return further;
  const std::optional<Statistic> statistic = StatisticOf(call);
  if (statistic != Statistic::kMin && statistic != Statistic::kMax)
    return DirectFunctionCall2(call.aggtype == INT8OID ? int8pl : numeric_add, *further, *nearer);
  FmgrInfo& compare = lookup_type_cache(call.aggtype, TYPECACHE_CMP_PROC_FINFO)->cmp_proc_finfo;
  const bool is_less = DatumGetInt32(FunctionCall2(&compare, *further, *nearer)) < 0;
  return is_less == (statistic == Statistic::kMin) ? further : nearer;
}

// Replaces each group's total by that of its partition's earlier groups. The last key is the range.
void KeepEarlierTotals(const query::AnswerTable& groups, bool descends, const Aggref& call,
                       std::span<SqlValue> totals) {
  const auto key_of = [&](std::size_t row, std::size_t keys) {
    return groups.keys | std::views::take(keys) |
           std::views::transform([row](const Column& key) { return key[row]; });
  };
  const std::size_t keys = groups.keys.size();
  Vector<std::size_t> order(groups.rows);
  std::ranges::iota(order, 0);
  std::ranges::sort(order, [&](std::size_t a, std::size_t b) {
    return std::ranges::lexicographical_compare(key_of(descends ? b : a, keys),
                                                key_of(descends ? a : b, keys));
  });
  for (const auto partition : order | std::views::chunk_by([&](std::size_t a, std::size_t b) {
                                return std::ranges::equal(key_of(a, keys - 1), key_of(b, keys - 1));
                              })) {
    for (SqlValue so_far; const std::size_t row : partition) {
      const SqlValue own = std::exchange(totals[row], so_far);
      so_far = Combined(call, so_far, own);
    }
  }
}

}  // namespace

Operand Steps::TotalOf(const Aggref& call, const pb::Step::Window& window) {
  pb::Cuboid& cuboid = compiler_.NewCuboid();
  pb::GroupingSet& set = *cuboid.add_sets();
  Vector<Term> keys(window.partition().pointer_begin(), window.partition().pointer_end());
  for (const pb::SortKey& range : window.order()) keys.push_back(&range.value());
  for (const Term key : keys) {
    set.add_keys(cuboid.keys_size());
    cuboid.mutable_keys()->UnsafeArenaAddAllocated(Shared(key));
  }
  const Reader* reader = Aggregates(compiler_, cuboid, false).Compile(call).reader;
  for (int i = 0; i < cuboid.aggregates_size(); ++i) set.add_aggregates(i);
  auto& table = *New<Tabulation>(terms_.Constant(0));
  if (const query::AnswerTable* found = compiler_.Ask(cuboid)) {
    if (found->rows > kMaxProbedRows) compiler_.RefuseInputs(AsNode(Shallow(&call)), found->rows);
    table.from.resize(found->rows);
    table.index = terms_.Combination(keys, found->keys, table.from);
    for (Row row{.table = found}; row.index < found->rows; ++row.index)
      table.values.push_back(reader->Read(row));
    if (!window.order().empty())
      KeepEarlierTotals(*found, window.order(0).descending(), call, table.values);
  }
  return EncodeTabulation(terms_, call.aggtype, call.aggcollid, table);
}

// From the number of rows that have each combination of the keys.
Operand Steps::RankOf(const WindowFunc& call, const pb::Step::Window& window) {
  Vector<Term> keys(window.partition().pointer_begin(), window.partition().pointer_end());
  const std::size_t parts = keys.size();
  for (const pb::SortKey& key : window.order()) keys.push_back(&key.value());
  const query::AnswerTable& found = compiler_.ProbeInputs(AsNode(Shallow(&call)), keys);
  const auto first_difference = [&](std::size_t a, std::size_t b) {
    return static_cast<std::size_t>(
        std::ranges::find_if(found.keys, [&](const Column& key) { return key[a] != key[b]; }) -
        found.keys.begin());
  };
  Vector<std::size_t> order(found.rows);
  std::ranges::iota(order, 0);
  std::ranges::sort(order, [&](std::size_t a, std::size_t b) {
    const std::size_t key = first_difference(a, b);
    if (key == keys.size()) return false;
    const Value x = found.keys[key][a];
    const Value y = found.keys[key][b];
    if (key < parts) return x < y;
    const pb::SortKey& sort = window.order(static_cast<int>(key - parts));
    return x && y ? (x > y) == sort.descending() : !x == sort.nulls_first();
  });
  auto& table = *New<Tabulation>(nullptr, Vector<Value>(found.rows), Vector<SqlValue>(found.rows));
  table.index = terms_.Combination(keys, found.keys, table.from);
  const auto count = [&](std::size_t row) { return found.aggregates.front().column.values[row]; };
  const auto share = [](std::int64_t part, std::int64_t whole) {
    return Float8GetDatum(whole != 0 ? static_cast<double>(part) / static_cast<double>(whole) : 0);
  };
  for (const auto partition : order | std::views::chunk_by([&](std::size_t a, std::size_t b) {
                                return first_difference(a, b) >= parts;
                              })) {
    const std::int64_t all = std::ranges::fold_left(partition | std::views::transform(count),
                                                    std::int64_t{0}, std::plus());
    for (std::int64_t before = 0, place = 1; const std::size_t row : partition) {
      SqlValue& value = table.values[row];
      value = Int64GetDatum(call.winfnoid == F_RANK_ ? before + 1 : place++);
      if (call.winfnoid == F_PERCENT_RANK_) value = share(before, all - 1);
      before += count(row);
      if (call.winfnoid == F_CUME_DIST_) value = share(before, all);
    }
  }
  return EncodeTabulation(terms_, call.wintype, InvalidOid, table);
}

Steps::Draft* Steps::AddAcross(const Step& step) {
  const Vector<Draft*> outer = std::exchange(place_.outer, {});
  Draft* input = Add(*step.inputs.front());
  const auto& column = *Nth<Var>(step.columns, 0);
  const auto* function = As<WindowFunc>(Nth(step.values, 0));
  auto& window = NewMessage<pb::Step::Window>(compiler_.arena_);
  // Only the partitions that are split have earlier ranges.
  const Term is_wanted = function == nullptr && step.order != NIL
                             ? terms_.IsNotNull(compiler_.ValueOf(Nth(step.order, 0)).term)
                             : terms_.Truth(true);
  if (IsFalse(is_wanted)) {
    Define(column).operand =
        compiler_.ValueOf(AsNode(makeNullConst(column.vartype, -1, InvalidOid)));
    place_.outer = outer;
    return input;
  }
  AddPartition(step, window);
  Operand operand;
  if (function == nullptr) {
    operand = compiler_.Assuming(is_wanted,
                                 [&] { return TotalOf(*Nth<Aggref>(step.values, 0), window); });
  } else if (function->winfnoid != F_NTILE) {
    operand = RankOf(*function, window);
  } else {
    caller_ = Above(input);
    caller_->message->mutable_window();
    // Ties are settled by lot: 106 bits that are the same in every request.
    for (const std::uint64_t seed : {1, 2}) {
      const Term lot = AddCall(pb::Call::RANDOM, {}, nullptr, true,
                               [&](pb::Call& call) { call.set_seed(seed); });
      window.add_order()->unsafe_arena_set_allocated_value(Shared(lot));
    }
    operand = {.term = TileOf(window, compiler_.ValueOf(Nth(function->args, 0)).term->value()),
               .type = INT4OID};
  }
  Define(column).operand = operand;
  Store(place_.step, step.columns);
  place_.outer = outer;
  return place_.step;
}

}  // namespace shellcube::postgres
