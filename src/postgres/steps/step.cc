#include "postgres/steps/step.h"

namespace shellcube::postgres {
namespace {

// Calls `visit` with each of the step's numbers, always in the same order.
void ForEachNumber(auto& step, auto visit) {
  visit(step.kind), visit(step.table), visit(step.function), visit(step.number);
  visit(step.entity), visit(step.join), visit(step.operation), visit(step.keeps_more);
  visit(step.count), visit(step.offset), visit(step.collation), visit(step.keeps_first);
  visit(step.to_entities), visit(step.expected_rows);
}

auto ListsOf(auto& step) {
  return std::array{&step.columns, &step.values, &step.conditions,
                    &step.keys,    &step.order,  &step.directions};
}

}  // namespace

bool Step::Passes(std::size_t input) const {
  if (kind == Kind::kGroup || kind == Kind::kSetOperation) return false;
  return input == 0 || join <= pb::Step::Join::SINGLE;
}

bool Step::Shows(const Var& column) const {
  check_stack_depth();
  for (const auto& [position, input] : std::views::enumerate(inputs)) {
    if (Passes(position) && input->Shows(column)) return true;
  }
  return std::ranges::contains(Each<Var>(columns), column.varattno, &Var::varattno);
}

bool Step::HasSource() const {
  if (kind == Kind::kFacts || entity != InvalidAttrNumber) return true;
  if (inputs.empty() || (kind == Kind::kGroup && keeps_more)) return false;
  if (kind == Kind::kSetOperation || (join == pb::Step::Join::FULL && !keeps_more))
    return std::ranges::all_of(inputs, &Step::HasSource);
  return inputs.front()->HasSource() ||
         (join == pb::Step::Join::INNER && inputs.back()->HasSource());
}

List* Step::Expressions() const {
  return ListOf(inputs.empty() ? NIL : values, conditions, keys, order);
}

List* Pack(const Step& step) {
  List* numbers = NIL;
  ForEachNumber(step, [&](auto number) {
    numbers = lappend(numbers, BigintConstant(static_cast<std::int64_t>(number)));
  });
  List* inputs = NIL;
  for (const Step* input : step.inputs) inputs = lappend(inputs, Pack(*input));
  const Datum frames = TextDatum(
      {reinterpret_cast<const char*>(step.frames.data()), step.frames.size() * sizeof(Frame)});
  List* packed = ListOf(numbers, inputs, step.source,
                        makeConst(BYTEAOID, -1, InvalidOid, -1, frames, false, false));
  for (List* const* list : ListsOf(step)) packed = lappend(packed, *list);
  return packed;
}

Step& UnpackStep(const List* packed) {
  check_stack_depth();
  Step& step = *New<Step>();
  int field = 0;
  ForEachNumber(step, [&]<class Number>(Number& number) {
    number =
        static_cast<Number>(DatumGetInt64(Nth<Const>(Nth<List>(packed, 0), field++)->constvalue));
  });
  for (const List* input : Each<List>(Nth<List>(packed, 1)))
    step.inputs.push_back(&UnpackStep(input));
  step.source = Nth(packed, 2);
  const std::string_view frames = TextOf(Nth<Const>(packed, 3)->constvalue);
  step.frames.resize(frames.size() / sizeof(Frame));
  std::ranges::copy(frames, reinterpret_cast<char*>(step.frames.data()));
  for (field = 4; List** list : ListsOf(step)) *list = Nth<List>(packed, field++);
  return step;
}

bool DependsOn(const Step& step, const Step& other) {
  return ReadsAny(AsNode(step.Expressions()), other) ||
         std::ranges::any_of(step.inputs,
                             [&](const Step* input) { return DependsOn(*input, other); });
}

bool HasAtMostOneRow(const Step& step) {
  using enum Step::Kind;
  if (step.kind == kGroup)
    return std::ranges::all_of(Each(step.values), [](Node* value) { return IsA(value, Aggref); });
  if (step.kind == kLimit && step.keys == NIL && step.count == 1 && !step.keeps_more) return true;
  if (step.kind == kOneRow) return true;
  const bool adds_rows = step.inputs.empty() || step.kind == kGenerate ||
                         step.kind == kSetOperation || step.kind == kExchange ||
                         (step.kind == kJoin && (step.join < pb::Step::Join::SINGLE ||
                                                 step.join == pb::Step::Join::RECURSIVE));
  return !adds_rows && HasAtMostOneRow(*step.inputs.front());
}

bool StandsAlone(const Step& step) {
  Bitmapset* defined = nullptr;
  Bitmapset* read = nullptr;
  const auto visit = [&](this auto self, const Step& each) -> void {
    check_stack_depth();
    for (const auto* column : Each<Var>(each.columns))
      defined = bms_add_member(defined, column->varattno);
    AnyColumn(AsNode(each.Expressions()), [&](const Var& column) {
      read = bms_add_member(read, column.varattno);
      return false;
    });
    for (const Step* input : each.inputs) self(*input);
  };
  visit(step);
  return bms_is_subset(read, defined);
}

bool HasGroups(const Request& request) {
  const auto is_grouped = [](this auto self, const Step& step) -> bool {
    if (step.kind == Step::Kind::kGroup || step.kind == Step::Kind::kLimit) return true;
    if (step.kind == Step::Kind::kSetOperation && !step.keeps_more) return true;
    for (const auto& [position, input] : std::views::enumerate(step.inputs)) {
      if ((step.Passes(position) || step.kind == Step::Kind::kSetOperation) && !self(*input))
        return false;
    }
    return step.kind != Step::Kind::kFacts;
  };
  return request.steps != NIL && is_grouped(UnpackStep(request.steps));
}

bool AnyColumn(Node* expression, absl::FunctionRef<bool(const Var&)> test) {
  if (expression == nullptr) return false;
  if (const auto* var = As<Var>(expression)) return var->varno == kStepVarno && test(*var);
  return AnyChild(expression, [&](Node* child) { return AnyColumn(child, test); });
}

bool ReadsOnly(Node* expression, const Step& step) {
  return !AnyColumn(expression, [&](const Var& column) { return !step.Shows(column); });
}

bool ReadsAny(Node* expression, const Step& step) {
  return AnyColumn(expression, [&](const Var& column) { return step.Shows(column); });
}

}  // namespace shellcube::postgres
