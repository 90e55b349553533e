// Races between commits, made to happen at an exact step, on real nodes.
#include "cluster/commit/change.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <limits>
#include <set>
#include <thread>

#include "base/file_digest.h"
#include "cluster/commit/arrivals.h"
#include "cluster/commit/bootstrap.h"
#include "cluster/commit/commit_rules.h"
#include "cluster/commit/place.h"
#include "cluster/commit/records.h"
#include "cluster/memory_catalog.h"
#include "cluster/placement/holders.h"
#include "cluster/placement/placement.h"
#include "cluster/witness/lineage.h"
#include "node/storage_nodes.h"

namespace shellcube::node {
namespace {

using cluster::Change;
using cluster::Effect;

class ChangeTest : public ::testing::Test {
 protected:
  ChangeTest() {
    const std::vector<pb::Node> nodes(nodes_.nodes.begin(), nodes_.nodes.end());
    const pb::Root first =
        cluster::StoreState(*nodes_.admin, 1, cluster::FirstState(nodes), {}).value();
    catalog_->Apply(cluster::ReplaceRoot(first, 0)).value();
    cluster::CommitChange(cluster_, {}, [&](pb::State& state) {
      pb::Shard& slice = *cluster::AddTable(state, {}).mutable_shards(0);
      slice.mutable_homes()->Assign(kOldHomes.begin(), kOldHomes.end());
      slice_ = slice;
      return Effect::kNewLayout;
    }).value();
  }
  ~ChangeTest() override { nodes_.admin->Stop(); }

  static constexpr std::array<std::uint32_t, 3> kOldHomes = {0, 1, 2};
  static constexpr std::array<std::uint32_t, 3> kNewHomes = {3, 4, 5};

  // `meanwhile` runs after the load has read its parent version, and before it first commits.
  cluster::SnapshotPtr Load(std::string text, std::function<void()> meanwhile = {}) {
    const auto change = Change::Begin(cluster_, {}).value();
    const pb::File run = files_.Put(change->id(), slice_, Bytes::Own(std::move(text))).value();
    return change
        ->Commit([&](pb::State& state) {
          *cluster::FindShard(state, slice_.key())->add_files() = run;
          if (meanwhile) std::exchange(meanwhile, nullptr)();
          return Effect::kNewEpoch;
        })
        .value();
  }

  void Move() {
    const auto change = Change::Begin(cluster_, {.moves_files = true}).value();
    const auto move = [&](pb::State& state) {
      pb::Shard& slice = *cluster::FindShard(state, slice_.key());
      slice.mutable_homes()->Assign(kNewHomes.begin(), kNewHomes.end());
      for (pb::File& file : *slice.mutable_files()) {
        for (const std::uint32_t home : kNewHomes)
          files_.Copy(change->id(), slice.key(), file, NodeId{home}).value();
        *file.mutable_holders() = slice.homes();
      }
      return Effect::kNewLayout;
    };
    change->Commit(move).value();
  }

  // As if every change had ended.
  void CleanUp(const pb::Root& root) {
    pb::CleanRequest order;
    order.set_horizon(std::numeric_limits<std::uint64_t>::max());
    *order.add_keep() = root.state();
    pb::State state = cluster::ReadState(*nodes_.admin, root).value();
    order.mutable_keep()->MergeFrom(cluster::FindShard(state, slice_.key())->files());
    for (const pb::Node& node : nodes_.nodes) nodes_[node.id()].store().Clean(order);
  }

