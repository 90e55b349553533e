// Typed access to PostgreSQL's trees and lists.
#pragma once

#include "postgres/server.h"

namespace shellcube::postgres {

template <class T>
inline constexpr NodeTag kTagOf = T_Invalid;
#define SC_TAG(Type) \
  template <>        \
  inline constexpr NodeTag kTagOf<Type> = T_##Type
SC_TAG(Aggref);
SC_TAG(BoolExpr);
SC_TAG(BooleanTest);
SC_TAG(CaseExpr);
SC_TAG(CoalesceExpr);
SC_TAG(Const);
SC_TAG(CopyStmt);
SC_TAG(FromExpr);
SC_TAG(FuncExpr);
SC_TAG(GroupingFunc);
SC_TAG(JoinExpr);
SC_TAG(MinMaxExpr);
SC_TAG(NullTest);
SC_TAG(OpExpr);
SC_TAG(Param);
SC_TAG(Query);
SC_TAG(RangeTblEntry);
SC_TAG(RangeTblRef);
SC_TAG(RelabelType);
SC_TAG(ScalarArrayOpExpr);
SC_TAG(SetOperationStmt);
SC_TAG(SubLink);
SC_TAG(Var);
SC_TAG(WindowFunc);
#undef SC_TAG

// The node, if it is a T.
template <class T>
T* As(void* node) {
  static_assert(kTagOf<T> != T_Invalid);
  return node != nullptr && nodeTag(node) == kTagOf<T> ? static_cast<T*>(node) : nullptr;
}

inline Node* AsNode(void* node) { return static_cast<Node*>(node); }
inline Expr* AsExpr(void* node) { return static_cast<Expr*>(node); }
inline List* AsList(void* node) { return static_cast<List*>(node); }

template <class T>
T* Copy(T* node) {
  return static_cast<T*>(copyObjectImpl(node));
}

// A copy that shares the node's children.
template <class T>
T* Shallow(const T* node) {
  return New<T>(*node);
}

template <class... Items>
List* ListOf(Items*... items) {
  List* list = NIL;
  ((list = lappend(list, items)), ...);
  return list;
}

inline std::span<ListCell> Cells(const List* list) {
  return list == NIL ? std::span<ListCell>() : std::span(list->elements, list->length);
}

// The list must not grow meanwhile.
template <class T = Node>
auto Each(const List* list) {
  return Cells(list) | std::views::transform(
                           [](const ListCell& cell) { return static_cast<T*>(cell.ptr_value); });
}

inline auto EachInt(const List* list) {
  return Cells(list) | std::views::transform(&ListCell::int_value);
}

template <class T = Node>
T* Nth(const List* list, int index) {
  return static_cast<T*>(list_nth(list, index));
}

// The position of an equal node, which is appended if there is none.
inline int Intern(List*& list, void* node) {
  CHECK_FOR_INTERRUPTS();
  for (int i = 0; i < list_length(list); ++i) {
    if (equal(list_nth(list, i), node)) return i;
  }
  list = lappend(list, node);
  return list_length(list) - 1;
}

// Whether `visit` holds for a child of an expression, or for a part of a Query.
template <class Visit>
bool AnyChild(void* node, Visit visit, int query_flags = 0) {
  const auto call = [](Node* child, void* context) -> bool {
    return child != nullptr && (*static_cast<Visit*>(context))(child);
  };
  CHECK_FOR_INTERRUPTS();
  if (auto* query = As<Query>(node))
    return query_tree_walker_impl(query, call, &visit, query_flags);
  return expression_tree_walker_impl(AsNode(node), call, &visit);
}

template <class Visit>
void ForEachChild(void* node, Visit visit, int query_flags = 0) {
  AnyChild(
      node,
      [&](Node* child) {
        visit(child);
        return false;
      },
      query_flags);
}

// As AnyChild, for a search that wants only queries and range table entries. It skips the
// expressions of a query that has no subqueries in them, which may be hundreds of columns.
template <class Visit>
bool AnyChildWithQueries(void* node, Visit visit, int query_flags = 0) {
  query_flags |= QTW_IGNORE_JOINALIASES;
  const auto* query = As<Query>(node);
  if (query == nullptr || query->hasSubLinks) return AnyChild(node, visit, query_flags);
  const auto call = [](Node* child, void* context) -> bool {
    return child != nullptr && (*static_cast<Visit*>(context))(child);
  };
  return call(AsNode(query->cteList), &visit) ||
         range_table_walker_impl(query->rtable, call, &visit, query_flags | QTW_IGNORE_GROUPEXPRS);
}

template <class Visit>
void ForEachChildWithQueries(void* node, Visit visit, int query_flags = 0) {
  AnyChildWithQueries(
      node,
      [&](Node* child) {
        visit(child);
        return false;
      },
      query_flags);
}

// A copy of an expression or Query in which `change` has replaced each child.
template <class Change>
Node* MapChildren(void* node, Change change) {
  const auto call = [](Node* child, void* context) -> Node* {
    return child == nullptr ? nullptr : AsNode((*static_cast<Change*>(context))(child));
  };
  if (auto* query = As<Query>(node))
    return AsNode(query_tree_mutator_impl(query, call, &change, 0));
  return expression_tree_mutator_impl(AsNode(node), call, &change);
}

// The operands of AND, however nested, in a new list.
List* Conjuncts(void* condition);
Node* Conjunction(List* conditions);
Node* BooleanTestOf(Node* condition, BoolTestType type);
inline Node* IsTrueTest(Node* condition) { return BooleanTestOf(condition, IS_TRUE); }
inline Node* Negation(Node* condition) { return AsNode(make_notclause(AsExpr(condition))); }
Node* IsNotNullTest(Node* value);
Node* Choice(Node* when, Node* then, Node* otherwise);
// The same CASE with a whole condition in each WHEN, and branches of its own.
CaseExpr* Searched(const CaseExpr& choice);
Node* NullLike(Node* expression);
Node* ConstantLike(Node* expression, SqlValue value);
Node* BigintConstant(std::int64_t value);
// Requires: pg_catalog has the operator for exactly these types.
Node* Operator(const char* name, Node* left, Node* right);
// Requires: the operator gives a boolean.
Node* OperatorCall(Oid op, Oid collation, Node* left, Node* right);
Node* CastTo(Oid type, Node* expression);
Aggref* AggregateCall(Oid function, const List* arguments);
Aggref* AnyValueOf(Node* argument);
Node* WithoutRelabel(Node* node);
// The same column of another entry in the current query.
Var* WithVarno(const Var& var, int varno);

// Those of a call or operator that applies one of these functions, under any relabelling.
const List* ArgumentsOf(Node* node, std::initializer_list<Oid> functions);
// The node, if it applies an operator to two operands.
const OpExpr* BinaryOperation(Node* node);
// The same test with its operands swapped. Null if the operator has no commutator.
const OpExpr* Commuted(const OpExpr& test);
struct Equality {
  const OpExpr* test;  // Only its operator and operands count.
  bool matches_null;
};
// Recognises a = b, a IS NOT DISTINCT FROM b, and a = b OR a IS NULL AND b IS NULL.
std::optional<Equality> AsEquality(Node* condition);
const WindowClause& WindowOf(const WindowFunc& call, const Query& query);
// Whether its value follows from the columns of the current query alone.
bool IsSelfContained(Node* test);
// In an expression, as often as each is used.
std::int64_t CountNodes(Node* expression);
bool HasVarno(Node* expression, int varno);
// InvalidOid if pg_catalog has no such function of exactly that one type.
Oid BuiltinFunction(const char* name, Oid type);
// The name of a built-in operator, or else an empty one.
std::string_view BuiltinOperatorName(Oid op);
bool SortsBytewise(Oid collation);

}  // namespace shellcube::postgres
