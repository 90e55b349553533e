#include "postgres/compile/arguments.h"

#include "postgres/compile/evaluate.h"

namespace shellcube::postgres {
namespace {

// Whether a row passes all of the conditions, at the place where an expression stands.
using Reaches = absl::FunctionRef<bool(List*)>;

List* With(const List* conditions, Node* condition) {
  return lappend(list_copy(conditions), condition);
}

auto ExpressionsOf(Request& request) {
  return std::array{&request.filter, &request.keys,  &request.outputs,
                    &request.having, &request.limit, &request.entity_aggregates,
                    &request.joins,  &request.steps};
}

// Visits a request's expressions in the order in which PostgreSQL would evaluate them.
class LazyBinder {
 public:
  LazyBinder(const Request& request, const Arguments& arguments,
             absl::FunctionRef<bool(const Request&)> has_rows)
      : unbound_(request), arguments_(arguments), has_rows_(has_rows) {}

  Request Bind() {
    Request request = unbound_;
    const auto always = [](List* /*conditions*/) { return true; };
    for (List** list : {&request.joins, &request.steps, &request.limit, &request.having})
      *list = AsList(Value(AsNode(*list), NIL, always));

    Request rows{.table = request.table,
                 .entity = request.entity,
                 .steps = request.steps,
                 .supplied = request.supplied,
                 .parameters = request.parameters};
    const auto reaches = [&](List* conditions) { return HasRows(rows, conditions); };
    rows.per_entity = request.per_entity;
    rows.joins = request.joins;
    request.filter = Conditions(request.filter, reaches);
    request.keys = AsList(Value(AsNode(request.keys), request.filter, reaches));
    for (Node* output : Each(std::exchange(request.outputs, NIL))) {
      auto* call = As<Aggref>(output);
      request.outputs = lappend(request.outputs,
                                call != nullptr ? AsNode(Aggregate(*call, request.filter, reaches))
                                                : Value(output, request.filter, reaches));
    }
    request.entity_aggregates = bound_.entity_aggregates;
    return request;
  }

 private:
  bool HasRows(Request request, List* conditions) {
    request.filter = conditions;
    request.entity_aggregates = bound_.entity_aggregates;
    request.outputs = ListOf(AggregateCall(F_COUNT_, NIL));
    // Grouping by a joined table's columns keeps apart the rows that one fact matches.
    for (const List* join : Each<List>(std::exchange(request.joins, NIL))) {
      JoinedTable table = UnpackJoin(join);
      table.must_differ = false;
      request.joins = lappend(request.joins, Pack(table));
      if (!table.is_lookup)
        request.keys = list_concat(
            request.keys, JoinedVars(WithInputs(request, AsNode(conditions)), table.varno));
    }
    List* set = NIL;
    for (int key = 0; key < list_length(request.keys); ++key) set = lappend_int(set, key);
    request.sets = ListOf(set);
    return has_rows_(request);
  }

  // PostgreSQL tests the cheapest first, and to it a constant or a subquery's result costs nothing.
  List* Conditions(const List* conditions, Reaches reaches) {
    const auto needs_binding = [](this auto self, Node* node) -> bool {
      return IsA(node, Param) || IsFoldable(node) || AnyChild(node, self);
    };
    Vector<std::pair<int, Node*>> ranked;
    for (Node* condition : Each(conditions)) {
      Node* whole = WithInputs(unbound_, condition);
      ranked.emplace_back(MayFailAtAnyDepth(whole) ? 2 : int{needs_binding(whole)}, condition);
    }
    List* bound = NIL;
    const bool around = has_later_guard_;
    for (const int turn : {0, 1, 2}) {
      for (const auto& [rank, condition] : ranked) {
        if (rank != turn) continue;
        has_later_guard_ = around || list_length(bound) + 1 < list_length(conditions);
        bound = lappend(bound, Value(condition, bound, reaches));
      }
    }
    return bound;
  }

  Aggref* Aggregate(const Aggref& call, List* given, Reaches reaches) {
    Aggref* bound = Shallow(&call);
    bound->aggdirectargs = AsList(Value(AsNode(call.aggdirectargs), given, reaches));
    if (call.aggfilter != nullptr) {
      const auto within = [&](List* conditions) {
        return reaches(list_concat_copy(given, conditions));
      };
      bound->aggfilter = AsExpr(Conjunction(Conditions(Conjuncts(call.aggfilter), within)));
      given = With(given, AsNode(bound->aggfilter));
    }
    bound->args = AsList(Value(AsNode(call.args), given, reaches));
    return bound;
  }

  // Each place that reads it is another way to reach its parts, so it is bound for each.
  Node* EntityValue(EntityAggregate aggregate, List* given, Reaches reaches) {
    aggregate.call = Aggregate(*aggregate.call, NIL, [&](List* inside) {
      Aggref* count = AggregateCall(F_COUNT_, NIL);
      count->aggfilter = AsExpr(Conjunction(inside));
      Node* reference = AddEntityAggregate(bound_, {.call = count});
      return reaches(With(given, Operator(">", reference, BigintConstant(0))));
    });
    for (Node** bound : {&aggregate.low.value, &aggregate.high.value})
      *bound = Value(*bound, given, reaches);
    return AddEntityAggregate(bound_, aggregate);
  }

