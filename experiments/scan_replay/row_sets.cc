// Finds the rows that pass recorded filters in five ways: from the bit planes, and from Roaring
// lists kept for four choices of cuboid. Groups are pairs of neighbouring dimensions.
// usage: row_sets CUBOIDS RUN...
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ctime>
#include <map>
#include <print>
#include <roaring/roaring.hh>

#include "query/expression/expression.h"
#include "query/scanner.h"
#include "recorded.h"

namespace shellcube {
namespace {

using fragment::Facts;
using roaring::Roaring;

double Ms(std::clock_t since) { return 1e3 * (std::clock() - since) / CLOCKS_PER_SEC; }

// How many levels of each of a group's two dimensions a cuboid has.
using Depths = std::array<std::size_t, 2>;

struct Cuboid {
  std::vector<std::uint32_t> examples;  // A row of each cell.
  std::vector<Roaring> lists;
};

struct Place {
  std::size_t dimension;
  std::size_t level;
};

class Lists {
 public:
  enum Kind { kEachLevel, kLeaves, kFinestCells, kEveryCuboid };

  Lists(const Facts& facts, Kind kind) : facts_(facts) {
    for (std::size_t group = 0; 2 * group + 1 < facts.dimensions.size(); ++group) {
      const Depths most = {facts.dimensions[2 * group].levels.size(),
                           facts.dimensions[2 * group + 1].levels.size()};
      auto& cuboids = groups_.emplace_back();
      for (std::size_t a = 0; a <= most[0]; ++a) {
        for (std::size_t b = a == 0 ? 1 : 0; b <= most[1]; ++b) {
          const bool is_single = a == 0 || b == 0;
          const bool is_finest = (a == 0 || a == most[0]) && (b == 0 || b == most[1]);
          const std::array kept = {is_single, is_single && is_finest, !is_single && is_finest,
                                   true};
          if (kept[kind]) cuboids[{a, b}] = Build(group, {a, b});
        }
      }
    }
  }

  std::size_t bytes() const { return bytes_; }

  std::size_t Count(const std::vector<std::pair<Place, const pb::ValueSet*>>& conditions) const {
    std::map<std::size_t, std::vector<std::pair<Place, const pb::ValueSet*>>> by_group;
    for (const auto& condition : conditions) {
      const bool has_pairs = groups_[0].contains({1, 1}) || groups_[0].size() == 1;
      by_group[condition.first.dimension & (has_pairs ? ~1 : ~0)].push_back(condition);
    }
    std::optional<Roaring> rows;
    for (const auto& [dimension, some] : by_group) {
      Depths needed{};
      for (const auto& [place, set] : some) {
        needed[place.dimension % 2] = std::max(needed[place.dimension % 2], place.level + 1);
      }
      const Cuboid& cuboid = std::ranges::find_if(groups_[dimension / 2], [&](const auto& stored) {
                               return stored.first[0] >= needed[0] && stored.first[1] >= needed[1];
                             })->second;
      std::vector<const Roaring*> lists;
      for (std::size_t cell = 0; cell < cuboid.lists.size(); ++cell) {
        const auto passes = [&](const auto& condition) {
          const auto& facts = facts_.dimensions[condition.first.dimension];
          return query::Contains(
              *condition.second,
              facts.paths[condition.first.level][facts.members[cuboid.examples[cell]]]);
        };
        if (std::ranges::all_of(some, passes)) lists.push_back(&cuboid.lists[cell]);
      }
      const std::clock_t start = std::clock();
      Roaring any = lists.empty() ? Roaring() : Roaring::fastunion(lists.size(), lists.data());
      rows = rows ? *rows & any : std::move(any);
      set_ms += Ms(start);
    }
    return rows->cardinality();
  }

  // Only unions and intersections are timed. Finding the cells is taken to be free.
  mutable double set_ms = 0;

 private:
  Cuboid Build(std::size_t group, Depths depths) {
    std::array<std::vector<std::uint64_t>, 2> ancestors;
    for (std::size_t side = 0; side < 2; ++side) {
      const auto& paths = facts_.dimensions[2 * group + side].paths;
      ancestors[side].resize(paths[0].size());
      // Decoded paths are in code order.
      for (std::size_t member = 1; member < paths[0].size(); ++member) {
        const bool differs =
            std::any_of(paths.begin(), paths.begin() + depths[side],
                        [&](auto& level) { return level[member] != level[member - 1]; });
        ancestors[side][member] = ancestors[side][member - 1] + differs;
      }
    }
    absl::flat_hash_map<std::uint64_t, std::vector<std::uint32_t>> cells;
    for (std::uint32_t row = 0; row < facts_.rows; ++row) {
      cells[ancestors[0][facts_.dimensions[2 * group].members[row]] << 32 |
            ancestors[1][facts_.dimensions[2 * group + 1].members[row]]]
          .push_back(row);
    }
    Cuboid cuboid;
    for (const auto& [key, rows] : cells) {
      cuboid.examples.push_back(rows[0]);
      cuboid.lists.emplace_back(rows.size(), rows.data()).runOptimize();
      bytes_ += cuboid.lists.back().getSizeInBytes(false);
    }
    return cuboid;
  }

