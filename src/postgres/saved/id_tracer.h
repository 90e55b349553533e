// Says what a query's values have to do with participants' ids. Whatever it can't follow is
// doubted.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "postgres/server.h"

namespace shellcube::postgres {

struct IdTrace {
  // In order of how hard they are to reach.
  enum Kind : std::uint8_t {
    kNone,
    kId,
    kComputed,  // From ids of its own row, so it goes with the row if that has a column of ids.
    kGathered,  // From those of other rows.
  };
  // What else it can be, apart from NULL.
  enum Other : std::uint8_t {
    kNothing,
    kTyped,  // A constant, or a client's parameter.
    kUnknown,
    kFigure,  // A count, a measure, another entity's id or the like.
  };
  Kind kind = kNone;
  Other other = kNothing;
  bool is_doubted = false;  // It may be ids, or may not, whatever its kind.
  const char* table = nullptr;
  struct Origin {
    // The entry that the ids are read from, or the call that picks them. Null if there are several.
    const void* source = nullptr;
    AttrNumber column = InvalidAttrNumber;
    std::size_t path = 0;  // Two readers of one WITH query have different rows.
    bool operator==(const Origin&) const = default;
  };
  Origin origin;

  // For a value that can be either.
  void Add(const IdTrace& more);
  [[nodiscard]] IdTrace AtLeast(Kind least) const;
  // Only then may a withdrawal delete by it.
  [[nodiscard]] bool IsProvedId() const { return kind == kId && !is_doubted && other == kNothing; }
};

// What a table's column holds. It needs no entry of a range table, and gives no origin but for a
// computed value: the number of the table's column of ids.
using ColumnTracer = IdTrace (*)(Oid table, AttrNumber column);

// Where a statement comes from. A function may have read ids in any way.
enum class Author : std::uint8_t {
  kClient,
  kFunction,  // It is in a function's body, so its parameters are doubted.
  kBuilder,   // A function has put its text together, so its constants are doubted too.
};

class IdTracer {
 public:
  // Requires: the query has been rewritten.
  IdTracer(const Query& query, ColumnTracer of_column, Author author = Author::kClient);
  // For a part of the query of `outer`, which must outlive it.
  IdTracer(const Query& query, const IdTracer& outer);

  [[nodiscard]] IdTrace Of(Node* node) const;

 private:
  using Place = std::pair<const void*, AttrNumber>;
  using Traces = absl::flat_hash_map<Place, IdTrace>;
  using Places = absl::flat_hash_set<Place>;
  // The columns that the two sides of an `=` are copies of.
  struct Meeting {
    Places columns;
    bool has_ids = false;
  };

  void FindMeetings(Node* node, std::vector<Meeting>& all) const;
  void AddCopied(Node* node, Places& all) const;
  void AddCopiedOutput(AttrNumber column, Places& all) const;
  [[nodiscard]] const CommonTableExpr* WithOf(const RangeTblEntry& entry) const;

  [[nodiscard]] IdTrace OfOutput(AttrNumber column) const;
  [[nodiscard]] IdTrace OfBranches(Node* part, AttrNumber column) const;
  [[nodiscard]] IdTrace OfParts(Node* node) const;
  [[nodiscard]] IdTrace OfCall(Node* call, Oid function, const List* arguments) const;
  [[nodiscard]] IdTrace OfParameter(const Param& parameter) const;
  [[nodiscard]] IdTrace OfVar(const Var& var) const;
  [[nodiscard]] IdTrace OfEntry(const RangeTblEntry& entry, AttrNumber column) const;
  [[nodiscard]] IdTrace Follow(const RangeTblEntry& entry, AttrNumber column) const;
  [[nodiscard]] IdTrace OfWith(const RangeTblEntry& entry, AttrNumber column) const;
  [[nodiscard]] IdTrace OfEquated(const Var& var, Node* test) const;
  [[nodiscard]] IdTrace IdsEquatedWith(const Var& var, Node* from) const;
  [[nodiscard]] const IdTracer& Above(Index levels) const;

  const Query& query_;
  const IdTracer* outer_ = nullptr;
  ColumnTracer of_column_;
  Author author_;
  Traces* known_;      // By entry. Chains of subqueries would otherwise take exponential time.
  Traces* recursive_;  // By recursive WITH query: what its columns have been seen to hold.
  Places* met_;        // What the statement anywhere compares with ids, and so may take for ids.
};

bool MayHoldIds(Oid type);
// Whether a label's table is still there, to say whose its ids are.
bool IsFactTable(std::string_view table);
// Whether two labels name tables about the same people.
bool AreOfOneEntity(std::string_view table, std::string_view other);

}  // namespace shellcube::postgres
