#include "postgres/logical/plan.h"

#include "postgres/plan/tables.h"

namespace shellcube::postgres::logical {
namespace {

void Outline(const Rel& rel, StringInfo text) {
  static constexpr auto kNames =
      std::to_array({"Facts", "Gathered", "Generated", "Derived", "Join", "FullJoin", "Group",
                     "Window", "First", "Sort", "SetOperation", "Recursion", "Local"});
  static_assert(kNames.size() == std::variant_size_v<Rel::Op>);
  const auto* gathered = std::get_if<Gathered>(&rel.op);
  appendStringInfo(text, "%s%s", gathered != nullptr && gathered->is_flat ? "Flat" : "",
                   kNames[rel.op.index()]);
  const Vector<Rel*> inputs = InputsOf(rel);
  for (const char* before = "("; const Rel* input : inputs) {
    appendStringInfoString(text, std::exchange(before, ", "));
    Outline(*input, text);
  }
  if (!inputs.empty()) appendStringInfoChar(text, ')');
}

}  // namespace

Rel* Plan::Add(Rel::Op op, Part part) {
  return rels_.emplace_back(New<Rel>(std::move(op), static_cast<int>(rels_.size()), part));
}

// A reference is a Var, so that PostgreSQL's functions on expressions work. Its varno counts
// columns.
Node* Plan::Add(Column column, Node* like) {
  column.reference = makeVar(static_cast<int>(columns_.size()) + 1, 1, exprType(like),
                             exprTypmod(like), exprCollation(like), 0);
  Column* added = columns_.emplace_back(New<Column>(column));
  if (column.owner != nullptr) column.owner->columns.push_back(added);
  return AsNode(column.reference);
}

Column* Plan::ColumnOf(Node* node) const {
  const auto* reference = postgres::As<Var>(node);
  return reference != nullptr ? columns_[static_cast<std::size_t>(reference->varno - 1)] : nullptr;
}

AttrNumber Plan::Entity() {
  if (entity_ == InvalidAttrNumber) entity_ = EntityColumn(table);
  return entity_;
}

void Plan::Refuse(const char* obstacle, Part part) {
  if (!failed()) refusal_ = {.obstacle = obstacle, .part = part};
}

const char* WindowObstacle(const Windowed& windowed) {
  const auto* aggregate = As<Aggref>(windowed.call);
  return psprintf("%s over a window of facts",
                  get_func_name(aggregate != nullptr ? aggregate->aggfnoid
                                                     : As<WindowFunc>(windowed.call)->winfnoid));
}

Vector<Rel*> InputsOf(const Rel& rel) {
  return std::visit(
      [](const auto& op) {
        Vector<Rel*> inputs;
        if constexpr (requires { op.input; }) inputs.push_back(op.input);
        if constexpr (requires { op.sides; }) inputs.assign(op.sides.begin(), op.sides.end());
        if constexpr (requires { op.members; }) {
          for (const Join::Member& member : op.members) inputs.push_back(member.rows);
        }
        return inputs;
      },
      rel.op);
}

bool Holds(const Rel& rel, const Rel* inner) {
  return &rel == inner ||
         std::ranges::any_of(InputsOf(rel), [&](const Rel* input) { return Holds(*input, inner); });
}

bool HasFacts(const Rel& rel) {
  const auto* gathered = std::get_if<Gathered>(&rel.op);
  return std::holds_alternative<Facts>(rel.op) ||
         (gathered != nullptr && gathered->entity != InvalidAttrNumber) ||
         std::ranges::any_of(InputsOf(rel), [](const Rel* input) { return HasFacts(*input); });
}

const char* Outline(const Plan& plan) {
  StringInfo text = makeStringInfo();
  Outline(*plan.root, text);
  for (Column* column : plan.columns()) {
    const auto* subquery = column->As<Subquery>();
    if (subquery == nullptr) continue;
    appendStringInfoString(text, " with ");
    Outline(*subquery->rows, text);
  }
  return text->data;
}

}  // namespace shellcube::postgres::logical
