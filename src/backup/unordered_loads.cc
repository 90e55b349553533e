#include "backup/unordered_loads.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>

namespace shellcube::backup {

Result<std::vector<std::string>> SettleUnorderedLoads(const pb::Table& saved,
                                                      std::optional<Doubtful> choice,
                                                      Removals& removals) {
  const auto named = [&](const pb::Batch& batch) {
    return std::format("batch {} of {}", batch.name(), saved.schema().name());
  };
  std::vector<std::string> doubts;
  for (const pb::Batch& batch : saved.batch_log()) {
    if (!removals.perhaps_retracted.contains(batch.number()) ||
        removals.retracted.contains(batch.number())) {
      continue;
    }
    doubts.push_back(named(batch));
    if (choice == Doubtful::kApply) removals.retracted[batch.number()] = batch.stamp();
  }
  for (Condition& condition : removals.conditions) {
    for (const load::Reached& batch : condition.BatchesIn(saved)) {
      if (batch.own->stamp() > condition.retraction.stamp() &&
          !removals.retracted.contains(batch.own->number())) {
        doubts.push_back(std::format("the facts of {} where {}", named(*batch.own),
                                     condition.retraction.condition()));
      }
    }
    condition.spares_later_loads = choice == Doubtful::kIgnore;
  }
  std::erase_if(removals.conditions,
                [&](const Condition& one) { return one.BatchesIn(saved).empty(); });
  if (!choice && !doubts.empty()) {
    return Fail(code::kInvalid,
                std::format("a cluster has retracted {}. The backup has its own load of those "
                            "files, and only the clocks say that it came later",
                            absl::StrJoin(doubts, ", and ")),
                "Nothing was restored. Add '--doubtful-retractions apply' to remove those facts, "
                "or '--doubtful-retractions ignore' if they were meant to be loaded again.");
  }
  if (choice == Doubtful::kApply) doubts.clear();
  for (std::string& doubt : doubts) doubt = std::format("kept {}, though retracted once", doubt);
  return doubts;
}

}  // namespace shellcube::backup
