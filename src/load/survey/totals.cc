#include "load/survey/totals.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <cmath>
#include <format>

#include "load/initials.h"

namespace shellcube::load {
namespace {

constexpr std::string_view kWords[] = {
    "total",  "totals", "grand total", "subtotal",       "sub-total",     "sub total", "sum",
    "gesamt", "summe",  "totaal",      "gesamtergebnis", "total général", "totale",    "totalt",
    "tổng",   "Итого",  "tổng cộng",   "合计",           "合計",          "总计",      "総計"};

// Each level of subtotals counts the facts once more: a CUBE of four levels, 16 times.
constexpr int kMostCountings = 16;
// Where a row's shape says nothing, its sum must be too much for chance: of this many values, or of
// three or more with this many digits.
constexpr std::uint64_t kManyAddends = 10;
constexpr std::size_t kManyDigits = 4;

// Doubles are summed in any order, and may have been printed with fewer digits.
bool IsNear(double a, double b) { return std::abs(a - b) <= 1e-9 * std::abs(b); }

std::size_t SignificantDigits(double number) {
  std::string digits = std::format("{:.11e}", std::abs(number));
  digits.erase(digits.find('e'));
  return std::max<std::size_t>(digits.find_last_not_of("0."), 1);
}

// Says whether `value` is the new top.
bool Rank(pb::Tally& tally, double value) {
  if (!(std::abs(value) > std::abs(tally.second()))) return false;
  const bool is_top = std::abs(value) > std::abs(tally.top());
  tally.set_second(is_top ? tally.top() : value);
  if (is_top) tally.set_top(value);
  return is_top;
}

void Add(pb::Tally& tally, const pb::Tally& more) {
  tally.set_sum(tally.sum() + more.sum());
  tally.set_addends(tally.addends() + more.addends());
  if (Rank(tally, more.top())) *tally.mutable_top_row() = more.top_row();
  Rank(tally, more.second());
}

Status JudgeTally(const pb::ColumnSchema& measure, const pb::Tally& tally, Notes& notes) {
  const double top = tally.top();
  const pb::Tally::Row& row = tally.top_row();
  if (row.place().empty() || tally.addends() < 3 || IsNear(tally.second(), top)) return {};
  const std::uint64_t others = tally.addends() - 1;
  const double countings = std::round(tally.sum() / top);
  if (countings < 2 || !IsNear(tally.sum(), countings * top)) return {};
  const bool has_many_digits = others >= 3 && SignificantDigits(top) >= kManyDigits;
  if (countings > 2) {
    if (row.gap() != pb::Tally::GAP_ALL || countings > kMostCountings || !has_many_digits)
      return {};
  } else if (row.gap() == pb::Tally::GAP_USUAL && !has_many_digits && others < kManyAddends) {
    return {};
  }
  const std::string cause = std::format("{}: its {}, {:.12g}, is the total of the other rows",
                                        row.place(), measure.name(), top);
  // As in 1, 2, 3 or 1, 1, 2.
  const bool may_be_chance =
      others == 2 && (IsNear(3 * tally.second(), 2 * top) || IsNear(2 * tally.second(), top));
  if (!may_be_chance) {
    return Fail(code::kBadData, cause,
                "Remove it and any subtotals or, if it is a fact, pass --no-totals.");
  }
  notes.Add(cause + ". It is kept as a fact.");
  return {};
}

}  // namespace

bool IsWordForTotal(std::string_view value) {
  static const Initials kInitials(kWords);
  if (value.empty() || !kInitials.Begin(value)) return false;
  value = absl::StripAsciiWhitespace(value.substr(0, value.find(':')));
  return std::ranges::any_of(kWords,
                             [&](auto word) { return absl::EqualsIgnoreCase(word, value); });
}

void Totals::Read(const Source& source, const fragment::Facts& facts, Piece& piece) {
  std::map<std::size_t, pb::Tally::Row> examined;
  for (int measure = 0; is_wanted_ && measure < schema_.measures_size(); ++measure) {
    if (!IsNumber(schema_.measures(measure))) continue;
    const AsDouble number(schema_.measures(measure));
    const Column& column = facts.measures[measure].column;
    pb::Tally own;
    double sum = 0;
    std::uint64_t addends = 0;
    std::size_t top_row = 0;
    for (std::size_t row = 0; row < facts.rows; ++row) {
      const double value = column.nulls[row] != 0 ? 0 : number(column.values[row]);
      sum += value;
      addends += value != 0 ? 1 : 0;
      if (Rank(own, value)) top_row = row;
    }
    if (addends == 0) continue;
    own.set_sum(sum);
    own.set_addends(addends);
    if (std::abs(sum) < (kMostCountings + 1) * std::abs(own.top())) {
      const auto [row, is_new] = examined.try_emplace(top_row);
      if (is_new) row->second = Examine(facts, top_row, piece);
      *own.mutable_top_row() = row->second;
    }
    const std::scoped_lock lock(mutex_);
    Add(tallies_[{&source, measure}], own);
  }
}

pb::Tally::Row Totals::Examine(const fragment::Facts& facts, std::size_t row, Piece& piece) const {
  // A row about a numbered participant is a fact, unless the ids were summed too, as pandas does.
  if (schema_.has_entity() && IsNumber(schema_.entity())) {
    double ids = 0;
    for (const std::int64_t id : facts.entities) ids += static_cast<double>(id);
    if (2.0 * static_cast<double>(facts.entities[row]) < ids * (1 - 1e-9)) return {};
  }
  bool has_level = false;
  bool is_alone = false;
  for (const fragment::DimensionFacts& dimension : facts.dimensions) {
    for (const Column& path : dimension.paths) {
      const auto is_null = [&](std::uint32_t member) { return path.nulls[member] != 0; };
      if (!is_null(dimension.members[row])) {
        has_level = true;
      } else if (!is_alone) {
        is_alone = std::ranges::count_if(dimension.members, is_null) == 1;
      }
    }
  }
  const pb::Tally::Gap gap = is_alone ? pb::Tally::GAP_ALONE : pb::Tally::GAP_USUAL;
  pb::Tally::Row examined;
  examined.set_place(piece.Locate(row));
  examined.set_gap(has_level ? gap : pb::Tally::GAP_ALL);
  return examined;
}

Status Totals::Report(pb::Evidence& evidence, Notes& notes) const {
  for (const auto& [key, tally] : tallies_) {
    const pb::ColumnSchema& measure = schema_.measures(key.second);
    SC_TRY(JudgeTally(measure, tally, notes));
    Add((*evidence.mutable_tallies())[measure.id()], tally);
  }
  return {};
}

void Totals::Merge(pb::Evidence& whole, const pb::Evidence& part) {
  for (const auto& [id, tally] : part.tallies()) Add((*whole.mutable_tallies())[id], tally);
}

Status Totals::Judge(const pb::ColumnSchema& column, const pb::Evidence& part,
                     const pb::Evidence& whole, Notes& notes) {
  const auto own = part.tallies().find(column.id());
  if (own == part.tallies().end()) return {};
  const pb::Tally& all = whole.tallies().at(column.id());
  return own->second.top() == all.top() ? JudgeTally(column, all, notes) : Status();
}

}  // namespace shellcube::load
