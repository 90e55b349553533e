// What a request computes for each entity, before it aggregates: see docs/guide/cohorts.md.
//
// A step is a relational operator that the nodes apply to each entity by itself. Its expressions
// are as in a Request. Their Vars have kStepVarno, and each is defined by one step. They may read
// the columns that the step's inputs show, and under a join's second input those of its first.
#pragma once

#include "postgres/request.h"

namespace shellcube::postgres {

// Above the last step, the column that is the entity of every row. No step defines it.
inline constexpr AttrNumber kEntityOfSteps = 1;

// The rows that a window function takes. Offsets are in the engine's units, and precede the
// current row if negative. An absent one is unbounded.
struct Frame {
  struct Offset {
    std::int64_t units = 0;
    std::int64_t months = 0;
  };
  pb::Frame::Unit unit = pb::Frame::RANGE;
  pb::Frame::Exclusion exclusion = pb::Frame::NO_OTHERS;
  std::optional<Offset> start;
  std::optional<Offset> end;
  bool is_of_dates = false;  // It is a RANGE, and its key is a date.
};

struct Step {
  enum class Kind : std::uint8_t {
    kFacts,     // Of `table`. Its `values` are that table's Vars.
    kGathered,  // The records in `source`, or else Request::supplied[number]. Its `values` are Vars
                // that count their fields.
    kOneRow,    // With an `entity`, only the one that stands for nobody has it.
    kFilter,
    kCompute,   // Adds columns.
    kGenerate,  // Repeats each row for each result of `function`, whose arguments are `keys`.
    // A MARK defines one column. A RECURSIVE's first input is a kCompute, and its `keys` are the
    // next values of that one's columns.
    kJoin,
    kGroup,   // Its `values` are keys, and then Aggrefs. It shows no other columns.
    kWindow,  // Its `values` are Aggrefs and WindowFuncs, and `keys` partition them.
    kAcross,  // As kWindow, of one function, but its partitions span entities.
    // Numbers about `count` ranges of its `order`, from first to last. A kAcross that is in the
    // order of those numbers totals the ranges that come before the row's own. The number is NULL
    // in a partition by `keys` that isn't split, as none is at first if `count` is 1.
    kRanges,
    // May drop the rows past some value of its `order`, if each has `count` rows of its partition
    // by `keys` before that value.
    kCutoff,
    kLimit,  // `keys` partition it.
    // The steps above it are applied to each hash of `keys`, as to an entity. Those with one
    // `number` must hash alike.
    kExchange,
    kSetOperation,  // Each of its `values` is a list, with an expression for each input.
  };

  Kind kind;
  Vector<Step*> inputs;
  List* columns = NIL;     // The Vars that it defines.
  List* values = NIL;      // What each is.
  List* conditions = NIL;  // Of facts, gathered rows, a filter or a join.
  List* keys = NIL;
  List* order = NIL;       // Expressions.
  List* directions = NIL;  // A SortGroupClause for each.
  Vector<Frame> frames;    // For each of a window's values.
  Node* source = nullptr;

  Oid table = InvalidOid;
  Oid function = InvalidOid;
  Oid collation = InvalidOid;  // That the function compares by.
  std::int64_t number = 0;
  // The field that has the entity of each gathered row. Without it, every entity has them all.
  AttrNumber entity = InvalidAttrNumber;
  pb::Step::Join::Kind join = pb::Step::Join::INNER;
  pb::Step::SetOperation::Kind operation = pb::Step::SetOperation::UNION;
  // A group's row for no input, a limit's ties, or a set operation's repeats. A FULL join with it
  // keeps only the second input's rows that no entity matches, and that input is gathered rows.
  bool keeps_more = false;
  bool keeps_first = false;  // Such a join then keeps its first input's unmatched rows too.
  std::int64_t count = 0;    // Of a limit.
  std::int64_t offset = 0;
  bool to_entities = false;        // Of an exchange, as in pb::Step::Exchange.
  std::int64_t expected_rows = 0;  // Or 0.

  // Whether its rows have that input's columns too.
  [[nodiscard]] bool Passes(std::size_t input) const;
  [[nodiscard]] bool Shows(const Var& column) const;
  // Whether only an entity that has facts or gathered rows can have a row in it.
  [[nodiscard]] bool HasSource() const;
  // All that it evaluates, apart from `source`, in a new list.
  [[nodiscard]] List* Expressions() const;
};

// With its inputs. It is also an expression, so that Params in it can be replaced.
List* Pack(const Step& step);
Step& UnpackStep(const List* packed);

// Whether `test` holds for a column of steps that the expression reads.
bool AnyColumn(Node* expression, absl::FunctionRef<bool(const Var&)> test);
bool ReadsOnly(Node* expression, const Step& step);
bool ReadsAny(Node* expression, const Step& step);
// Whether it, or a step below it, reads one of the other's columns.
bool DependsOn(const Step& step, const Step& other);
// Whether it and the steps below it read only each other's columns.
bool StandsAlone(const Step& step);
// For each owner. Requires: no exchange has been placed under it.
bool HasAtMostOneRow(const Step& step);

// Whether the request's rows are groups or first rows of each entity, and not its facts.
bool HasGroups(const Request& request);

// A context for deparsing a request's expressions, once the Vars of steps have varno 1.
List* NamesOfSteps(const Request& request);
// A line for each step, the last first, with its inputs indented below it.
List* DescribeSteps(const Request& request);

}  // namespace shellcube::postgres
