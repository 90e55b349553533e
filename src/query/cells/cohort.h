// Gives a cohort's entity aggregates from cells, in place of a pass over the facts.
#pragma once

#include <optional>
#include <vector>

#include "query/cells/finder.h"
#include "query/scan/pass.h"

namespace shellcube::query::cells {

// Gives nothing unless each of the pass's aggregates counts facts, or is the MIN or MAX of one
// level. They are at `positions` among the entity aggregates of `cuboid`.
std::optional<Question> QuestionOfEach(const scan::PassPlan& pass,
                                       std::span<const std::size_t> positions,
                                       const pb::Cuboid& cuboid);

// Sets the entity aggregates at `positions` to the pass's, or has `scan` do so.
Status AnswerOfEach(const scan::PassPlan& pass, const Question& question,
                    std::span<const std::size_t> positions, Finder& finder,
                    scan::Entities& entities, ScanStats& stats, absl::FunctionRef<Status()> scan);

}  // namespace shellcube::query::cells
