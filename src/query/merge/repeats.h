// Finishes a census of hashes: see pb::Screen::Repeats.
#pragma once

#include <cstdint>
#include <span>

#include "base/error.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/cuboid/answer.h"
#include "query/merge/partial.h"

namespace shellcube::query {

// Gives one table, of the commonest hashes and their rows. Its last group has no hash, and stands
// for the commonest of the others. A second aggregate tells how many hashes a group stands for.
// Requires: SeeksRepeats(census), and `partial` has all the rows of each hash that it has.
Answer FindRepeats(const pb::Cuboid& census, Partial partial);

// What such answers say together, if they are about different hashes.
struct Repeats {
  struct Hash {
    std::int64_t value = 0;
    std::int64_t rows = 0;
  };

  static Result<Repeats> Of(std::span<const Answer> answers);
  // Keeps only the first so many and the next, with those that tie with it.
  void Keep(std::size_t hashes);

  WorkVector<Hash> listed;     // All with more than `rest_rows`, the commonest first.
  std::int64_t rest_rows = 0;  // The most that any other has, or 0 if there is none.
  std::int64_t ties = 0;       // How many have just that.
};

}  // namespace shellcube::query
