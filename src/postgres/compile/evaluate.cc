#include "postgres/compile/evaluate.h"

namespace shellcube::postgres {
namespace {

// The others are parts of a node, or must keep their form for the one above them.
bool HasValue(Node* node) {
  static constexpr std::array kTags{
      T_FuncExpr,        T_OpExpr,          T_DistinctExpr, T_NullIfExpr,      T_ScalarArrayOpExpr,
      T_BoolExpr,        T_BooleanTest,     T_NullTest,     T_CaseExpr,        T_CoalesceExpr,
      T_MinMaxExpr,      T_RelabelType,     T_CoerceViaIO,  T_CoerceToDomain,  T_ArrayExpr,
      T_ArrayCoerceExpr, T_SubscriptingRef, T_FieldSelect,  T_SQLValueFunction};
  return std::ranges::contains(kTags, nodeTag(node));
}

// `has_subject` says that a node above has given CaseTestExpr a value.
bool NeedsInput(Node* node, bool has_subject = false) {
  if (IsA(node, CaseTestExpr)) return !has_subject;
  if (IsA(node, Var) || IsA(node, Aggref) || IsA(node, Param)) return true;
  Expr* subject = nullptr;
  if (const auto* choice = As<CaseExpr>(node)) subject = choice->arg;
  if (IsA(node, ArrayCoerceExpr)) subject = castNode(ArrayCoerceExpr, node)->arg;
  return AnyChild(node, [&](Node* child) {
    return NeedsInput(child, has_subject || (subject != nullptr && child != AsNode(subject)));
  });
}

Node* OverSlot(Node* node, std::span<const Input> inputs) {
  for (const auto& [position, input] : std::views::enumerate(inputs)) {
    if (!equal(node, input.expression)) continue;
    return AsNode(makeVar(1, static_cast<AttrNumber>(position + 1), exprType(node),
                          exprTypmod(node), exprCollation(node), 0));
  }
  return MapChildren(node, [&](Node* child) { return OverSlot(child, inputs); });
}

TupleTableSlot* SlotFor(std::span<const Input> inputs) {
  TupleDesc columns = CreateTemplateTupleDesc(static_cast<int>(inputs.size()));
  for (const auto& [position, input] : std::views::enumerate(inputs)) {
    TupleDescInitEntry(columns, static_cast<AttrNumber>(position + 1), nullptr,
                       exprType(input.expression), exprTypmod(input.expression), 0);
  }
  return ExecStoreAllNullTuple(MakeSingleTupleTableSlot(columns, &TTSOpsVirtual));
}

}  // namespace

Node* Simplified(Node* expression) {
  PlannerGlobal statement{.type = T_PlannerGlobal};
  PlannerInfo root{.type = T_PlannerInfo, .glob = &statement};
  return eval_const_expressions(&root, expression);
}

bool IsFoldable(Node* node) { return HasValue(node) && !IsA(node, Const) && !NeedsInput(node); }

bool HasFoldablePart(Node* expression) {
  return IsFoldable(expression) || AnyChild(expression, HasFoldablePart);
}

Node* Folded(Node* expression) {
  const auto fold = [](this auto self, Node* node) -> Node* {
    return IsFoldable(node) ? ConstantLike(node, ConstantValue(node)) : MapChildren(node, self);
  };
  return expression != nullptr ? Simplified(fold(expression)) : nullptr;
}

SqlValue ConstantValue(Node* expression) {
  const auto* constant = As<Const>(expression);
  if (constant == nullptr) return EvaluateRows(expression, {}, 1).front();
  return constant->constisnull ? SqlValue() : constant->constvalue;
}

Node* WithRow(Node* expression, std::span<const Input> inputs, std::size_t row) {
  for (const Input& input : inputs) {
    if (equal(expression, input.expression)) return ConstantLike(expression, input.At(row));
  }
  return MapChildren(expression, [&](Node* child) { return WithRow(child, inputs, row); });
}

void ForEachOfSet(FuncExpr& call, absl::FunctionRef<void(SqlValue)> use) {
  std::int16_t length = 0;
  bool by_value = false;
  get_typlenbyval(call.funcresulttype, &length, &by_value);
  EState* executor = CreateExecutorState();
  ExprContext* context = GetPerTupleExprContext(executor);
  SetExprState* state = InContext(executor->es_query_cxt, [&] {
    return ExecInitFunctionResultSet(&call.xpr, context, nullptr);
  });
  for (ExprDoneCond done = ExprMultipleResult; done == ExprMultipleResult;
       ResetExprContext(context)) {
    CHECK_FOR_INTERRUPTS();
    bool is_null = false;
    const Datum value = InContext(context->ecxt_per_tuple_memory, [&] {
      return ExecMakeFunctionResultSet(state, context, executor->es_query_cxt, &is_null, &done);
    });
    if (done != ExprEndResult) use(is_null ? SqlValue() : datumCopy(value, by_value, length));
  }
  FreeExecutorState(executor);
}

void ForEachResult(Node* expression, std::span<const Input> inputs, std::size_t rows,
                   absl::FunctionRef<void(std::size_t, SqlValue)> use) {
  Node* prepared = OverSlot(expression, inputs);
  fix_opfuncids(prepared);
  convert_saop_to_hashed_saop(prepared);
  ExprState* state = ExecInitExpr(AsExpr(prepared), nullptr);
  ExprContext* context = CreateStandaloneExprContext();
  TupleTableSlot* slot = context->ecxt_scantuple = SlotFor(inputs);
  for (std::size_t row = 0; row < rows; ++row) {
    CHECK_FOR_INTERRUPTS();
    use(row, InContext(context->ecxt_per_tuple_memory, [&] {
          for (const auto& [position, input] : std::views::enumerate(inputs)) {
            const SqlValue value = input.At(row);
            slot->tts_values[position] = value.value_or(0);
            slot->tts_isnull[position] = !value;
          }
          bool is_null = false;
          const Datum value = ExecEvalExpr(state, context, &is_null);
          return is_null ? SqlValue() : value;
        }));
    ResetExprContext(context);
  }
  FreeExprContext(context, true);
}

Vector<SqlValue> EvaluateRows(Node* expression, std::span<const Input> inputs, std::size_t rows) {
  for (const Input& input : inputs) {
    if (input.values.size() == rows && equal(expression, input.expression)) return input.values;
  }
  constexpr std::size_t kChunkBytes = 16;  // What palloc adds to a small value, on average.
  std::int16_t length = 0;
  bool by_value = false;
  get_typlenbyval(exprType(expression), &length, &by_value);
  Vector<SqlValue> results(rows);
  std::size_t undrawn = 0;
  ForEachResult(expression, inputs, rows, [&](std::size_t row, SqlValue value) {
    if (!value) return;
    if (!by_value) undrawn += datumGetSize(*value, by_value, length) + kChunkBytes;
    if (undrawn >= kSizeableBytes) DrawMemory(std::exchange(undrawn, 0));
    results[row] = datumCopy(*value, by_value, length);
  });
  return results;
}

ErrorData* ErrorOf(absl::FunctionRef<void()> body) {
  MemoryContext context = CurrentMemoryContext;
  ResourceOwner owner = CurrentResourceOwner;
  ErrorData* volatile error = nullptr;
  BeginInternalSubTransaction(nullptr);
  MemoryContextSwitchTo(context);
  PG_TRY();
  {
    Entered(body);
    ReleaseCurrentSubTransaction();
  }
  PG_CATCH();
  {
    MemoryContextSwitchTo(context);
    error = CopyErrorData();
    FlushErrorState();
    RollbackAndReleaseCurrentSubTransaction();
  }
  PG_END_TRY();
  MemoryContextSwitchTo(context);
  CurrentResourceOwner = owner;
  return error;
}

bool Succeeds(absl::FunctionRef<void()> body) {
  ErrorData* error = ErrorOf(body);
  const int category = error != nullptr ? ERRCODE_TO_CATEGORY(error->sqlerrcode) : 0;
  if (category == ERRCODE_OPERATOR_INTERVENTION || category == ERRCODE_INSUFFICIENT_RESOURCES) {
    ReThrowError(error);
  }
  return error == nullptr;
}

Vector<SqlValue>* TryEvaluateRows(Node* expression, std::span<const Input> inputs,
                                  std::size_t rows) {
  auto* results = New<Vector<SqlValue>>();
  return Succeeds([&] { *results = EvaluateRows(expression, inputs, rows); }) ? results : nullptr;
}

Vector<SqlValue> ElementsOf(Datum array) {
  ArrayType* whole = DatumGetArrayTypeP(array);
  ArrayIterator iterator = array_create_iterator(whole, 0, nullptr);
  Vector<SqlValue> elements;
  elements.reserve(static_cast<std::size_t>(ArrayGetNItems(ARR_NDIM(whole), ARR_DIMS(whole))));
  Datum element = 0;
  bool is_null = false;
  while (array_iterate(iterator, &element, &is_null)) {
    elements.push_back(is_null ? SqlValue() : element);
  }
  return elements;
}

}  // namespace shellcube::postgres
