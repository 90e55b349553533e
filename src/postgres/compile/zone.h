// A time zone, as a table of its changes that the nodes can apply. The table is taken from the
// PostgreSQL that runs the statement, so nodes need no database of zones.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// The times that the engine computes with: the years 1 to 294,275, as microseconds since 2000.
Term CheckTime(Terms& terms, Term time);

class Zone {
 public:
  // Unless `is_whole`, a time outside the years 1970 to 2039 is an overflow in a zone that changes.
  Zone(Terms& terms, pg_tz* rules, bool is_whole);
  // As AT TIME ZONE reads it. Nothing unless it is a constant, and names a zone or an offset.
  static std::optional<Zone> Named(Terms& terms, Node* name, bool is_whole);
  // As date_trunc does, for which an abbreviation whose meaning has changed means its whole zone.
  static std::optional<Zone> NamedForTruncating(Terms& terms, Node* name, bool is_whole);

  // In microseconds east, if it never changes.
  [[nodiscard]] std::optional<std::int64_t> offset() const { return offset_; }

  // Both check their argument as CheckTime does.
  Term ToLocal(Term utc);
  // As in PostgreSQL, a time that the clocks skip or repeat is the later of its two instants.
  Term ToUtc(Term local);

 private:
  Term Shift(Term time, bool to_local);
  [[nodiscard]] pb::ValueMap* Changes(bool to_local, google::protobuf::Arena* arena) const;

  Terms* terms_;
  pg_tz* rules_;
  const char* abbreviation_ = nullptr;  // If set, the offset is what that meant in the zone then.
  bool is_whole_;
  std::optional<std::int64_t> offset_;
};

}  // namespace shellcube::postgres
