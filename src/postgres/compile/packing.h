// Makes few terms of many, by the ranges that their values have in the assumed rows. A probe finds
// those, and its answer is one row.
#pragma once

#include "postgres/compile/compiler.h"

namespace shellcube::postgres {

struct SortTerm {
  Term term;
  bool descending = false;
  bool nulls_first = false;
};

// Words that sort in turn as the terms do, and are equal only where all those are. Only a word
// that is one wide term may be NULL, and an earlier word then says so.
class Packing {
 public:
  Packing(Compiler& compiler, std::span<const SortTerm> terms);

  // There is at least one.
  [[nodiscard]] std::span<const SortTerm> words() const { return words_; }
  // Each term's value, from each word's.
  [[nodiscard]] Vector<Value> Unpack(std::span<const Value> words) const;

 private:
  // A term's digit in a word.
  struct Place {
    std::size_t word = 0;
    bool is_whole = false;
    std::int64_t radix = 1;
    std::int64_t unit = 1;
    std::int64_t origin = 0;  // The value whose digit is `first`.
    std::int64_t first = 0;
    std::int64_t step = 1;
    std::optional<std::int64_t> null;
  };

  Vector<SortTerm> words_;
  Vector<Place> places_;
};

// One term that count() can take in place of a Compound. Null if the node is none, or if DISTINCT
// would need several.
Term CountedTerm(Compiler& compiler, Node* node, bool is_distinct);

// One that some value of an integer may have. The value is the sum of the weights of those it has.
struct Bit {
  std::int64_t weight;
  Term is_set;
};
Vector<Bit> BitsOf(Compiler& compiler, Term integer);

}  // namespace shellcube::postgres
