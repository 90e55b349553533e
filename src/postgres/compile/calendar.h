// Arithmetic on dates and times that are computed, and so aren't in any dictionary. A time with a
// zone is taken only in a session whose zone has one offset. What PostgreSQL would refuse is an
// overflow.
#pragma once

#include "postgres/compile/compiler.h"

namespace shellcube::postgres {

class Calendar {
 public:
  explicit Calendar(Compiler& compiler);

  // Nothing unless the node is such a function.
  std::optional<Operand> ValueOf(Node* node);
  // The day of a date, or of a timestamp that is sure to be a midnight. Otherwise nothing.
  std::optional<Operand> WholeDay(Node* node);
  // Whether it is a date, or a time whose days all have 24 hours.
  [[nodiscard]] bool IsTime(Node* node) const;

 private:
  // A local time.
  struct Instant {
    Term days;
    Term micros = nullptr;  // Since midnight. Null if there are none.
  };

  Instant InstantOf(Node* node);
  // Nothing unless the node makes a time from another.
  std::optional<Instant> Computed(Node* node);
  Instant Split(Term days, Term micros);
  Instant Shifted(Instant from, Node* interval, int sign);
  std::optional<Instant> Truncated(std::string_view unit, Node* time);
  std::optional<Operand> MadeDate(const List* args);
  std::optional<Operand> Extracted(const List* args, Oid type);
  // These give null for a field that they lack.
  Term Field(std::string_view field, Node* time);
  Term FieldOfSpan(std::string_view field, Node* interval);
  Term Micros(Instant instant);
  Term Plus(Term term, std::int64_t number);
  Term Over(Term term, std::int64_t divisor);
  Term Remainder(Term term, std::int64_t divisor);

  Compiler& compiler_;
  Terms& terms_;
  std::optional<std::int64_t> zone_offset_;  // In microseconds.
};

}  // namespace shellcube::postgres
