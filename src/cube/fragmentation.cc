#include "cube/fragmentation.h"

#include <algorithm>
#include <cmath>
#include <optional>

namespace shellcube::cube {
namespace {

// Each further one shortens the tiles, and lets a query skip little more: see
// journal/row-order.md.
constexpr std::size_t kFragmentationDimensions = 3;

// The first dimension with a date or a year among its levels, preferring a date.
std::optional<std::size_t> FindCalendar(const pb::TableSchema& schema) {
  const auto find = [&](auto is_time) -> std::optional<std::size_t> {
    for (int i = 0; i < schema.dimensions_size(); ++i) {
      if (std::ranges::any_of(schema.dimensions(i).levels(), is_time)) return i;
    }
    return std::nullopt;
  };
  return find([](const pb::ColumnSchema& level) { return level.type() == pb::TYPE_DATE; })
      .or_else([&] {
        return find([](const pb::ColumnSchema& level) { return level.name().ends_with("year"); });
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

std::vector<double> Interest(const pb::TableSchema& schema, const Sample& sample) {
  // Guesses at what is asked, before any query: a dimension that is all NULL keeps a little
  // interest, and the calendar has five times that of the first dimension.
  constexpr double kWhenEmpty = 0.1;
  constexpr double kCalendarBonus = 5;
  const std::optional<std::size_t> calendar = FindCalendar(schema);
  std::vector<double> interest;
  for (std::size_t i = 0; i < sample.dimensions(); ++i) {
    const double place = i == calendar ? kCalendarBonus : 1 / std::sqrt(static_cast<double>(i + 1));
    interest.push_back((kWhenEmpty + sample.Presence(i)) * place);
  }
  return interest;
}

std::vector<std::size_t> ChooseFragmentation(const pb::TableSchema& schema, const Sample& sample) {
  const std::optional<std::size_t> calendar = FindCalendar(schema);
  std::vector<double> scores = Interest(schema, sample);
  for (std::size_t i = 0; i < scores.size(); ++i) {
    // The first batch may be all of one year, so the calendar isn't judged by how it cuts.
    if (i != calendar) scores[i] *= Usefulness(sample, i);
  }

  std::vector<std::size_t> chosen;
  while (chosen.size() < std::min(kFragmentationDimensions, scores.size())) {
    const auto best = static_cast<std::size_t>(std::ranges::max_element(scores) - scores.begin());
    if (scores[best] <= 0) break;
    chosen.push_back(best);
    for (std::size_t i = 0; i < scores.size(); ++i) {
      scores[i] *= 1 - sample.Correlation(best, i);
    }
    scores[best] = 0;
  }
  return chosen;
}

}  // namespace shellcube::cube
