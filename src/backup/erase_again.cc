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
#include "load/erasure/records.h"
#include "schema/column_changes.h"

namespace shellcube::backup {
namespace {

// Later rights go by the later names. Returns whether a column had to go.
Result<bool> AlterAgain(std::span<const pb::ColumnChange> changes, TableId id, pb::State& state) {
  if (changes.empty()) return false;
  pb::Table& table = *cluster::FindTable(state, id);
  pb::TableSchema altered = table.schema();
  for (const pb::ColumnChange& change : changes) schema::RepeatChange(change, altered);
  if (altered.dimensions().empty()) {
    return Fail(code::kInvalid,
                std::format("every level that table {} had then has been dropped", altered.name()),
                "Nothing was restored. Choose a later epoch.");
  }
  const bool has_dropped = cluster::SetSchema(state, id, altered, Epoch{state.epoch() + 1});
  if (has_dropped && table.has_layout()) cluster::ForgetLearned(table);
  // The drop may be from a history in which the table had no such release.
  if (const Status checked = cluster::CheckNoneNeedsDropped(state, table); !checked) {
    return Fail(code::kInvalid,
                "a column has been dropped since the backup, but " + checked.error().cause,
                "Nothing was restored. Drop the release first, or choose another epoch.");
  }
  return has_dropped;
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

// Whether the facts that it replaced had left the table when the condition was tested.
bool CameBefore(const pb::Batch& correction, const Condition& condition) {
  const pb::ErasureRecord& record = *condition.record;
  const pb::Retraction& retraction = condition.retraction;
  return std::pair(correction.stamp(), correction.epoch()) <
             std::pair(retraction.stamp(), retraction.epoch()) &&
         (std::ranges::contains(record.repeated_corrections(), correction.stamp()) ||
          std::ranges::any_of(record.batches() | std::views::filter(load::IsCorrection),
                              std::bind_front(load::IsSameCommit, correction)));
}

// What the operator has once chosen holds for as long as no backup offers another way.
bool IsUndone(const Correction& correction, Corrected choice) {
  return choice == Corrected::kComeBack || (correction.was_undone && !correction.last_after);
}

// The corrections whose facts come back among the condition's batches, though it never saw them.
std::vector<const Correction*> UnseenBy(const Condition& condition, const pb::Table& saved,
                                        const Removals& removals, Corrected choice) {
  const auto reached = load::BatchesReached(saved, *condition.record, condition.retraction);
  std::vector<const Correction*> unseen;
  for (const Correction& correction : removals.corrections) {
    const pb::Batch& batch = correction.batch;
    const bool is_numbered_alike = std::ranges::any_of(
        condition.record->batches(), std::bind_front(load::IsSameCommit, std::cref(batch)));
    const auto is_spared = [&](const load::Reached& one) {
      return is_numbered_alike && one.recorded != nullptr &&
             (one.recorded->number() <= batch.spared_batches() ||
              one.recorded->number() >= batch.number());
    };
    if (IsUndone(correction, choice) && CameBefore(batch, condition) &&
        !std::ranges::all_of(reached, is_spared)) {
      unseen.push_back(&correction);
    }
  }
  return unseen;
}

// One whose keys no backup has, or null.
const Correction* UntoldAmong(std::span<const Correction* const> corrections) {
  const auto found = std::ranges::find(
      corrections, nullptr, [](const Correction* one) { return one->first_with_rows.get(); });
  return found == corrections.end() ? nullptr : *found;
}

Status RetractAgain(const Eraser& eraser, const Removals& removals, const Condition& condition,
                    TableId id, pb::State& state) {
  const pb::Table& table = *cluster::FindTable(state, id);
  const auto unseen = UnseenBy(condition, table, removals, eraser.corrected);
  const Correction* untold = UntoldAmong(unseen);
  if (untold != nullptr && eraser.doubtful_conditions == Doubtful::kIgnore) return {};
  auto marks =
      load::MarksOfRetraction(eraser.files, table, condition.retraction,
                              load::BatchesReached(table, *condition.record, condition.retraction));
  if (!marks && marks.error().Is(code::kNotFound))
    marks.error().remedy = "Nothing was restored. Choose another epoch, or use a new cluster.";
  std::vector<LaterKeys> spared;
  for (const Correction* correction : unseen) {
    if (correction->first_with_rows) spared.push_back(KeysLoaded(*correction));
  }
  for (const pb::Mark& mark : SC_TRY(std::move(marks))) {
    if (untold != nullptr && !eraser.doubtful_conditions) {
      return Fail(code::kInvalid,
                  std::format("facts of {} were retracted where {}, and no backup says which of "
                              "them batch {} had corrected by then",
                              table.schema().name(), condition.retraction.condition(),
                              untold->batch.name()),
                  "Nothing was restored. Add '--doubtful-retractions apply' to remove all that "
                  "match as they were, or '--doubtful-retractions ignore' to have them all back "
                  "until you repeat that load and that retraction.");
    }
    cluster::Marking marking;
    *marking.rows.add_marks() = mark;
    if (!spared.empty())
      marking = SC_TRY(MarkAllBut(eraser.folder, eraser.files, eraser.change, table, mark, spared));
    marking.ApplyTo(state, id, Epoch{state.epoch() + 1});
  }
  return {};
}

// A correction takes every fact with one of its keys, so whichever key is left was not among them.
Status CorrectAgain(const Eraser& eraser, const Removals& removals, TableId id, pb::State& state) {
  pb::Table& table = *cluster::FindTable(state, id);
  std::vector<LaterKeys> done;
  for (const Correction& correction : removals.corrections) {
    if (IsUndone(correction, eraser.corrected)) {
      *table.add_undone_corrections() = correction.batch;
      continue;
    }
    table.add_repeated_corrections(correction.batch.stamp());
    const LaterKeys left = KeysLeft(table, correction);
    if (left.last_batch == 0 || std::ranges::contains(done, left)) continue;
    done.push_back(left);
    const cluster::Marking marking =
        SC_TRY(MarkAllBut(eraser.folder, eraser.files, eraser.change, table,
                          cluster::MarkOfBatches(left.first_batch, left.last_batch), {&left, 1}));
    marking.ApplyTo(state, id, Epoch{state.epoch() + 1});
  }
  return {};
}

}  // namespace

Status CheckCorrections(const pb::Table& saved, const Removals& removals, Corrected choice) {
  for (const Correction& correction : removals.corrections) {
    if (IsUndone(correction, choice)) continue;
    const std::string cause = std::format("batch {} has corrected facts of {} since the backup",
                                          correction.batch.name(), saved.schema().name());
    if (!correction.last_after) {
      return Fail(code::kInvalid, cause + ", and no later backup in the folder says which",
                  "Nothing was restored. Add '--corrected-facts restore' to have them back as they "
                  "were, and then repeat that load if it was right.");
    }
    if (choice == Corrected::kUnsaid && !correction.added_column.empty()) {
      return Fail(code::kInvalid,
                  std::format("{}, but perhaps only to fill in the new column {}", cause,
                              correction.added_column),
                  "Nothing was restored. Add '--corrected-facts restore' to have them back as they "
                  "were, or '--corrected-facts omit' to do without them until you repeat that "
                  "load.");
    }
  }
  return {};
}

Result<bool> Eraser::EraseAgain(const Removals& removals, TableId id, pb::State& state) const {
  const auto erase = [&](std::set<std::int64_t> keys, load::DueErasures due) -> Result<bool> {
    if (removals.was_retyped) SC_TRY(AddIntegerIds(folder, state, id, keys));
    due.keys.assign(keys.begin(), keys.end());
    return load::EraseInAdvance(files, change, Epoch{state.epoch() + 1}, due, id, state);
  };
  bool has_erased = !removals.conditions.empty() || !removals.unseen.empty();
  has_erased |= SC_TRY(erase(removals.from_every_table, {}));
  has_erased |= SC_TRY(erase(removals.from_this_table, {.leaving = load::Leaving::kThisTable,
                                                        .batches = removals.retracted}));
  for (const Condition& condition : removals.conditions)
    SC_TRY(RetractAgain(*this, removals, condition, id, state));
  SC_TRY(CorrectAgain(*this, removals, id, state));
  has_erased |= !std::ranges::all_of(
      removals.corrections, [&](const Correction& one) { return IsUndone(one, corrected); });
  has_erased |= SC_TRY(AlterAgain(removals.column_changes, id, state));
  // Their names stay taken, so that repeating the loads since the backup can't bring them back.
  pb::Table& table = *cluster::FindTable(state, id);
  for (const pb::Batch& unseen : removals.unseen | std::views::values) {
    if (removals.repeatable.contains(unseen.name())) continue;  // See RetractFromReloaded.
    table.set_batches(table.batches() + 1);
    pb::Batch& batch = *table.add_batch_log() = unseen;
    batch.set_number(table.batches());
    batch.clear_replaced_rows();
  }
  return has_erased;
}

std::vector<std::string> Describe(const pb::Table& saved, const Removals& removals,
                                  Corrected corrected,
                                  std::optional<Doubtful> doubtful_conditions) {
  const std::string& name = saved.schema().name();
  std::vector<std::string> lines;
  if (const std::size_t count = removals.Withdrawn().size(); count != 0)
    lines.push_back(std::format("withdrew {} id{} from {}", count, count == 1 ? "" : "s", name));
  for (const pb::Batch& batch : saved.batch_log()) {
    if (removals.retracted.contains(batch.number()))
      lines.push_back(std::format("retracted batch {} of {}", batch.name(), name));
  }
  std::vector<std::string> ignored;
  for (const Condition& condition : removals.conditions) {
    if (doubtful_conditions == Doubtful::kIgnore &&
        UntoldAmong(UnseenBy(condition, saved, removals, corrected)) != nullptr) {
      ignored.push_back(std::format("brought back the facts of {} where {}; repeat that retraction",
                                    name, condition.retraction.condition()));
      continue;
    }
    lines.push_back(
        std::format("retracted the facts of {} where {}", name, condition.retraction.condition()));
  }
  for (pb::TableSchema altered = saved.schema(); const auto& change : removals.column_changes) {
    schema::RepeatChange(change, altered);
    const pb::ColumnChange& made = *altered.changes().rbegin();
    if (made.from().empty()) continue;
    lines.push_back(std::format("{} column {} of {}{}", made.to().empty() ? "dropped" : "renamed",
                                made.from(), name, made.to().empty() ? "" : " to " + made.to()));
  }
  for (std::string& line : lines) line += ", as was done after the backup";
  for (const Correction& correction : removals.corrections) {
    lines.push_back(
        std::format("{} the facts of {} that batch {} corrected; repeat that load to have its rows",
                    IsUndone(correction, corrected) ? "brought back" : "left out", name,
                    correction.batch.name()));
  }
  std::ranges::move(ignored, std::back_inserter(lines));
  return lines;
}

}  // namespace shellcube::backup
