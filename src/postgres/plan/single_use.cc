#include "postgres/plan/single_use.h"

#include "postgres/nodes.h"

extern "C" {
#include <utils/inval.h>
}

namespace shellcube::postgres {
namespace {

// Those plans depend on a function that has this hash, and it is said to change as each starts.
constexpr std::uint32_t kNoFunction = 0x5c0be001;

ExecutorStart_hook_type next_start = nullptr;

void Start(QueryDesc* query, int flags) {
  if (std::ranges::contains(Each<PlanInvalItem>(query->plannedstmt->invalItems), kNoFunction,
                            &PlanInvalItem::hashValue))
    CallSyscacheCallbacks(PROCOID, kNoFunction);
  next_start(query, flags);
}

}  // namespace

void InstallSingleUse() {
  next_start = ReplaceHook(ExecutorStart_hook, Start, standard_ExecutorStart);
}

void UseOnceIfOverOwnTables(PlannedStmt& plan) {
  const auto is_own = [](const RangeTblEntry* entry) {
    return entry->rtekind == RTE_RELATION && entry->relkind != RELKIND_FOREIGN_TABLE &&
           entry->relkind != RELKIND_VIEW;
  };
  if (std::ranges::none_of(Each<RangeTblEntry>(plan.rtable), is_own)) return;
  PlanInvalItem* dependency = makeNode(PlanInvalItem);
  dependency->cacheId = PROCOID;
  dependency->hashValue = kNoFunction;
  plan.invalItems = lappend(plan.invalItems, dependency);
}

}  // namespace shellcube::postgres
