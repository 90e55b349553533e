// Reads and writes a saved table's rows as text, past its triggers, rules and policies.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

// Visits each row that this transaction has added to a heap and kept, or has deleted from it.
void ForEachOwnChange(Relation table,
                      absl::FunctionRef<void(TupleTableSlot* row, bool is_removal)> visit);

// Gives `send` the table's rows in parts, the removed ones first: all that are visible now if it
// `is_whole`, or else this transaction's changes. `send` may take the part's rows.
// Requires: AsExtension.
void ReadRows(Oid table, bool is_whole,
              absl::FunctionRef<void(pb::SharedRows& part, bool is_removal)> send);

// These two are for the gateway. Requires: it holds a lock that keeps out other writers.
void ClearRows(Oid table);
// Raises if a row that is to be removed isn't there.
void ChangeRows(Oid table, const pb::SharedRows& rows, bool is_removal);

// Every snapshot sees them, as it did before. Requires: this transaction has made `to`.
void CopyRows(Oid from, Oid to);

}  // namespace shellcube::postgres
