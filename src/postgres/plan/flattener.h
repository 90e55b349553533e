// Reduces a query's FROM and WHERE, with their views, subqueries and cohorts, to one filtered scan
// of one fact table, and translates its expressions into a Request's.
//
// It never changes the query. When it meets something that it can't translate it records an
// obstacle and carries on with placeholders, so callers check failed() once, at the end.
#pragma once

#include "postgres/plan/subqueries.h"
#include "postgres/request.h"

namespace shellcube::postgres {

struct Scope;

// How to read the columns of one entry in a range table.
struct Binding {
  int varno = 0;            // Of a scan of the fact table. Each scan has its own.
  Scope* inner = nullptr;   // Of a subquery.
  Node* entity = nullptr;   // The only column of a set operation.
  Node* present = nullptr;  // On the right of a LEFT JOIN, when the columns aren't NULL.
};

// Rows that pass a filter: facts, or entities.
struct Rows {
  bool per_entity = false;
  List* filter = NIL;
  int varno = 0;        // The scan whose facts or entities they are.
  int first_varno = 0;  // The first of the scans that went into them.
};

// An entry of the root query that PostgreSQL must read. The first has kFirstJoinedVarno.
struct JoinedEntry {
  int index = 0;
  bool is_outer = false;
  List* conditions = NIL;  // Of a LEFT JOIN.
};

struct Scope {
  Query* query = nullptr;
  Scope* outer = nullptr;          // Null for the query that is being rewritten.
  Binding* bindings = nullptr;     // By position in the range table, from 1.
  std::optional<Rows> aggregated;  // What its aggregates or windows range over, for each entity.
};

class Flattener {
 public:
  explicit Flattener(Query* root) : root_(NewScope(root, nullptr)) {}

  // With `may_join`, tables that PostgreSQL must read may be joined to the facts.
  Rows From(bool may_join);
  // An expression of the root query, which has no aggregate of that query's in it.
  Node* Translate(Node* expression) { return Checked(Translate(expression, *root_)); }
  Aggref* TranslateAggregate(const Aggref& call);
  // For a query grouped by the entity alone: its HAVING as a test of each entity. Otherwise null.
  Node* TryEntityHaving(const Rows& rows);
  // Null if it can't be translated. That is no obstacle.
  Node* TryTranslate(Node* expression);
  // A request for `rows`, to which the caller adds the rest. Call it after translating.
  Request RequestFor(const Rows& rows);
  // A copy in which all scans of the fact table have kFactsVarno, as requests need.
  static Node* Unify(Node* expression);

  // Returns a placeholder for `expression`, or else for a condition.
  Node* Refuse(const char* obstacle, Node* expression = nullptr);
  [[nodiscard]] bool failed() const { return obstacle_ != nullptr; }
  [[nodiscard]] const char* obstacle() const { return obstacle_; }
  // What PostgreSQL must evaluate for the request's Params, as expressions of the root query.
  [[nodiscard]] List* arguments() const { return arguments_; }
  Node* Lift(Node* argument) { return ArgumentFor(argument, arguments_); }
  // Whether it has done anything that the planner can't do with a plain scan.
  [[nodiscard]] bool used_subqueries() const { return used_subqueries_; }
  // Whether it has dropped the ORDER BY of a subquery, which only aggregates can do without.
  [[nodiscard]] bool ignored_order() const { return ignored_order_; }
  [[nodiscard]] std::span<const JoinedEntry> joined() const { return joined_; }

 private:
  // flatten_from.cc
  static Scope* NewScope(Query* query, Scope* outer);
  Rows From(Scope& scope);
  void AddFromItem(Node* item, Scope& scope, Vector<Rows>& parts, List*& conditions);
  void AddLeftJoin(JoinExpr& join, Scope& scope, Vector<Rows>& parts, List*& conditions);
  std::optional<Rows> Entry(int index, Scope& scope);
  Rows Join(const Vector<Rows>& parts, List* conditions);
  Rows Subquery(Scope& scope, bool as_set);
  Rows GroupByEntity(Scope& scope, const Rows& rows);
  Rows SetOperation(Node* operation, Scope& scope, bool as_set);

  // flatten_expression.cc
  Node* Translate(Node* node, Scope& scope);
  List* TranslateConjuncts(Node* condition, Scope& scope);
  Node* Column(const Var& var, Scope& scope);
  Node* SearchedCase(const CaseExpr& choice, Scope& scope);
  Aggref* TranslateParts(const Aggref& call, Scope& scope);
  Node* EntityAggregate(Aggref* call, const Rows& rows);
  Node* EntityWindow(const WindowFunc& call, Scope& scope);
  Node* Checked(Node* translated);
  bool IsEntity(Node* translated);
  // The two scans whose entities a condition equates.
  std::optional<std::pair<int, int>> Tie(Node* condition);
  // Drops the conditions that tie a scan from `first_varno` on to an earlier one, or fails.
  List* WithoutTies(const List* conditions, int first_varno, const char* obstacle);
  // Whether it reads a fact of a scan other than `varno`, outside any aggregate.
  bool ReadsOtherFacts(Node* translated, int varno);

  // flatten_sublink.cc
  Node* Sublink(SubLink& link, Scope& scope);
  Node* Cohort(SubLink& link, Scope& scope);
  Node* CorrelatedCohort(SubLinkType type, Scope& inner);
  Node* HasLaterFact(Rows rows);
  Node* ListTest(SubLink& link, Scope& scope);
  Node* DecorrelatedExists(const SubLink& link, Scope& scope);
  Node* Membership(const Rows& rows);

  // Runs `attempt`, and undoes it if it fails.
  template <class Attempt>
  auto Try(Attempt attempt) -> std::optional<decltype(attempt())> {
    const Flattener before = *this;
    arguments_ = list_copy(arguments_);
    obstacle_ = nullptr;
    auto result = attempt();
    if (failed()) {
      const char* reason = obstacle_;
      *this = before;
      last_refusal_ = reason;
      return std::nullopt;
    }
    obstacle_ = before.obstacle_;
    return result;
  }

  Scope* root_;
  Oid table_ = InvalidOid;
  AttrNumber entity_ = InvalidAttrNumber;  // Looked up only when needed.
  int next_varno_ = kFirstJoinedVarno + kMaxJoinedTables;
  Vector<JoinedEntry> joined_;
  bool may_join_ = false;
  bool used_subqueries_ = false;
  bool ignored_order_ = false;
  List* arguments_ = NIL;
  const char* obstacle_ = nullptr;
  const char* last_refusal_ = nullptr;  // Why the last Try failed.
};

}  // namespace shellcube::postgres
