// Equal keys must have equal hashes in all of a request's exchanges. So each is given the first
// one's encoding, and any that can't be is left out of all, which only spreads the rows less.
#include "postgres/compile/steps.h"

namespace shellcube::postgres {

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
  for (auto [node, key] : std::views::zip(Each(step.keys), exchange_keys_)) {
    const std::optional<Operand> own =
        exchanges_.empty() || !key.terms.empty() ? value_of(node) : std::nullopt;
    if (own && exchanges_.empty()) {
      key = {*own, {GroupingTerm(terms_, *own)}};
      continue;
    }
    const auto both =
        own ? EquatedTerms(terms_, key.first, *own, exprCollation(node)) : std::nullopt;
    if (both && (exchanges_.size() == 1 || query::SameExpr(*both->first, *key.terms.front()))) {
      key.terms.front() = both->first;
      key.terms.push_back(both->second);
    } else {
      key.terms.clear();
    }
  }
  Draft* draft = exchanges_.emplace_back(Above(input));
  program_.AddColumn(*draft, false);
  for (const auto& [number, exchange] : std::views::enumerate(exchanges_)) {
    auto& keys = *exchange->message->mutable_exchange()->mutable_keys();
    while (!keys.empty()) keys.UnsafeArenaReleaseLast();
    for (const ExchangeKey& key : exchange_keys_) {
      if (!key.terms.empty()) keys.UnsafeArenaAddAllocated(Shared(key.terms[number]));
    }
  }
  place_.outer = outer;
  return draft;
}

}  // namespace shellcube::postgres
