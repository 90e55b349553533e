// The work of Lower. Each operator and each column is lowered once, in terms of those below it.
//
// A lowered expression is as in a Request, except that each Facts operator is a scan with a varno
// of its own. All the scans are of one entity at a time, which TieEntities has proved.
//
// A request has only one varno for facts, which means the scan of whatever evaluates it. So Add and
// Finish refuse an expression that reads any other scan, and only then are the varnos made one.
#pragma once

#include "postgres/lower/lower.h"
#include "postgres/plan/joined_table.h"

namespace shellcube::postgres::logical {

// A scan's varno is this plus the id of its Facts.
inline constexpr int kFirstScanVarno = kStepVarno + 1;
inline constexpr const char* kJoinOfFacts = "a join of facts to facts";

// Rows that pass a filter: facts or entities.
struct Rows {
  bool per_entity = false;
  List* filter = NIL;
  const Rel* scan = nullptr;  // The Facts behind them. With none, there is at most one row.
  const Rel* rel = nullptr;   // The operator that gives them.
};

class Lowering {
 public:
  explicit Lowering(Plan& plan);
  Request Finish(Request results);

 private:
  // The first of each entity's facts, in some order.
  struct FirstFact {
    // A value that has been read from it, which narrows the facts that it may be.
    struct Picked {
      Node* expression;
      Node* value;
    };
    Rows rows;
    std::span<const SortKey> order;
    Vector<Picked> picked;
    bool has_picked_keys = false;
  };
  // What an operator's columns are lowered from.
  struct Lowered {
    Rows input;               // What its aggregates or windows range over, for each entity.
    int varno = 0;            // Of Gathered rows.
    Node* present = nullptr;  // Of an optional side: when its columns aren't NULL.
    Part tested_by;           // Of Facts that a join only tests: that join's.
    FirstFact* first = nullptr;
  };
  // The conditions on a subquery's facts, by what they read.
  struct Correlation {
    Rows own;
    List* outer = NIL;        // Read none of its facts.
    List* comparisons = NIL;  // OpExprs of one expression of its facts, and one of outer facts.
  };

  // operators.cc
  Rows RowsOf(Rel& rel);
  static Rows RowsOf(Rel& rel, const Facts& facts);
  Rows RowsOf(Rel& rel, const Generated& generated);
  Rows RowsOf(Rel& rel, const Derived& derived);
  Rows RowsOf(Rel& rel, const Group& group);
  Rows RowsOf(Rel& rel, const Window& window);
  Rows RowsOf(Rel& rel, const Sort& sort);
  Rows RowsOf(Rel& rel, const SetOperation& operation);
  Rows RowsOf(Rel& rel, const Recursion& recursion);
  Rows RowsOf(Rel& rel, const Local& local);
  void RequireLocal(const Rel& rel);

  // joins.cc
  Rows RowsOf(Rel& rel, const Join& join);
  Rows RowsOf(Rel& rel, const FullJoin& join);
  void AddOptional(const Join::Member& member);
  Rows Joined(Rel& rel, const Vector<Rows>& members, List* conditions);

  // gathered.cc
  Rows RowsOf(Rel& rel, const Gathered& gathered);
  JoinedEntry& TableOf(int varno) {
    return tables_[static_cast<std::size_t>(varno - kFirstJoinedVarno)].first;
  }
  // Takes the table's keys out of `conditions`, and for an outer join its own conditions too.
  void Resolve(JoinedEntry& joined, List*& conditions);
  bool MayBeKey(Node* facts, const JoinedTable& table);
  // Refuses unless compile/join.h would be exact. Requires: the request has all else.
  void AddTables(Request& request);

  // first_facts.cc
  Rows RowsOf(Rel& rel, const First& first);
  Node* WindowValue(const Windowed& windowed, const Rows& rows);
  Rows TiedWithFirst(FirstFact& first);
  Node* FirstValue(Node* key, const SortGroupClause& clause, const Rows& rows);
  Node* Pick(FirstFact& first, Node* expression);

  // values.cc
  Node* Value(Node* expression);
  List* Conditions(const List* conditions);
  Node* ValueOf(Column& column, const Stored& stored);
  Node* ValueOf(Column& column, const Passed& passed);
  Node* ValueOf(Column& column, const Aggregated& aggregated);
  Node* ValueOf(Column& column, const Windowed& windowed);
  Node* ValueOf(Column& column, const Nullable& nullable);
  Node* ValueOf(Column& column, const Subquery& subquery);
  Node* ValueOf(Column& column, const Outer& outer);
  Node* ValueOf(Column& column, const Carried& carried);
  Node* ValueOf(Column& column, const Drawn& drawn);
  Node* AggregateOver(const Aggref& call, const Rows& rows);
  // Its call is evaluated on the facts of `scan`, and its bounds on the row that reads it.
  Node* Add(const EntityAggregate& aggregate, const Rel* scan);

  // reads.cc
  // Of the Facts and Gathered operators whose rows decide the value, the first that passes `test`.
  const Rel* FindRead(Node* lowered, absl::FunctionRef<bool(const Rel*)> test);
  bool ReadsFactsOf(Node* lowered, const Rel* scan);
  bool ReadsOtherFacts(Node* lowered, const Rel* scan);
  // Whether it may differ between two of the rows for one entity. If not, the caller may drop it.
  bool Varies(Node* lowered, const Rows& rows);

  // correlation.cc
  // Whether the entity has any of the rows.
  Node* Membership(const Rows& rows);
  Node* CorrelatedCount(const Correlation& correlation);
  Node* ExtremeTest(const Correlation& correlation);
  Correlation Correlate(const Rows& rows);
  List* AsComparisons(Node* condition, const Rel* scan);
  Node* Subtractable(Node* date);

  // lower.cc
  // Refuses a request that reads any rows but its own, and those of its flat tables.
  void CheckReads(const Request& request, const Rows& rows);
  // Makes all scans one, and keeps in `request` only the entity aggregates that are read.
  Node* Unified(Node* lowered, Request& request);
  // Returns a placeholder for `expression`, or else for a condition.
  Node* Refuse(const char* obstacle, Node* expression = nullptr);
  Lowered& StateOf(const Rel& rel) { return lowered_[static_cast<std::size_t>(rel.id)]; }

  Plan& plan_;
  Part part_;  // Of what is being lowered.
  Vector<Lowered> lowered_;
  Vector<Node*> values_;                         // Of each column, once it is lowered.
  Request draft_;                                // Has the table, and the entity aggregates so far.
  Vector<Node*> unified_;                        // Each of those, once the request has it.
  Vector<std::pair<JoinedEntry, Rel*>> tables_;  // The first has kFirstJoinedVarno.
  Vector<FirstFact*> first_values_;
};

}  // namespace shellcube::postgres::logical
