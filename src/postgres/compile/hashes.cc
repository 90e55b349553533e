#include "postgres/compile/hashes.h"

namespace shellcube::postgres {
namespace {

using Op = pb::Expr;

constexpr int kWordDigits = 16;
constexpr int kDigitBits = 4;
// Text of up to so many digits is listed in full.
constexpr int kMostListedDigits = 4;
constexpr std::string_view kHex = "0123456789abcdef";

const List* ArgumentsOf(Node* node, std::initializer_list<Oid> functions) {
  node = WithoutRelabel(node);
  const auto* call = As<FuncExpr>(node);
  const auto* operation = As<OpExpr>(node);
  if (call != nullptr && !call->funcvariadic && std::ranges::contains(functions, call->funcid))
    return call->args;
  return operation != nullptr && std::ranges::contains(functions, operation->opfuncid)
             ? operation->args
             : NIL;
}

std::optional<std::string_view> TextIn(Node* node) {
  const auto* constant = As<Const>(node);
  if (constant == nullptr || constant->constisnull) return std::nullopt;
  if (constant->consttype == UNKNOWNOID) return DatumGetCString(constant->constvalue);
  if (constant->consttype == INT4OID) return psprintf("%d", DatumGetInt32(constant->constvalue));
  return ComparisonFamily(constant->consttype) == TEXTOID
             ? std::optional(TextOf(constant->constvalue))
             : std::nullopt;
}

int NumberIn(const List* args, int position) {
  const auto* constant = As<Const>(Nth(args, position));
  return constant != nullptr && !constant->constisnull ? DatumGetInt32(constant->constvalue) : -1;
}

struct Salted {
  Node* integer = nullptr;
  std::array<StringInfo, 2> salt{makeStringInfo(), makeStringInfo()};
  bool skips_null = false;

  // Appends a part of the text, and returns whether it is one of those.
  bool Add(Node* part) {
    const Oid type = exprType(part);
    if (ComparisonFamily(type) == INT8OID && !IsA(part, Const))
      return std::exchange(integer, part) == nullptr;
    // concat() takes any type, and a cast to another may spell the value otherwise.
    if (type != TEXTOID && type != VARCHAROID && !IsA(part, Const)) return false;
    part = WithoutRelabel(part);
    if (const std::optional<std::string_view> text = TextIn(part)) {
      appendBinaryStringInfo(salt[integer != nullptr ? 1 : 0], text->data(),
                             static_cast<int>(text->size()));
      return true;
    }
    if (IsA(part, CoerceViaIO)) return Add(AsNode(castNode(CoerceViaIO, part)->arg));
    skips_null = skips_null || ArgumentsOf(part, {F_CONCAT}) != NIL;
    const List* parts = ArgumentsOf(part, {F_TEXTCAT, F_CONCAT});
    return parts != NIL && std::ranges::all_of(Each(parts), [&](Node* each) { return Add(each); });
  }
};

// Null unless the text is an integer with salt.
Term Hashed(Compiler& compiler, Op::Op op, int first_byte, Node* text) {
  Salted salted;
  if (!salted.Add(text) || salted.integer == nullptr) return nullptr;
  Terms& terms = compiler.terms();
  const Term integer = compiler.ValueOf(salted.integer).term;
  const Term hash = terms.Apply(op, {integer});
  Shared(hash)->set_value(first_byte);
  Shared(hash)->mutable_salt()->set_before(std::string_view(salted.salt[0]->data));
  Shared(hash)->mutable_salt()->set_after(std::string_view(salted.salt[1]->data));
  if (!salted.skips_null) return hash;
  // concat() has a value for NULL, which an overflow leaves to PostgreSQL.
  return terms.If(terms.IsNull(integer), terms.CheckRange(terms.Constant(1), 0, 0), hash);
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
  const std::int64_t room = std::int64_t{1} << (kDigitBits * digits.count);
  term = terms.Apply(Op::FLOOR_DIVIDE,
                     {term, terms.Constant(std::int64_t{1} << (kDigitBits * after))});
  const std::int64_t shift = is_signed ? room / 2 : 0;
  term = terms.Apply(Op::ADD, {terms.Apply(Op::MODULO, {term, terms.Constant(room)}),
                               terms.Constant(room + shift)});
  return terms.Apply(
      Op::SUBTRACT, {terms.Apply(Op::MODULO, {term, terms.Constant(room)}), terms.Constant(shift)});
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

Node* LeadingDigits(Node* digest) {
  constexpr int kBits = 60;  // They make a bigint that is never negative.
  if (ArgumentsOf(digest, {F_MD5_TEXT}) == NIL || !SortsBytewise(exprCollation(digest)))
    return nullptr;
  Node* marked = Operator("||", ConstantLike(digest, TextDatum("x")), digest);
  return CastTo(INT8OID, coerce_to_target_type(nullptr, marked, TEXTOID, BITOID, kBits,
                                               COERCION_EXPLICIT, COERCE_EXPLICIT_CAST, -1));
}

}  // namespace shellcube::postgres
