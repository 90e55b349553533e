#include "query/cuboid/ranges.h"

#include <algorithm>

namespace shellcube::query {

Status InRanges(std::size_t count, Pace pace,
                absl::FunctionRef<Result<bool>(std::size_t begin, std::size_t end)> take) {
  // A range that is too long wastes a scan, so after the first such, they grow slowly.
  constexpr int kFitsBeforeGrowing = 8;
  int fits_needed = 1;
  int fits = 0;
  for (std::size_t begin = 0, size = std::max<std::size_t>(pace.first, 1); begin < count;) {
    size = std::min({size, pace.most, count - begin});
    if (!SC_TRY(take(begin, begin + size))) {
      size = std::max<std::size_t>(size / pace.shrink, 1);
      fits_needed = kFitsBeforeGrowing;
      fits = 0;
      continue;
    }
    begin += size;
    if (++fits % fits_needed == 0) size *= 2;
  }
  return {};
}

}  // namespace shellcube::query
