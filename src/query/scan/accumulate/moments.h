// Exact counts, sums and sums of products of one or two variables, all in one pass.
//
// Each variable is cut into limbs so small that products of them are exact. While groups are few,
// rows are sorted into runs, which are summed with vectors alone. Otherwise every
// moment becomes a few columns of whole numbers, and a row adds four to its group at once.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/exact_sum.h"
#include "base/work_vector.h"
#include "query/scan/accumulate/moment_kernels.h"
#include "query/scan/group/group_queues.h"
#include "query/scan/group/grouper.h"

namespace shellcube::query::scan {

// The sum of a times b. With two ones it is the count.
struct Moment {
  enum Factor : std::uint8_t { kX, kY, kOne };

  Factor a = kOne;
  Factor b = kOne;

  bool operator==(const Moment&) const = default;
};

class MomentSums {
 public:
  MomentSums(std::vector<Moment> moments, bool are_doubles);

  // `y` is null if no moment has it.
  void Add(const Groups& groups, const std::int64_t* x, const std::int64_t* y);
  void Finish();

  // Requires: it is finished, and `moment` was among those asked for.
  [[nodiscard]] ExactSum Of(Moment moment, std::size_t group) const;
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  static constexpr std::size_t kMostLimbs = 6;
  // A chunk's limbs fit the first-level cache.
  static constexpr std::size_t kChunkRows = GroupQueues::kRunRows;

  // The values from 2^low up to 2^high that are multiples of 2^low.
  struct Span {
    int low = 0;
    int high = 0;
  };
  // How a variable is cut. The first limb is the highest.
  struct Cut {
    std::optional<Span> seen;
    std::size_t limbs = 1;
    int unit = 0;      // The last limb's is 2^unit.
    double scale = 1;  // One over the first limb's.
    double limit = 1;  // Magnitudes must be less.
  };
  struct Term {
    std::size_t a = 0;  // Which limbs.
    std::size_t b = 0;
    double factor = 1;
  };
  // Part of a moment, in units of 2^exponent.
  struct Part {
    std::size_t moment = 0;
    int exponent = 0;
    std::vector<Term> terms;
  };
  using Variables = GroupQueues::Columns;
  // Scratch memory for a chunk.
  struct Room {
    Room();

    double* uncut;
    std::array<std::array<double*, kMostLimbs>, 3> limbs{};  // By factor.
  };

  // If `groups.ids` is null, the rows are in `only_group`.
  void AddChunk(const Groups& groups, std::size_t only_group, Variables variables,
                const Room& room);
  // Gives the greatest magnitude of a limb, or nothing if the values are too far apart for limbs.
  std::optional<double> CutChunk(Moment::Factor variable, std::span<const std::int64_t> values,
                                 const Room& room);
  bool Widen(Moment::Factor variable, std::span<const double> values);
  Product* ListProducts(const Part& part, const Room& room, Product* out) const;
  void AddToGroup(std::size_t group, std::size_t rows, const Room& room);
  void AddToGroups(const Groups& groups, const Room& room, double greatest_limb);
  void AddByRow(const Groups& groups, std::size_t only_group, Variables variables);
  void PlanParts();
  void AddParts(std::size_t moment);

  [[nodiscard]] Int128 TotalOf(std::size_t part, std::size_t group) const;
  void Carry();  // From the cells to `wide_`.
  void Spill();  // From both to `rest_`.

  std::vector<Moment> moments_;
  bool are_doubles_;
  std::array<Cut, 3> cuts_;  // By factor.
  std::vector<Part> parts_;

  std::size_t groups_ = 0;
  GroupQueues queues_;
  std::vector<WorkVector<std::int64_t>> cells_;  // For each four parts.
  double reach_ = 0;                             // No group's cells add up to more.
  WorkVector<Int128> wide_;                      // By group, then part.
  WorkVector<ExactSum> rest_;                    // By group, then moment.
};

}  // namespace shellcube::query::scan
