// The value of each group's first row, by an order of the aggregate's own. The row's sort keys and
// values are packed, so that the first has the least word.
#include "postgres/compile/aggregates.h"
#include "postgres/compile/packing.h"

namespace shellcube::postgres {
namespace {

// A term whose least value in each group stands for its first row, and that row's words.
struct Ranking {
  Term term;
  const Vector<Vector<Value>>* rows = nullptr;  // By that value. Without them, it is the only word.
};

pb::Aggregate::Function FirstBy(const SortTerm& word) {
  return word.descending ? pb::Aggregate::MAX : pb::Aggregate::MIN;
}

// For each word in turn, a probe finds every group's best among the rows that are still tied. A
// subtotal's first row is one of those groups' first rows, so ranking them serves it too.
Ranking RankFirstRows(Compiler& compiler, const pb::Cuboid& request, const Aggref& call,
                      std::span<const SortTerm> words) {
  Terms& terms = compiler.terms();
  const Vector<Term> keys(request.keys().pointer_begin(), request.keys().pointer_end());
  Term tied = terms.Truth(true);
  const query::AnswerTable* found = nullptr;
  Vector<Value> groups;
  Term group = nullptr;
  const auto for_groups = [&](std::span<const Value> values) {
    Vector<Entry> entries;
    for (const auto& [from, to] : std::views::zip(groups, values)) entries.emplace_back(from, to);
    return terms.Lookup(group, entries);
  };
  for (std::size_t known = 1; known <= words.size(); ++known) {
    pb::Cuboid& probe = *compiler.Assuming(tied, [&] { return &compiler.CountBy(keys); });
    for (const SortTerm& word : words.first(known)) {
      probe.mutable_sets(0)->add_aggregates(probe.aggregates_size());
      probe.mutable_aggregates()->UnsafeArenaAddAllocated(
          NewAggregate(probe.GetArena(), FirstBy(word), {word.term}, terms.Truth(true)));
    }
    found = compiler.Ask(probe);
    if (found == nullptr) return {terms.Constant(std::nullopt)};
    if (found->rows > kMaxProbedRows) compiler.RefuseInputs(AsNode(Shallow(&call)), found->rows);
    groups.resize(found->rows);
    group = terms.Combination(keys, found->keys, groups);
    if (known == words.size()) break;
    Vector<Value> best;
    for (std::size_t row = 0; row < found->rows; ++row)
      best.push_back(found->aggregates[known].column[row]);
    const Term own = terms.Densify(words[known - 1].term, best);
    tied = terms.Both(tied, terms.Apply(pb::Expr::EQUAL, {own, for_groups(best)}));
  }
  const auto at = [&](std::size_t word, std::size_t row) {
    return found->aggregates[word + 1].column[row];
  };
  Vector<std::size_t> order(found->rows);
  std::ranges::iota(order, 0);
  std::ranges::sort(order, [&](std::size_t a, std::size_t b) {
    for (std::size_t word = 0; word < words.size(); ++word) {
      if (at(word, a) != at(word, b)) return (at(word, a) > at(word, b)) == words[word].descending;
    }
    return false;
  });
  auto* rows = New<Vector<Vector<Value>>>();
  Vector<Value> ranks(found->rows);
  for (const std::size_t row : order) {
    ranks[row] = std::ssize(*rows);
    Vector<Value>& own = rows->emplace_back();
    for (std::size_t word = 0; word < words.size(); ++word) own.push_back(at(word, row));
  }
  return {for_groups(ranks), rows};
}

}  // namespace

// Ties are settled by the values of all the calls that sort alike, so that those take one row.
Output Aggregates::First(const Aggref& call, Term filter) {
  Vector<SortTerm> sorted;
  for (auto* clause : Each<SortGroupClause>(call.aggorder)) {
    const Compound key =
        compiler_.PartsOf(get_sortgroupclause_expr(clause, call.args), Use::kOrder);
    for (const Term term : key.Compared())
      sorted.emplace_back(term, clause->reverse_sort, clause->nulls_first);
  }
  Compound value;
  std::size_t first = 0;
  for (Node* output : Each(outputs_)) {
    const auto* other = As<Aggref>(output);
    if (other == nullptr || !IsOrderedPick(*other) ||
        !equal(OrderOfRows(*other), OrderOfRows(call)))
      continue;
    const Compound parts = compiler_.PartsOf(ArgumentOf(*other), Use::kValue);
    if (other == &call) std::tie(value, first) = std::pair(parts, sorted.size());
    for (const Term term : parts.terms) sorted.push_back({term});
  }
  const Term is_present = terms_.IsNotNull(value.Witness());
  return compiler_.Assuming(is_present, [&]() -> Output {
    const Packing packing(compiler_, sorted);
    const SortTerm& word = packing.words().front();
    const bool has_one_word = packing.words().size() == 1;
    const Ranking ranking = has_one_word ? Ranking{word.term}
                                         : RankFirstRows(compiler_, cuboid_, call, packing.words());
    const int position = Add(has_one_word ? FirstBy(word) : pb::Aggregate::MIN, {ranking.term},
                             terms_.Both(filter, is_present));
    return {.reader = NewReader([=, rows = ranking.rows](const Row& row) -> SqlValue {
              const Value least = row.ValueAt(position);
              if (!least) return std::nullopt;
              const Vector<Value> all =
                  rows != nullptr ? packing.Unpack(rows->at(static_cast<std::size_t>(*least)))
                                  : packing.Unpack({&least, 1});
              return value.Decode(std::span(all).subspan(first, value.terms.size()));
            })};
  });
}

}  // namespace shellcube::postgres
