#include "postgres/execute/replaceable.h"

#include <map>

#include "postgres/compile/evaluate.h"

extern "C" {
#include <tcop/pquery.h>
}

namespace shellcube::postgres {
namespace {

constexpr const char* kOwnerName = "shellcube executor";

ExecutorStart_hook_type next_start = nullptr;
ExecutorRun_hook_type next_run = nullptr;
ExecutorEnd_hook_type next_end = nullptr;
bool (*is_wanted_for)(const PlannedStmt&) = nullptr;

// It lives in its executor's memory. After an error, the owner goes with its parent.
struct GivenOwner;
std::map<const QueryDesc*, GivenOwner*> given;
struct GivenOwner {
  GivenOwner(const QueryDesc* query, ResourceOwner made) : owner(made) { given[query] = this; }
  GivenOwner(const GivenOwner&) = delete;
  GivenOwner& operator=(const GivenOwner&) = delete;
  ~GivenOwner() {
    std::erase_if(given, [&](const auto& entry) { return entry.second == this; });
  }

  ResourceOwner owner;
};

ResourceOwner* GivenTo(const QueryDesc* query) {
  const auto found = given.find(query);
  return found != given.end() ? &found->second->owner : nullptr;
}

// Triggers must be queued and fired within one subtransaction.
bool OnlyReads(const QueryDesc& query) {
  return query.operation == CMD_SELECT && !query.plannedstmt->hasModifyingCTE;
}

// Whoever catches an error sets the current owner again.
void Under(ResourceOwner owner, absl::FunctionRef<void()> body) {
  ResourceOwner outer = std::exchange(CurrentResourceOwner, owner);
  body();
  CurrentResourceOwner = outer;
}

// Rewinding has no hook, and would release pins under another owner.
void Start(QueryDesc* query, int flags) {
  given.erase(query);
  if ((flags & (EXEC_FLAG_EXPLAIN_ONLY | EXEC_FLAG_REWIND)) != 0 || !OnlyReads(*query) ||
      (query->dest->mydest != DestSQLFunction && query->instrument_options == 0) ||
      !is_wanted_for(*query->plannedstmt))
    return next_start(query, flags);
  ResourceOwner owner = ResourceOwnerCreate(CurrentResourceOwner, kOwnerName);
  Under(owner, [&] { next_start(query, flags); });
  Entered([&] {
    return InContext(query->estate->es_query_cxt, [&] { return Own<GivenOwner>(query, owner); });
  });
}

void Run(QueryDesc* query, ScanDirection direction, uint64 count) {
  const ResourceOwner* owner = GivenTo(query);
  Under(owner != nullptr ? *owner : CurrentResourceOwner,
        [&] { next_run(query, direction, count); });
}

void End(QueryDesc* query) {
  const ResourceOwner* kept = GivenTo(query);
  if (kept == nullptr) return next_end(query);
  ResourceOwner owner = *kept;
  Under(owner, [&] { next_end(query); });
  for (const ResourceReleasePhase phase :
       {RESOURCE_RELEASE_BEFORE_LOCKS, RESOURCE_RELEASE_LOCKS, RESOURCE_RELEASE_AFTER_LOCKS})
    ResourceOwnerRelease(owner, phase, /*isCommit=*/true, /*isTopLevel=*/false);
  ResourceOwnerDelete(owner);
}

}  // namespace

void InstallReplaceableExecutors(bool (*is_wanted)(const PlannedStmt&)) {
  is_wanted_for = is_wanted;
  next_start = ReplaceHook(ExecutorStart_hook, Start, standard_ExecutorStart);
  next_run = ReplaceHook(ExecutorRun_hook, Run, standard_ExecutorRun);
  next_end = ReplaceHook(ExecutorEnd_hook, End, standard_ExecutorEnd);
}

ResourceOwner* OwnerOf(const QueryDesc& query) {
  if (ResourceOwner* owner = GivenTo(&query)) return owner;
  const bool is_portals = ActivePortal != nullptr && ActivePortal->queryDesc == &query &&
                          ActivePortal->resowner == CurrentResourceOwner && OnlyReads(query);
  return is_portals ? &ActivePortal->resowner : nullptr;
}

bool HasGivenOwner(const QueryDesc& query) { return given.contains(&query); }

ErrorData* RunOrAbandon(QueryDesc& query, absl::FunctionRef<void()> run) {
  ResourceOwner& owner = *OwnerOf(query);
  const bool is_portals = !HasGivenOwner(query);
  ErrorData* error = ErrorOf([&] {
    ResourceOwner subtransaction = CurrentResourceOwner;
    PG_TRY();
    {
      Under(owner, [&] { Entered(run); });
    }
    PG_CATCH();
    {
      // As PostgreSQL does for a portal that fails under a savepoint.
      ResourceOwner failed =
          std::exchange(owner, ResourceOwnerCreate(ResourceOwnerGetParent(owner), kOwnerName));
      if (is_portals) RegisterSnapshotOnOwner(query.snapshot, owner);
      ResourceOwnerNewParent(failed, subtransaction);
      PG_RE_THROW();
    }
    PG_END_TRY();
  });
  if (is_portals) CurrentResourceOwner = owner;
  return error;
}

void ReplaceExecutor(QueryDesc& query, absl::FunctionRef<PlannedStmt*()> plan) {
  const EState& failed = *query.estate;
  MemoryContextDeleteChildren(failed.es_query_cxt);
  MemoryContext outer = MemoryContextSwitchTo(failed.es_query_cxt);
  query.plannedstmt = plan();
  MemoryContextSwitchTo(MemoryContextGetParent(failed.es_query_cxt));
  query.estate = nullptr;
  standard_ExecutorStart(&query, failed.es_top_eflags);
  MemoryContextSetParent(failed.es_query_cxt, query.planstate->state->es_query_cxt);
  MemoryContextSwitchTo(outer);
}

}  // namespace shellcube::postgres
