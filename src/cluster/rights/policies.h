// What a policy is about. Commands, coordinators and backends all decide that here.
#pragma once

#include <algorithm>

#include "proto/access.pb.h"
#include "proto/table.pb.h"

namespace shellcube::cluster {

// A plan records the number as a bit's position, and no rule on disclosure asks for nearly as many.
inline constexpr std::uint32_t kMostMinParticipants = 10'000;

inline bool HidesRowsOf(const pb::Policy& policy, const pb::TableSchema& table) {
  if (!policy.table().empty()) return policy.table() == table.name();
  return table.has_entity() && policy.entity() == table.entity().name();
}

// Whether it hides anything of the table, be that rows or small counts.
inline bool Restricts(const pb::Policy& policy, const pb::TableSchema& table) {
  return policy.min_participants() != 0 || HidesRowsOf(policy, table);
}

// Whether one of them hides all that it does. Their names don't matter.
inline bool HasOneLike(const google::protobuf::RepeatedPtrField<pb::Policy>& policies,
                       const pb::Policy& policy) {
  return std::ranges::any_of(policies, [&](pb::Policy own) {
    own.set_name(policy.name());
    if (own.min_participants() > policy.min_participants())
      own.set_min_participants(policy.min_participants());
    return own.SerializeAsString() == policy.SerializeAsString();
  });
}

}  // namespace shellcube::cluster
