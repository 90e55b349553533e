// The logical plan: what one level of a query reads, as a tree of relational operators.
//
// bind/ makes it from PostgreSQL's tree, the passes in this folder rewrite it, and lower/ turns it
// into a Request. It says nothing of how the nodes run an operator.
//
// Its expressions are PostgreSQL's scalar nodes, since PostgreSQL may have to evaluate them. Their
// only leaves are constants, Params for what comes from outside the plan, and references to
// Columns. An operator's expressions read the columns of its inputs. A Join, a FullJoin, a Window,
// a Local and a Sort pass those on, and any other operator shows only its own. A column exists
// only if something reads it.
#pragma once

#include <variant>

#include "postgres/properties.h"

namespace shellcube::postgres::logical {

struct Rel;

// A part of the statement that PostgreSQL could evaluate instead.
struct Part {
  enum class Kind : std::uint8_t {
    kWhole,
    kTable,     // A subquery whose rows it would gather.
    kArgument,  // A subquery in an expression, which it would run once.
    kExtra,     // A condition or a value that it can compute above the scan.
    kSmall,     // A loaded table that it would gather, or a subquery whose tables are all such.
  };
  Kind kind = Kind::kWhole;
  const void* node = nullptr;  // In PostgreSQL's tree.

  static Part Table(const void* node) { return {Kind::kTable, node}; }
  static Part Argument(const void* node) { return {Kind::kArgument, node}; }
  static Part Extra(const void* node) { return {Kind::kExtra, node}; }
  static Part Small(const void* node) { return {Kind::kSmall, node}; }
  bool operator==(const Part&) const = default;
};

inline constexpr const char* kCorrelated = "a subquery that is correlated by more than the entity";
inline constexpr const char* kUntiedRecursion = "a recursion that doesn't follow one entity";
inline constexpr const char* kUntiedJoin = "a join of facts to facts that isn't on the entity";

struct Refusal {
  const char* obstacle = nullptr;  // It follows "the nodes cannot compute".
  Part part;                       // The smallest that holds the obstacle.
};

struct SortKey {
  Node* value;
  const SortGroupClause* clause;  // Only its operator and its direction count.
};

// Operators.

struct Facts {
  Oid table;
  const Query* query;  // That has `entry`.
  RangeTblEntry* entry;
};

// Rows that PostgreSQL computes, such as an analyst's list of codes.
struct Gathered {
  Query* source;  // Selects from them alone, as a subquery of the root query.
  const char* name;
  bool is_flat = false;  // Whether it may multiply the root's rows. Otherwise it is a look-up.
  // If set, each row goes to the slice of the entity in that column, as a fact would.
  AttrNumber entity = InvalidAttrNumber;
  bool is_small_table = false;  // Whether they are loaded ones, from a Part::Small.
  List* filter = NIL;           // For `source`, if they are.
};

// The values of a set-returning function, whose arguments may be Outer columns.
struct Generated {
  FuncExpr* call;
};

// A subquery in FROM: the input's rows, with columns of its own.
struct Derived {
  Rel* input;
  bool is_lateral = false;
  bool is_copy = false;  // As for Plan::has_copies.
};

// Inner joins and left joins, from left to right. With one member it is a filter, and with none
// it has one row.
struct Join {
  struct Member {
    Rel* rows;
    bool is_optional = false;
    List* on = NIL;               // Of an optional one.
    bool spans_entities = false;  // Whether a row before it may match those of several entities.
  };
  Vector<Member> members;
  List* conditions = NIL;
  List* read_above = NIL;  // The columns that the operators above read, if it has several members.
};

struct FullJoin {
  std::array<Rel*, 2> sides;
  List* on;
};

// GROUP BY or DISTINCT. With no keys it has exactly one row.
struct Group {
  Rel* input;
  List* keys;
};

struct Window {
  Rel* input;
};

// The first rows of each partition: DISTINCT ON, LIMIT, or a rank that must be 1.
struct First {
  Rel* input;
  List* partition = NIL;
  Vector<SortKey> order;
  bool keeps_ties = false;
  std::int64_t count = 1;
  std::int64_t offset = 0;
};

// An ORDER BY with no LIMIT. Its keys aren't bound, since nothing can run it yet.
struct Sort {
  Rel* input;
  int key_count = 0;
};

// Its column at each position, from 1, is that one of `values` on each side.
struct SetOperation {
  ::SetOperation kind;
  bool keeps_repeats;
  std::array<Rel*, 2> sides;
  std::array<List*, 2> values;

