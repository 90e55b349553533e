#include "cluster/placement/placement.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>

#include "cluster/placement/families.h"
#include "cluster/snapshot.h"
#include "cluster/transfer/files.h"
#include "cube/kinds.h"
#include "fragment/run_builder.h"

namespace shellcube::cluster {
namespace {

// More slices even out the nodes and their disks, but each costs every scan and the state a little:
// see journal/slices-and-rows.md.
constexpr std::uint32_t kSlicesPerNode = 8;
constexpr std::uint32_t kSlicesPerDisk = 2;
// Bounds the state, which every commit writes. Up to 16 billion facts fit slices of one run.
constexpr std::uint32_t kMostSlices = 1 << 14;
// A first batch gets slices of at most this many rows on average, which scan fastest.
constexpr std::uint64_t kFirstSliceRows = 600'000;
// They split before they outgrow one run, since each run of a slice has a part of nearly every
// participant, which costs bytes and time. Slices differ a little, so their mean stays below that.
constexpr std::uint64_t kMostSliceRows = fragment::kMaxRunRows / 16 * 15;

// SHELLCUBE_MOST_SLICES, a power of two, makes a small cluster a model of a large one, whose tables
// begin with half of the most slices. Only benchmarks set it: see journal/year-of-nights.md.
std::optional<std::uint32_t> MostSlicesOfModel() {
  const char* given = std::getenv("SHELLCUBE_MOST_SLICES");  // NOLINT(concurrency-mt-unsafe)
  std::uint32_t most = 0;
  if (given == nullptr || !absl::SimpleAtoi(given, &most)) return std::nullopt;
  return std::bit_floor(std::clamp(most, 2U, kMostSlices));
}

// Shares like shards between the ring's windows. Each gets its share by weight, rounded up or down.
class Dealer {
 public:
  Dealer(const pb::State& state, std::vector<pb::Shard*> shards)
      : ring_(state.ring()),
        windows_(WindowsOf(state)),
        waiting_(std::move(shards)),
        rooms_(ring_.size()) {
    for (int place = 0; place < ring_.size(); ++place) places_[ring_[place]] = place;
    const std::vector<std::ptrdiff_t> weights = WeightsOf(state, windows_);
    const std::ptrdiff_t total = std::ranges::fold_left(weights, 0Z, std::plus());
    std::vector<std::ptrdiff_t> remainders;
    for (auto [weight, room] : std::views::zip(weights, rooms_)) {
      room = weight * std::ssize(waiting_) / total;
      remainders.push_back(weight * std::ssize(waiting_) % total);
      extras_ -= room;
    }
    std::vector<std::ptrdiff_t> largest = remainders;
    std::ranges::sort(largest, std::greater());
    for (const std::ptrdiff_t remainder : remainders)
      may_exceed_.push_back(extras_ > 0 && remainder >= largest[extras_ - 1]);
  }

  bool Deal() {
    for (int least = kExactMatch; least > 0; --least) {
      std::erase_if(waiting_, [&](pb::Shard* shard) { return KeepNear(*shard, least); });
    }
    int window = waiting_.empty()
                     ? 0
                     : waiting_.front()->key().kind() * ring_.size() / pb::ShardKind_ARRAYSIZE;
    // A few shards go far apart. Each is much work for its homes, and queries can only go round
    // busy nodes that aren't all neighbours.
    const int stride =
        !are_few_ || waiting_.empty() ? 0 : ring_.size() / static_cast<int>(waiting_.size());
    for (pb::Shard* shard : waiting_) {
      window = Emptiest(window + static_cast<int>(shard->key().table()));
      Give(*shard, window);
      window += std::max(stride - static_cast<int>(shard->key().table()), 0);
    }
    return changed_;
  }

 private:
  static constexpr int kExactMatch = kCopies + 1;

  [[nodiscard]] int Wrap(int place) const { return (place + 2 * ring_.size()) % ring_.size(); }
  [[nodiscard]] const Window& NodesOf(int window) const { return windows_[window]; }

  [[nodiscard]] std::ptrdiff_t Match(const pb::Shard& shard, int window) const {
    if (std::ranges::equal(shard.homes(), NodesOf(window))) return kExactMatch;
    return std::ranges::count_if(NodesOf(window), [&](std::uint32_t node) {
      return std::ranges::contains(shard.homes(), node);
    });
  }

