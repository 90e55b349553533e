// A schema's log of renamed and dropped columns. See journal/changing-columns.md.
//
// Files, cubes and grants go by columns' ids, and need none of this. Text that names columns keeps
// the id of the last change that it had seen, and is read as of that.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "schema/schema.h"

namespace shellcube::schema {

// It outlasts renaming and widening, and tells a column from one with its id in a lost history.
// Gateways and policies store it, so its form can never change.
std::string KeyOf(const pb::ColumnSchema& column);
ColumnId IdInKey(std::string_view key);

// It also tells the column from one that another history has declared alike. Stored too.
std::string IdentityOf(const pb::ColumnSchema& column);
std::optional<ColumnRef> FindByIdentity(const pb::TableSchema& schema, std::string_view identity);
// Whether it has that very column, or has dropped it.
bool HasHad(const pb::TableSchema& schema, const pb::ColumnSchema& column);

inline const std::string& FirstName(const pb::ColumnSchema& column) {
  return column.first_name().empty() ? column.name() : column.first_name();
}

// 0 if there is none.
std::uint64_t LastChange(const pb::TableSchema& schema);

// In the order of their drops.
std::vector<const pb::ColumnSchema*> DroppedColumns(const pb::TableSchema& schema);
bool IsDropped(const pb::TableSchema& schema, std::uint32_t column);

// Logs the change, and makes it if the table has such a column. A dimension goes with its last
// level, and a named measure with any column that it reads. The result may not be valid.
void ApplyChange(pb::ColumnChange change, pb::TableSchema& schema);

// Adds the column that the change dropped. A level becomes a dimension of its own.
void AddDropped(const pb::ColumnChange& change, pb::TableSchema& schema);

// The columns as they were named after the latest of its changes that is in `seen`, or else before
// them all. Those dropped since are back. One that has since taken such a name has none.
pb::TableSchema NamedAsOf(pb::TableSchema schema, std::span<const std::uint64_t> seen);

// Of the column that had this name after that change. Empty if it has been dropped.
std::string PresentName(const pb::TableSchema& schema, std::string name, std::uint64_t seen);

}  // namespace shellcube::schema