  // The node with its children bound, each given what must hold for it to be evaluated.
  Node* Children(Node* node, List* given, Reaches reaches) {
    const auto in_turn = [&](const List* operands, auto goes_on) {
      List* bound = NIL;
      for (Node* operand : Each(operands)) {
        bound = lappend(bound, Value(operand, given, reaches));
        given = With(given, goes_on(AsNode(llast(bound))));
      }
      return bound;
    };
    if (const auto* logic = As<BoolExpr>(node)) {
      const BoolTestType open = logic->boolop == AND_EXPR ? IS_NOT_FALSE : IS_NOT_TRUE;
      return AsNode(makeBoolExpr(
          logic->boolop,
          in_turn(logic->args, [&](Node* operand) { return BooleanTestOf(operand, open); }), -1));
    }
    if (const auto* coalesce = As<CoalesceExpr>(node)) {
      CoalesceExpr* bound = Shallow(coalesce);
      bound->args =
          in_turn(coalesce->args, [](Node* operand) { return Negation(IsNotNullTest(operand)); });
      return AsNode(bound);
    }
    const auto* choice = As<CaseExpr>(node);
    if (choice == nullptr)
      return MapChildren(node, [&](Node* child) { return Value(child, given, reaches); });
    CaseExpr* bound = Searched(*choice);
    for (CaseWhen* branch : Each<CaseWhen>(bound->args)) {
      Node* when = Value(AsNode(branch->expr), given, reaches);
      branch->expr = AsExpr(when);
      branch->result = AsExpr(Value(AsNode(branch->result), With(given, when), reaches));
      given = With(given, BooleanTestOf(when, IS_NOT_TRUE));
    }
    bound->defresult = AsExpr(Value(AsNode(bound->defresult), given, reaches));
    return AsNode(bound);
  }

  // Folding drops a strict call of a NULL. PostgreSQL learns a subquery's value too late for that,
  // and so raises the errors of the other operands.
  static void TryOperandsBesideNull(Node* call, const List* given, Reaches reaches) {
    const auto is_null = [](Node* operand) {
      const auto* constant = As<Const>(Simplified(operand));
      return constant != nullptr && constant->constisnull;
    };
    if (!(IsA(call, OpExpr) || IsA(call, FuncExpr)) || !MayFail(call) || !is_null(call)) return;
    for (Node* operand :
         Each(IsA(call, OpExpr) ? As<OpExpr>(call)->args : As<FuncExpr>(call)->args)) {
      if (MayFail(operand) && !is_null(operand)) reaches(With(given, IsNotNullTest(operand)));
    }
  }

  Node* Value(Node* node, List* given, Reaches reaches) {
    check_stack_depth();
    if (node == nullptr) return nullptr;
    CHECK_FOR_INTERRUPTS();
    if (const auto aggregate = EntityAggregateOf(unbound_, node))
      return EntityValue(*aggregate, given, reaches);
    if (const auto* parameter = As<Param>(node)) {
      if (arguments_.is_pending(parameter->paramid) && !reaches(given)) return NullLike(node);
      const SqlValue value = arguments_.evaluate(parameter->paramid);
      null_subqueries_ += int{!value};
      return ConstantLike(node, value);
    }
    const int nulls_before = null_subqueries_;
    Node* bound = Children(node, given, reaches);
    if (null_subqueries_ != nulls_before && !has_later_guard_)
      TryOperandsBesideNull(bound, given, reaches);
    if (!IsFoldable(bound) || Succeeds([&] { bound = Folded(bound); })) return bound;
    return reaches(given) ? Folded(bound) : NullLike(bound);
  }

  const Request& unbound_;
  Request bound_;                 // Has the entity aggregates so far.
  int null_subqueries_ = 0;       // So far. Only subqueries are left for it to bind.
  bool has_later_guard_ = false;  // A condition that isn't bound yet, and may be tested first.
  const Arguments& arguments_;
  absl::FunctionRef<bool(const Request&)> has_rows_;
};

}  // namespace

Request Bind(const Request& request, const Arguments& arguments,
             absl::FunctionRef<bool(const Request&)> has_rows) {
  List* waiting = NIL;  // The subqueries that may fail, or that are NULL.
  const auto substitute = [&](this auto self, Node* node) -> Node* {
    const auto* parameter = As<Param>(node);
    if (parameter == nullptr) return MapChildren(node, self);
    const int number = parameter->paramid;
    if (list_member_int(waiting, number) ||
        (arguments.is_pending(number) &&
         (!list_member_int(request.safe_arguments, number) || !arguments.evaluate(number)))) {
      waiting = lappend_int(waiting, number);
      return node;
    }
    return ConstantLike(node, arguments.evaluate(number));
  };
  Request bound = request;
  bool has_work = false;
  for (List** list : ExpressionsOf(bound)) {
    if (*list == NIL) continue;
    *list = AsList(Simplified(AsNode(*list)));
    if (arguments.count > 0) *list = AsList(substitute(AsNode(*list)));
    has_work = has_work || HasFoldablePart(AsNode(*list));
  }
  if (!has_work && arguments.count == 0) return bound;

  const auto fold = [](Request& target) {
    for (List** list : ExpressionsOf(target)) *list = AsList(Folded(AsNode(*list)));
  };
  Request folded = bound;
  const bool waits = waiting != NIL;
  if (!waits && !has_work) fold(folded);
  if (!waits && (!has_work || Succeeds([&] { fold(folded); }))) return folded;
  folded = LazyBinder(bound, arguments, has_rows).Bind();
  fold(folded);
  return folded;
}

}  // namespace shellcube::postgres
