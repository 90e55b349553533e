// Rows that a function or a VALUES list makes from each row before it.
#include "postgres/bind/binder.h"

namespace shellcube::postgres::logical {
namespace {

Node* IntegerConstant(int value) {
  return AsNode(
      makeConst(INT4OID, -1, InvalidOid, sizeof value, Int32GetDatum(value), false, true));
}

// The elements, if the call unnests an array that lists them.
List* ListedElements(const FuncExpr& call) {
  Node* array = call.funcid == F_UNNEST_ANYARRAY ? Nth(call.args, 0) : nullptr;
  const auto* listed =
      array != nullptr && IsA(array, ArrayExpr) ? castNode(ArrayExpr, array) : nullptr;
  return listed != nullptr && !listed->multidims ? listed->elements : NIL;
}

// In the order of the function's parameters, with its defaults. The parser leaves them as written.
List* AllArguments(const FuncExpr& call) {
  HeapTuple function = SearchSysCache1(PROCOID, ObjectIdGetDatum(call.funcid));
  if (function == nullptr) Raise(ERRCODE_UNDEFINED_FUNCTION, "a function has been dropped");
  List* arguments = expand_function_arguments(call.args, false, call.funcresulttype, function);
  ReleaseSysCache(function);
  return arguments;
}

}  // namespace

void Binder::Generate(const RangeTblEntry& source, Entry& entry, Scope& scope) {
  if (!IsRepeatable(AsNode(ListOf(source.values_lists, source.functions)))) return;
  if (source.rtekind == RTE_FUNCTION) {
    List* calls = NIL;
    for (const auto* function : Each<RangeTblFunction>(source.functions)) {
      if (function->funccolcount != 1 || type_is_rowtype(exprType(function->funcexpr))) return;
      calls = lappend(calls, function->funcexpr);
    }
    entry = FromCalls(calls, source.funcordinality, scope);
  } else if (source.rtekind == RTE_VALUES) {
    List* columns = NIL;
    for (int i = 0; i < list_length(source.coltypes); ++i) {
      List* column = NIL;
      for (const List* row : Each<List>(source.values_lists)) {
        column = lappend(column, Nth(row, i));
        if (exprCollation(Nth(row, i)) != list_nth_oid(source.colcollations, i)) return;
      }
      columns = lappend(columns, column);
    }
    entry = FromColumns(columns, scope);
  }
}

// A series numbers the rows, and each column chooses its value by that. The number comes last.
Binder::Entry Binder::FromColumns(const List* columns, Scope& scope) {
  int rows = 0;
  for (const List* column : Each<List>(columns)) rows = std::max(rows, list_length(column));
  FuncExpr* series = makeFuncExpr(F_GENERATE_SERIES_INT4_INT4, INT4OID,
                                  ListOf(IntegerConstant(1), IntegerConstant(rows)), InvalidOid,
                                  InvalidOid, COERCE_EXPLICIT_CALL);
  Rel* generated = plan_.Add(Generated{series}, part_);
  Node* number = ColumnAt(*generated, 1, AsNode(series), [] { return Stored{1}; });
  Entry entry{.rel = plan_.Add(Derived{.input = generated, .is_lateral = true}, part_)};
  for (const List* column : Each<List>(columns)) {
    CaseExpr* choice = nullptr;
    for (int row = 1; Node* cell : Each(column)) {
      Node* value = OuterValue(Value(cell, scope));
      auto* one = As<CaseExpr>(
          Choice(Operator("=", number, IntegerConstant(row++)), value, NullLike(value)));
      if (choice != nullptr) one->args = list_concat(choice->args, one->args);
      choice = one;
    }
    entry.values = lappend(entry.values, choice);
  }
  entry.values = lappend(entry.values, CastTo(INT8OID, number));
  return entry;
}

Binder::Entry Binder::FromCalls(const List* calls, bool numbers_rows, Scope& scope) {
  List* columns = NIL;
  for (Node* node : Each(calls)) {
    const auto* call = As<FuncExpr>(node);
    if (call == nullptr || !call->funcretset) {
      columns = lappend(columns, ListOf(node));
    } else if (List* elements = ListedElements(*call)) {
      columns = lappend(columns, elements);
    }
  }
  if (list_length(columns) == list_length(calls)) return FromColumns(columns, scope);
  if (list_length(calls) != 1 || numbers_rows) return {};
  FuncExpr* call = Shallow(Nth<FuncExpr>(calls, 0));
  call->args = AsList(OuterValue(Value(AsNode(AllArguments(*call)), scope)));
  return {.rel = plan_.Add(Generated{call}, part_)};
}

// Set-returning calls in a select list are a lateral join with what it selects from.
void Binder::ExpandTargets(Scope& scope) {
  List* calls = NIL;
  const auto collect = [&](this auto self, Node* node) -> void {
    const auto* call = As<FuncExpr>(node);
    if (call != nullptr && call->funcretset) {
      Intern(calls, node);
    } else if (!IsA(node, SubLink)) {
      ForEachChild(node, self);
    }
  };
  collect(AsNode(scope.query->targetList));
  const Entry entry =
      calls != NIL && IsRepeatable(AsNode(calls)) ? FromCalls(calls, false, scope) : Entry();
  if (entry.rel == nullptr) return void(Refuse("such a set-returning call"));
  for (AttrNumber number = 1; Node* call : Each(calls)) {
    Var* column = makeVar(1, number++, exprType(call), exprTypmod(call), exprCollation(call), 0);
    scope.call_values = lappend(scope.call_values, EntryValue(*column, entry));
  }
  scope.calls = calls;
  scope.rows = plan_.Add(Join{.members = {{scope.rows}, {entry.rel}}}, part_);
}

}  // namespace shellcube::postgres::logical
