// What a scan has prepared for its expressions, kept from block to block and slice to slice.
//
// A table for a large set or map repays its making only over many rows. So each is made again for
// more rows as the scan goes on, and one that ends early pays for none.
#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/column.h"
#include "fragment/codebook.h"
#include "proto/expression.pb.h"
#include "query/expression/formula.h"
#include "query/scan/filter/value_filter.h"

namespace shellcube::query::scan {

// Expressions and sets are known by their addresses, so they must outlive it. What it gives stays
// until the same one is asked for again. Thread-safety: one thread at a time.
class Prepared {
 public:
  // Each is for `rows` more rows. Only a look-up can be one of the leaves that `is_leaf` accepts.
  const Formula& FormulaOf(const pb::Expr& expr, std::size_t rows, Formula::IsLeaf is_leaf);
  const ValueFilter& FilterOf(const pb::ValueSet& set, std::size_t rows);

  // A look-up's value for each code of a level, or nothing yet.
  struct ByCode {
    fragment::CodebookId codebook = fragment::kNoCodebook;
    std::size_t rows_read = 0;  // Without it.
    Column values;
  };
  ByCode& CodesOf(const pb::Expr& look_up) { return by_code_[&look_up]; }

  // Uninitialised memory that the passes use in turn, since allocating it misses the cache.
  std::shared_ptr<Word[]> Borrow(std::size_t words);  // NOLINT(*-avoid-c-arrays)

 private:
  template <class T>
  struct Growing {
    // Counts the rows, and returns whether `made` is due to be made for all of them.
    bool Serve(std::size_t more);

    std::optional<T> made;
    std::size_t rows = 0;
    std::size_t rows_when_made = 0;
  };
  struct Room {
    std::shared_ptr<Word[]> words;  // NOLINT(*-avoid-c-arrays)
    std::size_t size = 0;
  };
  struct KeptFormula : Growing<Formula> {
    std::vector<std::pair<const pb::Expr*, bool>> are_leaves;  // Of its look-ups.
  };

  std::map<const pb::Expr*, KeptFormula> formulas_;
  std::map<const pb::ValueSet*, Growing<ValueFilter>> filters_;
  std::map<const pb::Expr*, ByCode> by_code_;
  std::vector<Room> rooms_;
};

}  // namespace shellcube::query::scan
