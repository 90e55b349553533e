// The work of LowerToSteps. Each operator is lowered once, with all its columns, after its inputs.
//
// A column that is only an expression stays one, wherever it is read. So the compiler sees an
// average as a quotient, and a function of a level as such.
#pragma once

#include "postgres/logical/entities.h"
#include "postgres/steps/exchanges.h"
#include "postgres/steps/filters.h"
#include "postgres/steps/lower.h"

namespace shellcube::postgres::logical {

class StepLowering {
 public:
  explicit StepLowering(Plan& plan) : plan_(plan), values_(plan.columns().size()) {}
  Request Finish(Request results);

 private:
  struct Array {
    Node* column;
    const Aggref* call;
    Step* group;
  };
  // The positions of a group's rows in one order.
  struct Numbering {
    const Step* group;
    List* order;
    Node* number;
  };

  // operators.cc
  Step* RowsOf(Rel& rel);
  Step* RowsOf(Rel& rel, const Facts& facts);
  Step* RowsOf(Rel& rel, const Gathered& gathered);
  Step* RowsOf(Rel& rel, const Generated& generated);
  Step* RowsOf(Rel& rel, const Derived& derived);
  Step* RowsOf(Rel& rel, const Join& join);
  Step* RowsOf(Rel& rel, const FullJoin& join);
  Step* RowsOf(Rel& rel, const Group& group);
  Step* RowsOf(Rel& rel, const First& first);
  Step* RowsOf(Rel& rel, const Sort& sort);
  Step* RowsOf(Rel& rel, const SetOperation& operation);
  Step* RowsOf(Rel& rel, const Recursion& recursion);
  Step* RowsOf(Rel& rel, const Local& local);
  Step* ListJoin(Step* list, Step* facts);
  // Whether all its columns are, so that it needs no more steps.
  bool IsLowered(Node* expression);
  void AddConditions(const List* conditions, Step*& rows);
  // Lowers the join's columns that are NULL where `side` has no row.
  void AddNullable(Rel& join, const Rel* side, Step*& rows);
  // Leaves out those that are the entity, which every step is partitioned by.
  List* Keys(const List* keys, Step*& rows);
  void AddOrder(std::span<const SortKey> order, Step& step);

  // calls.cc
  Step* RowsOf(Rel& rel, const Window& window);
  Frame FrameOf(const WindowSpec& window);
  std::optional<Frame::Offset> OffsetOf(Node* offset, const WindowSpec& window);
  // These add a lowered call to a group or window, and return its value.
  Node* AddAggregate(const Aggref& call, Step& step);
  Node* AddFunction(const WindowFunc& call, Step& window);
  void AddCutoff(const Windowed& rank, std::int64_t expected_rows, Step*& rows);
  Node* AddAcross(const Windowed& windowed, Step*& rows);
  // A window of one function without arguments, above `rows`.
  Node* AddWindow(Oid function, List* partition, Step*& rows);

  // ranges.cc. These add steps to `rows`, unless the Window has added equal ones.
  // Null if all of a partition's rows are tied.
  Node* AddRange(const Windowed& windowed, std::int64_t expected_rows, Step*& rows);
  // `window` is partitioned by that range last.
  Node* AddSplit(Node* call, const Frame& frame, Step& window, Step*& rows);
  // Whether the other ranges' totals are of the window's own results. Such a call takes the next,
  // once `rows` has the window.
  static bool TotalsResults(Node* call);
  Node* AddSplitAbove(const WindowFunc& call, Step& window, Step*& rows);
  // Of the row's partition. any_value takes only the nearest range.
  enum class Ranges : std::uint8_t { kEarlier, kLater };
  Node* AddTotal(Aggref* call, Ranges ranges, const Step& window, Step*& rows);
  Node* AddOnce(Step* step, Node* value, Step*& rows);

  // grouped_subqueries.cc
  // For `value` of a subquery's `totals`. Null, and nothing is changed, unless the subquery is
  // correlated only by equalities.
  Node* JoinToGroups(Step& totals, Node* value, Step*& rows);

  // arrays.cc
  // The same value, unless it is an element or the size of an array_agg, or a search in one.
  Node* WithoutArray(Node* lowered);
  [[nodiscard]] const Array* ArrayIn(Node* lowered) const;
  // Another aggregate of the array's rows, or of those that pass the condition.
  Node* Beside(const Array& array, Aggref* call, Node* condition = nullptr);
  Node* AnyElement(const Array& array, Node* test, BoolTestType truth);
  Node* SizeOf(const Array& array);
  Node* PositionIn(const Array& array);
  // Makes whole lists settle their ties as their elements do. Nothing is lowered afterwards.
  void OrderListsByPosition();
  Node* ElementOf(const Array& array, Node* position);
  Node* HasElements(const Array& array, const OpExpr& test);

  // lower.cc
  // It adds steps to `rows` for the subqueries in the expression.
  Node* Value(Node* expression, Step*& rows);
  Node* SubqueryValue(const Subquery& subquery, Step*& rows);
  // The value where a join has found a row of `side`, and elsewhere NULL.
  Node* WhereFound(Node* value, Step*& side);
  // An expression of the root query.
  Node* Result(Node* expression, Step*& rows);
  Node* CountOfTuples(const Aggref& call, const Request& results, Step*& rows);
  // Refuses a step that reads a column which it can't see.
  void Check(const Step& step, Vector<const Step*>& outer);

  static Step* NewStep(Step::Kind kind, std::initializer_list<Step*> inputs = {});
  // A column of the step, with the type of `like` or else of `value`.
  Node* Define(Step& step, Node* value, Node* like = nullptr);
  Node*& ValueOf(const Column& column) {
    return values_[static_cast<std::size_t>(column.reference->varno - 1)];
  }
  // Returns a placeholder for `expression`, or else for a condition.
  Node* Refuse(const char* obstacle, Node* expression = nullptr);

  Plan& plan_;
  Part part_;             // Of what is being lowered.
  Vector<Node*> values_;  // Of each column, once it is lowered.
  AttrNumber last_column_ = kEntityOfSteps;
  bool may_be_skipped_ = false;  // Whether PostgreSQL might not evaluate what is being lowered.
  bool is_exchanged_ = plan_.repartitions;  // Whether it is above a Local.
  Exchanges exchanges_;
  List* supplied_ = NIL;
  Vector<Step*> repeating_joins_;  // Whose readers ignore repeats.
  Vector<const Step*> splits_;     // What the present Window has added for its ranges.
  Vector<Array> arrays_;
  Vector<Numbering> numberings_;
};

}  // namespace shellcube::postgres::logical
