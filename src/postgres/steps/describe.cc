// What EXPLAIN and errors say of steps.
#include "postgres/steps/step.h"

namespace shellcube::postgres {
namespace {

using enum Step::Kind;

Oid FunctionOf(Node* value) {
  if (const auto* call = As<Aggref>(value)) return call->aggfnoid;
  return IsA(value, WindowFunc) ? As<WindowFunc>(value)->winfnoid : InvalidOid;
}

// A column is named for the stored one that it passes on, or for its function.
void NameColumns(const Step& step, Vector<const char*>& names) {
  for (const Step* input : step.inputs) NameColumns(*input, names);
  for (const auto& [column, defined] :
       std::views::zip(Each<Var>(step.columns), Each(step.values))) {
    Node* value = step.kind == kSetOperation ? Nth(AsList(defined), 0) : defined;
    if (FunctionOf(value) == F_ANY_VALUE) value = Nth(As<Aggref>(value)->args, 0);
    if (IsA(value, TargetEntry)) value = AsNode(castNode(TargetEntry, value)->expr);
    const auto* var = As<Var>(value);
    const char* name = step.kind == kJoin ? "found" : "value";
    if (step.kind == kRanges) {
      name = "range";
    } else if (step.kind == kFacts) {
      name = get_attname(step.table, var->varattno, false);
    } else if (step.kind == kGathered) {
      name = psprintf("field%d", var->varattno);
    } else if (var != nullptr) {
      name = names[static_cast<std::size_t>(var->varattno)];
    } else if (OidIsValid(FunctionOf(value))) {
      name = FunctionName(FunctionOf(value));
    }
    names.resize(std::max<std::size_t>(names.size(), column->varattno + 1), "unread");
    names[static_cast<std::size_t>(column->varattno)] = name;
  }
}

const char* TitleOf(const Step& step) {
  static constexpr std::array kJoins{"Join",      "Left Join", "Full Join", "Single Join",
                                     "Semi Join", "Anti Join", "Mark Join", "Recursion"};
  static constexpr std::array kOperations{"Union", "Intersect", "Except"};
  switch (step.kind) {
    case kFacts:
      return psprintf("Scan %s", quote_identifier(get_rel_name(step.table)));
    case kGathered:
      return step.entity != InvalidAttrNumber ? "Own Table By Entity" : "Own Table";
    case kOneRow:
      return "One Row";
    case kFilter:
      return "Filter";
    case kCompute:
      return "Compute";
    case kGenerate:
      return psprintf("Generate %s", FunctionName(step.function));
    case kJoin:
      return step.keeps_more ? "Right Join Across Entities" : kJoins.at(step.join);
    case kGroup:
      return "Group";
    case kWindow:
      return "Window";
    case kAcross:
      return "Window Across Entities";
    case kRanges:
      return step.count > 1 ? "Ranges" : "Split If Large";
    case kCutoff:
      return psprintf("Cut Off If Large After " INT64_FORMAT, step.count);
    case kExchange:
      return step.to_entities ? "Exchange To Entities" : "Exchange";
    case kLimit:
      return psprintf("First " INT64_FORMAT, step.count);
    case kSetOperation:
      break;
  }
  return psprintf("%s%s", kOperations.at(step.operation), step.keeps_more ? " All" : "");
}

List* Lines(const Request& request, const Step& step, int depth) {
  StringInfo line = makeStringInfo();
  appendStringInfo(line, "%*s%s", 2 * depth, "", TitleOf(step));
  const auto add = [&](const char* before, const List* expressions) {
    for (Node* expression : Each(expressions))
      appendStringInfo(line, "%s%s", std::exchange(before, ", "), Describe(request, expression));
  };
  if (step.kind == kGroup || step.kind == kWindow || step.kind == kAcross) add(" ", step.values);
  add(step.kind == kGenerate ? " of " : " by ", step.keys);
  add(" in order of ", step.order);
  if (step.conditions != NIL)
    add(step.kind == kJoin ? " on " : " where ", ListOf(Conjunction(step.conditions)));
  List* lines = ListOf(line->data);
  for (const Step* input : step.inputs)
    lines = list_concat(lines, Lines(request, *input, depth + 1));
  return lines;
}

}  // namespace

List* NamesOfSteps(const Request& request) {
  Vector<const char*> names{nullptr, get_attname(request.table, request.entity, false)};
  NameColumns(UnpackStep(request.steps), names);
  RangeTblEntry* entry = makeNode(RangeTblEntry);
  entry->rtekind = RTE_VALUES;
  entry->eref = makeAlias("steps", NIL);
  for (const char* name : std::span(names).subspan(1))
    entry->eref->colnames = lappend(entry->eref->colnames, makeString(pstrdup(name)));
  PlannedStmt statement{.type = T_PlannedStmt, .rtable = ListOf(entry)};
  return deparse_context_for_plan_tree(&statement, ListOf(entry->eref->aliasname));
}

List* DescribeSteps(const Request& request) {
  return request.steps != NIL ? Lines(request, UnpackStep(request.steps), 0) : NIL;
}

}  // namespace shellcube::postgres
