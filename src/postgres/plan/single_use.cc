#include "postgres/plan/single_use.h"

#include "postgres/nodes.h"

extern "C" {
#include <utils/inval.h>
}

namespace shellcube::postgres {
namespace {

// Those plans depend on a function that has such a hash, and it is said to change as each starts.
constexpr std::uint32_t kOwnTables = 0x5c0be001;
constexpr std::uint32_t kLoadedTables = 0x5c0be002;

ExecutorStart_hook_type next_start = nullptr;

bool DependsOn(const PlannedStmt& plan, std::uint32_t hash) {
  return std::ranges::contains(Each<PlanInvalItem>(plan.invalItems), hash,
                               &PlanInvalItem::hashValue);
}

void Start(QueryDesc* query, int flags) {
  for (const std::uint32_t hash : {kOwnTables, kLoadedTables}) {
    if (DependsOn(*query->plannedstmt, hash)) CallSyscacheCallbacks(PROCOID, hash);
  }
  next_start(query, flags);
}

}  // namespace

void InstallSingleUse() {
  next_start = ReplaceHook(ExecutorStart_hook, Start, standard_ExecutorStart);
}

void UseOnceIfMadeForContents(PlannedStmt& plan, bool is_chosen_by_size) {
  const auto is_own = [](const RangeTblEntry* entry) {
    return entry->rtekind == RTE_RELATION && entry->relkind != RELKIND_FOREIGN_TABLE &&
           entry->relkind != RELKIND_VIEW;
  };
  if (!is_chosen_by_size && std::ranges::none_of(Each<RangeTblEntry>(plan.rtable), is_own)) return;
  PlanInvalItem* dependency = makeNode(PlanInvalItem);
  dependency->cacheId = PROCOID;
  dependency->hashValue = is_chosen_by_size ? kLoadedTables : kOwnTables;
  plan.invalItems = lappend(plan.invalItems, dependency);
}

bool IsChosenBySize(const PlannedStmt& plan) { return DependsOn(plan, kLoadedTables); }

}  // namespace shellcube::postgres
