#include "postgres/pure/terms.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <vector>

#include "postgres/pure/value_map.h"
#include "postgres/pure/value_set.h"

namespace shellcube::postgres {
namespace {

using TermList = absl::InlinedVector<Term, 16>;

// Testing a CASE branch by branch takes space that grows with the square of its branches.
constexpr int kMaxUnfoldedCaseArguments = 9;

// A zone's changes are written out with each conversion, but unlike terms aren't all evaluated.
constexpr int kChangesATerm = 16;
constexpr int kWordsATerm = 256;  // Likewise for the words of a text.
// One function in a zone takes 20 levels, so a few would pass the limit. That counts as too large.
constexpr int kDeepestConversion = kMaxTermDepth - 24;

bool IsConstant(const pb::Expr& term) {
  return term.op() == pb::Expr::CONSTANT || term.op() == pb::Expr::NULL_VALUE;
}

Value ValueOf(const pb::Expr& constant) {
  return constant.op() == pb::Expr::CONSTANT ? Value(constant.value()) : Value();
}

bool TestsLeaf(Term term) {
  return term->op() == pb::Expr::IN_SET && (term->args(0).op() == pb::Expr::COLUMN ||
                                            term->args(0).op() == pb::Expr::ENTITY_AGGREGATE);
}

bool TestSameLeaf(Term a, Term b) {
  return a->args(0).op() == b->args(0).op() && a->args(0).value() == b->args(0).value();
}

bool GivesDouble(pb::Expr::Op op, Term first) {
  return first->is_double() && op != pb::Expr::EQUAL && op != pb::Expr::LESS &&
         op != pb::Expr::LESS_OR_EQUAL && op != pb::Expr::TO_INTEGER;
}

}  // namespace

bool IsWithinLimits(const pb::Cuboid& cuboid, std::int64_t most_entries) {
  std::int64_t entries = 0;
  std::int64_t terms = 0;
  const auto fits = [&](this auto self, const pb::Expr& term, int depth) -> bool {
    entries += term.map().to_size() + (term.set().bounds_size() / 2);
    return depth <= kMaxTermDepth && entries <= most_entries && ++terms <= kMaxTerms &&
           std::ranges::all_of(term.args(),
                               [&](const pb::Expr& arg) { return self(arg, depth + 1); });
  };
  const auto root_fits = [&](const pb::Expr& term) { return fits(term, 1); };
  const auto inputs_fit = [&](const pb::Aggregate& aggregate) {
    return root_fits(aggregate.filter()) && std::ranges::all_of(aggregate.args(), root_fits);
  };
  return root_fits(cuboid.filter()) && std::ranges::all_of(cuboid.keys(), root_fits) &&
         std::ranges::all_of(cuboid.aggregates(), inputs_fit) &&
         std::ranges::all_of(cuboid.entity_aggregates(), inputs_fit);
}

std::int64_t SizeOf(const pb::Expr& term, std::int64_t most) {
  std::int64_t size = 0;
  for (absl::InlinedVector<std::pair<Term, int>, 16> left{{&term, 1}};
       !left.empty() && size <= most; ++size) {
    const auto [last, depth] = left.back();
    left.pop_back();
    if (last->op() == pb::Expr::SHIFT_ZONE) {
      if (depth > kDeepestConversion) return most + 1;
      size += last->map().to_size() / kChangesATerm;
    }
    for (const pb::TextPiece& piece : last->pieces()) size += piece.words_size() / kWordsATerm;
    for (const pb::Expr& arg : last->args()) left.emplace_back(&arg, depth + 1);
  }
  return size;
}

bool IsTrue(Term condition) {
  return condition->op() == pb::Expr::AND && condition->args().empty();
}

bool IsFalse(Term condition) {
  return condition->op() == pb::Expr::OR && condition->args().empty();
}

pb::Expr* Terms::Make(pb::Expr::Op op, std::span<const Term> args, bool is_double) {
  auto* term = google::protobuf::Arena::Create<pb::Expr>(arena_);
  term->set_op(op);
  term->set_is_double(is_double);
  for (const Term arg : args) term->mutable_args()->UnsafeArenaAddAllocated(Shared(arg));
  return term;
}

Term Terms::Leaf(pb::Expr::Op op, std::int64_t value, bool is_double) {
  pb::Expr* term = Make(op, {}, is_double);
  term->set_value(value);
  return term;
}

Term Terms::Constant(Value value, bool is_double) {
  return Leaf(value ? pb::Expr::CONSTANT : pb::Expr::NULL_VALUE, value.value_or(0), is_double);
}

Term Terms::Apply(pb::Expr::Op op, std::initializer_list<Term> args) {
  return Make(op, args, GivesDouble(op, *args.begin()));
}

Term Terms::Times(Term integer, std::int64_t factor) {
  if (factor == 1 || integer->op() == pb::Expr::NULL_VALUE) return integer;
  std::int64_t product = 0;
  if (IsConstant(*integer) && !__builtin_mul_overflow(integer->value(), factor, &product)) {
    return Constant(product);
  }
  return Apply(pb::Expr::MULTIPLY, {integer, Constant(factor)});
}

Term Terms::ToDouble(Term integer, int scale) {
  pb::Expr* term = Make(pb::Expr::TO_DOUBLE, {{integer}}, true);
  term->set_value(scale);
  return term;
}

Term Terms::Shifted(pb::Expr::Op op, Term integer, Term count, int bits) {
  pb::Expr* term = Make(op, {{integer, count}}, false);
  term->set_value(bits);
  return term;
}

Term Terms::Math(pb::Expr::Math function, std::initializer_list<Term> args) {
  pb::Expr* term = Make(pb::Expr::MATH, args, true);
  term->set_value(function);
  return term;
}

Term Terms::Sum(std::span<const Term> args) {
  if (args.size() <= 1) return args.empty() ? Constant(0) : args.front();
  const std::size_t half = args.size() / 2;
  return Apply(pb::Expr::ADD, {Sum(args.first(half)), Sum(args.subspan(half))});
}

Term Terms::CheckRange(Term arg, std::int64_t low, std::int64_t high) {
  pb::Expr* term = Make(pb::Expr::CHECK_RANGE, {{arg}}, arg->is_double());
  *term->mutable_set() = RangeSet(low, high);
  term->mutable_set()->set_has_null(true);
  return term;
}

Term Terms::Case(std::span<const Branch> branches, Term otherwise) {
  TermList args;
  for (const auto& [when, then] : branches) {
    if (IsTrue(when)) {
      otherwise = then;
      break;
    }
    if (!IsFalse(when)) args.insert(args.end(), {when, then});
  }
  if (args.empty()) return otherwise;
  args.push_back(otherwise);
  return Make(pb::Expr::CASE, args, otherwise->is_double());
}

Term Terms::If(Term when, Term then, Term otherwise) { return Case({{{when, then}}}, otherwise); }

Term Terms::Lookup(Term arg, std::span<Entry> entries, bool is_double) {
  if (IsConstant(*arg)) {
    const auto found = std::ranges::find(entries, ValueOf(*arg), &Entry::from);
    return Constant(found != entries.end() ? found->to : Value(), is_double);
  }
  if (!std::ranges::is_sorted(entries, {}, &Entry::from)) {
    std::ranges::sort(entries, {}, &Entry::from);
  }
  const bool keeps_null = entries.empty() || entries.front().from || !entries.front().to;
  if (arg->op() == pb::Expr::LOOKUP && keeps_null) {
    std::vector<Entry> both = Composed(arg->map(), entries);
    return Lookup(&arg->args(0), both, is_double);
  }
  pb::Expr* term = Make(pb::Expr::LOOKUP, {{arg}}, is_double);
  pb::ValueMap& map = *term->mutable_map();
  if (!entries.empty() && !entries.front().from) {
    if (const Value to = entries.front().to) map.set_null_to(*to);
    entries = entries.subspan(1);
  }
  // In a long table, as of labels of which some are gone, a few gaps take less room than keys do.
  constexpr std::int64_t kLong = 1 << 16;
  const std::int64_t gaps = std::ssize(entries) < kLong ? 0 : std::ssize(entries) / 2;
  const bool is_dense = entries.empty() || (entries.front().from >= 0 &&
                                            entries.back().from < std::ssize(entries) + gaps);
  map.mutable_to()->Reserve(static_cast<int>(entries.size()));
  for (const auto& [from, to] : entries) {
    if (!to && !is_dense) continue;
    for (; is_dense && map.to_size() < from; map.add_to(0)) map.add_null_at(map.to_size());
    if (!to) map.add_null_at(map.to_size());
    if (!is_dense) map.add_from(from.value_or(0));
    map.add_to(to.value_or(0));
  }
  return term;
}

Term Terms::Densify(Term arg, std::span<Value> values) {
  absl::flat_hash_map<Value, std::int64_t> numbers;
  std::vector<Entry> entries;
  for (Value& value : values) {
    const auto [found, is_new] = numbers.try_emplace(value, std::ssize(entries));
    if (is_new) entries.push_back({.from = value, .to = found->second});
    value = found->second;
  }
  return Lookup(arg, entries);
}

Term Terms::Combination(std::span<const Term> args, std::span<const Column> columns,
                        std::span<Value> codes) {
  std::ranges::fill(codes, 0);
  if (args.empty()) return Constant(0);
  if (args.size() == 1) {
    for (std::size_t row = 0; row < codes.size(); ++row) codes[row] = columns[0][row];
    return args[0];
  }
  // By halves, since protobuf parses no message deeper than 100.
  const std::size_t half = (args.size() + 1) / 2;
  std::vector<Value> next(codes.size());
  const Term high = Densify(Combination(args.first(half), columns.first(half), codes), codes);
  const Term low = Densify(Combination(args.subspan(half), columns.subspan(half), next), next);
  const std::int64_t base = next.empty() ? 1 : std::ranges::max(next).value_or(0) + 1;
  for (std::size_t row = 0; row < codes.size(); ++row) {
    codes[row] = (codes[row].value_or(0) * base) + next[row].value_or(0);
  }
  return Apply(pb::Expr::ADD, {Times(high, base), low});
}

Term Terms::Truth(bool value) { return Make(value ? pb::Expr::AND : pb::Expr::OR, {}, false); }

Term Terms::Boolean(Term is_true, Term is_false) {
  return Case({{{is_true, Constant(1)}, {is_false, Constant(0)}}}, Constant(std::nullopt));
}

Term Terms::InSet(Term arg, const pb::ValueSet& set) {
  if (IsEmpty(set) || IsEverything(set)) return Truth(set.has_null());
  if (IsConstant(*arg)) return Truth(Contains(set, ValueOf(*arg)));
  if (arg->op() == pb::Expr::LOOKUP) return InSet(&arg->args(0), Preimage(arg->map(), set));
  if (arg->op() == pb::Expr::CASE && arg->args_size() <= kMaxUnfoldedCaseArguments) {
    return CaseInSet(*arg, set);
  }
  pb::Expr* term = Make(pb::Expr::IN_SET, {{arg}}, false);
  *term->mutable_set() = set;
  return term;
}

Term Terms::CaseInSet(const pb::Expr& choice, const pb::ValueSet& set) {
  TermList ways;
  Term reached = Truth(true);
  int i = 0;
  for (; i + 1 < choice.args_size(); i += 2) {
    ways.push_back(All({{reached, &choice.args(i), InSet(&choice.args(i + 1), set)}}));
    reached = Both(reached, Not(&choice.args(i)));
  }
  ways.push_back(Both(reached, InSet(&choice.args(i), set)));
  return Any(ways);
}

Term Terms::IsNull(Term arg) { return InSet(arg, NullSet()); }

Term Terms::HasValue(Term arg) {
  if (arg->op() >= pb::Expr::IN_SET && arg->op() <= pb::Expr::LESS_OR_EQUAL) return Truth(true);
  if (arg->args().empty() || arg->op() == pb::Expr::LOOKUP || arg->op() == pb::Expr::CASE ||
      arg->op() == pb::Expr::COUNT_WITHIN)
    return IsNotNull(arg);
  TermList tests;
  for (const pb::Expr& part : arg->args()) tests.push_back(HasValue(&part));
  return All(tests);
}

Term Terms::Not(Term condition) {
  switch (condition->op()) {
    case pb::Expr::NOT:
      return &condition->args(0);
    case pb::Expr::IN_SET:
      return InSet(&condition->args(0), Complement(condition->set()));
    case pb::Expr::AND:
    case pb::Expr::OR: {
      TermList negated;
      for (const pb::Expr& arg : condition->args()) negated.push_back(Not(&arg));
      return condition->op() == pb::Expr::AND ? Any(negated) : All(negated);
    }
    default:
      return Make(pb::Expr::NOT, {{condition}}, false);
  }
}

Term Terms::Junction(pb::Expr::Op op, std::span<const Term> conditions) {
  const bool is_and = op == pb::Expr::AND;
  absl::InlinedVector<TermList, 4> of_each_leaf;
  TermList others;
  const auto add = [&](Term term) {
    if (!TestsLeaf(term)) return others.push_back(term);
    auto* same = std::ranges::find_if(
        of_each_leaf, [&](const TermList& tests) { return TestSameLeaf(tests.front(), term); });
    (same != of_each_leaf.end() ? *same : of_each_leaf.emplace_back()).push_back(term);
  };
  for (const Term condition : conditions) {
    if (condition->op() != op) {
      add(condition);
    } else {
      for (const pb::Expr& arg : condition->args()) add(&arg);
    }
  }
  if (std::ranges::any_of(others, is_and ? IsFalse : IsTrue)) return Truth(!is_and);
  TermList tests;
  for (const TermList& same : of_each_leaf) {
    absl::InlinedVector<const pb::ValueSet*, 4> sets;
    for (const Term test : same) sets.push_back(&test->set());
    const Term merged = same.size() == 1 ? same.front()
                                         : InSet(&same.front()->args(0),
                                                 Combined(sets, is_and ? Intersection : Union));
    if (!TestsLeaf(merged)) return merged;  // Only what settles the whole can come of merging.
    tests.push_back(merged);
  }
  if (!is_and && others.size() >= kFewestTuples) {
    const std::vector<Term> joined = WithTuplesJoined(others);
    others.assign(joined.begin(), joined.end());
  }
  tests.insert(tests.end(), others.begin(), others.end());
  return tests.size() == 1 ? tests.front() : Make(op, tests, false);
}

}  // namespace shellcube::postgres
