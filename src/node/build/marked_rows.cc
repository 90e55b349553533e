#include "node/build/marked_rows.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <iterator>
#include <ranges>

#include "fragment/run.h"

namespace shellcube::node {
namespace {

using Values = absl::flat_hash_set<std::int64_t>;

Result<RowNumbers> RowsOfEntities(const fragment::Run& run, const Values& entities) {
  RowNumbers rows;
  if (entities.empty()) return rows;
  const auto is_marked = [&](std::int64_t id) { return entities.contains(id); };
  const Column ids = SC_TRY(run.Unpack(run.directory().entities()));
  if (std::ranges::none_of(ids.values, is_marked)) return rows;
  for (const auto [row, id] : std::views::enumerate(SC_TRY(run.DecodeEntities()))) {
    if (is_marked(id)) rows.push_back(row);
  }
  return rows;
}

Result<RowNumbers> RowsOfBatches(const fragment::Run& run, const Values& batches) {
  RowNumbers rows;
  if (batches.empty()) return rows;
  const pb::RunMeasure* column = run.MeasureOf(kBatchColumn);
  if (column == nullptr) return Fail(code::kCorrupt, "a run has no batches");
  const Column numbers = SC_TRY(run.DecodeMeasure(*column)).column;
  for (std::uint32_t row = 0; row < numbers.size(); ++row) {
    if (batches.contains(numbers.values[row])) rows.push_back(row);
  }
  return rows;
}

}  // namespace

struct MarkedRows::Marks {
  Values entities;
  Values batches;
};

MarkedRows::MarkedRows(BuildJob& job, const pb::RowDrop& marks)
    : job_(job),
      marks_(std::make_shared<Marks>(Values(marks.entities().begin(), marks.entities().end()),
                                     Values(marks.batches().begin(), marks.batches().end()))) {}

bool MarkedRows::empty() const { return marks_->entities.empty() && marks_->batches.empty(); }

Result<RowNumbers> MarkedRows::In(const pb::File& run) const {
  if (empty()) return RowNumbers();
  const auto find = [marks = marks_](const fragment::Run& opened) -> Result<RowNumbers> {
    const RowNumbers of_entities = SC_TRY(RowsOfEntities(opened, marks->entities));
    const RowNumbers of_batches = SC_TRY(RowsOfBatches(opened, marks->batches));
    RowNumbers rows;
    std::ranges::set_union(of_entities, of_batches, std::back_inserter(rows));
    return rows;
  };
  return job_.Skim<RowNumbers>(run, find);
}

RowNumbers OtherRows(const pb::File& run, const RowNumbers& rows) {
  RowNumbers others;
  std::ranges::set_difference(std::views::iota(0U, static_cast<std::uint32_t>(run.rows())), rows,
                              std::back_inserter(others));
  return others;
}

Status DecodeInParts(BuildJob& job, const pb::File& run, std::span<const std::uint32_t> rows,
                     std::size_t part_rows, std::size_t threads,
                     absl::FunctionRef<Status(fragment::Facts)> use) {
  if (rows.empty()) return {};
  const auto opened = SC_TRY(fragment::Run::Open(SC_TRY(job.Fetch(run))));
  if (opened->rows() != run.rows()) return Fail(code::kCorrupt, "a run lacks the rows expected");
  for (const auto some : rows | std::views::chunk(static_cast<std::ptrdiff_t>(part_rows))) {
    SC_TRY(job.Continue());
    std::vector<fragment::Facts> part;
    // Each thread holds a whole dimension, which only a run that fits in memory allows.
    part.push_back(SC_TRY(opened->Decode(part_rows < run.rows() ? 1 : threads, some)));
    SC_TRY(
        use(fragment::ConcatenateAndFree(job.request().plan().schema(), std::move(part), threads)));
  }
  return {};
}

}  // namespace shellcube::node
