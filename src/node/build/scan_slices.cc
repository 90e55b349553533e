// Reads stored runs without writing any. It feeds their facts to learned cuboids, feeds dropped
// facts to the cubes that are to lose them, or only surveys the runs.
#include <algorithm>
#include <iterator>
#include <mutex>

#include "base/parallel.h"
#include "cube/learned.h"
#include "fragment/run_builder.h"
#include "fragment/used_values.h"
#include "node/build/cube_feed.h"
#include "node/build/cuboid_feed.h"
#include "node/build/dropped_facts.h"
#include "node/build/marked_rows.h"
#include "node/build/people_feed.h"

namespace shellcube::node {
namespace {

using Feed = absl::FunctionRef<Status(fragment::Facts)>;

Status FeedRows(BuildJob& job, const pb::File& file, const RowNumbers& rows, Feed feed) {
  if (rows.empty()) return {};
  const pb::TableSchema& schema = job.request().plan().schema();
  const std::uint64_t most_rows =
      std::min(file.rows(), fragment::MostRunRows(schema, job.gate().most_bytes()));
  const BuildGate::Pass pass = job.gate().Enter(most_rows * fragment::BuildBytesPerRow(schema));
  return DecodeInParts(job, file, rows, most_rows, 1, feed);
}

Status ForEachInput(BuildJob& job, absl::FunctionRef<Status(const pb::File&)> use) {
  std::vector<const pb::File*> files;
  for (const pb::BuildTask& task : job.request().tasks()) {
    for (const pb::File& file : task.inputs()) files.push_back(&file);
  }
  return ParallelFor(files.size(), job.threads(), [&](std::size_t index) -> Status {
    SC_TRY(job.Continue());
    return use(*files[index]);
  });
}

Result<pb::FeedReceipt> FeedGroups(BuildJob& job) {
  CubeFeed feed(job, cube::Sign::kRemove);
  const DroppedFacts dropped(job);
  const auto add = [&](fragment::Facts facts) { return feed.Add(std::move(facts), 1); };
  SC_TRY(ForEachInput(job, [&](const pb::File& file) -> Status {
    return FeedRows(job, file, SC_TRY(dropped.In(file)), add);
  }));
  return feed.Finish();
}

Result<pb::FeedReceipt> FeedTotals(BuildJob& job) {
  const pb::BuildPlan& plan = job.request().plan();
  cluster::Stager stager(job.peers(), plan);
  CuboidFeed feed(job, stager);
  const MarkedRows marked(job, job.request().marked());
  const MarkedRows gained(job, job.request().gained());
  const DroppedFacts dropped(job);
  // Gives nothing if they are all of the run's.
  const auto rows_to_feed = [&](const pb::File& file) -> Result<std::optional<RowNumbers>> {
    if (cluster::DropsRows(job.request())) return dropped.In(file);
    if (gained.empty() && marked.empty()) return std::nullopt;
    RowNumbers rows = gained.empty() ? OtherRows(file, {}) : SC_TRY(gained.In(file));
    if (rows.empty()) return rows;
    const RowNumbers gone = SC_TRY(marked.In(file));
    RowNumbers facts;
    std::ranges::set_difference(rows, gone, std::back_inserter(facts));
    return facts;
  };
  const auto add = [&](fragment::Facts facts) {
    return feed.Add(Bytes::Own(fragment::BuildRun(plan.schema(), plan.layout(), std::move(facts))));
  };
  SC_TRY(ForEachInput(job, [&](const pb::File& file) -> Status {
    if (const auto rows = SC_TRY(rows_to_feed(file)); rows && rows->size() < file.rows()) {
      SC_TRY(FeedRows(job, file, *rows, add));
    } else {
      MakeRoom(file.bytes());
      SC_TRY(feed.Add(SC_TRY(job.Fetch(file))));
    }
    return feed.FlushIfFull();
  }));
  SC_TRY(feed.Flush());
  return stager.Finish();
}

Result<pb::DictionaryDelta> ListUsedValues(BuildJob& job) {
  const auto schema = std::make_shared<pb::TableSchema>(job.request().plan().schema());
  const auto list = [schema](const fragment::Run& run) -> Result<pb::DictionaryDelta> {
    fragment::UsedValues used;
    SC_TRY(used.Add(*schema, run));
    return used.ToMessage();
  };
  std::mutex mutex;
  fragment::UsedValues all;
  SC_TRY(ForEachInput(job, [&](const pb::File& file) -> Status {
    const auto used = SC_TRY(job.Skim<pb::DictionaryDelta>(file, list));
    const std::scoped_lock lock(mutex);
    all.Add(used);
    return {};
  }));
  return all.ToMessage();
}

}  // namespace

Result<pb::BuildResponse> ScanSlices(BuildJob& job) {
  const pb::BuildRequest& request = job.request();
  pb::BuildResponse response;
  for (const pb::BuildTask& task : request.tasks()) {
    for (const auto& target : task.targets()) *response.add_shards() = cluster::ShardFor(target);
  }
  const auto is_of = [&](cube::Kind kind) {
    return std::ranges::all_of(request.plan().cubes(),
                               [&](const auto& cube) { return cube::IsOfKind(cube.key(), kind); });
  };
  if (request.survey() == pb::BuildRequest::SURVEY_DROPPED_ROWS ||
      request.survey() == pb::BuildRequest::SURVEY_DROPPED_VALUES ||
      request.survey() == pb::BuildRequest::SURVEY_REPLACED_ROWS) {
    SC_TRY(SurveyDropped(job, response));
  } else if (request.survey() == pb::BuildRequest::SURVEY_USED_VALUES) {
    *response.mutable_used() = SC_TRY(ListUsedValues(job));
  } else if (is_of(cube::Kind::kTotals)) {
    *response.mutable_cube_feed() = SC_TRY(FeedTotals(job));
  } else if (is_of(cube::Kind::kPeople)) {
    response.MergeFrom(SC_TRY(FeedPeople(job)));
  } else {
    *response.mutable_cube_feed() = SC_TRY(FeedGroups(job));
  }
  return response;
}

}  // namespace shellcube::node
