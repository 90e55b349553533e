// Fits a parsed query to the types that its columns have now, without changing what it computes.
//
// Its text is no guide to that: PostgreSQL chooses functions by their arguments' types, so that
// sum(x) / 7 divides otherwise once x is a bigint. So the wider type goes only where it gives the
// same values. Anywhere else the value is cast back, which fails if it doesn't fit. Nothing is
// evaluated, and no column is looked up by name.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

struct RetypeOptions {
  bool keeps_results = false;   // The outermost queries' columns keep their types.
  bool is_for_planner = false;  // Takes out the casts of written_casts.h that still do nothing.
};

// Takes a query, an expression or a list of them. The result doesn't depend on the order in which
// columns were widened, so gateways that learnt of them at different times agree.
Node* Retyped(Node* tree, RetypeOptions options);

// For shellcube.with_field, which it puts before a field that has become a hidden column.
void CheckHasField(Oid row_type, AttrNumber field);

// Whether that column of the query's result only passes on one that has been dropped.
bool GivesHiddenColumn(const Query& query, int column);
// For the body of a function, whose columns are matched by place to those that are left.
void CheckNoColumnShifts(const Query& query, Oid table);
// Of a stored BEGIN ATOMIC body, and otherwise null.
Query* LastStatementOf(Node* body);
// Takes those out of the stored body of a function that returns the table's rows, if it ends in
// what was a SELECT * of that table.
void LeaveOutHiddenColumns(Node* body, Oid table);

// Whether a rewritten query must be retyped before it is planned. Raises if that can't help.
bool NeedsRetyping(Query& query);

// From integer to bigint, or from an array of one to an array of the other.
bool IsWidening(Oid from, Oid to);

// Even one that the gateway has hidden. Its type is invalid if there is none.
FormData_pg_attribute AttributeOf(Oid relation, AttrNumber column);

}  // namespace shellcube::postgres
