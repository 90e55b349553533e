// The cost of encoding many nodes' replies, and of merging them one at a time or all at once.
#include <chrono>
#include <ctime>
#include <print>
#include <random>
#include <set>

#include "query/aggregate/states.h"
#include "query/merge/partitioned_merge.h"

namespace shellcube::query {
namespace {

pb::Cuboid CuboidOf(int keys) {
  pb::Cuboid cuboid;
  pb::GroupingSet& set = *cuboid.add_sets();
  for (int key = 0; key < keys; ++key) {
    cuboid.add_keys();
    set.add_keys(key);
  }
  for (const auto function : {pb::Aggregate::COUNT, pb::Aggregate::COUNT, pb::Aggregate::SUM}) {
    set.add_aggregates(cuboid.aggregates_size());
    pb::Aggregate& aggregate = *cuboid.add_aggregates();
    aggregate.set_function(function);
    aggregate.add_args();
  }
  return cuboid;
}

// A random four fifths of the groups, in any order.
Partial ReplyOf(int keys, std::size_t groups, std::mt19937_64& random) {
  std::vector<std::uint64_t> codes;
  for (std::size_t group = 0; group < groups; ++group) {
    if (random() % 5 != 0) codes.push_back(keys == 1 ? group : Mix(group) >> (64 - (5 * keys)));
  }
  const std::set distinct(codes.begin(), codes.end());
  codes.assign(distinct.begin(), distinct.end());
  std::ranges::shuffle(codes, random);
  GroupTable table{.rows = codes.size(),
                   .keys = std::vector<Column>(keys),
                   .aggregates = std::vector<States>(3)};
  for (const std::uint64_t code : codes) {
    for (int key = 0; key < keys; ++key) {
      const auto value = static_cast<std::int64_t>(keys == 1 ? code : (code >> (5 * key)) % 32);
      table.keys[key].push_back(value == 0 ? Value() : value);
    }
    for (const int count : {0, 1}) table.aggregates[count].column.push_back(random() % 1000);
    table.aggregates[2].column.push_back(0);
    table.aggregates[2].sums.push_back(random() % 10'000'000);
  }
  return {.tables = {std::move(table)}};
}

template <class Body>
double LeastNs(Body body) {
  double least = 1e18;
  for (int round = 0; round < 5; ++round) {
    const std::clock_t start = std::clock();
    body();
    least = std::min(least, 1e9 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  }
  return least;
}

void Measure(int replies, int keys, std::size_t groups) {
  std::mt19937_64 random(1);
  const pb::Cuboid cuboid = CuboidOf(keys);
  const Partial one = ReplyOf(keys, groups, random);
  std::vector<Bytes> encoded;
  for (int i = 0; i < replies; ++i)
    encoded.push_back(Bytes::Own(Encode(ReplyOf(keys, groups, random))));
  const auto rows = static_cast<double>(one.tables[0].rows * replies);
  const double encode = LeastNs([&] {
    for (int i = 0; i < replies; ++i) Encode(one);
  });
  const double at_once = LeastNs([&] {
    std::vector<GroupTable> tables;
    for (const Bytes& bytes : encoded) {
      tables.push_back(std::move(DecodePartial(cuboid, bytes.view)->tables[0]));
    }
    const auto kinds = KindsOf(cuboid, cuboid.sets(0));
    DeservePartitions(tables) ? MergePartitions(kinds, std::move(tables), 1)
                              : MergeTables(keys, kinds, tables);
  });
  const double in_turn = LeastNs([&] { std::ignore = MergeEncoded(cuboid, encoded); });
  std::println(
      "{} replies, {} keys, {} groups, ns a row: encode {:.1f}, at once {:.1f}, in turn {:.1f}",
      replies, keys, groups, encode / rows, at_once / rows, in_turn / rows);
}

}  // namespace
}  // namespace shellcube::query

int main() {
  for (const int replies : {2, 13, 160}) {
    shellcube::query::Measure(replies, 1, 100);
    shellcube::query::Measure(replies, 1, 5'000);
    shellcube::query::Measure(replies, 6, 30'000);
  }
}
