// Chooses how a query is lowered, and which of its parts are left to PostgreSQL.
#pragma once

#include "postgres/bind/binder.h"
#include "postgres/request.h"

namespace shellcube::postgres {

using Attempt = absl::FunctionRef<void(logical::Plan&, const logical::BindOptions&)>;

// Steps are refused so where another way is known to be faster.
inline constexpr const char* kLeftToOthers = "steps";

// Makes plans until `use` accepts one. Entity aggregates are tried before steps, unless they would
// send a large table to every node. If both are refused, that names a part of the query, which the
// next plans leave to PostgreSQL. Returns the obstacle once there is no such part, and otherwise
// null.
const char* Settle(Query& query, logical::BindOptions options, bool may_take_steps, Attempt use);

// Runs the passes, and lowers the plan in the way that it was bound for. Nothing if it is refused.
std::optional<Request> Lowered(logical::Plan& plan, const logical::BindOptions& options,
                               Request results);

bool HasGathered(const logical::Plan& plan);
bool IsOfSmallTable(const logical::Refusal& refusal);

// The nodes can group the facts by a level, often from a mini-cube, for PostgreSQL to finish a
// union or a join on a range of it. Steps would repeat each fact for every row that it matches.
bool SuitsPartialGroups(logical::Plan& plan);

}  // namespace shellcube::postgres
