// What the planner asks of the cluster. It names no epoch and no member, so a plan can be kept.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Every Var in a request is a column of its table, or of one that is joined to it.
inline constexpr int kFactsVarno = 1;
inline constexpr int kFirstJoinedVarno = 2;
inline constexpr int kMaxJoinedTables = 4;

constexpr bool IsJoined(int varno) {
  return varno >= kFirstJoinedVarno && varno < kFirstJoinedVarno + kMaxJoinedTables;
}

// Rows that PostgreSQL supplies: see compile/join.h.
struct JoinedTable {
  int varno = 0;
  bool is_outer = false;        // Of a LEFT JOIN.
  bool must_be_unique = false;  // The request is exact only if no fact matches two rows.
  Node* rows = nullptr;         // An array of records, whose fields are the table's columns.
  List* equalities = NIL;       // Each of an expression over the facts and one over this table.
  List* conditions = NIL;       // The rest of a LEFT JOIN's ON, over this table alone.
};

// Its expressions have no subqueries and no volatile functions. Param n is the scan's nth argument.
// An Aggref anywhere but at the top of an output is taken over the facts of one entity.
//
// A row of the scan is the keys, then the outputs.
struct Request {
  Oid table = InvalidOid;
  AttrNumber entity = InvalidAttrNumber;  // Set if the plan relies on it.
  bool per_entity = false;                // The input has a row for each entity, not each fact.
  List* filter = NIL;                     // All must be true.
  List* keys = NIL;
  List* sets = NIL;     // Integer lists of positions in `keys`. With none, rows are not grouped.
  List* outputs = NIL;  // Aggrefs, and GroupingFuncs whose refs are positions in `keys`.

  // The plan above the scan applies these as well. They only let the cluster send fewer rows.
  List* having = NIL;  // Over the scan's row, as Vars. Null where it needs more than that.
  List* order = NIL;   // SortGroupClauses whose refs are positions in the scan's row.
  List* limit = NIL;   // The count, and any offset.
  bool drops_ties = false;  // Whether any of the rows that `order` leaves tied at the limit will do.

  List* joins = NIL;  // Packed JoinedTables.

  const char* obstacle = nullptr;  // What keeps the work above the scan from being pushed down.
};

// A form that copyObject can copy.
List* Pack(const Request& request);
Request Unpack(const List* packed);
// This one is also an expression, so that Params in it can be replaced.
List* Pack(const JoinedTable& table);
JoinedTable UnpackJoin(const List* packed);

// The Param that stands for `argument`, which is added to `arguments` if it is new.
Node* ArgumentFor(Node* argument, List*& arguments);
bool ReadsJoinedTable(Node* expression);
// The varno of the joined table, if the expression reads one and nothing else. Otherwise 0.
int OnlyJoinedTable(Node* expression);
// The table's columns that the request reads.
List* JoinedVars(const Request& request, const JoinedTable& table);
// Whether a request's expression varies from row to row.
bool DependsOnFacts(Node* expression);
// The expression as SQL.
const char* Describe(Oid table, Node* expression);

}  // namespace shellcube::postgres
