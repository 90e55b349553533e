// The condition of `retract --where`: comparisons, IN lists and NULL tests of levels, joined by
// AND.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace shellcube::load {

struct Literal {
  enum class Kind : std::uint8_t {
    kQuoted,
    kNumber,
    kBoolean,
    kDate,
    kText
  };  // kQuoted has no type yet.
  Kind kind{};
  std::string text;
};

// As in SQL, a NULL passes only a test for it.
struct Term {
  enum class Test : std::uint8_t { kIn, kBelow, kAtMost, kIsNull };
  std::string level;
  Test test{};
  bool is_negated = false;
  std::vector<Literal> values;
};

// It reads a part of PostgreSQL's syntax, with the same meaning, and refuses the rest.
Result<std::vector<Term>> ParseCondition(std::string_view text);

}  // namespace shellcube::load
