// The order of the work, and the steps that only choose or combine rows.
#include "postgres/compile/steps.h"

namespace shellcube::postgres {

namespace {

using enum Step::Kind;

bool has_compiled = false;

Vector<Term> ConjunctsOf(Term condition) {
  if (condition->op() != pb::Expr::AND) return {condition};
  return {condition->args().pointer_begin(), condition->args().pointer_end()};
}

}  // namespace

Steps::Steps(Compiler& compiler)
    : compiler_(compiler), terms_(compiler.terms()), program_(compiler.arena_) {}

bool TakeUseOfSteps() { return std::exchange(has_compiled, false); }

void Steps::Compile() {
  has_compiled = true;
  const Request& request = compiler_.request_;
  const Step& last = UnpackStep(request.steps);
  const auto note = [&](List* expressions) {
    AnyColumn(AsNode(expressions), [&](const Var& column) {
      read_ = bms_add_member(read_, column.varattno);
      return false;
    });
  };
  Bitmapset* hashings = nullptr;
  Bitmapset* shared = nullptr;
  const auto visit = [&](this auto self, const Step& step) -> void {
    note(step.Expressions());
    if (step.kind == kExchange) {
      Bitmapset*& seen = bms_is_member(step.number, hashings) ? shared : hashings;
      seen = bms_add_member(seen, step.number);
    }
    for (const Step* input : step.inputs) self(*input);
  };
  note(RowExpressions(request));
  visit(last);
  shared_hashings_ = shared;
  Operand& entity =
      Define(*makeVar(kStepVarno, kEntityOfSteps, InvalidOid, -1, InvalidOid, 0)).operand;
  const Oid type = get_atttype(request.table, request.entity);
  entity = compiler_.ColumnValue(*makeVar(kFactsVarno, request.entity, type, -1, InvalidOid, 0));
  Add(last);
}

// After an error, a probe mustn't find values that no outer row leads to.
void Steps::Complete(pb::Cuboid& cuboid) {
  program_.Complete(cuboid, place_, compiler_.options_.guards_errors);
}

Steps::Defined& Steps::Define(const Var& column) {
  const auto position = static_cast<std::size_t>(column.varattno);
  columns_.resize(std::max(columns_.size(), position + 1));
  return columns_[position];
}

const JoinPass* Steps::OnlyTable(Node* expression) const {
  const JoinPass* only = nullptr;
  const bool reads_other = AnyColumn(expression, [&](const Var& column) {
    if (only == nullptr) only = Of(column).table;
    return only == nullptr || Of(column).table != only;
  });
  return reads_other ? nullptr : only;
}

Level Steps::LevelOf(Node* expression) const {
  if (const auto* column = As<Var>(expression)) return Of(*column).level;
  const std::optional<Filtered> filtered = AsFiltered(expression);
  return filtered && filtered->zero == nullptr ? LevelOf(filtered->value) : Level();
}

Operand Steps::Carried(Operand operand, absl::FunctionRef<Term(Term)> carry) {
  if (operand.form == Form::kCompound) {
    Compound carried = *operand.compound;
    for (Term& term : carried.terms) term = carry(term);
    carried.rough = nullptr;
    return OperandOf(carried, operand.type);
  }
  operand.term = carry(operand.term);
  if (operand.shown_scale != nullptr) operand.shown_scale = carry(operand.shown_scale);
  operand.source = nullptr;
  return operand;
}

Steps::Draft* Steps::Begin(std::initializer_list<Draft*> inputs, bool has_source) {
  return place_.step = program_.Add(inputs, has_source);
}

Steps::Draft* Steps::Add(const Step& step) {
  check_stack_depth();
  switch (step.kind) {
    case kFacts:
      return AddFacts(step);
    case kGathered:
      return AddGathered(step);
    case kOneRow:
      if (step.HasSource()) return place_.step = program_.AddLoneRows(1);
      Begin({}, false)->message->mutable_values()->set_rows(1);
      return place_.step;
    case kFilter:
      return AddFilter(Add(*step.inputs.front()), step.conditions);
    case kCompute:
      Add(*step.inputs.front());
      for (const auto& [column, value] :
           std::views::zip(Each<Var>(step.columns), Each(step.values)))
        Define(*column).operand = compiler_.WideValueOf(value, Use::kEquality);
      return Store(place_.step, step.columns);
    case kGenerate:
      return AddGenerated(step);
    case kJoin:
      return step.join == pb::Step::Join::RECURSIVE ? AddRecursion(step) : AddJoin(step);
    case kGroup:
      return AddGroup(step);
    case kWindow:
      return AddWindow(step);
    case kAcross:
      return AddAcross(step);
    case kRanges:
      return AddRanges(step);
    case kCutoff:
      return AddCutoff(step);
    case kLimit:
      return AddLimit(step);
    case kExchange:
      return AddExchange(step);
    case kSetOperation:
      break;
  }
  return AddSetOperation(step);
}

Steps::Draft* Steps::AddFilter(Draft* input, const List* conditions) {
  if (conditions == NIL) return input;
  return Keep(input, compiler_.Condition(Conjunction(list_copy(conditions))));
}

Steps::Draft* Steps::Keep(Draft* input, Term condition) {
  // A scan tests every fact, even of an entity that the other steps would leave out.
  Vector<Term> rest;
  for (const Term part : ConjunctsOf(condition)) {
    if (!input->message->has_scan() || query::CanFail(*part) || !program_.Narrow(*input, part))
      rest.push_back(part);
  }
  if (rest.empty()) return input;
  Above(input)->message->mutable_filter()->unsafe_arena_set_allocated_condition(
      Shared(terms_.All(rest)));
  return place_.step;
}

Steps::Draft* Steps::Store(Draft* input, const List* columns) {
  place_.step = input;
  for (const auto* column : Each<Var>(columns)) {
    Operand& operand = Define(*column).operand;
    if (operand.term == nullptr) continue;
    operand = Carried(operand, [&](Term term) {
      if (term->op() == pb::Expr::COLUMN) return term;
      if (place_.step == input) Above(input);
      place_.step->message->mutable_project()->mutable_columns()->UnsafeArenaAddAllocated(
          Shared(term));
      return program_.AddColumn(*place_.step, term->is_double());
    });
  }
  return place_.step;
}

void Steps::AddOrder(Node* key, const SortGroupClause& clause,
                     google::protobuf::RepeatedPtrField<pb::SortKey>& order) {
  const Compound parts = compiler_.PartsOf(key, Use::kOrder);
  for (const Term term : parts.Compared()) {
    pb::SortKey& added = *order.Add();
    added.unsafe_arena_set_allocated_value(Shared(term));
    added.set_descending(clause.reverse_sort);
    added.set_nulls_first(clause.nulls_first);
  }
}

Steps::Draft* Steps::AddLimit(const Step& step) {
  Draft* input = Add(*step.inputs.front());
  Draft* draft = program_.Add({input}, input->has_source);
  pb::Step::Limit& limit = *draft->message->mutable_limit();
  AddPartition(step, limit);
  limit.set_offset(static_cast<std::uint64_t>(step.offset));
  if (step.count != PG_INT64_MAX) limit.set_count(static_cast<std::uint64_t>(step.count));
  limit.set_with_ties(step.keeps_more);
  return place_.step = draft;
}

Steps::Draft* Steps::AddSetOperation(const Step& step) {
  const std::array inputs{Add(*step.inputs.front()), Add(*step.inputs.back())};
  const auto project = [&](Draft* input) {
    Above(input)->hides_input = true;
    place_.step->message->mutable_project();
    return place_.step;
  };
  Draft* draft = program_.Add({project(inputs[0]), project(inputs[1])}, step.HasSource());
  pb::Step::SetOperation& operation = *draft->message->mutable_set_operation();
  operation.set_kind(step.operation);
  operation.set_keeps_repeats(step.keeps_more);
  const bool only_appends = step.operation == pb::Step::SetOperation::UNION;
  for (const auto& [column, values] :
       std::views::zip(Each<Var>(step.columns), Each<List>(step.values))) {
    if (only_appends && !IsRead(*column)) continue;
    const auto on_side = [&](std::size_t side, auto make) {
      place_.step = inputs[side];
      return make(Nth(values, static_cast<int>(side)));
    };
    const auto value_of = [&](Node* value) { return compiler_.ValueOf(value); };
    const auto listed = [&](Node* value) { return compiler_.ListedValue(value); };
    std::array sides{on_side(0, value_of), on_side(1, value_of)};
    if (!Align(terms_, sides, column->varcollid)) {
      sides = {on_side(0, listed), on_side(1, listed)};
      Align(terms_, sides, column->varcollid);
    }
    const auto combine = [&](Term first, Term second) {
      for (const auto& [side, term] : std::views::zip(draft->inputs, std::array{first, second})) {
        side->message->mutable_project()->mutable_columns()->UnsafeArenaAddAllocated(Shared(term));
        program_.AddColumn(*side, term->is_double());
      }
      if (first->is_double())
        operation.add_doubles(static_cast<std::uint32_t>(draft->columns.size()));
      return program_.AddColumn(*draft, first->is_double());
    };
    Operand operand = sides[0];
    operand.source = nullptr;
    operand.may_be_infinite |= sides[1].may_be_infinite;
    operand.term = combine(sides[0].term, sides[1].term);
    if (only_appends && (sides[0].shown_scale != nullptr || sides[1].shown_scale != nullptr))
      operand.shown_scale = combine(ShownScale(terms_, sides[0]), ShownScale(terms_, sides[1]));
    if (!only_appends) operand.shown_scale = nullptr;
    const Level level = LevelOf(Nth(values, 0));
    Define(*column) = {operand, level == LevelOf(Nth(values, 1)) ? level : Level()};
  }
  return place_.step = draft;
}

}  // namespace shellcube::postgres