  StorageNodes nodes_{6};
  cluster::Files files_{*nodes_.admin, nodes_.nodes};
  std::shared_ptr<cluster::MemoryCatalog> catalog_ = std::make_shared<cluster::MemoryCatalog>();
  cluster::Cluster cluster_{{}, *nodes_.admin, catalog_};
  pb::Shard slice_;
};

TEST_F(ChangeTest, ALoadThatLosesItsRaceToAMoveCopiesItsFileAfterTheOthers) {
  Load("first");
  pb::State state = Load("second", [&] { Move(); })->state;
  const pb::Shard& slice = *cluster::FindShard(state, slice_.key());
  ASSERT_EQ(slice.files_size(), 2);
  EXPECT_THAT(cluster::CompleteHolders(slice), ::testing::UnorderedElementsAreArray(kNewHomes));
  for (const std::uint32_t home : kNewHomes) {
    EXPECT_TRUE(nodes_[home].store().Read(DigestOf("second")));
  }
}

// A change writes its file to the old homes, which then leave.
class LeaversTest : public ChangeTest {
 protected:
  // As far as the order, the steward and any removal take it.
  void Drain(bool is_removed = false) {
    const auto is_old = [](std::uint32_t node) { return std::ranges::contains(kOldHomes, node); };
    cluster::CommitChange(cluster_, {}, [&](pb::State& state) {
      for (pb::Node& node : *state.mutable_nodes()) node.set_draining(is_old(node.id()));
      erase_if(*state.mutable_ring(), is_old);
      cluster::AssignHomes(state);
      *state.mutable_outgoing_witnesses() = state.witnesses();
      *state.mutable_witnesses() = state.ring();
      return Effect::kNewLayout;
    }).value();
    cluster::CommitChange(cluster_, {}, [&](pb::State& state) {
      state.clear_outgoing_witnesses();
      erase_if(*state.mutable_nodes(), [&](auto& node) { return is_removed && node.draining(); });
      return Effect::kNewLayout;
    }).value();
  }

  Status Commit() {
    SC_TRY(change_->Commit([&](pb::State& state) {
      *cluster::FindShard(state, slice_.key())->add_files() = run_;
      return Effect::kNewEpoch;
    }));
    return {};
  }

  void ExpectOnlyOnNewHomes(pb::State state) {
    EXPECT_THAT(cluster::FindShard(state, slice_.key())->files(0).holders(),
                ::testing::UnorderedElementsAreArray(kNewHomes));
    for (const std::uint32_t home : kNewHomes)
      EXPECT_TRUE(nodes_[home].store().Read(DigestOf(run_)));
  }

