#include "load/sentinels.h"

#include <algorithm>
#include <format>

#include "load/name_hints.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

// Longer runs of nines are what tests of a type's limits hold.
constexpr std::size_t kMostDigits = 7;
// -99 stands out among temperatures down to -30, and 999 among heights up to 199 cm. Real values
// that are skewed, such as counts, have neighbours nearer than that once there are a few.
constexpr double kNegativeGap = 3;
constexpr double kPositiveGap = 5;
// With fewer other values than this, or in one row only, 999 or -99 may well be real.
constexpr std::uint64_t kEnoughValues = 10;

// Prices end in nines, and so do their refunds. So an amount has only the negative whole numbers.
std::vector<std::string> SpellingsFor(const pb::ColumnSchema& column) {
  const Hint hint = HintOf(column.name());
  // Warehouses give an unknown member such a key on purpose.
  if (!IsNumber(column) || hint == Hint::kKey || hint == Hint::kCode) return {};
  const bool is_amount = hint == Hint::kAmount;
  std::vector<std::string> spellings;
  for (std::size_t digits = 2; digits <= kMostDigits; ++digits) {
    const std::string nines(digits, '9');
    spellings.push_back("-" + nines);
    if (digits == 2) continue;
    for (const char digit : {'7', '8'}) spellings.push_back("-" + std::string(digits, digit));
    if (is_amount) continue;
    spellings.insert(spellings.end(),
                     {nines, nines + ".9", "-" + nines + ".9", "-" + nines + ".99"});
  }
  std::erase_if(spellings, [&](const std::string& spelling) {
    const bool is_limit = std::cmp_equal(std::ranges::count(spelling, '9'), column.precision());
    return column.type() == pb::TYPE_NUMERIC && is_limit;
  });
  return spellings;
}

Value ValueOf(std::string_view text, const pb::ColumnSchema& column, Spelling spelling) {
  return ParseValue(text, column, spelling).value_or(Value());
}

}  // namespace

bool Sentinels::Range::IsFarFrom(double number) const {
  return number < 0 ? least > number / kNegativeGap : most < number / kPositiveGap;
}

Sentinels::Sentinels(const pb::TableSchema& schema, const ReadOptions& options) {
  const Spelling users = options.SpellingOfPrograms();
  for (const schema::ColumnRef& ref : schema::Columns(schema)) {
    const pb::ColumnSchema& column = *ref.column;
    const bool is_date = column.type() == pb::TYPE_DATE;
    if (ref.role == schema::Role::kEntity || (!IsNumber(column) && !is_date)) continue;
    Watch& watch = watches_[column.id()] = {.column = column};
    for (const std::string& spelling : SpellingsFor(column)) {
      if (const Value value = ValueOf(spelling, column, {.decimal_mark = DecimalMark::kPoint})) {
        watch.suspects[*value] = spelling;
      }
    }
    for (const std::string& label : options.labels) {
      if (const Value value = ValueOf(label, column, users)) watch.suspects.erase(*value);
    }
    for (const std::string& null : options.nulls) {
      if (!is_date && HasLeadingZero(null)) continue;
      if (const Value value = ValueOf(null, column, users)) watch.nulls.push_back(*value);
    }
  }
}

void Sentinels::Read(const pb::ColumnSchema& column, const Cells& cells, Piece& piece,
                     Column& values) {
  const auto found = watches_.find(column.id());
  if (found == watches_.end()) return;
  Watch& watch = found->second;
  for (std::size_t code = 0; code < values.size() && !watch.nulls.empty(); ++code) {
    if (!std::ranges::contains(watch.nulls, values.values[code])) continue;
    values.values[code] = 0;
    values.nulls[code] = 1;
  }
  if (watch.suspects.empty()) return;
  const AsDouble number(column);
  Range others;
  std::vector<std::int64_t> suspects;
  for (std::size_t code = 0; code < values.size(); ++code) {
    const std::int64_t value = values.values[code];
    if (values.nulls[code] != 0) continue;
    if (!watch.suspects.contains(value)) {
      others = {.least = std::min(others.least, number(value)),
                .most = std::max(others.most, number(value)),
                .values = others.values + 1};
    } else if (!std::ranges::contains(suspects, value)) {
      suspects.push_back(value);
    }
  }

  std::unique_lock lock(mutex_);
  watch.others = {.least = std::min(watch.others.least, others.least),
                  .most = std::max(watch.others.most, others.most),
                  .values = watch.others.values + others.values};
  for (const std::int64_t suspect : suspects) {
    if (!watch.others.IsFarFrom(number(suspect))) continue;
    const auto has_it = [&](std::uint32_t code) { return values[code] == suspect; };
    Sighting& sighting = watch.sightings[suspect];
    const bool is_first = sighting.rows == 0;
    sighting.rows += std::ranges::count_if(cells.codes, has_it);
    if (!is_first) continue;
    lock.unlock();  // It may wait for other pieces.
    std::string place =
        piece.Locate(std::ranges::find_if(cells.codes, has_it) - cells.codes.begin());
    lock.lock();
    sighting.place = std::move(place);
  }
}

Status Sentinels::Judge(Notes& notes) const {
  for (const auto& [id, watch] : watches_) {
    for (const auto& [value, sighting] : watch.sightings) {
      const double number = AsDouble(watch.column)(value);
      if (!watch.others.IsFarFrom(number) || (number > 0 && watch.others.values == 0)) continue;
      const std::string& spelling = watch.suspects.at(value);
      if (number < -100 || (sighting.rows > 1 && watch.others.values >= kEnoughValues)) {
        return Fail(code::kBadData,
                    std::format("{}, column {}: {} is far from every other value, and could stand "
                                "for a missing one",
                                sighting.place, watch.column.name(), spelling),
                    std::format("Pass --null {0} if it does, or --label {0} if it is a real value.",
                                spelling));
      }
      notes.Add(std::format(
          "In {}, {} is kept as a value, far from the others. If it means NULL, pass it to --null.",
          watch.column.name(), spelling));
    }
  }
  return {};
}

}  // namespace shellcube::load
