#include "cluster/transfer/build.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>

#include <algorithm>
#include <format>
#include <map>
#include <ranges>
#include <set>
#include <tuple>

#include "base/parallel.h"
#include "cluster/placement/builders.h"
#include "cluster/placement/cube_builders.h"
#include "cluster/placement/placement.h"
#include "cluster/snapshot.h"
#include "cluster/transfer/build_tasks.h"
#include "cluster/transfer/scout.h"
#include "cluster/transfer/stager.h"
#include "cube/learned.h"

namespace shellcube::cluster {
namespace {

// Short, since clean-up frees the staged rows of a node that misses it.
constexpr std::chrono::milliseconds kUnstageTimeout{500};
// Pieces are small beside the facts, so they always go to a reserve too.
constexpr std::size_t kCubeBuilders = 2;

pb::BuildTarget TargetFor(const pb::Shard& shard) {
  pb::BuildTarget target;
  *target.mutable_key() = shard.key();
  *target.mutable_homes() = shard.homes();
  return target;
}

void AddBuilders(const Nodes& nodes, auto&& targets, std::size_t count) {
  std::vector<pb::BuildTarget*> all;
  for (pb::BuildTarget& target : targets) all.push_back(&target);
  ChooseBuilders(nodes, all, count);
}

auto FirstTargetsOf(std::vector<pb::BuildTask>& tasks) {
  return tasks |
         std::views::transform([](auto& task) -> auto& { return *task.mutable_targets(0); });
}

Targets TargetsOf(const pb::Table& table, pb::ShardKind kind, const Nodes& nodes,
                  std::size_t builders) {
  Targets targets;
  for (const pb::Shard& shard : table.shards()) {
    if (shard.key().kind() != kind || cube::IsLearned(shard.key())) continue;
    *targets.Add() = TargetFor(shard);
  }
  AddBuilders(nodes, targets, builders);
  return targets;
}

// Returns the nodes from which to choose the feeders. It waits for the slowest of many calls, so a
// build that can try again does without it the first time.
Nodes ChooseReachable(net::Network& network, pb::BuildPlan& plan, std::size_t builders,
                      std::size_t district_nodes) {
  Peers peers(network, plan.nodes());
  return ChooseReachableCubeBuilders(plan, builders, district_nodes,
                                     std::bind_front(BrokenAmong, std::ref(peers)));
}

Result<Nodes> NodesToBuildOn(net::Network& network, const Nodes& nodes) {
  Nodes answering = Peers(network, nodes).Answering();
  if (answering.size() >= kCopies) return answering;
  return Fail(code::kUnavailable,
              std::format("only {} of {} nodes answer, and writing needs three", answering.size(),
                          nodes.size()),
              "See 'shellcube status'.");
}

Result<pb::BuildPlan> PlanWithoutTargets(net::Network& network, std::uint64_t change,
                                         const Nodes& nodes, const pb::Table& table) {
  pb::BuildPlan plan;
  plan.set_change(change);
  *plan.mutable_schema() = table.schema();
  *plan.mutable_layout() = table.layout();
  *plan.mutable_nodes() = SC_TRY(NodesToBuildOn(network, nodes));
  return plan;
}

// What the last step of building whole fragments of learned cuboids needs.
struct Whole {
  std::map<std::uint32_t, const pb::Shard*> stored;  // By fragment. Their files are merged in.
  std::uint64_t facts = 0;

