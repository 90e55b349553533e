// Compiles a request's steps, from the first. The Compiler makes their expressions, and a probe for
// one runs the steps before it.
#pragma once

#include "postgres/compile/compiler.h"
#include "postgres/compile/program.h"
#include "postgres/steps/step.h"

namespace shellcube::postgres {

class Steps {
 public:
  struct Defined {
    Operand operand;
    Level level;                      // One whose members are all its values.
    const JoinPass* table = nullptr;  // If set, it is looked up there, and has no `operand`.
    std::int64_t most_rows = 0;       // Of a range: as in an Exchange by it.
  };

  explicit Steps(Compiler& compiler);
  // From then on, the compiler's rows are those of the last step.
  void Compile();
  void Complete(pb::Cuboid& cuboid);

  [[nodiscard]] const Defined& Of(const Var& column) const {
    return columns_[static_cast<std::size_t>(column.varattno)];
  }
  // The small table, if its columns are all that the expression reads.
  [[nodiscard]] const JoinPass* OnlyTable(Node* expression) const;

  // These are for while the calls of a group or window are being compiled.
  Term AddAggregate(pb::Aggregate::Function function, Term argument, Term filter);
  // `body` compiles for the rows that have the results.
  const query::AnswerTable& OverResults(absl::FunctionRef<const query::AnswerTable*()> body);

 private:
  using Draft = Program::Draft;

  // steps.cc. Each leaves the place at the step that it returns.
  Draft* Add(const Step& step);
  Draft* AddFilter(Draft* input, const List* conditions);
  Draft* Keep(Draft* input, Term condition);
  Draft* AddLimit(const Step& step);
  Draft* AddSetOperation(const Step& step);
  Draft* Begin(std::initializer_list<Draft*> inputs, bool has_source);
  Draft* Above(Draft* input) { return Begin({input}, input->has_source); }
  // Makes sure that each term of these columns is one of a step's, which an outer join makes NULL.
  Draft* Store(Draft* input, const List* columns);
  template <class Message>
  void AddPartition(const Step& step, Message& message);
  void AddOrder(Node* key, const SortGroupClause& clause,
                google::protobuf::RepeatedPtrField<pb::SortKey>& order);
  // The same values, with each term replaced by what `carry` gives for it.
  static Operand Carried(Operand operand, absl::FunctionRef<Term(Term)> carry);
  [[nodiscard]] Level LevelOf(Node* expression) const;
  [[nodiscard]] bool IsRead(const Var& column) const {
    return bms_is_member(column.varattno, read_);
  }
  Defined& Define(const Var& column);

  // step_sources.cc
  Draft* AddFacts(const Step& step);
  Draft* AddGathered(const Step& step);
  Draft* AddSupplied(const Step& step);
  std::optional<std::int64_t> StrideOf(const Step& step);
  Draft* AddGenerated(const Step& step);
  Draft* AddResults(const Step& step, Draft* input);
  // Makes `column` a row's number among the rows of `fields`, which are then read by look-up.
  void DefineTable(Term column, Vector<Input> fields, std::size_t rows);
  static void AddValues(pb::Step::Values& values, std::span<const Value> column);

  // step_joins.cc
  Draft* AddJoin(const Step& step);
  Draft* AddUnmatched(Draft* matched, const Step& list);
  bool AddKey(Node* condition, const Step& step, Draft& join);
  // These take a condition on labels and on the small table that is the join's second input.
  bool AddMatches(Node* condition, const Step& step, Draft& join, Vector<Term>& tests);
  std::optional<Vector<Term>> TestsForEachRow(Node* condition, const JoinPass& table);

  // step_recursion.cc
  Draft* AddRecursion(const Step& step);

  // step_calls.cc
  Draft* AddGroup(const Step& step);
  Draft* AddWindow(const Step& step);
  Term AddCall(
      pb::Call::Function function, std::initializer_list<Term> arguments, Term filter,
      bool is_double, absl::FunctionRef<void(pb::Call&)> adjust = [](pb::Call&) {});
  Defined AggregateValue(const Aggref& call);
  Defined FunctionValue(const WindowFunc& call, const Var& column);
  Operand Chosen(const Aggref& call, pb::Call::Function function, Term filter);
  Term Moment(const Aggref& call, Statistic statistic, Term filter);

  // step_across.cc
  Draft* AddAcross(const Step& step);
  Operand TotalOf(const Aggref& call, const pb::Step::Window& window);
  Operand RankOf(const WindowFunc& call, const pb::Step::Window& window);

  // step_ranges.cc
  Draft* AddRanges(const Step& step);
  // From so many, an exchange's rows repay a scan that counts them first.
  static std::int64_t RowsWorthCounting();
  // The rows of the partitions that are to be split, and into how many ranges.
  struct Split {
    Term condition = nullptr;
    std::int64_t rows = 0;
    std::int64_t ranges = 0;
  };
  Split LargePartitions(const pb::Step::Window& window);
  // Ascending values of `key` that cut those rows into about equal parts.
  Vector<std::int64_t> CutsOf(Term key, const Split& split);

  // step_cutoffs.cc
  Draft* AddCutoff(const Step& step);
  struct Cutoff {
    std::optional<std::int64_t> rows;  // That it has left, if it was made.
    bool is_put_off = false;           // Until the rows prove many.
  };
  // The nearest, if no step between them adds rows.
  [[nodiscard]] Cutoff CutoffUnder(const Step& step) const;
  // Values of the sort key, in its order. None if the partitions are too many to count.
  Vector<std::int64_t> ProposedCutoffs(const pb::Step::Window& window);
  // Filters the present rows and returns how many are left, unless it finds no place.
  std::optional<std::int64_t> CutOff(const Step& step);

  // step_exchanges.cc
  Draft* AddExchange(const Step& step);
  void HashAlike(const Step& step, Draft& draft);

  // step_tiles.cc
  // Requires: the window's last keys leave no two rows tied.
  Term TileOf(const pb::Step::Window& window, std::int64_t tiles);

  // step_lists.cc
  Operand ListValue(const Aggref& call, Term filter);
  void AddOrder(const Aggref& call, pb::Call& message);

  Compiler& compiler_;
  Terms& terms_;
  Program program_;
  Program::Place place_;
  Vector<Defined> columns_;   // By attribute number.
  Vector<JoinPass*> tables_;  // The small ones, as they are defined.
  Vector<std::pair<const Step*, Cutoff>> cutoffs_;
  // Exchanges that must hash alike.
  struct Hashing {
    Vector<Draft*> exchanges;
    Vector<Vector<Operand>> keys;  // Each one's value in those that can compute it.
  };
  Vector<Hashing> hashings_;              // By Step::number.
  Bitmapset* shared_hashings_ = nullptr;  // The numbers that several exchanges have.
  Bitmapset* read_ = nullptr;
  Draft* caller_ = nullptr;  // The group or window whose calls are being compiled.
  const Frame* frame_ = nullptr;
};

// Whether any have been compiled since the last call.
bool TakeUseOfSteps();

template <class Message>
void Steps::AddPartition(const Step& step, Message& message) {
  for (Node* key : Each(step.keys)) {
    const Compound parts = compiler_.PartsOf(key, Use::kEquality);
    for (const Term term : parts.Compared()) {
      if (term->op() != pb::Expr::NULL_VALUE)
        message.mutable_partition()->UnsafeArenaAddAllocated(Shared(term));
    }
  }
  for (const auto& [key, clause] :
       std::views::zip(Each(step.order), Each<SortGroupClause>(step.directions)))
    AddOrder(key, *clause, *message.mutable_order());
}

}  // namespace shellcube::postgres
