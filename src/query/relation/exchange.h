// The step that gives rows to other entities: see docs/internals/exchanges.md.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "query/relation/scope.h"

namespace shellcube::query::relation {

inline constexpr std::uint32_t kMostSliceBits = 20;

// The error of passing an Exchange's `most_rows`. It never reaches a user.
inline constexpr std::string_view kMoreThanPlanned = "53203";

bool HasExchange(const pb::Cuboid& cuboid);
// One of those whose rows are its answer. Null if it has none.
const pb::Step::Exchange* SentExchange(const pb::Cuboid& cuboid);

// Each pass reads the tables again. Rows that need more are mostly of one key, which none can
// split.
inline constexpr std::size_t kMostPasses = 256;
inline std::size_t LeastSlicesOfPass(std::uint32_t slice_bits) {
  return std::max<std::size_t>((std::size_t{1} << slice_bits) / kMostPasses, 1);
}

// Of a row whose last column, after that exchange, is `owner`.
inline std::uint32_t SliceOfOwner(std::int64_t owner, bool is_entity, std::uint32_t slice_bits) {
  const auto word = static_cast<std::uint64_t>(owner);
  return (is_entity ? Mix(word) >> 32 : word) >> (32 - slice_bits);
}

// Gives each row the 32-bit hash of its keys, and a bit that says whether the exchange's slices
// have it. Every node must hash alike, so this is part of the protocol. The bits are in scratch
// memory, and `hashes` needs an Array's spare room.
const Word* HashRows(const pb::Step::Exchange& exchange, std::span<const Vector> keys,
                     std::size_t rows, std::int64_t* hashes);

// The positions of its keys, if they are all among the columns that are `sent`. The receiver then
// hashes them again, and the hashes needn't travel.
std::vector<std::size_t> SentKeys(const pb::Step::Exchange& exchange,
                                  const std::vector<bool>& sent);

std::unexpected<Error> MalformedExchange();
std::unexpected<Error> MoreThanPlanned();

// Where the rows are sent from. Their last column is the new entity.
Result<Rows> RunExchange(const StepPlan& step, Scope& scope);

}  // namespace shellcube::query::relation
