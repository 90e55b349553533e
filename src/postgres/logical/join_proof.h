// Proves that a join only combines rows that have one owner, which is their entity.
//
// Nothing is used before it has been proved. So a value that may come from several sources ties
// none of them, until they are known to have one owner.
#pragma once

#include "postgres/logical/plan.h"

namespace shellcube::postgres::logical {

inline constexpr const char* kOuterJoin = "an outer join";

// The ids of operators whose rows have owners.
using Sources = const Bitmapset*;
// Whether there are any, and all are `rel` or lie under it.
bool HoldsAll(const Rel& rel, Sources sources);

// A condition that holds only where one of the first sources has the owner of one of the second.
struct Tie {
  Sources first;
  Sources second;
  List* rest = NIL;  // What it still tests of such rows. NIL if neither value can be NULL.

  // Whether one holds the first, and the other the second.
  [[nodiscard]] bool Links(const Rel& a, const Rel& b) const {
    return (HoldsAll(a, first) && HoldsAll(b, second)) ||
           (HoldsAll(a, second) && HoldsAll(b, first));
  }
};

// How an operator that is about one owner at a time depends on the queries around it.
struct Proof {
  Sources assumed = nullptr;  // It is so only if these, which lie outside it, have one owner.
  bool is_bound = false;      // Whether all its rows then have that owner.
};

struct JoinProof {
  Proof proof;
  const char* obstacle = nullptr;  // If set, nothing has been proved.
  // The first member with facts, if that is optional and its ON ties it to nothing. It counts as
  // required, so the caller must find the unmatched rows across owners.
  Join::Member* spanning = nullptr;
};
// Requires: `rel` is a Join. It calls `prove` once for each member, in order.
JoinProof ProveJoin(Rel& rel, absl::FunctionRef<Proof(Rel&)> prove,
                    absl::FunctionRef<std::optional<Tie>(Node*)> tie_of);

}  // namespace shellcube::postgres::logical
