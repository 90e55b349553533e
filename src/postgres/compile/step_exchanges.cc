// Equal keys must have equal hashes in all of a request's exchanges. So they are given one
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

Steps::Draft* Steps::AddExchange(const Step& step) {
  const Vector<Draft*> outer = std::exchange(place_.outer, {});
  Draft* input = Add(*step.inputs.front());
  // It is evaluated for rows that a later step would have dropped, too.
  const auto value_of = [&](Node* key) -> std::optional<Operand> {
    if (!MayFail(key)) return compiler_.ValueOf(key);
    if (compiler_.options_.guards_errors) return std::nullopt;
    return compiler_.WithoutProbes([&] { return compiler_.ValueOf(key); });
  };
  exchange_keys_.resize(static_cast<std::size_t>(list_length(step.keys)));
  Vector<Vector<Term>> encoded;
  for (auto [node, operands] : std::views::zip(Each(step.keys), exchange_keys_)) {
    const std::optional<Operand> own =
        operands.size() == exchanges_.size() ? value_of(node) : std::nullopt;
    if (!own) continue;
    operands.push_back(*own);
    encoded.push_back(EncodedAlike(terms_, operands, exprCollation(node)));
  }
  Draft* draft = exchanges_.emplace_back(Above(input));
  program_.AddColumn(*draft, false);
  for (const auto& [number, exchange] : std::views::enumerate(exchanges_)) {
    auto& keys = *exchange->message->mutable_exchange()->mutable_keys();
    while (!keys.empty()) keys.UnsafeArenaReleaseLast();
    for (const Vector<Term>& key : encoded) {
      if (!key.empty()) keys.UnsafeArenaAddAllocated(Shared(key[number]));
    }
  }
  place_.outer = outer;
  return draft;
}

}  // namespace shellcube::postgres
