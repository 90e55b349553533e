// An SQL expression as the engine computes it: a term, and what its 64-bit values stand for.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// The engine counts days from 1970, and PostgreSQL from 2000.
inline constexpr int kDaysBefore2000 = POSTGRES_EPOCH_JDATE - UNIX_EPOCH_JDATE;
// A packed numeric is its scaled value times this, plus the decimals that it shows.
inline constexpr std::int64_t kScaleRoom = 32;

// Every form but kLabel sorts as its SQL values do.
enum class Form : std::uint8_t {
  kInteger,  // Also booleans and timestamps.
  kDate,
  kDouble,
  kNumeric,
  kPackedNumeric,
  kSpan,    // A difference of two times, in microseconds. The ends of 64 bits are the infinities.
  kLabel,   // A number in `labels`.
  kRank,    // A place in the order of `labels`.
  kListed,  // A position in `listed`.
  // See `compound`. Only the columns of steps, entities' aggregates and Compiler::WideValueOf have
  // it.
  kCompound,
};

// A function that PostgreSQL has evaluated for each value that `index` can take.
struct Tabulation {
  Term index;
  Vector<Value> from;
  Vector<SqlValue> values;
};

struct Compound;

struct Operand {
  Term term = nullptr;
  Oid type = InvalidOid;
  Form form = Form::kInteger;
  int scale = 0;
  Term shown_scale = nullptr;  // The decimals that a numeric shows, if rows differ in that.
  const schema::ColumnDictionary* labels = nullptr;
  // Ascending, if the type has an order. No two are alike, but some may be equal, as 1.0 and 1.00
  // are.
  std::span<const Datum> listed;
  std::span<const std::int64_t> first_equal;  // For each of those. Empty if none are equal.
  Oid collation = InvalidOid;                 // Of that order.
  const Tabulation* source = nullptr;         // What `term` looks up, if that is known.
  bool may_be_infinite = false;               // Of a date or a kSpan.
  // If set, it may scan for the numbers of the only labels that occur, or else gives null.
  const std::function<const std::vector<std::int64_t>*()>* find_labels = nullptr;
  // The values of a kSpan that no difference looks like, such as '48 hours', in ascending order. If
  // there are any, a finite term is twice the length, plus one for these.
  std::span<const Datum> spellings;
  const Compound* compound = nullptr;  // `term` is then its witness.

  // Whether its term may differ where the values are equal, for other reasons than a zero's sign.
  [[nodiscard]] bool has_equal_codes() const { return !first_equal.empty() || !spellings.empty(); }
};

// Types compare directly if they have the same family. InvalidOid for one that the engine lacks.
Oid ComparisonFamily(Oid type);

// Checks a value of the form kLabel, kRank or kListed.
inline std::size_t PositionOf(const Operand& operand, std::int64_t value) {
  const auto position = static_cast<std::size_t>(value);
  if (position >=
      (operand.form == Form::kListed ? operand.listed.size() : operand.labels->size())) {
    Raise(ERRCODE_DATA_CORRUPTED, "the answer names a member that the dictionary lacks");
  }
  return position;
}
// Requires: the form is kLabel or kRank.
inline std::string LabelOf(const Operand& operand, std::int64_t value) {
  const std::size_t position = PositionOf(operand, value);
  return operand.labels->Label(operand.form == Form::kRank
                                   ? operand.labels->order()[static_cast<std::ptrdiff_t>(position)]
                                   : value);
}
// Requires: it isn't a kCompound.
Datum Decode(const Operand& operand, std::int64_t value);

// Gives the values one form, and fills `codes` with them. The caller supplies the term.
Operand Encode(Oid type, Oid collation, std::span<const SqlValue> values, Vector<Value>& codes);
// The same, always as kListed.
Operand EncodeListed(Oid type, Oid collation, std::span<const SqlValue> values,
                     Vector<Value>& codes);
Operand EncodeTabulation(Terms& terms, Oid type, Oid collation, const Tabulation& table);
// The same, always as kListed.
Operand ListedTabulation(Terms& terms, Oid type, Oid collation, const Tabulation& table);
// Requires: the form is kLabel, kRank or kListed.
const Tabulation& TabulationOf(const Operand& operand);

// `convert` gives the engine's value for each of the table's that isn't NULL.
template <class Convert>
Term LookupIn(Terms& terms, const Tabulation& table, bool is_double, Convert convert) {
  Vector<Entry> entries;
  entries.reserve(table.from.size());
  for (const auto& [from, value] : std::views::zip(table.from, table.values)) {
    entries.push_back({.from = from, .to = value ? Value(convert(*value)) : Value()});
  }
  return terms.Lookup(table.index, entries, is_double);
}

// The values from `first` up to but not including `end` equal a constant. Those before are less.
struct Place {
  Int128 first;
  Int128 end;
};
// Requires: `constant` has a type of the operand's family, and text is compared bytewise.
// For kLabel the place is among ranks.
Place Locate(const Operand& operand, Datum constant, Oid type);
// The operand's value that equals `constant`, if any. The first, of several. Requires: as Locate.
Value Find(const Operand& operand, Datum constant, Oid type);

// Brings operands of one family to one form. Fails for numerics that can't share a scale, and for a
// kSpan beside two spellings of one length.
bool Unify(Terms& terms, std::span<Operand> operands, Oid collation);
// The same, but the form needn't sort, so labels of one column stay as they are.
bool Align(Terms& terms, std::span<Operand> operands, Oid collation);
// Terms that compare as the two do, if Unify would succeed.
std::optional<std::pair<Term, Term>> ComparedTerms(Terms& terms, const Operand& a, const Operand& b,
                                                   Oid collation);
// Likewise, but only as to whether they are equal. Requires: text is compared bytewise.
std::optional<std::pair<Term, Term>> EquatedTerms(Terms& terms, const Operand& a, const Operand& b,
                                                  Oid collation);
// A date as what compares like it among timestamps. Anything else stays as it is. Unless
// `is_cautious`, one that is too late for a timestamp may overflow.
Operand AsTimestamp(Terms& terms, const Operand& operand, bool is_cautious);
// The same values in a form that sorts.
Operand Ordered(Terms& terms, Operand operand);
// The same values in a form that one term fully describes.
Operand Packed(Terms& terms, Operand operand);
// A term that the engine compares, and counts as distinct, as SQL does the values.
Term ComparedTerm(Terms& terms, const Operand& operand);
// The code that ComparedTerm gives in place of `code`.
Value ComparedCode(const Operand& operand, Value code);
// A term that is equal where the SQL values are.
Term GroupingTerm(Terms& terms, const Operand& operand);
Term IsAmong(Terms& terms, Term term, std::span<const Value> values);
Term ShownScale(Terms& terms, const Operand& numeric);

}  // namespace shellcube::postgres
