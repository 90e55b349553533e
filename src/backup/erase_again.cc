#include "backup/erase_again.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "cluster/erasure/dropped_columns.h"
#include "cluster/erasure/marks.h"
#include "cluster/erasure/releases.h"
#include "cluster/placement/placement.h"
#include "cluster/rights/withdrawn_ids.h"
#include "fragment/run.h"
#include "load/erasure/erase.h"
#include "schema/column_changes.h"

namespace shellcube::backup {
namespace {

Status DropAgain(std::span<const pb::ColumnChange> changes, TableId id, pb::State& state) {
  if (changes.empty()) return {};
  pb::Table& table = *cluster::FindTable(state, id);
  pb::TableSchema altered = table.schema();
  for (const pb::ColumnChange& change : changes) schema::ApplyChange(change, altered);
  if (altered.dimensions().empty()) {
    return Fail(code::kInvalid,
                std::format("every level that table {} had then has been dropped", altered.name()),
                "Nothing was restored. Choose a later epoch.");
  }
  cluster::SetSchema(state, id, altered, Epoch{state.epoch() + 1});
  if (table.has_layout()) cluster::ForgetLearned(table);
  // The drop may be from a history in which the table had no such release.
  if (const Status checked = cluster::CheckNoneNeedsDropped(state, table); !checked) {
    return Fail(code::kInvalid,
                "a column has been dropped since the backup, but " + checked.error().cause,
                "Nothing was restored. Drop the release first, or choose another epoch.");
  }
  return {};
}

// Text ids are listed by their hashes, so only the table's own integers can tell whose those are.
Status AddIntegerIds(const BackupFolder& folder, const pb::State& state, TableId id,
                     std::set<std::int64_t>& keys) {
  absl::flat_hash_set<std::int64_t> ids;
  for (const pb::Table& table : state.tables()) {
    if (TableId{table.id()} != id && TableId{table.origin()} != id) continue;
    if (keys.empty() || table.schema().entity().type() == pb::TYPE_TEXT) return {};
    for (const pb::Shard& slice : table.shards() | std::views::filter(cluster::IsFilledSlice)) {
      for (const pb::File& file : slice.files()) {
        const auto run = SC_TRY(fragment::Run::Open(SC_TRY(folder.Read(file))));
        const fragment::RunEntities entities = SC_TRY(run->Entities());
        ids.insert(entities.ids.begin(), entities.ids.end());
      }
    }
  }
  const cluster::WithdrawalKeys listed(keys.begin(), keys.end());
  for (const std::int64_t number : ids) {
    if (cluster::IsListedAsText(listed, number)) keys.insert(number);
  }
  return {};
}

}  // namespace

Result<bool> EraseAgain(const BackupFolder& folder, cluster::Files& files, std::uint64_t change,
                        const Removals& removals, TableId id, pb::State& state) {
  const auto withdraw = [&](std::set<std::int64_t> keys, load::Leaving leaving) -> Result<bool> {
    if (removals.was_retyped) SC_TRY(AddIntegerIds(folder, state, id, keys));
    return load::EraseInAdvance(files, change, Epoch{state.epoch() + 1},
                                {.keys = {keys.begin(), keys.end()},
                                 .leaving = leaving,
                                 .unseen = {removals.unseen.begin(), removals.unseen.end()}},
                                id, state);
  };
  bool has_erased = !removals.drops.empty();
  has_erased |= SC_TRY(withdraw(removals.from_every_table, load::Leaving::kEveryTable));
  has_erased |= SC_TRY(withdraw(removals.from_this_table, load::Leaving::kThisTable));
  SC_TRY(DropAgain(removals.drops, id, state));
  return has_erased;
}

std::vector<std::string> Describe(const pb::Table& saved, const Removals& removals) {
  const std::string& name = saved.schema().name();
  std::vector<std::string> lines;
  if (const std::size_t count = removals.Withdrawn().size(); count != 0)
    lines.push_back(std::format("withdrew {} id{} from {}", count, count == 1 ? "" : "s", name));
  for (const pb::ColumnChange& drop : removals.drops)
    lines.push_back(std::format("dropped column {} of {}", drop.from(), name));
  for (std::string& line : lines) line += ", as was done after the backup";
  return lines;
}

}  // namespace shellcube::backup
