#include "postgres/compile/texts.h"

#include <charconv>

#include "postgres/compile/compiler.h"
#include "postgres/pure/like_automaton.h"

namespace shellcube::postgres {
namespace {

bool IsText(Node* node) { return ComparisonFamily(exprType(node)) == TEXTOID; }
bool IsDigit(char letter) { return letter >= '0' && letter <= '9'; }

// The value that a cast to text spells, or else null.
Node* SpelledBy(Node* node) {
  return IsA(node, CoerceViaIO) && IsText(node) ? AsNode(castNode(CoerceViaIO, node)->arg)
                                                : nullptr;
}

Node* Spelling(Node* value) {
  CoerceViaIO* cast = makeNode(CoerceViaIO);
  cast->arg = AsExpr(value);
  cast->resulttype = TEXTOID;
  cast->resultcollid = DEFAULT_COLLATION_OID;
  return AsNode(cast);
}

std::string_view Spelled(Datum value, Oid type) {
  Oid function = InvalidOid;
  bool is_varlena = false;
  getTypeOutputInfo(type, &function, &is_varlena);
  return OidOutputFunctionCall(function, value);
}

std::string_view Joined(std::string_view first, std::string_view second) {
  return psprintf("%s%s", CString(first), CString(second));
}

// Nothing unless PostgreSQL would spell it just so.
Value IntegerSpelled(std::string_view text) {
  std::int64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return std::to_string(value) == text ? Value(value) : Value();
}

// The same as a call of concat or concat_ws, if it is a format with only %s or array_to_string of
// an array that is written out. Otherwise the node itself.
Node* AsConcatenation(Node* node) {
  const auto call = [](Oid function, List* args) {
    return AsNode(makeFuncExpr(function, TEXTOID, args, DEFAULT_COLLATION_OID,
                               DEFAULT_COLLATION_OID, COERCE_EXPLICIT_CALL));
  };
  if (const List* args = ArgumentsOf(node, {F_ARRAY_TO_STRING_ANYARRAY_TEXT})) {
    const auto* array = IsA(Nth(args, 0), ArrayExpr) ? Nth<ArrayExpr>(args, 0) : nullptr;
    if (array == nullptr || array->multidims) return node;
    return call(F_CONCAT_WS, lcons(Nth(args, 1), list_copy(array->elements)));
  }
  const List* args = ArgumentsOf(node, {F_FORMAT_TEXT_ANY});
  const auto* format = args != NIL ? As<Const>(Nth(args, 0)) : nullptr;
  if (format == nullptr || format->constisnull) return node;
  List* parts = NIL;
  std::string_view rest = TextOf(format->constvalue);
  for (int next = 1;; ++next) {
    const std::size_t mark = rest.find('%');
    parts = lappend(parts, ConstantLike(Nth(args, 0), TextDatum(rest.substr(0, mark))));
    if (mark == std::string_view::npos) return call(F_CONCAT, parts);
    if (rest.substr(mark, 2) != "%s" || next == list_length(args)) return node;
    parts = lappend(parts, Nth(args, next));
    rest.remove_prefix(mark + 2);
  }
}

bool StartsAnother(std::vector<std::string> texts) {
  std::ranges::sort(texts);
  return std::ranges::adjacent_find(texts, [](const std::string& a, const std::string& b) {
           return b.starts_with(a);
         }) != texts.end();
}

bool HasEmptyWord(const Operand& operand, const Tabulation* words) {
  if (words == nullptr) return operand.labels != nullptr && operand.labels->Find("");
  return std::ranges::any_of(words->values,
                             [](SqlValue word) { return word && TextOf(*word).empty(); });
}

}  // namespace

bool AreSeparable(std::span<const SqlValue> words, std::string_view separator) {
  Vector<std::string_view> views;
  for (const SqlValue& word : words) {
    if (word) views.push_back(TextOf(*word));
  }
  std::vector<std::string> texts;
  for (const std::string_view word : views) texts.push_back(std::string(word).append(separator));
  return !std::ranges::contains(texts, "") && !StartsAnother(std::move(texts));
}

Term ListIsLike(Terms& terms, const Compound& list, std::string_view pattern, bool wanted) {
  // Each term repeats the automaton, and nests one deeper.
  constexpr std::size_t kMostEntries = 2'000'000;
  constexpr std::size_t kFirstItem = 2;
  if (list.packed == nullptr) return nullptr;
  const auto& [bits, table, separator] = *list.packed;
  Vector<std::string_view> words(std::size_t{1} << bits);
  for (const auto& [code, word] : std::views::zip(table->from, table->values))
    words[static_cast<std::size_t>(code.value_or(0)) + kFirstItem] = TextOf(word.value_or(0));
  const auto& automaton = *Own<std::optional<LikeAutomaton>>(
      AutomatonFor(pattern, words, separator, kMostEntries / words.size() / list.terms.size()));
  if (!automaton) return nullptr;
  Term state = terms.Constant(0);
  for (const Term items : list.terms) {
    state = terms.Apply(pb::Expr::WALK, {state, items});
    Shared(state)->set_value(bits);
    Shared(state)->mutable_map()->mutable_to()->Add(automaton->next.begin(), automaton->next.end());
  }
  Vector<std::int64_t> matching(automaton->matching.begin(), automaton->matching.end());
  return terms.InSet(state,
                     wanted ? SetOf(matching) : Complement(Union(SetOf(matching), NullSet())));
}

std::optional<Text> Text::Of(Compiler& compiler, Node* node) {
  Text text(compiler);
  if (!compiler.IsLookedUp(node)) node = AsConcatenation(node);
  const List* separated = compiler.IsLookedUp(node) ? NIL : ArgumentsOf(node, {F_CONCAT_WS});
  if (separated == NIL) return text.Add(node, false) ? std::optional(text) : std::nullopt;
  const SqlValue separator =
      DependsOnFacts(Nth(separated, 0)) ? SqlValue() : ConstantValue(Nth(separated, 0));
  if (!separator) return std::nullopt;
  text.separator_ = TextOf(*separator);
  for (Node* part : Each(list_copy_tail(separated, 1))) {
    if (!(text.separator_.empty() ? text.Add(part, true) : text.AddValue(part, true)))
      return std::nullopt;
  }
  return text;
}

bool Text::Add(Node* part, bool is_optional) {
  check_stack_depth();
  if (!DependsOnFacts(part)) {
    const SqlValue value = ConstantValue(part);
    if (value) after_ = Joined(after_, Spelled(*value, exprType(part)));
    return value || is_optional;
  }
  const List* both = is_optional ? NIL : ArgumentsOf(part, {F_TEXTCAT});
  const List* parts = both != NIL ? both : ArgumentsOf(part, {F_CONCAT});
  if (parts == NIL || !IsText(part) || compiler_->IsLookedUp(part))
    return AddValue(part, is_optional);
  return std::ranges::all_of(Each(parts), [&](Node* each) { return Add(each, both == NIL); });
}

bool Text::AddValue(Node* value, bool is_optional) {
  if (IsText(value) && IsText(WithoutRelabel(value))) value = WithoutRelabel(value);
  if (Node* spelled = SpelledBy(value)) value = spelled;
  const Oid family = ComparisonFamily(exprType(value));
  if (family != INT8OID && family != TEXTOID &&
      (!DependsOnFacts(value) || compiler_->IsLookedUp(value)))
    value = Spelling(value);
  // Other types may have several spellings of one term, or one for several.
  if (!IsText(value) && family != INT8OID && family != DATEOID && family != TIMESTAMPOID &&
      family != NUMERICOID)
    return false;
  std::optional<Operand> operand =
      compiler_->WithoutProbes([&] { return compiler_->ValueOf(value); });
  if (!operand || operand->shown_scale != nullptr) return false;
  operand->source = nullptr;
  const bool has_words =
      IsText(value) && (operand->labels != nullptr ? operand->labels->size()
                                                   : operand->listed.size()) <= kMostWordsOfText;
  const Term term = operand->term;
  const bool is_present =
      term->op() == pb::Expr::CONSTANT ||
      (term->op() == pb::Expr::COLUMN && term->value() == std::to_underlying(kEntityColumn));
  pieces_.push_back({.before = std::exchange(after_, {}),
                     .operand = *operand,
                     .words = has_words ? &TabulationOf(*operand) : nullptr,
                     .is_optional = is_optional && !is_present});
  return true;
}

bool Text::IsDelimited(const Piece& piece, std::string_view next, bool is_at_start) {
  if (piece.is_integer()) {
    if (next.empty()) return false;
    const char nearest = is_at_start ? next.front() : next.back();
    return !IsDigit(nearest) && (nearest != '-' || (is_at_start && !piece.is_optional));
  }
  if (piece.words == nullptr) return false;
  Vector<std::string_view> words(piece.is_optional ? 1 : 0);
  for (const SqlValue& word : piece.words->values) words.push_back(TextOf(word.value_or(0)));
  std::vector<std::string> texts;
  for (const std::string_view word : words) {
    texts.push_back(is_at_start ? std::string(word).append(next) : std::string(next).append(word));
    if (!is_at_start) std::ranges::reverse(texts.back());
  }
  return !StartsAnother(std::move(texts));
}

bool Text::AreApart(const Piece& a, const Piece& b) const {
  if (a.words != nullptr && b.words != nullptr) {
    Vector<SqlValue> both = a.words->values;
    both.insert(both.end(), b.words->values.begin(), b.words->values.end());
    return AreSeparable(both, separator_);
  }
  const Tabulation* words = a.is_integer() ? b.words : (b.is_integer() ? a.words : nullptr);
  return words != nullptr && !IsDigit(separator_.front()) &&
         std::ranges::none_of(words->values, [&](SqlValue value) {
           const std::string_view word = TextOf(value.value_or(0));
           const std::size_t rest =
               word.find_first_not_of("0123456789", word.starts_with('-') ? 1 : 0);
           return rest == std::string_view::npos || word[rest] == separator_.front();
         });
}

// A missing piece takes its separator along, so it mustn't look like any that could come next.
bool Text::TellsSeparatedPieces() const {
  for (std::size_t i = 0; i + 1 < pieces_.size(); ++i) {
    Piece present = pieces_[i];
    present.is_optional = false;
    if (!IsDelimited(present, separator_, true)) return false;
    for (std::size_t j = i + 1; j < pieces_.size() && pieces_[j - 1].is_optional; ++j) {
      if (!AreApart(pieces_[i], pieces_[j])) return false;
    }
  }
  return true;
}

// Pieces are read off either end, which must leave at most one.
bool Text::TellsPieces() const {
  if (std::ranges::any_of(pieces_, [](const Piece& piece) {
        return piece.is_optional && HasEmptyWord(piece.operand, piece.words);
      }))
    return false;
  if (!separator_.empty()) return TellsSeparatedPieces();
  std::size_t first = 0;
  std::size_t last = pieces_.size() - 1;
  while (first < last && IsDelimited(pieces_[first], pieces_[first + 1].before, true)) ++first;
  while (first < last && IsDelimited(pieces_[last], pieces_[last].before, false)) --last;
  return first == last;
}

Datum Text::Join(std::span<const Value> values) const {
  StringInfo text = makeStringInfo();
  const auto append = [&](std::string_view part) {
    if (!part.empty()) appendBinaryStringInfo(text, part.data(), static_cast<int>(part.size()));
  };
  for (std::string_view separator; const auto& [piece, value] : std::views::zip(pieces_, values)) {
    append(piece.before);
    if (!value) continue;
    append(std::exchange(separator, separator_));
    const Datum decoded = Decode(piece.operand, *value);
    append(ComparisonFamily(piece.operand.type) == TEXTOID ? TextOf(decoded)
                                                           : Spelled(decoded, piece.operand.type));
  }
  append(after_);
  return TextDatum({text->data, static_cast<std::size_t>(text->len)});
}

std::optional<Text> Text::OfParts(Compiler& compiler, Node* node) {
  if (!IsText(node) ||
      (SpelledBy(WithoutRelabel(node)) == nullptr &&
       ArgumentsOf(AsConcatenation(node), {F_TEXTCAT, F_CONCAT, F_CONCAT_WS}) == NIL))
    return std::nullopt;
  const std::optional<Text> text = Of(compiler, node);
  return text && !text->pieces_.empty() ? text : std::nullopt;
}

Term Text::Gives(std::size_t first, std::string_view text, bool has_earlier,
                 std::int64_t& effort) const {
  Terms& terms = compiler_->terms();
  if (first == pieces_.size()) return terms.Truth(text == after_);
  const Piece& piece = pieces_[first];
  const Term term = piece.operand.term;
  if (--effort < 0 || !text.starts_with(piece.before)) return terms.Truth(false);
  text.remove_prefix(piece.before.size());
  Vector<Term> ways;
  if (piece.is_optional)
    ways.push_back(terms.Both(terms.IsNull(term), Gives(first + 1, text, has_earlier, effort)));
  const std::string_view separator = has_earlier ? separator_ : "";
  if (!text.starts_with(separator)) return terms.Any(ways);
  text.remove_prefix(separator.size());
  for (std::size_t size = 0; size <= text.size(); ++size) {
    const bool splits_character = size < text.size() && (text[size] & 0xc0) == 0x80;
    const std::string_view word = text.substr(0, size);
    const Value code = splits_character     ? Value()
                       : piece.is_integer() ? IntegerSpelled(word)
                                            : Find(piece.operand, TextDatum(word), TEXTOID);
    if (!code) continue;
    ways.push_back(terms.Both(terms.InSet(term, RangeSet(*code, *code)),
                              Gives(first + 1, text.substr(size), true, effort)));
  }
  return terms.Any(ways);
}

Term Text::IsAmong(Compiler& compiler, Node* node, std::span<const SqlValue> constants,
                   bool wanted) {
  constexpr std::int64_t kEffortForEach = 100;
  const auto can_find = [](const Piece& piece) {
    const Operand& part = piece.operand;
    return piece.is_integer() || part.labels != nullptr ||
           (ComparisonFamily(part.type) == TEXTOID && SortsBytewise(part.collation));
  };
  const std::optional<Text> text =
      compiler.IsLookedUp(node) ? std::nullopt : OfParts(compiler, node);
  if (!text || !std::ranges::all_of(text->pieces_, can_find)) return nullptr;
  Terms& terms = compiler.terms();
  std::int64_t effort = kEffortForEach * std::ssize(constants);
  Vector<Term> ways;
  for (const SqlValue& constant : constants) {
    CHECK_FOR_INTERRUPTS();
    if (constant) ways.push_back(text->Gives(0, TextOf(*constant), false, effort));
  }
  if (effort < 0) return nullptr;
  if (wanted) return terms.Any(ways);
  Vector<Term> tests{terms.Not(terms.Any(ways))};
  for (const Piece& piece : text->pieces_) {
    if (!piece.is_optional) tests.push_back(terms.IsNotNull(piece.operand.term));
  }
  return terms.All(tests);
}

std::optional<Compound> Text::CompoundOf(Compiler& compiler, Node* node, Use use) {
  const std::optional<Text> text = use != Use::kOrder ? OfParts(compiler, node) : std::nullopt;
  if (!text) return std::nullopt;
  Terms& terms = compiler.terms();
  Compound compound;
  if (use == Use::kEquality && HasOneImage(node) && text->TellsPieces()) compound.suits = use;
  for (const Piece& piece : text->pieces_) {
    Vector<Term> others;
    for (const Piece& other : text->pieces_) {
      if (&other != &piece && !other.is_optional)
        others.push_back(terms.IsNotNull(other.operand.term));
    }
    compound.terms.push_back(
        terms.If(terms.All(others), piece.operand.term, terms.Constant(std::nullopt)));
  }
  compound.witness = static_cast<std::size_t>(
      std::ranges::find(text->pieces_, false, &Piece::is_optional) - text->pieces_.begin());
  if (compound.witness == compound.terms.size()) compound.terms.push_back(terms.Constant(0));
  compound.compared = compound.terms.size();
  compound.decoder = Own<Compound::Decoder>(
      [text = *text](std::span<const Value> values) { return text.Join(values); });
  return compound;
}

Term Text::Hashed(pb::Expr::Op op, int first_byte) const {
  Terms& terms = compiler_->terms();
  pb::Expr* hash = Shared(terms.Leaf(op, first_byte, false));
  const auto add = [&](Term argument) -> pb::TextPiece& {
    hash->mutable_args()->UnsafeArenaAddAllocated(Shared(argument));
    return *hash->add_pieces();
  };
  Term has_earlier = terms.Truth(false);
  for (const Piece& piece : pieces_) {
    if (!piece.is_integer() && piece.words == nullptr) return nullptr;
    Term term = piece.operand.term;
    const Term is_present = piece.is_optional ? terms.IsNotNull(term) : terms.Truth(true);
    if (!separator_.empty()) {
      add(terms.If(terms.Both(has_earlier, is_present), terms.Constant(0), terms.Constant(-1)))
          .add_words(separator_);
      has_earlier = terms.Either(has_earlier, is_present);
    }
    if (piece.is_optional) {
      term = terms.If(is_present, terms.CheckRange(term, kLowest + 1, kHighest),
                      terms.Constant(kLowest));
    }
    pb::TextPiece& added = add(term);
    added.set_before(piece.before);
    added.set_least_is_blank(piece.is_optional);
    if (piece.words == nullptr) continue;
    added.add_words();
    for (const auto& [code, word] : std::views::zip(piece.words->from, piece.words->values)) {
      const auto place = static_cast<int>(code.value_or(0));
      while (added.words_size() <= place) added.add_words();
      added.set_words(place, TextOf(word.value_or(0)));
    }
  }
  hash->add_pieces()->set_before(after_);
  return hash;
}

}  // namespace shellcube::postgres
