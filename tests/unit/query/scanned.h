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

inline Result<Canonical> ScanAnswer(const pb::Cuboid& request, const Slices& slices) {
  const query::Lowered lowered = SC_TRY(query::Lower(request));
  const query::Answer answer = SC_TRY(
      Solve(lowered, {}, [&](const pb::Cuboid& cuboid) { return ScanSlices(cuboid, slices); }));
  return CanonicalOf(SC_TRY(query::DecodeAnswer(Encode(answer))));
}

inline std::shared_ptr<const query::Slice> SliceOf(const RandomTable& table,
                                                   const fragment::Facts& facts) {
  const std::string run = fragment::BuildRun(table.schema, table.layout,
                                             fragment::Concatenate(table.schema, {&facts, 1}));
  return query::Slice::Open({fragment::Run::Open(Bytes::Own(run)).value()}).value();
}

}  // namespace shellcube::testing
