// An entity's array_agg and string_agg. The nodes pack each list into a few integers, which make a
// Compound.
#include "postgres/compile/steps.h"
#include "postgres/compile/texts.h"
#include "postgres/session/coordinator.h"

namespace shellcube::postgres {
namespace {

// A request has a key for each.
constexpr std::int64_t kMostWords = 64;
constexpr int kWordBits = 63;
constexpr std::uint64_t kFirstCode = 2;  // 1 is NULL, and 0 ends the list.

Datum Joined(std::span<const SqlValue> parts, SqlValue separator) {
  StringInfo text = makeStringInfo();
  for (std::string_view before; const SqlValue& part : parts) {
    for (const std::string_view piece : {before, TextOf(part.value_or(0))})
      appendBinaryStringInfo(text, piece.data(), static_cast<int>(piece.size()));
    if (separator) before = TextOf(*separator);
  }
  return TextDatum({text->data, static_cast<std::size_t>(text->len)});
}

}  // namespace

void Steps::AddOrder(const Aggref& call, pb::Call& message) {
  // PostgreSQL removes repeats by sorting, so that is the order of a DISTINCT list.
  for (auto* clause :
       Each<SortGroupClause>(call.aggdistinct != NIL ? call.aggdistinct : call.aggorder))
    AddOrder(get_sortgroupclause_expr(clause, call.args), *clause, *message.mutable_order());
  message.set_distinct(call.aggdistinct != NIL);
}

Operand Steps::ListValue(const Aggref& call, Term filter) {
  Node* argument = ArgumentOf(call);
  Operand operand = call.aggfnoid == F_ANY_VALUE ? compiler_.WideValueOf(argument, Use::kEquality)
                                                 : compiler_.ValueOf(argument);
  const bool is_array = call.aggfnoid == F_ARRAY_AGG_ANYNONARRAY;
  if (!is_array) filter = terms_.Both(filter, terms_.IsNotNull(operand.term));
  auto& ordered = NewMessage<pb::Call>(caller_->message->GetArena());
  AddOrder(call, ordered);
  const auto in_order = [&](pb::Call& message) { message.MergeFrom(ordered); };
  if (call.aggfnoid == F_ANY_VALUE) {
    return Carried(operand, [&](Term term) {
      return AddCall(pb::Call::FIRST, {term}, filter, term->is_double(), in_order);
    });
  }
  if (operand.labels == nullptr) operand = compiler_.ListedValue(argument);
  const Term code = call.aggdistinct != NIL ? ComparedTerm(terms_, operand) : operand.term;
  const std::size_t codes =
      operand.labels != nullptr ? operand.labels->size() : operand.listed.size();
  const int bits = std::max(2, static_cast<int>(std::bit_width(codes + kFirstCode)));
  const int per_word = kWordBits / bits;

  const auto probe = [&](std::span<const Term> keys) -> const query::AnswerTable& {
    return OverResults([&] { return &compiler_.ProbeInputs(AsNode(Shallow(&call)), keys); });
  };
  const bool has_few = call.aggdistinct != NIL && std::cmp_less(codes, 2 * per_word);
  std::int64_t longest = has_few ? static_cast<std::int64_t>(codes) + 1 : 1;
  if (!has_few) {
    const Term length =
        AddCall(pb::Call::COUNT, {call.aggdistinct != NIL ? code : nullptr}, filter, false,
                [&](pb::Call& message) { message.set_distinct(call.aggdistinct != NIL); });
    for (const std::int64_t count : probe({{length}}).keys.front().values)
      longest = std::max(longest, count + 1);
  }
  if (longest > kMostWords * per_word) {
    Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED,
          psprintf("%s lists " INT64_FORMAT
                   " values for one entity, which is too many to compare on the nodes",
                   Describe(compiler_.request_, AsNode(Shallow(&call))), longest - 1),
          "List only each entity's first rows, or its different values.");
  }
  Vector<Term> words;
  for (int skip = 0; skip < longest; skip += per_word) {
    words.push_back(AddCall(pb::Call::PACK, {code}, filter, false, [&](pb::Call& message) {
      in_order(message);
      message.set_skip(static_cast<std::uint32_t>(skip));
      message.set_bits(static_cast<std::uint32_t>(bits));
    }));
  }
  const SqlValue separator = is_array ? SqlValue() : ConstantValue(ArgumentOf(call, 1));
  Compound list{.terms = words, .compared = words.size()};
  operand.source = nullptr;
  if (!is_array && codes <= kMostWordsOfText)
    list.packed =
        New<PackedWords>(bits, &TabulationOf(operand), separator ? TextOf(*separator) : "");
  if (is_array ? exprCollation(argument) == call.aggcollid && !operand.has_equal_codes()
               : list.packed != nullptr && HasOneImage(AsNode(Shallow(&call))) &&
                     AreSeparable(list.packed->words->values, list.packed->separator))
    list.suits = Use::kEquality;
  list.decoder = Own<Compound::Decoder>([=](std::span<const Value> values) -> SqlValue {
    Vector<SqlValue> items;
    for (const Value value : values) {
      for (auto word = static_cast<std::uint64_t>(value.value_or(0)); word != 0; word >>= bits) {
        const std::uint64_t item = word & ((std::uint64_t{1} << bits) - 1);
        items.push_back(item < kFirstCode
                            ? SqlValue()
                            : Decode(operand, static_cast<std::int64_t>(item - kFirstCode)));
      }
    }
    return is_array ? ArrayOf(items, exprType(argument)) : Joined(items, separator);
  });
  return OperandOf(list, call.aggtype);
}

}  // namespace shellcube::postgres
