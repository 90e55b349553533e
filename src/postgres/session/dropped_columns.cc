#include "postgres/session/dropped_columns.h"

extern "C" {
#include <parser/parse_func.h>
#include <rewrite/rewriteManip.h>
}

namespace shellcube::postgres {
namespace {

Oid DroppedColumnFunction() {
  const std::array<Oid, 2> arguments{ANYELEMENTOID, TEXTOID};
  return LookupFuncName(
      ListOf(makeString(pstrdup("shellcube")), makeString(pstrdup("dropped_column"))), 2,
      arguments.data(), /*missing_ok=*/false);
}

// They are made only as outputs of a subquery, perhaps under a cast.
bool HasAny(Node* node) {
  const auto* query = As<Query>(node);
  for (const auto* target : Each<TargetEntry>(query != nullptr ? query->targetList : NIL)) {
    const auto* call = As<FuncExpr>(target->expr);
    if (call != nullptr && call->args != NIL &&
        (NameOfDropped(AsNode(target->expr)) != nullptr ||
         NameOfDropped(Nth(call->args, 0)) != nullptr))
      return true;
  }
  return AnyChildWithQueries(node, HasAny);
}

bool IsAllUnionAll(Node* node) {
  const auto* operation = As<SetOperationStmt>(node);
  return operation == nullptr || (operation->op == SETOP_UNION && operation->all &&
                                  IsAllUnionAll(operation->larg) && IsAllUnionAll(operation->rarg));
}

// Those of its functions that give a name give that of a dropped column, or else null.
class Remover {
 public:
  // Each WITH query and each entry comes after those that it reads.
  void Visit(Query& query, const List* outer) {
    check_stack_depth();
    const List* scopes = lcons(&query, list_copy(outer));
    for (const auto* with : Each<CommonTableExpr>(query.cteList)) {
      Query& inner = *As<Query>(with->ctequery);
      Visit(inner, scopes);
      if (with->cterecursive) Refuse(BehindOutput(inner, InvalidAttrNumber));
    }
    for (const auto* entry : Each<RangeTblEntry>(query.rtable)) {
      if (entry->rtekind == RTE_SUBQUERY) Visit(*entry->subquery, scopes);
    }
    for (auto* target : Each<TargetEntry>(query.targetList)) VisitOutput(query, *target, scopes);
    if (query.hasWindowFuncs && !contain_windowfuncs(AsNode(query.targetList))) {
      query.hasWindowFuncs = false;
      query.windowClause = NIL;
    }
    Query rest = query;
    rest.targetList = NIL;
    ForEachChild(
        &rest, [&](Node* child) { Refuse(Behind(child, scopes)); },
        QTW_IGNORE_RC_SUBQUERIES | QTW_IGNORE_JOINALIASES);
  }

  // With InvalidAttrNumber, behind any of them.
  [[nodiscard]] const char* BehindOutput(const Query& query, AttrNumber column) const {
    for (const Removed& one : removed_) {
      if (one.query == &query && (column == InvalidAttrNumber || one.column == column))
        return one.name;
    }
    return nullptr;
  }

  static void Refuse(const char* name) {
    if (name != nullptr) RaiseColumnIsDropped(name);
  }

 private:
  struct Removed {
    const Query* query;
    AttrNumber column;
    const char* name;
  };

  void VisitOutput(const Query& query, TargetEntry& target, const List* scopes) {
    Node* value = AsNode(target.expr);
    const char* name = Behind(value, scopes);
    for (const auto* branch :
         Each<RangeTblEntry>(query.setOperations != nullptr ? query.rtable : NIL)) {
      if (name == nullptr && branch->rtekind == RTE_SUBQUERY)
        name = BehindOutput(*branch->subquery, target.resno);
    }
    if (name == nullptr) return;
    if (target.ressortgroupref != 0 || expression_returns_set(value) ||
        query.commandType != CMD_SELECT || !IsAllUnionAll(query.setOperations))
      RaiseColumnIsDropped(name);
    removed_.emplace_back(&query, target.resno, name);
    if (query.setOperations == nullptr) target.expr = AsExpr(NullLike(value));
  }

  const char* Behind(Node* node, const List* scopes) {
    if (node == nullptr) return nullptr;
    if (const char* name = NameOfDropped(node)) return name;
    if (const auto* column = As<Var>(node)) return BehindColumn(*column, scopes);
    if (const auto* link = As<SubLink>(node)) {
      Query& query = *As<Query>(link->subselect);
      Visit(query, scopes);
      const char* name =
          link->subLinkType != EXISTS_SUBLINK ? BehindOutput(query, InvalidAttrNumber) : nullptr;
      return name != nullptr ? name : Behind(link->testexpr, scopes);
    }
    const char* name = nullptr;
    AnyChild(node, [&](Node* child) { return (name = Behind(child, scopes)) != nullptr; });
    return name;
  }

  const char* BehindColumn(const Var& column, const List* all) {
    if (column.varattno < 0) return nullptr;
    const List* scopes = list_copy_tail(all, static_cast<int>(column.varlevelsup));
    const RangeTblEntry& entry = *rt_fetch(column.varno, Nth<Query>(scopes, 0)->rtable);
    if (entry.rtekind == RTE_SUBQUERY) return BehindOutput(*entry.subquery, column.varattno);
    if (entry.rtekind == RTE_JOIN) {
      return Behind(column.varattno == InvalidAttrNumber
                        ? AsNode(entry.joinaliasvars)
                        : Nth(entry.joinaliasvars, column.varattno - 1),
                    scopes);
    }
    if (entry.rtekind != RTE_CTE) return nullptr;
    for (const auto* with :
         Each<CommonTableExpr>(Nth<Query>(scopes, static_cast<int>(entry.ctelevelsup))->cteList)) {
      if (strcmp(with->ctename, entry.ctename) == 0)
        return BehindOutput(*As<Query>(with->ctequery), column.varattno);
    }
    return nullptr;
  }

  Vector<Removed> removed_;
};

}  // namespace

Node* DroppedColumn(const FormData_pg_attribute& column) {
  List* arguments = ListOf(makeNullConst(column.atttypid, -1, column.attcollation),
                           makeConst(TEXTOID, -1, DEFAULT_COLLATION_OID, -1,
                                     CStringGetTextDatum(NameStr(column.attname)), false, false));
  return AsNode(makeFuncExpr(DroppedColumnFunction(), column.atttypid, arguments,
                             column.attcollation, column.attcollation, COERCE_EXPLICIT_CALL));
}

const char* NameOfDropped(Node* node) {
  const auto* call = As<FuncExpr>(node);
  if (call == nullptr || call->funcid < FirstNormalObjectId || list_length(call->args) != 2)
    return nullptr;
  const auto* name = As<Const>(Nth(call->args, 1));
  const char* function = get_func_name(call->funcid);
  return name != nullptr && !name->constisnull && function != nullptr &&
                 strcmp(function, "dropped_column") == 0 && call->funcid == DroppedColumnFunction()
             ? TextDatumGetCString(name->constvalue)
             : nullptr;
}

void RemoveDroppedColumns(Query& statement) {
  if (!HasAny(AsNode(&statement))) return;
  Remover remover;
  remover.Visit(statement, NIL);
  Remover::Refuse(remover.BehindOutput(statement, InvalidAttrNumber));
}

void RaiseColumnIsDropped(const char* name) {
  Raise(ERRCODE_UNDEFINED_COLUMN,
        psprintf("column \"%s\", which the statement reads, has been dropped", name),
        "Make again the view or function that reads it.");
}

}  // namespace shellcube::postgres
