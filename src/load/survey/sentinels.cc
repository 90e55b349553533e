#include "load/survey/sentinels.h"

#include <algorithm>
#include <format>
#include <limits>

#include "load/name_hints.h"
#include "load/timestamps.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

// Longer runs of nines are what tests of a type's limits hold.
constexpr std::size_t kMostDigits = 7;
// -99 stands out among temperatures down to -30, and 999 among heights up to 199 cm. Real values
// that are skewed, such as counts, have neighbours nearer than that once there are a few.
constexpr double kNegativeGap = 3;
constexpr double kPositiveGap = 5;
// In days. The oldest participants' births have neighbours nearer than that.
constexpr double kDateGap = 3652;
// With fewer other values than this, or in one row only, 999 or -99 may well be real.
constexpr std::uint64_t kEnoughValues = 10;
// More than any column has spellings, unless it holds times of day on a day such as 1900-01-01.
constexpr std::size_t kMostSuspects = 40;

// Prices end in nines, and so do their refunds. So an amount has only the negative whole numbers.
std::vector<std::string> SpellingsFor(const pb::ColumnSchema& column) {
  // The first and last days of databases, spreadsheets and pandas.
  if (schema::IsDated(column.type())) {
    return {"0001-01-01", "1677-09-21", "1753-01-01", "1800-01-01", "1899-12-30", "1899-12-31",
            "1900-01-01", "1960-01-01", "1970-01-01", "2099-12-31", "2262-04-11", "9999-12-31"};
  }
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

// Any time of a suspected day is suspected, such as its last second.
std::int64_t KeyOf(std::int64_t value, const pb::ColumnSchema& column) {
  if (!schema::IsTimestamp(column.type())) return value;
  return (value / kMicrosInDay) - (value % kMicrosInDay < 0 ? 1 : 0);
}

bool IsFarFrom(const pb::SentinelEvidence& seen, double number, const pb::ColumnSchema& column) {
  if (seen.others() == 0) return true;
  if (schema::IsDated(column.type())) {
    const double gap = column.type() == pb::TYPE_DATE ? kDateGap : kDateGap * kMicrosInDay;
    return number < seen.least() - gap || number > seen.most() + gap;
  }
  return number < 0 ? seen.least() > number / kNegativeGap : seen.most() < number / kPositiveGap;
}

void AddOthers(pb::SentinelEvidence& seen, std::uint64_t count, double least, double most) {
  if (count == 0) return;
  seen.set_least(seen.others() == 0 ? least : std::min(seen.least(), least));
  seen.set_most(seen.others() == 0 ? most : std::max(seen.most(), most));
  seen.set_others(seen.others() + count);
}

}  // namespace

Sentinels::Sentinels(const pb::TableSchema& schema, const ReadOptions& options) {
  for (const schema::ColumnRef& ref : schema::Columns(schema)) {
    const pb::ColumnSchema& column = *ref.column;
    const bool is_date = schema::IsDated(column.type());
    if (ref.role == schema::Role::kEntity || (!IsNumber(column) && !is_date)) continue;
    Watch& watch = watches_[column.id()];
    pb::ColumnSchema unzoned = column;
    if (column.type() == pb::TYPE_TIMESTAMPTZ) unzoned.set_type(pb::TYPE_TIMESTAMP);
    std::vector<Value> labels;
    for (const std::string& label : options.labels) {
      const Value value = ValueOf(label, unzoned, options.SpellingOf(&column));
      labels.push_back(value ? value : ValueOf(label, unzoned, {}));
    }
    for (const std::string& spelling : SpellingsFor(column)) {
      const Value value = ValueOf(spelling, unzoned, {.decimal_mark = DecimalMark::kPoint});
      if (!value || std::ranges::contains(labels, value)) continue;
      const std::int64_t key = KeyOf(*value, column);
      // An instant's own day may be the one before or after UTC's.
      const int reach = column.type() == pb::TYPE_TIMESTAMPTZ ? 1 : 0;
      for (int days = -reach; days <= reach; ++days) watch.suspects[key + days] = spelling;
    }
  }
}

