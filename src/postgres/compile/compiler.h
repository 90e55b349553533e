// Turns a request's expressions into the engine's, for one snapshot and one set of arguments.
//
// It can translate anything. Comparisons and arithmetic have operators of their own. PostgreSQL
// evaluates the rest, and the engine looks the results up. An expression over one level is
// evaluated for each member in the dictionary. For any other, or if some member raises an error, a
// probe first asks the cluster which values can reach the expression.
#pragma once

#include "postgres/compile/evaluate.h"
#include "postgres/compile/limbs.h"
#include "postgres/compile/operand.h"
#include "postgres/compile/pieces.h"
#include "postgres/compile/polynomial.h"
#include "postgres/request.h"
#include "postgres/session/snapshot.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {

// The most values, or combinations of values, that a probe may find.
inline constexpr std::size_t kMaxProbedRows = 2'000'000;

enum class Comparison : std::uint8_t {
  kLess,
  kLessOrEqual,
  kEqual,
  kGreaterOrEqual,
  kGreater,
  kUnequal
};
enum class Rounding : std::uint8_t { kDown, kUp, kTowardsZero, kNearest };

// The arithmetic of numerics that is left to PostgreSQL, where they don't end at 64 bits. A reply
// doesn't say what overflowed, so each operation is first tried by itself. If a reader of its
// result overflows, each further failure leaves PostgreSQL more, the likeliest first.
enum class Wide : std::uint8_t { kNothing, kWhatOverflows, kProducts, kNumerics };

// Which of a window's partitions are cut into ranges.
enum class Splits : std::uint8_t {
  kAsPlanned,   // Until an exchange proves larger than planned.
  kCounted,     // Those that a probe finds large, unless a cutoff has left few rows.
  kAllCounted,  // Even then, since those have proved too many.
  kFixed,       // As planned, whatever happens, since other sessions must compile it alike.
};

struct CompileOptions {
  // Without it, as in EXPLAIN, a needed probe only sets blocked().
  bool may_probe = true;
  Wide wide = Wide::kNothing;
  // Leaves it all other arithmetic too.
  bool cautious = false;
  // Evaluates what may fail only for the rows that PostgreSQL would: conditions in their order, and
  // an entity's aggregates only if one of its rows needs them. That costs more, so it follows an
  // error.
  bool guards_errors = false;
  // Takes ways that are mostly slower than a probe, since one has found too many values.
  bool is_patient = false;
  // Counts every LongNumeric among those, since their look-ups made a request too large.
  bool probes_long_numerics = false;
  // Spends aggregates on telling -0 from 0. Without it, see Batch::MayMisplaceZero.
  bool signs_zeros = false;
  Splits splits = Splits::kAsPlanned;
  // If set, every request reads only these, as for an estimate.
  const pb::SliceRange* slices = nullptr;
};

// The options that may avoid the reply's failure. Raises any that none would.
std::optional<CompileOptions> RetryAfter(const pb::BackendReply& reply, CompileOptions options);

// The rows of a joined table that one request covers. Each has its own value of `index`.
struct JoinPass {
  int varno = 0;
  Term index = nullptr;
  Vector<Value> codes;
  Vector<Input> fields;
  Term weight = nullptr;  // How many rows each stands for, unless that is always one.
};

// A level of a table, if it is set.
struct Level {
  const FactTable* table = nullptr;
  const schema::ColumnRef* column = nullptr;

  explicit operator bool() const { return column != nullptr; }
  bool operator==(const Level&) const = default;
};

class Steps;

// An error leaves it half-way, so none may be caught between its caller and one of its calls.
class Compiler {
 public:
  // The request must outlive it.
  Compiler(const Snapshot& snapshot, const Request& request, CompileOptions options);

  // Whether the condition is `wanted`, as opposed to the opposite or NULL.
  Term Condition(Node* node, bool wanted = true);
  // In one term, for which a value that takes several needs a probe.
  Operand ValueOf(Node* node);
  // The same, but as a kCompound if the nodes have one that suits the use.
  Operand WideValueOf(Node* node, Use use);
  Compound PartsOf(Node* node, Use use);
  // Nothing where WideValueOf would call ValueOf.
  std::optional<Compound> CompoundOf(Node* node, Use use);
  // Null unless the node is a column or an entity's aggregate that is a kCompound.
  const Compound* StoredCompound(Node* node);
  // For a LongNumeric, and for the products of such numbers.
  std::optional<Polynomial> PolynomialOf(Node* node);

