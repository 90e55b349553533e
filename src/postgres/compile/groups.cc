// Grouped requests: keys, grouping sets, HAVING and top-N.
#include "postgres/compile/aggregates.h"
#include "postgres/compile/batch.h"
#include "postgres/compile/group_limits.h"
#include "postgres/session/statement.h"

namespace shellcube::postgres {
namespace {

const Reader* GroupingReader(const GroupingFunc& grouping) {
  return NewReader([keys = grouping.refs](const Row& row) {
    int mask = 0;
    for (const int key : EachInt(keys)) mask = (mask * 2) + (row.HasKey(key) ? 0 : 1);
    return Int32GetDatum(mask);
  });
}

// The cluster tests a sum beyond 64 bits as the nearest value within them.
bool IsAlikeBeyondEnds(const pb::ValueSet& set) {
  return !IsEmpty(set) && Contains(set, kLowest) == Contains(set, kLowest + 1) &&
         Contains(set, kHighest) == Contains(set, kHighest - 1) &&
         !IsEverything(Union(set, NullSet()));
}

bool CutsGroups(const Request& request) { return request.having != NIL || request.limit != NIL; }

// Ranks let the cluster settle ties by labels, at four bytes for each label. Past so many, the
// first key's will do.
constexpr std::size_t kMostRanks = 1 << 20;
constexpr std::size_t kMostFirstRanks = 12'500'000;  // About all that a request can hold.

class Groups {
 public:
  Groups(Compiler& compiler, const Request& request)
      : compiler_(compiler),
        request_(request),
        cuboid_(compiler.NewCuboid()),
        aggregates_(compiler, cuboid_, CutsGroups(request), request.outputs) {}

  Batch Compile() {
    for (Node* key : Each(request_.keys)) outputs_.push_back(AddKey(key));
    for (const Term term : further_keys_)
      cuboid_.mutable_keys()->UnsafeArenaAddAllocated(Shared(term));
    for (const List* keys : Each<List>(request_.sets)) {
      pb::GroupingSet& set = *cuboid_.add_sets();
      for (const int key : EachInt(keys)) set.add_keys(key);
      for (const int key : EachInt(keys)) {
        for (const int further : std::span(PositionsOf(key)).subspan(1)) set.add_keys(further);
      }
    }
    for (Node* output : Each(request_.outputs)) outputs_.push_back(AddOutput(output));
    for (pb::GroupingSet& set : *cuboid_.mutable_sets()) {
      for (int i = 0; i < cuboid_.aggregates_size(); ++i) set.add_aggregates(i);
    }
    bool has_all_having = true;
    for (Node* condition : Each(request_.having))
      has_all_having = AddHaving(condition) && has_all_having;
    const std::optional<std::int64_t> wanted = has_all_having ? RowsWanted(request_) : std::nullopt;
    if (wanted && !request_.limits_ranks()) AddTop(*wanted);
    Batch batch{
        .cuboid = &cuboid_,
        .group_limit = LimitOnGroups(cuboid_.sets_size() == 1 && KeepsToOneSlice(cuboid_, 0)),
        .unsigned_sums = aggregates_.unsigned_sums(),
        .signed_keys = signed_keys_};
    for (const Output& output : outputs_) batch.readers.push_back(output.reader);
    if (SuitsPieces()) batch.pieces = &compiler_.InPieces(cuboid_);
    if (wanted && request_.limits_ranks() && batch.pieces == nullptr)
      FetchFirstGroups(*wanted, batch);
    return batch;
  }

 private:
  // An extract may have a group for each of 50 million entities, which no gateway could hold. A
  // user who is limited to aggregates may not fetch pieces.
  [[nodiscard]] bool SuitsPieces() const {
    return IsExtract() && StatementPolicies().min_participants() == 0 && compiler_.may_probe() &&
           compiler_.reads_every_slice() && cuboid_.sets_size() == 1 && !cuboid_.has_top() &&
           KeepsToOneSlice(cuboid_, 0) &&
           std::cmp_greater(compiler_.facts(),
                            PieceRows(cuboid_.keys_size() + cuboid_.aggregates_size()));
  }

