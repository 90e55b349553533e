#include "load/erasure/condition.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <format>
#include <optional>

#include "load/cells.h"

namespace shellcube::load {
namespace {

struct Comparison {
  std::string_view sign;
  Term::Test test;
  bool is_negated;
  std::string_view mirrored;
};
// A sign comes before those that it begins with.
constexpr std::array<Comparison, 7> kComparisons{{{"<=", Term::Test::kAtMost, false, ">="},
                                                  {">=", Term::Test::kBelow, true, "<="},
                                                  {"<>", Term::Test::kIn, true, "<>"},
                                                  {"!=", Term::Test::kIn, true, "!="},
                                                  {"<", Term::Test::kBelow, false, ">"},
                                                  {">", Term::Test::kAtMost, true, "<"},
                                                  {"=", Term::Test::kIn, false, "="}}};

bool IsOfAName(char c) { return absl::ascii_isalnum(c) || c == '_' || !absl::ascii_isascii(c); }

class Parser {
 public:
  explicit Parser(std::string_view text) : rest_(text) {}

  // With only AND, brackets change nothing, so they are just counted.
  Result<std::vector<Term>> Parse() {
    std::size_t depth = 0;
    for (bool has_more = true; has_more; has_more = TakeWord("and")) {
      while (Take("(")) ++depth;
      SC_TRY(AddTerm());
      while (depth > 0 && Take(")")) --depth;
    }
    if (TakeWord("or")) {
      return Fail(code::kUnsupported, "the condition has OR",
                  "Use an IN list, or run the command once for each side.");
    }
    if (depth > 0) return Expected("AND or a closing bracket");
    if (!rest_.empty()) return Expected("AND");
    return std::move(terms_);
  }

 private:
  [[nodiscard]] std::unexpected<Error> Expected(std::string_view what) const {
    return Fail(code::kInvalid,
                rest_.empty() ? std::format("the condition ends where it needs {}", what)
                              : std::format("the condition needs {} at {}", what, Excerpt(rest_)),
                "Write comparisons, IN lists and NULL tests of levels, joined by AND, with dates "
                "and text in single quotes: visit_date < '2020-01-01' AND region IN ('a', 'b').");
  }

  bool Take(std::string_view sign) {
    rest_ = absl::StripLeadingAsciiWhitespace(rest_);
    if (!rest_.starts_with(sign)) return false;
    rest_.remove_prefix(sign.size());
    return true;
  }

  std::string_view NextWord() {
    rest_ = absl::StripLeadingAsciiWhitespace(rest_);
    return {rest_.begin(), std::ranges::find_if_not(rest_, IsOfAName)};
  }

  bool TakeWord(std::string_view word) {
    if (!absl::EqualsIgnoreCase(NextWord(), word)) return false;
    rest_.remove_prefix(word.size());
    return true;
  }

  // After its opening quote.
  Result<std::string> Quoted(char quote) {
    std::string text;
    for (std::size_t at = 0; at < rest_.size(); ++at) {
      if (rest_[at] == quote && (++at == rest_.size() || rest_[at] != quote)) {
        rest_.remove_prefix(at);
        return text;
      }
      text += rest_[at];
    }
    return Expected("a closing quote");
  }

  Result<std::string> Name() {
    if (Take("\"")) return Quoted('"');
    const std::string_view word = NextWord();
    if (word.empty() || absl::ascii_isdigit(word.front())) return Expected("a level");
    rest_.remove_prefix(word.size());
    return absl::AsciiStrToLower(word);
  }

