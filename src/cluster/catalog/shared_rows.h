// The rows of shared tables, and which of them are of somebody who has been withdrawn.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <string>

#include "base/error.h"
#include "net/rpc.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

std::string Compressed(const pb::SharedRows& rows);
Result<pb::SharedRows> RowsOf(const pb::Shared& shared);

// As lists of the withdrawn have them: see WithdrawalKey.
using WithdrawalKeys = absl::flat_hash_set<std::int64_t>;

// Deletes the rows in which a column of ids has one of its `keys`. Says whether there were any.
Result<bool> DeleteRows(pb::Shared& shared,
                        absl::FunctionRef<Result<WithdrawalKeys>(const pb::IdColumn&)> keys);

// Whom a state's lists of the withdrawn bar from shared tables. It fetches each list at most once.
// Requires: the state outlives it, and its tables don't change. Thread-safety: one at a time.
class Withdrawn {
 public:
  // A table that was shared earlier has lost those who had left by then. A restore may since have
  // given their ids to other people, so the oldest withdrawals count only for a new share.
  enum class For : std::uint8_t { kNewShare, kEarlierShare };

  Withdrawn(net::Network& network, const pb::State& state, For use)
      : network_(network), state_(state), use_(use) {}

  // Those who have left all of the column's tables. If these have all been dropped, the other
  // tables about the same people take their place.
  Result<WithdrawalKeys> operator()(const pb::IdColumn& column) const;

 private:
  [[nodiscard]] Result<const WithdrawalKeys*> ListOf(const pb::Table& table) const;
  [[nodiscard]] Result<WithdrawalKeys> Of(const pb::IdColumn& column,
                                          const pb::ColumnSchema& entity) const;
  [[nodiscard]] WithdrawalKeys OfDroppedTables(const pb::IdColumn& column,
                                               const pb::ColumnSchema& entity) const;

  net::Network& network_;
  const pb::State& state_;
  For use_;
  mutable std::map<std::uint32_t, WithdrawalKeys> lists_;
};

}  // namespace shellcube::cluster
