#include "query/relation/list_index.h"

namespace shellcube::query::relation {
namespace {

constexpr std::uint64_t kMostSmall = 1 << 18;  // A table of them takes 1 MiB.
// Tuples and matches take about 10 MiB by then. If there are more, few are worth remembering.
constexpr std::size_t kMostRemembered = 1 << 18;

std::vector<Field> FieldsRead(const Rows& left, const pb::Expr& condition, const Scope& scope) {
  std::vector<Field> read;
  for (const pb::Expr* leaf : scope.context().plan.FormulaOf(condition).leaves()) {
    if (leaf->value() < std::ssize(left.columns)) read.push_back(left.columns[leaf->value()]);
  }
  return read;
}

}  // namespace

Indexes TupleNumbers::Number(std::span<const Field> fields, std::size_t rows, bool adds) {
  levels_.resize(fields.size());
  Indexes numbers(rows, 0);
  for (std::size_t i = 0; i < fields.size(); ++i) {
    Level& level = levels_[i];
    const Field& field = fields[i];
    for (std::size_t row = 0; row < rows; ++row) {
      const auto value = static_cast<std::uint64_t>(field.values[row]);
      const std::uint64_t is_null = field.IsNull(row) ? 1 : 0;
      std::uint32_t& number = numbers[row];
      if (i == 0 && value < kMostSmall) {
        const std::size_t at = value + 1 - is_null;
        if (at >= level.of_small.size()) level.of_small.resize(2 * at + 1, kNoRow);
        if (adds && level.of_small[at] == kNoRow) level.of_small[at] = level.count++;
        number = level.of_small[at];
      } else if (const std::pair key(2 * std::uint64_t{number} + is_null, field.values[row]);
                 adds) {
        number = level.of_others.try_emplace(key, level.count).first->second;
        level.count = std::max(level.count, number + 1);
      } else if (number != kNoRow) {
        const auto found = level.of_others.find(key);
        number = found == level.of_others.end() ? kNoRow : found->second;
      }
    }
  }
  return numbers;
}

// The range after the last number's is empty, and serves the tuples that the list lacks.
ListIndex::ListIndex(std::span<const Field> list_keys, std::size_t rows) {
  const Indexes numbers = numbers_.Number(list_keys, rows, true);
  of_number_.rows = OrderOf(numbers, numbers_.size());
  of_number_.ranges = Ranges::Of(Take(numbers, of_number_.rows), numbers_.size() + 1);
}

Candidates ListIndex::Find(std::span<const Field> keys, std::size_t rows) {
  const Indexes numbers = numbers_.Number(keys, rows, false);
  const std::uint32_t unknown = numbers_.size();
  for (std::uint32_t& number : numbers) number = std::min(number, unknown);
  return {Take(of_number_.ranges, numbers), of_number_.rows};
}

bool ListIndex::RecallPays(const Rows& left, const Rows& list, const pb::Expr& condition,
                           const Scope& scope) {
  // Testing so many rows takes as long as numbering a tuple's first value, and hashing each other.
  constexpr std::size_t kFirstValue = 3;
  constexpr std::size_t kOtherValue = 10;
  return list.size() + kOtherValue >
         kFirstValue + (kOtherValue * FieldsRead(left, condition, scope).size());
}

Result<Candidates> ListIndex::Recall(const Rows& left, const Rows& list, const pb::Expr& condition,
                                     const StepPlan& step, const Scope& scope) {
  if (numbers_.size() > kMostRemembered || of_number_.rows.size() > 8 * kMostRemembered) *this = {};
  const std::vector<Field> read = FieldsRead(left, condition, scope);
  // It is put back only on success, so a failure leaves no tuple without its matches.
  ListIndex known = std::exchange(*this, {});
  const Indexes numbers = known.numbers_.Number(read, left.size(), true);
  Ranges& ranges = known.of_number_.ranges;
  std::uint32_t next = ranges.size();
  const Indexes firsts = Where(left.size(), [&](std::uint32_t row) {
    const bool is_new = numbers[row] == next;
    next += is_new ? 1 : 0;
    return is_new;
  });
  const Candidates all{{Indexes(firsts.size(), 0), Indexes(firsts.size(), list.size())}};
  const Pairs matches = SC_TRY(Match(Take(left, firsts, std::vector(left.columns.size(), true)),
                                     list, all, &condition, Wanted::kAll, step, scope));
  const Ranges more = Ranges::Of(matches.left, firsts.size());
  const auto moved = [before = known.of_number_.rows.size()](auto row) { return row + before; };
  std::ranges::transform(more.begins, ranges.begins.Grow(more.size()), moved);
  std::ranges::transform(more.ends, ranges.ends.Grow(more.size()), moved);
  known.of_number_.rows.Append(matches.right);
  *this = std::move(known);
  return Candidates{Take(of_number_.ranges, numbers), of_number_.rows};
}

}  // namespace shellcube::query::relation
