// What the planner asks of the cluster. It names no epoch and no member, so a plan can be kept.
#pragma once

#include "postgres/properties.h"

namespace shellcube::postgres {

namespace logical {
class ScanSize;
}  // namespace logical

// A Var in a request is a column of its table, a column of one that is joined to it, or the entity
// aggregate or the column of steps that its attribute number counts to.
inline constexpr int kFactsVarno = 1;
inline constexpr int kFirstJoinedVarno = 2;
inline constexpr int kMaxJoinedTables = 8;
inline constexpr int kEntityVarno = kFirstJoinedVarno + kMaxJoinedTables;
inline constexpr int kStepVarno = kEntityVarno + 1;
// Half of what an attribute number holds, which leaves room for those that Bind adds.
inline constexpr std::size_t kMaxEntityAggregates = 16'000;

constexpr bool IsJoined(int varno) {
  return varno >= kFirstJoinedVarno && varno < kFirstJoinedVarno + kMaxJoinedTables;
}

// One equality of a join.
struct JoinKey {
  Node* facts;   // It may also read look-ups.
  Node* joined;  // Over the joined table alone.
  bool matches_null;
};

// Rows that PostgreSQL supplies: see compile/join.h.
struct JoinedTable {
  int varno = 0;
  bool is_outer = false;  // Of a LEFT JOIN.
  // An outer join that neither drops nor repeats a fact, so an entity's aggregates may read it too.
  bool is_lookup = false;
  bool must_be_unique = false;  // The request is exact only if no fact matches two rows.
  bool must_differ = false;     // It is exact only if no two rows fall in the same groups.
  Node* rows = nullptr;         // An array of records, whose fields are the table's columns.
  List* keys = NIL;             // Packed JoinKeys.
  List* conditions = NIL;       // The rest of an outer join's ON, over this table alone.
};

// An aggregate over the facts of one entity that pass its own FILTER. It may read earlier ones.
struct EntityAggregate {
  struct Bound {
    Node* value = nullptr;  // Null if there is none.
    bool is_open = false;
  };
  Aggref* call;
  // With either, it is a count(x) of only the values between them. They are read from the row that
  // reads the count.
  Bound low;
  Bound high;

  [[nodiscard]] bool has_range() const { return low.value != nullptr || high.value != nullptr; }
};

// Its expressions have no subqueries and no volatile functions. Param n is the scan's nth argument.
// An Aggref stands only at the top of an output or of an entity aggregate.
//
// A row of the scan is the keys, then the outputs.
struct Request {
  Oid table = InvalidOid;
  AttrNumber entity = InvalidAttrNumber;  // Set if the plan relies on it.
  bool per_entity = false;                // The input has a row for each entity, not each fact.
  List* filter = NIL;                     // All must be true.
  List* keys = NIL;
  List* sets = NIL;     // Integer lists of positions in `keys`. With none, rows are not grouped.
  List* outputs = NIL;  // Aggrefs, and GroupingFuncs whose refs are positions in `keys`.

  // The plan above the scan applies these as well. They only let the cluster send fewer rows.
  List* having = NIL;  // Over the scan's row, as Vars. Null where it needs more than that.
  List* order = NIL;   // SortGroupClauses whose refs are positions in the scan's row.
  List* limit = NIL;   // The count, and any offset.
  bool drops_ties =
      false;  // Whether any of the rows that `order` leaves tied at the limit will do.
  // So many of `order` come first, and the limit holds for each of their values.
  int partition_keys = 0;
  bool counts_ties_once = false;  // As dense_rank does.

  List* entity_aggregates = NIL;  // Packed.
  List* joins = NIL;              // Packed JoinedTables.
  // A packed Step, whose rows are the input in place of facts. Then the request has no entity
  // aggregates or joins, and all its Vars are those of steps.
  List* steps = NIL;
  List* supplied = NIL;                // The Queries whose rows some of those steps read.
  ParamListInfo parameters = nullptr;  // The statement's, for those. Only the executor sets it.
  // The numbers of the Params that can't raise an error, and so may be evaluated though no row
  // needs them.
  List* safe_arguments = NIL;

  const char* obstacle = nullptr;     // What keeps the work above the scan from being pushed down.
  logical::ScanSize* size = nullptr;  // Only while it is being planned.

  [[nodiscard]] bool limits_ranks() const { return partition_keys != 0 || counts_ties_once; }
};

// A form that copyObject can copy.
List* Pack(const Request& request);
Request Unpack(const List* packed);
// These are also expressions, so that Params in them can be replaced.
List* Pack(const EntityAggregate& aggregate);
EntityAggregate UnpackAggregate(const List* packed);
List* Pack(const JoinedTable& table);
JoinedTable UnpackJoin(const List* packed);
List* Pack(const JoinKey& key);
JoinKey UnpackKey(const List* packed);

// If the node is a Var that stands for one.
std::optional<EntityAggregate> EntityAggregateOf(const Request& request, Node* node);
// These return that Var. The first reuses an equal aggregate.
Node* AddEntityAggregate(Request& request, const EntityAggregate& aggregate);
Node* AppendEntityAggregate(Request& request, const EntityAggregate& aggregate);
// A list of the expression and all the entity aggregates behind it, for asking what it reads.
Node* WithInputs(const Request& request, Node* expression);

bool IsInEverySet(const Request& request, int key);
// All that it computes from rows, apart from its joins' keys, in a new list.
List* RowExpressions(const Request& request);

// The Param that stands for `argument`, which is added to `arguments` unless it repeats one.
Node* ArgumentFor(Node* argument, List*& arguments);
bool ReadsJoinedTable(Node* expression);
// The varno of the joined table, if the expression reads one and nothing else. Otherwise 0.
int OnlyJoinedTable(Node* expression);
// The columns of the joined table `varno` that are read.
List* JoinedVars(Node* expressions, int varno);
// Whether a request's expression varies from row to row.
bool DependsOnFacts(Node* expression);
// The expression as SQL.
const char* Describe(const Request& request, Node* expression);

}  // namespace shellcube::postgres
