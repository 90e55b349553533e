#include "node/build/spare_keys.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "cluster/erasure/marks.h"
#include "fragment/periods.h"

namespace shellcube::node {
namespace {

using fragment::Keys;
using fragment::Marks;
using fragment::Run;

std::shared_ptr<Marks> Only(const pb::Mark& mark) {
  pb::RowDrop rows;
  *rows.add_marks() = mark;
  return std::make_shared<Marks>(std::move(rows));
}

RowNumbers Without(const RowNumbers& rows, const RowNumbers& others) {
  RowNumbers left;
  std::ranges::set_difference(rows, others, std::back_inserter(left));
  return left;
}

// Of one mark, whose keys in that run are `keys`.
Result<RowNumbers> UnusedBy(BuildJob& job, const MarkedRows& drop, const pb::BuildTask& task,
                            const pb::File& key_run, const pb::Mark& mark, const Keys& keys) {
  const auto replaced = Only(mark);
  replaced->AddKeys({&keys, 1});
  pb::Mark of_keys = cluster::MarkOfBatches(mark.keys().batch(), mark.keys().batch());
  const auto all = Only(of_keys);
  *of_keys.mutable_keys() = mark.keys();
  const auto used = Only(of_keys);
  for (const pb::File& file : task.inputs()) {
    if (file.period() == fragment::kKeysPeriod) continue;
    const RowNumbers dropped = SC_TRY(drop.In(file));
    const auto find = [replaced, dropped, mark](const Run& run) -> Result<Keys> {
      return fragment::KeysOf(run, mark.keys(), Without(SC_TRY(replaced->In(run)), dropped));
    };
    const Keys kept = SC_TRY(job.Skim<Keys>(file, find));
    used->AddKeys({&kept, 1});
  }
  return job.Skim<RowNumbers>(key_run, [all, used](const Run& run) -> Result<RowNumbers> {
    return Without(SC_TRY(all->In(run)), SC_TRY(used->In(run)));
  });
}

}  // namespace

Result<RowNumbers> SpareKeyRows(BuildJob& job, const MarkedRows& drop, const pb::BuildTask& task,
                                const pb::File& key_run) {
  RowNumbers rows = SC_TRY(drop.In(key_run));
  if (rows.size() == key_run.rows()) return rows;
  const pb::RowDrop& marked = job.request().marked();
  const auto list = [all = std::make_shared<Marks>(marked)](const Run& run) {
    return all->KeysIn(run);
  };
  const auto of_each_mark = SC_TRY(job.Skim<std::vector<Keys>>(key_run, list));
  for (const auto& [mark, keys] : std::views::zip(marked.marks(), of_each_mark)) {
    if (keys.empty() || keys.front().size() == 0) continue;
    std::ranges::copy(SC_TRY(UnusedBy(job, drop, task, key_run, mark, keys)),
                      std::back_inserter(rows));
  }
  std::ranges::sort(rows);
  rows.erase(std::ranges::unique(rows).begin(), rows.end());
  return rows;
}

}  // namespace shellcube::node
