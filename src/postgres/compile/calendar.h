// Arithmetic on dates and times that aren't in any dictionary. What PostgreSQL would refuse is an
// overflow. So are infinite times, and far years in a zone that changes, until the compiler has
// overflowed: only then does it pay for those. See journal/timestamps.md.
#pragma once

#include "postgres/compile/compiler.h"
#include "postgres/compile/zone.h"

namespace shellcube::postgres {

// One serves for one call.
class Calendar {
 public:
  explicit Calendar(Compiler& compiler);

  // Nothing unless the node is such a function.
  std::optional<Operand> ValueOf(Node* node);
  // The day of a date, or of a timestamp that is sure to be a midnight. Otherwise nothing.
  std::optional<Operand> WholeDay(Node* node);
  // Integers that compare as the two do, if they are times of different types, or intervals of
  // which one is a difference. Requires: `left` depends on the facts.
  std::optional<std::pair<Term, Term>> Compared(Node* left, Node* right);
  // Whether it is a date, or a time whose days all have 24 hours.
  [[nodiscard]] bool HasEvenDays(Node* node) const;

 private:
  // A time, as a clock shows it. That of a timestamptz is the session's.
  struct Instant {
    Term days;
    Term micros = nullptr;  // Since midnight. Null if there are none.
    Term whole = nullptr;   // The two together, if that is at hand.
    Term utc = nullptr;     // Set for a timestamptz, unless its zone has one offset.
  };
  struct Call {
    std::string_view name;
    const List* args = NIL;
  };

  // calendar.cc
  // Of a built-in function or operator.
  static Call CallOf(Node* node);
  // The singular, in lower case. Empty unless it is a constant.
  static std::string_view UnitOf(Node* node);
  Instant InstantOf(Node* node);
  // Nothing unless the node makes a time from another.
  std::optional<Instant> Computed(Node* node);
  Instant OnDay(Term days, Term micros);
  Instant FromLocal(Term whole);
  Instant FromUtc(Term utc, Zone& zone);
  // The instant at which the zone's clocks show that.
  Instant InZone(const Instant& shown, Zone& zone);
  Term Whole(const Instant& instant);
  Term Utc(const Instant& instant, Zone& zone);
  Instant Shifted(Node* time, Node* interval, int sign);
  std::optional<Instant> Truncated(std::string_view unit, Node* time, Zone* other_zone);
  std::optional<Instant> Binned(const List* args);
  std::optional<Instant> InNamedZone(Node* name, Node* time);
  std::optional<Operand> MadeDate(const List* args);
  Operand AsValue(const Instant& instant, Oid type);
  // Nothing unless it is a difference of two times, or a column or a choice that holds one.
  std::optional<Operand> SpanOf(Node* node);
  // `finite`, except in rows whose source is infinite. Those get `lowest` or `highest`.
  Term UnlessInfinite(Term finite, Value lowest, Value highest);
  [[nodiscard]] bool MindsInfinities(Node* node) const;
  Term Plus(Term term, std::int64_t number);
  Term Over(Term term, std::int64_t divisor);
  Term Remainder(Term term, std::int64_t divisor);
  Term FirstDay(Term days, int months);

  // calendar_fields.cc
  // A number times 10^scale. PostgreSQL's double is `real` if that is set.
  struct Field {
    Term term = nullptr;
    int scale = 0;
    Term real = nullptr;
    bool grows = false;  // Whether that of an infinity is infinite, and not NULL.
  };
  std::optional<Operand> Extracted(const List* args, Oid type);
  // These give a null term for a field that they lack.
  Field FieldOfTime(std::string_view field, Node* time);
  Field FieldOfDay(std::string_view field, absl::FunctionRef<Term()> days);
  Field FieldOfClock(std::string_view field, absl::FunctionRef<Term()> micros);
  Field FieldOfSpan(std::string_view field, Node* interval);
  Field FieldOfAge(std::string_view field, Node* later, Node* earlier);

  Compiler& compiler_;
  Terms& terms_;
  Zone session_;
  // What the result is computed from, if that may be infinite and the result then follows from it.
  std::optional<Operand> source_;
  bool minds_infinities_ = false;
};

}  // namespace shellcube::postgres
