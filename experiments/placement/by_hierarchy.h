// Four ways to give facts to disks, each built with the product's run builder.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <mutex>
#include <numeric>

#include "base/file.h"
#include "base/parallel.h"
#include "fragment/run_builder.h"
#include "query/slice.h"
#include "schema/schema.h"

namespace shellcube::experiment {

// A fact's region, drug class, compound, year, clinic and site.
using Path = std::array<std::int64_t, 6>;
using Census = std::map<Path, std::uint64_t>;                    // Rows by path.
using Disks = std::vector<std::shared_ptr<const query::Slice>>;  // Null if empty.

struct Placement {
  std::string name;
  std::map<Path, std::size_t> disk_of;  // Empty for participant slices.
  Disks disks;
  std::vector<double> bytes;
};

inline Path PathOf(const fragment::Facts& facts, std::size_t row) {
  const auto at = [&](int dimension, int level) {
    const fragment::DimensionFacts& facts_of = facts.dimensions[dimension];
    return facts_of.paths[level][facts_of.members[row]].value_or(-1);
  };
  return {at(0, 0), at(1, 0), at(1, 1), at(2, 0), at(0, 1), at(0, 2)};
}

inline Status ForEachRun(const pb::TableSchema& schema, const std::vector<std::string>& paths,
                         const std::function<void(const fragment::Facts&)>& use) {
  return ParallelFor(paths.size(), 8, [&](std::size_t index) -> Status {
    const auto run = SC_TRY(fragment::Run::Open(Bytes::Own(SC_TRY(ReadFile(paths[index])))));
    const fragment::Facts facts = SC_TRY(run->Decode());
    use(fragment::Concatenate(schema, {&facts, 1}));
    return {};
  });
}

// Classic MDHF: a fragment for each region and compound, dealt to the disks in turn.
inline Placement RoundRobin(const Census& census, std::size_t disks) {
  Placement placement{.name = "round robin"};
  std::map<std::array<std::int64_t, 3>, std::size_t> fragments;
  for (const auto& [path, rows] : census) {
    const auto fragment =
        fragments.try_emplace({path[0], path[1], path[2]}, fragments.size()).first;
    placement.disk_of[path] = fragment->second % disks;
  }
  return placement;
}

// Equal ranges of the whole path, so that a member's facts are on as few disks as can be.
inline Placement Ranges(const Census& census, std::size_t disks) {
  Placement placement{.name = "ranges"};
  std::uint64_t total = 0;
  for (const auto& [path, rows] : census) total += rows;
  for (std::uint64_t before = 0; const auto& [path, rows] : census) {
    placement.disk_of[path] = before * disks / total;
    before += rows;
  }
  return placement;
}

// A fragment for each whole path. The largest goes first, each to the emptiest disk.
inline Placement Packed(const Census& census, std::size_t disks) {
  Placement placement{.name = "packed"};
  std::vector<std::pair<Path, std::uint64_t>> fragments(census.begin(), census.end());
  std::ranges::stable_sort(fragments, std::greater(), [](const auto& one) { return one.second; });
  std::vector<std::uint64_t> filled(disks);
  for (const auto& [path, rows] : fragments) {
    const auto emptiest = std::ranges::min_element(filled);
    *emptiest += rows;
    placement.disk_of[path] = emptiest - filled.begin();
  }
  return placement;
}

// Within a disk, every placement gets the product's adaptive fragments.
inline Status Build(const pb::TableSchema& schema, const std::vector<std::string>& paths,
                    std::size_t disks, Placement& placement) {
  std::mutex mutex;
  std::vector<std::vector<std::pair<std::string, std::size_t>>> pieces(disks);
  SC_TRY(ForEachRun(schema, paths, [&](const fragment::Facts& facts) {
    std::vector<std::vector<std::uint32_t>> lists(disks);
    for (std::uint32_t row = 0; row < facts.rows; ++row) {
      lists[placement.disk_of.empty() ? Mix(facts.entities[row]) % disks
                                      : placement.disk_of.at(PathOf(facts, row))]
          .push_back(row);
    }
    std::vector<std::string> encoded = EncodeEach(facts, lists);
    const std::scoped_lock lock(mutex);
    for (std::size_t disk = 0; disk < disks; ++disk) {
      if (!lists[disk].empty())
        pieces[disk].emplace_back(std::move(encoded[disk]), lists[disk].size());
    }
  }));
  pb::Layout layout;
  for (const char* name : {"geography", "drug", "time"}) layout.add_fragment_by(name);
  placement.disks.resize(disks);
  placement.bytes.resize(disks);
  return ParallelFor(disks, 8, [&](std::size_t disk) -> Status {
    std::vector<std::shared_ptr<const fragment::Run>> runs;
    for (auto next = pieces[disk].begin(); next != pieces[disk].end();) {
      std::vector<std::string_view> parts;
      for (std::size_t rows = 0;
           next != pieces[disk].end() && (rows += next->second) <= fragment::kMaxRunRows; ++next) {
        parts.push_back(next->first);
      }
      std::string file = BuildRun(schema, layout, SC_TRY(fragment::DecodeFacts(parts)));
      placement.bytes[disk] += file.size();
      runs.push_back(SC_TRY(fragment::Run::Open(Bytes::Own(std::move(file)))));
    }
    if (!runs.empty()) placement.disks[disk] = SC_TRY(query::Slice::Open(std::move(runs)));
    return {};
  });
}

}  // namespace shellcube::experiment
