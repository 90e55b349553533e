#include "load/infer/hierarchies.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/parallel.h"
#include "load/name_hints.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

constexpr double kCertain = 0.98;  // Leaves room for a few wrong rows.
constexpr double kLeastTrials = 2;
// More would hardly change a share, and every pair of columns is tried.
constexpr double kEnoughTrials = 3000;

// Two rows with the same child value, to see whether they have the same parent value.
struct Trial {
  std::uint32_t row = 0;
  std::uint32_t earlier = 0;
};

// Rows of one entity prove nothing: they agree on all that is constant for it.
std::vector<Trial> TrialsOf(const SampledColumn& child, std::span<const std::uint32_t> entities) {
  constexpr std::uint32_t kUnseen = std::numeric_limits<std::uint32_t>::max();
  std::vector<std::uint32_t> last(child.distinct + 1, kUnseen);
  std::vector<Trial> trials;
  for (std::uint32_t row = 0; row < child.codes.size(); ++row) {
    if (child.codes[row] == 0) continue;
    const std::uint32_t earlier = std::exchange(last[child.codes[row]], row);
    if (earlier != kUnseen && (entities.empty() || entities[row] != entities[earlier])) {
      trials.push_back({.row = row, .earlier = earlier});
    }
  }
  // Evenly, since a sorted file's first rows have few values.
  const auto step =
      static_cast<std::size_t>(std::ceil(static_cast<double>(trials.size()) / kEnoughTrials));
  std::erase_if(trials, [&, i = std::size_t{0}](const Trial&) mutable { return i++ % step != 0; });
  return trials;
}

struct Dependence {
  double strength = 0;     // From 0, if the child says nothing of the parent, to 1, if it says all.
  double surprise = 0;     // How far the agreement is above chance, in standard deviations.
  bool is_nested = false;  // The child is NULL wherever the parent is.
};

Dependence Measure(const SampledColumn& parent, std::span<const Trial> trials) {
  const auto count = static_cast<double>(trials.size());
  if (count < kLeastTrials || parent.distinct < 2) return {};
  double agreed = 0;
  double orphans = 0;
  double pairs = 0;
  std::vector<std::uint32_t> seen(parent.distinct + 1);
  for (const Trial& trial : trials) {
    const std::uint32_t code = parent.codes[trial.row];
    agreed += code == parent.codes[trial.earlier] ? 1 : 0;
    orphans += code == 0 ? 1 : 0;
    pairs += seen[code]++;
  }
  const double chance = pairs / (count * (count - 1) / 2);
  if (chance >= 1) return {};
  const double gain = (agreed / count) - chance;
  return {.strength = gain / (1 - chance),
          .surprise = gain * std::sqrt(count / (std::max(chance, 1 / count) * (1 - chance))),
          .is_nested = orphans <= (1 - kCertain) * count};
}

bool ShareAWord(const SampledColumn& a, const SampledColumn& b) {
  const std::vector<std::string> words = WordsOf(a.name);
  return std::ranges::contains(WordsOf(b.name), words.front());
}

bool AreNullTogether(const SampledColumn& parent, const SampledColumn& child) {
  const auto parent_nulls = std::ranges::count(parent.codes, 0U);
  const auto child_values = std::ssize(child.codes) - std::ranges::count(child.codes, 0U);
  return parent_nulls > 0 && 5 * child_values >= 4 * (std::ssize(parent.codes) - parent_nulls);
}

struct Link {
  double weight = 0;
  std::size_t parent = 0;
  std::size_t child = 0;
};

// The weight of the case that `parent` is the level just above `child`, or 0.
double Weigh(const SampledColumn& parent, const SampledColumn& child, std::span<const Trial> trials,
             bool is_just_before) {
  if (!is_just_before && parent.distinct >= child.distinct) return 0;
  const Dependence found = Measure(parent, trials);
  if (!found.is_nested) return 0;
  if (found.strength >= kCertain && parent.distinct <= child.distinct) {
    if (is_just_before) return 3;
    // Among many columns, a few rows will agree by accident. The finest ancestor is the parent.
    if (found.surprise >= 5) {
      return 1 + (static_cast<double>(parent.distinct) / static_cast<double>(child.distinct));
    }
  }
  const bool is_suggested = is_just_before && found.surprise >= 4 &&
                            (ShareAWord(parent, child) || AreNullTogether(parent, child));
  return is_suggested ? 0.5 : 0;
}

std::vector<Link> FindLinks(std::span<const SampledColumn> columns,
                            std::span<const std::uint32_t> entities) {
  std::vector<std::vector<Link>> by_child(columns.size());
  std::ignore = ParallelFor(columns.size(), CoreCount(), [&](std::size_t child) {
    const std::vector<Trial> trials = TrialsOf(columns[child], entities);
    for (std::size_t parent = 0; parent < columns.size(); ++parent) {
      const double weight = Weigh(columns[parent], columns[child], trials, parent + 1 == child);
      if (weight > 0)
        by_child[child].push_back({.weight = weight, .parent = parent, .child = child});
    }
    return Status();
  });
  std::vector<Link> links;
  for (const auto& some : by_child) links.insert(links.end(), some.begin(), some.end());
  std::ranges::stable_sort(links, std::greater(), &Link::weight);
  return links;
}

}  // namespace

std::vector<std::vector<std::size_t>> FindHierarchies(std::span<const SampledColumn> columns,
                                                      std::span<const std::uint32_t> entities) {
  std::vector<std::vector<std::size_t>> chains(columns.size());
  std::vector<std::size_t> chain_of(columns.size());
  for (std::size_t i = 0; i < columns.size(); ++i) chains[chain_of[i] = i] = {i};

  for (const Link& link : FindLinks(columns, entities)) {
    std::vector<std::size_t>& upper = chains[chain_of[link.parent]];
    std::vector<std::size_t>& lower = chains[chain_of[link.child]];
    if (&upper == &lower || upper.back() != link.parent || lower.front() != link.child ||
        upper.size() + lower.size() > schema::kMaxLevels) {
      continue;
    }
    for (const std::size_t column : std::exchange(lower, {})) {
      upper.push_back(column);
      chain_of[column] = chain_of[link.parent];
    }
  }
  std::erase(chains, std::vector<std::size_t>());
  return chains;
}

}  // namespace shellcube::load
