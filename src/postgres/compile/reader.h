// Makes SQL values from the rows of an answer.
#pragma once

#include "postgres/compile/operand.h"
#include "postgres/numerics.h"

namespace shellcube::postgres {

struct Row {
  const query::AnswerTable* table = nullptr;
  std::span<const int> key_columns;  // For each key, its column in `table`, or -1 if rolled up.
  std::size_t index = 0;

  [[nodiscard]] bool HasKey(int key) const {
    return key_columns[static_cast<std::size_t>(key)] >= 0;
  }
  [[nodiscard]] Row At(std::size_t other) const {
    return {.table = table, .key_columns = key_columns, .index = other};
  }
  // Requires: HasKey(position).
  [[nodiscard]] const Column& key(int position) const {
    return table->keys[static_cast<std::size_t>(key_columns[static_cast<std::size_t>(position)])];
  }
  [[nodiscard]] const query::AnswerColumn& aggregate(int position) const {
    return table->aggregates[static_cast<std::size_t>(position)];
  }
  [[nodiscard]] Value ValueAt(int position) const { return aggregate(position).column[index]; }
  [[nodiscard]] bool IsNull(int position) const {
    return aggregate(position).column.nulls[index] != 0;
  }
  // A count or a sum of integers, with 0 for NULL.
  [[nodiscard]] Int128 IntegerAt(int position) const {
    const query::AnswerColumn& column = aggregate(position);
    return column.wide.empty() ? column.column.values[index] : column.wide[index];
  }
  // A sum of integers of any length, divided by 10^scale.
  [[nodiscard]] Datum NumericAt(int position, int scale) const {
    const query::AnswerColumn& column = aggregate(position);
    if (column.decimals.empty()) return NumericOf(IntegerAt(position), scale);
    return Shifted(ParseNumeric(column.decimals[index].c_str()), -scale);
  }
  [[nodiscard]] double DoubleAt(int position) const {
    return DecodeDouble(aggregate(position).column.values[index]);
  }
};

// A column of the answer whose values need only decoding.
struct Stored {
  enum class Kind : std::uint8_t { kKey, kAggregate, kCount };  // A count has 0 for NULL.

  Kind kind = Kind::kAggregate;
  int position = 0;
  Operand operand;
  std::optional<int> divisor;  // The count that a numeric is first divided by.
};

// Lives in a memory context, and is never destroyed.
class Reader {
 public:
  // Allocates in the current memory context.
  [[nodiscard]] virtual SqlValue Read(const Row& row) const = 0;

  std::optional<Stored> stored;  // Set if that describes what Read gives.

 protected:
  Reader() = default;
  ~Reader() = default;
};

template <class Function>
const Reader* NewReader(Function function, const std::optional<Stored>& stored = std::nullopt) {
  struct Closure final : Reader {
    explicit Closure(Function captured) : read(std::move(captured)) {}
    [[nodiscard]] SqlValue Read(const Row& row) const override { return read(row); }
    Function read;
  };
  Reader* reader = New<Closure>(std::move(function));
  reader->stored = stored;
  return reader;
}

// One column of a scan.
struct Output {
  const Reader* reader = nullptr;
  // Set if one of the cuboid's aggregates sorts as the column does, once divided by any divisor.
  std::optional<int> aggregate;
  std::optional<int> divisor;
  Operand operand;  // What that aggregate's values stand for.
};

}  // namespace shellcube::postgres
