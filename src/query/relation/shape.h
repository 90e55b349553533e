// What can be told of steps from their messages alone.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <span>

#include "base/error.h"
#include "proto/cuboid.pb.h"

namespace shellcube::query::relation {

// The `value` of an OUTER.
struct OuterPlace {
  explicit OuterPlace(const pb::Expr& outer)
      : step(static_cast<std::uint64_t>(outer.value()) >> 32),
        position(static_cast<std::uint32_t>(outer.value())) {}

  std::size_t step;
  std::size_t position;
};

// One of a step's expressions, and what it is for.
struct Use {
  enum class Reads : std::uint8_t { kInputs, kFirstInput, kSecondInput };
  static constexpr std::size_t kEveryColumn = ~std::size_t{0};

  const pb::Expr& expr;
  Reads reads = Reads::kInputs;
  std::size_t column = kEveryColumn;  // The only output that needs it, if there is such.
};

// `input_width` is the number of its inputs' columns.
void ForEachUse(const pb::Step& step, std::size_t input_width, absl::FunctionRef<void(Use)> visit);
// Visits each COLUMN and OUTER.
void ForEachLeaf(const pb::Expr& expr, absl::FunctionRef<void(const pb::Expr&)> visit);

// Whether the order of an owner's rows can change more than the order of the step's own.
bool MayHeedOrder(const pb::Step& step);

struct Shape {
  std::size_t width = 0;
  std::size_t input_width = 0;
  // The steps whose current rows it, or a step under it, reads from an enclosing join. Ascending.
  std::vector<std::size_t> outers;
  std::size_t depth = 1;
};

// Checks an expression whose COLUMNs are below `columns`.
using ExprCheck = absl::FunctionRef<Status(const pb::Expr&, std::size_t columns)>;

// Checks all that a node relies on, so that no request can crash it. Requires: there are steps.
Result<std::vector<Shape>> ShapesOf(const pb::Cuboid& cuboid, ExprCheck check);

}  // namespace shellcube::query::relation
