#include "cluster/transfer/build.h"

#include <gtest/gtest.h>

#include "base/file_digest.h"
#include "base/parallel.h"
#include "cluster/erasure/marks.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/relayout.h"
#include "cluster/transfer/shared_chunks.h"
#include "cube/builder.h"
#include "cube/chooser.h"
#include "cube/layout.h"
#include "cube/learned.h"
#include "fragment/common_paths.h"
#include "fragment/random_facts.h"
#include "fragment/run.h"
#include "fragment/run_builder.h"
#include "node/storage_nodes.h"

namespace shellcube::node {
namespace {

using fragment::Facts;
using testing::Row;

constexpr std::uint64_t kChange = 7;

std::vector<Row> Sorted(std::vector<Row> rows) {
  std::ranges::sort(rows);
  return rows;
}

// Each finest cell's group, keys and count of rows.
std::multiset<std::vector<Value>> CellsOf(std::span<const Bytes> files) {
  const cube::Piece merged = cube::Merge(files, cube::Form::kPiece).value();
  const auto file = cube::CubeFile::Open(Bytes::Own(merged.bytes)).value();
  std::multiset<std::vector<Value>> cells;
  for (const pb::StoredGroup& group : file->directory().groups()) {
    const cube::CuboidReader cuboid = file->Read(group.group(), group.cuboids(0).keys()).value();
    std::vector<Column> columns = {cuboid.State(cube::kRowCount).value().column};
    for (const auto key : group.cuboids(0).keys()) columns.push_back(cuboid.Key(key).value());
    for (std::size_t row = 0; row < cuboid.cells(); ++row) {
      std::vector<Value> cell = {group.group()};
      for (const Column& column : columns) cell.push_back(column[row]);
      cells.insert(std::move(cell));
    }
  }
  return cells;
}

// The parameter seeds the table. Memory is so short that staging spills and merges take steps.
class BuildTest : public ::testing::TestWithParam<int> {
 protected:
  BuildTest() {
    table_.set_id(1);
    *table_.mutable_schema() = random_.schema;
    *table_.mutable_layout() = cube::ChooseLayout(random_.schema, NewBatch(0), 100'000'000);
    for (const std::uint32_t id : {2, 6, 14, 15}) {
      *table_.add_shards() = cluster_.NewShard(pb::SHARD_KIND_SLICE, id);
    }
    for (std::uint32_t id = 0; id < table_.layout().cube_fragments(); ++id) {
      *table_.add_shards() = cluster_.NewShard(pb::SHARD_KIND_CUBE, id);
    }
  }

  Facts NewBatch(std::int64_t number, std::size_t rows = 1500) {
    Facts facts = random_.Make(rows, 100, -40 * number);
    Column& batch = facts.measures.emplace_back(kBatchColumn, false).column;
    while (batch.size() < facts.rows) batch.push_back(number);
    return fragment::Concatenate(random_.schema, {&facts, 1});
  }

  pb::BuildPlan Plan(std::size_t parts = 1) {
    return cluster::PlanBuild(*cluster_.admin, kChange, cluster_.nodes, table_, parts).value();
  }

  // So that two faults leave a slice no other.
  pb::BuildPlan PlanOfTwoBuilders() {
    pb::BuildPlan plan = Plan(2);
    for (pb::BuildTarget& slice : *plan.mutable_slices()) slice.mutable_builders()->Truncate(2);
    return plan;
  }

  // In small lots, from several threads.
  Result<pb::FeedReceipt> Feed(const pb::BuildPlan& plan, const Facts& facts,
                               cluster::DropBuilder drop = {}) {
    auto feeder =
        std::make_unique<cluster::Feeder>(*cluster_.admin, plan, std::move(drop), keeping_);
    SC_TRY(ParallelFor(7, 3, [&](std::size_t lot) {
      std::vector<std::uint32_t> rows;
      for (std::size_t row = lot; row < facts.rows; row += 7) rows.push_back(row);
      return feeder->Add(fragment::Take(facts, rows));
    }));
    pb::FeedReceipt receipt = SC_TRY(feeder->Finish());
    feeders_[receipt.feed()] = std::move(feeder);
    return receipt;
  }

