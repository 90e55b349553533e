#include "load/commit/priming.h"

#include <atomic>
#include <functional>
#include <mutex>

#include "cluster/transfer/deltas.h"
#include "cluster/transfer/relayout.h"
#include "fragment/common_paths.h"

namespace shellcube::load {
namespace {

// Fewer parts ask for their labels in less time than it takes to number them beforehand.
constexpr std::uint32_t kLeastPartsForLabels = 32;
// A few seconds of one core, in which all but the rarest labels occur.
constexpr std::uint64_t kRowsForLabels = 4'000'000;

// Half a second of one core. Twice as many would save only a fortieth of the staged bytes.
constexpr std::uint64_t kRowsForPaths = 100'000;
// With fewer slices a chunk has thousands of rows, and lists few members for each.
constexpr int kLeastSlicesForPaths = 128;
// Smaller batches and parts would save less than it costs to read and fetch the paths.
constexpr std::uint64_t kLeastBatchRows = 5 * kRowsForPaths;
constexpr std::uint64_t kLeastPartRows = 20'000;

}  // namespace

Result<pb::Shard> Prime(Part& part, const pb::Table& table, std::uint64_t expected_rows,
                        cluster::Files& files, LabelBook& labels, pb::Assignment& assignment) {
  pb::BuildPlan& plan = *assignment.mutable_plan();
  pb::Shard dictionary = assignment.dictionary();
  // While the table is smaller than the batch, every part would ask for much the same labels.
  const bool wants_labels =
      part.request.parts >= kLeastPartsForLabels && cluster::RowsOf(table) < expected_rows;
  const bool wants_paths = plan.slices_size() >= kLeastSlicesForPaths &&
                           expected_rows >= kLeastBatchRows &&
                           expected_rows / part.request.parts >= kLeastPartRows;
  if (!wants_labels && !wants_paths) return dictionary;

  const std::uint64_t wanted_rows = wants_labels ? kRowsForLabels : kRowsForPaths;
  std::atomic<std::uint64_t> rows = 0;
  std::mutex mutex;
  fragment::PathCounter counter;
  const auto read = part.Read(assignment, files, labels, [&](fragment::Facts some) {
    const std::uint64_t before = rows.fetch_add(some.rows);
    if (wants_paths && some.rows > 0 && before < kRowsForPaths) {
      if (!fragment::FollowsSchema(plan.schema(), some)) {
        some = fragment::Concatenate(plan.schema(), {&some, 1});
      }
      const std::scoped_lock lock(mutex);
      counter.Add(some);
    }
    return rows < wanted_rows ? Status() : Fail(code::kCancelled, "enough rows");
  });
  if (rows < wanted_rows) SC_TRY(read);

  // These files are in no state, so clean-up deletes them once the change has ended.
  if (wants_paths) {
    *plan.mutable_common_paths() =
        SC_TRY(files.Put(plan.change(), dictionary, Bytes::Own(counter.Finish())));
  }
  if (wants_labels) {
    const pb::Shard numbered = SC_TRY(cluster::StoreDeltas(
        files, plan.change(), dictionary, std::bind_front(&LabelBook::WriteAdditions, &labels)));
    dictionary.mutable_files()->MergeFrom(numbered.files());
  }
  return dictionary;
}

}  // namespace shellcube::load
