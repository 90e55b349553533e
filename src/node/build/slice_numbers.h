// Gives the entities of a build's new runs the numbers that they have in their slices' other runs.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>
#include <optional>
#include <vector>

#include "fragment/arrangement.h"
#include "node/build/build_job.h"

namespace shellcube::node {

// A run that can't be read now is passed over. Numbers may then disagree, which costs the slice's
// readers time until a merge mends it, but changes no answer. Thread-safety: any thread.
class SliceNumbers {
 public:
  explicit SliceNumbers(BuildJob& job);

  // For one of a task's targets. It mustn't outlive this.
  fragment::NumberEntities For(int task, int target);
  // Frees what it holds for each of the slices' entities. Requires: the task has all its runs.
  void Forget(int task);
  // As it is before the build adds any.
  static fragment::Numbering Read(BuildJob& job, const pb::BuildTask& task,
                                  const pb::BuildTarget& target);

 private:
  struct OfTarget {
    std::mutex mutex;
    std::optional<fragment::Numbering> numbering ABSL_GUARDED_BY(mutex);
  };

  BuildJob& job_;
  std::vector<std::vector<OfTarget>> by_task_;
};

}  // namespace shellcube::node
