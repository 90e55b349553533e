// Feeds stored runs to mini-cubes: all their rows to new learned cuboids, or dropped rows to be
// taken away.
#include <algorithm>
#include <ranges>

#include "base/parallel.h"
#include "cube/learned.h"
#include "fragment/run_builder.h"
#include "node/build/cube_feed.h"
#include "node/build/cuboid_feed.h"
#include "node/build/dropped_rows.h"

namespace shellcube::node {
namespace {

using Feed = absl::FunctionRef<Status(fragment::Facts)>;

Status FeedDropped(BuildJob& job, const pb::File& file, const DroppedRows& drop, Feed feed) {
  if (job.Peek(file, [&](const fragment::Run& run) { return drop.CheckNoneIn(run); })) return {};
  const pb::BuildPlan& plan = job.request().plan();
  const std::uint64_t most_rows =
      std::min(file.rows(), fragment::MostRunRows(plan.schema(), job.gate().most_bytes()));
  const BuildGate::Pass pass =
      job.gate().Enter(most_rows * fragment::BuildBytesPerRow(plan.schema()));
  const auto run = SC_TRY(fragment::Run::Open(SC_TRY(job.Fetch(file))));
  for (const auto rows : std::views::iota(0U, static_cast<std::uint32_t>(run->rows())) |
                             std::views::chunk(static_cast<std::ptrdiff_t>(most_rows))) {
    std::vector<fragment::Facts> part;
    part.push_back(SC_TRY(run->Decode(1, rows | std::ranges::to<std::vector>())));
    fragment::Facts facts = fragment::ConcatenateAndFree(plan.schema(), std::move(part));
    const std::vector<std::uint32_t> dropped = drop.Dropped(facts);
    if (!dropped.empty()) SC_TRY(feed(fragment::Take(std::move(facts), dropped)));
  }
  return {};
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
  const DroppedRows drop(job.request().drop());
  const auto add = [&](fragment::Facts facts) { return feed.Add(std::move(facts), 1); };
  SC_TRY(ForEachInput(job, [&](const auto& file) { return FeedDropped(job, file, drop, add); }));
  return feed.Finish();
}

Result<pb::FeedReceipt> FeedLearned(BuildJob& job) {
  const pb::BuildPlan& plan = job.request().plan();
  cluster::Stager stager(job.peers(), plan.change(), plan.cubes());
  CuboidFeed feed(job, stager);
  const DroppedRows drop(job.request().drop());
  const auto add = [&](fragment::Facts facts) {
    return feed.Add(Bytes::Own(fragment::BuildRun(plan.schema(), plan.layout(), std::move(facts))));
  };
  SC_TRY(ForEachInput(job, [&](const pb::File& file) -> Status {
    if (cluster::DropsRows(job.request())) {
      SC_TRY(FeedDropped(job, file, drop, add));
    } else {
      MakeRoom(file.bytes());
      SC_TRY(feed.Add(SC_TRY(job.Fetch(file))));
    }
    return feed.FlushIfFull();
  }));
  SC_TRY(feed.Flush());
  return stager.Finish();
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
  *response.mutable_cube_feed() = SC_TRY(is_of_groups ? FeedGroups(job) : FeedLearned(job));
  if (cluster::DropsRows(request)) response.mutable_used();
  return response;
}

}  // namespace shellcube::node
