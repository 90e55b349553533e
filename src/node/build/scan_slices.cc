// Reads stored runs without writing any. It feeds their facts to new learned cuboids, feeds dropped
// facts to the cubes that are to lose them, or only surveys the runs.
#include <algorithm>
#include <mutex>

#include "base/parallel.h"
#include "cube/learned.h"
#include "fragment/run_builder.h"
#include "fragment/used_values.h"
#include "node/build/cube_feed.h"
#include "node/build/cuboid_feed.h"
#include "node/build/dropped_facts.h"
#include "node/build/marked_rows.h"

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

Result<pb::FeedReceipt> FeedLearned(BuildJob& job) {
  const pb::BuildPlan& plan = job.request().plan();
  cluster::Stager stager(job.peers(), plan.change(), plan.cubes());
  CuboidFeed feed(job, stager);
  const MarkedRows marked(job, job.request().marked());
  const DroppedFacts dropped(job);
  const auto add = [&](fragment::Facts facts) {
    return feed.Add(Bytes::Own(fragment::BuildRun(plan.schema(), plan.layout(), std::move(facts))));
  };
  SC_TRY(ForEachInput(job, [&](const pb::File& file) -> Status {
    if (cluster::DropsRows(job.request())) {
      const RowNumbers rows = SC_TRY(dropped.In(file));
      SC_TRY(FeedRows(job, file, rows, add));
    } else if (const RowNumbers gone = SC_TRY(marked.In(file)); !gone.empty()) {
      SC_TRY(FeedRows(job, file, OtherRows(file, gone), add));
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
  const bool is_of_groups = std::ranges::any_of(
      request.plan().cubes(), [](const auto& target) { return !cube::IsLearned(target.key()); });
  if (request.survey() == pb::BuildRequest::SURVEY_DROPPED_ROWS ||
      request.survey() == pb::BuildRequest::SURVEY_REPLACED_ROWS) {
    SC_TRY(SurveyDropped(job, response));
  } else if (request.survey() == pb::BuildRequest::SURVEY_USED_VALUES) {
    *response.mutable_used() = SC_TRY(ListUsedValues(job));
  } else {
    *response.mutable_cube_feed() = SC_TRY(is_of_groups ? FeedGroups(job) : FeedLearned(job));
  }
  return response;
}

}  // namespace shellcube::node
