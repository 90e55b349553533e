// Makes the logical plan for one level of a query: its FROM and WHERE, with the views, subqueries
// and cohorts in them, and those of its expressions that the caller asks for.
//
// It never changes the query. It accepts only the fields and nodes that it lists, and refuses the
// rest. A subquery's column is bound when it is first read, so an unread one costs nothing and is
// no obstacle.
#pragma once

#include "postgres/logical/plan.h"

namespace shellcube::postgres::logical {

struct BindOptions {
  // The parts that earlier plans refused. PostgreSQL evaluates these, where that is possible.
  Vector<Refusal> left_out;
  // Whether PostgreSQL also computes each grouped subquery in the root's FROM.
  bool gathers_groups = false;
  // Whether it can test conditions of the root's WHERE, as it can if it gets the facts.
  bool may_leave_conditions = false;
  bool allows_flat_joins = false;
  bool takes_steps = false;   // As in Plan.
  bool repartitions = false;  // Likewise.
  bool is_first_try = false;  // Whether they are tried before entity aggregates.
};

class Binder {
 public:
  // Binds FROM and WHERE, and sets the plan's root.
  Binder(Plan& plan, const Query& root, const BindOptions& options);

  // An expression of the root query that has none of its aggregates.
  Node* Value(Node* expression) { return Value(expression, *root_); }
  // The same for one that the plan can do without. Null if it has been left out.
  Node* OptionalValue(Node* expression);
  Aggref* Aggregate(const Aggref& call) { return Aggregate(call, *root_); }
  // The keys by which the root's rows are in order already, after those of its own ORDER BY.
  Vector<SortKey> TieBreakers() { return TieBreakers(root_->query->sortClause, *root_); }
  // If the root is grouped by the entity alone, filters its rows by its HAVING too.
  void FilterByHaving();
  // Those of the root's WHERE that have been left out.
  [[nodiscard]] List* left_conditions() const { return left_conditions_; }

 private:
  struct Scope;
  // How to read one entry of a range table.
  struct Entry {
    Rel* rel = nullptr;
    Scope* inner = nullptr;  // Of a Derived.
    // The joins that make it optional, from the inside out, each with the side that holds it.
    Vector<std::pair<Rel*, Rel*>> nulled_by;
    List* values = NIL;  // Its columns, if they are expressions over those of `rel`.
  };
  // One Query that is being bound.
  struct Scope {
    const Query* query = nullptr;
    Scope* outer = nullptr;
    int depth = 0;
    Part part;
    Vector<Entry> entries;  // By position in the range table, from 1.
    bool has_bound_from = false;
    // Whether what is being bound lies in a Part::Small, so that its fact tables count as the
    // analyst's own.
    bool is_small = false;

    // Its operators, from the bottom up. All but the first and the last may be null.
    Rel* from = nullptr;
    Rel* group = nullptr;
    Rel* window = nullptr;
    Rel* chooser = nullptr;  // A Group for DISTINCT, or a First. A LIMIT may follow it.
    Rel* rows = nullptr;

    const CommonTableExpr* recursive = nullptr;  // That it only selects from.
    List* previous = NIL;  // Of that one's own query: the columns of its rows so far.

    const WindowSpec* having_window = nullptr;  // Set while the root's HAVING is being bound.
    Vector<const WindowSpec*> windows;          // By winref.
    List* calls = NIL;                          // The set-returning calls in its select list.
    List* call_values = NIL;                    // The value of each.
    Vector<Node*> targets;                      // By resno, as they are below `chooser`.
  };

  // from.cc
  Scope& NewScope(const Query& query, Scope* outer);
  void From(Scope& scope);
  void AddItem(Node* item, Scope& scope);
  void AddOuterJoin(const JoinExpr& join, Scope& scope);
  Rel* Side(Node* item, Scope& scope);
  void AddRootConditions(Scope& scope);
  Rel* FromEntry(int index, Scope& scope);
  Rel* FromEntry(RangeTblEntry& source, Entry& entry, Scope& scope);
  // Null if PostgreSQL can't supply the entry's rows. `source` is as SelectFrom gives it, in
  // `scope`.
  Rel* Gather(const RangeTblEntry& entry, const Query& source, const Scope& scope,
              const Scope* around);

  // generated.cc
  // Leaves `entry` empty unless it is a function or VALUES that steps can make.
  void Generate(const RangeTblEntry& source, Entry& entry, Scope& scope);
  // The calls run in step, as in ROWS FROM. Their arguments are read as Outer columns.
  Entry FromCalls(const List* calls, bool numbers_rows, Scope& scope);
  Entry FromColumns(const List* columns, Scope& scope);
  void ExpandTargets(Scope& scope);