  Result<std::optional<Literal>> AnyLiteral() {
    const std::string_view before = rest_;
    for (const char* word : {"true", "false"}) {
      if (TakeWord(word)) return Literal{.kind = Literal::Kind::kBoolean, .text = word};
    }
    if (TakeWord("null")) {
      return Fail(code::kInvalid, "a comparison with NULL is never true",
                  "Write IS NULL or IS NOT NULL.");
    }
    const bool is_date = TakeWord("date");
    if (Take("'")) {
      Literal literal{.kind = is_date ? Literal::Kind::kDate : Literal::Kind::kQuoted};
      literal.text = SC_TRY(Quoted('\''));
      if (is_date || !Take("::")) return literal;
      literal.kind = TakeWord("text") ? Literal::Kind::kText : Literal::Kind::kDate;
      if (literal.kind == Literal::Kind::kDate && !TakeWord("date"))
        return Expected("date or text");
      return literal;
    }
    std::string number = Take("-") ? "-" : "";
    const std::string_view digits = NextWord();
    if (is_date || digits.empty() || !std::ranges::all_of(digits, absl::ascii_isdigit)) {
      rest_ = before;
      return std::nullopt;
    }
    rest_.remove_prefix(digits.size());
    return Literal{.kind = Literal::Kind::kNumber, .text = number.append(digits)};
  }

  Result<Literal> Value() {
    std::optional<Literal> literal = SC_TRY(AnyLiteral());
    if (!literal) return Expected("a value");
    return *std::move(literal);
  }

  const Comparison* TakeComparison() {
    for (const Comparison& one : kComparisons) {
      if (Take(one.sign)) return &one;
    }
    return nullptr;
  }

  void Add(std::string level, std::string_view sign, Literal value) {
    const Comparison& how = *std::ranges::find(kComparisons, sign, &Comparison::sign);
    terms_.push_back({.level = std::move(level),
                      .test = how.test,
                      .is_negated = how.is_negated,
                      .values = {std::move(value)}});
  }

  void AddBoolean(std::string level, bool value) {
    Add(std::move(level), "=", {.kind = Literal::Kind::kBoolean, .text = value ? "true" : "false"});
  }

  Status AddList(std::string level, bool is_negated) {
    Term term{.level = std::move(level), .test = Term::Test::kIn, .is_negated = is_negated};
    if (!Take("(")) return Expected("a list in brackets");
    for (bool has_more = true; has_more; has_more = Take(",")) {
      term.values.push_back(SC_TRY(Value()));
    }
    if (!Take(")")) return Expected("a comma or a closing bracket");
    terms_.push_back(std::move(term));
    return {};
  }

  Status AddIs(std::string level) {
    const bool is_negated = TakeWord("not");
    if (TakeWord("null")) {
      terms_.push_back(
          {.level = std::move(level), .test = Term::Test::kIsNull, .is_negated = is_negated});
      return {};
    }
    const bool is_true = !is_negated && TakeWord("true");
    if (!is_true && (is_negated || !TakeWord("false"))) return Expected("NULL");
    AddBoolean(std::move(level), is_true);
    return {};
  }

  Status AddTerm() {
    if (std::optional<Literal> first = SC_TRY(AnyLiteral())) {
      const Comparison* how = TakeComparison();
      if (how == nullptr) return Expected("a comparison");
      Add(SC_TRY(Name()), how->mirrored, *std::move(first));
      return {};
    }
    if (TakeWord("not")) {
      AddBoolean(SC_TRY(Name()), false);
      return {};
    }
    std::string level = SC_TRY(Name());
    if (TakeWord("is")) return AddIs(std::move(level));
    if (TakeWord("in")) return AddList(std::move(level), false);
    if (TakeWord("not")) return TakeWord("in") ? AddList(std::move(level), true) : Expected("IN");
    if (const Comparison* how = TakeComparison()) {
      Add(std::move(level), how->sign, SC_TRY(Value()));
    } else if (TakeWord("between")) {
      Add(level, ">=", SC_TRY(Value()));
      if (!TakeWord("and")) return Expected("AND");
      Add(std::move(level), "<=", SC_TRY(Value()));
    } else {
      AddBoolean(std::move(level), true);
    }
    return {};
  }

  std::string_view rest_;
  std::vector<Term> terms_;
};

}  // namespace

Result<std::vector<Term>> ParseCondition(std::string_view text) { return Parser(text).Parse(); }

}  // namespace shellcube::load
