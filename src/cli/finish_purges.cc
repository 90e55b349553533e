#include "cli/finish_purges.h"

#include <algorithm>
#include <chrono>
#include <thread>

#include "cluster/erasure/marks.h"
#include "cluster/erasure/purge.h"

namespace shellcube::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPause{500};
constexpr auto kPatience = 3 * cluster::kCleanUpTime;
constexpr std::chrono::minutes kLockPatience{30};

std::string MarksOf(const pb::State& state) {
  std::string marks;
  for (const pb::Table& table : state.tables()) marks += table.erasing().SerializeAsString();
  return marks;
}

}  // namespace

std::vector<TableId> Unpurged(const Tables& tables, const pb::Table& table) {
  std::vector<TableId> unpurged;
  for (const pb::Table& one : tables) {
    if ((one.id() == table.id() || one.origin() == table.id()) && cluster::AwaitsPurge(one))
      unpurged.push_back(TableId{one.id()});
  }
  return unpurged;
}

Status FinishPurges(cluster::Cluster& cluster, std::vector<TableId> tables) {
  cluster::PurgeRounds rounds;
  for (const auto first = SC_TRY(cluster.Latest());
       const pb::Table& table : first->state.tables()) {
    if (std::ranges::contains(tables, TableId{table.id()})) rounds.Owe(table);
  }
  std::string marks;
  Clock::time_point deadline;
  Status outcome;
  while (true) {
    pb::State state = SC_TRY(cluster.Latest())->state;
    std::erase_if(tables, [&](TableId id) {
      const pb::Table* table = cluster::FindTable(state, id);
      return table == nullptr || !cluster::AwaitsPurge(*table) || !rounds.Owes(id);
    });
    if (tables.empty()) return {};
    if (std::exchange(marks, MarksOf(state)) != MarksOf(state)) deadline = Clock::now() + kPatience;
    if (Clock::now() > deadline) {
      SC_TRY(outcome);
      return Fail(code::kDiskFull, "the disks have no room for the purge");
    }
    bool has_worked = false;
    outcome = {};
    for (const pb::Table& table : state.tables()) {
      if (!cluster::AwaitsPurge(table)) continue;
      const Result<bool> round =
          rounds.Run(cluster, {.purpose = "purge of " + table.schema().name(),
                               .table = TableId{table.id()},
                               .lock_patience = kLockPatience,
                               .patience = kPatience,
                               .suits_standby = true});
      if (!round) outcome = std::unexpected(round.error());
      has_worked |= round.value_or(false);
    }
    // What a round wrote in vain stays until clean-up has run.
    if (!outcome && outcome.error().Is(code::kDiskFull)) {
      std::this_thread::sleep_for(cluster::kCleanUpTime);
    } else if (!has_worked) {
      std::this_thread::sleep_for(kPause);
    }
  }
}

}  // namespace shellcube::cli
