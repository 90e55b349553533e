#include "query/aggregate/states.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/work.h"
#include "query/merge/grouping.h"

namespace shellcube::query {
namespace {

template <class Better>
void FoldExtreme(const std::int64_t* from, const std::uint8_t* from_nulls,
                 std::span<const std::uint32_t> ids, Column& into, Better better) {
  std::int64_t* values = into.values.data();
  std::uint8_t* nulls = into.nulls.data();
  for (std::size_t row = 0; row < ids.size(); ++row) {
    const std::uint32_t id = ids[row];
    const bool wins = (from_nulls[row] == 0) &
                      ((nulls[id] != 0) | static_cast<bool>(better(from[row], values[id])));
    values[id] = wins ? from[row] : values[id];
    nulls[id] &= from_nulls[row];
  }
}

template <class T, class Add>
void FoldEach(const WorkVector<T>& from, std::size_t first, std::span<const std::uint32_t> ids,
              WorkVector<T>& into, Add add) {
  const T* in = from.data() + first;
  T* out = into.data();
  InStretches(ids.size(), [&](std::size_t row) { add(out[ids[row]], in[row]); });
}

void PackExact(std::span<const ExactSum> sums, Packer& out) {
  WorkVector<Int128> mantissas(sums.size());
  WorkVector<std::int64_t> exponents(sums.size());
  WorkVector<std::uint8_t> has_tail(sums.size());
  int exponent = 0;
  for (std::size_t row = 0; row < sums.size(); ++row) {
    const ExactSum::Scaled head = sums[row].head();
    // Any exponent will do for 0, and its neighbour's packs best.
    if (head.mantissa != 0) exponent = head.exponent;
    mantissas[row] = head.mantissa;
    exponents[row] = exponent;
    has_tail[row] = sums[row].has_tail() ? 1 : 0;
  }
  out.WideInts(mantissas);
  out.Ints(exponents);
  out.Flags(has_tail);
  for (const ExactSum& sum : sums) {
    if (sum.has_tail()) out.Text(sum.EncodeTail());
  }
}

WorkVector<ExactSum> UnpackExact(std::size_t rows, Unpacker& in) {
  const WorkVector<Int128> mantissas = in.WideInts(rows);
  const WorkVector<std::int64_t> exponents = in.Ints(rows);
  // Tails can be told apart only by reading them all, so a selection fails if any row has one.
  if (mantissas.size() < rows) in.Require(Unpacker(in).Number() == 0);
  const WorkVector<std::uint8_t> has_tail = in.Flags(rows);
  if (!in.ok()) return {};
  WorkVector<ExactSum> sums(mantissas.size());
  for (std::size_t row = 0; row < sums.size(); ++row) {
    if (exponents[row] < -ExactSum::kMaxExponent || exponents[row] > ExactSum::kMaxExponent ||
        (has_tail[row] != 0 && !sums[row].AddTail(in.Text()))) {
      in.Require(false);
      return {};
    }
    sums[row].AddScaled(mantissas[row], static_cast<int>(exponents[row]));
  }
  return sums;
}

}  // namespace

StateKind KindOf(const pb::Aggregate& aggregate) {
  switch (aggregate.function()) {
    case pb::Aggregate::MIN:
      return StateKind::kMin;
    case pb::Aggregate::MAX:
      return StateKind::kMax;
    case pb::Aggregate::SUM:
      return aggregate.args(0).is_double() ? StateKind::kExact : StateKind::kSum;
    case pb::Aggregate::SUM_OF_PRODUCTS:
      return StateKind::kExact;
    case pb::Aggregate::VALUES:
    case pb::Aggregate::BUCKET_ROWS:
      return StateKind::kValues;
    default:
      return StateKind::kCount;
  }
}

std::vector<StateKind> KindsOf(const pb::Cuboid& cuboid, const pb::GroupingSet& set) {
  std::vector<StateKind> kinds;
  kinds.reserve(set.aggregates().size());
  for (const std::uint32_t index : set.aggregates()) {
    kinds.push_back(KindOf(cuboid.aggregates(static_cast<int>(index))));
  }
  return kinds;
}

States EmptyStates(StateKind kind, std::size_t groups) {
  States states;
  Resize(kind, groups, states);
  return states;
}

void Resize(StateKind kind, std::size_t groups, States& states) {
  states.column.values.resize(groups);
  states.column.nulls.resize(groups,
                             kind == StateKind::kCount || kind == StateKind::kValues ? 0 : 1);
  if (kind == StateKind::kValues) states.bags.resize(groups);
  if (kind == StateKind::kSum) states.sums.resize(groups);
  if (kind == StateKind::kExact) states.exact.resize(groups);
}

std::size_t BytesOf(StateKind kind) {
  return 9 + (kind == StateKind::kSum      ? sizeof(Int128)
              : kind == StateKind::kExact  ? sizeof(ExactSum)
              : kind == StateKind::kValues ? sizeof(ValueBag)
                                           : 0);
}

void Fold(StateKind kind, const States& from, std::span<const std::uint32_t> ids, States& into,
          std::size_t first) {
  const auto plus = [](auto& total, auto more) { total += more; };
  const auto add = [](auto& total, const auto& more) { total.Add(more); };
  const auto extreme = [&](auto better) {
    FoldExtreme(from.column.values.data() + first, from.column.nulls.data() + first, ids,
                into.column, better);
  };
  switch (kind) {
    case StateKind::kCount:
      return FoldEach(from.column.values, first, ids, into.column.values, plus);
    case StateKind::kMin:
      return extreme(std::less());
    case StateKind::kMax:
      return extreme(std::greater());
    case StateKind::kValues:
      return FoldEach(from.bags, first, ids, into.bags, add);
    case StateKind::kSum:
      FoldEach(from.sums, first, ids, into.sums, plus);
      break;
    case StateKind::kExact:
      FoldEach(from.exact, first, ids, into.exact, add);
      break;
  }
  FoldEach(from.column.nulls, first, ids, into.column.nulls,
           [](std::uint8_t& is_null, std::uint8_t more) { is_null &= more; });
}

States Gather(const States& states, std::span<const std::uint32_t> rows) {
  States gathered{.column = Gather(states.column, rows)};
  if (!states.sums.empty()) gathered.sums = Gather(states.sums, rows);
  if (!states.exact.empty()) gathered.exact = Gather(states.exact, rows);
  if (!states.bags.empty()) gathered.bags = Gather(states.bags, rows);
  return gathered;
}

GroupTable MergeRows(std::size_t keys, std::span<const StateKind> kinds,
                     std::span<const SomeRows> pieces) {
  auto filled = pieces | std::views::filter([](const SomeRows& some) { return some.count != 0; });
  std::size_t rows = 0;
  for (const SomeRows& some : filled) rows += some.count;

  GroupTable merged{.keys = std::vector<Column>(keys)};
  for (std::size_t key = 0; key < keys; ++key) {
    Column& column = merged.keys[key];
    column.values.reserve(rows);
    column.nulls.reserve(rows);
    for (const auto& [table, first, count] : filled) Append(column, table->keys[key], first, count);
  }
  const Grouping grouping = KeepDistinctRows(merged.keys, rows);
  merged.rows = grouping.groups();

  merged.aggregates.reserve(kinds.size());
  for (std::size_t i = 0; i < kinds.size(); ++i) {
    States& into = merged.aggregates.emplace_back(EmptyStates(kinds[i], merged.rows));
    std::span<const std::uint32_t> ids = grouping.ids;
    for (const auto& [table, first, count] : filled) {
      Fold(kinds[i], table->aggregates[i], ids.first(count), into, first);
      ids = ids.subspan(count);
    }
  }
  return merged;
}

GroupTable MergeTables(std::size_t keys, std::span<const StateKind> kinds,
                       std::span<const GroupTable> tables) {
  std::vector<SomeRows> pieces;
  for (const GroupTable& table : tables) pieces.push_back({.table = &table, .count = table.rows});
  return MergeRows(keys, kinds, pieces);
}

void Pack(const States& states, Packer& out) {
  if (states.column.nulls.empty()) return;
  if (!states.sums.empty()) {
    out.WideInts(states.sums);
  } else if (!states.exact.empty()) {
    PackExact(states.exact, out);
  } else if (!states.bags.empty()) {
    PackBags(states.bags, out);
  } else {
    out.Ints(states.column.values);
  }
  out.Flags(states.column.nulls);
}

States UnpackStates(StateKind kind, std::size_t rows, Unpacker& in) {
  States states;
  if (rows == 0) return states;
  if (kind == StateKind::kSum) {
    states.sums = in.WideInts(rows);
  } else if (kind == StateKind::kExact) {
    states.exact = UnpackExact(rows, in);
  } else if (kind == StateKind::kValues) {
    states.bags = UnpackBags(rows, in);
  } else {
    states.column.values = in.Ints(rows);
  }
  states.column.nulls = in.Flags(rows);
  states.column.values.resize(states.column.nulls.size());
  return states;
}

}  // namespace shellcube::query