  // Only the rows that pass `guard` matter to what `body` compiles.
  template <class Body>
  auto Assuming(Term guard, Body body) {
    guards_.push_back(guard);
    auto result = body();
    guards_.pop_back();
    return result;
  }

  // `body` compiles for all the facts, whatever is assumed and whatever the request's rows are.
  template <class Body>
  auto OverFacts(Body body) {
    Vector<Term> guards = std::exchange(guards_, {});
    const pb::Cuboid::Grain grain = std::exchange(grain_, pb::Cuboid::FACTS);
    auto result = body();
    guards_ = std::move(guards);
    grain_ = grain;
    return result;
  }
  // Nothing if `body` would have needed a probe.
  template <class Body>
  auto WithoutProbes(Body body) -> std::optional<decltype(body())> {
    const bool may_probe = std::exchange(options_.may_probe, false);
    const bool was_blocked = std::exchange(blocked_, false);
    const std::size_t aggregates = entity_aggregates_.size();
    const std::size_t known = known_aggregates_.size();
    auto result = body();
    options_.may_probe = may_probe;
    if (!std::exchange(blocked_, was_blocked)) return result;
    entity_aggregates_.resize(aggregates);
    known_aggregates_.resize(known);
    return std::nullopt;
  }

  // Whether PostgreSQL can evaluate it for each member of one level, or each row of a joined table.
  [[nodiscard]] bool IsLookedUp(Node* node) const {
    return OnlyLevel(node) != nullptr || OnlyTable(node) != nullptr;
  }
  // For a caller that can do without a probe, though slowly. If the answer is no, and then a probe
  // finds too much, a retry is due.
  bool TakesSlowWay() {
    has_slow_way_ = !options_.is_patient;
    return options_.is_patient;
  }
  // A request repeats a LongNumeric's look-ups for each of its parts and their products. If the
  // answer is yes, and that makes it too large, a retry is due.
  bool TakesLongNumeric() {
    has_long_numerics_ = !options_.probes_long_numerics;
    return has_long_numerics_ || TakesSlowWay();
  }

  // Makes the rows those of the request's steps, if it has any.
  void AddSteps();

  // A cuboid over the rows that are assumed.
  pb::Cuboid& NewCuboid();
  // What Send would run, for fetching in pieces once the compiler is gone.
  Pieces& InPieces(pb::Cuboid& cuboid);
  // The most that the table may have, as far as the user may know.
  [[nodiscard]] std::uint64_t facts() const;
  // The entity, if the table has one.
  Term EntityColumn();
  // Adds the entity aggregates, and runs it. Only a failure is left to the caller.
  Outcome Send(pb::Cuboid& cuboid, bool plan_only = false);
  // Raises any failure, except one that other options may avoid. From then on it returns false, and
  // all that this compiler has made is to be thrown away.
  bool Accept(const Outcome& outcome);
  // Those options.
  [[nodiscard]] std::optional<CompileOptions> retry() const { return retry_; }
  // Runs a cuboid of one set ahead of the request. Null if a retry is due, or probes aren't
  // allowed.
  const query::AnswerTable* Ask(pb::Cuboid& cuboid);
  // One that counts the assumed rows by `keys`.
  pb::Cuboid& CountBy(std::span<const Term> keys);
  // Runs that. With `top`, it keeps only the first groups. Once a retry is
  // due, it finds no groups at all.
  const query::AnswerTable& Probe(std::span<const Term> keys, const pb::TopN* top = nullptr);
  // Raises the error for an expression that needs too large a look-up.
  [[noreturn]] void RefuseInputs(Node* node, std::size_t inputs) const;
  [[nodiscard]] std::span<const pb::RunReply* const> reports() const { return reports_; }

  // Every joined table needs a pass, by one or the other, before its columns are read.
  void SetLookup(const JoinPass& pass);
  void SetPasses(std::span<const JoinPass* const> passes);
  [[nodiscard]] Term weight() const { return weight_; }
  [[nodiscard]] bool may_probe() const { return options_.may_probe && !is_exhausted(); }
  [[nodiscard]] bool has_overflowed() const { return options_.wide != Wide::kNothing; }
  [[nodiscard]] bool is_cautious() const { return options_.cautious || is_exhausted(); }
  [[nodiscard]] bool signs_zeros() const { return options_.signs_zeros; }
  [[nodiscard]] bool reads_every_slice() const { return options_.slices == nullptr; }
  // Whether the rows may have values that were computed for each entity.
  [[nodiscard]] bool has_entity_values() const {
    return steps_ != nullptr || !entity_aggregates_.empty();
  }
  // For how many inputs that probes found PostgreSQL has evaluated something.
  [[nodiscard]] std::size_t evaluated_inputs() const { return evaluated_inputs_; }
  [[nodiscard]] bool blocked() const { return blocked_; }
  Terms& terms() { return terms_; }

