#include "cube/fragmentation.h"

#include <algorithm>
#include <cmath>

namespace shellcube::cube {
namespace {

constexpr std::size_t kFragmentationDimensions = 3;
constexpr double kCalendarBonus = 4;

bool IsCalendar(const pb::DimensionSchema& dimension) {
  return std::ranges::any_of(dimension.levels(), [](const pb::ColumnSchema& level) {
    return level.type() == pb::TYPE_DATE ||
           (level.type() == pb::TYPE_INTEGER && level.name().contains("year") &&
            !level.name().contains("years"));
  });
}

// From 0 to 1. A first level cuts best into about a dozen even parts: fewer prune little, and
// hundreds use up all the fragments that a run has.
double Usefulness(const Sample& sample, std::size_t dimension) {
  constexpr double kEnoughBits = 2;
  constexpr double kManyMembers = 64;
  const double members = sample.Members({.dimension = dimension, .depth = 1});
  const double bits = -std::log2(std::max(sample.Collisions(dimension), 1 / members));
  return std::min(1.0, bits / kEnoughBits) * std::min(1.0, std::sqrt(kManyMembers / members));
}

}  // namespace

std::vector<std::size_t> PositionsOf(const pb::TableSchema& schema,
                                     const google::protobuf::RepeatedPtrField<std::string>& names) {
  std::vector<std::size_t> positions;
  for (const std::string& name : names) {
    const auto found = std::ranges::find(schema.dimensions(), name, &pb::DimensionSchema::name);
    if (found == schema.dimensions().end()) continue;
    positions.push_back(static_cast<std::size_t>(found - schema.dimensions().begin()));
  }
  return positions;
}

double Interest(const Sample& sample, std::size_t dimension) {
  constexpr double kWhenEmpty = 0.1;
  return (kWhenEmpty + sample.Presence(dimension)) / std::sqrt(static_cast<double>(dimension + 1));
}

std::vector<std::size_t> ChooseFragmentation(const pb::TableSchema& schema, const Sample& sample) {
  if (!schema.fragment_by().empty()) return PositionsOf(schema, schema.fragment_by());
  std::vector<double> scores;
  std::optional<std::size_t> calendar;
  for (std::size_t i = 0; i < sample.dimensions(); ++i) {
    scores.push_back(Interest(sample, i) * Usefulness(sample, i));
    if (IsCalendar(schema.dimensions(static_cast<int>(i))) &&
        (!calendar || Interest(sample, i) > Interest(sample, *calendar))) {
      calendar = i;
    }
  }
  // The first batch may be all of one year, so the calendar isn't judged by how it cuts.
  if (calendar) scores[*calendar] = kCalendarBonus * Interest(sample, *calendar);

  std::vector<std::size_t> chosen;
  while (chosen.size() < std::min(kFragmentationDimensions, scores.size())) {
    const auto best = static_cast<std::size_t>(std::ranges::max_element(scores) - scores.begin());
    if (scores[best] <= 0) break;
    chosen.push_back(best);
    for (std::size_t i = 0; i < scores.size(); ++i) {
      scores[i] *= 1 - std::clamp(sample.Correlation(best, i), 0.0, 1.0);
    }
    scores[best] = 0;
  }
  return chosen;
}

}  // namespace shellcube::cube
