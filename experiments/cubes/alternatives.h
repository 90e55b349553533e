// Other ways to choose groups than cube::ChooseLayout's.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "cube/sample.h"
#include "generated.h"
#include "needs.h"
#include "proto/layout.pb.h"

namespace shellcube::experiment {

using Axes = std::vector<cube::Prefix>;

inline pb::Layout LayoutOf(const cube::Sample& sample, const std::vector<Axes>& groups) {
  pb::Layout layout;
  layout.set_cube_fragments(std::min<std::size_t>(16, groups.size()));
  for (const Axes& axes : groups) {
    pb::CubeGroup& group = *layout.add_groups();
    group.set_fragment((layout.groups_size() - 1) % layout.cube_fragments());
    group.set_cells(sample.Cells(axes));
    for (const cube::Prefix prefix : axes) {
      const pb::DimensionSchema& dimension = Schema().dimensions(prefix.dimension);
      group.add_dimensions(dimension.name());
      pb::CubeAxis& axis = *group.add_axes();
      for (std::size_t i = 0; i < prefix.depth; ++i) axis.add_columns(dimension.levels(i).id());
    }
  }
  return layout;
}

// The shell-fragment paper's way: disjoint groups of `size` correlated dimensions, all with the
// same split. Each loses its finest levels until it has at most `max_cells` for each dimension.
inline std::vector<Axes> Disjoint(const cube::Sample& sample, std::size_t size, const Axes& split,
                                  double max_cells) {
  std::vector<Axes> groups;
  std::vector<bool> placed(sample.dimensions());
  for (std::size_t first = 0; first < placed.size(); ++first) {
    if (placed[first]) continue;
    Axes axes;
    for (std::size_t next = first; next < placed.size() && axes.size() < size;) {
      axes.push_back({next, sample.levels(next)});
      placed[next] = true;
      next = placed.size();
      for (std::size_t i = 0; i < placed.size(); ++i) {
        if (placed[i]) continue;
        if (next == placed.size() || sample.Correlation(first, i) > sample.Correlation(first, next))
          next = i;
      }
    }
    const std::size_t own = axes.size();
    for (const cube::Prefix prefix : split) {
      if (!std::ranges::contains(axes, prefix.dimension, &cube::Prefix::dimension))
        axes.push_back(prefix);
    }
    while (sample.Cells(axes) > max_cells * own) {
      auto& finest = *std::max_element(axes.begin(), axes.begin() + own, [&](auto a, auto b) {
        return (a.depth > 1) * sample.Members(a) < (b.depth > 1) * sample.Members(b);
      });
      if (finest.depth == 1) break;
      --finest.depth;
    }
    groups.push_back(axes);
  }
  return groups;
}

// Greedily takes the logged combination that answers the most weight for its cost. A group costs
// its cells, and as much again as `pass_cells` for its pass over the rows.
inline std::vector<Axes> FromLog(const cube::Sample& sample, std::map<Depths, double> log,
                                 double budget, double pass_cells) {
  const auto covers = [](const Depths& group, const Depths& need) {
    return std::ranges::all_of(need, [&](const auto& axis) {
      return group.contains(axis.first) && group.at(axis.first) >= axis.second;
    });
  };
  struct Candidate {
    Axes axes;
    double cost;
    std::vector<double*> answers;
  };
  std::vector<Candidate> candidates;
  for (const auto& [need, weight] : log) {
    if (need.empty() || need.size() > 4) continue;
    Axes axes;
    for (const auto& [dimension, depth] : need) axes.push_back({dimension, depth});
    Candidate& candidate = candidates.emplace_back(axes, sample.Cells(axes) + pass_cells);
    for (auto& [other, other_weight] : log) {
      if (covers(need, other)) candidate.answers.push_back(&other_weight);
    }
  }
  std::vector<Axes> groups;
  while (true) {
    const auto gain = [&](const Candidate& candidate) {
      double weight = 0;
      for (const double* answer : candidate.answers) weight += *answer;
      return candidate.cost > budget ? 0 : weight / candidate.cost;
    };
    const Candidate& best = *std::ranges::max_element(candidates, {}, gain);
    if (gain(best) == 0) return groups;
    budget -= best.cost;
    groups.push_back(best.axes);
    for (double* answer : best.answers) *answer = 0;
  }
}

}  // namespace shellcube::experiment
