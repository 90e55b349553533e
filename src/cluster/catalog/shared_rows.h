// The rows of shared tables, and which of them are of somebody who has been withdrawn.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/error.h"
#include "net/rpc.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

std::string Compressed(const pb::SharedRows& rows);
Result<pb::SharedRows> RowsOf(const pb::Shared& shared);

// A uuid column forgets how an id was spelt, and only the regular spellings can all be tried. For
// any other, as in mixed case, this key must be withdrawn beside the id's own.
std::optional<std::int64_t> KeyOfIrregularUuid(std::string_view id);

// Fails if a column that is named as an entity doesn't say which one participant each row is of.
Status CheckIdsAreLegible(const pb::Shared& shared, const pb::SharedRows& rows,
                          const pb::State& state);

// Who has been withdrawn from any table, present or dropped, by the name of its entity.
// Thread-safety: one thread at a time.
class Withdrawn {
 public:
  Withdrawn() = default;
  // Only those with these keys, of one of the state's entities.
  Withdrawn(const pb::State& state, const pb::ColumnSchema& entity,
            std::span<const std::int64_t> keys);

  // Fetches the lists, unless it has them already. Says whether they have changed.
  Result<bool> Update(net::Network& network, const pb::State& state);

  // Deletes the rows in which a column that is named as an entity has, mentions or spans one of
  // them. If a text entity and an integer one share that name, the column's type says which it
  // holds. Says whether there were any.
  Result<bool> DeleteFrom(pb::Shared& shared) const;

 private:
  // A set is absent if no table has had such an entity.
  struct Keys {
    std::optional<absl::flat_hash_set<std::int64_t>> of_integers;
    std::optional<absl::flat_hash_set<std::int64_t>> of_texts;
    // A dropped table's ids are still deleted, but it takes no column from one that exists.
    bool has_live_texts = false;
    bool has_live_integers = false;
    // Some were listed by a release that had no KeyOfIrregularUuid.
    bool may_lack_aliases = false;

    // `id` is as a value of the scalar `type` prints.
    [[nodiscard]] bool Has(std::string_view type, std::string_view id) const;
    // Tells whether a value in that column of `rows` has, mentions or spans one of them.
    [[nodiscard]] std::function<bool(std::string_view)> TestFor(std::string_view type,
                                                                const pb::SharedRows& rows,
                                                                int column) const;
  };

  void Add(const pb::ColumnSchema& entity, std::span<const std::int64_t> keys, bool is_live = true);

  std::string sources_;
  std::map<std::string, Keys> keys_;
};

}  // namespace shellcube::cluster