  // A feeder that is gone does nothing.
  cluster::IsMet Recall(const std::vector<pb::Recall>& recalls) {
    const auto resend = [this, recalls] {
      for (const pb::Recall& recall : recalls) {
        if (feeders_.contains(recall.feed())) feeders_.at(recall.feed())->Resend({&recall, 1});
      }
    };
    recalled_.insert(recalled_.end(), recalls.begin(), recalls.end());
    return [resent = std::async(std::launch::async, resend).share()] {
      return resent.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    };
  }

  std::uint64_t StagedBytes() {
    std::uint64_t bytes = 0;
    for (const pb::Node& node : cluster_.nodes)
      bytes += cluster_[node.id()].status().staged_bytes();
    return bytes;
  }

  pb::FeedReceipt FeedNewBatch(const pb::BuildPlan& plan) {
    expected_.push_back(NewBatch(std::ssize(expected_) + 1));
    return Feed(plan, expected_.back()).value();
  }

  Status Build(const pb::BuildPlan& plan, const std::vector<pb::FeedReceipt>& receipts) {
    for (const pb::Shard& added :
         SC_TRY(cluster::Build(*cluster_.admin, plan, table_, receipts,
                               std::bind_front(&BuildTest::Recall, this), district_nodes_))) {
      ShardLike(added).mutable_files()->MergeFrom(added.files());
    }
    return {};
  }

  void Load() {
    const pb::BuildPlan plan = Plan();
    Build(plan, {FeedNewBatch(plan)}).value();
  }

  // The nodes' disks stall until they have been found slow many times over.
  template <class Action>
  std::invoke_result_t<Action> WhileSlow(const std::vector<std::uint32_t>& nodes, Action action) {
    const auto set_slow = [&](bool is_slow) {
      for (const std::uint32_t node : nodes) {
        cluster_[node].starved_answers = 0;
        cluster_[node].is_starved = cluster_[node].disks.is_stalled = is_slow;
        cluster_[node].disks.is_stalled.notify_all();
      }
    };
    set_slow(true);
    auto outcome = std::async(std::launch::async, action);
    while (outcome.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready &&
           std::ranges::none_of(nodes,
                                [&](auto node) { return cluster_[node].starved_answers > 6; })) {
    }
    set_slow(false);
    return outcome.get();
  }

  pb::Shard& ShardLike(const pb::Shard& other) {
    return *std::ranges::find(*table_.mutable_shards(), store::ShardName::Of(other.key()),
                              [](const pb::Shard& own) { return store::ShardName::Of(own.key()); });
  }

  // The cubes are built while the runs still have the rows. Returns how many those were.
  std::uint64_t MarkAndPurge(const pb::RowDrop& rows) {
    net::Network& network = *cluster_.admin;
    const cluster::Nodes& nodes = cluster_.nodes;
    const std::vector<pb::Shard> shards(table_.shards().begin(), table_.shards().end());
    const auto facts =
        cluster::CountFacts(network, kChange, nodes, table_, shards, rows).value().facts();
    pb::Table marked = table_;
    cluster::Mark(marked, rows, facts);
    EXPECT_EQ(cluster::CountFacts(network, kChange, nodes, marked, shards, rows).value().facts(),
              0);
    cluster::ReplaceFiles(table_, cluster::Rebuild(network, kChange, nodes, marked).value());
    cluster::ReplaceFiles(table_,
                          cluster::DropRows(network, kChange, nodes, marked, shards, rows).value());
    return facts;
  }

