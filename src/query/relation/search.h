// How the rows that pass a condition for some other row could be found by sorting them, in place of
// testing every pair. The *right* rows are those that are searched, and each *left* row searches.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "proto/relation.pb.h"

namespace shellcube::query::relation {

// It points into the expressions that it was made from.
struct Search {
  // The key is at least, or at most, `left` + `offset`. For doubles that is an encoded one.
  struct Bound {
    const pb::Expr* left;
    bool is_upper;
    bool is_strict = false;
    std::int64_t offset = 0;
  };
  struct Equality {
    const pb::Expr* right;
    const pb::Expr* left;
  };
  // Only the first `count` matches matter, with their ties, and they lie together by the key.
  struct Nearest {
    const pb::Expr* centre = nullptr;  // Set if they are sorted by their difference from it.
    bool is_around = false;            // They are on both sides of that, and otherwise at one end.
    bool is_upper = false;
    bool nulls_first = false;
    std::uint64_t count = 0;
  };

  // COLUMNs from `left_width` on are the right rows'. `limit` reads the matches, and may be null.
  // Nothing unless sorting could help.
  static std::optional<Search> Of(const pb::Expr& condition, std::size_t left_width,
                                  const pb::Step::Limit* limit);
  void ForEachExpr(absl::FunctionRef<void(const pb::Expr&)> visit) const;

  std::size_t left_width = 0;
  std::vector<const pb::Expr*> right_tests;
  std::vector<const pb::Expr*> left_tests;
  std::vector<Equality> equalities;
  const pb::Expr* key = nullptr;  // Of the right rows. Null if there are only equalities.
  std::vector<Bound> bounds;
  std::optional<Nearest> nearest;
  bool is_exact = true;  // Whether all that those leave pass the condition.
};

}  // namespace shellcube::query::relation
