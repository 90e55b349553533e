// Builds engine expressions, folding them into the forms that the kernels run fastest.
#pragma once

#include <google/protobuf/arena.h>

#include <cstdint>
#include <initializer_list>
#include <span>
#include <vector>

#include "base/column.h"
#include "proto/cuboid.pb.h"

namespace shellcube::postgres {

// An immutable expression in the builder's arena. Terms share their arguments.
using Term = const pb::Expr*;

struct Branch {
  Term when;
  Term then;
};

struct Entry {
  Value from;
  Value to;
};

class Terms {
 public:
  explicit Terms(google::protobuf::Arena* arena) : arena_(arena) {}

  Term Leaf(pb::Expr::Op op, std::int64_t value, bool is_double);
  Term Constant(Value value, bool is_double = false);
  Term Double(double value) { return Constant(EncodeDouble(value), true); }
  // The result is a double if the first argument is, unless `op` says otherwise.
  Term Apply(pb::Expr::Op op, std::initializer_list<Term> args);
  Term Times(Term integer, std::int64_t factor);
  Term ToDouble(Term integer, int scale);
  // SHIFT_LEFT or SHIFT_RIGHT, of an integer of so many bits.
  Term Shifted(pb::Expr::Op op, Term integer, Term count, int bits);
  Term Math(pb::Expr::Math function, std::initializer_list<Term> args);
  Term CheckRange(Term arg, std::int64_t low, std::int64_t high);
  Term Case(std::span<const Branch> branches, Term otherwise);
  Term If(Term when, Term then, Term otherwise);
  Term OrElse(Term arg, Term otherwise) { return If(IsNull(arg), otherwise, arg); }
  // Of integers. It nests no deeper than it must.
  Term Sum(std::span<const Term> args);
  // Values that `entries` doesn't list go to NULL. Sorts them. Requires: no `from` repeats.
  Term Lookup(Term arg, std::span<Entry> entries, bool is_double = false);
  // Numbers the distinct `values` from 0, in place. Returns a term that does the same to `arg`.
  Term Densify(Term arg, std::span<Value> values);
  // One term that tells apart the combinations of `args` that are the rows of `columns`, and gives
  // any other a value that no row has. Fills `codes` with its value for each row.
  Term Combination(std::span<const Term> args, std::span<const Column> columns,
                   std::span<Value> codes);

  Term Truth(bool value);
  // 1 or 0 by the first of these that holds, or else NULL.
  Term Boolean(Term is_true, Term is_false);
  Term InSet(Term arg, const pb::ValueSet& set);
  Term IsNull(Term arg);
  Term IsNotNull(Term arg) { return Not(IsNull(arg)); }
  // The same, but it skips arithmetic, and so the errors that arithmetic might raise.
  Term HasValue(Term arg);
  Term Not(Term condition);
  // These merge the tests of one column into a single set, and put such tests first. The others,
  // which might fail, keep their order.
  Term All(std::span<const Term> conditions) { return Junction(pb::Expr::AND, conditions); }
  Term Any(std::span<const Term> conditions) { return Junction(pb::Expr::OR, conditions); }
  Term Both(Term a, Term b) { return All({{a, b}}); }
  Term Either(Term a, Term b) { return Any({{a, b}}); }

 private:
  pb::Expr* Make(pb::Expr::Op op, std::span<const Term> args, bool is_double);
  Term Junction(pb::Expr::Op op, std::span<const Term> conditions);
  Term CaseInSet(const pb::Expr& choice, const pb::ValueSet& set);
  // tuples.cc
  std::vector<Term> WithTuplesJoined(std::span<const Term> alternatives);
  Term AnyTuple(std::span<const Term> tuples);
  // A node tests each tuple by bitmaps, where a look-up decodes the columns: see
  // journal/sql-plan.md.
  static constexpr std::size_t kFewestTuples = 64;

  google::protobuf::Arena* arena_;
};

// Shared arguments are written out each time, so a few terms can make a huge message.
inline constexpr int kMaxTermDepth = 80;
inline constexpr std::int64_t kMaxTerms = 1'000'000;

// Whether the cuboid's expressions are within those limits. It looks at no more than that.
// `most_entries` is for their sets and maps together, as written out.
bool IsWithinLimits(const pb::Cuboid& cuboid, std::int64_t most_entries = INT64_MAX);

// How many terms it has when written out, with zones' tables as several. It stops counting once
// past `most`.
std::int64_t SizeOf(const pb::Expr& term, std::int64_t most);

bool IsTrue(Term condition);
bool IsFalse(Term condition);

// For attaching a term to a message in the same arena with protobuf's unsafe_arena methods.
inline pb::Expr* Shared(Term term) {
  return const_cast<pb::Expr*>(term);  // NOLINT(*-const-cast): messages only read their terms.
}

}  // namespace shellcube::postgres