 private:
  friend class Steps;

  struct Fraction {
    Term numerator;
    Term denominator;
  };
  struct EntityLeaf {
    pb::Aggregate* aggregate;
    Term leaf;
  };
  struct KnownAggregate {
    const Aggref* call;
    Term reached;
    Operand operand;
  };

  // Draws what the terms have taken since the last call. Each step between calls adds at most a
  // fraction of what it drew for its own Vectors.
  void DrawForTerms();
  void CheckSendable(const pb::Cuboid& cuboid) const;

  // conditions.cc. Those that return a Term give null for what they can't translate.
  Term Junction(const BoolExpr& junction, bool wanted);
  Term JunctionInOrder(const BoolExpr& junction, bool wanted);
  Term TruthTest(const BooleanTest& test);
  Term OperatorTest(const OpExpr& test, bool wanted);
  Term Compare(Comparison comparison, Node* left, Node* right, Oid collation);
  std::optional<Operand> QuotientToCompare(Node* quotient, Comparison comparison, int scale);
  Term CompareWithConstant(Comparison comparison, Node* subject, Node* constant);
  Term CompareOperands(Comparison comparison, Operand left, Operand right, Oid collation);
  Term CompareWithListed(Comparison comparison, const Operand& number, const Tabulation& listed);
  Term DistinctTest(const OpExpr& test, bool wanted);
  Term ListTest(const ScalarArrayOpExpr& test, bool wanted);
  Term IsNull(Node* value) { return terms_.IsNull(WideValueOf(value, Use::kValue).term); }
  Term PatternTest(const OpExpr& test, bool wanted);

  // long_comparisons.cc. Likewise.
  Term CompareLong(Comparison comparison, Node* left, Node* right);
  Term CompareRatio(Comparison comparison, Node* quotient, Node* bound);

  // effort.cc. What `compile` gives, unless the node is a whole expression that takes too much.
  // Once that is so, its remaining parts are only placeholders.
  std::optional<Operand> WithinEffort(Node* node,
                                      absl::FunctionRef<std::optional<Operand>()> compile);
  [[nodiscard]] bool is_exhausted() const { return effort_ && *effort_ < 0; }
  std::optional<Operand> Direct(Node* node);

  // values.cc
  Operand AnyValue(Node* node);
  Operand StoredValue(Oid table, const Var& var);
  [[nodiscard]] Level StoredLevel(Oid table, const Var& var) const;
  // One whose members are all the values that the column can have.
  [[nodiscard]] Level LevelOf(const Var& var) const;
  Operand ColumnValue(const Var& var);
  // A column's or an entity's aggregate's, which may be a kCompound.
  Operand VariableValue(Var& var);
  Operand Constant(Node* node);
  std::optional<Operand> AnyDirect(Node* node);
  std::optional<Operand> Choose(const List* conditions, const List* results, Node* whole);
  std::optional<Operand> Extreme(const MinMaxExpr& extreme);
  Operand Merge(std::span<const Term> conditions, std::span<const Operand> results);

  // entity_aggregates.cc
  Operand EntityValue(Node* reference, const EntityAggregate& aggregate);
  Operand CountWithin(const EntityAggregate& range);
  // Whether the entity has a row that is assumed. Simply true, unless errors are guarded.
  Term IsEntityReached();
  Term FilterOf(const Aggref& call, Term reached);
  Operand NewEntityValue(const Aggref& call, Term filter);
  Term EntityTerm(pb::Aggregate::Function function, Term argument, Term filter);
  Term AddEntityLeaf(pb::Aggregate* aggregate, bool is_double);
  Term EntityHas(Term filter);
  Operand WideEntitySum(const Limbs& limbs, Term filter);
  Term EntityBits(Statistic statistic, Term argument, Term filter);
  Operand WideEntityExtreme(pb::Aggregate::Function function, Compound argument, Term filter);
  std::optional<Operand> EntityFlag(Statistic statistic, const Filtered& parts, Term filter);
  // Adds those that the cuboid uses, and numbers their leaves to match.
  void AddEntityAggregates(pb::Cuboid& cuboid);
  void RestoreEntityNumbers();
  Operand EntityExtreme(pb::Aggregate::Function function, const Operand& argument, Term filter);

