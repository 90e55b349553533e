#include "cluster/transfer/cuboid_rounds.h"

#include <absl/functional/function_ref.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/test_point.h"
#include "cluster/erasure/marks.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/cuboid_upkeep.h"
#include "cluster/transfer/relayout.h"
#include "cluster/transfer/room.h"
#include "cube/learned.h"
#include "schema/column_changes.h"

namespace shellcube::cluster {
namespace {

using Clock = std::chrono::steady_clock;
using google::protobuf::erase_if;

Result<const pb::Table*> TableIn(const pb::State& state, TableId id) {
  if (const pb::Table* table = TableForCuboids(state, id)) return table;
  return Fail(code::kConflict, "facts were removed while the table's cuboids were being built");
}

using Edit = absl::FunctionRef<Result<Effect>(const pb::State&, pb::Table&)>;

Result<Effect> EditCuboids(pb::State& state, TableId id, Edit edit) {
  pb::Table* table = FindTable(state, id);
  if (table == nullptr || !HasCubes(*table)) return Effect::kNone;
  const Effect effect = SC_TRY(edit(state, *table));
  PlaceCubeFragments(state, *table);
  return effect;
}

// A removal writes again just the cuboids that the table had when it began, so none may be under
// way.
Result<SnapshotPtr> CommitEdit(Change& change, TableId id, Edit edit) {
  return change.CommitLocked(pb::TABLE_LOCK_CUBOIDS,
                             [&](pb::State& state) { return EditCuboids(state, id, edit); });
}

Result<pb::Layout> LayoutIn(const SnapshotPtr& version, TableId id) {
  return SC_TRY(TableIn(version->state, id))->layout();
}

// Cuboids must never take the room that the next batch needs.
Status CheckRoom(net::Network& network, const pb::State& state, const pb::Table& planned,
                 const std::set<std::uint32_t>& fragments) {
  constexpr std::uint64_t kTimesTheirBytes = 4;  // For pieces, old files, and some to spare.
  std::map<std::uint32_t, std::uint64_t> bytes;
  for (const auto& cuboid : planned.layout().learned()) bytes[cuboid.fragment()] += cuboid.bytes();
  Room room = Room::Measure(network, state.nodes());
  for (pb::Shard shard : planned.shards()) {
    if (!cube::IsLearned(shard.key()) || !fragments.contains(shard.key().id())) continue;
    shard.clear_files();
    shard.add_files()->set_bytes(kTimesTheirBytes * bytes[shard.key().id()]);
    if (!room.Take(shard)) {
      return Fail(code::kDiskFull, "the disks are too full for new cuboids",
                  "Free some space, or add nodes.");
    }
  }
  return {};
}

std::uint32_t FirstLacked(const pb::Table& table, cube::Kind kind) {
  const auto lag = cube::LagOf(table.layout(), kind);
  return lag ? lag->first_batch() : table.batches() + 1;
}

// Whether the cuboids of that kind have, if there are any.
bool HaveGainedBatches(const pb::Table& before, const pb::Table& after, cube::Kind kind) {
  return std::ranges::contains(before.layout().learned(), kind, cube::KindOf) &&
         FirstLacked(after, kind) > FirstLacked(before, kind);
}

// Builds a file for some fragments of one kind, and commits them.
class RoundBuilder {
 public:
  // `planned` is the change's table, with the cuboids and the lag that the round will leave.
  // Unless it `appends`, the files of that kind's fragments are those of `planned` and the new.
  RoundBuilder(net::Network& network, Change& change, pb::Table base, pb::Table planned,
               cube::Kind kind, bool appends)
      : network_(network),
        change_(change),
        base_(std::move(base)),
        planned_(std::move(planned)),
        kind_(kind),
        appends_(appends) {}

  Status Build(const pb::State& state, CuboidWork work) {
    spdlog::info("scanning version {} for {} fragments of cuboids", state.version(),
                 work.fragments.size());
    if (work.facts > 0) {
      work.slices.assign(base_.shards().begin(), base_.shards().end());
      pb::Table bare = AsCounted(planned_, kind_);
      for (pb::Shard& shard : *bare.mutable_shards()) shard.clear_files();
      Record(work, SC_TRY(BuildCuboids(network_, change_.id(), state.nodes(), bare, work)));
      PlaceCubeFragments(state, planned_);
    }
    return {};
  }

