#include "postgres/compile/cuboids.h"

#include "postgres/compile/aggregates.h"
#include "postgres/compile/join.h"
#include "postgres/session/coordinator.h"
#include "postgres/settings.h"

namespace shellcube::postgres {
namespace {

Request Bound(Request request, ParamListInfo arguments) {
  for (List** list : {&request.filter, &request.keys, &request.outputs, &request.having,
                      &request.limit, &request.join_conditions}) {
    *list = AsList(Folded(AsNode(*list), arguments));
  }
  request.joined_rows = Folded(request.joined_rows, arguments);
  return request;
}

// How many rows the plan above can use. An invalid LIMIT is left for that plan to report.
std::optional<std::int64_t> RowsWanted(const Request& request) {
  Int128 wanted = 0;
  for (Node* part : Each(request.limit)) {
    const SqlValue value = ConstantValue(part);
    if (!value || DatumGetInt64(*value) < 0) return std::nullopt;
    wanted += DatumGetInt64(*value);
  }
  if (wanted == 0 || wanted > kHighest) return std::nullopt;
  return static_cast<std::int64_t>(wanted);
}

const Reader* KeyReader(int key, const Operand& operand) {
  return NewReader([key, operand](const Row& row) -> SqlValue {
    const int column = row.key_columns[static_cast<std::size_t>(key)];
    const Value value =
        column < 0 ? Value() : row.table->keys[static_cast<std::size_t>(column)][row.index];
    return value ? Decode(operand, *value) : SqlValue();
  });
}

const Reader* GroupingReader(const GroupingFunc& grouping) {
  return NewReader([keys = grouping.refs](const Row& row) {
    int mask = 0;
    for (const int key : EachInt(keys)) {
      mask = (mask * 2) + (row.key_columns[static_cast<std::size_t>(key)] < 0 ? 1 : 0);
    }
    return Int32GetDatum(mask);
  });
}

// Builds the cuboid for the rows that the compiler assumes.
class CuboidBuilder {
 public:
  CuboidBuilder(Compiler& compiler, const Request& request)
      : compiler_(compiler), terms_(compiler.terms()), request_(request) {}

  Batch Build() { return request_.sets == NIL ? Ungrouped() : Grouped(); }

 private:
  Batch Grouped() {
    pb::Cuboid& cuboid = compiler_.NewCuboid();
    Aggregates aggregates(compiler_, cuboid);
    for (Node* key : Each(request_.keys)) AddKey(compiler_.ValueOf(key), cuboid, aggregates);
    for (Node* output : Each(request_.outputs)) {
      if (const auto* call = As<Aggref>(output)) {
        outputs_.push_back(aggregates.Compile(*call));
      } else if (const auto* grouping = As<GroupingFunc>(output)) {
        outputs_.push_back({.reader = GroupingReader(*grouping)});
      } else {
        outputs_.push_back({.reader = NewReader([](const Row&) { return SqlValue(); })});
      }
    }
    for (const List* keys : Each<List>(request_.sets)) {
      pb::GroupingSet& set = *cuboid.add_sets();
      for (const int key : EachInt(keys)) set.add_keys(key);
      for (int i = 0; i < cuboid.aggregates_size(); ++i) set.add_aggregates(i);
    }
    if (AddHaving(cuboid)) AddTop(cuboid);
    Batch batch{.cuboid = &cuboid};
    for (const Output& output : outputs_) batch.readers.push_back(output.reader);
    return batch;
  }

  // Where equal values can look different, as 0 and -0 do, the key shows one from its own group.
  void AddKey(Operand operand, pb::Cuboid& cuboid, Aggregates& aggregates) {
    const int key = cuboid.keys_size();
    if (DeservesRanks(key)) operand = Ordered(terms_, operand);
    cuboid.mutable_keys()->UnsafeArenaAddAllocated(Shared(GroupingTerm(terms_, operand)));
    const Reader* reader = KeyReader(key, operand);
    if (operand.form == Form::kDouble || operand.shown_scale != nullptr) {
      const Operand packed = Packed(terms_, operand);
      const int shown = aggregates.Add(pb::Aggregate::MAX, {packed.term}, terms_.Truth(true));
      reader = NewReader([key, packed, shown](const Row& row) -> SqlValue {
        const Value value = row.ValueAt(shown);
        return value && row.key_columns[static_cast<std::size_t>(key)] >= 0 ? Decode(packed, *value)
                                                                            : SqlValue();
      });
    }
    outputs_.push_back({.reader = reader, .operand = operand});
  }

  // Ranks let the cluster cut an answer that is ordered by a label. They cost a pass over its
  // dictionary, which is as much as the whole answer if it is the only key.
  [[nodiscard]] bool DeservesRanks(int key) const {
    return request_.limit != NIL && request_.order != NIL && list_length(request_.keys) > 1 &&
           std::cmp_equal(Nth<SortGroupClause>(request_.order, 0)->tleSortGroupRef, key);
  }