  // arithmetic.cc
  std::optional<Operand> Arithmetic(Node* node);
  std::optional<Operand> Operation(std::string_view name, const List* args, Oid type);
  std::optional<Operand> NumericOperation(std::string_view name, const List* args);
  // Asks the cluster whether an assumed row makes it overflow, once for the operation of `args`.
  bool Overflows(const List* args, Term term);
  std::optional<Operand> Cast(const FuncExpr& call);
  std::optional<Operand> Function(const FuncExpr& call);
  std::optional<Operand> WithModifier(Node* numeric, Node* modifier);
  std::optional<Operand> Bucket(const List* args);
  std::optional<std::array<Operand, 3>> Stretched(const List* args);
  std::optional<Operand> Round(Node* numeric, Rounding rounding, int scale);
  // For a quotient under a CASE that is otherwise NULL: what `of_quotient` gives, under the same.
  std::optional<Operand> WhereGuarded(Node* node,
                                      absl::FunctionRef<std::optional<Operand>(Node*)> of_quotient);
  std::optional<Fraction> FractionOf(Node* numeric, int scale);
  Operand Integer(Term term, Oid type);
  // Its value, with an overflow for an infinite date.
  Term Finite(Node* node);

  // tabulate.cc
  // The level, if it is all that the expression reads of the facts.
  Var* OnlyLevel(Node* node) const;
  // Likewise, the rows of a joined table.
  const JoinPass* OnlyTable(Node* node) const;
  Operand Tabulate(Node* node);
  // Its value as kListed, or as labels.
  Operand ListedValue(Node* node);
  const Tabulation* OverMembers(Node* node, Var& level);
  // Null unless its one input has a short list of values, none of which makes it fail.
  const Tabulation* OverListed(Node* node);
  // Null unless it reads one level alone, and no member makes it fail.
  Term MembersWhere(Node* condition, bool wanted);
  const Tabulation& OverProbedRows(Node* node);
  const query::AnswerTable& ProbeInputs(Node* node, std::span<const Term> keys);
  void CollectInputs(Node* node, bool is_lazy, List*& inputs, Vector<Operand>& operands);

  const Snapshot& snapshot_;
  const FactTable& table_;
  const Request& request_;
  google::protobuf::Arena* arena_;
  Terms terms_;
  CompileOptions options_;
  pb::Cuboid::Grain grain_;
  Node* largest_probed_ = nullptr;  // The expression with the most inputs, and their number.
  std::size_t most_probed_ = 0;
  std::size_t evaluated_inputs_ = 0;
  std::size_t drawn_for_terms_ = 0;
  // While an expression is compiled: the most terms that it may have, or -1 once it is given up,
  // and how often each of its parts has been visited.
  std::optional<std::int64_t> effort_;
  absl::flat_hash_map<const Node*, int>* visits_ = Own<absl::flat_hash_map<const Node*, int>>();
  std::size_t look_ups_ = 0;  // How often PostgreSQL has been given a part to evaluate.
  bool blocked_ = false;
  bool has_slow_way_ = false;
  bool has_long_numerics_ = false;
  std::optional<CompileOptions> retry_;
  std::array<const JoinPass*, kMaxJoinedTables> passes_{};
  Term weight_ = nullptr;
  Steps* steps_ = nullptr;
  Vector<Term> guards_;
  Vector<EntityLeaf> entity_aggregates_;
  Vector<KnownAggregate> known_aggregates_;
  Vector<std::pair<const List*, bool>> known_overflows_;
  // Expressions of the facts alone, with the rows that they were probed for.
  Vector<std::tuple<Node*, Term, const Tabulation*>> known_probes_;
  Vector<const pb::RunReply*> reports_;
};

// The operand's values that pass `test`, if that compares it with a constant.
std::optional<pb::ValueSet> Satisfying(const OpExpr& test, const Operand& operand);

// Raises unless IsWithinLimits.
void CheckLimits(const pb::Cuboid& cuboid);

// A message in the arena of its terms. `arguments` may hold nulls, which are skipped.
pb::Aggregate* NewAggregate(google::protobuf::Arena* arena, pb::Aggregate::Function function,
                            std::initializer_list<Term> arguments, Term filter);

}  // namespace shellcube::postgres