  bool KeepNear(pb::Shard& shard, int least_match) {
    for (const std::uint32_t home : shard.homes()) {
      const auto found = places_.find(home);
      for (int back = 0; found != places_.end() && back < kCopies; ++back) {
        const int window = Wrap(found->second - back);
        const bool has_room = rooms_[window] + (extras_ > 0 && may_exceed_[window] ? 1 : 0) > 0;
        if (has_room && Match(shard, window) >= least_match) {
          Give(shard, window);
          return true;
        }
      }
    }
    return false;
  }

  // Of the windows that lack their share, the next. An extra shard goes where the nodes have least.
  [[nodiscard]] int Emptiest(int from) const {
    for (int step = 0; step < ring_.size(); ++step) {
      if (rooms_[Wrap(from + step)] > 0) return Wrap(from + step);
    }
    return Wrap(std::ranges::min(std::views::iota(from, from + ring_.size()), {}, [&](int window) {
      const auto at = [&](int step) { return -rooms_[Wrap(window + step)]; };
      return std::tuple(!may_exceed_[Wrap(window)], at(0), at(-2) + 2 * at(-1) + 2 * at(1) + at(2));
    }));
  }

  void Give(pb::Shard& shard, int window) {
    if (--rooms_[window] < 0) --extras_;
    if (Match(shard, window) == kExactMatch) return;
    changed_ = true;
    shard.clear_homes();
    for (const std::uint32_t node : NodesOf(window)) shard.add_homes(node);
  }