  // Returns whether the cluster applies all of HAVING.
  bool AddHaving(pb::Cuboid& cuboid) {
    bool complete = true;
    for (Node* condition : Each(request_.having)) {
      const OpExpr* test = BinaryOperation(condition);
      const auto* column = test != nullptr ? As<Var>(Nth(test->args, 0)) : nullptr;
      const Output* output =
          column != nullptr ? &outputs_[static_cast<std::size_t>(column->varattno - 1)] : nullptr;
      std::optional<pb::ValueSet> set;
      if (output != nullptr && output->aggregate && !output->divisor)
        set = compiler_.Satisfying(*test, output->operand);
      // Sums beyond 64 bits count as the nearest value within them, so the ends must not be
      // decisive.
      if (!set || Contains(*set, kLowest) != Contains(*set, kLowest + 1) || IsEmpty(*set) ||
          Contains(*set, kHighest) != Contains(*set, kHighest - 1)) {
        complete = false;
        continue;
      }
      pb::Having& having = *cuboid.add_having();
      having.set_aggregate(static_cast<std::uint32_t>(output->aggregate.value_or(0)));
      *having.mutable_set() = *set;
    }
    return complete;
  }

  // The cluster keeps ties, so it may be given any prefix of the order.
  void AddTop(pb::Cuboid& cuboid) {
    const std::optional<std::int64_t> wanted = RowsWanted(request_);
    for (const auto* clause : Each<SortGroupClause>(wanted ? request_.order : NIL)) {
      const Output& output = outputs_[clause->tleSortGroupRef];
      const bool is_key = std::cmp_less(clause->tleSortGroupRef, list_length(request_.keys));
      if (is_key ? output.operand.form == Form::kLabel || list_length(request_.sets) > 1
                 : !output.aggregate)
        return;
      cuboid.mutable_top()->set_limit(static_cast<std::uint64_t>(wanted.value_or(0)));
      pb::TopN::Order& order = *cuboid.mutable_top()->add_order();
      SetDirection(order, *clause);
      order.set_is_aggregate(!is_key);
      order.set_index(is_key ? clause->tleSortGroupRef
                             : static_cast<std::uint32_t>(output.aggregate.value_or(0)));
      if (output.divisor) order.set_divisor(static_cast<std::uint32_t>(*output.divisor));
    }
  }

  static void SetDirection(pb::TopN::Order& order, const SortGroupClause& clause) {
    order.set_descending(clause.reverse_sort);
    order.set_nulls_first(clause.nulls_first);
  }

  Batch Ungrouped() {
    const std::optional<std::int64_t> wanted = RowsWanted(request_);
    const bool is_sorted = request_.order != NIL;
    const Term leading =
        wanted && is_sorted && compiler_.may_probe() ? LeadingRows(*wanted) : terms_.Truth(true);
    return compiler_.Assuming(leading, [&] {
      const std::int64_t limit =
          std::min<std::int64_t>(CurrentSettings().max_streamed_rows,
                                 kMaxStreamedValues / std::max(list_length(request_.keys), 1));
      const bool stops_early = wanted && !is_sorted && *wanted <= limit;
      if (!stops_early && compiler_.may_probe()) RefuseBeyond(limit);
      pb::Cuboid& cuboid = compiler_.NewCuboid();
      cuboid.set_row_limit(static_cast<std::uint64_t>(stops_early ? *wanted : limit + 1));
      Batch batch{.cuboid = &cuboid};
      for (Node* key : Each(request_.keys != NIL ? request_.keys : ListOf(BigintConstant(0)))) {
        if (IsA(key, Const) && cuboid.keys_size() > 0) {
          batch.readers.push_back(
              NewReader([value = ConstantValue(key)](const Row&) { return value; }));
          continue;
        }
        const Operand operand = Packed(terms_, compiler_.ValueOf(key));
        batch.readers.push_back(KeyReader(cuboid.keys_size(), operand));
        cuboid.mutable_keys()->UnsafeArenaAddAllocated(Shared(operand.term));
      }
      batch.readers.resize(static_cast<std::size_t>(list_length(request_.keys)));
      return batch;
    });
  }