void Sentinels::Read(const pb::ColumnSchema& column, const CellType& type, const Cells& cells,
                     Piece& piece, const Column& values) {
  const auto found = watches_.find(column.id());
  if (found == watches_.end() || found->second.suspects.empty()) return;
  Watch& watch = found->second;
  const AsDouble number(column);
  std::uint64_t others = 0;
  double least = std::numeric_limits<double>::infinity();
  double most = -least;
  std::vector<std::int64_t> suspects;
  for (std::size_t code = 0; code < values.size(); ++code) {
    const std::int64_t value = values.values[code];
    if (values.nulls[code] != 0) continue;
    if (!watch.suspects.contains(KeyOf(value, column))) {
      ++others;
      least = std::min(least, number(value));
      most = std::max(most, number(value));
    } else if (suspects.size() < kMostSuspects && !std::ranges::contains(suspects, value)) {
      suspects.push_back(value);
    }
  }

  std::unique_lock lock(mutex_);
  AddOthers(watch.seen, others, least, most);
  for (const std::int64_t suspect : suspects) {
    if (!IsFarFrom(watch.seen, number(suspect), column)) continue;
    const auto has_it = [&](std::uint32_t code) { return values[code] == suspect; };
    const auto& sightings = watch.seen.sightings();
    if (sightings.size() >= kMostSuspects && !sightings.contains(suspect)) continue;
    pb::SentinelEvidence::Sighting& sighting = (*watch.seen.mutable_sightings())[suspect];
    const bool is_first = sighting.rows() == 0;
    sighting.set_rows(sighting.rows() + std::ranges::count_if(cells.codes, has_it));
    if (!is_first) continue;
    const auto first = std::ranges::find_if(cells.codes, has_it);
    sighting.set_spelling(schema::IsTimestamp(column.type()) ? Render(cells.entries[*first], type)
                                                             : watch.suspects.at(suspect));
    lock.unlock();  // It may wait for other pieces.
    std::string place = piece.Locate(first - cells.codes.begin());
    lock.lock();
    watch.seen.mutable_sightings()->at(suspect).set_place(std::move(place));
  }
}

void Sentinels::Report(pb::Evidence& evidence) const {
  for (const auto& [id, watch] : watches_) (*evidence.mutable_sentinels())[id] = watch.seen;
}

void Sentinels::Merge(pb::Evidence& whole, const pb::Evidence& part) {
  for (const auto& [id, own] : part.sentinels()) {
    pb::SentinelEvidence& all = (*whole.mutable_sentinels())[id];
    AddOthers(all, own.others(), own.least(), own.most());
    for (const auto& [value, sighting] : own.sightings()) {
      pb::SentinelEvidence::Sighting& sum = (*all.mutable_sightings())[value];
      sum.set_rows(sum.rows() + sighting.rows());
    }
  }
}

Status Sentinels::Judge(const pb::ColumnSchema& column, const pb::Evidence& part,
                        const pb::Evidence& whole, Notes& notes) {
  const auto own = part.sentinels().find(column.id());
  if (own == part.sentinels().end()) return {};
  const pb::SentinelEvidence& all = whole.sentinels().at(column.id());
  const auto& sightings = own->second.sightings();
  for (const auto& [value, sighting] : std::map(sightings.begin(), sightings.end())) {
    const double number = AsDouble(column)(value);
    if (!IsFarFrom(all, number, column) || (number >= 0 && all.others() == 0)) continue;
    const bool recurs = all.sightings().at(value).rows() > 1 && all.others() >= kEnoughValues;
    if (IsNumber(column) && (number < -100 || recurs)) {
      return Fail(code::kBadData,
                  std::format("{}, column {}: {} is far from every other value, and could stand "
                              "for a missing one",
                              sighting.place(), column.name(), sighting.spelling()),
                  std::format("Pass --null {0} if it does, or --label {0} if it is a real value.",
                              sighting.spelling()));
    }
    notes.Add(std::format(
        "In {}, {} is kept as a value, far from the others. If it means NULL, pass it to --null.",
        column.name(), sighting.spelling()));
  }
  return {};
}

}  // namespace shellcube::load
