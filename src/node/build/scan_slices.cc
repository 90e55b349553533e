// Feeds stored runs to learned cuboids: all their rows to new ones, or dropped rows to be taken
// away.
#include <algorithm>
#include <ranges>

#include "base/parallel.h"
#include "fragment/run_builder.h"
#include "node/build/cuboid_feed.h"
#include "node/build/dropped_rows.h"

namespace shellcube::node {
namespace {

// Makes runs of the dropped rows alone.
Status FeedDropped(BuildJob& job, const pb::File& file, const DroppedRows& drop, CuboidFeed& feed) {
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
    if (dropped.empty()) continue;
    SC_TRY(feed.Add(Bytes::Own(fragment::BuildRun(plan.schema(), plan.layout(),
                                                  fragment::Take(std::move(facts), dropped)))));
  }
  return {};
}

}  // namespace

Result<pb::BuildResponse> ScanSlices(BuildJob& job) {
  const pb::BuildRequest& request = job.request();
  cluster::Stager stager(job.peers(), request.plan().change(), request.plan().cubes());
  CuboidFeed feed(job, stager);
  const DroppedRows drop(request.drop());
  pb::BuildResponse response;
  std::vector<const pb::File*> files;
  for (const pb::BuildTask& task : request.tasks()) {
    for (const auto& target : task.targets()) *response.add_shards() = cluster::ShardFor(target);
    for (const pb::File& file : task.inputs()) files.push_back(&file);
  }
  SC_TRY(ParallelFor(files.size(), job.threads(), [&](std::size_t index) -> Status {
    SC_TRY(job.Continue());
    return cluster::DropsRows(request) ? FeedDropped(job, *files[index], drop, feed)
                                       : feed.Add(SC_TRY(job.Fetch(*files[index])));
  }));
  SC_TRY(feed.Flush());
  *response.mutable_cube_feed() = SC_TRY(stager.Finish());
  if (cluster::DropsRows(request)) response.mutable_used();
  return response;
}

}  // namespace shellcube::node
