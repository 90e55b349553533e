// How rows wait in the queues of ManyGroups: as a code and some words. The code has the numbers of
// the row's keys, and above them a flag for each input that the row has.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "proto/cuboid.pb.h"
#include "query/aggregate/states.h"
#include "query/scan/filter/condition.h"

namespace shellcube::query::scan {

// Immutable, and shared by all threads.
struct ManyGroupsPlan {
  // A whole slice may wait, however few its groups turn out to be.
  static constexpr std::size_t kMostWords = 8;
  // A page has an array for each word. With a power of two, the queues' ends would share cache
  // sets.
  static constexpr std::size_t kPageRows = 640;

  // What some aggregates read: the rows that pass a filter, and have a value if there is an `arg`.
  struct Input {
    Condition filter;
    const pb::Expr* arg = nullptr;
    bool is_entity = false;
    std::size_t word = 0;  // Where its value waits. Word 0 is the code, and here means nowhere.
    std::uint64_t flag = 0;
  };
  struct Output {
    StateKind kind;
    std::size_t input;
  };

  // Nothing, unless the cuboid has one set of several keys, with only counts, sums, minima and
  // maxima of a few inputs. `keys` has its keys, and both must outlive the plan.
  static std::optional<ManyGroupsPlan> For(const pb::Cuboid& cuboid, const pb::Cuboid& keys);

  // The bits of a code for each key, if they can hold twice that many values of each.
  [[nodiscard]] std::optional<std::vector<int>> WidthsFor(
      std::span<const std::size_t> values) const;

  std::vector<const pb::Expr*> keys;
  std::vector<Input> inputs;
  std::vector<Output> outputs;
  std::size_t words = 1;
};

}  // namespace shellcube::query::scan