  [[nodiscard]] bool is_union_all() const { return kind == SETOP_UNION && keeps_repeats; }
};

// WITH RECURSIVE: the first side's rows, and then those that the second gives for each row so far,
// whose columns it reads as Outer ones. `values` are as in a SetOperation.
struct Recursion {
  std::array<Rel*, 2> sides;
  std::array<List*, 2> values;
};

// In a plan that repartitions, one of the largest parts that are about one entity at a time. The
// operators above it keep all their keys and conditions, and the lowering brings their rows
// together.
struct Local {
  Rel* input;
};

// Columns.

// Of Facts, or of Gathered or Generated rows.
struct Stored {
  AttrNumber attribute;
};

// An expression over the owner's input: an output of a Derived or a SetOperation, a key of a Group,
// or a value of the row that a First keeps.
struct Passed {
  Node* value;
};

// Of a Group.
struct Aggregated {
  Aggref* call;
};

struct WindowSpec {
  enum class Frame : std::uint8_t { kWholePartition, kUpToPeers, kOther };
  List* partition = NIL;
  Vector<SortKey> order;
  Frame frame = Frame::kWholePartition;
  const WindowClause* clause = nullptr;  // Has the frame in full, unless that is the partition.
};

struct Windowed {
  Node* call;  // An Aggref, or else a WindowFunc.
  const WindowSpec* window;
  bool spans_entities = false;  // Whether a partition may.
  // If set, each is split into about so many ranges of its order. With 1, only if it proves large.
  std::int64_t ranges = 0;
  // Of a rank. Nothing needs a row whose rank is higher, except to compute those that are later by
  // the first sort key, which all the Window's functions share.
  std::optional<std::int64_t> most_wanted;
};

// A column of the optional side of a join, as it is above that join.
struct Nullable {
  Rel* side;
  Node* value;
};

// A subquery in an expression: `value` in its only row, or with none whether it has a row.
struct Subquery {
  Rel* rows;
  Node* value;
};

// A column of an enclosing query in the plan. It is constant for each run of the one that reads it.
struct Outer {
  Node* value;
};

// Of a Recursion. Nothing that is known of its first value holds for the later ones, unless it is
// the entity in every round.
struct Carried {
  Node* entity = nullptr;  // That first value, if so.
};

// random(), drawn once for each row of the operator that first reads it.
struct Drawn {};

struct Column {
  using Definition =
      std::variant<Stored, Passed, Aggregated, Windowed, Nullable, Subquery, Outer, Carried, Drawn>;
  Definition definition;
  Rel* owner = nullptr;  // Null for a Subquery, an Outer and a Drawn.
  Part part;
  int position = 0;  // Tells it from the owner's others, unless it is 0.
  Var* reference = nullptr;

  template <class Kind>
  Kind* As() {
    return std::get_if<Kind>(&definition);
  }
};

struct Rel {
  using Op = std::variant<Facts, Gathered, Generated, Derived, Join, FullJoin, Group, Window, First,
                          Sort, SetOperation, Recursion, Local>;
  Op op;
  int id = 0;  // Its position in Plan::rels.
  Part part;
  Vector<Column*> columns;

  // The passes find these. Each starts with the value that assumes nothing.
  bool is_local = false;         // Each of its rows comes from one entity, or it is above a Local.
  bool ignores_repeats = false;  // What reads it gives the same however often a row comes.
  std::int64_t expected_rows = 0;  // Known only in a plan that repartitions.

  template <class Operator>
  Operator* As() {
    return std::get_if<Operator>(&op);
  }
};

// What the root query does with the plan's rows.
struct Reader {
  bool ignores_repeats = false;
  bool heeds_order = false;
  bool allows_flat_joins = false;
  bool groups = false;
  bool adds_up = false;  // It makes groups, which PostgreSQL could add up from smaller ones.
  bool counts_wide_tuples = false;  // Which only an exchange can tell apart.
};

// Lives in the planner's memory context.
class Plan {
 public:
  Rel* Add(Rel::Op op, Part part);
  // Returns a reference to it, which has the type of `like`.
  Node* Add(Column column, Node* like);
  // Null unless the node is a reference.
  [[nodiscard]] Column* ColumnOf(Node* node) const;
  [[nodiscard]] std::span<Rel* const> rels() const { return rels_; }
  [[nodiscard]] std::span<Column* const> columns() const { return columns_; }

  // The table's. It is looked up only when needed, since that may ask the coordinator.
  AttrNumber Entity();
  [[nodiscard]] AttrNumber entity_if_used() const { return entity_; }

  // Only the first counts. Whoever refuses may go on with placeholders, so that callers need check
  // only once, at the end.
  void Refuse(const char* obstacle, Part part);
  // For a caller that can name the obstacle better.
  void Reword(const char* obstacle) { refusal_.obstacle = obstacle; }
  // For one whose parts are new in each plan, and so could never be left out.
  void Blame(Part part) { refusal_.part = part; }
  [[nodiscard]] bool failed() const { return refusal_.obstacle != nullptr; }
  [[nodiscard]] const Refusal& refusal() const { return refusal_; }

  Rel* root = nullptr;
  Reader reader;
  Oid table = InvalidOid;  // Of its first Facts.
  // Whether it is to be lowered to steps. Only then may it have several tables, Generated rows, a
  // Gathered entity, a Drawn, a First of several rows or a SetOperation of several columns.
  bool takes_steps = false;
  // Whether it must have a Local, so that entities are whole only below that.
  bool repartitions = false;
  // Whether it has a copy of a WITH query, which must break ties as the other copies do.
  bool has_copies = false;
  List* arguments =
      NIL;  // What PostgreSQL evaluates for its Params, as the root query's expressions.
  bool has_subqueries = false;  // In its expressions, whoever evaluates them.

 private:
  Vector<Rel*> rels_;
  Vector<Column*> columns_;
  AttrNumber entity_ = InvalidAttrNumber;
  Refusal refusal_;
};

const char* WindowObstacle(const Windowed& windowed);
Vector<Rel*> InputsOf(const Rel& rel);
// Whether `inner` is `rel` or lies under it. Subqueries in expressions don't count.
bool Holds(const Rel& rel, const Rel* inner);
// Whether it has Facts, or Gathered rows that have an entity.
bool HasFacts(const Rel& rel);
// Its operators, such as "Join(Facts) with Group(Join(Facts))", and then those of each Subquery.
const char* Outline(const Plan& plan);

}  // namespace shellcube::postgres::logical
