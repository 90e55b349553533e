#include "schema/formula.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <format>
#include <regex>

#include "schema/schema.h"

namespace shellcube::schema {
namespace {

// It bounds the recursion of the parser, and of std::regex.
constexpr std::size_t kMaxFormulaBytes = 1000;

bool IsNumber(pb::Type type) {
  return type == pb::TYPE_INTEGER || type == pb::TYPE_BIGINT || type == pb::TYPE_NUMERIC ||
         type == pb::TYPE_DOUBLE;
}

// Each function reads one rule of the grammar, and gives its SQL.
class Parser {
 public:
  Parser(std::string_view text, const pb::TableSchema& schema) : schema_(schema) {
    static const std::regex kToken(
        R"('(?:[^']|'')*'|"(?:[^"]|"")*"|\d+(?:\.\d+)?|[<>!]=|<>|[^\s'"()*+,/<=>!;-]+|\S)");
    tokens_.assign(std::cregex_token_iterator(text.begin(), text.end(), kToken), {});
    tokens_.emplace_back();
  }

  Result<Formula> Whole() {
    std::string sql = SC_TRY(Sum());
    if (!next().empty()) return Expected("+, -, * or /");
    if (!has_aggregate_) return Expected("an aggregate");
    return Formula{.sql = std::move(sql), .columns = columns_};
  }

 private:
  [[nodiscard]] const std::string& next() const { return tokens_[at_]; }

  // The next token, if it is one of these. Otherwise empty.
  std::string Take(std::initializer_list<std::string_view> choices) {
    std::string token = absl::AsciiStrToLower(next());
    if (!std::ranges::contains(choices, token)) return "";
    ++at_;
    return token;
  }
  bool Takes(std::string_view token) { return !Take({token}).empty(); }

  [[nodiscard]] std::unexpected<Error> Expected(std::string_view what) const {
    return Fail(code::kInvalid,
                std::format("the formula needs {} {}", what,
                            next().empty() ? "at its end" : "in place of " + next()),
                "Use arithmetic over count, sum, avg, min, max, stddev and variance of columns, "
                "such as sum(cost) / count(*) FILTER (WHERE region = 'north').");
  }
  Status Require(std::string_view token) { return Takes(token) ? Status() : Expected(token); }

  Result<std::string> Sum() {
    std::string sql = SC_TRY(Term());
    for (std::string sign; !(sign = Take({"+", "-"})).empty();) {
      const std::string term = SC_TRY(Term());
      sql += std::format(" {} {}", sign, term);
    }
    return sql;
  }

  Result<std::string> Term() {
    std::string sql = SC_TRY(Factor());
    for (std::string sign; !(sign = Take({"*", "/"})).empty();) {
      const std::string factor = SC_TRY(Factor());
      sql = sign == "*" ? std::format("{} * {}", sql, factor)
                        : std::format("1.0 * {} / nullif({}, 0)", sql, factor);
    }
    return sql;
  }

  Result<std::string> Factor() {
    if (Takes("(")) {
      const std::string inner = SC_TRY(Sum());
      SC_TRY(Require(")"));
      return "(" + inner + ")";
    }
    const std::string function = Take({"count", "sum", "avg", "min", "max", "stddev", "variance"});
    return function.empty() ? Number("an aggregate or a number") : Aggregate(function);
  }

  Result<std::string> Number(std::string_view wanted) {
    const std::string sign = Take({"-"});
    if (!absl::ascii_isdigit(next()[0])) return Expected(wanted);
    return sign + tokens_[at_++];
  }

  Result<std::string> Aggregate(const std::string& function) {
    has_aggregate_ = true;
    SC_TRY(Require("("));
    std::string argument = function == "count" ? Take({"*"}) : "";
    if (argument.empty()) {
      argument = Takes("distinct") ? "DISTINCT " : "";
      const ColumnRef column = SC_TRY(Column());
      if (function != "count" && !IsNumber(column.type())) {
        return Fail(code::kInvalid, std::format("the formula takes the {} of '{}', which is not a "
                                                "number",
                                                function, column.name()));
      }
      argument += Quoted(column);
    }
    SC_TRY(Require(")"));
    const std::string call = std::format("{}({})", function, argument);
    if (!Takes("filter")) return call;
    SC_TRY(Require("("));
    SC_TRY(Require("where"));
    std::vector<std::string> tests;
    while (tests.empty() || Takes("and")) tests.push_back(SC_TRY(Test()));
    SC_TRY(Require(")"));
    return std::format("{} FILTER (WHERE {})", call, absl::StrJoin(tests, " AND "));
  }

  Result<std::string> Test() {
    const ColumnRef column = SC_TRY(Column());
    if (const std::string sign = Take({"=", "<>", "!=", "<", "<=", ">", ">="}); !sign.empty()) {
      const std::string value = SC_TRY(Value(column));
      return std::format("{} {} {}", Quoted(column), sign, value);
    }
    const bool tests_null = Takes("is");
    const std::string_view negation = Takes("not") ? "NOT " : "";
    if (!Takes(tests_null ? "null" : "in")) return Expected("a comparison, IN or IS NULL");
    if (tests_null) return std::format("{} IS {}NULL", Quoted(column), negation);
    SC_TRY(Require("("));
    std::vector<std::string> values;
    while (values.empty() || Takes(",")) values.push_back(SC_TRY(Value(column)));
    SC_TRY(Require(")"));
    return std::format("{} {}IN ({})", Quoted(column), negation, absl::StrJoin(values, ", "));
  }

  Result<std::string> Value(const ColumnRef& column) {
    if (IsNumber(column.type())) return Number("a number");
    if (column.type() == pb::TYPE_BOOLEAN) {
      if (std::string truth = Take({"true", "false"}); !truth.empty()) return truth;
      return Expected("true or false");
    }
    if (next().size() < 2 || next()[0] != '\'') return Expected("a value in single quotes");
    return tokens_[at_++];
  }

  Result<ColumnRef> Column() {
    const std::string_view token = next();
    const std::string name =
        token.size() > 1 && token[0] == '"'
            ? absl::StrReplaceAll(token.substr(1, token.size() - 2), {{"\"\"", "\""}})
            : absl::AsciiStrToLower(token);
    const std::optional<ColumnRef> column = FindColumn(schema_, name);
    if (!column) return Expected("one of the table's columns");
    ++at_;
    columns_.push_back(name);
    return *column;
  }

  static std::string Quoted(const ColumnRef& column) {
    return '"' + absl::StrReplaceAll(column.name(), {{"\"", "\"\""}}) + '"';
  }

  const pb::TableSchema& schema_;
  std::vector<std::string> tokens_;  // The last is empty, and is never taken.
  std::size_t at_ = 0;
  std::vector<std::string> columns_;
  bool has_aggregate_ = false;
};

}  // namespace

Result<Formula> ParseFormula(std::string_view text, const pb::TableSchema& schema) {
  if (text.size() > kMaxFormulaBytes) {
    return Fail(code::kLimit, "the formula is too long",
                std::format("Use at most {} bytes.", kMaxFormulaBytes));
  }
  return Parser(text, schema).Whole();
}

}  // namespace shellcube::schema
