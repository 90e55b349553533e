#include "cube/groups.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <numeric>
#include <queue>

#include "base/bytes.h"
#include "schema/schema.h"

namespace shellcube::cube {
namespace {

// Cells multiply with each dimension. Wider questions are left to learned cuboids and scans.
constexpr std::size_t kMaxDimensions = 3;
// The relative chance of a query on 1, 2 or 3 given dimensions, before their own interest.
constexpr std::array<double, kMaxDimensions + 1> kChanceBySize = {0, 1, 4, 12};
// How much likelier two dimensions are to be asked about together if one settles the other.
constexpr double kCorrelationBonus = 10;
// A group's pass over the rows costs a load about as much as this share of the budget in cells.
constexpr double kPassShare = 0.01;
// A group's first, second and third dimension come from this many of the most interesting.
constexpr std::array<std::size_t, kMaxDimensions> kReach = {4, 16, 1000};

// Kept back for the dimensions that no likely query earns a group.
constexpr double kLeftoverShare = 0.03;

bool Covers(const Combination& group, const Combination& other) {
  return std::ranges::all_of(other, [&](Prefix need) {
    return std::ranges::any_of(group, [&](Prefix have) {
      return have.dimension == need.dimension && have.depth >= need.depth;
    });
  });
}

// By dimension and level. Each level is asked about half as often as the one above it.
std::vector<std::vector<double>> LevelChances(const Sample& sample,
                                              std::span<const double> interest) {
  const double total = std::reduce(interest.begin(), interest.end());
  std::vector<std::vector<double>> chances(sample.dimensions());
  for (std::size_t i = 0; i < chances.size(); ++i) {
    const auto levels = static_cast<int>(sample.levels(i));
    for (int depth = 1; depth <= levels; ++depth) {
      chances[i].push_back(interest[i] / total * std::ldexp(1, -depth) /
                           (1 - std::ldexp(1, -levels)));
    }
  }
  return chances;
}

class Chooser {
 public:
  Chooser(const Sample& sample, const GroupRequest& request)
      : sample_(&sample),
        request_(&request),
        level_chances_(LevelChances(sample, request.interest)),
        cells_left_(request.budget_cells),
        is_required_(sample.dimensions()) {}

  void AddRequired(const std::vector<std::size_t>& dimensions) {
    const double allowance =
        request_->budget_cells / static_cast<double>(request_->required.size() + 1);
    Combination group;
    for (const std::size_t dimension : dimensions) {
      group.push_back({.dimension = dimension, .depth = sample_->levels(dimension)});
      is_required_[dimension] = true;
    }
    while (sample_->Cells(group) > allowance) {
      Prefix& finest = *std::ranges::max_element(
          group, {}, [&](Prefix axis) { return axis.depth > 1 ? sample_->Members(axis) : 0; });
      if (finest.depth == 1) break;
      --finest.depth;
    }
    for (const std::size_t dimension : request_->fragment_by) {
      if (std::ranges::contains(dimensions, dimension)) continue;
      group.push_back({.dimension = dimension, .depth = 1});
      if (sample_->Cells(group) > allowance) group.pop_back();
    }
    Take(group, sample_->Cells(group));
  }

  // A candidate's gain only falls as others are taken, so it is worked out again only when it
  // reaches the top of the queue.
  void AddTheBest() {
    ListCandidates();
    while (!queue_.empty()) {
      const Candidate& candidate = candidates_[queue_.top().second];
      const std::size_t index = queue_.top().second;
      queue_.pop();
      if (Cost(candidate) > cells_left_ - (kLeftoverShare * request_->budget_cells)) continue;
      const double gain = Gain(candidate);
      if (gain == 0) continue;
      if (!queue_.empty() && gain < queue_.top().first) {
        queue_.emplace(gain, index);
      } else {
        Take(candidate.group, candidate.cells);
      }
    }
  }

  // These are mostly NULL, so several together have few more cells than they have members, and
  // they can share a pass.
  void AddLeftovers() {
    Candidate packed;
    const auto flush = [&] {
      if (!packed.group.empty() && packed.cells <= cells_left_) {
        Take(packed.group, packed.cells);
        cells_left_ += kPassShare * request_->budget_cells;  // Only bytes limit these.
      }
      packed = {};
    };
    const double most_cells = kPassShare * request_->budget_cells;
    // A sample sees few combinations of sparse dimensions, so it underrates them.
    const double most_joined = most_cells / 4;
    for (std::size_t dimension = 0; dimension < sample_->dimensions(); ++dimension) {
      const Combination alone = {{.dimension = dimension, .depth = 1}};
      if (is_required_[dimension] || sample_->Members(alone[0]) > most_cells ||
          std::ranges::any_of(taken_, [&](const auto& old) { return Covers(old.group, alone); })) {
        continue;
      }
      Combination joined = packed.group;
      joined.push_back(alone[0]);
      if (joined.size() > schema::kMaxGroupDimensions || sample_->Cells(joined) > most_joined)
        flush();
      packed.group.push_back(alone[0]);
      packed.cells = sample_->Cells(packed.group);
    }
    flush();
  }

