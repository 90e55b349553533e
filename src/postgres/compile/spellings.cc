#include "postgres/compile/spellings.h"

#include "postgres/compile/evaluate.h"
#include "postgres/compile/operand.h"
#include "postgres/request.h"

namespace shellcube::postgres {
namespace {

// Each is a test of its own.
constexpr std::size_t kMostElements = 100;

bool IsWrittenOut(Node* array) {
  return IsA(array, ArrayExpr) && !castNode(ArrayExpr, array)->multidims;
}

// Nothing unless it is written out, or is a short constant.
std::optional<List*> ElementsIn(Node* array) {
  if (IsWrittenOut(array)) return castNode(ArrayExpr, array)->elements;
  const SqlValue value = DependsOnFacts(array) ? SqlValue() : ConstantValue(array);
  const Vector<SqlValue> elements = value ? ElementsOf(*value) : Vector<SqlValue>();
  if (!value || elements.size() > kMostElements) return std::nullopt;
  Node* like =
      AsNode(makeNullConst(get_base_element_type(exprType(array)), -1, exprCollation(array)));
  List* constants = NIL;
  for (const SqlValue& element : elements)
    constants = lappend(constants, ConstantLike(like, element));
  return constants;
}

Node* Junction(BoolExprType type, List* tests) {
  if (tests == NIL) return makeBoolConst(type == AND_EXPR, false);
  return list_length(tests) == 1 ? Nth(tests, 0) : AsNode(makeBoolExpr(type, tests, -1));
}

Node* EachElement(const ScalarArrayOpExpr& test) {
  if (!IsWrittenOut(Nth(test.args, 1))) return nullptr;
  List* tests = NIL;
  for (Node* element : Each(Nth<ArrayExpr>(test.args, 1)->elements))
    tests = lappend(tests, OperatorCall(test.opno, test.inputcollid, Nth(test.args, 0), element));
  return Junction(test.useOr ? OR_EXPR : AND_EXPR, tests);
}

// For &&, @> and <@, which find no NULL.
Node* SharedElements(const OpExpr& test) {
  Node* sought = Nth(test.args, 0);
  Node* among = Nth(test.args, 1);
  const bool is_any = test.opfuncid == F_ARRAYOVERLAP;
  if (test.opfuncid == F_ARRAYCONTAINS || (is_any && !IsWrittenOut(sought)))
    std::swap(sought, among);
  const Oid type = get_element_type(exprType(among));
  const Oid equals =
      OidIsValid(type) ? lookup_type_cache(type, TYPECACHE_EQ_OPR)->eq_opr : InvalidOid;
  const std::optional<List*> elements = ElementsIn(sought);
  if (!elements || !OidIsValid(equals) ||
      !(IsWrittenOut(among) || (!DependsOnFacts(among) && ConstantValue(among))))
    return nullptr;
  List* tests = NIL;
  for (Node* element : Each(*elements)) {
    ScalarArrayOpExpr* search = makeNode(ScalarArrayOpExpr);
    search->opno = equals;
    search->opfuncid = get_opcode(equals);
    search->useOr = true;
    search->inputcollid = test.inputcollid;
    search->args = ListOf(element, among);
    tests = lappend(tests, IsTrueTest(AsNode(search)));
  }
  return Junction(is_any ? OR_EXPR : AND_EXPR, tests);
}

// The first pair that isn't equal decides.
Node* EachField(const RowCompareExpr& test) {
  const CompareType strict = test.cmptype < COMPARE_EQ ? COMPARE_LT : COMPARE_GT;
  Node* rest = nullptr;
  for (int i = list_length(test.opnos); i-- > 0;) {
    Oid left = InvalidOid;
    Oid right = InvalidOid;
    op_input_types(list_nth_oid(test.opnos, i), &left, &right);
    const auto compare = [&](CompareType type) -> Node* {
      const Oid op =
          get_opfamily_member_for_cmptype(list_nth_oid(test.opfamilies, i), left, right, type);
      return OidIsValid(op) ? OperatorCall(op, list_nth_oid(test.inputcollids, i),
                                           Nth(test.largs, i), Nth(test.rargs, i))
                            : nullptr;
    };
    Node* decides = compare(rest == nullptr ? test.cmptype : strict);
    Node* ties = compare(COMPARE_EQ);
    if (decides == nullptr || ties == nullptr) return nullptr;
    rest = rest == nullptr
               ? decides
               : Junction(OR_EXPR, ListOf(decides, Junction(AND_EXPR, ListOf(ties, rest))));
  }
  return rest;
}

Node* WithDoubles(const OpExpr& operation) {
  const auto is = [&](int side, Oid type) { return exprType(Nth(operation.args, side)) == type; };
  const std::string_view name = BuiltinOperatorName(operation.opno);
  const bool has_reals = (is(0, FLOAT4OID) && (is(1, FLOAT8OID) || is(1, FLOAT4OID))) ||
                         (is(0, FLOAT8OID) && is(1, FLOAT4OID));
  if (!has_reals || name.empty() || operation.opresulttype == FLOAT4OID) return nullptr;
  return Operator(CString(name), CastTo(FLOAT8OID, Nth(operation.args, 0)),
                  CastTo(FLOAT8OID, Nth(operation.args, 1)));
}

Node* IntegerConstant(int value) {
  return ConstantLike(AsNode(makeNullConst(INT4OID, -1, InvalidOid)), Int32GetDatum(value));
}

// For num_nulls and num_nonnulls.
Node* CountOfNulls(const List* values, bool counts_nulls) {
  if (list_length(values) == 1) {
    Node* is_present = IsNotNullTest(Nth(values, 0));
    return CastTo(INT4OID, counts_nulls ? Negation(is_present) : is_present);
  }
  const int half = list_length(values) / 2;
  return Operator("+", CountOfNulls(list_copy_head(values, half), counts_nulls),
                  CountOfNulls(list_copy_tail(values, half), counts_nulls));
}

// The same search by halves as PostgreSQL's, so the bounds needn't ascend.
Node* BucketAmong(Node* value, const List* bounds, int first, int end) {
  if (first == end) return IntegerConstant(first);
  const int middle = (first + end) / 2;
  return Choice(Operator("<", value, Nth(bounds, middle)),
                BucketAmong(value, bounds, first, middle),
                BucketAmong(value, bounds, middle + 1, end));
}

Node* BucketByBounds(Node* value, Node* array) {
  const SqlValue given = DependsOnFacts(array) ? SqlValue() : ConstantValue(array);
  const Oid family = ComparisonFamily(exprType(value));
  if (!given || ARR_NDIM(DatumGetArrayTypeP(*given)) != 1 ||
      array_contains_nulls(DatumGetArrayTypeP(*given)) || !OidIsValid(family) || family == TEXTOID)
    return nullptr;
  const std::optional<List*> bounds = ElementsIn(array);
  if (!bounds) return nullptr;
  Node* bucket = BucketAmong(value, *bounds, 0, list_length(*bounds));
  return Choice(IsNotNullTest(value), bucket, NullLike(bucket));
}

// Each half's is found first. That still keeps the first of equal values.
Node* ByHalves(const MinMaxExpr& extreme) {
  const auto of = [&](List* args) {
    MinMaxExpr* some = Shallow(&extreme);
    some->args = args;
    return list_length(args) == 1 ? Nth(args, 0) : AsNode(some);
  };
  const int half = list_length(extreme.args) / 2;
  return of(ListOf(of(list_copy_head(extreme.args, half)), of(list_copy_tail(extreme.args, half))));
}

// Null unless the format shows nothing finer than a minute, and no zone.
const char* FinestUnit(std::string_view format) {
  // The longer of two that begin alike comes first.
  static constexpr auto kFields = std::to_array<std::pair<std::string_view, std::size_t>>(
      {{"YYYY", 0}, {"IYYY", 0}, {"YY", 0},  {"Q", 0},  {"MM", 0},  {"Month", 0}, {"MONTH", 0},
       {"Mon", 0},  {"MON", 0},  {"DDD", 0}, {"DD", 0}, {"Day", 0}, {"DAY", 0},   {"Dy", 0},
       {"DY", 0},   {"IW", 0},   {"WW", 0},  {"FM", 0}, {"TM", 0},  {"HH24", 1},  {"HH12", 1},
       {"HH", 1},   {"AM", 1},   {"PM", 1},  {"MI", 2}});
  std::size_t finest = 0;
  while (!format.empty()) {
    std::size_t size = 1;
    if (!std::string_view(" -/.,:0").contains(format.front())) {
      const auto* field = std::ranges::find_if(
          kFields, [&](const auto& each) { return format.starts_with(each.first); });
      if (field == kFields.end()) return nullptr;
      size = field->first.size();
      finest = std::max(finest, field->second);
    }
    format.remove_prefix(size);
  }
  return std::array{"day", "hour", "minute"}[finest];
}

}  // namespace

Node* WithCoarserTimes(Node* node) {
  const List* args = IsA(node, FuncExpr)
                         ? ArgumentsOf(node, {F_TO_CHAR_TIMESTAMP_TEXT, F_TO_CHAR_TIMESTAMPTZ_TEXT})
                         : NIL;
  const auto* format = args != NIL ? As<Const>(Nth(args, 1)) : nullptr;
  const char* unit =
      format != nullptr && !format->constisnull ? FinestUnit(TextOf(format->constvalue)) : nullptr;
  if (unit == nullptr) return MapChildren(node, WithCoarserTimes);
  Node* cut = AsNode(makeFuncExpr(
      F_DATE_TRUNC_TEXT_TIMESTAMP, TIMESTAMPOID,
      ListOf(ConstantLike(Nth(args, 1), TextDatum(unit)), CastTo(TIMESTAMPOID, Nth(args, 0))),
      InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL));
  FuncExpr* shown = Shallow(As<FuncExpr>(node));
  shown->funcid = F_TO_CHAR_TIMESTAMP_TEXT;
  shown->args = ListOf(cut, Nth(args, 1));
  return AsNode(shown);
}

Node* SpelledOut(Node* node) {
  if (const auto* test = As<ScalarArrayOpExpr>(node)) return EachElement(*test);
  if (IsA(node, RowCompareExpr)) return EachField(*castNode(RowCompareExpr, node));
  if (const List* args = ArgumentsOf(node, {F_BOOL_INT4}))
    return Operator("<>", CastTo(INT8OID, Nth(args, 0)), BigintConstant(0));
  if (const List* args = ArgumentsOf(node, {F_NUM_NULLS, F_NUM_NONNULLS}))
    return CountOfNulls(args, ArgumentsOf(node, {F_NUM_NULLS}) != NIL);
  if (const List* args = ArgumentsOf(node, {F_WIDTH_BUCKET_ANYCOMPATIBLE_ANYCOMPATIBLEARRAY}))
    return BucketByBounds(Nth(args, 0), Nth(args, 1));
  if (const auto* extreme = As<MinMaxExpr>(node))
    return list_length(extreme->args) > 2 ? ByHalves(*extreme) : nullptr;
  const OpExpr* operation = BinaryOperation(node);
  if (operation == nullptr) return nullptr;
  return ArgumentsOf(node, {F_ARRAYOVERLAP, F_ARRAYCONTAINS, F_ARRAYCONTAINED}) != NIL
             ? SharedElements(*operation)
             : WithDoubles(*operation);
}

}  // namespace shellcube::postgres
