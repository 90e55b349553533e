#include "postgres/session/copy.h"

#include "postgres/export/export.h"
#include "postgres/nodes.h"
#include "postgres/session/comments.h"
#include "postgres/session/shared_tables.h"

namespace shellcube::postgres {
namespace {

ProcessUtility_hook_type next_utility = nullptr;

Node* SelectFor(const CopyStmt& copy) {
  SelectStmt* select = makeNode(SelectStmt);
  select->fromClause = ListOf(copy.relation);
  for (Node* name : Each(copy.attlist != NIL ? copy.attlist : ListOf(makeNode(A_Star)))) {
    ColumnRef* column = makeNode(ColumnRef);
    column->fields = ListOf(name);
    column->location = -1;
    ResTarget* target = makeNode(ResTarget);
    target->val = AsNode(column);
    target->location = -1;
    select->targetList = lappend(select->targetList, target);
  }
  return AsNode(select);
}

bool NeedsExecutor(Oid relation) {
  const char kind = get_rel_relkind(relation);
  return kind == RELKIND_FOREIGN_TABLE || HoldsComments(relation) ||
         (kind == RELKIND_RELATION && IsShared(relation));
}

void RunUtility(PlannedStmt* plan, const char* source, bool read_only,
                ProcessUtilityContext context, ParamListInfo parameters,
                QueryEnvironment* environment, DestReceiver* receiver,
                QueryCompletion* completion) {
  const auto* copy = As<CopyStmt>(plan->utilityStmt);
  if (copy != nullptr && !copy->is_from && copy->relation != nullptr &&
      (IsExport(*copy) || NeedsExecutor(RangeVarGetRelid(copy->relation, NoLock, true)))) {
    plan = Copy(plan);
    auto& rewritten = *As<CopyStmt>(plan->utilityStmt);
    rewritten.query = SelectFor(rewritten);
    rewritten.relation = nullptr;
    rewritten.attlist = NIL;
  }
  if (copy == nullptr || !IsExport(*copy))
    return next_utility(plan, source, read_only, context, parameters, environment, receiver,
                        completion);
  const std::uint64_t rows = Entered([&] { return Export(*plan, source); });
  if (completion != nullptr) SetQueryCompletion(completion, CMDTAG_COPY, rows);
}

}  // namespace

void InstallCopyHook() {
  next_utility = ReplaceHook(ProcessUtility_hook, RunUtility, standard_ProcessUtility);
}

}  // namespace shellcube::postgres
