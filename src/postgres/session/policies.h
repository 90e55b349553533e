// The policies that a session is under: see docs/guide/policies.md and journal/policies.md.
//
// They are those of the user who logged in, whatever view or function does the reading.
// Snapshot::Run sends them with every request, so no path to the facts goes round them.
#pragma once

#include <set>

#include "postgres/server.h"

namespace shellcube::postgres {

// Immutable.
class Policies {
 public:
  explicit Policies(std::string serialized);

  [[nodiscard]] bool empty() const { return bytes_.empty(); }
  // Equal for equal policies, so it can be part of a cache's key.
  [[nodiscard]] const std::string& bytes() const { return bytes_; }
  [[nodiscard]] const auto& list() const { return list_.policies(); }
  // The fewest that an aggregate may be of, or 0 if there is no such limit.
  [[nodiscard]] std::uint32_t min_participants() const { return min_participants_; }
  // Whether they hide any of its rows or its small counts.
  [[nodiscard]] bool Restrict(const pb::TableSchema& table) const;

 private:
  std::string bytes_;
  pb::Policies list_;
  std::uint32_t min_participants_ = 0;
};
using PoliciesPtr = std::shared_ptr<const Policies>;

// The session's, as far as this backend has been told of changes. It is the same object until they
// change. What reads facts must use StatementPolicies instead.
const PoliciesPtr& LatestPolicies();
// Whether the role is that of a removed user. Requires: LatestPolicies has been called.
bool IsRemoved(Oid role);

// Each SECURITY DEFINER function that this transaction has prepared a call of, and for which user.
using DefinerCalls = std::set<std::pair<Oid, Oid>>;
const DefinerCalls& PreparedDefinerCalls();

// Raises if `role` is under a policy on the table that the session is not, or was removed. Its view
// or function would otherwise pass on more than it may read itself.
void CheckLendsNoMore(Oid role, const pb::TableSchema& table);

// The same for `user`, and for whoever may have called the SECURITY DEFINER function that is
// running: what it returns goes to their code.
void CheckCallersLendNoMore(Oid user, const pb::TableSchema& table);
// Whether that would raise, for the current user.
bool RunsForNarrowerUser(const pb::TableSchema& table);

void InstallPolicyHooks();

}  // namespace shellcube::postgres