  const std::unique_ptr<Change> change_ = Change::Begin(cluster_, {.patience = {}}).value();
  const pb::File run_ = files_.Put(change_->id(), slice_, Bytes::Own("run")).value();
};

TEST_F(LeaversTest, ANewFileIsCopiedOffDrainedNodes) {
  Drain();
  ASSERT_TRUE(Commit());
  ExpectOnlyOnNewHomes(cluster_.Latest().value()->state);
}

TEST_F(LeaversTest, AFileThatWasConfirmedJustBeforeADrainIsCopiedToo) {
  ExpectOnlyOnNewHomes(Load("run", [&] { Drain(); })->state);
}

TEST_F(LeaversTest, AShardThatHasYetToMoveCanStillBeAnsweredFor) {
  Load("first");
  Drain();
  ASSERT_TRUE(Commit());
  pb::State state = cluster_.Latest().value()->state;
  const pb::Shard& slice = *cluster::FindShard(state, slice_.key());
  EXPECT_THAT(cluster::CompleteHolders(slice), ::testing::UnorderedElementsAreArray(kOldHomes));
  EXPECT_THAT(slice.files(1).holders(), ::testing::IsSupersetOf(kNewHomes));
}

TEST_F(LeaversTest, NobodyWaitsForDrainedNodesThatAreSwitchedOff) {
  Drain();
  for (const std::uint32_t node : kOldHomes) nodes_[node].Kill();
  EXPECT_TRUE(Commit().error().Is(code::kConflict));
}

TEST_F(LeaversTest, NobodyWaitsForRemovedNodes) {
  Drain(/*is_removed=*/true);
  EXPECT_TRUE(Commit().error().Is(code::kConflict));
}

TEST_F(LeaversTest, NobodyWaitsForThemAfterAnElectionEither) {
  Drain();
  for (const std::uint32_t node : kOldHomes) nodes_[node].Kill();
  catalog_->RestartFrom(catalog_->Copy());
  EXPECT_TRUE(Commit().error().Is(code::kConflict));
}

TEST_F(LeaversTest, NobodyWaitsForHoldersThatSayTheyHaveLostTheFile) {
  CleanUp(cluster_.Latest().value()->root);
  EXPECT_TRUE(Commit().error().Is(code::kConflict));
}

TEST_F(LeaversTest, ADrainedNodeIsNoSubstituteForTheState) {
  Drain();
  for (const char* disk : {"a", "b"}) nodes_[kNewHomes[0]].disks.Break(disk, code::kIo);
  EXPECT_FALSE(cluster::StoreState(*nodes_.admin, 1000, cluster_.Latest().value()->state, {}));
}

TEST_F(ChangeTest, UpkeepLetsACommandCommitThatHasLostARace) {
  const auto touch = [](pb::State&) { return Effect::kNewLayout; };
  std::atomic<int> commits = 0;
  const std::jthread upkeep([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      cluster::CommitChange(cluster_, {.fence = {{.key = "absent"}}}, touch).value();
      ++commits;
    }
  });
  int tries = 0;
  const auto slowly = [&](pb::State& state) -> Result<Effect> {
    if (++tries > 10) return Fail(code::kLimit, "it loses every race");
    // Long enough for upkeep to get in first, unless that is waiting.
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(500);
    for (const int before = commits;
         commits < before + 2 && (tries == 1 || std::chrono::steady_clock::now() < deadline);) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return touch(state);
  };
  EXPECT_TRUE(cluster::CommitChange(cluster_, {}, slowly));
  EXPECT_GT(tries, 1);
}

TEST_F(ChangeTest, QueriesGoOnIfTheWriteQuorumIsLostJustAfterACommit) {
  const pb::Root parent = Load("first")->root;
  pb::WitnessRequest request;
  *request.mutable_root() = cluster::EmptyChild({.root = parent}, 7);
  for (const pb::Node& node : nodes_.nodes) {
    if (node.id() < 3) {
      nodes_[node.id()].Kill();
    } else {
      nodes_.admin->Ask<pb::WitnessReply>(node.address(), request, {}, std::chrono::minutes(1))
          .value();
    }
  }
  EXPECT_EQ(cluster_.Published().value()->root.version(), parent.version());
}

TEST_F(ChangeTest, ACommitThatTheCatalogLostBeforeItsPublicationIsNotAcknowledged) {
  const pb::Root lost = cluster::EmptyChild({.root = Load("first")->root}, 7);
  catalog_->RestartFrom(catalog_->Copy());
  const pb::Root second = Load("second")->root;
  EXPECT_EQ(second.version(), lost.version() + 1);  // An empty version has taken that number.
  EXPECT_TRUE(cluster_.Publish(lost).error().Is(code::kConflict));
  EXPECT_TRUE(cluster_.Publish(second));
}

TEST_F(ChangeTest, WitnessesThatAreSplitBetweenRivalsSettleOnOne) {
  const pb::Root parent = Load("first")->root;
  const std::array rivals = {cluster::EmptyChild({.root = parent}, 7),
                             cluster::EmptyChild({.root = parent}, 8)};
  for (int i = 0; i < nodes_.nodes.size(); ++i) {
    pb::WitnessRequest request;
    *request.mutable_root() = rivals.at(i % 2);
    nodes_.admin
        ->Ask<pb::WitnessReply>(nodes_.nodes[i].address(), request, {}, std::chrono::minutes(1))
        .value();
  }
  ASSERT_EQ(parent.witnesses_size(), 6);  // Three and three, where publishing takes four.
  EXPECT_TRUE(cluster_.Publish(rivals[1]));
  EXPECT_TRUE(cluster_.Publish(rivals[0]).error().Is(code::kConflict));
}

TEST_F(ChangeTest, AfterALeaseThatCouldNotBeRenewedTheNextIsLonger) {
  const auto catalog = std::make_shared<cluster::MemoryCatalog>();
  catalog->RestartFrom(catalog_->Copy());
  std::atomic<int> renewals = 0;
  catalog->on_renew = [&]() -> Result<bool> {
    ++renewals;
    renewals.notify_all();
    return Fail(code::kUnavailable, "the leader is out of reach");
  };
  cluster::Cluster writer({}, *nodes_.admin, catalog);
  const auto lifetime_of_a_change = [&](int outlasted_renewals) {
    const auto change = Change::Begin(writer, {.lifetime = std::chrono::seconds(1)}).value();
    for (int seen = 0; seen < outlasted_renewals; seen = renewals) renewals.wait(seen);
    return cluster::ChangesIn(catalog->List(cluster::kChangesPrefix).value())
        ->front()
        .record.lifetime_s();
  };
  EXPECT_EQ(lifetime_of_a_change(12),
            1);  // They are 200 ms apart, and the pin's lease has some too.
  EXPECT_EQ(lifetime_of_a_change(0), 2);
}

TEST_F(ChangeTest, ALongLeaseKeepsItsLockOnlyWhileItsProcessLives) {
  cluster::ChangeOptions append{.lock = pb::TABLE_LOCK_APPEND,
                                .lock_patience = std::chrono::seconds(1)};
  cluster::Cluster cut_off({}, *nodes_.admin, catalog_);
  cut_off.starved_changes() = 6;
  auto change = Change::Begin(cut_off, append).value();
  EXPECT_TRUE(Change::Begin(cluster_, append).error_or(Error()).Is(code::kConflict));

  change->SetShared(true);  // So it goes as in a crash, revoking nothing.
  change.reset();
  catalog_->RunOut(append.lifetime);
  append.lock_patience = std::chrono::minutes(1);
  EXPECT_TRUE(Change::Begin(cluster_, append));
}

TEST_F(ChangeTest, APublishedCommitThatTheCatalogLostIsPutBack) {
  const auto earlier = Change::Begin(cluster_, {}).value();
  const cluster::MemoryCatalog::Disk old = catalog_->Copy();
  Load("first");
  catalog_->RestartFrom(old);
  EXPECT_TRUE(
      earlier->Commit([](pb::State&) { return Effect::kNewEpoch; }).error().Is(code::kConflict));
  EXPECT_EQ(Load("second")->root.epoch(), 2);
}

TEST_F(ChangeTest, NoIdIsGivenTwiceHoweverOftenTheCatalogGoesBack) {
  const cluster::MemoryCatalog::Disk old = catalog_->Copy();
  std::set<std::uint64_t> ids;
  for (int life = 0; life < 4; ++life) {
    for (int i = 0; i < 4; ++i) {
      EXPECT_TRUE(ids.insert(Change::Begin(cluster_, {}).value()->id()).second) << life;
    }
    catalog_->RestartFrom(old);
  }
}

TEST_F(ChangeTest, IdsGoOnRisingInACatalogThatTheRootWasCopiedTo) {
  const std::uint64_t last = Change::Begin(cluster_, {}).value()->id();
  const cluster::MemoryCatalog::Disk old = catalog_->Copy();
  catalog_->RestartFrom({.term = old.term - 1});
  catalog_->Put(cluster::kRootKey, old.entries.at(cluster::kRootKey).value).value();
  EXPECT_GT(Change::Begin(cluster_, {}).value()->id(), last);
}

TEST_F(ChangeTest, ALoadOutlivesAnElectionAndAMoveDoesNot) {
  const auto move = Change::Begin(cluster_, {.moves_files = true}).value();
  const auto elect = [&] {
    catalog_->RestartFrom(catalog_->Copy());
    Change::Begin(cluster_, {}).value();
  };
  EXPECT_EQ(Load("first", elect)->root.epoch(), 1);
  EXPECT_TRUE(
      move->Commit([](pb::State&) { return Effect::kNewLayout; }).error().Is(code::kConflict));
}

// The writer pauses before each of its calls in turn. Its lease ends, clean-up deletes what it may,
// and the catalog goes back to before that.
TEST_F(ChangeTest, AWriterThatTheCatalogBringsBackNeverCommitsDeletedFiles) {
  int calls_left = -1;
  const auto catalog = std::make_shared<cluster::MemoryCatalog>();
  catalog->RestartFrom(catalog_->Copy());
  const auto test_thread = std::this_thread::get_id();
  catalog->before_apply = [&, self = catalog.get()](const cluster::Transaction&) {
    if (std::this_thread::get_id() != test_thread || calls_left-- != 0) return;
    const cluster::StoredRoot stored = cluster::ReadRoot(*self).value();
    if (!stored.MayHaveLostChild()) CleanUp(stored.root);
    self->RestartFrom(self->Copy());
  };
  cluster::Cluster writer({}, *nodes_.admin, catalog);
  for (int pause_at = 0; pause_at < 4; ++pause_at) {
    const auto change = Change::Begin(writer, {.patience = {}}).value();
    const pb::File run =
        files_.Put(change->id(), slice_, Bytes::Own(std::to_string(pause_at))).value();
    calls_left = pause_at;
    std::ignore = change->Commit([&](pb::State& state) {
      *cluster::FindShard(state, slice_.key())->add_files() = run;
      return Effect::kNewEpoch;
    });
    calls_left = -1;
    auto state = cluster::ReadState(*nodes_.admin, cluster::ReadRoot(*catalog).value().root);
    ASSERT_TRUE(state) << pause_at;
    for (const pb::File& file : cluster::FindShard(*state, slice_.key())->files()) {
      EXPECT_TRUE(files_.Get(file)) << pause_at;
    }
  }
}

// An etcd that is restored from a snapshot may well be in the same term as before.
TEST_F(ChangeTest, AWriterThatASnapshotBringsBackNeverCommitsDeletedFiles) {
  constexpr std::chrono::seconds kLifetime{1};
  const auto catalog = std::make_shared<cluster::MemoryCatalog>();
  catalog->RestartFrom(catalog_->Copy());
  std::atomic<bool> is_paused = false;
  catalog->on_renew = [&] {
    is_paused.wait(true);
    return true;
  };
  std::atomic<bool> pauses_at_notice = false;
  catalog->before_apply = [&, self = catalog.get()](const cluster::Transaction& transaction) {
    if (transaction.puts.empty() || transaction.puts[0].key != cluster::kProposalKey ||
        !pauses_at_notice.exchange(false)) {
      return;
    }
    is_paused = true;
    std::this_thread::sleep_for(2 * kLifetime);
    CleanUp(cluster::ReadRoot(*self).value().root);
    is_paused = false;
    is_paused.notify_all();
  };
  cluster::Cluster writer({}, *nodes_.admin, catalog);
  const auto change = Change::Begin(writer, {.lifetime = kLifetime, .patience = {}}).value();
  const pb::File run = files_.Put(change->id(), slice_, Bytes::Own("run")).value();
  pauses_at_notice = true;
  EXPECT_FALSE(change->Commit([&](pb::State& state) {
    *cluster::FindShard(state, slice_.key())->add_files() = run;
    return Effect::kNewEpoch;
  }));
  EXPECT_EQ(cluster::ReadRoot(*catalog).value().root.epoch(), 0);
}

TEST_F(ChangeTest, AnOrderFromBeforeTheCatalogWentBackSparesWhatIsThenCommitted) {
  std::vector<pb::CleanRequest> orders(nodes_.nodes.size());
  const auto change = Change::Begin(cluster_, {}).value();
  const pb::File run = files_.Put(change->id(), slice_, Bytes::Own("run")).value();
  for (std::size_t node = 0; node < orders.size(); ++node) {
    const pb::NodeStatus status = nodes_[node].store().Describe();
    orders[node].set_horizon(change->id() + 1);
    orders[node].mutable_as_of()->set_incarnation(status.incarnation());
    orders[node].mutable_as_of()->set_writes(status.writes());
  }
  catalog_->RestartFrom(catalog_->Copy());
  change
      ->Commit([&](pb::State& state) {
        *cluster::FindShard(state, slice_.key())->add_files() = run;
        return Effect::kNewEpoch;
      })
      .value();
  for (std::size_t node = 0; node < orders.size(); ++node) nodes_[node].store().Clean(orders[node]);
  for (const std::uint32_t node : run.holders()) {
    EXPECT_TRUE(nodes_[node].store().Read(DigestOf(run)));
  }
}

TEST_F(ChangeTest, AnOutageOfTheWholeCatalogLengthensNoLease) {
  struct CutOff : cluster::Catalog {
    Result<cluster::Outcome> Apply(const cluster::Transaction& transaction) override {
      return is_cut ? Silence() : inner->Apply(transaction);
    }
    Result<cluster::LeaseId> Grant(std::chrono::seconds time) override {
      return inner->Grant(time);
    }
    Result<bool> Renew(cluster::LeaseId /*lease*/) override {
      ++renewals;
      renewals.notify_all();
      return is_cut ? Result<bool>(Silence()) : true;
    }
    Status Revoke(cluster::LeaseId lease) override { return inner->Revoke(lease); }
    static std::unexpected<Error> Silence() { return Fail(code::kUnavailable, "it is cut off"); }

    std::shared_ptr<cluster::Catalog> inner;
    std::atomic<bool> is_cut = false;
    std::atomic<int> renewals = 0;
  };
  const auto catalog = std::make_shared<CutOff>();
  catalog->inner = catalog_;
  cluster::Cluster writer({}, *nodes_.admin, catalog);
  auto change = Change::Begin(writer, {.lifetime = std::chrono::seconds(1)}).value();
  catalog->is_cut = true;
  for (int seen = 0; seen < 16; seen = catalog->renewals) catalog->renewals.wait(seen);
  change.reset();
  catalog->is_cut = false;
  change = Change::Begin(writer, {.lifetime = std::chrono::seconds(1)}).value();
  const auto changes = cluster::ChangesIn(catalog->List(cluster::kChangesPrefix).value());
  EXPECT_EQ(changes->front().record.lifetime_s(), 1);
}

TEST_F(ChangeTest, AChangeNeverCommitsOnABaseFromBeforeTheCatalogWasPutRight) {
  const cluster::MemoryCatalog::Disk old = catalog_->Copy();
  const pb::Root lost = Load("first")->root;
  for (int reads_before = 0; reads_before < 3; ++reads_before) {
    const auto catalog = std::make_shared<cluster::MemoryCatalog>();
    catalog->RestartFrom(old);
    int reads = 0;
    catalog->before_apply = [&, self = catalog.get()](const cluster::Transaction& transaction) {
      if (transaction.read_prefixes != std::vector<std::string>{cluster::kRootKey} ||
          reads++ != reads_before) {
        return;
      }
      const auto revision = old.entries.at(cluster::kRootKey).modified;
      self->Apply(cluster::RestoreRoot(lost, revision)).value();
    };
    cluster::Cluster writer({}, *nodes_.admin, catalog);
    const auto change = Change::Begin(writer, {}).value();
    const auto committed = change->Commit([](pb::State&) { return Effect::kNone; });
    EXPECT_TRUE(!committed || change->base()->root.epoch() == lost.epoch()) << reads_before;
  }
}

// Its writer's first commit goes to `instead_`, and gets no answer.
class LostAnswerTest : public ChangeTest {
 protected:
  struct Link : cluster::Catalog {
    explicit Link(LostAnswerTest& test) : test(test) {}
    Result<cluster::Outcome> Apply(const cluster::Transaction& transaction) override {
      const auto silence = Fail(code::kUnavailable, "the catalog is silent");
      if (test.is_cut_) return silence;
      const bool is_commit = std::ranges::contains(transaction.puts, cluster::kRootKey,
                                                   &cluster::Transaction::Put::key);
      if (!is_commit || !test.instead_) return test.catalog_->Apply(transaction);
      std::exchange(test.instead_, nullptr)(transaction);
      return silence;
    }
    Result<cluster::LeaseId> Grant(std::chrono::seconds time) override {
      return test.catalog_->Grant(time);
    }
    Result<bool> Renew(cluster::LeaseId /*lease*/) override { return true; }
    Status Revoke(cluster::LeaseId lease) override { return test.catalog_->Revoke(lease); }
    LostAnswerTest& test;
  };

