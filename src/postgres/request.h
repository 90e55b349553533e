// What the planner asks of the cluster. It names no epoch and no member, so a plan can be kept.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Every Var in a request is a column of its table, but for those of a joined table.
inline constexpr int kFactsVarno = 1;
inline constexpr int kJoinedVarno = 2;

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

  // An inner join to rows that PostgreSQL supplies: see compile/join.h.
  Node* joined_rows = nullptr;  // An array of records, whose fields are the joined Vars.
  List* join_conditions = NIL;  // Equalities of an expression over the facts and a joined one.

  const char* obstacle = nullptr;  // What keeps the work above the scan from being pushed down.
};

// A form that copyObject can copy.
List* Pack(const Request& request);
Request Unpack(const List* packed);

// The Param that stands for `argument`, which is added to `arguments` if it is new.
Node* ArgumentFor(Node* argument, List*& arguments);
// Whether it reads the joined table and not the facts.
bool IsJoinedOnly(Node* expression);
// Whether a request's expression varies from row to row.
bool DependsOnFacts(Node* expression);
// The expression as SQL.
const char* Describe(Oid table, Node* expression);

}  // namespace shellcube::postgres