  Result<RoundOutcome> Commit(const std::function<Status()>& before = {}) {
    HoldPoint("cuboids.before_commit");
    if (before) SC_TRY(before());
    const TableId id{base_.id()};
    const SnapshotPtr done =
        SC_TRY(CommitEdit(change_, id, std::bind_front(&RoundBuilder::AddTo, this)));
    if (outcome_.is_lost) outcome_ = {.is_lost = true};
    outcome_.layout = SC_TRY(LayoutIn(done, id));
    return outcome_;
  }

  Result<Effect> AddTo(const pb::State& state, pb::Table& latest) {
    CuboidSet set = CuboidSet::Of(planned_, kind_);
    if (!set.lag) set.lag = cube::LagFrom(base_.batches() + 1, RowsOf(base_));
    outcome_.is_lost = !std::ranges::equal(latest.layout().learned(), base_.layout().learned(), {},
                                           &pb::LearnedCuboid::id, &pb::LearnedCuboid::id);
    outcome_.is_lost |= schema::DroppedColumns(latest.schema()).size() !=
                        schema::DroppedColumns(base_.schema()).size();
    outcome_.is_lost |= HaveGainedBatches(base_, latest, kind_);
    if (outcome_.is_lost) return Effect::kNone;
    if (!HasOnlyGained(base_, latest)) {
      if (!subtracted_) subtracted_ = SC_TRY(WithoutRemoved(set, state.nodes(), latest));
      outcome_.is_lost = !subtracted_;
      if (!subtracted_) return Effect::kNone;
      set = *subtracted_;
    } else if (appends_) {
      AppendFiles(latest, additions_);  // Compaction may have merged the others.
      set.fragments = CuboidSet::Of(latest, kind_).fragments;
    }
    if (set.lag && set.lag->first_batch() > latest.batches()) set.lag.reset();
    set.ApplyTo(latest);
    pb::Layout& layout = *latest.mutable_layout();
    layout.set_last_cuboid_id(
        std::max(layout.last_cuboid_id(), planned_.layout().last_cuboid_id()));
    cube::NoteEntities(layout, cube::EntitiesIn(planned_.layout()));
    for (const pb::LearnedCuboid& cuboid : oversized_) cube::NoteOversized(cuboid.levels(), layout);
    for (const std::uint32_t level : varying_) {
      if (!std::ranges::contains(layout.varying(), level)) layout.add_varying(level);
    }
    return Effect::kNewLayout;
  }

 private:
  void Record(const CuboidWork& work, BuiltCuboids built) {
    varying_ = std::move(built.varying);
    std::set<std::uint32_t> given_up;
    for (const pb::Shard& shard : built.shards) {
      for (const auto& file : shard.files())
        given_up.insert(file.given_up().begin(), file.given_up().end());
    }
    auto& learned = *planned_.mutable_layout()->mutable_learned();
    for (pb::LearnedCuboid& cuboid : std::exchange(learned, {})) {
      if (cuboid.id() >= work.first_cuboid && work.fragments.contains(cuboid.fragment())) {
        if (given_up.contains(cuboid.id()) || !built.sizes.contains(cuboid.id())) {
          ++outcome_.given_up;
          if (given_up.contains(cuboid.id()) && !HasVaryingLevel(cuboid))
            oversized_.push_back(std::move(cuboid));
          continue;
        }
        if (IsEmpty(work.gained)) cuboid.MergeFrom(built.sizes.at(cuboid.id()));
        cuboid.clear_is_pending();
        outcome_.fragments.insert(cuboid.fragment());
        ++outcome_.built;
      }
      learned.Add(std::move(cuboid));
    }
    std::ranges::copy_if(built.shards, std::back_inserter(additions_), [&](const pb::Shard& shard) {
      return outcome_.fragments.contains(shard.key().id());
    });
    AppendFiles(planned_, additions_);
  }

  [[nodiscard]] bool HasVaryingLevel(const pb::LearnedCuboid& cuboid) const {
    const pb::People& people = cuboid.people();
    return cuboid.has_people() && std::ranges::any_of(cuboid.levels(), [&](std::uint32_t level) {
             return varying_.contains(level) && level != people.latest() &&
                    !std::ranges::contains(people.apart(), level);
           });
  }