  Result<cluster::SnapshotPtr> Commit(std::function<void(const cluster::Transaction&)> instead) {
    instead_ = std::move(instead);
    return cluster::CommitChange(writer_, {.patience = {}},
                                 [](pb::State&) { return Effect::kNewEpoch; });
  }
  void EndLeases() { catalog_->RunOut(std::chrono::hours(1)); }

  std::function<void(const cluster::Transaction&)> instead_;
  std::atomic<bool> is_cut_ = false;
  cluster::Cluster writer_{{}, *nodes_.admin, std::make_shared<Link>(*this)};
};

TEST_F(LostAnswerTest, ACommitIsFoundAfterMoreVersionsThanARootLists) {
  const auto committed = Commit([&](const cluster::Transaction& commit) {
    catalog_->Apply(commit).value();
    EndLeases();
    for (int version = 0; version < cluster::kLineageLength; ++version) {
      RuleOutLostChild(cluster_, cluster::ReadRoot(*catalog_).value(), std::chrono::minutes(1))
          .value();
    }
    Load("later");
  });
  ASSERT_TRUE(committed) << committed.error().cause;
  EXPECT_EQ((*committed)->root.epoch(), 1);
  EXPECT_EQ(cluster_.Latest().value()->root.epoch(), 2);
}

TEST_F(LostAnswerTest, AnotherCommandsCommitIsNotTakenForItsOwn) {
  const auto committed = Commit([&](const cluster::Transaction&) {
    EndLeases();
    Load("other");
  });
  EXPECT_TRUE(committed.error_or(Error()).Is(code::kConflict));
}

TEST_F(LostAnswerTest, ACommitThatIsSaidToHaveFailedIsNeverPublished) {
  cluster::MemoryCatalog::Disk with_it;
  const auto committed = Commit([&](const cluster::Transaction& commit) {
    const cluster::MemoryCatalog::Disk without = catalog_->Copy();
    catalog_->Apply(commit).value();
    with_it = catalog_->Copy();
    catalog_->RestartFrom(without);
    EndLeases();
  });
  EXPECT_TRUE(committed.error_or(Error()).Is(code::kConflict));
  catalog_->RestartFrom(with_it);
  EXPECT_EQ(cluster_.Latest().value()->root.epoch(), 0);
}

TEST_F(LostAnswerTest, AnOutcomeThatCannotBeLearntIsSaidToBeUnknown) {
  const auto committed = Commit([&](const cluster::Transaction&) { is_cut_ = true; });
  EXPECT_TRUE(committed.error_or(Error()).Is(code::kOutcomeUnknown));
}

cluster::ChangeOptions InTurn(cluster::Order order) {
  return {.table = TableId{1},
          .lock = pb::TABLE_LOCK_REWRITE,
          .place = std::make_shared<cluster::Place>(),
          .order = order};
}

Effect NewEpoch(pb::State& /*state*/) { return Effect::kNewEpoch; }

TEST_F(ChangeTest, CommandsCommitInOrderOfArrivalHoweverOftenTheFirstTriesAgain) {
  cluster::ChangeOptions first = InTurn(cluster::Order::kOverrides);
  Change::Begin(cluster_, first).value();
  std::vector<std::future<std::uint64_t>> later;
  for (int count = 0; count < 3; ++count) {
    cluster::ChangeOptions options = InTurn(cluster::Order::kOverrides);
    Change::Queue(cluster_, options).value();
    later.push_back(std::async(std::launch::async, [this, options = std::move(options)] mutable {
      return CommitChange(cluster_, std::move(options), NewEpoch).value()->root.epoch();
    }));
  }
  for (int tries = 0; tries < 3; ++tries) Change::Begin(cluster_, first).value();
  EXPECT_EQ(CommitChange(cluster_, std::move(first), NewEpoch).value()->root.epoch(), 1);
  for (std::uint64_t epoch = 2; auto& one : later) EXPECT_EQ(one.get(), epoch++);
}

TEST_F(ChangeTest, ACommandThatFindsTheCatalogEmptyYieldsToNoEarlierOne) {
  const auto command = [] {
    return cluster::ChangeOptions{.topics = {{"table", cluster::Order::kOverrides}},
                                  .arrival = std::make_shared<cluster::Arrival>()};
  };
  const auto touch = [](pb::State&) { return Effect::kNewLayout; };
  const pb::Root root = cluster::CommitChange(cluster_, command(), touch).value()->root;
  catalog_->RestartFrom({});
  const cluster::ChangeOptions later = command();
  const Status reached = later.arrival->Reach(cluster_);
  catalog_->Apply(cluster::RestoreRoot(root, 0)).value();
  if (!reached) later.arrival->Reach(cluster_).value();
  EXPECT_TRUE(cluster::CheckArrival(*catalog_, later));
}

TEST_F(ChangeTest, AnOvertakenCommandCommitsOnlyIfTheOrderMakesNoDifference) {
  using enum cluster::Order;
  for (const cluster::Order older : {kAny, kAdds, kOverrides}) {
    for (const cluster::Order newer : {kAny, kAdds, kOverrides}) {
      const cluster::ChangeOptions first = InTurn(older);
      Change::Queue(cluster_, first).value();
      catalog_->RunOut(first.lifetime);
      CommitChange(cluster_, InTurn(newer), NewEpoch).value();
      const bool matters = older != kAny && newer != kAny && (older != kAdds || newer != kAdds);
      EXPECT_EQ(CommitChange(cluster_, first, NewEpoch).error_or(Error()).sqlstate,
                matters ? code::kOvertaken : "");
    }
  }
}

}  // namespace
}  // namespace shellcube::node
