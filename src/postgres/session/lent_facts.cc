#include "postgres/session/lent_facts.h"

#include "postgres/session/snapshot.h"

extern "C" {
#include <commands/explain.h>
}

namespace shellcube::postgres {
namespace {

explain_per_plan_hook_type next_explain = nullptr;

// PostgreSQL's own nodes show their rows, loops and memory, and no hook can leave those out.
void Explain(PlannedStmt* plan, IntoClause* into, ExplainState* state, const char* source,
             ParamListInfo parameters, QueryEnvironment* environment) {
  Entered([&] {
    if (!state->analyze || !ReadsLentFacts(*plan)) return;
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE,
          "EXPLAIN ANALYZE would count facts that you may read only through another's view",
          "Use EXPLAIN without ANALYZE.");
  });
  if (next_explain != nullptr) next_explain(plan, into, state, source, parameters, environment);
}

}  // namespace

bool ReadsLentFacts(const PlannedStmt& plan) {
  return std::ranges::any_of(Each<RTEPermissionInfo>(plan.permInfos), [](const auto* needed) {
    RTEPermissionInfo own = *needed;
    own.checkAsUser = InvalidOid;
    return TableIdOf(own.relid) && !ExecCheckOneRelPerms(&own);
  });
}

void InstallLentFactsHook() { next_explain = std::exchange(explain_per_plan_hook, Explain); }

}  // namespace shellcube::postgres
