// The rows behind the views in the `shellcube` schema: see shellcube--1.sql for their columns. Each
// lists only the tables and columns that the current user may read.
#pragma once

#include "postgres/session/snapshot.h"

namespace shellcube::postgres {

// For the current user.
Vector<const FactTable*> VisibleTables();
// False if that version's column has since been renamed.
bool MayRead(const FactTable& table, Oid relation, const std::string& column);

// The result of a set-returning function.
class Listing {
 public:
  explicit Listing(FunctionCallInfo call);
  void Add(std::initializer_list<SqlValue> row) const;

 private:
  ReturnSetInfo* result_;
};

void ListTables(const Listing& listing);
void ListColumns(const Listing& listing);
void ListGroups(const Listing& listing);
void ListCuboids(const Listing& listing);
void ListBatches(const Listing& listing);
// Only the user's own, unless that is the administrator.
void ListDerivedTables(const Listing& listing);
void ListReleases(const Listing& listing);
void ListNodes(const Listing& listing);
void ListQueries(const Listing& listing);

}  // namespace shellcube::postgres
