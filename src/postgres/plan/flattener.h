// Reduces a query's FROM and WHERE, with their views, subqueries and cohorts, to one filtered scan
// of one fact table, and translates its expressions into a Request's.
//
// It never changes the query. When it meets something that it can't translate it records an
// obstacle and carries on with placeholders, so callers check failed() once, at the end.
//
// Each mention of the fact table is a scan with a varno of its own. Every scan must be tied to the
// others by an equality of entities, so all of them are about one entity at a time.
#pragma once

#include "postgres/plan/joined_table.h"
#include "postgres/plan/subqueries.h"
#include "postgres/request.h"

namespace shellcube::postgres {

struct Scope;

// How to read the columns of one entry in a range table.
struct Binding {
  int varno = 0;            // Of a scan of the fact table, or of a joined table.
  Scope* inner = nullptr;   // Of a subquery.
  Node* entity = nullptr;   // The only column of a set operation.
  Node* present = nullptr;  // Under an outer join, when the columns aren't NULL.
};

// Rows that pass a filter: facts, entities, or parts of entities.
struct Rows {
  bool per_entity = false;
  List* filter = NIL;
  int varno = 0;          // The scan whose rows they are. With none, there is at most one row.
  int first_varno = 0;    // The first of the scans that went into them.
  Node* tie = nullptr;    // An equality of entities that ties them to an outer query.
  List* part_keys = NIL;  // As in Request.
  List* part_filter = NIL;
};

// What matters of a subquery's rows to the query that reads them.
enum class Use : std::uint8_t {
  kRows,
  kDistinctRows,
  kEntities,   // Only which entities are in the first column.
  kExistence,  // Only whether there is one.
};

// The first of each entity's facts, in some order.
struct FirstFact {
  Rows rows;
  const List* order = NIL;  // SortGroupClauses of the scope's query.
};

struct Scope {
  Query* query = nullptr;
  Scope* outer = nullptr;       // Null for the query that is being rewritten.
  Binding* bindings = nullptr;  // By position in the range table, from 1.
  int depth = 0;
  int first_varno = 0;           // Earlier scans are those of outer queries.
  bool is_flat = false;          // Whether each of the root's rows has exactly one of its rows.
  bool ignores_repeats = false;  // Whether the result is the same if FROM repeats a row.
  bool may_lack_facts = false;
  const WindowFunc* first_rank = nullptr;  // One that the outer query requires to be 1.

  std::optional<Rows> aggregated;    // What its aggregates or windows range over, for each entity.
  int split_scan = 0;                // The scan that its GROUP BY or DISTINCT divides into parts.
  const FirstFact* first = nullptr;  // Set if its columns are those of one fact.
};

// How to treat the tables that PostgreSQL must read. Each succeeds where the others may not.
enum class Joining : std::uint8_t {
  kFlat,      // They multiply the facts wherever they can, so their keys may repeat.
  kLookups,   // They are all look-ups.
  kGathered,  // As kFlat, and the root's grouped subqueries of facts are among them.
};

class Flattener {
 public:
  Flattener(Query* root, Joining joining, bool is_grouping);

  Rows From();
  // An expression of the root query, which has no aggregate of that query's in it.
  Node* Translate(Node* expression) { return Checked(Translate(expression, *root_)); }
  Aggref* TranslateAggregate(const Aggref& call);
  // For a query grouped by the entity alone: its HAVING as a test of each entity. Otherwise null.
  Node* TryEntityHaving(const Rows& rows);
  // Null if it can't be translated. That is no obstacle.
  Node* TryTranslate(Node* expression);
  // A request for `rows`, to which the caller adds the rest. Call it after translating.
  Request RequestFor(const Rows& rows);
  // Completes the request, which has all else. Refuses unless compile/join.h would be exact.
  void AddJoinedTables(Request& request);
  // A copy in which all scans of the fact table have kFactsVarno, as requests need.
  static Node* Unify(Node* expression);

  // Returns a placeholder for `expression`, or else for a condition.
  Node* Refuse(const char* obstacle, Node* expression = nullptr);
  [[nodiscard]] bool failed() const { return obstacle_ != nullptr; }
  [[nodiscard]] const char* obstacle() const { return obstacle_; }
  // What PostgreSQL must evaluate for the request's Params, as expressions of the root query.
  [[nodiscard]] List* arguments() const { return arguments_; }
  // Whether it has done anything that the planner can't do with a plain scan.
  [[nodiscard]] bool used_subqueries() const { return used_subqueries_; }
  // Whether it has dropped the ORDER BY of a subquery, which only aggregates can do without.
  [[nodiscard]] bool ignored_order() const { return ignored_order_; }

 private:
  // A value that has been read from a FirstFact, which narrows the facts that it may be.
  struct Picked {
    const FirstFact* first;
    Node* expression;
    Node* value;
  };
  // The conditions on a subquery's facts, by what they read.
  struct Correlation {
    Rows own;
    List* outer = NIL;        // Read none of its facts.
    List* comparisons = NIL;  // OpExprs of one expression of its facts, and one of outer facts.
  };

