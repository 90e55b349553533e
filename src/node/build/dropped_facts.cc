#include "node/build/dropped_facts.h"

#include <ranges>

#include "base/parallel.h"
#include "cluster/erasure/marks.h"
#include "fragment/key_rows.h"
#include "fragment/members.h"
#include "fragment/periods.h"
#include "fragment/run_builder.h"
#include "fragment/run_columns.h"
#include "node/build/marked_rows.h"
#include "node/build/slice_numbers.h"

namespace shellcube::node {
namespace {

struct Found {
  pb::Mark tally;
  fragment::Keys keys;
};

Result<Found> Describe(const RowNumbers& rows, const pb::Mark::Keys& keys,
                       const fragment::Run& run) {
  Found found{.tally = SC_TRY(fragment::TallyOf(run, rows))};
  found.keys = SC_TRY(fragment::KeysOf(run, keys, rows));
  return found;
}

Status StoreKeyRows(BuildJob& job, const pb::BuildTask& task, const fragment::Facts& all,
                    pb::Shard& shard) {
  const pb::BuildPlan& plan = job.request().plan();
  const auto most_rows = fragment::MostRunRows(plan.schema(), job.gate().most_bytes());
  fragment::Numbering numbering = SliceNumbers::Read(job, task, task.targets(0));
  for (const auto some : std::views::iota(0U, static_cast<std::uint32_t>(all.rows)) |
                             std::views::chunk(static_cast<std::int64_t>(most_rows))) {
    const BuildGate::Pass pass =
        job.gate().Enter(some.size() * fragment::BuildBytesPerRow(plan.schema()));
    const fragment::Facts part = fragment::Take(all, std::ranges::to<RowNumbers>(some));
    std::string run = fragment::BuildRun(plan.schema(), plan.layout(),
                                         fragment::Concatenate(plan.schema(), {&part, 1}),
                                         [&](auto ids) { return numbering.Add(ids); });
    *shard.add_files() =
        SC_TRY(job.Store(task.targets(0), std::move(run), part.rows, fragment::kKeysPeriod).get());
  }
  return {};
}

// Gives each key once.
Result<Found> SurveySlice(BuildJob& job, const DroppedFacts& dropped, const pb::Mark::Keys& keys,
                          const pb::BuildTask& task, pb::Shard& shard) {
  pb::Mark tally;
  fragment::KeySet seen;
  fragment::Keys distinct(keys.columns_size());
  for (const pb::File& file : task.inputs()) {
    SC_TRY(job.Continue());
    RowNumbers rows = SC_TRY(dropped.In(file));
    if (rows.empty()) continue;
    const Found found =
        SC_TRY(job.Skim<Found>(file, std::bind_front(Describe, std::move(rows), keys)));
    cluster::AddTally(found.tally, tally);
    for (const std::uint32_t row : seen.Add(found.keys)) {
      for (auto [all, more] : std::views::zip(distinct, found.keys)) all.push_back(more[row]);
    }
  }
  if (tally.facts() == 0) return Found();
  tally.add_slices(shard.key().id());
  if (job.request().survey() == pb::BuildRequest::SURVEY_REPLACED_ROWS) {
    const pb::TableSchema& schema = job.request().plan().schema();
    const auto rows = SC_TRY(fragment::KeyRows(schema, keys.columns(), distinct, -keys.batch()));
    SC_TRY(StoreKeyRows(job, task, rows, shard));
  }
  return Found{std::move(tally), std::move(distinct)};
}

}  // namespace

Status SurveyDropped(BuildJob& job, pb::BuildResponse& response) {
  const pb::BuildRequest& request = job.request();
  pb::Mark::Keys keys;
  if (request.survey() == pb::BuildRequest::SURVEY_REPLACED_ROWS) {
    if (request.drop().marks_size() != 1) return Fail(code::kProtocol, "a survey lacks its mark");
    keys = request.drop().marks(0).keys();
  }
  const bool lists_values = request.survey() == pb::BuildRequest::SURVEY_DROPPED_VALUES;
  if (lists_values) keys.add_columns(request.survey_column());
  const DroppedFacts dropped(job);
  std::vector<Found> found(request.tasks_size());
  SC_TRY(ParallelFor(found.size(), job.threads(), [&](std::size_t index) -> Status {
    const auto task = static_cast<int>(index);
    found[index] = SC_TRY(
        SurveySlice(job, dropped, keys, request.tasks(task), *response.mutable_shards(task)));
    return {};
  }));
  for (const auto& [tally, distinct] : found) {
    cluster::AddTally(tally, *response.mutable_dropped());
    if (!lists_values || distinct.empty()) continue;
    pb::ColumnDelta& listed = *response.mutable_used()->add_columns();
    listed.set_id(request.survey_column());
    for (std::size_t row = 0; row < distinct[0].size(); ++row) {
      if (const Value value = distinct[0][row]) listed.add_values(*value);
    }
  }
  return {};
}

}  // namespace shellcube::node
