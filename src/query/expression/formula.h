// Evaluates an Expr a chunk of rows at a time, so that what lies between two operators stays in the
// first-level cache. NULLs and conditions are bitmaps.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/work_vector.h"
#include "proto/cuboid.pb.h"
#include "query/code_table.h"
#include "query/expression/operators.h"
#include "query/scan/filter/value_filter.h"

namespace shellcube::query {

// Rows in whole words of 64. The value of a row that isn't present, or is past the last, means
// nothing.
struct Vector {
  std::int64_t* values = nullptr;
  const Word* present = nullptr;         // Null if all are.
  const std::int64_t* listed = nullptr;  // For a LIST, whose values are places in this.
};

// Where one entity's LIST is, ascending, among those of its slice.
struct ListPlace {
  static ListPlace Of(std::int64_t packed) {
    return {.first = static_cast<std::size_t>(packed >> 32),
            .size = static_cast<std::uint32_t>(packed)};
  }
  [[nodiscard]] std::int64_t Packed() const {
    return static_cast<std::int64_t>(first << 32 | size);
  }

  std::size_t first;
  std::size_t size;
};

// The rows that are neither NULL nor 0, in scratch memory.
Word* WhereTrue(Vector vector, std::size_t rows);

// Thread-safety: any number of threads may run one at once.
class Formula {
 public:
  using IsLeaf = absl::FunctionRef<bool(const pb::Expr&)>;

  // It will serve about `rows` rows. The caller reads every COLUMN and ENTITY_AGGREGATE, and any
  // larger part that `is_leaf` accepts. Requires: `expr` passed Validate, and outlives this.
  Formula(const pb::Expr& expr, std::size_t rows, IsLeaf is_leaf = IsNeverLeaf);

  // Each once.
  [[nodiscard]] std::span<const pb::Expr* const> leaves() const { return leaves_; }

  // Takes each leaf's rows, and gives the result's in scratch memory, with a bitmap that ends at
  // the last. A row that isn't `wanted` is absent and can't fail. Null wants them all.
  [[nodiscard]] Result<Vector> Run(std::span<const Vector> leaves, std::size_t rows,
                                   const Word* wanted = nullptr) const;

 private:
  // A map with an entry for each value from `first` on, and then one for all others.
  struct DenseMap {
    std::int64_t first = 0;
    WorkVector<std::int64_t> to;  // The least integer stands for NULL.
    std::array<std::int64_t, Input::kConstantRows> of_null{};
  };
  struct Part {
    const pb::Expr* expr = nullptr;
    std::vector<Part> args;
    std::optional<std::size_t> leaf;
    std::optional<scan::ValueFilter> set;
    std::optional<DenseMap> dense;
    // The values that a sparse map lists: where each is, or else which may be there.
    std::optional<CodeTable> places;
    std::optional<scan::ValueScreen> listed;
    std::array<std::int64_t, Input::kConstantRows> constant{};
  };
  class Chunk;

  static bool IsNeverLeaf(const pb::Expr& /*expr*/) { return false; }
  static std::optional<DenseMap> Densely(const pb::ValueMap& map, std::size_t rows);
  static void PrepareMap(Part& part, std::size_t rows);
  Part Prepare(const pb::Expr& expr, std::size_t rows, IsLeaf is_leaf);

  std::vector<const pb::Expr*> leaves_;
  Part root_;
};

}  // namespace shellcube::query
