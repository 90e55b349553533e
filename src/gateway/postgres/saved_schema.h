// Brings this gateway's copy of one analyst's schema into step with the cluster.
#pragma once

#include <set>

#include "cluster/cluster.h"
#include "cluster/saved/sections.h"
#include "gateway/postgres/postgres_session.h"

namespace shellcube::gateway {

struct ShownSchema {
  std::uint64_t version = 0;
  std::string section;                // See SectionName.
  std::vector<std::string> problems;  // Of objects that couldn't be made in full.
  bool has_unsaved = false;           // Something here is yet to be taken over.
  bool has_made_any = false;
  std::set<std::string> other_schemas;  // The tokens of those whose dependents were made again.
};

// Equal for equal contents. Empty if the state has no such schema.
std::string SectionName(const pb::State& state, const std::string& token);

// It changes all that differs in one transaction, and ends the sessions that hold that up for long.
Result<ShownSchema> ShowSavedSchema(PostgresSession& session, cluster::Cluster& cluster,
                                    cluster::Sections& sections, const std::string& token);

// Saves what the schema has on this gateway alone, as it may from an earlier release. Whatever has
// the name of something in the cluster first gets `suffix`. Says whether anything did. If
// some of it can't be saved, it saves the rest, and fails.
Result<bool> TakeOverSchema(PostgresSession& session, cluster::Cluster& cluster,
                            cluster::Sections& sections, const std::string& token,
                            const std::string& suffix);

// The OIDs of what that would save, the smallest first.
Result<std::vector<std::string>> ListUnsaved(PostgresSession& session, const std::string& token);

// The tokens of the schemas that have anything here. It first notes any rows that a crash has lost.
Result<std::vector<std::string>> ListLocalSchemas(PostgresSession& session);

}  // namespace shellcube::gateway