  void AddTo(pb::BuildTask& task) const {
    task.mutable_inputs()->MergeFrom(stored.at(task.targets(0).key().id())->files());
  }
};

// Tells the builders how each of these slices numbers its entities.
void AddRuns(const pb::Table& table, auto&& targets) {
  if (!table.schema().has_entity()) return;
  ShardIndex<const pb::Shard> shards;
  for (const pb::Shard& shard : table.shards()) shards[IdOf(shard.key())] = &shard;
  for (pb::BuildTarget& target : targets) {
    const pb::Shard* shard = shards[IdOf(target.key())];
    if (shard != nullptr && target.key().kind() == pb::SHARD_KIND_SLICE) {
      *target.mutable_runs() = shard->files();
    }
  }
}

pb::BuildRequest RequestOf(pb::BuildPlan plan) {
  pb::BuildRequest request;
  *request.mutable_plan() = std::move(plan);
  return request;
}

// Builds those of `targets` for which the receipts count anything, or with `whole` all of them.
Result<BuildOutcome> BuildStaged(Peers& peers, pb::BuildRequest common, const Targets& targets,
                                 std::span<const pb::FeedReceipt> receipts,
                                 const CubeDistricts* districts = nullptr,
                                 const Whole* whole = nullptr, const Recaller& recall = {}) {
  if (whole != nullptr) common.set_whole_facts(whole->facts);
  std::set<std::uint32_t> missed;
  for (const pb::FeedReceipt& receipt : receipts) {
    if (receipt.rows_size() != targets.size() ||
        std::ranges::contains(common.feeds(), receipt.feed())) {
      return Fail(code::kInvalid, "a feed's receipt is repeated, or is for another plan");
    }
    common.add_feeds(receipt.feed());
    missed.insert(receipt.missed().begin(), receipt.missed().end());
  }
  std::vector<pb::BuildTask> tasks;
  std::vector<int> staged_as;  // Each task's place among the targets.
  for (int index = 0; index < targets.size(); ++index) {
    std::uint64_t rows = 0;
    for (const pb::FeedReceipt& receipt : receipts) rows += receipt.rows(index);
    if (rows == 0 && whole == nullptr) continue;
    pb::BuildTask& task = tasks.emplace_back();
    staged_as.push_back(index);
    task.set_staged_rows(rows);
    // A builder that missed something may still have all of this target's chunks, and it checks.
    std::ranges::stable_partition(*(*task.add_targets() = targets[index]).mutable_builders(),
                                  [&](std::uint32_t node) { return !missed.contains(node); });
    while (index + 1 < targets.size() && targets[index + 1].shares_chunks()) {
      *task.add_targets() = targets[++index];
    }
    if (whole != nullptr) whole->AddTo(task);
  }
  const auto recalls_for = [&](std::size_t task, std::uint32_t builder) {
    return RecallsFor(builder, staged_as[task], targets, receipts);
  };
  return RunTasks(peers, std::move(common), std::move(tasks), districts,
                  {.recalls_for = recalls_for, .recall = recall});
}

// Each district's builders send their merged lists on to the fragments' own.
Result<BuildOutcome> BuildLearned(Peers& peers, const pb::BuildPlan& plan,
                                  const CubeDistricts& districts, BuildOutcome& slices,
                                  const Whole& whole) {
  pb::BuildRequest last = RequestOf(plan);
  last.mutable_plan()->clear_cubes();
  last.mutable_plan()->clear_pool();
  last.set_input_pool(plan.pool().id());
  if (districts.size() == 1)
    return BuildStaged(peers, std::move(last), plan.cubes(), slices.cube_feeds[0], nullptr, &whole);

  pb::BuildRequest forward = RequestOf(plan);
  forward.set_input_pool(plan.pool().id());
  forward.mutable_plan()->clear_schema();
  forward.mutable_plan()->clear_layout();
  pb::Pool& next = *forward.mutable_plan()->mutable_pool();
  next.set_id(RandomId());
  // Merging early would only mean merging twice, since the last step follows at once.
  next.set_feeders(std::numeric_limits<std::uint32_t>::max());
  last.set_input_pool(next.id());
  std::vector<std::vector<pb::FeedReceipt>> feeds(districts.size());
  SC_TRY(ParallelFor(feeds.size(), feeds.size(), [&](std::size_t district) -> Status {
    const auto fed = slices.cube_feeds.find(district);
    if (fed == slices.cube_feeds.end()) return {};
    feeds[district] =
        SC_TRY(BuildStaged(peers, forward, districts.targets(district), fed->second)).cube_feeds[0];
    return {};
  }));
  const auto all = feeds | std::views::join | std::ranges::to<std::vector>();
  return BuildStaged(peers, std::move(last), plan.cubes(), all, nullptr, &whole);
}

// The districts' files are in no state, so clean-up deletes them once the change has ended.
Result<BuildOutcome> BuildCubes(Peers& peers, pb::BuildPlan plan, const CubeDistricts& districts,
                                BuildOutcome& slices, const Whole* whole = nullptr) {
  const Targets cubes = std::move(*plan.mutable_cubes());
  plan.clear_cubes();
  plan.clear_schema();
  plan.clear_slices();
  if (districts.size() == 1)
    return BuildStaged(peers, RequestOf(plan), cubes, slices.cube_feeds[0], nullptr, whole);
  std::vector<std::vector<pb::Shard>> merged(districts.size());
  SC_TRY(ParallelFor(merged.size(), merged.size(), [&](std::size_t district) -> Status {
    const auto feeds = slices.cube_feeds.find(district);
    if (feeds == slices.cube_feeds.end()) return {};
    merged[district] =
        SC_TRY(BuildStaged(peers, RequestOf(plan), districts.targets(district), feeds->second))
            .shards;
    return {};
  }));

  std::vector<pb::BuildTask> tasks;
  for (const pb::BuildTarget& cube : cubes) {
    pb::BuildTask task;
    *task.add_targets() = cube;
    for (const pb::Shard& part : merged | std::views::join) {
      if (part.key().id() == cube.key().id()) task.mutable_inputs()->MergeFrom(part.files());
    }
    if (whole != nullptr) whole->AddTo(task);
    if (!task.inputs().empty()) tasks.push_back(std::move(task));
  }
  pb::BuildRequest common;
  *common.mutable_plan() = std::move(plan);
  if (whole != nullptr) common.set_whole_facts(whole->facts);
  return RunTasks(peers, std::move(common), std::move(tasks));
}

// A task for each of the shards that is a slice.
std::vector<pb::BuildTask> RewritesOf(const auto& shards, const Nodes& nodes) {
  std::vector<pb::BuildTask> tasks;
  for (const pb::Shard& shard : shards) {
    if (shard.key().kind() != pb::SHARD_KIND_SLICE) continue;
    pb::BuildTask& task = tasks.emplace_back();
    *task.mutable_inputs() = shard.files();
    *task.add_targets() = TargetFor(shard);
  }
  AddBuilders(nodes, FirstTargetsOf(tasks), kCopies);
  return tasks;
}

// Runs `common` with a task for each of the shards that is a slice.
Result<BuildOutcome> RunOnSlices(net::Network& network, std::uint64_t change, const Nodes& nodes,
                                 const pb::Table& table, const auto& slices,
                                 pb::BuildRequest common, std::uint32_t pieces = 1) {
  *common.mutable_plan() = SC_TRY(PlanWithoutTargets(network, change, nodes, table));
  *common.mutable_plan()->mutable_schema() = StoredSchema(table);
  Peers peers(network, common.plan().nodes());
  std::vector<pb::BuildTask> tasks = RewritesOf(slices, peers.nodes());
  for (pb::BuildTask& task : tasks) task.set_pieces(pieces);
  return RunTasks(peers, std::move(common), std::move(tasks));
}

// With builders that answer now, and that can be reached.
Result<BuildOutcome> CubesFromRuns(net::Network& network, pb::BuildPlan plan,
                                   std::span<const pb::Shard> slices, std::size_t district_nodes) {
  *plan.mutable_nodes() = SC_TRY(NodesToBuildOn(network, plan.nodes()));
  plan.clear_common_paths();
  const Nodes feeders = ChooseReachable(network, plan, kCubeBuilders, district_nodes);
  pb::BuildRequest common;
  *common.mutable_plan() = plan;
  common.set_keep_unchanged(true);
  Peers peers(network, plan.nodes());
  const CubeDistricts districts(plan, district_nodes);
  BuildOutcome scanned =
      SC_TRY(RunTasks(peers, std::move(common), RewritesOf(slices, feeders), &districts));
  return BuildCubes(peers, plan, districts, scanned);
}

// So that no builder need find out for itself whom the feeders have given up.
pb::BuildPlan WithMissedAsSlow(pb::BuildPlan plan, std::span<const pb::FeedReceipt> receipts) {
  std::set<std::uint32_t> missed;
  for (const pb::FeedReceipt& feed : receipts) {
    missed.insert(feed.missed().begin(), feed.missed().end());
  }
  MarkSlow(missed, *plan.mutable_nodes());
  if (!missed.empty()) ChooseCubeBuilders(plan, kCubeBuilders);
  return plan;
}

void Unstage(Peers& peers, std::uint64_t change) {
  pb::UnstageRequest request;
  request.set_change(change);
  Replies<pb::Done> replies(peers);
  for (const pb::Node& node : peers.nodes()) {
    if (!peers.Suspect(node.id())) replies.Send(node.id(), request, {}, kUnstageTimeout);
  }
  while (replies.Next()) {
  }
}

// Scans the work's slices for the plan's cubes.
Result<BuildOutcome> ScanForCuboids(Peers& peers, const pb::BuildPlan& plan, const Nodes& feeders,
                                    const CuboidWork& work, const pb::RowDrop& marked,
                                    const Whole& whole) {
  pb::BuildRequest common;
  *common.mutable_plan() = plan;
  *common.mutable_gained() = work.gained;
  *common.mutable_drop() = work.drop;
  *common.mutable_marked() = marked;
  common.set_first_new_cuboid(work.first_cuboid);
  google::protobuf::erase_if(
      *common.mutable_plan()->mutable_layout()->mutable_learned(),
      [&](const pb::LearnedCuboid& cuboid) { return cuboid.id() < work.first_cuboid; });
  const CubeDistricts districts(common.plan(), work.district_nodes);
  std::vector<pb::BuildTask> tasks = RewritesOf(work.slices, feeders);
  // A node that fails then takes some merged cells with it, so the try may as well end at once.
  if (plan.has_pool() && !plan.cubes().empty() && plan.cubes(0).builders_size() == 1) {
    for (pb::BuildTarget& slice : FirstTargetsOf(tasks)) slice.mutable_builders()->Truncate(1);
  }
  BuildOutcome scanned =
      SC_TRY(RunTasks(peers, std::move(common), std::move(tasks), &districts, {}, work.deadline));
  const spdlog::stopwatch stopwatch;
  BuildOutcome merged =
      SC_TRY(plan.has_pool() ? BuildLearned(peers, plan, districts, scanned, whole)
                             : BuildCubes(peers, plan, districts, scanned, &whole));
  spdlog::info("the last merges of {} cube fragments took {:.2f} s", plan.cubes_size(), stopwatch);
  merged.varying = std::move(scanned.varying);
  return merged;
}

// Pieces of learned cuboids outweigh the facts, and can be made again from the runs. So the first
// try has one builder for each fragment. Later ones may have two.
template <class Build>
std::invoke_result_t<Build, int> WithRetries(const Build& build) {
  constexpr int kTries = 3;
  for (int tries = 1;; ++tries) {
    auto built = build(tries);
    if (built || !built.error().Is(code::kUnavailable) || tries == kTries) return built;
    spdlog::info("scanning for learned cuboids again, since {}", built.error().cause);
  }
}

// One for each of the plan's cubes, with no file if none was built.
void AddFragments(const pb::BuildPlan& plan, std::span<const pb::Shard> built,
                  std::vector<pb::Shard>& shards) {
  for (const pb::BuildTarget& cube : plan.cubes()) {
    const auto found =
        std::ranges::find(built, cube.key().id(), [](const pb::Shard& s) { return s.key().id(); });
    shards.push_back(found == built.end() ? ShardFor(cube) : *found);
  }
}

}  // namespace

Status CheckCubes(const pb::BuildPlan& plan) {
  std::multiset<std::uint32_t> wanted;
  for (std::uint32_t id = 0; id < plan.layout().cube_fragments(); ++id) wanted.insert(id);
  std::multiset<std::uint32_t> given;
  for (const pb::BuildTarget& cube : plan.cubes()) given.insert(cube.key().id());
  if (given == wanted) return {};
  return Fail(code::kInvalid, "the table's cube fragments are not those of its layout");
}

Result<pb::BuildPlan> PlanBuild(net::Network& network, std::uint64_t change, const Nodes& nodes,
                                const pb::Table& table, std::size_t parts) {
  pb::BuildPlan plan = SC_TRY(PlanWithoutTargets(network, change, nodes, table));
  const std::size_t builders = parts > 1 || nodes.size() >= kManyNodes ? kCopies : 1;
  *plan.mutable_slices() = TargetsOf(table, pb::SHARD_KIND_SLICE, plan.nodes(), builders);
  SetLayout(plan, table);
  return plan;
}

void SetLayout(pb::BuildPlan& plan, const pb::Table& table) {
  *plan.mutable_layout() = table.layout();
  plan.mutable_layout()->clear_learned();
  *plan.mutable_cubes() = TargetsOf(table, pb::SHARD_KIND_CUBE, plan.nodes(), 0);
  ChooseCubeBuilders(plan, kCubeBuilders);
}

Result<std::vector<pb::Shard>> Build(net::Network& network, const pb::BuildPlan& plan,
                                     const pb::Table& table,
                                     std::span<const pb::FeedReceipt> receipts,
                                     const Recaller& recall, std::size_t district_nodes) {
  SC_TRY(CheckCubes(plan));
  const pb::BuildPlan warned = WithMissedAsSlow(plan, receipts);
  const CubeDistricts districts(warned, district_nodes);
  Peers peers(network, plan.nodes());
  Targets slices = plan.slices();
  AddRuns(table, slices);
  BuildOutcome outcome =
      SC_TRY(BuildStaged(peers, RequestOf(warned), slices, receipts, &districts, nullptr, recall));
  std::erase_if(outcome.shards, [](const pb::Shard& slice) { return slice.files().empty(); });
  Result<BuildOutcome> cubes = Fail(code::kUnavailable, "no node took a builder's pieces");
  if (!outcome.lacks_cube_feed) cubes = BuildCubes(peers, warned, districts, outcome);
  if (!cubes && cubes.error().Is(code::kUnavailable)) {
    spdlog::info("building the cubes from the new runs, since {}", cubes.error().cause);
    cubes = CubesFromRuns(network, plan, outcome.shards, district_nodes);
  }
  std::ranges::move(SC_TRY(std::move(cubes)).shards, std::back_inserter(outcome.shards));
  Unstage(peers, plan.change());
  return std::move(outcome.shards);
}

void Unstage(net::Network& network, const pb::BuildPlan& plan) {
  Peers peers(network, plan.nodes());
  Unstage(peers, plan.change());
}

Result<std::vector<pb::Shard>> MergeFiles(net::Network& network, std::uint64_t change,
                                          const Nodes& nodes, const pb::Table& table,
                                          std::span<const Merge> merges) {
  pb::BuildRequest common;
  *common.mutable_plan() = SC_TRY(PlanWithoutTargets(network, change, nodes, table));
  *common.mutable_plan()->mutable_schema() = StoredSchema(table);
  std::vector<pb::BuildTask> tasks;
  for (const Merge& merge : merges) {
    pb::BuildTask& task = tasks.emplace_back();
    *task.mutable_inputs() = merge.input.files();
    for (const pb::Shard& output : merge.outputs) {
      *(*task.add_targets() = TargetFor(output)).mutable_runs() = output.files();
    }
    if (merge.outputs.empty()) *task.add_targets() = TargetFor(merge.input);
  }
  AddBuilders(common.plan().nodes(), FirstTargetsOf(tasks), kCopies);
  AddRuns(table, FirstTargetsOf(tasks));  // The table has none of a split's targets.
  Peers peers(network, common.plan().nodes());
  return SC_TRY(RunTasks(peers, std::move(common), std::move(tasks))).shards;
}

Result<std::vector<pb::Shard>> DropRows(net::Network& network, std::uint64_t change,
                                        const Nodes& nodes, const pb::Table& table,
                                        std::span<const pb::Shard> slices, const pb::RowDrop& drop,
                                        std::uint32_t pieces) {
  pb::BuildRequest request;
  *request.mutable_drop() = drop;
  // A build that drops nothing would leave out the marked rows, which releases may need.
  if (!IsEmpty(drop)) *request.mutable_marked() = table.erasing().rows();
  request.set_keep_unchanged(true);
  return SC_TRY(RunOnSlices(network, change, nodes, table, slices, request, pieces)).shards;
}

Result<pb::Mark> CountFacts(net::Network& network, std::uint64_t change, const Nodes& nodes,
                            const pb::Table& table, std::span<const pb::Shard> slices,
                            const pb::RowDrop& rows) {
  pb::BuildRequest request;
  request.set_survey(pb::BuildRequest::SURVEY_DROPPED_ROWS);
  *request.mutable_drop() = rows;
  *request.mutable_marked() = table.erasing().rows();
  return SC_TRY(RunOnSlices(network, change, nodes, table, slices, request)).dropped;
}

Result<std::vector<std::int64_t>> FindValues(net::Network& network, std::uint64_t change,
                                             const Nodes& nodes, const pb::Table& table,
                                             std::span<const pb::Shard> slices,
                                             const pb::RowDrop& rows, ColumnId column) {
  pb::BuildRequest request;
  request.set_survey(pb::BuildRequest::SURVEY_DROPPED_VALUES);
  request.set_survey_column(std::to_underlying(column));
  *request.mutable_drop() = rows;
  const pb::DictionaryDelta found =
      SC_TRY(RunOnSlices(network, change, nodes, table, slices, request)).used.ToMessage();
  if (found.columns().empty()) return std::vector<std::int64_t>();
  return std::vector(found.columns(0).values().begin(), found.columns(0).values().end());
}

Result<Replaced> FindReplaced(net::Network& network, std::uint64_t change, const Nodes& nodes,
                              const pb::Table& table, std::span<const pb::Shard> batch_runs,
                              const pb::Mark::Keys& keys) {
  pb::BuildRequest request;
  request.set_survey(pb::BuildRequest::SURVEY_REPLACED_ROWS);
  pb::Mark& earlier = *request.mutable_drop()->add_marks() = MarkOfBatches(1, keys.batch() - 1);
  *earlier.mutable_keys() = keys;
  *request.mutable_marked() = table.erasing().rows();
  const bool has_entity = table.schema().has_entity();
  SliceIds loaded;
  for (const pb::Shard& slice : batch_runs | std::views::filter(IsFilledSlice)) {
    loaded.insert(slice.key().id());
    if (!has_entity) request.mutable_key_runs()->MergeFrom(slice.files());
  }
  std::vector<pb::Shard> slices;
  std::ranges::copy_if(table.shards(), std::back_inserter(slices), [&](const pb::Shard& shard) {
    return IsFilledSlice(shard) && (!has_entity || loaded.contains(shard.key().id()));
  });
  BuildOutcome found = SC_TRY(RunOnSlices(network, change, nodes, table, slices, request));
  std::erase_if(found.shards, std::not_fn(IsFilledSlice));
  return Replaced{.tally = std::move(found.dropped), .key_runs = std::move(found.shards)};
}

Result<fragment::UsedValues> FindUsedValues(net::Network& network, std::uint64_t change,
                                            const Nodes& nodes, const pb::Table& table) {
  pb::BuildRequest request;
  request.set_survey(pb::BuildRequest::SURVEY_USED_VALUES);
  return SC_TRY(RunOnSlices(network, change, nodes, table, table.shards(), request)).used;
}

Result<std::vector<pb::Shard>> Rebuild(net::Network& network, std::uint64_t change,
                                       const Nodes& nodes, const pb::Table& table,
                                       bool rewrite_all) {
  pb::BuildPlan plan = SC_TRY(PlanBuild(network, change, nodes, table));
  SC_TRY(CheckCubes(plan));
  const Nodes feeders = ChooseReachable(network, plan, kCubeBuilders, kDistrictNodes);
  pb::BuildRequest common;
  *common.mutable_plan() = plan;
  *common.mutable_marked() = table.erasing().rows();
  common.set_keep_unchanged(!rewrite_all);
  std::vector<pb::BuildTask> tasks = RewritesOf(table.shards(), feeders);
  Peers peers(network, plan.nodes());
  const CubeDistricts districts(plan, kDistrictNodes);
  BuildOutcome outcome = SC_TRY(RunTasks(peers, std::move(common), std::move(tasks), &districts));
  const std::vector<pb::Shard> built = SC_TRY(BuildCubes(peers, plan, districts, outcome)).shards;
  Unstage(peers, change);

  if (!rewrite_all) outcome.shards.clear();
  AddFragments(plan, built, outcome.shards);
  return std::move(outcome.shards);
}

Result<BuiltCuboids> BuildCuboids(net::Network& network, std::uint64_t change, const Nodes& nodes,
                                  const pb::Table& table, const CuboidWork& work) {
  if (work.fragments.empty()) return BuiltCuboids();
  return WithRetries([&](int tries) -> Result<BuiltCuboids> {
    if (tries > 1) SC_TRY(work.may_retry());
    pb::BuildPlan plan = SC_TRY(PlanWithoutTargets(network, change, nodes, table));
    Whole whole{.facts = work.facts};
    for (const pb::Shard& shard : table.shards()) {
      if (shard.key().kind() != pb::SHARD_KIND_CUBE || !work.fragments.contains(shard.key().id()))
        continue;
      whole.stored[shard.key().id()] = &shard;
      *plan.add_cubes() = TargetFor(shard);
    }
    if (*work.fragments.begin() >= cube::kFirstLearnedFragment)
      plan.mutable_pool()->set_id(RandomId());
    // Among many nodes the work is too large to do twice for a failure that is likely past.
    const bool has_reserves = tries > (plan.nodes_size() < kManyNodes ? 1 : 2);
    const std::size_t builders = has_reserves ? kCubeBuilders : 1;
    if (tries == 1) ChooseCubeBuilders(plan, builders);
    const Nodes feeders =
        tries == 1 ? plan.nodes() : ChooseReachable(network, plan, builders, work.district_nodes);
    Peers peers(network, plan.nodes());
    // Giving one up would waste the work of all. But somebody waits for a removal, which is short.
    if (IsEmpty(work.drop) && !work.slices.empty()) {
      for (const pb::Node& node : plan.nodes()) peers.BearWith(node.id());
    }
    const absl::Cleanup unstage = [&] { Unstage(peers, change); };
    spdlog::info("chose builders for {} cube fragments", plan.cubes_size());
    BuildOutcome merged =
        SC_TRY(ScanForCuboids(peers, plan, feeders, work, table.erasing().rows(), whole));
    BuiltCuboids built{.sizes = std::move(merged.sizes), .varying = std::move(merged.varying)};
    AddFragments(plan, merged.shards, built.shards);
    return built;
  });
}

}  // namespace shellcube::cluster
