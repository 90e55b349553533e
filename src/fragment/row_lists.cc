#include "fragment/row_lists.h"

#include <numeric>

namespace shellcube::fragment {

RowLists::RowLists(std::span<const std::uint32_t> codes, std::uint32_t bits,
                   std::optional<std::uint32_t> omitted)
    : before_((std::size_t{1} << bits) + 2) {
  std::vector<std::uint32_t> listed(codes.size());
  std::size_t count = 0;
  for (std::uint32_t row = 0; row < codes.size(); ++row) {
    listed[count] = row;
    count += codes[row] != omitted ? 1 : 0;
  }
  listed.resize(count);
  // Placing the rows moves each entry on to the start of the next code's.
  for (const std::uint32_t row : listed) ++before_[codes[row] + 2];
  std::partial_sum(before_.begin(), before_.end(), before_.begin());
  rows_.resize(count);
  for (const std::uint32_t row : listed) rows_[before_[codes[row] + 1]++] = row;
}

}  // namespace shellcube::fragment
