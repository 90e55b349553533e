#include <algorithm>

#include "base/file_digest.h"
#include "cluster/placement/placement.h"
#include "controller/clean_plan.h"
#include "controller/copy_plan.h"
#include "controller/layout_world.h"
#include "controller/merge_plan.h"
#include "controller/reshape.h"

namespace shellcube::controller {
namespace {

using namespace std::chrono_literals;
using cluster::Effect;
using std::ranges::elements_of;

// For each of `shards`, those of `rows` that belong in it.
std::vector<Rows> Partition(std::span<const pb::Shard> shards, const Rows& rows) {
  absl::flat_hash_map<std::uint32_t, std::size_t> places;
  for (std::size_t i = 0; i < shards.size(); ++i) places[shards[i].key().id()] = i;
  std::vector<Rows> parts(shards.size());
  for (const std::uint64_t row : rows) {
    auto slice = static_cast<std::uint32_t>((1U << 16) | (row >> 48));
    while (!places.contains(slice)) slice /= 2;
    parts[places[slice]].push_back(row);
  }
  return parts;
}

Effect LayoutIf(bool changed) { return changed ? Effect::kNewLayout : Effect::kNone; }

}  // namespace

// Loads the next batch, again and again until it is acknowledged.
Actor LayoutWorld::Load() {
  while (!calm_ || acknowledged_batches_ == 0) {
    const std::uint32_t batch = acknowledged_batches_;
    Session session;
    co_yield elements_of(Begin(session, pb::TABLE_LOCK_APPEND));
    Rows rows;
    for (std::uint64_t i = 1; i <= rows_per_batch_; ++i)
      rows.push_back(Mix(batch * rows_per_batch_ + i));
    const auto& present = session.base->state.tables(0).shards();
    std::vector<pb::Shard> shards(present.begin(), present.end());
    for (std::size_t i = 0; Rows& part : Partition(shards, rows)) {
      shards[i].clear_files();
      if (!part.empty()) *shards[i].add_files() = NewFile(std::move(part));
      ++i;
    }
    co_yield elements_of(Spread(session, session.base->state, shards));
    co_yield elements_of(CommitAndEnd(session, [&](pb::State& state) {
      pb::Table& table = *state.mutable_tables(0);
      if (table.batches() > batch) return Effect::kNone;
      table.set_batches(batch + 1);
      cluster::AppendFiles(table, shards);
      return Effect::kNewEpoch;
    }));
    if (session.acknowledged) acknowledged_batches_ = std::max(acknowledged_batches_, batch + 1);
    co_yield UpTo(20s);
  }
}

Actor LayoutWorld::Query() {
  while (true) {
    pinned_ = published_;
    EXPECT_GE(pinned_->state.epoch(), acknowledged_batches_);
    co_yield UpTo(15s);
    CheckFiles(*pinned_);
    CheckFiles(*published_);
  }
}

Actor LayoutWorld::Survey(Liveness& liveness) {
  while (true) {
    if (!calm_ && OneIn(60)) liveness = {};  // The controller restarts.
    Holdings holdings;
    AddHoldings(latest_->root, latest_->state, holdings);
    for (const pb::Node& member : latest_->state.nodes()) {
      const Node& node = nodes_[member.id()];
      const bool heard = node.up && (calm_ || !OneIn(50));
      pb::NodeStatus status;
      status.set_incarnation(node.incarnation);
      status.add_disks();
      liveness.OnHeartbeat(member.id(), heard ? std::optional(status) : std::nullopt);
      const std::vector<Digest> asked = liveness.Unverified(member.id(), holdings[member.id()]);
      pb::Inventory inventory;
      inventory.set_incarnation(node.incarnation);
      for (const Digest& file : asked) {
        if (node.tags.contains(file)) *inventory.add_files()->mutable_file() = FileNamed(file, 0);
      }
      if (heard) liveness.OnInventory(member.id(), asked, inventory);
    }
    liveness.OnTime(latest_->state, 3s);
    co_yield 3s;
  }
}

Actor LayoutWorld::Steward(const Liveness& liveness) {
  while (true) {
    co_yield UpTo(6s);
    published_ = latest_;
    const bool store = StateNeedsStoring(latest_->root, latest_->state, liveness);
    if (pb::State trial = latest_->state; !Reshape(trial, liveness) && !store) continue;
    Session session;
    co_yield elements_of(Begin(session, pb::TABLE_LOCK_NONE));
    co_yield elements_of(CommitAndEnd(
        session, [&](pb::State& state) { return LayoutIf(Reshape(state, liveness) || store); }));
  }
}

Actor LayoutWorld::Move(Liveness& liveness) {
  while (true) {
    co_yield UpTo(5s);
    Session session;
    co_yield elements_of(Begin(session, pb::TABLE_LOCK_NONE));
    std::vector<Copy> copies = PlanCopies(session.base->state, liveness, 10 + Below(200));
    std::vector<Write> writes;
    for (const Copy& copy : copies) {
      if (now() < nodes_[copy.to].full_until) liveness.OnFailedCopy(copy.to, /*refused=*/true);
      if (RealCopies(copy.file) > 0) writes.emplace_back(copy.to, DigestOf(copy.file));
    }
    std::set<Write> synced;
    co_yield elements_of(Store(session, writes, synced));
    std::erase_if(
        copies, [&](const Copy& copy) { return !synced.contains({copy.to, DigestOf(copy.file)}); });
    const auto record = [&](pb::State& state) {
      const bool completed = CompleteMoves(state, liveness);
      return LayoutIf(RecordCopies(state, copies) || completed);
    };
    co_yield elements_of(CommitAndEnd(session, record, /*moves_files=*/true));
  }
}

Actor LayoutWorld::Compact(const Liveness& liveness) {
  while (true) {
    co_yield UpTo(8s);
    const bool split = !PlanSplits(latest_->state, latest_->state.tables(0), liveness).empty();
    Session session;
    co_yield elements_of(Begin(session, split ? pb::TABLE_LOCK_REWRITE : pb::TABLE_LOCK_COMPACT));
    const pb::State& base = session.base->state;
    const std::vector<cluster::Merge> merges =
        split ? PlanSplits(base, base.tables(0), liveness)
              : PlanCompaction(base.tables(0), liveness, false);
    std::vector<pb::Shard> outputs;
    for (const cluster::Merge& merge : merges) {
      Rows rows;
      for (const pb::File& file : merge.input.files()) {
        std::ranges::copy(contents_.at(DigestOf(file)), std::back_inserter(rows));
      }
      const std::vector<pb::Shard> parts = split ? merge.outputs : std::vector{merge.input};
      for (std::size_t i = 0; Rows& part : Partition(parts, rows)) {
        outputs.emplace_back(parts[i++]).clear_files();
        if (!part.empty()) *outputs.back().add_files() = NewFile(std::move(part));
      }
    }
    co_yield elements_of(Spread(session, base, outputs));
    co_yield elements_of(CommitAndEnd(session, [&](pb::State& state) {
      return LayoutIf(RecordMerges(*state.mutable_tables(0), merges, outputs));
    }));
  }
}

Actor LayoutWorld::Clean() {
  while (true) {
    co_yield UpTo(10s);
    const cluster::SnapshotPtr snapshot = published_ = latest_;
    if (cluster::StoredRoot stored = ReadRoot();
        mode_ != Catalog::kSound && stored.MayHaveLostChild()) {
      stored.root.set_catalog_term(term_);  // It stands for an empty child.
      Apply(cluster::ReplaceRoot(stored.root, stored.revision));
      continue;
    }
    // With a sound catalog, an order needn't spare what is stored after it was begun.
    const Millis as_of = mode_ == Catalog::kSound ? Millis::max() : now();
    const std::uint64_t horizon = Horizon(snapshot->root, Changes(), revision_);
    co_yield Step();
    Holdings kept;
    AddHoldings(snapshot->root, snapshot->state, kept);
    if (pinned_->root.version() < snapshot->root.version())
      AddHoldings(pinned_->root, pinned_->state, kept);
    for (const pb::Node& member : snapshot->state.nodes()) {
      Send(member.id(), [as_of, order = CleanOrder(kept, member.id(), horizon)](Node& node) {
        absl::flat_hash_set<Digest> keep;
        for (const pb::File& file : order.keep()) keep.insert(DigestOf(file));
        std::erase_if(node.tags, [&](const auto& file) {
          return file.second < order.horizon() && !keep.contains(file.first) &&
                 node.written[file.first] < as_of;
        });
      });
    }
  }
}

// Adds and drains nodes.
Actor LayoutWorld::Operate() {
  while (true) {
    co_yield UpTo(50s);
    if (calm_) co_return;
    const auto first_new = static_cast<std::uint32_t>(nodes_.size());
    const std::uint32_t added = Below(3);
    nodes_.resize(first_new + added);
    Session session;
    co_yield elements_of(Begin(session, pb::TABLE_LOCK_NONE));
    co_yield elements_of(CommitAndEnd(session, [&](pb::State& state) {
      for (std::uint32_t i = 0; i < added; ++i) state.add_nodes()->set_id(first_new + i);
      if (added == 0 &&
          std::ranges::count(state.nodes(), false, &pb::Node::draining) > cluster::kCopies) {
        state.mutable_nodes(static_cast<int>(Below(state.nodes_size())))->set_draining(true);
      }
      return Effect::kNewLayout;
    }));
  }
}

Actor LayoutWorld::Disturb() {
  const auto has_copies = [&](const pb::File& file) {
    return RealCopies(file) >= cluster::kCopies;
  };
  while (!calm_) {
    // The promise covers two losses. They are forgiven once made good, with nothing in flight.
    if (Changes().empty() && has_copies(latest_->root.state()) &&
        std::ranges::all_of(cluster::ShardsOf(latest_->state), [&](const pb::Shard& shard) {
          return std::ranges::all_of(shard.files(), has_copies);
        })) {
      wiped_.clear();
    }
    const std::uint32_t id = Below(nodes_.size());
    if (Node& node = nodes_[id]; OneIn(5)) {
      node.full_until = now() + UpTo(30s);
    } else if (std::exchange(node.up, false)) {
      ++node.incarnation;
      if (OneIn(2) && (wiped_.size() < 2 || wiped_.contains(id))) {
        wiped_.insert(id);
        std::erase_if(node.tags, [&, all = OneIn(2)](const auto& file) {
          const bool lost = all || OneIn(2);
          if (lost) node.destroyed.insert(file.first);
          return lost;
        });
      }
      After(UpTo(OneIn(2) ? 40s : 2s), [this, id] { nodes_[id].up = true; });
    }
    co_yield UpTo(15s);
  }
}

}  // namespace shellcube::controller
