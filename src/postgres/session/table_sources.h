// Which facts have gone into an analyst's ordinary table or materialized view.
//
// They are its security label, so they commit, are copied and are backed up with its rows. A
// transaction's own are kept aside until it commits, so that writers don't wait for each other.
#pragma once

#include <map>
#include <set>

#include "postgres/server.h"

namespace shellcube::postgres {

// What was read of one fact table.
struct SourceRead {
  std::string entity;
  std::set<std::string> columns;  // By schema::KeyOf.
  // The digests of those that hid its rows from every read.
  std::set<std::uint64_t> policies;
  std::uint32_t min_participants = 0;

  bool operator==(const SourceRead&) const = default;
};
// By the fact table's name, and the token of the analyst who wrote what was read, if any.
using Sources = std::map<std::pair<std::string, std::string>, SourceRead>;

// Gives them all that author.
void AddSources(const Sources& more, std::string_view author, Sources& all);
void AddSource(const pb::DerivedSource& source, std::uint32_t min_participants, Sources& all);

// It has those of its policies that the session is under. Requires: Snapshot::Latest has tables.
pb::DerivedSource ForSession(const Sources::value_type& source);

// With those of the tables that inherit from it. Null if it has none. In the current context.
const Sources* SourcesOf(Oid table);

void NoteSources(Oid table, const Sources& more, std::string_view author);
// For a table that no snapshot will find its earlier rows in.
void NoteEmptied(Oid table);

// Writes this transaction's labels, and says whether any that lasts is new.
bool WriteSources();

void InstallTableSources();

}  // namespace shellcube::postgres