  void ExpectTableHoldsExpectedFacts() {
    const Facts all = fragment::Concatenate(random_.schema, expected_);
    const std::vector<cube::Piece> pieces = cube::BuildPieces(table_.layout(), all);
    cluster::Files files(*cluster_.admin, cluster_.nodes);
    std::vector<Facts> runs;
    for (const pb::Shard& shard : table_.shards()) {
      std::vector<Bytes> contents;
      for (const pb::File& file : shard.files()) {
        EXPECT_EQ(std::set(file.holders().begin(), file.holders().end()).size(), 3);
        contents.push_back(files.Get(file).value());
      }
      if (shard.key().kind() == pb::SHARD_KIND_CUBE) {
        const std::vector whole = {Bytes::Own(pieces[shard.key().id()].bytes)};
        EXPECT_TRUE(CellsOf(contents) == CellsOf(whole));
        continue;
      }
      std::vector<fragment::RunEntities> entities;
      for (const Bytes& bytes : contents) {
        const auto run = fragment::Run::Open(bytes).value();
        entities.push_back(run->Entities().value());
        runs.push_back(run->Decode().value());
        EXPECT_TRUE(std::ranges::all_of(runs.back().entities, [&](std::int64_t entity) {
          return fragment::SliceHolds(SliceId{shard.key().id()}, entity);
        }));
      }
      std::vector<std::size_t> misfits;
      fragment::Numbering::Of(entities, misfits);
      EXPECT_TRUE(misfits.empty()) << "the runs of a slice number their entities differently";
      EXPECT_TRUE(std::ranges::all_of(shard.files(), &pb::File::is_tiled));
    }
    EXPECT_TRUE(Sorted(testing::RowsOf(fragment::Concatenate(random_.schema, runs))) ==
                Sorted(testing::RowsOf(all)));
  }