  std::vector<Combination> Finish() && {
    std::vector<Combination> groups;
    for (Candidate& taken : taken_) groups.push_back(std::move(taken.group));
    return groups;
  }

 private:
  struct Candidate {
    Combination group;
    double cells = 0;
  };

  [[nodiscard]] double Cost(const Candidate& candidate) const {
    return candidate.cells + (kPassShare * request_->budget_cells);
  }

  [[nodiscard]] double Chance(const Combination& query) const {
    double chance = kChanceBySize[query.size()];
    for (const Prefix prefix : query) chance *= level_chances_[prefix.dimension][prefix.depth - 1];
    if (query.size() != 2) return chance;
    return chance *
           (1 + (kCorrelationBonus * sample_->Correlation(query[0].dimension, query[1].dimension)));
  }

  // Calls visit(query, name) for the queries that the group answers. A name ignores the order.
  template <class Visit>
  static void ForEachQuery(std::span<const Prefix> group, Combination& query, std::uint64_t name,
                           Visit& visit) {
    if (!query.empty()) visit(query, name);
    for (std::size_t i = 0; i < group.size() && query.size() < kMaxDimensions; ++i) {
      for (std::size_t depth = 1; depth <= group[i].depth; ++depth) {
        query.push_back({.dimension = group[i].dimension, .depth = depth});
        ForEachQuery(group.subspan(i + 1), query, name + Mix((group[i].dimension << 8) + depth),
                     visit);
        query.pop_back();
      }
    }
  }

  [[nodiscard]] double Gain(const Candidate& candidate) {
    double chance = 0;
    auto add = [&](const Combination& query, std::uint64_t name) {
      if (!answered_.contains(name)) chance += Chance(query);
    };
    ForEachQuery(candidate.group, scratch_, 0, add);
    return chance / Cost(candidate);
  }

  void Take(const Combination& group, double cells) {
    auto mark = [&](const Combination& /*query*/, std::uint64_t name) { answered_.insert(name); };
    ForEachQuery(group, scratch_, 0, mark);
    std::erase_if(taken_, [&](const Candidate& earlier) {
      const bool is_redundant = Covers(group, earlier.group);
      if (is_redundant) cells_left_ += Cost(earlier);
      return is_redundant;
    });
    cells_left_ -= Cost(taken_.emplace_back(group, cells));
  }

  void ListCandidates() {
    std::vector<std::size_t> order(sample_->dimensions());
    std::ranges::iota(order, 0);
    std::ranges::stable_sort(order, std::greater(), [&](auto i) { return request_->interest[i]; });
    Combination group;
    for (std::size_t size = 1; size <= kMaxDimensions; ++size) Extend(group, 1, size, order, 0);
    for (std::size_t i = 0; i < candidates_.size(); ++i) queue_.emplace(Gain(candidates_[i]), i);
  }

  // Lists the groups that add `more` dimensions, from order[first] on, to `group`.
  void Extend(Combination& group, double cells, std::size_t more,
              std::span<const std::size_t> order, std::size_t first) {
    // Of the budget, for one group, so that a few can't take it all.
    constexpr double kLargestShare = 0.05;
    if (more == 0) {
      candidates_.emplace_back(group, cells);
      return;
    }
    const std::size_t reach = std::min(order.size(), kReach[kMaxDimensions - more]);
    for (std::size_t rank = first; rank < reach; ++rank) {
      for (Prefix next{order[rank], 1}; next.depth <= MaxDepth(next.dimension); ++next.depth) {
        const double product = cells * sample_->Members(next);
        if (!group.empty() && product > kLargestShare * request_->budget_cells) break;
        group.push_back(next);
        Extend(group, product, more - 1, order, rank + 1);
        group.pop_back();
      }
    }
  }

  [[nodiscard]] std::size_t MaxDepth(std::size_t dimension) const {
    if (!is_required_[dimension]) return sample_->levels(dimension);
    return std::ranges::contains(request_->fragment_by, dimension) ? 1 : 0;
  }

  const Sample* sample_;
  const GroupRequest* request_;
  std::vector<std::vector<double>> level_chances_;
  double cells_left_;
  std::vector<bool> is_required_;
  std::vector<Candidate> candidates_;
  std::priority_queue<std::pair<double, std::size_t>> queue_;  // Gains of candidates.
  std::vector<Candidate> taken_;
  absl::flat_hash_set<std::uint64_t> answered_;  // The names of queries.
  Combination scratch_;
};

}  // namespace

std::vector<Combination> ChooseGroups(const Sample& sample, const GroupRequest& request) {
  Chooser chooser(sample, request);
  for (const auto& dimensions : request.required) chooser.AddRequired(dimensions);
  chooser.AddTheBest();
  chooser.AddLeftovers();
  return std::move(chooser).Finish();
}

}  // namespace shellcube::cube
