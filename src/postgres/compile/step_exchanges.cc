// Equal keys must have equal hashes in all the exchanges whose rows meet. So they are given one
// encoding, and any that can't be is left out of all, which only spreads the rows less.
#include "postgres/compile/steps.h"

namespace shellcube::postgres {
namespace {

// Any two of these are equal if their operands are. Empty if there are no such terms.
Vector<Term> EncodedAlike(Terms& terms, Vector<Operand> operands, Oid collation) {
  Vector<Term> encoded;
  const auto labelled =
      std::ranges::find_if(operands, [](const Operand& each) { return each.labels != nullptr; });
  if (labelled != operands.end()) {
    for (const Operand& operand : operands) {
      const auto both = EquatedTerms(terms, *labelled, operand, collation);
      if (!both) return {};
      encoded.push_back(both->second);
    }
  } else if (operands.size() == 1 || Unify(terms, operands, collation)) {
    for (const Operand& operand : operands) encoded.push_back(GroupingTerm(terms, operand));
  }
  return encoded;
}

}  // namespace

void Steps::HashAlike(const Step& step, Draft& draft) {
  // It is evaluated for rows that a later step would have dropped, too. A compound's terms mean
  // nothing to another exchange.
  const bool is_alone = !bms_is_member(step.number, shared_hashings_);
  const auto value_of = [&](Node* key) -> std::optional<Operand> {
    const auto compile = [&] {
      return is_alone ? compiler_.WideValueOf(key, Use::kEquality) : compiler_.ValueOf(key);
    };
    if (!MayFail(key)) return compile();
    if (compiler_.options_.guards_errors) return std::nullopt;
    return compiler_.WithoutProbes(compile);
  };
  const auto number = static_cast<std::size_t>(step.number);
  hashings_.resize(std::max(hashings_.size(), number + 1));
  auto& [exchanges, all_operands] = hashings_[number];
  all_operands.resize(static_cast<std::size_t>(list_length(step.keys)));
  Vector<Vector<Term>> encoded;
  for (auto [node, operands] : std::views::zip(Each(step.keys), all_operands)) {
    const std::optional<Operand> own =
        operands.size() == exchanges.size() ? value_of(node) : std::nullopt;
    if (!own) continue;
    operands.push_back(*own);
    if (own->form != Form::kCompound) {
      encoded.push_back(EncodedAlike(terms_, operands, exprCollation(node)));
      continue;
    }
    for (const Term term : own->compound->Compared()) encoded.push_back({term});
  }
  exchanges.push_back(&draft);
  for (const auto& [side, exchange] : std::views::enumerate(exchanges)) {
    auto& keys = *exchange->message->mutable_exchange()->mutable_keys();
    while (!keys.empty()) keys.UnsafeArenaReleaseLast();
    for (const Vector<Term>& key : encoded) {
      if (!key.empty() && !(is_alone && key[side]->op() == pb::Expr::NULL_VALUE))
        keys.UnsafeArenaAddAllocated(Shared(key[side]));
    }
  }
}

Steps::Draft* Steps::AddExchange(const Step& step) {
  const Vector<Draft*> outer = std::exchange(place_.outer, {});
  Draft* input = Add(*step.inputs.front());
  Draft* draft = program_.Add({input}, input->has_source);
  pb::Step::Exchange& exchange = *draft->message->mutable_exchange();
  exchange.set_to_entities(step.to_entities);
  exchange.set_expected_rows(static_cast<std::uint64_t>(step.expected_rows));
  AnyColumn(AsNode(step.keys), [&](const Var& key) {
    exchange.set_most_rows(std::max<std::uint64_t>(exchange.most_rows(), Of(key).most_rows));
    return false;
  });
  if (CutoffUnder(step).is_put_off)
    exchange.set_most_rows(static_cast<std::uint64_t>(RowsWorthCounting()));
  if (!step.to_entities) HashAlike(step, *draft);
  for (Node* key : Each(step.to_entities ? step.keys : NIL))
    exchange.mutable_keys()->UnsafeArenaAddAllocated(Shared(compiler_.ValueOf(key).term));
  program_.AddColumn(*draft, false);
  place_ = {.step = draft, .outer = outer};
  return draft;
}

}  // namespace shellcube::postgres
