// Turns the merged aggregates of a lowered cuboid into the answer to the request.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/error.h"
#include "query/cuboid/answer.h"
#include "query/cuboid/lower.h"
#include "query/merge/partial.h"

namespace shellcube::query {

// In all the tables of an answer, after `having` and `top`.
inline constexpr std::size_t kMaxAnswerRows = 10'000'000;
std::unexpected<Error> TooManyGroups();
Status CheckAnswerRows(std::size_t rows);
// The order of grouping sets that soonest shows that there are too many groups.
std::vector<int> FinestFirst(const pb::Cuboid& request);

AnswerColumn Gather(const AnswerColumn& values, std::span<const std::uint32_t> rows);

// Fails with code::kLimit past kMaxAnswerRows, with code::kOverflow if finite doubles add up to
// more than a double holds, and with kRankInGap if a guide missed a percentile. Requires: `partial`
// answers `lowered.cuboid` for the whole table. Merge of no parts does so for an empty one.
Result<Answer> Finish(const Lowered& lowered, Partial partial);

// Finish's last step: applies the request's `having` and `top`, and fails past kMaxAnswerRows.
Result<Answer> Trim(const pb::Cuboid& request, Answer answer);

}  // namespace shellcube::query
