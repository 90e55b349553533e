// Answers a request that is too large to run at once, a part at a time: some of its grouping sets,
// or some of one set's aggregates.
#pragma once

#include <cstdint>
#include <functional>

#include "base/error.h"
#include "proto/cuboid.pb.h"
#include "query/cuboid/answer.h"

namespace shellcube::query {

// Gives the answer to a request that hasn't been lowered, always of the same facts, or
// code::kOutOfMemory if it is too large.
using SolvePart = std::function<Result<Answer>(const pb::Cuboid& request)>;

// Whether a scan would have to keep so many grouping sets apart that it isn't worth trying.
bool HasTooManySets(const pb::Cuboid& request);

// Whether it has so many grouping sets that it is no ordinary question.
bool HasManySets(const pb::Cuboid& request);

// Where the sets are very many and the aggregates costly, it lists the keys of a few rows. It fails
// if even those make over kMaxAnswerRows groups.
Status CheckFewRows(const pb::Cuboid& request, const SolvePart& solve);

bool CanBeCut(const pb::Cuboid& request);

// Gives what `solve` would with enough memory. It fails as soon as the parts that are done show
// that the answer will pass kMaxAnswerRows (code::kLimit) or `most_answer_bytes`
// (code::kOutOfMemory). Requires: CanBeCut.
Result<Answer> SolveInParts(const pb::Cuboid& request, std::uint64_t most_answer_bytes,
                            const SolvePart& solve);

}  // namespace shellcube::query
