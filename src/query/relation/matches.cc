#include "query/relation/matches.h"

#include <ranges>

#include "query/relation/kernels.h"

namespace shellcube::query::relation {
namespace {

// Their columns stay in the first-level cache.
constexpr std::size_t kChunkPairs = 2048;
// Going through the rows once more takes about as long as testing so many pairs for each.
constexpr std::size_t kPairsWorthARound = 6;

Indexes RightRows(const Candidates& candidates, const Indexes& places) {
  return candidates.rows ? Take(candidates.rows, places) : places;
}

Result<Pairs> Unconditionally(const Candidates& candidates, Wanted wanted, const StepPlan& step,
                              const Scope& scope) {
  const Ranges& ranges = candidates.ranges;
  Pairs pairs;
  if (wanted == Wanted::kFirst) {
    pairs.left =
        Where(ranges.size(), [&](auto row) { return ranges.begins[row] < ranges.ends[row]; });
    pairs.right = Take(ranges.begins, pairs.left);
  } else {
    const std::uint64_t total = ranges.TotalRows();
    SC_TRY(scope.Admit(total, step));
    pairs = Pairs::Of(ranges, total);
  }
  pairs.right = RightRows(candidates, pairs.right);
  return pairs;
}

Result<Pairs> TestEach(const Rows& left, const Rows& right, const Candidates& candidates,
                       const pb::Expr& condition, Wanted wanted, const StepPlan& step,
                       const Scope& scope) {
  const Ranges& ranges = candidates.ranges;
  Pairs matches{Indexes::WithRoom(left.size()), Indexes::WithRoom(left.size())};
  const Pairs room{Indexes(kChunkPairs), Indexes(kChunkPairs)};

  std::uint32_t done = 0;  // Of the candidates of `row`.
  for (std::uint32_t row = 0; row < ranges.size();) {
    // As many whole ranges as fit, or else a part of one.
    const std::uint32_t first = row;
    std::size_t size = 0;
    while (done == 0 && row < ranges.size() &&
           size + ranges.ends[row] - ranges.begins[row] <= kChunkPairs) {
      size += ranges.ends[row] - ranges.begins[row];
      ++row;
    }
    ExpandRanges(&ranges.begins[first], &ranges.ends[first], row - first, size, first,
                 room.left.data(), room.right.data());
    if (row == first) {
      const std::uint32_t begin = ranges.begins[row] + done;
      size = std::min<std::size_t>(ranges.ends[row] - begin, kChunkPairs);
      const std::uint32_t end = begin + size;
      ExpandRanges(&begin, &end, 1, size, row, room.left.data(), room.right.data());
      done = end == ranges.ends[row] ? 0 : done + size;
      row += done == 0 ? 1 : 0;
    }
    const Pairs chunk{room.left.Part(0, size), RightRows(candidates, room.right.Part(0, size))};
    Indexes chosen = SC_TRY(scope.Select(condition, left, right, chunk));
    if (wanted == Wanted::kFirst) {
      chosen = Take(chosen, Classes::Of(Take(chunk.left, chosen)).ranges.begins);
      if (done != 0 && chosen.size() != 0) {
        ++row;
        done = 0;
      }
    }
    SC_TRY(scope.Admit(matches.size() + chosen.size(), step));
    matches.left.Append(Take(chunk.left, chosen));
    matches.right.Append(Take(chunk.right, chosen));
  }
  return matches;
}

}  // namespace

// A first match is often among a row's first candidates, so a few are tried before the rest.
Result<Pairs> Match(const Rows& left, const Rows& right, const Candidates& candidates,
                    const pb::Expr* condition, Wanted wanted, const StepPlan& step,
                    const Scope& scope) {
  if (condition == nullptr) return Unconditionally(candidates, wanted, step, scope);
  const auto test = [&](const Ranges& some) {
    return TestEach(left, right, {some, candidates.rows}, *condition, wanted, step, scope);
  };
  Ranges rest = candidates.ranges;
  const std::size_t rows = rest.size();
  const auto are_many = [&] { return rest.TotalRows() > kPairsWorthARound * rows; };
  if (wanted == Wanted::kAll || !are_many()) return test(rest);

  const Indexes found(rows, kNoRow);
  for (std::uint64_t count = 1; rest.TotalRows() != 0; count = are_many() ? 4 * count : kNoRow) {
    const Indexes ends(rows);
    for (std::size_t row = 0; row < rows; ++row)
      ends[row] = std::min<std::uint64_t>(rest.begins[row] + count, rest.ends[row]);
    const Pairs pairs = SC_TRY(test({rest.begins, ends}));
    for (const auto [row, match] : std::views::zip(pairs.left, pairs.right)) {
      found[row] = match;
      ends[row] = rest.ends[row];
    }
    rest.begins = ends;
  }
  const Indexes matched = Where(rows, [&](auto row) { return found[row] != kNoRow; });
  return Pairs{matched, Take(found, matched)};
}

}  // namespace shellcube::query::relation
