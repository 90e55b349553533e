// Kernels for scan::MomentSums. Their arrays need the room that scan::Take leaves.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace shellcube::query::scan {

// Turns integers or encoded doubles into doubles, with zeros up to a whole word. Returns the
// greatest magnitude, which is NaN if any is.
double ToDoubles(const std::int64_t* values, std::size_t n, bool are_doubles, double* out);

// Cuts each value times `scale` into whole numbers, each worth 2^-bits of the one before. Returns
// whether nothing is left over. Requires: the scaled values are below 2^51, and none underflows.
bool CutLimbs(const double* values, std::size_t n, double scale, int bits,
              std::span<double* const> limbs);

struct Product {
  const double* a = nullptr;
  const double* b = nullptr;
  double factor = 1;
};

// For each row, the sum of the products. Requires: they are whole, and their magnitudes add up to
// less than 2^51.
void SumProducts(std::span<const Product> products, std::size_t n, std::int64_t* out);

// Each product's sum over the rows, without its factor. Requires: as above, and the sums fit.
void SumEachProduct(std::span<const Product> products, std::size_t n, std::int64_t* sums);

inline constexpr std::size_t kCellLanes = 4;

// Adds each row of the columns to the lanes of its group's cell, with one vector addition.
void AddToCells(const std::uint32_t* ids, const std::array<std::int64_t*, kCellLanes>& columns,
                std::size_t n, std::int64_t* cells);

}  // namespace shellcube::query::scan