  // The runs of `latest` still have the facts that it has marked since the round began, unless a
  // purge has overtaken it. Then this gives nothing. Requires: `set` has a lag.
  Result<std::optional<CuboidSet>> WithoutRemoved(const CuboidSet& set, const Nodes& nodes,
                                                  const pb::Table& latest) const {
    pb::RowDrop marks = latest.erasing().rows();
    erase_if(*marks.mutable_marks(),
             [&](const pb::Mark& mark) { return mark.epoch() <= change_.base()->state.epoch(); });
    const SliceIds ids = SlicesThatMayHold(latest, marks);
    std::vector<pb::Shard> slices;
    std::vector<pb::Shard> holding;
    for (const pb::Shard& shard : latest.shards() | std::views::filter(IsFilledSlice)) {
      slices.push_back(shard);
      if (ids.contains(shard.key().id())) holding.push_back(shard);
    }
    pb::Table unmarked = latest;
    *unmarked.mutable_erasing()->mutable_rows() = base_.erasing().rows();
    set.ApplyTo(unmarked);
    CuboidSet left = SC_TRY(CuboidsWithout(network_, change_.id(), nodes, unmarked, kind_,
                                           {.rows = marks, .slices = holding}));
    if (!left.lag || left.lag->facts() == 0) return left;
    const pb::RowDrop later = BatchesFrom(latest, left.lag->first_batch());
    const std::uint64_t lacked =
        IsEmpty(later)
            ? 0
            : SC_TRY(CountFacts(network_, change_.id(), nodes, latest, slices, later)).facts();
    if (left.lag->facts() + lacked != RowsOf(latest)) return std::nullopt;
    return left;
  }

