// Bounds the groups in each bucket of a census by the bucket's totals.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/merge/partial.h"
#include "query/merge/top.h"

namespace shellcube::query {

// The buckets that could hold a group of the answer. Higher scores come first in its order.
struct Suspects {
  struct Bucket {
    std::int64_t slot = 0;
    double score = 0;  // No group in it scores more.
  };

  // That of bucket number n, counting from 0 at the highest, or minus infinity. It reorders them.
  double NthScore(std::size_t n);

  WorkVector<Bucket> listed;
  std::optional<double> unlisted;  // The most that others may score, if there were too many.
  double typical = 0;              // The score of an ordinary bucket.
};

class BucketBounds {
 public:
  // Requires: the request has one set.
  BucketBounds(const pb::Cuboid& request, double rows);

  // Whether bounds are likely to rule out most buckets.
  [[nodiscard]] bool prune() const { return !questions_.empty(); }
  // Whether a count of each bucket's rows is all that they need.
  [[nodiscard]] bool need_only_rows() const;
  // The fewest rows that a group needs to pass the HAVING.
  [[nodiscard]] double least_rows() const;
  [[nodiscard]] const std::optional<Bound>& on_top() const { return on_top_; }

  // Gives a census its second and third sets.
  void Ask(pb::Cuboid& census);
  // Returns false if a sum turns out to have negative values. Then Ask, and scan, again.
  bool Read(const pb::Cuboid& census, Partial& counted);
  [[nodiscard]] std::int64_t floor() const { return floor_; }

  // Those that score at least `bar`, listing about `most`. Their slots begin at `first_slot`.
  [[nodiscard]] Suspects Find(double bar, std::size_t most, std::int64_t first_slot) const;

 private:
  // Something that each bucket is asked for.
  struct Question {
    Bound bound;
    double least = -std::numeric_limits<double>::infinity();  // A group's score, to pass a HAVING.
    // A group is NULL, and comes first, if it has this many rows and no input. 0 means never.
    std::int64_t null_rows = 0;

    // Where its totals are in the buckets' set. A count of rows needs none.
    std::optional<std::size_t> total;
    std::optional<std::size_t> negatives;  // Their sum, for a lower bound on a sum.
    std::size_t inputs = 0;                // For `null_rows`.
  };

  void AskOfHaving(const pb::Cuboid& request, double rows);
  void AskOfTop(const pb::Cuboid& request);
  [[nodiscard]] double BestScore(const Question& question, std::size_t bucket,
                                 std::int64_t rows) const;

  std::vector<Question> questions_;  // That of the top is last.
  std::optional<Bound> on_top_;
  bool has_negatives_ = false;
  GroupTable totals_;
  ValueBag rows_;  // Those above the floor.
  std::int64_t floor_ = 0;
};

}  // namespace shellcube::query