  // The first rows have one of the first values of the first sort key.
  Term LeadingRows(std::int64_t wanted) {
    const auto& clause = *Nth<SortGroupClause>(request_.order, 0);
    const Operand operand =
        compiler_.ValueOf(Nth(request_.keys, static_cast<int>(clause.tleSortGroupRef)));
    const Term key = GroupingTerm(terms_, Ordered(terms_, operand));
    auto& top = *Own<pb::TopN>();
    top.set_limit(static_cast<std::uint64_t>(wanted));
    SetDirection(*top.add_order(), clause);
    const query::AnswerTable& first = compiler_.Probe({{key}}, &top);

    // Fewer values may already have enough rows.
    Vector<std::pair<Value, Int128>> counts;
    for (std::size_t row = 0; row < first.rows; ++row) {
      counts.emplace_back(first.keys.front()[row], Row{.table = &first, .index = row}.IntegerAt(0));
    }
    std::ranges::sort(counts, [&](const auto& a, const auto& b) {
      if (!a.first || !b.first) return a.first != b.first && !a.first == clause.nulls_first;
      return clause.reverse_sort ? a.first > b.first : a.first < b.first;
    });
    Vector<std::int64_t> values;
    bool has_null = false;
    for (Int128 rows = 0; const auto& [value, count] : counts) {
      if (value) values.push_back(*value);
      has_null = has_null || !value;
      if ((rows += count) >= wanted) break;
    }
    return terms_.InSet(key, has_null ? Union(SetOf(values), NullSet()) : SetOf(values));
  }

  // Counting is quick, and fetching rows only to refuse them is not.
  void RefuseBeyond(std::int64_t limit) {
    const Int128 rows = Row{.table = &compiler_.Probe({})}.IntegerAt(0);
    if (rows <= limit) return;
    const char* cause =
        psprintf("the query needs " INT64_FORMAT
                 " rows brought to the gateway, and the limit for %d columns is " INT64_FORMAT,
                 static_cast<std::int64_t>(rows), list_length(request_.keys), limit);
    if (request_.obstacle == nullptr) {
      Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED, cause,
            "Aggregate them, narrow the filter, select fewer columns or add a LIMIT.");
    }
    Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED,
          psprintf("the nodes cannot compute %s, so %s", request_.obstacle, cause),
          "Narrow the filter, or aggregate in a subquery first.");
  }

  Compiler& compiler_;
  Terms& terms_;
  const Request& request_;
  Vector<Output> outputs_;
};

// With only one joined row, its fields are constants.
Request WithJoinedRow(Request request, const JoinPass& pass) {
  const auto substitute = [&](this auto self, Node* node) -> Node* {
    for (const auto& [var, values] : pass.fields) {
      if (!equal(node, var)) continue;
      auto* constant = As<Const>(NullLike(var));
      constant->constisnull = !values.front();
      constant->constvalue = values.front().value_or(0);
      return AsNode(constant);
    }
    return MapChildren(node, self);
  };
  for (List** list : {&request.filter, &request.keys, &request.outputs}) {
    *list = AsList(Folded(substitute(AsNode(*list)), nullptr));
  }
  return request;
}

Batch Compile(Compiler& compiler, const Request& request, Term joins) {
  return compiler.Assuming(joins, [&] {
    const Term filter = compiler.Condition(Conjunction(request.filter));
    return compiler.Assuming(filter, [&] { return CuboidBuilder(compiler, request).Build(); });
  });
}

// Calls `use` with each cuboid, until it returns false.
template <class Use>
void ForEachBatch(Compiler& compiler, Request request, Use use) {
  if (request.joined_rows == nullptr) {
    use(Compile(compiler, request, compiler.terms().Truth(true)));
    return;
  }
  for (const JoinPass& pass : PlanJoin(compiler, request)) {
    Vector<std::int64_t> codes;
    for (const Value code : pass.codes) codes.push_back(code.value_or(0));
    compiler.SetPass(&pass);
    const Term joins = compiler.terms().InSet(pass.index, SetOf(codes));
    if (!use(Compile(compiler, codes.size() == 1 ? WithJoinedRow(request, pass) : request, joins)))
      return;
  }
}

}  // namespace

Answers Answer(const Snapshot& snapshot, const Request& request, ParamListInfo arguments) {
  const Request bound = Bound(request, arguments);
  for (bool cautious = false;; cautious = true) {
    Compiler compiler(snapshot, bound, {.cautious = cautious});
    Answers answers;
    bool overflowed = false;
    ForEachBatch(compiler, bound, [&](Batch batch) {
      batch.outcome = compiler.Send(*batch.cuboid);
      overflowed = !cautious && batch.outcome.reply->failure().sqlstate() == code::kOverflow;
      if (!overflowed) RaiseAnyFailure(*batch.outcome.reply);
      answers.batches.push_back(std::move(batch));
      return !overflowed;
    });
    answers.reports.assign(compiler.reports().begin(), compiler.reports().end());
    if (!overflowed) return answers;
  }
}

const pb::RunReply* Predict(const Snapshot& snapshot, const Request& request,
                            ParamListInfo arguments) {
  const Request bound = Bound(request, arguments);
  Compiler compiler(snapshot, bound, {.may_probe = false});
  const pb::RunReply* report = nullptr;
  ForEachBatch(compiler, bound, [&](const Batch& batch) {
    if (compiler.blocked()) return false;
    const Outcome outcome = compiler.Send(*batch.cuboid, /*plan_only=*/true);
    RaiseAnyFailure(*outcome.reply);
    report = &outcome.reply->run();
    return false;
  });
  return report;
}

}  // namespace shellcube::postgres
