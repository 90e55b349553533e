// Every round of a recursion must give its values in one form. So the first rows' forms are widened
// until they hold what a round makes of them.
#include "postgres/compile/steps.h"

namespace shellcube::postgres {
namespace {

// Constants, a scale and an infinity may each take one. What still grows never stops.
constexpr int kMostWidenings = 4;

bool HaveOneForm(const Operand& a, const Operand& b) {
  return a.form == b.form && a.scale == b.scale && a.labels == b.labels &&
         a.listed.size() == b.listed.size();
}

// The statement is then planned again without steps.
[[noreturn]] void RaiseTooRich() {
  Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED, "the nodes cannot compute the values of a recursive query",
        "Carry only numbers of a fixed scale, dates and levels from one round to the next.");
}

}  // namespace

Steps::Draft* Steps::AddRecursion(const Step& step) {
  const Step& seed = *step.inputs.front();
  Draft* start = Add(*seed.inputs.front());
  Vector<Operand> firsts;
  for (Node* value : Each(seed.values)) firsts.push_back(compiler_.ValueOf(value));
  const auto project = [&](Draft* input, std::span<Operand> operands) {
    Draft* draft = Above(input);
    draft->hides_input = true;
    pb::Step::Project& message = *draft->message->mutable_project();
    for (Operand& operand : operands) {
      if (operand.form == Form::kNumeric) operand.shown_scale = ShownScale(terms_, operand);
      operand = Carried(operand, [&](Term term) {
        message.mutable_columns()->UnsafeArenaAddAllocated(Shared(term));
        return program_.AddColumn(*draft, term->is_double());
      });
    }
    return draft;
  };

  for (int widenings = 0; widenings <= kMostWidenings; ++widenings) {
    Vector<Operand> carried = firsts;
    Draft* first = project(start, carried);
    for (const auto& [column, operand] : std::views::zip(Each<Var>(seed.columns), carried))
      Define(*column) = {operand};
    // A probe would see only the first round.
    place_.outer.push_back(first);
    std::optional<Vector<Operand>> nexts = compiler_.WithoutProbes([&] {
      Add(*step.inputs.back());
      Vector<Operand> all;
      for (Node* value : Each(step.keys)) all.push_back(compiler_.ValueOf(value));
      return all;
    });
    place_.outer.pop_back();
    if (!nexts) RaiseTooRich();
    bool is_settled = true;
    for (const auto& [column, own, now, next] :
         std::views::zip(Each<Var>(seed.columns), firsts, carried, *nexts)) {
      if (next.term == now.term && HaveOneForm(next, now)) continue;
      std::array sides{own, next};
      if (own.form == Form::kSpan || next.form == Form::kSpan ||
          !Align(terms_, sides, column->varcollid))
        RaiseTooRich();
      sides[0].may_be_infinite = own.may_be_infinite || next.may_be_infinite;
      is_settled &= HaveOneForm(sides[0], now) && sides[0].may_be_infinite == now.may_be_infinite;
      own = sides[0];
      next = sides[1];
    }
    if (!is_settled) continue;
    Draft* later = project(place_.step, *nexts);
    Begin({first, later}, true)->message->mutable_join()->set_kind(step.join);
    return place_.step;
  }
  RaiseTooRich();
}

}  // namespace shellcube::postgres