  net::Network& network_;
  Change& change_;
  pb::Table base_;
  pb::Table planned_;
  const cube::Kind kind_;
  const bool appends_;
  std::vector<pb::Shard> additions_;
  std::vector<pb::LearnedCuboid> oversized_;
  std::set<std::uint32_t> varying_;
  std::optional<CuboidSet> subtracted_;  // It holds for as long as the commit has its lock.
  RoundOutcome outcome_;
};

// Requires: those cuboids lag.
Result<RoundBuilder> BuildLacked(net::Network& network, Change& change, const pb::State& state,
                                 const pb::Table& base, cube::Kind kind,
                                 Clock::time_point deadline = Clock::time_point::max()) {
  CuboidSet set = CuboidSet::Of(base, kind);
  CuboidWork work{.fragments = cube::LearnedFragments(base.layout(), kind),
                  .facts = RowsOf(base),
                  .deadline = deadline};
  const bool starts_again = MustStartAgain(base, kind);
  if (starts_again) {
    set.Empty();
  } else {
    work.gained = BatchesFrom(base, FirstLacked(base, kind));
    work.facts -= FactsCounted(base, kind);
  }
  set.lag.reset();
  pb::Table planned = base;
  set.ApplyTo(planned);
  RoundBuilder round(network, change, base, std::move(planned), kind, !starts_again);
  SC_TRY(round.Build(state, std::move(work)));
  return round;
}

// Puts each merged file in place of those that `before` had. Returns the fragments that compaction
// has got to first.
std::set<std::uint32_t> RecordMerged(const pb::Table& before, const BuiltCuboids& merged,
                                     pb::Table& table) {
  std::map<std::uint32_t, const pb::Shard*> outputs;
  for (const pb::Shard& output : merged.shards) outputs[output.key().id()] = &output;
  std::set<std::uint32_t> overtaken;
  for (pb::Shard& shard : *table.mutable_shards()) {
    const std::uint32_t id = shard.key().id();
    if (!cube::IsLearned(shard.key()) || !outputs.contains(id)) continue;
    const pb::Shard& input = *FindShard(before, pb::SHARD_KIND_CUBE, id);
    if (ReplaceMerged(shard, input, *outputs[id])) continue;
    overtaken.insert(id);
    outputs.erase(id);
  }
  auto& learned = *table.mutable_layout()->mutable_learned();
  for (pb::LearnedCuboid& cuboid : std::exchange(learned, {})) {
    if (outputs.contains(cuboid.fragment())) {
      const auto size = merged.sizes.find(cuboid.id());
      if (size == merged.sizes.end() || size->second.cells() == 0) continue;
      cuboid.MergeFrom(size->second);
    }
    learned.Add(std::move(cuboid));
  }
  return overtaken;
}

}  // namespace

const pb::Table* TableForCuboids(const pb::State& state, TableId id) {
  const auto found = std::ranges::find(state.tables(), std::to_underlying(id), &pb::Table::id);
  if (found == state.tables().end() || !HasCubes(*found) || RowsOf(*found) == 0) return nullptr;
  return &*found;
}

Result<RoundOutcome> BuildRound(net::Network& network, Change& change, TableId id,
                                const Round& round) {
  const pb::State& state = change.base()->state;
  const pb::Table& base = *SC_TRY(TableIn(state, id));
  const cube::Kind kind = cube::KindOf(round.cuboids.front().cuboid);
  CuboidWork work{.facts = FactsCounted(base, kind), .may_retry = round.may_retry};
  if (work.facts == 0) return RoundOutcome{.layout = base.layout(), .is_lost = true};
  pb::Table planned = base;
  pb::Layout& layout = *planned.mutable_layout();
  cube::SetLag(layout, kind, cube::LagOf(layout, kind));  // One that no cuboid has is cleared.
  cube::AddCuboids(round.cuboids, round.fragments, layout, round.spread);
  if (kind == cube::Kind::kPeople) cube::NoteEntities(layout, round.entities);
  work.first_cuboid = layout.learned(base.layout().learned_size()).id();
  for (auto& added : *layout.mutable_learned() | std::views::drop(base.layout().learned_size())) {
    added.set_is_pending(true);
    work.fragments.insert(added.fragment());
  }
  PlaceCubeFragments(state, planned);
  SC_TRY(CheckRoom(network, state, planned, work.fragments));
  RoundBuilder builder(network, change, base, std::move(planned), kind, true);
  SC_TRY(builder.Build(state, std::move(work)));
  return builder.Commit(round.before_commit);
}

bool MustStartAgain(const pb::Table& table, cube::Kind kind) {
  const std::uint64_t counted = FactsCounted(table, kind);
  return counted == 0 || (kind == cube::Kind::kPeople && counted < RowsOf(table) &&
                          TouchesMostPeople(table, RowsOf(table) - counted));
}

Result<RoundOutcome> CatchUp(net::Network& network, Change& change, TableId id, cube::Kind kind) {
  const pb::Table& base = *SC_TRY(TableIn(change.base()->state, id));
  if (!cube::LagOf(base.layout(), kind)) return RoundOutcome{.layout = base.layout()};
  return SC_TRY(BuildLacked(network, change, change.base()->state, base, kind)).Commit();
}

Result<CuboidEdit> CatchUpWithin(net::Network& network, Change& change, const pb::State& state,
                                 TableId id, cube::Kind kind, Clock::time_point deadline) {
  RoundBuilder built =
      SC_TRY(BuildLacked(network, change, state, *SC_TRY(TableIn(state, id)), kind, deadline));
  return [round = std::move(built), id](pb::State& latest) mutable -> Status {
    return EditCuboids(latest, id, std::bind_front(&RoundBuilder::AddTo, &round))
        .transform([](Effect) {});
  };
}

Result<pb::Layout> DropAndMerge(net::Network& network, Change& change, TableId id,
                                std::span<const std::uint32_t> dropped,
                                const std::set<std::uint32_t>& grown) {
  const auto is_dropped = [&](const pb::LearnedCuboid& cuboid) {
    return std::ranges::contains(dropped, cuboid.id());
  };
  SnapshotPtr pinned = change.base();
  const pb::Table& base = *SC_TRY(TableIn(pinned->state, id));
  std::set<std::uint32_t> left;
  for (const pb::LearnedCuboid& cuboid : base.layout().learned()) {
    if (is_dropped(cuboid)) left.insert(cuboid.fragment());
  }
  for (const pb::Shard& shard : base.shards()) {
    if (cube::IsLearned(shard.key()) && grown.contains(shard.key().id()) &&
        shard.files_size() > 1) {
      left.insert(shard.key().id());
    }
  }
  if (!dropped.empty()) {
    pinned = SC_TRY(CommitEdit(change, id, [&](const pb::State&, pb::Table& table) {
      erase_if(*table.mutable_layout()->mutable_learned(), is_dropped);
      return Effect::kNewLayout;
    }));
  }
  // A compaction that overtakes the second try began after the drop, and so does the same work.
  for (int tries = 0; tries < 2 && !left.empty(); ++tries) {
    const pb::Table& before = *SC_TRY(TableIn(pinned->state, id));
    BuiltCuboids merged;
    for (const cube::Kind kind : cube::kKinds) {
      CuboidWork work{.facts = FactsCounted(before, kind)};
      if (work.facts == 0) continue;
      std::ranges::set_intersection(left, cube::LearnedFragments(before.layout(), kind),
                                    std::inserter(work.fragments, work.fragments.end()));
      BuiltCuboids some =
          SC_TRY(BuildCuboids(network, change.id(), pinned->state.nodes(), before, work));
      std::ranges::move(some.shards, std::back_inserter(merged.shards));
      merged.sizes.merge(some.sizes);
    }
    pinned = SC_TRY(CommitEdit(change, id, [&](const pb::State&, pb::Table& table) {
      left = RecordMerged(before, merged, table);
      return Effect::kNewLayout;
    }));
  }
  return LayoutIn(pinned, id);
}

}  // namespace shellcube::cluster
