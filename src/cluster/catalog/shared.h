// The tables and views that analysts share with their groups: see docs/groups.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <string>

#include "cluster/catalog/users.h"
#include "proto/gateway.pb.h"

namespace shellcube::cluster {

Result<pb::SharedRows> RowsOf(const pb::Shared& shared);

// Who has been withdrawn from any table, present or dropped, by the name of its entity.
// Thread-safety: one thread at a time.
class Withdrawn {
 public:
  // Fetches the lists, unless it has them already. Says whether they have changed.
  Result<bool> Update(net::Network& network, const pb::State& state);

  // Deletes the rows in which a column that is named as an entity has one of them. Says whether
  // there were any.
  Result<bool> DeleteFrom(pb::Shared& shared) const;

 private:
  struct Keys {
    absl::flat_hash_set<std::int64_t> of_integers;
    absl::flat_hash_set<std::int64_t> of_texts;
  };

  std::string sources_;
  std::map<std::string, Keys> keys_;
};

// Carries out an analyst's request, if the analyst may make it, and gives the serial that has it.
Result<std::uint64_t> Share(Cluster& cluster, const pb::SharingRequest& request);

// Deletes them from the catalog's shared tables.
Status ForgetWithdrawn(Catalog& catalog, const pb::State& state, const Withdrawn& withdrawn);

}  // namespace shellcube::cluster
