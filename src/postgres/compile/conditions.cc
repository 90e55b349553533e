// Conditions. The engine has no third truth value, so each is asked for one of the other two.
#include "postgres/compile/calendar.h"
#include "postgres/compile/long_numeric.h"
#include "postgres/compile/spellings.h"
#include "postgres/compile/spread.h"
#include "postgres/compile/texts.h"
#include "postgres/compile/wide_bounds.h"
#include "postgres/numerics.h"
#include "postgres/pure/value_map.h"

namespace shellcube::postgres {
namespace {

using enum Comparison;

constexpr int kMaxQuotientScale = 6;
constexpr std::size_t kMostComparedElements = 32;  // Each evaluates the subject again.

// In the order of Comparison.
constexpr auto kNames = std::to_array<std::string_view>({"<", "<=", "=", ">=", ">", "<>"});
constexpr std::array kOpposites{kGreaterOrEqual, kGreater, kUnequal, kLess, kLessOrEqual, kEqual};
constexpr std::array kMirrors{kGreater, kGreaterOrEqual, kEqual, kLessOrEqual, kLess, kUnequal};

// The comparison that is true when the operator gives `wanted`.
std::optional<Comparison> ComparisonOf(Oid op, bool wanted) {
  const auto position = std::ranges::find(kNames, BuiltinOperatorName(op)) - kNames.begin();
  if (position == std::ssize(kNames)) return std::nullopt;
  return wanted ? static_cast<Comparison>(position) : kOpposites[position];
}

bool AreComparable(Oid left, Oid right, Oid collation) {
  const Oid family = ComparisonFamily(left);
  return OidIsValid(family) && family == ComparisonFamily(right) &&
         (family != TEXTOID || SortsBytewise(collation));
}

bool IsSearchable(const Operand& operand) {
  return operand.form != Form::kListed || operand.type == NUMERICOID ||
         SortsBytewise(operand.collation);
}

pb::ValueSet LabelsRanked(const schema::ColumnDictionary& labels, Int128 first, Int128 end) {
  const auto order = labels.order();
  const auto clamp = [&](Int128 rank) {
    return order.begin() + static_cast<std::ptrdiff_t>(std::clamp<Int128>(rank, 0, order.size()));
  };
  Vector<std::int64_t> numbers(clamp(first), clamp(end));
  return SetOf(numbers);
}

pb::ValueSet AllBut(const pb::ValueSet& set) { return Complement(Union(set, NullSet())); }

pb::ValueSet Matching(const Operand& operand, Comparison comparison, Datum constant, Oid type) {
  if (operand.form == Form::kLabel && (comparison == kEqual || comparison == kUnequal)) {
    const Value label = Find(operand, constant, type);
    const pb::ValueSet equal = label ? RangeSet(*label, *label) : pb::ValueSet();
    return comparison == kEqual ? equal : AllBut(equal);
  }
  const auto [first, end] = Locate(operand, constant, type);
  if (comparison == kUnequal) return AllBut(RangeSet(first, end - 1));
  const Int128 from = comparison < kEqual ? kLowest : (comparison == kGreater ? end : first);
  const Int128 to =
      comparison > kEqual ? Int128{kHighest} + 1 : (comparison == kLess ? first : end);
  if (operand.form == Form::kLabel) return LabelsRanked(*operand.labels, from, to);
  return RangeSet(from, to - 1);
}

// What a LIKE pattern requires at the start, if it allows anything after that.
std::optional<std::string_view> PrefixOf(std::string_view pattern) {
  const std::size_t wildcard = pattern.find_first_of("%_\\");
  if (wildcard == std::string_view::npos ||
      pattern.find_first_not_of('%', wildcard) != std::string_view::npos) {
    return std::nullopt;
  }
  return pattern.substr(0, wildcard);
}

// The values of a numeric that is looked up, if `number` might overflow at their scale.
const Tabulation* AsLongerList(const Operand& operand, const Operand& number) {
  constexpr int kSafeDigits = 6;
  if (number.form != Form::kNumeric) return nullptr;
  if (operand.form == Form::kListed) return &TabulationOf(operand);
  if (operand.form != Form::kNumeric || operand.term->op() != pb::Expr::LOOKUP ||
      operand.scale <= number.scale + kSafeDigits)
    return nullptr;
  auto* table = New<Tabulation>(&operand.term->args(0));
  for (const auto& [from, to] : *Own<std::vector<Entry>>(EntriesOf(operand.term->map()))) {
    table->from.push_back(from);
    table->values.push_back(
        to.transform([&](std::int64_t value) { return Decode(operand, value); }));
  }
  return table;
}

}  // namespace

Term Compiler::Condition(Node* node, bool wanted) {
  check_stack_depth();
  DrawForTerms();
  if (!DependsOnFacts(node)) {
    const SqlValue value = ConstantValue(node);
    return terms_.Truth(value && DatumGetBool(*value) == wanted);
  }
  if (const auto* junction = As<BoolExpr>(node)) {
    if (junction->boolop == NOT_EXPR) return Condition(Nth(junction->args, 0), !wanted);
    return Junction(*junction, wanted);
  }
  if (const auto* test = As<BooleanTest>(node)) {
    return wanted ? TruthTest(*test) : terms_.Not(TruthTest(*test));
  }
  if (const auto* test = As<NullTest>(node); test != nullptr && !test->argisrow) {
    const Term is_null = IsNull(AsNode(test->arg));
    return (test->nulltesttype == IS_NULL) == wanted ? is_null : terms_.Not(is_null);
  }
  if (Node* simpler = IsLookedUp(node) ? nullptr : SpelledOut(node))
    return Condition(simpler, wanted);
  Term term = nullptr;
  if (const OpExpr* test = BinaryOperation(node)) term = OperatorTest(*test, wanted);
  if (const auto* test = As<ScalarArrayOpExpr>(node)) term = ListTest(*test, wanted);
  if (IsA(node, DistinctExpr)) term = DistinctTest(*castNode(DistinctExpr, node), wanted);
  if (term != nullptr) return term;
  const std::optional<Operand> direct = Direct(node);
  if (const Term members = direct ? nullptr : MembersWhere(node, wanted)) return members;
  return terms_.InSet((direct ? *direct : Tabulate(node)).term, RangeSet(int{wanted}, int{wanted}));
}

// Each part that may fail is evaluated only where the safe ones, and those before it, leave it
// open.
Term Compiler::JunctionInOrder(const BoolExpr& junction, bool wanted) {
  const bool is_all = (junction.boolop == AND_EXPR) == wanted;
  Vector<Term> parts;
  // (a AND b) IS TRUE may have a safe part beside one that isn't.
  const auto spread = [&](this auto self, const List* args) -> List* {
    List* all = NIL;
    for (Node* arg : Each(args)) {
      const auto* test = is_all && wanted ? As<BooleanTest>(arg) : nullptr;
      all = list_concat(all, test != nullptr && test->booltesttype == IS_TRUE
                                 ? self(Conjuncts(test->arg))
                                 : ListOf(arg));
    }
    return all;
  };
  const List* args = spread(junction.args);
  for (const bool may_fail : {false, true}) {
    for (Node* arg : Each(args)) {
      if (MayFailAtAnyDepth(WithInputs(request_, arg)) != may_fail) continue;
      const Term undecided = !may_fail
                                 ? terms_.Truth(true)
                                 : (is_all ? terms_.All(parts) : terms_.Not(terms_.Any(parts)));
      parts.push_back(Assuming(undecided, [&] { return Condition(arg, wanted); }));
    }
  }
  return is_all ? terms_.All(parts) : terms_.Any(parts);
}

// Parts that need a probe go last, so that the others narrow it.
Term Compiler::Junction(const BoolExpr& junction, bool wanted) {
  if (options_.guards_errors) return JunctionInOrder(junction, wanted);
  const bool is_all = (junction.boolop == AND_EXPR) == wanted;
  Vector<Term> parts;
  Vector<Node*> deferred;
  for (Node* arg : Each(junction.args)) {
    if (const std::optional<Term> part = WithoutProbes([&] { return Condition(arg, wanted); })) {
      parts.push_back(*part);
    } else {
      deferred.push_back(arg);
    }
  }
  blocked_ = blocked_ || (!deferred.empty() && !may_probe());
  for (Node* arg : may_probe() ? deferred : Vector<Node*>()) {
    const Term undecided = is_all ? terms_.All(parts) : terms_.Not(terms_.Any(parts));
    parts.push_back(Assuming(undecided, [&] { return Condition(arg, wanted); }));
  }
  return is_all ? terms_.All(parts) : terms_.Any(parts);
}

Term Compiler::TruthTest(const BooleanTest& test) {
  Node* arg = AsNode(test.arg);
  switch (test.booltesttype) {
    case IS_TRUE:
    case IS_FALSE:
      return Condition(arg, test.booltesttype == IS_TRUE);
    case IS_NOT_TRUE:
    case IS_NOT_FALSE:
      return terms_.Not(Condition(arg, test.booltesttype == IS_NOT_TRUE));
    default: {
      const Term known = terms_.Either(Condition(arg, true), Condition(arg, false));
      return test.booltesttype == IS_UNKNOWN ? terms_.Not(known) : known;
    }
  }
}

Term Compiler::OperatorTest(const OpExpr& test, bool wanted) {
  const std::optional<Comparison> comparison = ComparisonOf(test.opno, wanted);
  if (!comparison) return PatternTest(test, wanted);
  return Compare(*comparison, Nth(test.args, 0), Nth(test.args, 1), test.inputcollid);
}

Term Compiler::Compare(Comparison comparison, Node* left, Node* right, Oid collation) {
  if (!DependsOnFacts(left)) {
    return Compare(kMirrors[std::to_underlying(comparison)], right, left, collation);
  }
  const bool comparable = AreComparable(exprType(left), exprType(right), collation);
  const bool rounds_quotient =
      IsQuotient(left) != IsQuotient(right) && comparison != kEqual && comparison != kUnequal;
  if (const Term test =
          comparable && !rounds_quotient ? CompareLong(comparison, left, right) : nullptr)
    return test;
  if (!DependsOnFacts(right) && comparable) return CompareWithConstant(comparison, left, right);
  if (OnlyLevel(AsNode(ListOf(left, right))) != nullptr ||
      OnlyTable(AsNode(ListOf(left, right))) != nullptr)
    return nullptr;
  if (!options_.cautious && (exprType(left) != DATEOID || exprType(right) != DATEOID)) {
    Calendar calendar(*this);
    const std::optional<Operand> day = calendar.WholeDay(left);
    if (const auto other = day ? calendar.WholeDay(right) : std::nullopt)
      return CompareOperands(comparison, *day, *other, collation);
  }
  if (const auto times = options_.cautious ? std::nullopt : Calendar(*this).Compared(left, right)) {
    const auto [subject, other] = *times;
    if (other->op() != pb::Expr::CONSTANT)
      return CompareOperands(comparison, {subject, INT8OID}, {other, INT8OID}, collation);
    return terms_.InSet(subject, Matching({}, comparison, Int64GetDatum(other->value()), INT8OID));
  }
  if (comparable && IsQuotient(right) && !IsQuotient(left)) {
    return Compare(kMirrors[std::to_underlying(comparison)], right, left, collation);
  }
  if (comparable && IsQuotient(left) && !IsQuotient(right)) {
    const std::optional<Operand> other = WithoutProbes([&] { return ValueOf(right); });
    const std::optional<Operand> rounded = other && other->form == Form::kNumeric
                                               ? QuotientToCompare(left, comparison, other->scale)
                                               : std::nullopt;
    if (const Term test = rounded ? nullptr : CompareLong(comparison, left, right)) return test;
    return CompareOperands(comparison, rounded ? *rounded : ValueOf(left),
                           other ? *other : ValueOf(right), collation);
  }
  if (comparable) return CompareOperands(comparison, ValueOf(left), ValueOf(right), collation);
  const auto is_time = [](Node* side) {
    return exprType(side) == DATEOID || exprType(side) == TIMESTAMPOID;
  };
  if (!is_time(left) || !is_time(right)) return nullptr;
  return CompareOperands(comparison, AsTimestamp(terms_, ValueOf(left), options_.cautious),
                         AsTimestamp(terms_, ValueOf(right), options_.cautious), collation);
}

// A quotient is below a number exactly when it is so after rounding down to that number's scale.
std::optional<Operand> Compiler::QuotientToCompare(Node* quotient, Comparison comparison,
                                                   int scale) {
  if (OnlyLevel(quotient) != nullptr || comparison == kEqual || comparison == kUnequal ||
      scale > kMaxQuotientScale) {
    return std::nullopt;
  }
  const bool down = comparison == kLess || comparison == kGreaterOrEqual;
  const auto round = [&] { return Round(quotient, down ? Rounding::kDown : Rounding::kUp, scale); };
  return has_overflowed() ? WithoutProbes(round).value_or(std::nullopt) : round();
}

Term Compiler::CompareWithConstant(Comparison comparison, Node* subject, Node* constant) {
  const SqlValue value = ConstantValue(constant);
  if (!value) return terms_.Truth(false);
  if (const Term test = CompareRatio(comparison, subject, constant)) return test;
  std::optional<Operand> operand;
  if (comparison == kEqual || comparison == kUnequal) {
    if (const Term test = Text::IsAmong(*this, subject, {&value, 1}, comparison == kEqual))
      return test;
  } else if (ArgumentsOf(subject, {F_MD5_TEXT}) != NIL) {
    return nullptr;  // See HashValue.
  }
  if (IsQuotient(subject) && IsFinite(*value))
    operand = QuotientToCompare(subject, comparison, ScaleOf(*value));
  if (const Term test =
          !operand && IsQuotient(subject) ? CompareLong(comparison, subject, constant) : nullptr)
    return test;
  if (!operand) operand = ValueOf(subject);
  if (!IsSearchable(*operand)) return nullptr;
  const pb::ValueSet set = Matching(*operand, comparison, *value, exprType(constant));
  return IsWideBound(*operand, value) ? ComputedInSet(terms_, operand->term, set)
                                      : terms_.InSet(operand->term, set);
}

std::optional<pb::ValueSet> Satisfying(const OpExpr& test, const Operand& operand) {
  const std::optional<Comparison> comparison = ComparisonOf(test.opno, true);
  const auto* constant = As<Const>(Nth(test.args, 1));
  if (!comparison || constant == nullptr || constant->constisnull || !IsSearchable(operand) ||
      operand.form == Form::kPackedNumeric ||
      !AreComparable(operand.type, constant->consttype, test.inputcollid)) {
    return std::nullopt;
  }
  return Matching(operand, *comparison, constant->constvalue, constant->consttype);
}

// Each listed numeric, such as an average, becomes the nearest numbers of the other's scale.
Term Compiler::CompareWithListed(Comparison comparison, const Operand& number,
                                 const Tabulation& listed) {
  bool fits = true;
  const auto is_below = [&](Int128 Place::* end) {
    const Term bound = LookupIn(terms_, listed, false, [&](Datum value) {
      const Int128 place = Locate(number, value, NUMERICOID).*end;
      fits = fits && place >= kLowest && place <= kHighest;
      return static_cast<std::int64_t>(place);
    });
    return std::pair(terms_.Apply(pb::Expr::LESS, {number.term, bound}),
                     terms_.Apply(pb::Expr::LESS_OR_EQUAL, {bound, number.term}));
  };
  Term test = nullptr;
  if (comparison == kEqual || comparison == kUnequal) {
    const auto [less, at_least] = is_below(&Place::first);
    const auto [at_most, greater] = is_below(&Place::end);
    test = comparison == kEqual ? terms_.Both(at_least, at_most) : terms_.Either(less, greater);
  } else {
    const auto [below, not_below] = is_below(
        comparison == kLess || comparison == kGreaterOrEqual ? &Place::first : &Place::end);
    test = comparison < kEqual ? below : not_below;
  }
  return fits ? test : nullptr;
}

Term Compiler::CompareOperands(Comparison comparison, Operand left, Operand right, Oid collation) {
  if (const Tabulation* listed = AsLongerList(right, left))
    return CompareWithListed(comparison, left, *listed);
  if (const Tabulation* listed = AsLongerList(left, right))
    return CompareWithListed(kMirrors[std::to_underlying(comparison)], right, *listed);
  if (options_.cautious && left.scale != right.scale) return nullptr;
  const auto terms = comparison == kEqual || comparison == kUnequal
                         ? EquatedTerms(terms_, left, right, collation)
                         : ComparedTerms(terms_, left, right, collation);
  if (!terms) return nullptr;
  const auto [a, b] = *terms;
  switch (comparison) {
    case kLess:
      return terms_.Apply(pb::Expr::LESS, {a, b});
    case kLessOrEqual:
      return terms_.Apply(pb::Expr::LESS_OR_EQUAL, {a, b});
    case kEqual:
      return terms_.Apply(pb::Expr::EQUAL, {a, b});
    case kGreaterOrEqual:
      return terms_.Apply(pb::Expr::LESS_OR_EQUAL, {b, a});
    case kGreater:
      return terms_.Apply(pb::Expr::LESS, {b, a});
    case kUnequal:
      break;
  }
  return terms_.Either(terms_.Apply(pb::Expr::LESS, {a, b}), terms_.Apply(pb::Expr::LESS, {b, a}));
}

Term Compiler::DistinctTest(const OpExpr& test, bool wanted) {
  const Term equal = OperatorTest(test, true);
  if (equal == nullptr) return nullptr;
  const auto is_null = [&](int side) { return IsNull(Nth(test.args, side)); };
  const Term same = terms_.Either(equal, terms_.Both(is_null(0), is_null(1)));
  return wanted ? terms_.Not(same) : same;
}

Term Compiler::ListTest(const ScalarArrayOpExpr& test, bool wanted) {
  Node* subject = Nth(test.args, 0);
  Node* list = Nth(test.args, 1);
  const Oid type = get_element_type(exprType(list));
  const bool is_comparable = AreComparable(exprType(subject), type, test.inputcollid);
  const bool is_set = is_comparable && ComparisonOf(test.opno, test.useOr) == kEqual;
  const std::optional<Comparison> comparison = ComparisonOf(test.opno, wanted);
  if (!comparison || DependsOnFacts(list)) return nullptr;
  const SqlValue array = ConstantValue(list);
  if (!array) return terms_.Truth(false);
  // Times and numbers may all differ, so that PostgreSQL couldn't test each.
  const bool is_of_times =
      type == INTERVALOID || type == DATEOID || type == TIMESTAMPOID || type == TIMESTAMPTZOID;
  const bool has_few_numbers = is_comparable && ComparisonFamily(type) != TEXTOID &&
                               ElementsOf(*array).size() <= kMostComparedElements;
  if (!is_set && (IsLookedUp(subject) || !(is_of_times || has_few_numbers))) return nullptr;
  if (!is_set || (has_few_numbers && LongNumeric::Of(*this, subject))) {
    Vector<Term> tests;
    Node* like = AsNode(makeNullConst(type, -1, InvalidOid));
    for (const SqlValue& element : ElementsOf(*array)) {
      tests.push_back(element
                          ? Compare(*comparison, subject, ConstantLike(like, element), InvalidOid)
                          : terms_.Truth(false));
      if (tests.back() == nullptr) return nullptr;
    }
    return test.useOr == wanted ? terms_.Any(tests) : terms_.All(tests);
  }
  const Vector<SqlValue> elements = ElementsOf(*array);
  const bool wants_members = test.useOr == wanted;
  if (!wants_members && elements.empty()) return terms_.Truth(true);
  if (!wants_members && std::ranges::contains(elements, SqlValue())) return terms_.Truth(false);
  if (const Term joined = Text::IsAmong(*this, subject, elements, wants_members)) return joined;
  const Operand operand = ValueOf(subject);
  if (!IsSearchable(operand)) return nullptr;

  Vector<std::int64_t> members;
  members.reserve(elements.size());
  bool has_wide = false;
  for (const SqlValue& element : elements) {
    const Value member = element ? Find(operand, *element, type) : Value();
    has_wide = has_wide || (!member && IsWideBound(operand, element));
    if (!member) continue;
    members.push_back(*member);
    if (operand.form == Form::kDouble && *member == EncodeDouble(-0.0))
      members.push_back(EncodeDouble(0));
  }
  const pb::ValueSet set = wants_members ? SetOf(members) : AllBut(SetOf(members));
  return has_wide ? ComputedInSet(terms_, operand.term, set)
                  : terms_.InSet(ComparedTerm(terms_, operand), set);
}

Term Compiler::PatternTest(const OpExpr& test, bool wanted) {
  const auto* column = As<Var>(Nth(test.args, 0));
  const auto* pattern = As<Const>(Nth(test.args, 1));
  const Oid function = test.opfuncid;
  if ((function != F_TEXTLIKE && function != F_TEXTNLIKE && function != F_STARTS_WITH) ||
      column == nullptr || pattern == nullptr || pattern->constisnull ||
      !SortsBytewise(test.inputcollid)) {
    return nullptr;
  }
  const std::string_view text = TextOf(pattern->constvalue);
  const bool wants_members = (function != F_TEXTNLIKE) == wanted;
  if (!LevelOf(*column)) {
    const Compound* list = function != F_STARTS_WITH ? StoredCompound(Nth(test.args, 0)) : nullptr;
    return list != nullptr ? ListIsLike(terms_, *list, text, wants_members) : nullptr;
  }
  const std::optional<std::string_view> prefix = function == F_STARTS_WITH ? text : PrefixOf(text);
  if (!prefix) return nullptr;
  const Operand operand = ColumnValue(*column);
  const schema::ColumnDictionary& labels = *operand.labels;
  const auto rest = labels.order() | std::views::drop(labels.LowerBound(*prefix));
  const auto end = std::ranges::partition_point(
      rest, [&](std::uint32_t label) { return labels.Label(label).starts_with(*prefix); });
  Vector<std::int64_t> members(rest.begin(), end);
  return terms_.InSet(operand.term, wants_members ? SetOf(members) : AllBut(SetOf(members)));
}

}  // namespace shellcube::postgres
