#include "controller/layout_world.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/file_digest.h"
#include "cluster/commit/bootstrap.h"
#include "cluster/placement/placement.h"
#include "controller/health.h"

namespace shellcube::controller {

using namespace std::chrono_literals;
using cluster::Effect;
using cluster::kCopies;
using std::ranges::elements_of;

LayoutWorld::LayoutWorld(std::uint64_t seed, std::uint32_t nodes, Catalog catalog)
    : World(seed), mode_(catalog), nodes_(nodes) {
  std::vector<pb::Node> members(nodes);
  for (std::uint32_t id = 0; id < nodes; ++id) members[id].set_id(id);
  pb::State state = cluster::FirstState(members);
  cluster::AddTable(state, {});
  rows_per_batch_ = cluster::WantedSlices(state);

  pb::File file = NewFile({});
  for (std::uint32_t id = 0; id < kCopies; ++id) {
    file.add_holders(id);
    nodes_[id].tags[DigestOf(file)] = 0;
  }
  published_ = pinned_ = proposed_[DigestOf(file)] =
      std::make_shared<cluster::Snapshot>(cluster::RootOf(state, file), state);
  Apply(cluster::ReplaceRoot(published_->root, 0));
}

void LayoutWorld::Run(Millis stormy_time) {
  // There may be two controllers that both think they lead.
  for (int controller = OneIn(2) ? 1 : 0; controller >= 0; --controller) {
    Liveness& seen = controllers_[controller];
    for (Actor& actor :
         std::array{Survey(seen), Steward(seen), Move(seen), Compact(seen), Clean()}) {
      Spawn(std::move(actor));
    }
  }
  for (Actor& actor : std::array{Load(), Load(), Query(), Operate(), Disturb()})
    Spawn(std::move(actor));
  RunFor(stormy_time);
  calm_ = true;
  for (const Millis deadline = now() + 15min; !IsSettled() && !testing::Test::HasFailure();
       RunFor(5s)) {
    ASSERT_LT(now(), deadline) << HealthOf(*latest_, controllers_[0]).ShortDebugString();
  }
}

// Now and then, a long pause.
Millis LayoutWorld::Step() { return UpTo(!calm_ && OneIn(20) ? 20s : 100ms); }

void LayoutWorld::Send(std::uint32_t node, const std::function<void(Node&)>& arrive) {
  for (int copies = calm_ ? 1 : OneIn(50) ? 0 : OneIn(20) ? 2 : 1; copies > 0; --copies) {
    After(UpTo(!calm_ && OneIn(50) ? 30s : 100ms), [=, this] {
      if (nodes_[node].up) arrive(nodes_[node]);
    });
  }
}

void LayoutWorld::Apply(const cluster::Transaction& transaction) {
  for (const auto& guard : transaction.guards) {
    const cluster::Entry entry =
        catalog_.contains(guard.key) ? catalog_[guard.key] : cluster::Entry();
    if ((guard.field == guard.kCreated ? entry.created : entry.modified) != guard.revision) return;
  }
  ++revision_;
  for (const std::string& key : transaction.deleted_keys) catalog_.erase(key);
  for (const auto& put : transaction.puts) {
    const std::uint64_t created =
        catalog_.contains(put.key) ? catalog_[put.key].created : revision_;
    catalog_[put.key] = {put.key, put.value, created, revision_, put.lease};
    if (put.key != cluster::kRootKey) continue;
    latest_ = proposed_.at(DigestOf(cluster::DecodeRoot(put.value)->state()));
    CheckFiles(*latest_);
    CheckRows(latest_->state);
  }
}

void LayoutWorld::Expire(const std::string& key) {
  if (mode_ != Catalog::kSound) {
    After(UpTo(15s), [this, copy = catalog_] {
      if (calm_ || copy.at(cluster::kRootKey).modified != ReadRoot().revision) return;
      catalog_ = copy;
      ++term_;
      for (const cluster::OpenChange& change : Changes()) {
        const std::string revived = cluster::KeyUnder(cluster::kChangesPrefix, change.lease);
        After(20s, [this, revived] { Apply({.deleted_keys = {revived}}); });
      }
    });
  }
  Apply({.deleted_keys = {key}});
}

cluster::StoredRoot LayoutWorld::ReadRoot() {
  cluster::Outcome read{.term = term_, .reads = {{catalog_.at(cluster::kRootKey)}}};
  if (catalog_.contains(cluster::kProposalKey)) {
    read.reads[0].push_back(catalog_.at(cluster::kProposalKey));
  }
  return *cluster::RootIn(read);
}

std::vector<cluster::OpenChange> LayoutWorld::Changes() {
  std::vector<cluster::Entry> entries;
  for (const auto& [key, entry] : catalog_) {
    if (key.starts_with(cluster::kChangesPrefix)) entries.push_back(entry);
  }
  return *cluster::ChangesIn(entries);
}

// The same rows give the same name. A state's file has none, and a name of its own.
pb::File LayoutWorld::NewFile(Rows rows) {
  std::ranges::sort(rows);
  const std::string_view bytes(reinterpret_cast<const char*>(rows.data()), 8 * rows.size());
  const Digest name = rows.empty() ? Digest{.low = Random()} : DigestOf(bytes);
  pb::File file = FileNamed(name, rows.size());
  file.set_rows(rows.size() * 10'000);
  file.set_is_tiled(true);
  contents_[name] = std::move(rows);
  return file;
}

int LayoutWorld::RealCopies(const pb::File& file) {
  return static_cast<int>(std::ranges::count_if(
      file.holders(), [&](std::uint32_t id) { return nodes_[id].tags.contains(DigestOf(file)); }));
}

Actor LayoutWorld::Store(const Session& session, std::vector<Write> writes,
                         std::set<Write>& synced) {
  const auto replies = std::make_shared<std::set<Write>>();
  const std::uint64_t change = session.change.revision;
  for (const auto& [id, file] : writes) {
    Send(id, [=, this](const Node& receiver) {
      After(UpTo(100ms), [=, this, incarnation = receiver.incarnation] {
        Node& node = nodes_[id];  // A crash loses what isn't synced yet.
        if (node.incarnation != incarnation || now() < node.full_until) return;
        node.tags[file] = std::max(node.tags[file], change);
        node.written[file] = now();
        // A revived change doesn't stand in for a later one, whose copy a fault has destroyed.
        std::uint64_t& highest = node.highest_tags[file];
        highest = std::max(highest, change);
        const bool protects = mode_ == Catalog::kSound || change == highest;
        // A late write of a change that has ended brings a lost file back, but doesn't protect it.
        if (protects && node.destroyed.contains(file) &&
            std::ranges::contains(Changes(), change, &cluster::OpenChange::revision))
          node.destroyed.erase(file);
        if (calm_ || !OneIn(50)) replies->emplace(id, file);
      });
    });
  }
  co_yield 250ms;
  synced = *replies;
}

// Gives each file three holders that still have it: its homes, or substitutes.
Actor LayoutWorld::Spread(Session& session, const pb::State& state,
                          std::vector<pb::Shard>& shards) {
  for (int attempt = 0; attempt < 12; ++attempt) {
    std::vector<Write> writes;
    std::vector<pb::File*> files;
    for (pb::Shard& shard : shards) {
      for (pb::File& file : *shard.mutable_files()) {
        auto& holders = *file.mutable_holders();
        holders.erase(std::ranges::remove_if(holders,
                                             [&](std::uint32_t id) {
                                               return !nodes_[id].up ||
                                                      !nodes_[id].tags.contains(DigestOf(file));
                                             })
                          .begin(),
                      holders.end());
        if (term_ != session.first_term) {
          for (const std::uint32_t id : holders) nodes_[id].written[DigestOf(file)] = now();
        }
        for (int i = holders.size(); i < kCopies; ++i) {
          const std::uint32_t any = state.nodes(static_cast<int>(Below(state.nodes_size()))).id();
          writes.emplace_back(attempt == 0 ? shard.homes(i) : any, DigestOf(file));
          files.push_back(&file);
        }
      }
    }
    session.stored = writes.empty();
    if (session.stored) co_return;
    std::set<Write> synced;
    co_yield elements_of(Store(session, writes, synced));
    for (std::size_t i = 0; i < writes.size(); ++i) {
      if (synced.contains(writes[i]) &&
          !std::ranges::contains(files[i]->holders(), writes[i].first)) {
        files[i]->add_holders(writes[i].first);
      }
    }
  }
}

Actor LayoutWorld::Begin(Session& session, pb::TableLock lock) {
  cluster::OpenChange& change = session.change;
  change.record.set_lock(lock);
  change.lease = cluster::LeaseId(revision_);
  const std::string key = cluster::KeyUnder(cluster::kChangesPrefix, change.lease);
  Apply({.puts = {{key, change.record.SerializeAsString(), change.lease}}});
  change.revision = revision_;
  session.first_term = term_;
  // It may expire at any moment, as when its process pauses.
  if (!calm_ && OneIn(5)) After(UpTo(3s), [this, key] { Expire(key); });
  while (cluster::Blocker(Changes(), change) != nullptr) co_yield 200ms;
  session.base = latest_;
}

Actor LayoutWorld::CommitAndEnd(Session& session, cluster::Mutation mutation, bool moves_files) {
  const std::string key = cluster::KeyUnder(cluster::kChangesPrefix, session.change.lease);
  co_yield Step();
  for (int attempt = 0; attempt < 8 && !session.acknowledged && catalog_.contains(key); ++attempt) {
    const cluster::SnapshotPtr parent = published_ = latest_;
    const std::uint64_t parent_revision = catalog_[cluster::kRootKey].modified;
    const std::uint64_t term = term_;
    if (moves_files && term != session.first_term) break;
    pb::State state = parent->state;
    const Effect effect = *mutation(state);
    session.acknowledged = effect == Effect::kNone;
    if (session.acknowledged) break;
    cluster::Advance(state, effect);
    if (!moves_files) cluster::KeepHolders(parent->state, state);

    std::vector<pb::Shard> added = cluster::NewFiles(parent->state, state);
    *added.emplace_back().mutable_homes() = state.witnesses();
    *added.back().add_files() = NewFile({});
    co_yield elements_of(Spread(session, state, added));
    if (!session.stored) break;
    EXPECT_TRUE(cluster::ApplyHolders(added, added, state));
    pb::Root root = cluster::RootOf(state, added.back().files(0));
    root.set_catalog_term(term);
    const auto proposal = std::make_shared<cluster::Snapshot>(root, std::move(state));
    proposed_[DigestOf(root.state())] = proposal;

    const cluster::Transaction commit = cluster::CommitOf(root, parent_revision, session.change);
    if (mode_ == Catalog::kGoesBack) {
      co_yield Step();
      const std::uint64_t before = revision_;
      Apply(cluster::NoticeOf(commit));
      if (revision_ == before || term_ != term) continue;
    }
    co_yield Step();
    Apply(commit);
    After(Step(), [this, commit] { Apply(commit); });  // A repeat.
    co_yield Step();
    if (!calm_ && OneIn(10)) break;  // The writer dies.
    session.acknowledged = std::ranges::any_of(Changes(), [&](const cluster::OpenChange& change) {
      return change.lease == session.change.lease &&
             change.record.committed_version() == root.version();
    });
    if (session.acknowledged && published_->root.version() < root.version()) published_ = proposal;
  }
  Apply({.deleted_keys = {key}});
}

void LayoutWorld::CheckFiles(const cluster::Snapshot& snapshot) {
  const auto check = [&](const pb::File& file) {
    ASSERT_GE(file.holders_size(), kCopies);
    for (const std::uint32_t id : file.holders()) {
      ASSERT_EQ(std::ranges::count(file.holders(), id), 1);
      ASSERT_TRUE(nodes_[id].tags.contains(DigestOf(file)) ||
                  nodes_[id].destroyed.contains(DigestOf(file)))
          << "clean-up took a file of version " << snapshot.root.version() << " from node " << id;
    }
    ASSERT_TRUE(&snapshot != latest_.get() || RealCopies(file) > 0) << "a file is lost";
  };
  check(snapshot.root.state());
  for (const pb::Shard& shard : cluster::ShardsOf(snapshot.state))
    std::ranges::for_each(shard.files(), check);
}

// Each committed batch's rows are there once, in their own slices.
void LayoutWorld::CheckRows(const pb::State& state) {
  ASSERT_GE(state.tables(0).batches(), acknowledged_batches_);
  ASSERT_EQ(state.epoch(), state.tables(0).batches());
  std::uint64_t difference = 0;
  for (std::uint64_t row = 1; row <= state.epoch() * rows_per_batch_; ++row) difference += Mix(row);
  for (const pb::Shard& shard : cluster::ShardsOf(state)) {
    const int depth = std::bit_width(shard.key().id()) - 1;
    for (const pb::File& file : shard.files()) {
      for (const std::uint64_t row : contents_.at(DigestOf(file))) {
        ASSERT_EQ((1U << depth) | (row >> (64 - depth)), shard.key().id());
        difference -= row;
      }
    }
  }
  ASSERT_EQ(difference, 0) << "rows are lost or doubled in version " << state.version();
}

bool LayoutWorld::IsSettled() {
  const pb::Health health = HealthOf(*latest_, controllers_[0]);
  const auto is_settled = [&](const pb::NodeHealth& node) {
    return node.state() == pb::NodeHealth::UP &&
           nodes_[node.node().id()].tags.size() == node.files() &&
           (!node.node().draining() || (node.files() == 0 && !node.witness()));
  };
  return acknowledged_batches_ > 0 && published_ == latest_ &&
         latest_->state.outgoing_witnesses().empty() && latest_->state.filling().empty() &&
         health.under_replicated() + health.misplaced_shards() + health.slices_to_split() +
                 health.shards_to_compact() ==
             0 &&
         std::ranges::all_of(health.nodes(), is_settled);
}

}  // namespace shellcube::controller