  testing::RandomTable random_{static_cast<std::uint64_t>(GetParam())};
  StorageNodes cluster_{5, 20'000};
  pb::Table table_;
  std::vector<Facts> expected_;
  cluster::Keeping keeping_{.most_bytes = 1 << 30};
  std::map<std::uint64_t, std::unique_ptr<cluster::Feeder>> feeders_;
  std::vector<pb::Recall> recalled_;
  std::size_t district_nodes_ = cluster::kDistrictNodes;
};

TEST_P(BuildTest, OnlyFeedsWithReceiptsCount) {
  ASSERT_GT(table_.layout().cube_fragments(), 0);
  const pb::BuildPlan plan = Plan(2);
  const pb::FeedReceipt first = FeedNewBatch(plan);
  Feed(plan, expected_.back()).value();
  const pb::FeedReceipt second = FeedNewBatch(plan);
  EXPECT_TRUE(Build(plan, {first, first}).error().Is(code::kInvalid));
  Build(plan, {first, second}).value();
  ExpectTableHoldsExpectedFacts();
  EXPECT_GT(cluster_[plan.slices(0).builders(0)].disks.spilled_bytes, 0);
}

TEST_P(BuildTest, ABuilderThatLostItsChunksFailsTheBuild) {
  const pb::BuildPlan plan = Plan();
  const pb::FeedReceipt first = FeedNewBatch(plan);
  StorageNode& builder = cluster_[plan.slices(0).builders(0)];
  builder.Kill();
  builder.Start();
  EXPECT_TRUE(Build(plan, {first, FeedNewBatch(plan)}).error().Is(code::kUnavailable));
}

TEST_P(BuildTest, AReserveTakesOverFromADeadBuilder) {
  const pb::BuildPlan plan = Plan(2);
  const pb::FeedReceipt first = FeedNewBatch(plan);
  cluster_[plan.slices(0).builders(0)].Kill();
  Build(plan, {first, FeedNewBatch(plan)}).value();
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, ReservesGetOnlyWhatAFeederCannotKeep) {
  const pb::BuildPlan plan = Plan(2);
  FeedNewBatch(plan);
  const std::uint64_t once = StagedBytes();
  keeping_.most_bytes = 0;
  Feed(plan, expected_.back()).value();
  EXPECT_NEAR(static_cast<double>(StagedBytes() - once) / once, 2, 0.1);
}

TEST_P(BuildTest, AThirdBuilderTakesOverFromTwoThatAreLost) {
  const pb::BuildPlan plan = Plan(2);
  std::vector receipts = {FeedNewBatch(plan)};
  cluster_[plan.slices(0).builders(GetParam() % 2)].Kill();
  receipts.push_back(FeedNewBatch(plan));
  cluster_[plan.slices(0).builders(1 - (GetParam() % 2))].Kill();
  Build(plan, receipts).value();
  ExpectTableHoldsExpectedFacts();
  EXPECT_TRUE(std::ranges::contains(recalled_, plan.slices(0).builders(2), &pb::Recall::builder));
}

TEST_P(BuildTest, CubesAreBuiltFromTheNewRunsIfAFragmentLosesBothItsBuilders) {
  Load();
  const pb::BuildPlan plan = Plan(2);
  const pb::FeedReceipt receipt = FeedNewBatch(plan);
  for (const std::uint32_t builder : plan.cubes(0).builders()) cluster_[builder].Kill();
  Build(plan, {receipt}).value();
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, AReserveJoinsKeptChunksToThoseThatDidNotFit) {
  const pb::BuildPlan plan = Plan(2);
  FeedNewBatch(plan);
  keeping_.most_bytes = StagedBytes() / 2;
  const pb::FeedReceipt receipt = Feed(plan, expected_.back()).value();
  cluster_[plan.slices(0).builders(0)].Kill();
  Build(plan, {receipt}).value();
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, AFeedThatKeepsNothingFailsWithoutASlicesFirstTwoBuilders) {
  const pb::BuildPlan plan = Plan(2);
  keeping_.most_bytes = 0;
  for (const int rank : {0, 1}) cluster_[plan.slices(0).builders(rank)].Kill();
  EXPECT_TRUE(Feed(plan, NewBatch(1)).error().Is(code::kUnavailable));
}

TEST_P(BuildTest, AFeederMayBeLostOnlyWithTheNodeOfItsOwnMachine) {
  const pb::BuildPlan plan = Plan(2);
  const std::uint32_t builder = plan.slices(0).builders(0);
  const pb::FeedReceipt from_elsewhere = Feed(plan, NewBatch(1)).value();
  keeping_.nodes_here = {builder};
  const pb::FeedReceipt from_here = FeedNewBatch(plan);
  feeders_.clear();
  cluster_[builder].Kill();
  EXPECT_TRUE(Build(plan, {from_here, from_elsewhere}).error().Is(code::kUnavailable));
  Build(plan, {from_here}).value();
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, CommonPathsServeThoughTwoOfTheirHoldersAreLost) {
  pb::BuildPlan plan = Plan(2);
  std::vector receipts = {FeedNewBatch(plan)};
  const std::uint64_t listed_bytes = StagedBytes();
  fragment::PathCounter counter;
  counter.Add(expected_.back());
  const pb::File& paths = *plan.mutable_common_paths() =
      cluster::Files(*cluster_.admin, cluster_.nodes)
          .Put(kChange, cluster_.NewShard(pb::SHARD_KIND_DICTIONARY, GetParam()),
               Bytes::Own(counter.Finish()))
          .value();
  expected_.push_back(Facts(expected_.back()));
  receipts.push_back(Feed(plan, expected_.back()).value());
  EXPECT_LT(StagedBytes() - listed_bytes, listed_bytes);
  cluster_[paths.holders(0)].Kill();
  cluster_[paths.holders(1)].Kill();
  Build(plan, receipts).value();
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, AFeedWaitsForASlowBuilderThatIsTheLast) {
  keeping_.most_bytes = 0;
  const pb::BuildPlan plan = Plan(2);
  const pb::FeedReceipt first = FeedNewBatch(plan);  // So that the next one spills.
  const std::uint32_t dead = plan.slices(0).builders(0);
  const std::uint32_t slow = plan.slices(0).builders(1);
  cluster_[dead].Kill();
  expected_.push_back(NewBatch(2));
  // It is the last only once the feed has found the other dead, so it says that it is slow then.
  cluster::DroppedBuilders dropped;
  std::once_flag found_dead;
  const auto drop = [&](std::uint32_t node, bool is_only_slow) {
    const bool may = dropped.Drop(plan.slices(), node, is_only_slow);
    if (node == dead) std::call_once(found_dead, [&] { cluster_[slow].is_starved = true; });
    return may;
  };
  const auto second = WhileSlow({slow}, [&] {
    cluster_[slow].is_starved = false;
    return Feed(plan, expected_.back(), drop);
  });
  ASSERT_TRUE(second) << second.error().cause;
  Build(plan, {first, *second}).value();
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, ALoneFeedKeepsOneOfTwoSlowBuilders) {
  keeping_.most_bytes = 0;
  const pb::BuildPlan plan = PlanOfTwoBuilders();
  const pb::FeedReceipt first = FeedNewBatch(plan);
  expected_.push_back(NewBatch(2));
  const auto second = WhileSlow({plan.slices(0).builders(0), plan.slices(0).builders(1)},
                                [&] { return Feed(plan, expected_.back()); });
  ASSERT_TRUE(second) << second.error().cause;
  Build(plan, {first, *second}).value();
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, PartsDoNotEachDropAnotherOfTwoSlowBuilders) {
  keeping_.most_bytes = 0;
  const pb::BuildPlan plan = Plan(3);
  std::vector receipts = {FeedNewBatch(plan)};
  cluster::DroppedBuilders dropped;
  const auto drop = std::bind_front(&cluster::DroppedBuilders::Drop, &dropped, plan.slices());
  for (const std::uint32_t builder : plan.slices(0).builders()) {
    expected_.push_back(NewBatch(std::ssize(expected_) + 1));
    const auto receipt = WhileSlow({builder}, [&] { return Feed(plan, expected_.back(), drop); });
    ASSERT_TRUE(receipt) << receipt.error().cause;
    receipts.push_back(*receipt);
  }
  EXPECT_LE(receipts[1].missed_size() + receipts[2].missed_size(), 1);
  ASSERT_TRUE(Build(plan, receipts));
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, ABuildReturnsToASlowBuilderThatIsTheLast) {
  const pb::BuildPlan plan = PlanOfTwoBuilders();
  const pb::FeedReceipt receipt = FeedNewBatch(plan);
  cluster_[plan.slices(0).builders(1)].Kill();
  const Status built =
      WhileSlow({plan.slices(0).builders(0)}, [&] { return Build(plan, {receipt}); });
  ASSERT_TRUE(built) << built.error().cause;
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, ReservesRaceABuilderThatAnswersButNeverEnds) {
  pb::BuildPlan plan = Plan(2);
  const pb::FeedReceipt receipt = FeedNewBatch(plan);
  const std::uint32_t builder = plan.slices(0).builders(0);
  std::vector<std::shared_ptr<net::Call>> held;
  const auto stuck = cluster_.authority.Join("node");
  stuck->Handle<pb::NodeStatusRequest>(
      {net::Role::kAdmin}, [](const auto&, const auto& call) { call->Respond(pb::NodeStatus()); });
  stuck->Handle<pb::BuildRequest>({net::Role::kAdmin},
                                  [&](const auto&, const auto& call) { held.push_back(call); });
  stuck->Listen("127.0.0.1:0").value();
  plan.mutable_nodes(static_cast<int>(builder))
      ->set_address(std::format("127.0.0.1:{}", stuck->port()));
  Build(plan, {receipt}).value();
  stuck->Stop();
  EXPECT_EQ(held.size(), 1);
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, SlicesThatShareChunksGetTheirOwnRowsFromAReserveToo) {
  google::protobuf::erase_if(*table_.mutable_shards(), [](const pb::Shard& shard) {
    return shard.key().kind() == pb::SHARD_KIND_SLICE;
  });
  for (std::uint32_t id = 32; id < 64; ++id) {
    *table_.add_shards() = cluster_.NewShard(pb::SHARD_KIND_SLICE, id);
  }
  pb::BuildPlan plan = Plan(2);
  cluster::ShareChunks(plan, 100'000'000, 400);
  EXPECT_TRUE(std::ranges::none_of(plan.slices(), &pb::BuildTarget::shares_chunks));
  cluster::ShareChunks(plan, 3000, 400);

  expected_.push_back(NewBatch(1, 1));
  const std::vector lone = {Feed(plan, expected_.back()).value()};
  const std::vector<pb::Shard> added = cluster::Build(*cluster_.admin, plan, table_, lone).value();
  EXPECT_EQ(added.size(), 1 + table_.layout().cube_fragments());
  cluster::AppendFiles(table_, added);

  const pb::FeedReceipt first = FeedNewBatch(plan);
  EXPECT_EQ(first.rows_size() - std::ranges::count(first.rows(), 0), cluster_.nodes.size());
  cluster_[plan.slices(0).builders(0)].Kill();
  Build(plan, {first, FeedNewBatch(plan)}).value();
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, DistrictsMergeTheSameCubesThoughOneOfTheirBuildersDies) {
  district_nodes_ = 2;
  Load();
  ExpectTableHoldsExpectedFacts();
  const pb::BuildPlan plan = Plan(2);
  const cluster::CubeDistricts districts(plan, district_nodes_);
  ASSERT_EQ(districts.size(), 2);
  const pb::FeedReceipt receipt = FeedNewBatch(plan);
  cluster_[districts.targets(GetParam() % 2)[0].builders(0)].Kill();
  Build(plan, {receipt}).value();
  ExpectTableHoldsExpectedFacts();
  for (const pb::Shard& shard : table_.shards()) {
    if (shard.key().kind() == pb::SHARD_KIND_CUBE) {
      EXPECT_EQ(shard.files_size(), 2);
    }
  }
}

TEST_P(BuildTest, DistrictsBuildLearnedCuboidsAddToThemAndTakeAway) {
  district_nodes_ = 2;
  Load();
  std::vector<cube::NewCuboid> added(5);
  for (int i = 0; i < std::ssize(added); ++i) {
    added[i].cuboid.add_levels(random_.schema.dimensions(i).levels(0).id());
    added[i].merge_ns = 1;
  }
  cube::AddCuboids(added, 3, *table_.mutable_layout());
  cluster::CuboidWork work{.fragments = cube::LearnedFragments(table_.layout()),
                           .district_nodes = district_nodes_};
  for (const std::uint32_t id : work.fragments) {
    *table_.add_shards() = cluster_.NewShard(pb::SHARD_KIND_CUBE, id);
  }
  const auto build = [&] {
    work.slices.assign(table_.shards().begin(), table_.shards().end());
    const std::vector<fragment::Facts> kept =
        work.gained.batches().empty() ? std::vector{expected_.back()} : expected_;
    work.facts = 0;
    for (const fragment::Facts& batch : kept) work.facts += batch.rows;
    const auto built =
        cluster::BuildCuboids(*cluster_.admin, kChange, cluster_.nodes, table_, work).value();
    cluster::ReplaceFiles(table_, built.shards);
    ASSERT_EQ(built.sizes.size(), added.size());
    for (const pb::LearnedCuboid& cuboid : table_.layout().learned()) {
      std::set<Value> labels;
      for (const fragment::Facts& batch : kept) {
        for (const Row& row : testing::RowsOf(batch))
          labels.insert(row.at(ColumnId{cuboid.levels(0)}));
      }
      EXPECT_EQ(built.sizes.at(cuboid.id()).cells(), labels.size());
    }
  };
  build();
  cluster::CuboidWork overdue = work;
  overdue.deadline = std::chrono::steady_clock::now();
  EXPECT_TRUE(cluster::BuildCuboids(*cluster_.admin, kChange + 1, cluster_.nodes, table_, overdue)
                  .error()
                  .Is(code::kCancelled));
  Load();
  work.gained.add_batches(2);
  build();
  work.gained.Clear();
  work.drop.add_batches(1);
  build();
}

TEST_P(BuildTest, ARoundOfCuboidsDoesNotStartAgainForNodesThatTurnSlow) {
  Load();
  cube::NewCuboid added{.merge_ns = 1};
  added.cuboid.add_levels(random_.schema.dimensions(0).levels(0).id());
  cube::AddCuboids({&added, 1}, 1, *table_.mutable_layout());
  const cluster::CuboidWork work{
      .fragments = {cube::kFirstLearnedFragment},
      .slices = {table_.shards().begin(), table_.shards().end()},
      .facts = expected_[0].rows,
      .may_retry = [] -> Status { return Fail(code::kConflict, "it started again"); }};
  *table_.add_shards() = cluster_.NewShard(pb::SHARD_KIND_CUBE, cube::kFirstLearnedFragment);
  std::vector<std::uint32_t> all;
  for (const pb::Node& node : cluster_.nodes)
    cluster_[all.emplace_back(node.id())].disks.is_stalled = true;
  const auto staged = [&] {
    std::uint64_t bytes = 0;
    for (const std::uint32_t node : all) bytes += cluster_[node].status().staged_bytes();
    return bytes;
  };
  const std::uint64_t before = staged();
  auto building = std::async(std::launch::async, [&] {
    return cluster::BuildCuboids(*cluster_.admin, kChange + 1, cluster_.nodes, table_, work);
  });
  while (building.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready &&
         staged() == before) {
  }
  const auto built = WhileSlow(all, [&] { return building.get(); });
  ASSERT_TRUE(built) << built.error().cause;
  EXPECT_EQ(built->sizes.size(), 1);
}

TEST_P(BuildTest, LoadsGoOnWithTwoNodesDownButNotThree) {
  cluster_[1].Kill();
  cluster_[2].Kill();
  Load();
  ExpectTableHoldsExpectedFacts();
  cluster_[3].Kill();
  EXPECT_TRUE(cluster::PlanBuild(*cluster_.admin, kChange, cluster_.nodes, table_)
                  .error()
                  .Is(code::kUnavailable));
}

TEST_P(BuildTest, ABuilderWhoseDisksFillUpStoresElsewhere) {
  const pb::BuildPlan plan = Plan(2);
  const pb::FeedReceipt receipt = FeedNewBatch(plan);
  const std::uint32_t full = plan.slices(0).builders(0);
  for (const char* disk : {"a", "b"}) cluster_[full].disks.Break(disk, code::kDiskFull);
  Build(plan, {receipt}).value();
  EXPECT_FALSE(std::ranges::contains(table_.shards(0).files(0).holders(), full));
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, ABuilderThatCannotStageMakesTheLoadPlanAgainWithoutIt) {
  const pb::BuildPlan plan = Plan();
  for (const int slice : {0, 2}) {
    StorageNode& builder = cluster_[plan.slices(slice).builders(0)];
    for (const char* disk : {"a", "b"}) builder.disks.Break(disk, code::kDiskFull);
    builder.store().CheckDisks();
  }
  Result<pb::FeedReceipt> fed;
  for (int feed = 0; fed && feed < 100; ++feed) fed = Feed(plan, NewBatch(1));
  ASSERT_FALSE(fed);
  EXPECT_TRUE(fed.error().Is(code::kUnavailable));

  cluster::Unstage(*cluster_.admin, plan);
  EXPECT_EQ(Plan().nodes_size(), 3);
  Load();
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, CompactionAndSplitsKeepEveryFact) {
  for (int batch = 0; batch < 3; ++batch) Load();
  for (int node = 0; node < 2; ++node) {
    cluster_[table_.shards(0).homes(node)].disks.FlipFirstByte(DigestOf(table_.shards(0).files(0)));
  }
  pb::Table merged = table_;
  merged.clear_shards();
  for (const pb::Shard& shard : table_.shards()) {
    cluster::Merge merge{.input = shard};
    if (&shard == &table_.shards(0)) {
      for (const int id : {4, 5})
        merge.outputs.push_back(cluster_.NewShard(shard.key().kind(), id));
    }
    const auto outputs =
        cluster::MergeFiles(*cluster_.admin, kChange, cluster_.nodes, table_, {&merge, 1}).value();
    for (const pb::Shard& output : outputs) EXPECT_EQ(output.files_size(), 1);
    merged.mutable_shards()->Add(outputs.begin(), outputs.end());
  }
  table_ = merged;
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, AMergeOfSomeRunsKeepsTheSlicesNumbersWhileALoadAddsMore) {
  for (int batch = 0; batch < 3; ++batch) Load();
  cluster::Merge merge{.input = table_.shards(0)};
  merge.input.mutable_files()->DeleteSubrange(0, 1);
  const auto merged =
      cluster::MergeFiles(*cluster_.admin, kChange, cluster_.nodes, table_, {&merge, 1}).value();
  Load();
  ASSERT_TRUE(cluster::ReplaceMerged(*table_.mutable_shards(0), merge.input, merged.at(0)));
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, DroppedRowsLeaveRunsAndCubes) {
  for (int batch = 0; batch < 3; ++batch) Load();
  pb::RowDrop drop;
  drop.add_batches(2);
  expected_.erase(expected_.begin() + 1);
  if (random_.schema.has_entity()) drop.add_entities(expected_[0].entities[0]);
  std::uint64_t left = 0;
  for (Facts& facts : expected_) {
    std::vector<std::uint32_t> kept;
    for (std::uint32_t row = 0; row < facts.rows; ++row) {
      if (facts.entities.empty() || facts.entities[row] != drop.entities(0)) kept.push_back(row);
    }
    facts = fragment::Take(facts, kept);
    left += kept.size();
  }
  EXPECT_EQ(MarkAndPurge(drop), (3 * 1500) - left);
  fragment::UsedValues used;
  for (const Facts& facts : expected_) used.Add(random_.schema, facts);
  const auto listed = [](const fragment::UsedValues& values) {
    const pb::DictionaryDelta message = values.ToMessage();
    std::multiset<std::pair<std::uint32_t, std::int64_t>> all;
    for (const pb::ColumnDelta& column : message.columns()) {
      for (const std::int64_t value : column.values()) all.emplace(column.id(), value);
    }
    return all;
  };
  const auto found = cluster::FindUsedValues(*cluster_.admin, kChange, cluster_.nodes, table_);
  EXPECT_TRUE(listed(found.value()) == listed(used));
  ExpectTableHoldsExpectedFacts();
}

TEST_P(BuildTest, ARunCanBeRewrittenInPiecesThatFitOnDifferentDisks) {
  Load();
  Load();
  const cluster::Merge merge{.input = table_.shards(0)};
  const auto merged =
      cluster::MergeFiles(*cluster_.admin, kChange, cluster_.nodes, table_, {&merge, 1}).value();
  pb::RowDrop drop;
  drop.add_batches(2);
  const auto cut =
      cluster::DropRows(*cluster_.admin, kChange, cluster_.nodes, table_, merged, drop, 4).value();
  EXPECT_GT(cut.at(0).files_size(), 1);
  std::uint64_t rows = 0;
  for (const pb::File& run : cut[0].files()) {
    EXPECT_LE(run.rows(), (merged[0].files(0).rows() / 4) + 1);
    rows += run.rows();
  }
  EXPECT_EQ(rows, merge.input.files(0).rows());
}

using LargeBuildTest = BuildTest;

TEST_P(LargeBuildTest, RunsAreCutToFitMemoryYetAnyTwoMerge) {
  const pb::BuildPlan plan = Plan();
  const Facts facts = NewBatch(1, 100'000);
  Build(plan, {Feed(plan, facts).value()}).value();
  const pb::Shard& half = table_.shards(0);
  ASSERT_EQ(half.files_size(), 2);
  std::uint64_t rows = 0;
  for (const pb::File& run : half.files()) {
    EXPECT_LE(run.rows(), fragment::MostRunRows(random_.schema, 0));
    rows += run.rows();
  }
  const cluster::Merge merge{.input = half};
  const auto merged =
      cluster::MergeFiles(*cluster_.admin, kChange, cluster_.nodes, table_, {&merge, 1}).value();
  ASSERT_EQ(merged.at(0).files_size(), 1);
  EXPECT_EQ(merged[0].files(0).rows(), rows);
}

TEST_P(LargeBuildTest, ARunTooLargeForMemoryIsRewrittenInPartsAndOnlyIfItLosesRows) {
  expected_ = {NewBatch(1, 100'000), NewBatch(2, 100)};
  const pb::BuildPlan plan = Plan();
  Build(plan, {Feed(plan, expected_[0]).value(), Feed(plan, expected_[1]).value()}).value();
  const cluster::Merge merge{.input = table_.shards(0)};
  const pb::Shard large =
      cluster::MergeFiles(*cluster_.admin, kChange, cluster_.nodes, table_, {&merge, 1})
          .value()
          .at(0);
  *table_.mutable_shards(0) = large;
  const std::uint64_t most_rows = fragment::MostRunRows(random_.schema, 0);
  ASSERT_GT(large.files(0).rows(), most_rows);

  const auto retract = [&](std::uint32_t batch) {
    pb::RowDrop drop;
    drop.add_batches(batch);
    return MarkAndPurge(drop);
  };
  EXPECT_EQ(retract(3), 0);
  EXPECT_EQ(table_.shards(0).SerializeAsString(), large.SerializeAsString());
  ExpectTableHoldsExpectedFacts();
  EXPECT_EQ(retract(2), 100);
  for (const pb::File& run : table_.shards(0).files()) EXPECT_LE(run.rows(), most_rows);
  expected_.pop_back();
  ExpectTableHoldsExpectedFacts();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeBuildTest, ::testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Seeds, BuildTest, ::testing::Range(0, 6));

}  // namespace
}  // namespace shellcube::node
