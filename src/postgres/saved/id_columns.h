// Follows participants' ids from the facts into analysts' tables, so that withdrawals find them
// whatever their columns are named.
//
// A column of ids has a security label, which names their fact table. Only what speaks for all of
// its rows gives one: the query that it was made from, its definition or its owner. A write can
// only cast doubt, so writes may overlap. The planner notes that, and the commit changes the label.
#pragma once

#include "postgres/saved/id_tracer.h"

namespace shellcube::postgres {

void InstallIdColumnHooks();

// It goes by the columns' labels. Requires: the query has been rewritten.
IdTracer TracerOf(const Query& query);

// Whether a statement has been planned that leaves one of its columns doubted.
bool IsToBeDoubted(Oid table);

// Notes what follows from the table's kind and definition, before those change.
void KeepIdColumns(Oid table);

// Raises if the column is known to hold something else than `share` takes it for: see IdLabels.
void CheckSharedAs(Oid table, const char* column, const char* facts, bool is_by_name);

// For a column whose owner has said that it holds that table's ids, if it only might have.
void SettleDoubt(Oid table, const char* column, const char* facts);

// Gives the table's columns the labels that are noted or implied, and says whether any is new.
bool LabelIdColumns(Oid table);

// The name of a column that has ids where no withdrawal could find them, as in an array. Or null.
const char* ColumnOfHiddenIds(Oid table);

}  // namespace shellcube::postgres
