#include "postgres/compile/compound.h"

#include "postgres/compile/compiler.h"
#include "postgres/compile/hashes.h"
#include "postgres/compile/long_numeric.h"
#include "postgres/compile/texts.h"
#include "query/relation/supplied_rows.h"

namespace shellcube::postgres {
namespace {

// The fields of an anonymous row, or the elements of an array of one dimension.
List* FieldsOf(Node* node) {
  if (IsA(node, RowExpr) && exprType(node) == RECORDOID) return castNode(RowExpr, node)->args;
  return IsA(node, ArrayExpr) && !castNode(ArrayExpr, node)->multidims
             ? castNode(ArrayExpr, node)->elements
             : NIL;
}

// Whether two such tuples are equal where their fields are.
bool ComparesByFields(Node* tuple) {
  return std::ranges::all_of(Each(FieldsOf(tuple)), [&](Node* field) {
    return OidIsValid(lookup_type_cache(exprType(field), TYPECACHE_CMP_PROC)->cmp_proc) &&
           (IsA(tuple, RowExpr) || exprCollation(field) == exprCollation(tuple));
  });
}

Datum RecordOf(std::span<const SqlValue> fields, TupleDesc description) {
  Vector<Datum> values;
  auto* nulls = palloc_array(bool, fields.size());
  for (const SqlValue& field : fields) {
    nulls[values.size()] = !field;
    values.push_back(field.value_or(0));
  }
  return HeapTupleGetDatum(heap_form_tuple(description, values.data(), nulls));
}

Compound TupleOf(Compiler& compiler, Node* tuple, Use use) {
  Vector<Compound> fields;
  for (Node* field : Each(FieldsOf(tuple))) fields.push_back(compiler.PartsOf(field, use));
  // A tuple isn't NULL where its fields are, so its witness is a constant.
  Compound whole{.terms = {compiler.terms().Constant(0)}, .suits = use};
  Vector<Vector<std::size_t>> places(fields.size());
  const auto add = [&](bool are_compared) {
    for (const auto& [field, own] : std::views::zip(fields, places)) {
      while (own.size() < (are_compared ? field.compared : field.terms.size())) {
        whole.terms.push_back(field.terms[own.size()]);
        own.push_back(whole.terms.size() - 1);
      }
    }
  };
  add(true);
  whole.compared = whole.terms.size();
  add(false);
  TupleDesc description = nullptr;
  if (IsA(tuple, RowExpr)) {
    description = ExecTypeFromExprList(FieldsOf(tuple));
    ExecTypeSetColNames(description, castNode(RowExpr, tuple)->colnames);
    BlessTupleDesc(description);
  }
  whole.decoder = Own<Compound::Decoder>([=](std::span<const Value> values) {
    Vector<SqlValue> decoded;
    Vector<Value> own;
    for (const auto& [field, at] : std::views::zip(fields, places)) {
      own.clear();
      for (const std::size_t place : at) own.push_back(values[place]);
      decoded.push_back(field.Decode(own));
    }
    return description != nullptr ? RecordOf(decoded, description)
                                  : ArrayOf(decoded, castNode(ArrayExpr, tuple)->element_typeid);
  });
  return whole;
}

}  // namespace

Datum ArrayOf(std::span<const SqlValue> elements, Oid type) {
  ArrayBuildState* array =
      initArrayResultWithSize(type, CurrentMemoryContext, false, static_cast<int>(elements.size()));
  for (const SqlValue& element : elements)
    accumArrayResult(array, element.value_or(0), !element, type, CurrentMemoryContext);
  const int size = array->nelems;
  int first = 1;
  return PointerGetDatum(construct_md_array(array->dvalues, array->dnulls, 1, Shallow(&size),
                                            &first, type, array->typlen, array->typbyval,
                                            array->typalign));
}

Compound PartsOf(Terms& terms, const Operand& operand, Use use) {
  if (operand.form == Form::kCompound) return *operand.compound;
  const Operand ordered = use == Use::kOrder ? Ordered(terms, operand) : operand;
  const Operand packed = Packed(terms, ordered);
  Compound parts{.terms = {use == Use::kValue ? packed.term : GroupingTerm(terms, ordered)},
                 .suits = use,
                 .compared = 1};
  if (parts.terms.front() != packed.term) parts.terms.push_back(packed.term);
  parts.decoder = Own<Compound::Decoder>([packed](std::span<const Value> values) -> SqlValue {
    // A list's unmatched rows belong to an entity that has no label. An expression reads it only
    // behind a test, but its inputs are found without that.
    const Value value = values.back();
    if (!value || (packed.labels != nullptr && *value == query::relation::kNullEntity))
      return std::nullopt;
    return Decode(packed, *value);
  });
  return parts;
}

const Compound* Compiler::StoredCompound(Node* node) {
  return IsA(node, Var) && !IsLookedUp(node) ? VariableValue(*As<Var>(node)).compound : nullptr;
}

std::optional<Compound> Compiler::CompoundOf(Node* node, Use use) {
  check_stack_depth();
  if (!DependsOnFacts(node)) return std::nullopt;
  if (FieldsOf(node) != NIL &&
      (use == Use::kValue || (use == Use::kEquality && ComparesByFields(node))))
    return TupleOf(*this, node, use);
  if (IsLookedUp(node)) return std::nullopt;
  if (const Compound* stored = StoredCompound(node); stored != nullptr && stored->suits >= use)
    return *stored;
  if (is_cautious()) return std::nullopt;
  if (const auto number = LongNumeric::Of(*this, node)) return number->AsCompound();
  const std::optional<Compound> text =
      DigestOf(*this, node).or_else([&] { return Text::CompoundOf(*this, node, use); });
  return text && text->suits >= use ? text : std::nullopt;
}

Operand Compiler::WideValueOf(Node* node, Use use) {
  const std::optional<Compound> compound = CompoundOf(node, use);
  return compound ? OperandOf(*compound, exprType(node)) : ValueOf(node);
}

Compound Compiler::PartsOf(Node* node, Use use) {
  return postgres::PartsOf(terms_, WideValueOf(node, use), use);
}

}  // namespace shellcube::postgres