  // PostgreSQL takes many times as long to sort a group as this does to drop it.
  void FetchFirstGroups(std::int64_t wanted, Batch& batch) {
    const Output& key = outputs_[llast_node(SortGroupClause, request_.order)->tleSortGroupRef];
    if (!key.aggregate || key.divisor || !further_keys_.empty() || !compiler_.may_probe() ||
        compiler_.retry())
      return;
    batch.outcome = compiler_.Send(cuboid_);
    if (batch.outcome.answer == nullptr) return;
    batch.outcome.answer =
        &FirstGroups(batch.outcome.answer->tables.front(), request_, *key.aggregate, wanted);
  }

  [[nodiscard]] const Vector<int>& PositionsOf(int key) const {
    return positions_[static_cast<std::size_t>(key)];
  }

  // Where equal values can look different, a compound shows the greatest of its other term in its
  // own group. Those of two such terms might be different rows'.
  Output AddKey(Node* node) {
    Vector<int>& positions = positions_.emplace_back(1, cuboid_.keys_size());
    const std::optional<Compound> key = compiler_.CompoundOf(node, Use::kEquality);
    if (!key || key->terms.size() > key->compared + 1) return AddKey(compiler_.ValueOf(node));
    cuboid_.mutable_keys()->UnsafeArenaAddAllocated(Shared(key->terms.front()));
    for (const Term term : key->Compared().subspan(1)) {
      positions.push_back(list_length(request_.keys) + static_cast<int>(further_keys_.size()));
      further_keys_.push_back(term);
    }
    Vector<int> shown;
    for (const Term term : std::span(key->terms).subspan(key->compared)) {
      shown.push_back(cuboid_.aggregates_size());
      aggregates_.Pick(pb::Aggregate::MAX, {.term = term}, compiler_.terms().Truth(true));
    }
    return {.reader = CompoundReader(*key, positions, shown),
            .operand = OperandOf(*key, exprType(node))};
  }

  Output AddKey(Operand operand) {
    Terms& terms = compiler_.terms();
    const int key = cuboid_.keys_size();
    const Term source =
        operand.form == Form::kDouble ? SourceOfNegativeZero(operand.term) : nullptr;
    // Facts seldom hold a -0. If no group is cut, the answer shows whether these do.
    if (source != nullptr && !compiler_.signs_zeros() && !CutsGroups(request_)) {
      signed_keys_.push_back(key);
      cuboid_.mutable_keys()->UnsafeArenaAddAllocated(Shared(operand.term));
      return {.reader = KeyReader(key, operand), .operand = operand};
    }
    cuboid_.mutable_keys()->UnsafeArenaAddAllocated(Shared(GroupingTerm(terms, operand)));
    if (operand.form != Form::kDouble && operand.shown_scale == nullptr &&
        !operand.has_equal_codes()) {
      return {.reader = KeyReader(key, operand), .operand = operand};
    }
    // Where equal values can look different, as 0 and -0 do, the key shows one from its own group.
    if (source != nullptr) {
      const Term is_negative_zero =
          terms.InSet(source, RangeSet(EncodeDouble(-0.0), EncodeDouble(-0.0)));
      return {.reader = NewReader(
                  [key, plain = KeyReader(key, operand),
                   zeros = aggregates_.AddCount(nullptr, is_negative_zero, false)](const Row& row) {
                    return row.HasKey(key) && row.IntegerAt(zeros) > 0 ? Float8GetDatum(-0.0)
                                                                       : plain->Read(row);
                  }),
              .operand = operand};
    }
    const Reader* shown = aggregates_.Pick(pb::Aggregate::MAX, operand, terms.Truth(true)).reader;
    return {.reader = NewReader([key, shown](const Row& row) {
              return row.HasKey(key) ? shown->Read(row) : SqlValue();
            }),
            .operand = operand};
  }

  Output AddOutput(Node* output) {
    if (const auto* call = As<Aggref>(output)) return aggregates_.Compile(*call);
    const auto* grouping = As<GroupingFunc>(output);
    return {.reader =
                grouping != nullptr ? GroupingReader(*grouping) : ConstantReader(std::nullopt)};
  }

