#include "load/commit/old_batches.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "base/parallel.h"
#include "cluster/erasure/marking.h"
#include "cluster/erasure/marks.h"
#include "load/commit/stored.h"

namespace shellcube::load {
namespace {

// A look-up reads one slice, and a file with new facts costs three. These bound their number.
constexpr std::size_t kSampledRows = 8;
constexpr std::size_t kSampledFiles = 256;  // Of all the parts together.
constexpr std::size_t kLookUpsAtOnce = 8;

std::vector<const pb::Batch*> OldBatchesOf(const pb::Table& table, const LoadRequest& request) {
  std::vector<const pb::Batch*> old;
  for (const pb::Batch& batch : table.batch_log()) {
    const bool stays = batch.retracted_epoch() == 0 && batch.name() != request.replace;
    if (batch.stamp() == 0 && batch.rows() > 0 && stays) old.push_back(&batch);
  }
  return old;
}

void AddTest(ColumnId column, Value value, pb::Mark& mark) {
  pb::Mark::Test& test = *mark.add_tests();
  test.set_column(std::to_underlying(column));
  test.set_passes_null(!value);
  if (!value) return;
  test.add_ranges(*value);
  test.add_ranges(*value);
}

// The facts of the old batches that equal that row in every column.
pb::RowDrop EqualTo(const fragment::Facts& facts, std::size_t row, const pb::Table& table,
                    const LoadRequest& request) {
  pb::Mark mark = cluster::MarkOfBatches(1, OldBatchesOf(table, request).back()->number());
  if (!facts.entities.empty()) {
    AddTest(kEntityColumn, facts.entities[row], mark);
    pb::RowDrop participant;
    participant.add_entities(facts.entities[row]);
    const cluster::SliceIds slices = cluster::SlicesThatMayHold(table, participant);
    mark.mutable_slices()->Assign(slices.begin(), slices.end());
  }
  for (const fragment::DimensionFacts& dimension : facts.dimensions) {
    for (const auto& [level, path] : std::views::zip(dimension.levels, dimension.paths))
      AddTest(level, path[dimension.members[row]], mark);
  }
  for (const fragment::MeasureFacts& measure : facts.measures) {
    if (measure.id != kBatchColumn) AddTest(measure.id, measure.column[row], mark);
  }
  pb::RowDrop rows;
  const pb::Batch* replaced = FindBatch(table, request.replace);
  if (replaced != nullptr && std::cmp_less(replaced->number(), mark.last_batch())) {
    const auto number = static_cast<std::int32_t>(replaced->number());
    if (number > 1) (*rows.add_marks() = mark).set_last_batch(number - 1);
    mark.set_first_batch(number + 1);
  }
  *rows.add_marks() = std::move(mark);
  return rows;
}

// The number of the batch that the sample comes from, or 0. A quarter of its rows may have been
// retracted or corrected. Rows that recur in the table could be new facts by chance, so those count
// only if `has_same_size`.
Result<std::int32_t> OriginOf(const fragment::Facts& sample, bool has_same_size,
                              const std::function<Result<cluster::Marking>(std::size_t)>& find) {
  std::size_t missing = 0;
  std::size_t unique = 0;
  std::int32_t batch = 0;
  for (std::size_t row = 0; row < sample.rows; ++row) {
    const cluster::Marking found = SC_TRY(find(row));
    if (found.facts == 0 && ++missing > sample.rows / 4) return 0;
    if (found.facts == 1) ++unique;
    if (found.facts != 0) batch = std::max(batch, found.rows.marks(0).first_batch());
  }
  return has_same_size || 2 * unique >= sample.rows ? batch : 0;
}

}  // namespace

bool HasOldBatches(const pb::Table& table, const LoadRequest& request) {
  return !request.again && request.replace_by.empty() && !OldBatchesOf(table, request).empty();
}

void OldBatchCheck::Choose(const Sources& sources) {
  const std::size_t step = ((sources.size() * request_.parts) / kSampledFiles) + 1;
  for (std::size_t file = 0; file < sources.size(); file += step) {
    if (sources[file]->is_csv) files_[file].path = sources[file]->path;
  }
}

void OldBatchCheck::Sample(std::size_t file, const fragment::Facts& facts) {
  const auto found = files_.find(file);
  if (found == files_.end()) return;
  std::call_once(found->second.once, [&] {
    std::vector<std::uint32_t> rows(std::min(facts.rows, kSampledRows));
    for (std::size_t i = 0; i < rows.size(); ++i) rows[i] = i * facts.rows / rows.size();
    found->second.sample = fragment::Take(facts, rows);
  });
}

Status OldBatchCheck::Judge(const Session& session, std::uint64_t rows) const {
  if (files_.empty()) return {};
  const auto change = SC_TRY(cluster::Change::Begin(
      session.cluster, session.Options("search for an earlier copy", table_, pb::TABLE_LOCK_NONE)));
  const pb::Table& table = *SC_TRY(TableIn(change->base()->state, table_));
  const std::vector<const pb::Batch*> old = OldBatchesOf(table, request_);
  const bool has_same_size = std::ranges::contains(old, rows, &pb::Batch::rows);
  // With no entity, equal rows are common, and each look-up would read every slice.
  if (old.empty() || (!table.schema().has_entity() && !has_same_size)) return {};
  std::vector<const File*> files;
  for (const File& file : files_ | std::views::values) files.push_back(&file);
  return ParallelFor(files.size(), kLookUpsAtOnce, [&](std::size_t i) -> Status {
    const File& file = *files[i];
    const std::int32_t number = SC_TRY(OriginOf(file.sample, has_same_size, [&](std::size_t row) {
      return cluster::FindFacts(session.cluster.network(), *change, table,
                                EqualTo(file.sample, row, table, request_));
    }));
    const auto batch = std::ranges::find(old, number, &pb::Batch::number);
    if (batch == old.end()) return {};
    return Fail(code::kDuplicate,
                std::format("{} seems to be already loaded, in batch '{}', which has the same rows",
                            file.path.string(), (*batch)->name()),
                "Loading it would count the same facts twice. If they really are new facts, add "
                "--again to this command.");
  });
}

}  // namespace shellcube::load
