// Gives a fact table's column a wider type, and fits to it whatever reads it: see retyping.h.
//
// PostgreSQL's own ALTER refuses while a view reads the column, and waits for every transaction
// that has read the table. This waits only for those that have read such a view or, if the type's
// size changes, a whole row as one value. It runs nobody's functions.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Raises if some table has a column of the relation's row type. Its fields can't change their
// sizes.
void CheckRowsAreNotStored(Oid relation);

// Makes a widening wait for this transaction, if it would change how values of the type are read.
void KeepLayoutOf(Oid type);
// Does that for each whole row in a query. So does a plan with these dependencies, as it starts.
void NoteRowValues(Node* node, PlannerGlobal& dependencies);

// Raises if the relation holds a row type that a table has given up, and the table's columns are no
// longer in the same places.
void CheckKeepsPlaces(Oid relation);

// Raises if a function's results might land in the wrong columns of the relation whose rows it
// returns. Without `body`, it looks only at one that is stored parsed.
void CheckFillsItsRows(Oid function, const Query* body);

struct NewType {
  AttrNumber column;
  Oid type;
  int32 modifier;
};

// From arrays of the columns' numbers and of their types' names.
Vector<NewType> NewTypes(Datum columns, Datum types);

// A recovery or another share may also make a type narrower.
// Of a fact table, or of a view whose query is about to be replaced. If the size changes, any
// stored rows keep the old row type, and the relation gets a new one. Even with no columns, it fits
// the readers to those that have been hidden.
void Widen(Oid relation, std::span<const NewType> columns);

// Has analysts' views and functions read a shared view in place of a retired one. It leaves those
// that were made for columns with which the new one doesn't begin, or that need the retired one's
// row type.
void PassReadersOn(Oid from, Oid to);

// The attribute with all that follows from another type.
FormData_pg_attribute WithType(FormData_pg_attribute attribute, Oid type, int32 modifier);
// Writes it to the catalog, and does nothing else.
void StoreAttribute(const FormData_pg_attribute& attribute);

void InstallWideningHooks();

}  // namespace shellcube::postgres
