#include "postgres/pure/combinations.h"

#include <algorithm>
#include <vector>

namespace shellcube::postgres {
namespace {

// A rank modulo this prime is the true one, unless it divides a determinant.
constexpr std::int64_t kPrime = (std::int64_t{1} << 31) - 1;

// Rows in echelon form, each at the place of its first entry that isn't zero.
using Basis = std::vector<std::vector<std::int64_t>>;

// Returns whether the row was independent of those before it.
bool Extend(Basis& basis, std::vector<std::int64_t> row) {
  for (std::size_t first = 0; first < row.size(); ++first) {
    const std::int64_t lead = row[first];
    if (lead == 0) continue;
    std::vector<std::int64_t>& known = basis[first];
    if (known.empty()) {
      known = std::move(row);
      return true;
    }
    for (std::size_t i = first; i < row.size(); ++i)
      row[i] = ((row[i] * known[first]) - (known[i] * lead)) % kPrime;
  }
  return false;
}

}  // namespace

bool IsLastApart(const Overlap& overlap) {
  const std::size_t width = overlap.sets.size();
  Basis basis(width);
  const auto add = [&](std::size_t part) {
    std::vector<std::int64_t> row(width);
    for (std::size_t set = 0; set < width; ++set) {
      if (overlap.sets[set] >= overlap.least && overlap.membership[(part * width) + set] == '1')
        row[set] = 1;
    }
    return Extend(basis, std::move(row));
  };
  const auto is_small = [&](std::int64_t people) { return people < overlap.least; };
  if (std::ranges::all_of(overlap.sets.first(width - 1), is_small)) return true;
  for (std::size_t part = 0; part < overlap.parts.size(); ++part) {
    if (!is_small(overlap.parts[part])) add(part);
  }
  // Then whatever combination has the last set has a large part too.
  if (!basis.back().empty()) return true;
  // Some cancel in all the large parts, so they must in the small ones too.
  for (std::size_t part = 0; part < overlap.parts.size(); ++part) {
    const std::int64_t people = overlap.parts[part];
    if (is_small(people) && (people > 0 || !overlap.may_show_none) && add(part)) return false;
  }
  return true;
}

}  // namespace shellcube::postgres
