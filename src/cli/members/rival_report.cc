#include "cli/members/rival_report.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <set>
#include <vector>

#include "cluster/derived/tables.h"

namespace shellcube::cli {
namespace {

using cluster::Rival;

// A history can be years long.
constexpr std::size_t kMostLoadsShown = 20;

// What a command has done, as far as a state shows it.
struct Deed {
  std::string text;
  std::string identity;  // Tells it from another with the same text.
  bool is_load = false;
  auto operator<=>(const Deed&) const = default;
};

std::vector<Deed> DeedsOf(const pb::State& state) {
  std::vector<Deed> deeds;
  for (const pb::Table& table : cluster::LiveTables(state)) {
    const std::string& name = table.schema().name();
    deeds.emplace_back("the table " + name, std::to_string(table.uid()));
    for (const pb::ColumnChange& change : table.schema().changes()) {
      deeds.emplace_back("an alter of " + name, change.SerializeAsString());
    }
    for (const pb::Batch& batch : table.batch_log()) {
      deeds.emplace_back(std::format("the load of batch '{}' into {}", batch.name(), name),
                         batch.fingerprint(), true);
      if (batch.retracted_epoch() == 0) continue;
      deeds.emplace_back(std::format("the retraction of batch '{}' from {}", batch.name(), name));
    }
    for (const pb::Retraction& one : table.retractions()) {
      deeds.emplace_back(std::format("the retraction from {} where {}", name, one.condition()),
                         std::to_string(one.id()));
    }
    for (const pb::Shard& shard : table.shards()) {
      if (shard.key().kind() != pb::SHARD_KIND_WITHDRAWN || shard.files().empty()) continue;
      deeds.emplace_back("its own list of those withdrawn from " + name,
                         std::to_string(shard.files().rbegin()->hash_low()));
    }
  }
  for (const pb::Table& table : cluster::DerivedTables(state)) {
    deeds.emplace_back("its own version of the table " + table.schema().name(),
                       std::to_string(table.derived().stamp()));
  }
  for (const pb::ErasureRecord& one : state.dropped_tables()) {
    deeds.emplace_back("the drop of " + one.table(), std::to_string(one.uid()));
  }
  for (const pb::Release& one : state.releases()) deeds.emplace_back("the release " + one.name());
  for (const pb::Release& one : state.dropped_releases()) {
    deeds.emplace_back("the drop of the release " + one.name());
  }
  for (const pb::User& user : state.access().users()) {
    deeds.emplace_back("its own rights or password for " + user.name(), user.SerializeAsString());
  }
  for (const pb::Group& group : state.access().groups()) {
    deeds.emplace_back("its own form of the group " + group.name(), group.SerializeAsString());
  }
  return deeds;
}

int SharedCommands(std::span<const Rival> rivals) {
  const auto& first = rivals.front().snapshot.state.commands();
  auto end = first.end();
  for (const Rival& one : rivals) {
    end = std::min(end, std::ranges::mismatch(first, one.snapshot.state.commands()).in1);
  }
  return static_cast<int>(end - first.begin());
}

}  // namespace

std::string DescribeRivals(std::span<const Rival> rivals) {
  std::multiset<Deed> all;
  for (const Rival& one : rivals) {
    const std::vector<Deed> own = DeedsOf(one.snapshot.state);
    all.merge(std::set(own.begin(), own.end()));
  }
  const int shared = SharedCommands(rivals);
  std::string text;
  for (const Rival& one : rivals) {
    const pb::State& state = one.snapshot.state;
    text += std::format("State {}: epoch {}, on {}.\n  {}\n", cluster::NameOf(state), state.epoch(),
                        absl::StrJoin(one.holders, ", "),
                        one.is_published ? "It was published, so it may have been acknowledged."
                                         : "Nothing shows whether it was acknowledged.");
    if (!one.is_whole) text += "  It has lost every copy of some files.\n";
    text += std::format("  Commands since the last that all have: {}.\n",
                        state.commands_size() - shared);
    std::vector<Deed> own = DeedsOf(state);
    std::erase_if(own, [&](const Deed& deed) { return all.count(deed) == rivals.size(); });
    std::size_t loads = 0;
    for (const Deed& deed : own) {
      if (!deed.is_load || ++loads <= kMostLoadsShown)
        text += std::format("  It has {}.\n", deed.text);
    }
    if (loads > kMostLoadsShown)
      text += std::format("  It has {} more loads.\n", loads - kMostLoadsShown);
  }
  return text;
}

}  // namespace shellcube::cli
