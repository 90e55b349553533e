#include "postgres/compile/hashes.h"

#include "postgres/compile/texts.h"

namespace shellcube::postgres {
namespace {

using Op = pb::Expr;

constexpr int kWordDigits = 16;
constexpr int kDigitBits = 4;
// Text of up to so many digits is listed in full.
constexpr int kMostListedDigits = 4;
constexpr std::string_view kHex = "0123456789abcdef";

std::optional<std::string_view> TextIn(Node* node) {
  const auto* constant = As<Const>(node);
  if (constant == nullptr || constant->constisnull) return std::nullopt;
  return ComparisonFamily(constant->consttype) == TEXTOID
             ? std::optional(TextOf(constant->constvalue))
             : std::nullopt;
}

int NumberIn(const List* args, int position) {
  const auto* constant = As<Const>(Nth(args, position));
  return constant != nullptr && !constant->constisnull ? DatumGetInt32(constant->constvalue) : -1;
}

// Null unless the nodes can put the text together.
Term Hashed(Compiler& compiler, Op::Op op, int first_byte, Node* node) {
  const std::optional<Text> text = Text::Of(compiler, node);
  return text ? text->Hashed(op, first_byte) : nullptr;
}

// Some digits of a digest.
struct Digits {
  Node* text;
  int first = 0;
  int count = 2 * kWordDigits;
};

std::optional<Digits> DigitsIn(Node* node) {
  if (const List* args = ArgumentsOf(node, {F_MD5_TEXT})) return Digits{Nth(args, 0)};
  const List* left = ArgumentsOf(node, {F_LEFT});
  const List* right = ArgumentsOf(node, {F_RIGHT});
  const List* middle = ArgumentsOf(node, {F_SUBSTR_TEXT_INT4_INT4, F_SUBSTRING_TEXT_INT4_INT4});
  const List* args = middle != NIL ? middle : (left != NIL ? left : right);
  const std::optional<Digits> all = args != NIL ? DigitsIn(Nth(args, 0)) : std::nullopt;
  if (!all) return std::nullopt;
  const int count = NumberIn(args, list_length(args) - 1);
  const int first = middle != NIL ? NumberIn(args, 1) - 1 : (left != NIL ? 0 : all->count - count);
  if (count <= 0 || first < 0 || count > all->count - first) return std::nullopt;
  return Digits{all->text, all->first + first, count};
}

// The number that they spell. Null unless they are in one half of the digest.
Term NumberOf(Compiler& compiler, const Digits& digits, bool is_signed) {
  const int after = kWordDigits - (digits.first % kWordDigits) - digits.count;
  Term term = after >= 0
                  ? Hashed(compiler, Op::MD5, digits.first < kWordDigits ? 0 : 8, digits.text)
                  : nullptr;
  if (term == nullptr || digits.count == kWordDigits) return term;
  Terms& terms = compiler.terms();
  const int bits = kDigitBits * digits.count;
  term = terms.Shifted(Op::SHIFT_RIGHT, term, terms.Constant(std::int64_t{kDigitBits} * after), 64);
  if (is_signed) return terms.Shifted(Op::SHIFT_LEFT, term, terms.Constant(0), bits);
  return terms.Apply(Op::BIT_AND, {term, terms.Constant((std::int64_t{1} << bits) - 1)});
}

// ('x' || digits)::bit(n)::integer.
Term CastFromBits(Compiler& compiler, Node* node) {
  const List* cast = ArgumentsOf(node, {F_INT4_BIT, F_INT8_BIT});
  const List* sized = cast != NIL ? ArgumentsOf(Nth(cast, 0), {F_BIT_BIT_INT4_BOOL}) : NIL;
  if (sized == NIL || !IsA(Nth(sized, 0), CoerceViaIO)) return nullptr;
  const List* parts = ArgumentsOf(AsNode(Nth<CoerceViaIO>(sized, 0)->arg), {F_TEXTCAT});
  std::optional<Digits> digits =
      parts != NIL && TextIn(Nth(parts, 0)) == "x" ? DigitsIn(Nth(parts, 1)) : std::nullopt;
  const int bits = NumberIn(sized, 1);
  const int width = exprType(node) == INT4OID ? 32 : 64;
  if (!digits || bits <= 0 || bits % kDigitBits != 0 ||
      bits > std::min(width, kDigitBits * digits->count))
    return nullptr;
  digits->count = bits / kDigitBits;
  return NumberOf(compiler, *digits, bits == width);
}

// Longer text that begins with the constant comes after it.
Term Compared(Compiler& compiler, Node* node) {
  const List* less = ArgumentsOf(node, {F_TEXT_LT, F_TEXT_LE});
  const List* args = less != NIL ? less : ArgumentsOf(node, {F_TEXT_GT, F_TEXT_GE});
  std::optional<Digits> digits = args != NIL ? DigitsIn(Nth(args, 0)) : std::nullopt;
  const std::string_view bound = digits ? TextIn(Nth(args, 1)).value_or("") : "";
  if (!digits || bound.empty() || std::ssize(bound) >= std::min(digits->count, kWordDigits) ||
      bound.find_first_not_of(kHex) != std::string_view::npos ||
      !SortsBytewise(exprInputCollation(node)))
    return nullptr;
  digits->count = static_cast<int>(bound.size());
  const Term number = NumberOf(compiler, *digits, false);
  if (number == nullptr) return nullptr;
  std::int64_t limit = 0;
  for (const char digit : bound)
    limit = (limit << kDigitBits) + static_cast<std::int64_t>(kHex.find(digit));
  Terms& terms = compiler.terms();
  const Term below = terms.InSet(number, RangeSet(0, limit - 1));
  const Term above = terms.InSet(number, RangeSet(limit, kHighest));
  return less != NIL ? terms.Boolean(below, above) : terms.Boolean(above, below);
}

}  // namespace

std::optional<Operand> HashValue(Compiler& compiler, Node* node) {
  Term term = nullptr;
  if (const List* integer = ArgumentsOf(node, {F_HASHINT4, F_HASHINT8})) {
    term = compiler.terms().Apply(Op::HASH, {compiler.ValueOf(Nth(integer, 0)).term});
  } else if (const List* text = ArgumentsOf(node, {F_HASHTEXT})) {
    if (SortsBytewise(exprInputCollation(node)))
      term = Hashed(compiler, Op::HASH_TEXT, 0, Nth(text, 0));
  } else {
    term = exprType(node) == BOOLOID ? Compared(compiler, node) : CastFromBits(compiler, node);
  }
  if (term != nullptr) return Operand{.term = term, .type = exprType(node)};
  const std::optional<Digits> digits = DigitsIn(node);
  term =
      digits && digits->count <= kMostListedDigits ? NumberOf(compiler, *digits, false) : nullptr;
  if (term == nullptr) return std::nullopt;
  auto& table = *New<Tabulation>(term);
  for (int number = 0; number < 1 << (kDigitBits * digits->count); ++number) {
    table.from.emplace_back(number);
    table.values.emplace_back(TextDatum(psprintf("%0*x", digits->count, number)));
  }
  return ListedTabulation(compiler.terms(), exprType(node), exprCollation(node), table);
}

std::optional<Compound> DigestOf(Compiler& compiler, Node* node) {
  const std::optional<Digits> digits = DigitsIn(node);
  if (!digits || digits->count <= kMostListedDigits || !SortsBytewise(exprCollation(node)))
    return std::nullopt;
  Terms& terms = compiler.terms();
  Compound digest{.suits = Use::kOrder};
  Vector<int> counts;
  for (int first = digits->first, end = first + digits->count; first < end;
       first += counts.back()) {
    counts.push_back(std::min(end - first, kWordDigits - (first % kWordDigits)));
    const Term number = NumberOf(compiler, {digits->text, first, counts.back()}, false);
    if (number == nullptr) return std::nullopt;
    // So that it sorts as if it had no sign.
    digest.terms.push_back(terms.Apply(Op::BIT_XOR, {number, terms.Constant(kLowest)}));
  }
  digest.compared = counts.size();
  digest.decoder = Own<Compound::Decoder>([counts](std::span<const Value> values) {
    StringInfo text = makeStringInfo();
    for (const auto& [count, value] : std::views::zip(counts, values))
      appendStringInfo(text, "%0*lx", count,
                       static_cast<std::uint64_t>(value.value_or(0) ^ kLowest));
    return TextDatum(text->data);
  });
  return digest;
}

}  // namespace shellcube::postgres