  // select.cc
  // With `only_existence`, nothing reads its columns, nor more than whether it has a row.
  Scope& Select(const Query& query, Scope& outer, bool only_existence = false);
  void SetOperations(Scope& scope);
  std::pair<Rel*, List*> Branch(Node* operation, Scope& scope);
  void ChooseRows(Scope& scope, std::int64_t limit, std::int64_t offset);
  List* Keys(const List* clauses, Scope& scope);
  Vector<SortKey> Order(const List* clauses, Scope& scope);
  const WindowSpec& WindowOf(Index reference, Scope& scope);
  Node* Target(AttrNumber number, Scope& scope);
  Node* Output(AttrNumber number, Scope& scope);

  // recursion.cc
  Entry Recursive(const CommonTableExpr& with, Scope& outer);
  // Its reference to itself, which has one row at a time.
  Entry PreviousRow(const List* columns);

  // order.cc
  // If FROM is one subquery whose ORDER BY begins with the scope's `clauses`, its further keys.
  Vector<SortKey> TieBreakers(const List* clauses, Scope& scope);
  // `own`, and then those.
  Vector<SortKey> WholeOrder(Vector<SortKey> own, const List* clauses, Scope& scope);
  const WindowSpec& WindowFor(const WindowFunc& call, Scope& scope);

  // expressions.cc
  Node* Value(Node* node, Scope& scope);
  List* Conditions(Node* condition, Scope& scope);
  Node* ColumnValue(Var& var, Scope& scope);
  // The same value as a subquery sees it. `except` are columns that are its own.
  Node* OuterValue(Node* reference, const List* except = NIL);
  Node* EntryValue(Var& var, const Entry& entry);
  Aggref* Aggregate(const Aggref& call, Scope& scope);
  Node* AggregateValue(const Aggref& call, Scope& scope);
  Node* WindowValue(const WindowFunc& call, Scope& scope);
  // The column of `owner` at `position`, which `define` makes if it is new.
  Node* ColumnAt(Rel& owner, int position, Node* like,
                 absl::FunctionRef<Column::Definition()> define);

  // subqueries.cc
  // With `only_truth`, NULL and false needn't be told apart.
  Node* SubqueryValue(const SubLink& link, Scope& scope, bool only_truth);
  Node* PlannedOrEvaluated(const SubLink& link, Scope& scope, bool only_truth);
  // Null unless it is entity = ANY (ARRAY(a cohort)).
  Node* ArrayCohort(const ScalarArrayOpExpr& test, Scope& scope);
  Node* Planned(const SubLink& link, Scope& scope, bool only_truth);
  Node* Quantified(const SubLink& link, Scope& scope, bool only_truth);
  // With `lack_ids`, only the rows count that compare NULL with the entity.
  Node* DecidingRows(const SubLink& link, Scope& scope, BoolTestType truth, Node*& test,
                     bool lack_ids = false);
  // Whether an uncorrelated test of entities is NULL, where no row passes it.
  Node* MeetsNull(const SubLink& link, Scope& scope, const OpExpr& test);
  // These give null if PostgreSQL can't evaluate the subquery once, for all the facts.
  Node* Evaluated(const SubLink& link, const Query& uncorrelated, Scope& scope);
  Node* ExistsAsList(const SubLink& link, Scope& scope);
  Node* AsLookUp(const SubLink& link, Scope& scope, const List* totals = NIL);
  // For a LATERAL subquery of aggregates. It has no `rel` unless each column can be looked up.
  Entry AsLookUps(const Query& totals, Scope& scope);
  bool IsEntity(Node* expression, Scope& scope);

  // Why the part has been left out, or else null.
  [[nodiscard]] const char* ObstacleIn(Part part) const;
  // Returns a placeholder for `expression`, or else for a condition.
  Node* Refuse(const char* obstacle, Node* expression = nullptr);
  Node* Argument(Node* expression);
  [[nodiscard]] bool takes_steps() const { return options_.takes_steps; }
  // What `body` binds lies in `part`.
  template <class Body>
  auto Within(Part part, Body body) {
    const Part around = std::exchange(part_, part);
    auto result = body();
    part_ = around;
    return result;
  }
  // `body` binds `node`, which is an entry or a subquery of the scope.
  template <class Body>
  auto AsChosenFor(const void* node, Scope& scope, Body body) {
    const bool around = scope.is_small;
    scope.is_small = around || ObstacleIn(Part::Small(node)) != nullptr;
    auto result = body();
    scope.is_small = around;
    return result;
  }

  Plan& plan_;
  const BindOptions& options_;
  Part part_;
  Scope* root_;
  List* compared_ = NIL;  // The columns of the subquery whose test is being bound.
  List* left_conditions_ = NIL;
  Vector<Node*> outer_values_;  // By the varno of the column that each stands for.
};

}  // namespace shellcube::postgres::logical