  // flatten_from.cc
  static Scope* NewScope(Query* query, Scope* outer);
  Rows From(Scope& scope);
  void AddFromItem(Node* item, Scope& scope, Vector<Rows>& parts, List*& conditions);
  void AddLeftJoin(const JoinExpr& join, Scope& scope, Vector<Rows>& parts, List*& conditions);
  void AddFullJoin(const JoinExpr& join, Scope& scope, Vector<Rows>& parts);
  bool KeepsOnlyUnmatched(int index, Scope& scope);
  // Nothing for a joined table. `conditions` hold wherever its rows are used.
  std::optional<Rows> Entry(int index, Scope& scope, const List* conditions, bool is_optional);
  List* WithoutInnerTies(const Vector<Rows>& parts, const List* conditions);
  const Rows* MainPart(Scope& scope, const Vector<Rows>& parts);
  Rows Join(Scope& scope, const Vector<Rows>& parts, const List* conditions);

  // flatten_subquery.cc
  Rows Subquery(Scope& scope, Use use);
  List* KeysBesideEntity(Scope& scope, const List* clauses, bool is_tied);
  Rows Split(Scope& scope, const Rows& rows, List* keys);
  Rows Grouped(Scope& scope, const Rows& rows, bool is_tied, Use use);
  Rows Distinct(Scope& scope, const Rows& rows, bool is_tied, Use use);
  Rows SetOperation(Node* operation, Scope& scope, Use use);
  Node* OutputColumn(Scope& scope, AttrNumber column);
  Node* PartKey(const Scope& scope, Node* value);

  // flatten_window.cc
  Node* EntityWindow(const WindowFunc& call, Scope& scope);
  const WindowClause* WindowOfEntity(const WindowFunc& call, Scope& scope);
  Rows OnlyFirstRanks(Scope& scope, const Rows& rows);
  Rows OnlyFirstFacts(Scope& scope, const Rows& rows, const List* order);
  Rows TiedWithFirst(const FirstFact& first, Scope& scope);
  Node* Pick(const FirstFact& first, Scope& scope, Node* expression);
  Node* FirstValue(Node* key, const SortGroupClause& clause, const Rows& rows);

  // flatten_joined.cc
  JoinedEntry& Joined(int varno) {
    return joined_[static_cast<std::size_t>(varno - kFirstJoinedVarno)];
  }
  void AddJoinedEntry(int index, Scope& scope);
  // Takes the table's keys out of `conditions`, and for a look-up its own conditions too.
  void Resolve(JoinedEntry& joined, List*& conditions);
  void ResolveLookups(const Scope& scope, List*& conditions);
  bool MayBeKey(Node* facts, const JoinedTable& table);
  void RequireUnique(JoinedEntry& joined, const List* conditions);

  // flatten_expression.cc
  Node* Translate(Node* node, Scope& scope);
  List* TranslateConjuncts(Node* condition, Scope& scope);
  Node* Column(const Var& var, Scope& scope);
  Aggref* TranslateParts(const Aggref& call, Scope& scope);
  Node* EntityAggregate(Aggref* call, const Rows& rows);
  Node* Lift(Node* argument) { return ArgumentFor(argument, arguments_); }
  Node* Checked(Node* translated);
  // However often the subquery's column is read.
  Node* LiftOnce(Node* argument, const SubLink& origin);
  bool IsEntity(Node* translated);
  bool IsOwnEntity(Node* translated, const Scope& scope);
  // The two scans whose entities a condition equates.
  std::optional<std::pair<int, int>> Tie(Node* condition);
  // Drops the conditions that tie a scan from `first_varno` on to an earlier one, and returns one.
  Node* TakeTie(List*& conditions, int first_varno);
  // Whether it changes from one row to the next of a scan that passes `test`.
  bool ReadsScan(Node* translated, absl::FunctionRef<bool(int)> test);
  bool ReadsFactsOf(Node* translated, int varno);
  bool ReadsOtherFacts(Node* translated, int varno);

  // flatten_sublink.cc
  // With `only_truth`, NULL and false needn't be told apart.
  Node* Sublink(SubLink& link, Scope& scope, bool only_truth);
  Node* Cohort(SubLink& link, Scope& scope, bool only_truth);
  Node* CorrelatedCohort(Query* query, Scope& scope, Use use);
  // Null unless it is entity = ANY (ARRAY(a cohort)).
  Node* TryArrayCohort(const ScalarArrayOpExpr& test, Scope& scope);
  Node* ListTest(const SubLink& link, const SubLink& origin, Scope& scope);
  Node* DecorrelatedExists(const SubLink& link, Scope& scope);

  // flatten_correlation.cc
  // Whether the entity has any of the rows.
  Node* Membership(const Rows& rows);
  Node* CorrelatedCount(const Rows& rows);
  // Requires: they have one key, and no filter of their own.
  Node* CountOfParts(const Rows& parts);
  Node* ExtremeTest(const Correlation& correlation);
  Correlation Correlate(const Rows& rows);
  List* AsComparisons(Node* condition, int varno);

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
  Joining joining_;
  bool is_grouping_;
  Oid table_ = InvalidOid;
  AttrNumber entity_ = InvalidAttrNumber;  // Looked up only when needed.
  int next_varno_ = kFirstJoinedVarno + kMaxJoinedTables;
  Vector<JoinedEntry> joined_;  // The first has kFirstJoinedVarno.
  Vector<int> tested_scans_;    // Those that a join only tests, so that their facts can't be read.
  Vector<Picked> picked_;
  using Lifted = std::pair<const SubLink*, Node*>;
  Vector<Lifted> lifted_;
  bool used_subqueries_ = false;
  bool ignored_order_ = false;
  List* arguments_ = NIL;
  const char* obstacle_ = nullptr;
  const char* last_refusal_ = nullptr;  // Why the last Try failed.
};

}  // namespace shellcube::postgres
