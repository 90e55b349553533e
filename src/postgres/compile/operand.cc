#include "postgres/compile/operand.h"

#include "postgres/compile/spans.h"
#include "postgres/numerics.h"

namespace shellcube::postgres {
namespace {

constexpr Int128 kBeyond = Int128{1} << 64;

std::optional<Form> FixedForm(Oid type) {
  switch (ComparisonFamily(type)) {
    case INT8OID:
    case BOOLOID:
    case TIMEOID:
    case TIMESTAMPOID:
    case TIMESTAMPTZOID:
      return Form::kInteger;
    case DATEOID:
      return Form::kDate;
    case FLOAT8OID:
      return Form::kDouble;
    default:
      return std::nullopt;
  }
}

// Requires: the type has a FixedForm.
std::int64_t EncodeFixed(Datum value, Oid type) {
  switch (type) {
    case BOOLOID:
      return DatumGetBool(value) ? 1 : 0;
    case INT2OID:
      return DatumGetInt16(value);
    case INT4OID:
      return DatumGetInt32(value);
    case DATEOID:
      return std::int64_t{DatumGetDateADT(value)} + kDaysBefore2000;
    case FLOAT8OID:
      return EncodeDouble(DatumGetFloat8(value));
    default:
      return DatumGetInt64(value);
  }
}

// The one scale of all the values, if they have one and fit 64 bits with it.
std::optional<int> EncodeNumerics(std::span<const SqlValue> values, Vector<Value>& codes) {
  std::optional<int> scale;
  for (const auto& [value, code] : std::views::zip(values, codes)) {
    if (!value) continue;
    if (!IsFinite(*value) || scale.value_or(ScaleOf(*value)) != ScaleOf(*value))
      return std::nullopt;
    scale = ScaleOf(*value);
    code = ScaledInteger(*value, *scale);
    if (!code || *scale > kMaxArithmeticScale) return std::nullopt;
  }
  return scale.value_or(0);
}

// Null if the type has no order.
SortSupport OrderOf(Oid type, Oid collation) {
  const Oid less = lookup_type_cache(type, TYPECACHE_LT_OPR)->lt_opr;
  if (!OidIsValid(less)) return nullptr;
  auto* order = New<SortSupportData>(
      SortSupportData{.ssup_cxt = CurrentMemoryContext, .ssup_collation = collation});
  PrepareSortSupportFromOrderingOp(less, order);
  return order;
}

Term LookupCodes(Terms& terms, const Tabulation& table, std::span<const Value> codes,
                 bool is_double) {
  Vector<Entry> entries;
  entries.reserve(codes.size());
  for (const auto& [from, to] : std::views::zip(table.from, codes)) entries.emplace_back(from, to);
  return terms.Lookup(table.index, entries, is_double);
}

// For short numerics that differ in scale, such as 1.5 and 2.
std::optional<Operand> EncodeMixedScales(Terms& terms, const Tabulation& table) {
  constexpr int kMaxScale = 6;
  constexpr std::int64_t kMaxScaled = std::int64_t{1} << 50;  // Leaves room to pack it.
  int scale = 0;
  for (const SqlValue& value : table.values) {
    if (!value) continue;
    const Value scaled = ScaledInteger(*value, kMaxScale);
    if (!scaled || *scaled > kMaxScaled || *scaled < -kMaxScaled || ScaleOf(*value) > kMaxScale)
      return std::nullopt;
    scale = std::max(scale, ScaleOf(*value));
  }
  return Operand{.term = LookupIn(terms, table, false,
                                  [&](Datum value) { return ScaledInteger(value, scale); }),
                 .type = NUMERICOID,
                 .form = Form::kNumeric,
                 .scale = scale,
                 .shown_scale = LookupIn(terms, table, false, ScaleOf)};
}

Place LocateNumeric(Datum constant, int scale) {
  const Datum scaled = Shifted(constant, scale);
  const Value nearest = ScaledInteger(scaled, 0);
  if (!nearest) {
    const Int128 side = Compare(constant, NumericOf(0)) > 0 ? kBeyond : -kBeyond;
    return {.first = side, .end = side};
  }
  const int order = Compare(NumericOf(*nearest), scaled);
  return {.first = Int128{*nearest} + (order < 0 ? 1 : 0),
          .end = Int128{*nearest} + (order <= 0 ? 1 : 0)};
}

// In the order of their numbers. It may pass over those that no fact has.
void ForEachLabel(const Operand& operand, const auto& use) {
  const auto* found = operand.find_labels != nullptr ? (*operand.find_labels)() : nullptr;
  if (found != nullptr) {
    std::ranges::for_each(*found, use);
  } else {
    std::ranges::for_each(operand.labels->values(), use);
  }
}

bool UnifyListed(Terms& terms, std::span<Operand> operands, Oid collation) {
  Vector<const Tabulation*> tables;
  Vector<SqlValue> values;
  for (const Operand& operand : operands) {
    tables.push_back(&TabulationOf(operand));
    values.insert(values.end(), tables.back()->values.begin(), tables.back()->values.end());
  }
  Vector<Value> codes;
  const Operand shared = EncodeListed(operands.front().type, collation, values, codes);
  std::span<const Value> rest = codes;
  for (const auto& [operand, table] : std::views::zip(operands, tables)) {
    const std::span<const Value> own = rest.first(table->from.size());
    rest = rest.subspan(own.size());
    operand = shared;
    operand.term = LookupCodes(terms, *table, own, false);
  }
  return true;
}

bool UnifyNumerics(Terms& terms, std::span<Operand> operands) {
  const int scale = std::ranges::max(operands, {}, &Operand::scale).scale;
  for (Operand& operand : operands) {
    if (operand.form != Form::kNumeric || scale > kMaxArithmeticScale) return false;
    if (operand.scale == scale) continue;
    if (operand.term->op() != pb::Expr::NULL_VALUE)
      operand.shown_scale = ShownScale(terms, operand);
    operand.term = terms.Times(operand.term, PowerOfTen(scale - operand.scale));
    operand.scale = scale;
  }
  return true;
}

}  // namespace

Oid ComparisonFamily(Oid type) {
  switch (type) {
    case INT2OID:
    case INT4OID:
    case INT8OID:
      return INT8OID;
    case VARCHAROID:
    case TEXTOID:
      return TEXTOID;
    case BOOLOID:
    case DATEOID:
    case FLOAT8OID:
    case NUMERICOID:
    case TIMEOID:
    case TIMESTAMPOID:
    case TIMESTAMPTZOID:
      return type;
    default:
      return InvalidOid;
  }
}

Datum Decode(const Operand& operand, std::int64_t value) {
  switch (operand.form) {
    case Form::kInteger:
      return Int64GetDatum(value);
    case Form::kDate:
      return DateADTGetDatum(static_cast<DateADT>(value - kDaysBefore2000));
    case Form::kDouble:
      return Float8GetDatum(DecodeDouble(value));
    case Form::kNumeric:
      return NumericOf(value, operand.scale);
    case Form::kPackedNumeric: {
      const auto shown = static_cast<int>(value & (kScaleRoom - 1));
      return NumericOf((value - shown) / kScaleRoom / PowerOfTen(operand.scale - shown), shown);
    }
    case Form::kSpan:
      return DecodeSpan(operand, value);
    case Form::kLabel:
    case Form::kRank:
    case Form::kListed:
    case Form::kCompound:
      break;
  }
  return operand.form == Form::kListed ? operand.listed[PositionOf(operand, value)]
                                       : TextDatum(LabelOf(operand, value));
}

Operand EncodeListed(Oid type, Oid collation, std::span<const SqlValue> values,
                     Vector<Value>& codes) {
  codes.assign(values.size(), std::nullopt);
  // Most expressions give few values for many members, so equal bytes are merged before sorting.
  std::int16_t length = 0;
  bool by_value = false;
  get_typlenbyval(type, &length, &by_value);
  auto& seen = *Own<absl::flat_hash_map<std::string_view, std::int64_t>>();
  Vector<std::pair<Datum, std::size_t>> distinct;
  for (const auto& [value, code] : std::views::zip(values, codes)) {
    if (!value) continue;
    std::string_view bytes(reinterpret_cast<const char*>(&*value), sizeof(Datum));
    if (length == -1) {
      bytes = TextOf(*value);  // Whatever its header is.
    } else if (!by_value) {
      bytes = {DatumGetPointer(*value), datumGetSize(*value, false, length)};
    }
    code = seen.try_emplace(bytes, std::ssize(distinct)).first->second;
    if (code == std::ssize(distinct)) distinct.emplace_back(*value, distinct.size());
  }
  SortSupport order = OrderOf(type, collation);
  const auto less = [&](const auto& a, const auto& b) {
    return order->comparator(a.first, b.first, order) < 0;
  };
  if (order != nullptr) std::ranges::sort(distinct, less);
  auto& listed = *New<Vector<Datum>>();
  auto& first_equal = *New<Vector<std::int64_t>>();
  Vector<std::int64_t> ranks(distinct.size());
  bool has_equals = false;
  for (std::size_t i = 0; i < distinct.size(); ++i) {
    const bool repeats = i > 0 && order != nullptr && !less(distinct[i - 1], distinct[i]);
    has_equals = has_equals || repeats;
    ranks[distinct[i].second] = std::ssize(listed);
    first_equal.push_back(repeats ? first_equal.back() : std::ssize(listed));
    listed.push_back(distinct[i].first);
  }
  if (!has_equals) first_equal.clear();
  for (Value& code : codes) {
    if (code) code = ranks[static_cast<std::size_t>(*code)];
  }
  return {.type = type,
          .form = Form::kListed,
          .listed = listed,
          .first_equal = first_equal,
          .collation = collation};
}

Operand Encode(Oid type, Oid collation, std::span<const SqlValue> values, Vector<Value>& codes) {
  codes.assign(values.size(), std::nullopt);
  // A function may be given a domain's value for one of its base type, with no cast between them.
  if (type >= FirstGenbkiObjectId) type = getBaseType(type);
  if (const std::optional<Form> form = FixedForm(type)) {
    bool may_be_infinite = false;
    for (const auto& [value, code] : std::views::zip(values, codes)) {
      if (!value) continue;
      code = EncodeFixed(*value, type);
      may_be_infinite |= type == DATEOID && DATE_NOT_FINITE(DatumGetDateADT(*value));
    }
    return {.type = type, .form = *form, .may_be_infinite = may_be_infinite};
  }
  if (const std::optional<int> scale =
          type == NUMERICOID ? EncodeNumerics(values, codes) : std::nullopt) {
    return {.type = type, .form = Form::kNumeric, .scale = *scale};
  }
  return EncodeListed(type, collation, values, codes);
}

Operand EncodeTabulation(Terms& terms, Oid type, Oid collation, const Tabulation& table) {
  Vector<Value> codes;
  Operand operand = Encode(type, collation, table.values, codes);
  if (operand.form == Form::kListed && operand.type == NUMERICOID) {
    if (const std::optional<Operand> mixed = EncodeMixedScales(terms, table)) return *mixed;
  }
  operand.term = LookupCodes(terms, table, codes, operand.form == Form::kDouble);
  operand.source = operand.form == Form::kListed ? &table : nullptr;
  return operand;
}

Operand ListedTabulation(Terms& terms, Oid type, Oid collation, const Tabulation& table) {
  Vector<Value> codes;
  Operand operand = EncodeListed(type, collation, table.values, codes);
  operand.term = LookupCodes(terms, table, codes, false);
  operand.source = &table;
  return operand;
}

const Tabulation& TabulationOf(const Operand& operand) {
  if (operand.source != nullptr) return *operand.source;
  auto& table = *New<Tabulation>(operand.term);
  const auto add = [&](std::int64_t value) {
    table.from.emplace_back(value);
    table.values.emplace_back(Decode(operand, value));
  };
  if (operand.form == Form::kLabel) {
    ForEachLabel(operand, add);
    return table;
  }
  if (operand.form == Form::kRank && operand.find_labels != nullptr) {
    const auto ranks = operand.labels->ranks();
    ForEachLabel(operand, [&](std::int64_t number) { add(ranks[number]); });
    return table;
  }
  const std::size_t size =
      operand.labels != nullptr ? operand.labels->order().size() : operand.listed.size();
  for (std::int64_t value = 0; std::cmp_less(value, size); ++value) add(value);
  return table;
}

Place Locate(const Operand& operand, Datum constant, Oid type) {
  if (operand.form == Form::kNumeric) return LocateNumeric(constant, operand.scale);
  if (operand.labels != nullptr) {
    const Int128 first = operand.labels->LowerBound(TextOf(constant));
    return {.first = first, .end = first + (operand.labels->Find(TextOf(constant)) ? 1 : 0)};
  }
  if (operand.form == Form::kListed) {
    SortSupport order = OrderOf(operand.type, operand.collation);
    const auto equal = std::ranges::equal_range(operand.listed, constant, [&](Datum a, Datum b) {
      return order->comparator(a, b, order) < 0;
    });
    return {.first = equal.begin() - operand.listed.begin(),
            .end = equal.end() - operand.listed.begin()};
  }
  if (operand.form == Form::kDouble && DatumGetFloat8(constant) == 0) {
    return {.first = EncodeDouble(-0.0), .end = EncodeDouble(0.0) + 1};
  }
  const Int128 value = EncodeFixed(constant, type);
  return {.first = value, .end = value + 1};
}

Value Find(const Operand& operand, Datum constant, Oid type) {
  if (operand.form == Form::kLabel) return operand.labels->Find(TextOf(constant));
  const Place place = Locate(operand, constant, type);
  return place.first < place.end ? Value(static_cast<std::int64_t>(place.first)) : Value();
}

bool Unify(Terms& terms, std::span<Operand> operands, Oid collation) {
  if (operands.front().type == NUMERICOID) return UnifyNumerics(terms, operands);
  if (std::ranges::contains(operands, Form::kSpan, &Operand::form))
    return UnifySpans(terms, operands);
  return FixedForm(operands.front().type) || UnifyListed(terms, operands, collation);
}

bool Align(Terms& terms, std::span<Operand> operands, Oid collation) {
  const auto is_null = [](const Operand& operand) {
    return operand.term->op() == pb::Expr::NULL_VALUE;
  };
  const auto first = std::ranges::find_if_not(operands, is_null);
  if (std::ranges::all_of(operands,
                          [](const Operand& operand) { return operand.form == Form::kListed; }))
    return UnifyListed(terms, operands, collation);
  const auto is_alike = [&](const Operand& operand) {
    return is_null(operand) || (operand.labels == first->labels && operand.form == first->form);
  };
  if (first == operands.end() || first->labels == nullptr ||
      !std::ranges::all_of(operands, is_alike))
    return Unify(terms, operands, collation);
  for (Operand shared = *first; Operand& operand : operands) {
    shared.term = operand.term;
    operand = shared;
  }
  return true;
}

std::optional<std::pair<Term, Term>> ComparedTerms(Terms& terms, const Operand& a, const Operand& b,
                                                   Oid collation) {
  std::array sides{a, b};
  if (a.labels != nullptr && a.labels == b.labels)
    return std::pair(Ordered(terms, a).term, Ordered(terms, b).term);
  if (!Unify(terms, sides, collation)) return std::nullopt;
  return std::pair(ComparedTerm(terms, sides[0]), ComparedTerm(terms, sides[1]));
}

// The other side's values become the labels' own numbers, or one that no label has.
std::optional<std::pair<Term, Term>> EquatedTerms(Terms& terms, const Operand& a, const Operand& b,
                                                  Oid collation) {
  if (a.labels != nullptr && a.labels == b.labels && a.form == b.form)
    return std::pair(a.term, b.term);
  const auto as_labels = [&](const Operand& other, const Operand& labels) {
    return LookupIn(terms, TabulationOf(other), false,
                    [&](Datum value) { return Find(labels, value, TEXTOID).value_or(-1); });
  };
  if (a.labels != nullptr) return std::pair(a.term, as_labels(b, a));
  if (b.labels != nullptr) return std::pair(as_labels(a, b), b.term);
  return ComparedTerms(terms, a, b, collation);
}

Operand AsTimestamp(Terms& terms, const Operand& operand, bool is_cautious) {
  if (operand.form != Form::kDate) return operand;
  const Term days =
      terms.Apply(pb::Expr::SUBTRACT, {operand.term, terms.Constant(kDaysBefore2000)});
  const Term midnight = terms.Times(days, USECS_PER_DAY);
  if (!is_cautious && !operand.may_be_infinite) return {.term = midnight, .type = TIMESTAMPOID};
  const auto from = [&](std::int64_t day) {
    return terms.InSet(operand.term, RangeSet(day + kDaysBefore2000, kHighest));
  };
  const std::array branches{
      Branch{from(DATEVAL_NOEND), terms.Constant(DT_NOEND)},
      Branch{from(TIMESTAMP_END_JULIAN - POSTGRES_EPOCH_JDATE),
             terms.Apply(pb::Expr::ADD, {days, terms.Constant(END_TIMESTAMP)})},
      Branch{terms.InSet(operand.term,
                         RangeSet(kLowest, std::int64_t{DATEVAL_NOBEGIN} + kDaysBefore2000)),
             terms.Constant(DT_NOBEGIN)}};
  return {.term = terms.Case(branches, midnight), .type = TIMESTAMPOID};
}

Operand Ordered(Terms& terms, Operand operand) {
  if (operand.form != Form::kLabel) return operand;
  Vector<Entry> entries;
  if (operand.find_labels == nullptr) entries.reserve(operand.labels->order().size());
  const auto ranks = operand.labels->ranks();
  ForEachLabel(operand, [&](std::int64_t number) { entries.emplace_back(number, ranks[number]); });
  operand.term = terms.Lookup(operand.term, entries);
  operand.form = Form::kRank;
  return operand;
}

Operand Packed(Terms& terms, Operand operand) {
  if (operand.shown_scale == nullptr) return operand;
  operand.term = terms.Apply(pb::Expr::ADD, {terms.Times(operand.term, kScaleRoom),
                                             std::exchange(operand.shown_scale, nullptr)});
  operand.form = Form::kPackedNumeric;
  return operand;
}

Term ComparedTerm(Terms& terms, const Operand& operand) {
  if (!operand.spellings.empty()) return WithoutSpellings(terms, operand);
  if (operand.first_equal.empty()) return operand.term;
  Vector<Entry> entries;
  entries.reserve(operand.first_equal.size());
  for (const std::int64_t first : operand.first_equal)
    entries.emplace_back(std::ssize(entries), first);
  return terms.Lookup(operand.term, entries);
}

Value ComparedCode(const Operand& operand, Value code) {
  if (code && !operand.spellings.empty() && *code != kHighest) return *code - (*code & 1);
  return code && !operand.first_equal.empty() ? operand.first_equal[static_cast<std::size_t>(*code)]
                                              : code;
}

Term GroupingTerm(Terms& terms, const Operand& operand) {
  if (operand.form != Form::kDouble) return ComparedTerm(terms, operand);
  return terms.Apply(pb::Expr::ADD, {operand.term, terms.Double(0)});  // -0 + 0 is +0.
}

Term IsAmong(Terms& terms, Term term, std::span<const Value> values) {
  Vector<std::int64_t> present;
  for (const Value value : values) {
    if (value) present.push_back(*value);
  }
  return terms.InSet(
      term, present.size() < values.size() ? Union(SetOf(present), NullSet()) : SetOf(present));
}

Term ShownScale(Terms& terms, const Operand& numeric) {
  return numeric.shown_scale != nullptr ? numeric.shown_scale : terms.Constant(numeric.scale);
}

}  // namespace shellcube::postgres
