#include "postgres/compile/packing.h"

#include <bit>

namespace shellcube::postgres {
namespace {

using Op = pb::Expr;

// The nodes' arithmetic keeps to its vector kernels below this.
constexpr Int128 kMostCodes = Int128{1} << 61;

struct Extent {
  void Add(Value value) {
    has_null = has_null || !value;
    low = std::min(low, value.value_or(low));
    high = std::max(high, value.value_or(high));
  }
  [[nodiscard]] Int128 values() const { return std::max<Int128>(Int128{high} - low + 1, 0); }

  std::int64_t low = kHighest;
  std::int64_t high = kLowest;
  bool has_null = false;
};

// Adds all that the term can give, and returns whether that is plain to see.
bool AddEvident(const pb::Expr& term, Extent& extent) {
  switch (term.op()) {
    case Op::CONSTANT:
      extent.Add(term.value());
      return true;
    case Op::LOOKUP:
      for (const std::int64_t value : term.map().to()) extent.Add(value);
      if (term.map().has_null_to()) extent.Add(term.map().null_to());
      [[fallthrough]];
    case Op::NULL_VALUE:
      extent.Add(std::nullopt);
      return true;
    case Op::CASE:
      for (int i = 1; i < term.args_size(); i += 2) {
        if (!AddEvident(term.args(i), extent)) return false;
      }
      return AddEvident(*term.args().rbegin(), extent);
    default:
      return false;
  }
}

Vector<Extent> ExtentsOf(Compiler& compiler, std::span<const SortTerm> sorted) {
  Terms& terms = compiler.terms();
  Vector<Extent> extents(sorted.size());
  Vector<Extent*> probed;
  pb::Cuboid& probe = compiler.CountBy({});
  const auto add = [&](pb::Aggregate::Function function, Term argument, Term filter) {
    probe.mutable_sets(0)->add_aggregates(probe.aggregates_size());
    probe.mutable_aggregates()->UnsafeArenaAddAllocated(
        NewAggregate(probe.GetArena(), function, {argument}, filter));
  };
  for (const auto& [key, extent] : std::views::zip(sorted, extents)) {
    if (AddEvident(*key.term, extent)) continue;
    probed.push_back(&(extent = {}));
    add(pb::Aggregate::MIN, key.term, terms.Truth(true));
    add(pb::Aggregate::MAX, key.term, terms.Truth(true));
    add(pb::Aggregate::COUNT, key.term, terms.Truth(true));
  }
  const query::AnswerTable* found = probed.empty() ? nullptr : compiler.Ask(probe);
  if (found == nullptr) return extents;
  const auto at = [&](std::size_t position) { return found->aggregates[position].column[0]; };
  for (std::size_t first = 1; Extent* extent : probed) {
    extent->Add(at(first));
    extent->Add(at(first + 1));
    extent->has_null = at(first + 2) != at(0);
    first += 3;
  }
  return extents;
}

}  // namespace

Packing::Packing(Compiler& compiler, std::span<const SortTerm> sorted) {
  Terms& terms = compiler.terms();
  Vector<std::pair<Term, std::size_t>> digits;  // Of the word in hand, with their places.
  Vector<Place> places;
  Int128 codes = 1;
  const auto finish_word = [&] {
    Vector<Term> parts;
    for (std::int64_t unit = 1; const auto& [digit, place] : digits | std::views::reverse) {
      places[place].word = words_.size();
      places[place].unit = unit;
      parts.push_back(terms.Times(digit, unit));
      unit *= places[place].radix;
    }
    words_.push_back({terms.Sum(parts)});
    digits.clear();
    codes = 1;
  };
  const auto add_digit = [&](Term digit, const Place& place) {
    if (codes * place.radix > kMostCodes) finish_word();
    codes *= place.radix;
    digits.emplace_back(digit, places.size());
    places.push_back(place);
  };
  Vector<std::size_t> own_places;
  for (const auto& [key, extent] : std::views::zip(sorted, ExtentsOf(compiler, sorted))) {
    const std::int64_t first = extent.has_null && key.nulls_first ? 1 : 0;
    if (key.term->is_double() || extent.values() >= kMostCodes) {
      if (extent.has_null) {
        add_digit(
            terms.If(terms.IsNull(key.term), terms.Constant(1 - first), terms.Constant(first)),
            {.radix = 2});
      }
      if (!digits.empty()) finish_word();
      places.push_back({.word = words_.size(), .is_whole = true});
      words_.push_back(key);
    } else {
      const auto values = static_cast<std::int64_t>(extent.values());
      Place place{.radix = std::max<std::int64_t>(values + int{extent.has_null}, 1),
                  .origin = values == 0 ? 0 : (key.descending ? extent.high : extent.low),
                  .first = first,
                  .step = key.descending ? -1 : 1};
      const Term origin = terms.Constant(place.origin);
      Term digit = key.descending ? terms.Apply(Op::SUBTRACT, {origin, key.term})
                                  : terms.Apply(Op::SUBTRACT, {key.term, origin});
      if (first != 0) digit = terms.Apply(Op::ADD, {digit, terms.Constant(first)});
      if (extent.has_null) {
        place.null = key.nulls_first ? 0 : values;
        digit = terms.If(terms.IsNull(key.term), terms.Constant(place.null), digit);
      }
      add_digit(place.radix == 1 ? terms.Constant(0) : digit, place);
    }
    own_places.push_back(places.size() - 1);
  }
  if (!digits.empty() || words_.empty()) finish_word();
  for (const std::size_t place : own_places) places_.push_back(places[place]);
}

Vector<Value> Packing::Unpack(std::span<const Value> words) const {
  Vector<Value> values;
  for (const Place& place : places_) {
    const Value word = words[place.word];
    const std::int64_t digit = word.value_or(0) / place.unit % place.radix;
    if (place.is_whole) {
      values.push_back(word);
    } else {
      values.push_back(digit == place.null ? Value()
                                           : place.origin + (place.step * (digit - place.first)));
    }
  }
  return values;
}

Term CountedTerm(Compiler& compiler, Node* node, bool is_distinct) {
  Terms& terms = compiler.terms();
  const std::optional<Compound> found =
      compiler.CompoundOf(node, is_distinct ? Use::kEquality : Use::kValue);
  if (!found) return nullptr;
  const Compound& compound = *found;
  if (!is_distinct || (compound.compared == 1 && compound.witness == 0)) return compound.Witness();
  Vector<SortTerm> fields;
  for (const Term term : compound.Compared()) fields.push_back({term});
  const Term is_present = terms.IsNotNull(compound.Witness());
  const Packing packing = compiler.Assuming(is_present, [&] { return Packing(compiler, fields); });
  if (packing.words().size() > 1) return nullptr;
  const Term word = packing.words().front().term;
  return terms.If(is_present, word, terms.Constant(std::nullopt, word->is_double()));
}

Vector<Bit> BitsOf(Compiler& compiler, Term integer) {
  Terms& terms = compiler.terms();
  const Extent extent = ExtentsOf(compiler, {{SortTerm{integer}}}).front();
  Vector<Bit> bits;
  if (extent.values() == 0) return bits;
  // Any higher bit is the sign.
  const int width = std::bit_width(static_cast<std::uint64_t>(std::max(extent.high, ~extent.low)));
  for (int i = 0; i < width; ++i) {
    const std::int64_t weight = std::int64_t{1} << i;
    bits.emplace_back(weight,
                      terms.InSet(terms.Apply(Op::BIT_AND, {integer, terms.Constant(weight)}),
                                  RangeSet(weight, weight)));
  }
  if (extent.low < 0)
    bits.emplace_back(std::int64_t{-1} << width, terms.InSet(integer, RangeSet(kLowest, -1)));
  return bits;
}

}  // namespace shellcube::postgres
