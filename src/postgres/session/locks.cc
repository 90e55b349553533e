#include "postgres/session/locks.h"

#include "gateway/lock_share.h"
#include "postgres/nodes.h"

extern "C" {
#include <storage/lock.h>
}

namespace shellcube::postgres {
namespace {

ProcessUtility_hook_type next_utility = nullptr;
emit_log_hook_type next_log = nullptr;

// Those on which PostgreSQL takes its exclusive lock first, and asks for the owner afterwards.
List* LockedUnchecked(Node* statement) {
  if (IsA(statement, RuleStmt)) return ListOf(castNode(RuleStmt, statement)->relation);
  if (IsA(statement, AlterObjectDependsStmt))
    return ListOf(castNode(AlterObjectDependsStmt, statement)->relation);
  if (IsA(statement, CreateStmt) || IsA(statement, CreateForeignTableStmt))
    return reinterpret_cast<CreateStmt*>(statement)->inhRelations;
  if (!IsA(statement, AlterTableStmt)) return NIL;
  List* partitions = NIL;
  for (const auto* command : Each<AlterTableCmd>(castNode(AlterTableStmt, statement)->cmds)) {
    if (command->def != nullptr && IsA(command->def, PartitionCmd))
      partitions = lappend(partitions, castNode(PartitionCmd, command->def)->name);
  }
  return partitions;
}

void RunUtility(PlannedStmt* plan, const char* source, bool read_only,
                ProcessUtilityContext context, ParamListInfo parameters,
                QueryEnvironment* environment, DestReceiver* receiver,
                QueryCompletion* completion) {
  for (const auto* name : Each<RangeVar>(LockedUnchecked(plan->utilityStmt))) {
    const Oid relation = name != nullptr ? RangeVarGetRelid(name, NoLock, true) : InvalidOid;
    if (OidIsValid(relation) && !object_ownercheck(RelationRelationId, relation, GetUserId()))
      aclcheck_error(ACLCHECK_NOT_OWNER, get_relkind_objtype(get_rel_relkind(relation)),
                     name->relname);
  }
  next_utility(plan, source, read_only, context, parameters, environment, receiver, completion);
}

bool HasFilledLockTable() {
  const LockData& all = *GetLockStatusData();
  const auto own = std::ranges::count_if(std::span(all.locks, all.nelements), [](const auto& lock) {
    return lock.pid == MyProcPid && lock.locktag.locktag_type == LOCKTAG_ADVISORY;
  });
  return own > std::int64_t{max_locks_per_xact} * MaxConnections / gateway::kLockShares;
}

// The gateway would end it within a second. The locks go before the client hears of the error.
void NoteError(ErrorData* error) {
  if (error->elevel == ERROR && error->sqlerrcode == ERRCODE_OUT_OF_MEMORY &&
      error->hint != nullptr && strstr(error->hint, "max_locks_per_transaction") != nullptr &&
      HasFilledLockTable()) {
    LockReleaseSession(USER_LOCKMETHOD);
    ProcDiePending = 1;
    InterruptPending = 1;
  }
  if (next_log != nullptr) next_log(error);
}

}  // namespace

void InstallLockHooks() {
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
  next_log = std::exchange(emit_log_hook, NoteError);
}

}  // namespace shellcube::postgres
