// The steps that make rows: facts, the analyst's own tables, and set-returning functions.
#include "postgres/compile/calendar.h"
#include "postgres/compile/join.h"
#include "postgres/compile/steps.h"
#include "postgres/supply/supply.h"
#include "query/relation/supplied_rows.h"

namespace shellcube::postgres {
namespace {

bool IsSeriesOf(const Step& step, Oid family) {
  return std::string_view(get_func_name(step.function)) == "generate_series" &&
         ComparisonFamily(exprType(Nth(step.keys, 0))) == family;
}

// Whether a later stop only adds later values.
bool IsAscendingSeries(const Step& step) {
  if ((!IsSeriesOf(step, TIMESTAMPOID) && !IsSeriesOf(step, TIMESTAMPTZOID)) ||
      !DependsOnFacts(Nth(step.keys, 1)))
    return false;
  const auto* stride = As<Const>(Nth(step.keys, 2));
  if (stride == nullptr || stride->constisnull) return false;
  const Interval& span = *DatumGetIntervalP(stride->constvalue);
  return span.month >= 0 && span.day >= 0 && span.time >= 0;
}

// Appends the function's results for those arguments.
void Call(const Step& step, List* arguments, Vector<SqlValue>& results) {
  Node* like = Nth(step.columns, 0);
  FuncExpr* call = makeFuncExpr(step.function, exprType(like), arguments, exprCollation(like),
                                step.collation, COERCE_EXPLICIT_CALL);
  call->funcretset = true;
  ForEachOfSet(*call, [&](SqlValue value) {
    if (results.size() == kMaxProbedRows) {
      Raise(
          ERRCODE_PROGRAM_LIMIT_EXCEEDED,
          psprintf("%s() gives too many different rows to send to the nodes",
                   get_func_name(step.function)),
          "Narrow the filter, or generate a series of integers and compute the values from those.");
    }
    results.push_back(value);
  });
}

}  // namespace

void Steps::AddValues(pb::Step::Values& values, std::span<const Value> column) {
  values.set_rows(static_cast<std::uint32_t>(column.size()));
  pb::Step::Values::Column& added = *values.add_columns();
  added.mutable_values()->Reserve(static_cast<int>(column.size()));
  for (const Value value : column) {
    if (!value) added.add_null_at(static_cast<std::uint32_t>(added.values_size()));
    added.add_values(value.value_or(0));
  }
}

Steps::Draft* Steps::AddFacts(const Step& step) {
  const FactTable& table = compiler_.snapshot_.Table(step.table);
  Draft* draft = Begin({}, true);
  pb::Step::Scan& scan = *draft->message->mutable_scan();
  if (step.table != compiler_.request_.table) scan.set_table(table.description().id());
  for (const auto& [column, field] :
       std::views::zip(Each<Var>(step.columns), Each<Var>(step.values))) {
    if (!IsRead(*column)) continue;
    Defined& defined = Define(*column);
    defined.operand = compiler_.StoredValue(step.table, *field);
    defined.level = compiler_.StoredLevel(step.table, *field);
    scan.mutable_columns()->UnsafeArenaAddAllocated(Shared(defined.operand.term));
    defined.operand.term = program_.AddColumn(*draft, defined.operand.term->is_double());
  }
  return AddFilter(draft, step.conditions);
}

// The last row is the one of NULLs that an outer join makes.
void Steps::DefineTable(Term column, Vector<Input> fields, std::size_t rows) {
  JoinPass& table =
      *tables_.emplace_back(New<JoinPass>(0, column, Vector<Value>(rows + 1), std::move(fields)));
  for (std::size_t row = 0; row < rows; ++row) table.codes[row] = static_cast<std::int64_t>(row);
  for (Input& field : table.fields) {
    field.values.emplace_back();
    Define(*As<Var>(field.expression)).table = &table;
  }
}

// The first field is the entity.
Steps::Draft* Steps::AddSupplied(const Step& step) {
  const Request& request = compiler_.request_;
  Draft* draft = Begin({}, true);
  pb::Step::Scan& scan = *draft->message->mutable_scan();
  compiler_.blocked_ = compiler_.blocked_ || !compiler_.may_probe();
  const Supplied* supplied = nullptr;
  if (compiler_.may_probe()) {
    supplied =
        &Supply(compiler_.snapshot_, Nth<Query>(request.supplied, static_cast<int>(step.number)),
                request.parameters);
    scan.set_supplied(supplied->name);
  }
  const auto stored = [&](ColumnId id, std::int64_t later, bool is_double) {
    return terms_.Leaf(pb::Expr::COLUMN, std::to_underlying(id) + later, is_double);
  };
  for (const auto& [column, field] :
       std::views::zip(Each<Var>(step.columns), Each<Var>(step.values))) {
    Operand operand{.term = stored(kEntityColumn, 0, false), .type = column->vartype};
    if (supplied == nullptr) {
      operand = compiler_.ValueOf(NullLike(AsNode(column)));
    } else if (field->varattno != step.entity) {
      operand = supplied->columns[static_cast<std::size_t>(field->varattno - 2)].operand;
      operand.term = stored(kFirstUserColumn, field->varattno - 2, operand.form == Form::kDouble);
    } else if (supplied->has_null_key) {
      operand.term = terms_.If(terms_.InSet(stored(kBatchColumn, 0, false), RangeSet(1, 1)),
                               operand.term, terms_.Constant(std::nullopt));
    }
    scan.mutable_columns()->UnsafeArenaAddAllocated(Shared(operand.term));
    operand.term = program_.AddColumn(*draft, operand.term->is_double());
    Define(*column).operand = operand;
  }
  return AddFilter(draft, step.conditions);
}

Steps::Draft* Steps::AddGathered(const Step& step) {
  if (step.source == nullptr) return AddSupplied(step);
  JoinedRows rows = ReadRecords(step.source, step.values);
  for (const auto& [field, column] : std::views::zip(rows.fields, Each(step.columns)))
    field.expression = column;
  Draft* draft = Begin({}, step.HasSource());
  pb::Step::Values& values = *draft->message->mutable_values();
  Vector<Value> codes;
  if (!step.HasSource()) {
    rows.Filter(codes, step.conditions);
    for (std::size_t row = 0; row < rows.count; ++row) codes.emplace_back(row);
    AddValues(values, codes);
    DefineTable(program_.AddColumn(*draft, false), std::move(rows.fields), rows.count);
    return draft;
  }
  values.set_has_entities(true);
  for (AttrNumber number = 1; const Input& field : rows.fields) {
    Operand operand =
        Encode(exprType(field.expression), exprCollation(field.expression), field.values, codes);
    AddValues(values, codes);
    operand.term = program_.AddColumn(*draft, operand.form == Form::kDouble);
    Define(*As<Var>(field.expression)).operand = operand;
    if (number++ != step.entity) continue;
    for (const Value code : codes) values.add_entities(code.value_or(query::relation::kNullEntity));
  }
  return AddFilter(draft, step.conditions);
}

// Nothing unless it is a series whose values are all the same distance apart.
std::optional<std::int64_t> Steps::StrideOf(const Step& step) {
  const auto* given =
      As<Const>(list_length(step.keys) == 3 ? Nth(step.keys, 2) : BigintConstant(1));
  if (given == nullptr || given->constisnull) return std::nullopt;
  if (IsSeriesOf(step, INT8OID)) return compiler_.ValueOf(AsNode(Shallow(given))).term->value();
  if (given->consttype != INTERVALOID || !Calendar(compiler_).HasEvenDays(Nth(step.keys, 0)))
    return std::nullopt;
  const Interval& span = *DatumGetIntervalP(given->constvalue);
  const Int128 micros = (Int128{span.day} * USECS_PER_DAY) + span.time;
  const bool is_even =
      span.month == 0 && micros > kLowest && micros < kHighest && list_length(step.keys) == 3;
  return is_even ? std::optional(static_cast<std::int64_t>(micros)) : std::nullopt;
}

Steps::Draft* Steps::AddGenerated(const Step& step) {
  Draft* input = Add(*step.inputs.front());
  const std::int64_t stride = StrideOf(step).value_or(0);
  if (stride == 0) return AddResults(step, input);
  const Term start = compiler_.ValueOf(Nth(step.keys, 0)).term;
  const Term stop = compiler_.ValueOf(Nth(step.keys, 1)).term;
  pb::Step::Series& series = *Above(input)->message->mutable_series();
  series.unsafe_arena_set_allocated_start(Shared(start));
  series.unsafe_arena_set_allocated_stop(Shared(stop));
  series.set_step(stride);
  const auto& column = *Nth<Var>(step.columns, 0);
  Define(column).operand = {.term = program_.AddColumn(*place_.step, false),
                            .type = column.vartype};
  return place_.step;
}

// PostgreSQL calls the function for each combination of arguments that a probe finds, and the rows
// are joined to its results. A series of times is made once for each start, up to the last stop.
Steps::Draft* Steps::AddResults(const Step& step, Draft* input) {
  List* arguments = list_copy(step.keys);
  Node* column = Nth(step.columns, 0);
  List* conditions = NIL;
  if (IsAscendingSeries(step)) {
    Node* stop = Nth(arguments, 1);
    const Column& stops =
        compiler_.ProbeInputs(stop, {{compiler_.ValueOf(stop).term}}).keys.front();
    Value last;
    for (std::size_t row = 0; row < stops.size(); ++row) last = std::max(last, stops[row]);
    list_nth_cell(arguments, 1)->ptr_value = ConstantLike(stop, last.transform(Int64GetDatum));
    conditions = ListOf(Operator("<=", column, stop));
  }
  Vector<Operand> operands;
  Vector<Term> keys;
  for (Node* argument : Each(arguments))
    keys.push_back(operands.emplace_back(Packed(terms_, compiler_.ValueOf(argument))).term);
  const query::AnswerTable& found = compiler_.ProbeInputs(AsNode(arguments), keys);
  Vector<Value> combinations(found.rows);
  const Term index = terms_.Combination(keys, found.keys, combinations);
  Vector<Value> owners;
  Vector<SqlValue> results;
  for (std::size_t row = 0; row < found.rows; ++row) {
    List* constants = NIL;
    for (const auto& [argument, operand, codes] :
         std::views::zip(Each(arguments), operands, found.keys)) {
      const SqlValue value =
          codes[row].transform([&](std::int64_t code) { return Decode(operand, code); });
      constants = lappend(constants, ConstantLike(argument, value));
    }
    Call(step, constants, results);
    owners.resize(results.size(), combinations[row]);
  }
  Vector<Value> codes;
  const Operand listed = EncodeListed(exprType(column), exprCollation(column), results, codes);
  Draft* table = program_.Add({}, false);
  AddValues(*table->message->mutable_values(), owners);
  AddValues(*table->message->mutable_values(), codes);
  pb::Step::Join::Key& key =
      *Begin({input, table}, input->has_source)->message->mutable_join()->add_keys();
  key.unsafe_arena_set_allocated_left(Shared(index));
  key.unsafe_arena_set_allocated_right(Shared(program_.AddColumn(*table, index->is_double())));
  key.set_nulls_match(true);
  DefineTable(program_.AddColumn(*table, false),
              {{.expression = column, .values = {listed.listed.begin(), listed.listed.end()}}},
              listed.listed.size());
  return AddFilter(place_.step, conditions);
}

}  // namespace shellcube::postgres