  bool AddHaving(Node* condition) {
    const OpExpr* test = BinaryOperation(condition);
    if (test != nullptr && IsA(Nth(test->args, 0), Const)) test = Commuted(*test);
    if (test == nullptr) return false;
    // Some tools write count(*) > 2.0.
    const auto* cast = As<FuncExpr>(Nth(test->args, 0));
    const bool is_cast =
        cast != nullptr && (cast->funcid == F_NUMERIC_INT8 || cast->funcid == F_NUMERIC_INT4);
    const auto* column = As<Var>(Nth(is_cast ? cast->args : test->args, 0));
    if (column == nullptr) return false;
    const Output& output = outputs_[static_cast<std::size_t>(column->varattno - 1)];
    if (!output.aggregate || output.divisor) return false;
    const std::optional<pb::ValueSet> set = Satisfying(
        *test, is_cast ? Operand{.type = NUMERICOID, .form = Form::kNumeric} : output.operand);
    if (!set || !IsAlikeBeyondEnds(*set)) return false;
    pb::Having& having = *cuboid_.add_having();
    having.set_aggregate(static_cast<std::uint32_t>(*output.aggregate));
    *having.mutable_set() = *set;
    return true;
  }

  // The cluster keeps ties, so it may be given any prefix of the order.
  void AddTop(std::int64_t wanted) {
    std::size_t ranked = 0;
    for (const auto* clause : Each<SortGroupClause>(request_.order)) {
      const Index column = clause->tleSortGroupRef;
      const Output& output = outputs_[column];
      const bool is_key = std::cmp_less(column, list_length(request_.keys));
      if (is_key ? list_length(request_.sets) != 1 : !output.aggregate) return;
      if (is_key && output.operand.form == Form::kCompound) {
        if (output.operand.compound->suits != Use::kOrder) return;
        for (const int key : PositionsOf(static_cast<int>(column)))
          AddOrder(*cuboid_.mutable_top(), wanted, *clause).set_index(key);
        continue;
      }
      Vector<std::uint32_t> ranks;
      if (is_key && output.operand.form == Form::kLabel) {
        const schema::ColumnDictionary& labels = *output.operand.labels;
        // Labels that are gone take room too, and they aren't groups that PostgreSQL would sort.
        const bool is_needed = ranked == 0 && labels.order().size() > kMostRanks;
        if (ranked + labels.size() > (is_needed ? kMostFirstRanks : kMostRanks)) return;
        ranks.resize(labels.size());
        std::ranges::copy(labels.ranks(), ranks.begin());
      }
      ranked += ranks.size();
      pb::TopN::Order& order = AddOrder(*cuboid_.mutable_top(), wanted, *clause);
      order.set_ranks(std::string_view(reinterpret_cast<const char*>(ranks.data()),
                                       ranks.size() * sizeof(std::uint32_t)));
      order.set_is_aggregate(!is_key);
      order.set_index(is_key ? column : static_cast<std::uint32_t>(output.aggregate.value_or(0)));
      if (output.divisor) order.set_divisor(static_cast<std::uint32_t>(*output.divisor));
    }
    if (request_.drops_ties && list_length(request_.sets) == 1) BreakTies(wanted);
  }

  // Any order will do. The cluster's work is least for the newest labels, which tend to be rare, of
  // the key that has the most.
  void BreakTies(std::int64_t wanted) {
    Vector<int> keys;
    for (const int key : EachInt(Nth<List>(request_.sets, 0))) keys.push_back(key);
    std::ranges::sort(keys, std::greater(), [&](int key) {
      const auto* labels = outputs_[static_cast<std::size_t>(key)].operand.labels;
      return std::pair(labels != nullptr ? labels->order().size() : 0, -key);
    });
    SortGroupClause newest_first{};
    newest_first.reverse_sort = true;
    for (const int key : keys) {
      for (const int position : PositionsOf(key))
        AddOrder(*cuboid_.mutable_top(), wanted, newest_first).set_index(position);
    }
  }

  Compiler& compiler_;
  const Request& request_;
  pb::Cuboid& cuboid_;
  Aggregates aggregates_;
  Vector<Output> outputs_;
  Vector<int> signed_keys_;
  // Each key has its own place in the cuboid, and a compound's other terms follow them all.
  Vector<Vector<int>> positions_;
  Vector<Term> further_keys_;
};

}  // namespace

Batch CompileGroups(Compiler& compiler, const Request& request) {
  return Groups(compiler, request).Compile();
}

}  // namespace shellcube::postgres
