#include "query/states.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "query/grouping.h"

namespace shellcube::query {
namespace {

template <class Better>
void FoldExtreme(const Column& from, std::span<const std::uint32_t> ids, Column& into,
                 Better better) {
  std::int64_t* values = into.values.data();
  std::uint8_t* nulls = into.nulls.data();
  for (std::size_t row = 0; row < ids.size(); ++row) {
    const std::uint32_t id = ids[row];
    const bool wins = (from.nulls[row] == 0) &
                      ((nulls[id] != 0) | static_cast<bool>(better(from.values[row], values[id])));
    values[id] = wins ? from.values[row] : values[id];
    nulls[id] &= from.nulls[row];
  }
}

void FoldNulls(std::span<const std::uint8_t> from, std::span<const std::uint32_t> ids,
               std::span<std::uint8_t> into) {
  for (std::size_t row = 0; row < ids.size(); ++row) into[ids[row]] &= from[row];
}

void PackExact(std::span<const ExactSum> sums, Packer& out) {
  std::vector<Int128> mantissas(sums.size());
  std::vector<std::int64_t> exponents(sums.size());
  std::vector<std::uint8_t> has_tail(sums.size());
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

std::vector<ExactSum> UnpackExact(std::size_t rows, Unpacker& in) {
  const std::vector<Int128> mantissas = in.WideInts(rows);
  const std::vector<std::int64_t> exponents = in.Ints(rows);
  const std::vector<std::uint8_t> has_tail = in.Flags(rows);
  if (!in.ok()) return {};
  std::vector<ExactSum> sums(rows);
  for (std::size_t row = 0; row < rows; ++row) {
    if (exponents[row] < -ExactSum::kMaxExponent || exponents[row] > ExactSum::kMaxExponent ||
        (has_tail[row] != 0 && !sums[row].AddTail(in.Text()))) {
      in.Require(false);
      return {};
    }
    sums[row].AddScaled(mantissas[row], static_cast<int>(exponents[row]));
  }
  return sums;
}

GroupTable MergeAligned(std::span<const StateKind> kinds, std::vector<GroupTable> tables) {
  GroupTable merged{.rows = tables[0].rows, .keys = std::move(tables[0].keys)};
  std::vector<std::uint32_t> ids(merged.rows);
  std::ranges::iota(ids, 0U);
  for (std::size_t i = 0; i < kinds.size(); ++i) {
    States& into = merged.aggregates.emplace_back(EmptyStates(kinds[i], merged.rows));
    for (GroupTable& table : tables)
      Fold(kinds[i], std::exchange(table.aggregates[i], {}), ids, into);
  }
  return merged;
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
  states.column.values.resize(groups);
  states.column.nulls.resize(groups,
                             kind == StateKind::kCount || kind == StateKind::kValues ? 0 : 1);
  if (kind == StateKind::kValues) states.bags.resize(groups);
  if (kind == StateKind::kSum) states.sums.resize(groups);
  if (kind == StateKind::kExact) states.exact.resize(groups);
  return states;
}

void Fold(StateKind kind, const States& from, std::span<const std::uint32_t> ids, States& into) {
  switch (kind) {
    case StateKind::kCount:
      for (std::size_t row = 0; row < ids.size(); ++row) {
        into.column.values[ids[row]] += from.column.values[row];
      }
      return;
    case StateKind::kMin:
      FoldExtreme(from.column, ids, into.column, std::less());
      return;
    case StateKind::kMax:
      FoldExtreme(from.column, ids, into.column, std::greater());
      return;
    case StateKind::kValues:
      for (std::size_t row = 0; row < ids.size(); ++row) into.bags[ids[row]].Add(from.bags[row]);
      return;
    case StateKind::kSum:
      for (std::size_t row = 0; row < ids.size(); ++row) into.sums[ids[row]] += from.sums[row];
      break;
    case StateKind::kExact:
      for (std::size_t row = 0; row < ids.size(); ++row) into.exact[ids[row]].Add(from.exact[row]);
      break;
  }
  FoldNulls(from.column.nulls, ids, into.column.nulls);
}

States Gather(const States& states, std::span<const std::uint32_t> rows) {
  States gathered{.column = Gather(states.column, rows)};
  if (!states.sums.empty()) gathered.sums = Gather(states.sums, rows);
  if (!states.exact.empty()) gathered.exact = Gather(states.exact, rows);
  if (!states.bags.empty()) gathered.bags = Gather(states.bags, rows);
  return gathered;
}

bool AreAligned(std::span<const GroupTable> tables) {
  return !tables.empty() && std::ranges::all_of(tables.subspan(1), [&](const GroupTable& table) {
    return table.rows == tables[0].rows && table.keys == tables[0].keys;
  });
}

GroupTable MergeGroups(std::size_t keys, std::span<const StateKind> kinds,
                       std::vector<GroupTable> tables) {
  return AreAligned(tables) ? MergeAligned(kinds, std::move(tables))
                            : MergeTables(keys, kinds, std::move(tables));
}

GroupTable MergeTables(std::size_t keys, std::span<const StateKind> kinds,
                       std::vector<GroupTable> tables) {
  std::erase_if(tables, [](const GroupTable& table) { return table.rows == 0; });
  std::size_t rows = 0;
  for (const GroupTable& table : tables) rows += table.rows;

  GroupTable merged{.keys = std::vector<Column>(keys)};
  for (std::size_t key = 0; key < keys; ++key) {
    Column& column = merged.keys[key];
    column.values.reserve(rows);
    column.nulls.reserve(rows);
    for (GroupTable& table : tables) Append(column, std::exchange(table.keys[key], {}));
  }
  const Grouping grouping = KeepDistinctRows(merged.keys, rows);
  merged.rows = grouping.groups();

  merged.aggregates.reserve(kinds.size());
  for (std::size_t i = 0; i < kinds.size(); ++i) {
    States& into = merged.aggregates.emplace_back(EmptyStates(kinds[i], merged.rows));
    std::span<const std::uint32_t> ids = grouping.ids;
    for (GroupTable& table : tables) {
      Fold(kinds[i], std::exchange(table.aggregates[i], {}), ids.first(table.rows), into);
      ids = ids.subspan(table.rows);
    }
  }
  return merged;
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
