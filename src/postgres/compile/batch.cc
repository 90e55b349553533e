#include "postgres/compile/batch.h"

namespace shellcube::postgres {

bool Batch::MayMisplaceZero() const {
  if (pieces != nullptr) return !unsigned_sums.empty() || !signed_keys.empty();
  const auto has = [](const Column& column, double zero) {
    for (std::size_t row = 0; row < column.size(); ++row) {
      if (column[row] == EncodeDouble(zero)) return true;
    }
    return false;
  };
  for (const auto& [set, table] : std::views::zip(cuboid->sets(), outcome.answer->tables)) {
    for (const int sum : unsigned_sums) {
      if (has(table.aggregates[static_cast<std::size_t>(sum)].column, 0.0)) return true;
    }
    for (const auto& [key, column] : std::views::zip(set.keys(), table.keys)) {
      if (std::ranges::contains(signed_keys, static_cast<int>(key)) && has(column, -0.0))
        return true;
    }
  }
  return false;
}

bool KeepsToOneSlice(const pb::Cuboid& cuboid, int set) {
  return std::ranges::any_of(cuboid.sets(set).keys(), [&](std::uint32_t index) {
    const pb::Expr& key = cuboid.keys(static_cast<int>(index));
    return key.op() == pb::Expr::COLUMN && key.value() == std::to_underlying(kEntityColumn);
  });
}

std::optional<std::int64_t> RowsWanted(const Request& request) {
  Int128 wanted = 0;
  for (Node* part : Each(request.limit)) {
    const SqlValue value = ConstantValue(part);
    if (!value || DatumGetInt64(*value) < 0) return std::nullopt;
    wanted += DatumGetInt64(*value);
  }
  if (wanted == 0 || wanted > kHighest) return std::nullopt;
  return static_cast<std::int64_t>(wanted);
}

bool Precedes(Value a, Value b, const SortGroupClause& clause) {
  if (!a || !b) return a != b && !a == clause.nulls_first;
  return clause.reverse_sort ? a > b : a < b;
}

pb::TopN::Order& AddOrder(pb::TopN& top, std::int64_t limit, const SortGroupClause& clause) {
  top.set_limit(static_cast<std::uint64_t>(limit));
  pb::TopN::Order& order = *top.add_order();
  order.set_descending(clause.reverse_sort);
  order.set_nulls_first(clause.nulls_first);
  return order;
}

const Reader* KeyReader(int key, const Operand& operand) {
  return NewReader(
      [key, operand](const Row& row) -> SqlValue {
        const Value value = row.HasKey(key) ? row.key(key)[row.index] : Value();
        return value ? Decode(operand, *value) : SqlValue();
      },
      Stored{.kind = Stored::Kind::kKey, .position = key, .operand = operand});
}

const Reader* CompoundReader(const Compound& value, const Vector<int>& keys,
                             const Vector<int>& aggregates) {
  return NewReader([=](const Row& row) -> SqlValue {
    if (!row.HasKey(keys.front())) return std::nullopt;
    Vector<Value> values;
    values.reserve(value.terms.size());
    for (const int key : keys) values.push_back(row.key(key)[row.index]);
    for (const int position : aggregates) values.push_back(row.ValueAt(position));
    return value.Decode(values);
  });
}

const Reader* ConstantReader(SqlValue value) {
  return NewReader([value](const Row&) { return value; });
}

}  // namespace shellcube::postgres