  const google::protobuf::RepeatedField<std::uint32_t>& ring_;
  const std::vector<Window> windows_;
  absl::flat_hash_map<std::uint32_t, int> places_;
  std::vector<pb::Shard*> waiting_;
  const bool are_few_ = std::ssize(waiting_) < ring_.size();
  std::ptrdiff_t extras_ = std::ssize(waiting_);  // How many more windows may exceed their share.
  std::vector<std::ptrdiff_t> rooms_;  // What each window lacks of its share, rounded down.
  std::vector<bool> may_exceed_;
  bool changed_ = false;
};

bool AssignHomes(const pb::State& state, pb::Table& table, pb::ShardKind kind) {
  if (kind == pb::SHARD_KIND_SLICE) {
    const pb::Table& leader = LeaderOf(state, table);
    if (&leader != &table) return FollowHomes(leader, table);
  }
  std::vector<pb::Shard*> shards;
  for (pb::Shard& shard : *table.mutable_shards()) {
    if (shard.key().kind() == kind) shards.push_back(&shard);
  }
  return Dealer(state, std::move(shards)).Deal();
}

bool AssignHomes(const pb::State& state, pb::Table& table) {
  bool changed = false;
  for (const auto kind : {pb::SHARD_KIND_SLICE, pb::SHARD_KIND_CUBE, pb::SHARD_KIND_DICTIONARY,
                          pb::SHARD_KIND_WITHDRAWN, pb::SHARD_KIND_SOURCES}) {
    changed |= AssignHomes(state, table, kind);
  }
  return changed;
}

std::uint32_t SlicesFor(std::uint64_t rows, std::uint64_t most_each) {
  return std::bit_ceil(
      std::min<std::uint64_t>((rows / most_each) + 1, MostSlicesOfModel().value_or(kMostSlices)));
}

void AddShard(pb::Table& table, pb::ShardKind kind, std::uint32_t id) {
  pb::ShardKey& key = *table.add_shards()->mutable_key();
  key.set_table(table.id());
  key.set_kind(kind);
  key.set_id(id);
}

}  // namespace

pb::Table& AddTable(pb::State& state, const pb::TableSchema& schema) {
  state.set_last_table_id(state.last_table_id() + 1);
  pb::Table& table = *state.add_tables();
  table.set_id(state.last_table_id());
  *table.mutable_schema() = schema;
  AddEmptyShards(state, table, std::max(WantedSlices(state), MostSlicesOfFamily(state, table)));
  return table;
}

void AddEmptyShards(const pb::State& state, pb::Table& table, std::uint32_t slices) {
  for (std::uint32_t id = slices; id < 2 * slices; ++id) AddShard(table, pb::SHARD_KIND_SLICE, id);
  AddShard(table, pb::SHARD_KIND_DICTIONARY, 0);
  AddShard(table, pb::SHARD_KIND_WITHDRAWN, 0);
  AssignHomes(state, table);
}

void PlaceCubeFragments(const pb::State& state, pb::Table& table) {
  std::set<std::uint32_t> wanted = cube::LearnedFragments(table.layout());
  for (const pb::CubeGroup& group : table.layout().groups()) wanted.insert(group.fragment());
  auto& shards = *table.mutable_shards();
  shards.erase(std::remove_if(shards.begin(), shards.end(),
                              [&](const pb::Shard& shard) {
                                return shard.key().kind() == pb::SHARD_KIND_CUBE &&
                                       wanted.erase(shard.key().id()) == 0;
                              }),
               shards.end());
  for (const std::uint32_t id : wanted) AddShard(table, pb::SHARD_KIND_CUBE, id);
  AssignHomes(state, table, pb::SHARD_KIND_CUBE);
}

void ForgetLearned(pb::Table& table) {
  table.mutable_layout()->clear_learned();
  for (const cube::Kind kind : cube::kKinds) cube::SetLag(*table.mutable_layout(), kind, {});
  auto& shards = *table.mutable_shards();
  shards.erase(std::remove_if(shards.begin(), shards.end(),
                              [](const pb::Shard& shard) { return cube::IsLearned(shard.key()); }),
               shards.end());
}

void AppendFiles(pb::Table& table, std::span<const pb::Shard> additions) {
  absl::flat_hash_map<std::pair<int, std::uint32_t>, pb::Shard*> shards;
  for (pb::Shard& shard : *table.mutable_shards()) {
    shards[{shard.key().kind(), shard.key().id()}] = &shard;
  }
  for (const pb::Shard& addition : additions) {
    pb::Shard*& shard = shards[{addition.key().kind(), addition.key().id()}];
    if (shard == nullptr) {
      *(shard = table.add_shards()) = addition;
    } else {
      shard->mutable_files()->MergeFrom(addition.files());
    }
  }
}

std::uint32_t WantedSlices(const pb::State& state, std::uint64_t rows) {
  const std::uint32_t for_rows = SlicesFor(rows, kMostSliceRows);
  if (const auto most = MostSlicesOfModel()) return std::max(*most / 2, for_rows);
  std::uint32_t for_disks = 0;
  std::map<std::string, std::uint32_t> cores;  // Nodes on one machine share its cores.
  const std::set<std::uint32_t> ring(state.ring().begin(), state.ring().end());
  for (const pb::Node& node : state.nodes()) {
    if (!ring.contains(node.id())) continue;
    for_disks += std::max(kSlicesPerNode, kSlicesPerDisk * node.disks());
    cores[node.address().substr(0, node.address().rfind(':'))] = node.cores();
  }
  const std::uint32_t for_cores =
      std::ranges::fold_left(cores | std::views::values, 0U, std::plus());
  // The nearest power of two, by ratio, is the one below sqrt(2) times the number.
  const std::uint32_t for_nodes =
      std::max(std::bit_floor(for_disks * 10 / 7), std::bit_ceil(for_cores));
  return std::min(std::max(for_nodes, for_rows), kMostSlices);
}

void SliceEmptyTable(const pb::State& state, pb::Table& table, std::uint64_t rows) {
  const std::uint32_t slices = SlicesFor(rows, kFirstSliceRows);
  const auto is_slice = [](const pb::Shard& shard) {
    return shard.key().kind() == pb::SHARD_KIND_SLICE;
  };
  auto& shards = *table.mutable_shards();
  for (const pb::Shard& shard : shards | std::views::filter(is_slice)) {
    if (!shard.files().empty() || shard.key().id() >= slices) return;
  }
  shards.erase(std::remove_if(shards.begin(), shards.end(), is_slice), shards.end());
  for (std::uint32_t id = slices; id < 2 * slices; ++id) AddShard(table, pb::SHARD_KIND_SLICE, id);
  AssignHomes(state, table, pb::SHARD_KIND_SLICE);
}

bool AssignHomes(pb::State& state) {
  bool changed = false;
  for (const bool leaders : {true, false}) {
    for (pb::Table& table : *state.mutable_tables()) {
      if ((&LeaderOf(state, table) == &table) == leaders) changed |= AssignHomes(state, table);
    }
  }
  auto& shards = *state.mutable_shared_rows();
  if (!shards.empty())
    changed |= Dealer(state, {shards.pointer_begin(), shards.pointer_end()}).Deal();
  return changed;
}

}  // namespace shellcube::cluster
