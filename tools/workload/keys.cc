#include "workload/keys.h"

#include <algorithm>

namespace shellcube::workload {

std::vector<std::string> ChooseKeys(Analyst& analyst, std::size_t count, double most_groups) {
  // Few levels have under four groups, so each key leaves that much room for each later one.
  constexpr double kSmallKey = 4;
  std::vector<std::string> keys;
  while (keys.size() < count) {
    const double kept = std::pow(kSmallKey, static_cast<double>(count - keys.size() - 1));
    const double room = std::max(most_groups / kept, std::min(most_groups, kSmallKey));
    const auto fits = [&](const Dimension& dimension, std::size_t depth) {
      return depth < dimension.levels.size() &&
             static_cast<double>(GroupsOf(dimension, depth)) <= room;
    };
    const Dimension* dimension =
        analyst.ChooseAnyDimension([&](const Dimension& one) { return fits(one, 0); });
    if (dimension == nullptr) break;
    std::size_t depths = 1;
    while (fits(*dimension, depths)) ++depths;
    const std::size_t depth = analyst.random().Below(depths);
    keys.push_back(dimension->levels[depth].column);
    most_groups /= static_cast<double>(GroupsOf(*dimension, depth));
  }
  analyst.random().Shuffle(keys);
  return keys;
}

}  // namespace shellcube::workload
