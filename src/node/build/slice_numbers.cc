#include "node/build/slice_numbers.h"

#include <spdlog/spdlog.h>

namespace shellcube::node {

SliceNumbers::SliceNumbers(BuildJob& job) : job_(job) {
  for (const pb::BuildTask& task : job.request().tasks())
    by_task_.emplace_back(task.targets_size());
}

fragment::NumberEntities SliceNumbers::For(int task, int target) {
  return [this, task, target](std::span<const std::int64_t> ids) {
    OfTarget& own = by_task_[task][target];
    const std::scoped_lock lock(own.mutex);
    const pb::BuildTask& asked = job_.request().tasks(task);
    if (!own.numbering) own.numbering = Read(job_, asked, asked.targets(target));
    return own.numbering->Add(ids);
  };
}

void SliceNumbers::Forget(int task) {
  for (OfTarget& own : by_task_[task]) {
    const std::scoped_lock lock(own.mutex);
    own.numbering.reset();
  }
}

fragment::Numbering SliceNumbers::Read(BuildJob& job, const pb::BuildTask& task,
                                       const pb::BuildTarget& target) {
  std::vector<fragment::RunEntities> runs;
  for (const pb::File& file : target.runs().empty() ? task.inputs() : target.runs()) {
    auto entities = job.Skim<fragment::RunEntities>(file, &fragment::Run::Entities);
    if (entities) {
      runs.push_back(*std::move(entities));
    } else {
      spdlog::warn("numbering a slice's entities without one of its runs, since {}",
                   entities.error().cause);
    }
  }
  std::vector<std::size_t> misfits;
  fragment::Numbering all = fragment::Numbering::Of(runs, misfits);
  if (task.targets_size() == 1 || !target.runs().empty()) return all;
  return all.Only(
      [&](std::int64_t id) { return fragment::SliceHolds(SliceId{target.key().id()}, id); });
}

}  // namespace shellcube::node