  const Facts& facts_;
  std::vector<std::map<Depths, Cuboid>> groups_;
  std::size_t bytes_ = 0;
};

Status Run(const std::string& recorded, std::span<char*> files) {
  std::vector<std::shared_ptr<const query::Slice>> slices;
  std::vector<Facts> facts;
  for (const char* file : files) {
    const auto run = SC_TRY(fragment::Run::Open(Bytes::Own(SC_TRY(ReadFile(file)))));
    slices.push_back(SC_TRY(query::Slice::Open({run})));
    facts.push_back(SC_TRY(run->Decode()));
  }
  std::map<std::int64_t, Place> places;
  for (std::size_t dimension = 0; dimension < facts[0].dimensions.size(); ++dimension) {
    for (std::size_t level = 0; const ColumnId id : facts[0].dimensions[dimension].levels) {
      places[std::to_underlying(id)] = {dimension, level++};
    }
  }

  // Only filters that are a conjunction of sets of labels are compared.
  struct Query {
    std::vector<std::pair<Place, const pb::ValueSet*>> conditions;
    std::size_t rows = 0;
    double planes_ms = 0;
  };
  std::vector<Query> queries;
  const auto cuboids = SC_TRY(ReadCuboids(recorded, 1500));
  double planes_ms = 0;
  double whole_ms = 0;
  for (const pb::Cuboid& cuboid : cuboids) {
    Query query;
    const auto flatten = [&](this const auto& self, const pb::Expr& expr) -> bool {
      if (expr.op() == pb::Expr::AND) return std::ranges::all_of(expr.args(), self);
      if (expr.op() != pb::Expr::IN_SET || !places.contains(expr.args(0).value())) return false;
      query.conditions.emplace_back(places[expr.args(0).value()], &expr.set());
      return true;
    };
    if (!flatten(cuboid.filter()) || query.conditions.empty()) continue;
    const auto time = [&](const pb::Cuboid& asked) -> Result<double> {
      const std::atomic<bool> cancelled = false;
      const std::clock_t start = std::clock();
      query::Scanner scanner(SC_TRY(query::PlanScan(asked)), 1 << 30);
      query.rows = 0;
      for (const auto& slice : slices) {
        query.rows += SC_TRY(scanner.Scan(*slice, cancelled)).rows_selected;
      }
      return Ms(start);
    };
    pb::Cuboid counting;
    *counting.mutable_filter() = cuboid.filter();
    counting.add_aggregates()->set_function(pb::Aggregate::COUNT);
    counting.add_sets()->add_aggregates(0);
    planes_ms += query.planes_ms = SC_TRY(time(counting));
    whole_ms += SC_TRY(time(cuboid));
    queries.push_back(query);
  }
  std::size_t rows = 0;
  for (const Facts& some : facts) rows += some.rows;
  const double scale = 1e7 / rows / queries.size();
  std::println("{} queries; for 10M rows, planes filter in {:.2f} ms, whole scans take {:.2f}",
               queries.size(), planes_ms * scale, whole_ms * scale);

  for (const auto [kind, name] : {std::pair{Lists::kEachLevel, "each level"},
                                  {Lists::kLeaves, "leaves"},
                                  {Lists::kFinestCells, "finest cells"},
                                  {Lists::kEveryCuboid, "every cuboid"}}) {
    const std::clock_t start = std::clock();
    std::vector<Lists> lists;
    double bytes = 0;
    for (const Facts& some : facts) bytes += lists.emplace_back(some, kind).bytes();
    const double build_ms = Ms(start);
    double total_ms = 0;
    double best_ms = 0;
    for (const Query& query : queries) {
      std::size_t found = 0;
      double ms = 0;
      for (const Lists& some : lists) {
        found += some.Count(query.conditions);
        ms += std::exchange(some.set_ms, 0);
      }
      SC_CHECK(found == query.rows);
      total_ms += ms;
      best_ms += std::min(ms, query.planes_ms);
    }
    std::println("{}: {:.2f} ms; the better of it and planes {:.2f}; {:.0f} B and {:.1f} µs a row",
                 name, total_ms * scale, best_ms * scale, bytes / rows, 1e3 * build_ms / rows);
  }
  return {};
}

}  // namespace
}  // namespace shellcube

int main(int argc, char** argv) {
  const auto status = shellcube::Run(argv[1], {argv + 2, argv + argc});
  if (!status) std::println(stderr, "{}", status.error().Text());
  return status ? 0 : 1;
}
