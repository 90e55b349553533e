// Facts in slices, which answer a request by the steps that a cluster takes.
#pragma once

#include <vector>

#include "fragment/run_builder.h"
#include "query/merge/finish.h"
#include "query/naive.h"
#include "query/plan/solve.h"
#include "query/scanner.h"

namespace shellcube::testing {

using Slices = std::vector<std::shared_ptr<const query::Slice>>;

// Requires: no entity is in two of the slices.
inline Result<query::Partial> ScanSlices(const pb::Cuboid& cuboid, const Slices& slices) {
  const auto plan = SC_TRY(query::PlanScan(cuboid));
  std::vector<query::Partial> parts;
  for (const auto& slice : slices) {
    query::Scanner scanner(plan, std::size_t{1} << 30);
    SC_TRY(scanner.Scan(*slice, std::atomic(false)));
    parts.push_back(SC_TRY(query::DecodePartial(cuboid, Encode(std::move(scanner).Finish()))));
  }
  return Merge(cuboid, std::move(parts));
}

// What the nodes do, where each slice is a leaf, and the first two are one branch.
inline Result<std::vector<query::Answer>> FinishOnNodes(const pb::Cuboid& request,
                                                        const query::ShareKeys& keys,
                                                        const Slices& slices, std::size_t columns,
                                                        std::size_t rows) {
  using namespace query;
  const SharePlan plan = SC_TRY(PlanShare(request, keys));
  const pb::Cuboid& cuboid = plan.lowered.cuboid;
  const auto deal = [&](const Partial& whole, std::size_t level,
                        std::span<std::vector<Partial>> to) -> Status {
    const auto pieces = SC_TRY(Cut(cuboid, whole, plan.keys, level, to.size()));
    for (std::size_t i = 0; i < to.size(); ++i) {
      to[i].push_back(SC_TRY(DecodePartial(cuboid, Encode(pieces[i]))));
    }
    return {};
  };
  std::vector<std::vector<Partial>> shares(columns * rows);
  for (const auto branch : {std::span(slices).first(2), std::span(slices).subspan(2)}) {
    std::vector<std::vector<Partial>> at_mergers(columns);
    for (const auto& slice : branch) {
      SC_TRY(deal(SC_TRY(ScanSlices(cuboid, {slice})), 0, at_mergers));
    }
    for (std::size_t column = 0; column < columns; ++column) {
      SC_TRY(deal(Merge(cuboid, std::move(at_mergers[column])), 1,
                  std::span(shares).subspan(column * rows, rows)));
    }
  }
  std::vector<Answer> answers;
  for (std::vector<Partial>& share : shares) {
    const Answer answer = SC_TRY(Finish(plan.lowered, Merge(cuboid, std::move(share))));
    answers.push_back(SC_TRY(DecodeAnswer(Encode(answer))));
  }
  return answers;
}

inline Result<Canonical> ScanAnswer(const pb::Cuboid& request, const Slices& slices) {
  const query::Lowered lowered = SC_TRY(query::Lower(request));
  const query::Answer answer = SC_TRY(
      SolveAll(lowered, {}, [&](const pb::Cuboid& cuboid) { return ScanSlices(cuboid, slices); }));
  return CanonicalOf(SC_TRY(query::DecodeAnswer(Encode(answer))));
}

inline std::shared_ptr<const query::Slice> SliceOf(const RandomTable& table,
                                                   const fragment::Facts& facts,
                                                   std::int64_t id = 1) {
  const std::string run = fragment::BuildRun(table.schema, table.layout,
                                             fragment::Concatenate(table.schema, {&facts, 1}));
  return query::Slice::Open({fragment::Run::Open(Bytes::Own(run)).value()},
                            static_cast<SliceId>(id))
      .value();
}

}  // namespace shellcube::testing
