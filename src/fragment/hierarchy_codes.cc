#include "fragment/hierarchy_codes.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

namespace shellcube::fragment {
namespace {

// The members of one level.
struct Tier {
  std::vector<std::uint32_t> parents;
  std::vector<std::uint32_t> widths;  // How many prefixes each one owns.
  std::uint32_t shift = 0;            // The bits that the next level adds.
};

// Puts the level's labels below each key's bits, NULL first. False if that would pass 64 `bits`.
bool AppendToKeys(const Column& level, std::span<std::uint64_t> keys, int& bits) {
  // A NULL holds 0, which at worst wastes some bits.
  const auto [low, high] = std::ranges::minmax(level.values);
  const std::uint64_t span = static_cast<std::uint64_t>(high) - low;
  const int width = span < UINT64_MAX ? std::bit_width(span + 1) : 64;
  if ((bits += width) > 64) return false;
  for (std::size_t member = 0; member < keys.size(); ++member) {
    const std::uint64_t label = static_cast<std::uint64_t>(level.values[member]) - low + 1;
    keys[member] = (keys[member] << width) | (level.nulls[member] != 0 ? 0 : label);
  }
  return true;
}

// Nearly always a path and its member fit in one word, and words sort faster.
std::vector<std::uint32_t> SortPaths(const std::vector<Column>& paths) {
  std::vector<std::uint32_t> order(paths[0].size());
  std::ranges::iota(order, 0U);
  if (order.size() < 2) return order;
  const int member_bits = std::bit_width(order.size() - 1);
  std::vector<std::uint64_t> keys(order.size());
  int bits = member_bits;
  if (std::ranges::all_of(paths,
                          [&](const Column& one) { return AppendToKeys(one, keys, bits); })) {
    for (const std::uint32_t member : order) keys[member] = (keys[member] << member_bits) | member;
    hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
    const std::uint64_t mask = (std::uint64_t{1} << member_bits) - 1;
    std::ranges::transform(keys, order.begin(), [mask](std::uint64_t key) { return key & mask; });
    return order;
  }
  std::ranges::sort(order, [&](std::uint32_t one, std::uint32_t other) {
    for (const Column& level : paths) {
      if (level[one] != level[other]) return level[one] < level[other];
    }
    return false;
  });
  return order;
}

std::uint64_t PrefixesAt(const std::vector<std::uint32_t>& needs, std::uint32_t shift) {
  std::uint64_t prefixes = 0;
  for (const std::uint32_t need : needs) prefixes += ((need - 1) >> shift) + 1;
  return prefixes;
}

// A longer shift gives this level shorter prefixes, but pads the levels below. This minimises
// the two lengths added together, while the padding stays within `room` and a factor of two.
std::uint32_t ChooseShift(const std::vector<std::uint32_t>& needs, std::uint64_t room) {
  const std::uint64_t unpadded = PrefixesAt(needs, 0);
  std::uint32_t best = 0;
  std::uint64_t best_cost = unpadded * unpadded;
  for (std::uint32_t shift = 1;; ++shift) {
    const std::uint64_t prefixes = PrefixesAt(needs, shift);
    if (prefixes << shift > std::min(room, 2 * unpadded)) return best;
    const std::uint64_t cost = prefixes * (prefixes << shift);
    if (cost <= best_cost) {
      best = shift;
      best_cost = cost;
    }
  }
}

void ChooseWidths(std::vector<Tier>& tiers) {
  tiers.back().widths.assign(tiers.back().parents.size(), 1);
  std::uint64_t room = 1U << kMaxCodeBits;
  for (std::size_t level = tiers.size() - 1; level-- > 0;) {
    Tier& tier = tiers[level];
    const Tier& children = tiers[level + 1];
    tier.widths.assign(tier.parents.size(), 0);
    for (std::size_t child = 0; child < children.parents.size(); ++child) {
      tier.widths[children.parents[child]] += children.widths[child];
    }
    tier.shift = ChooseShift(tier.widths, room);
    room >>= tier.shift;
    for (std::uint32_t& width : tier.widths) width = ((width - 1) >> tier.shift) + 1;
  }
}

}  // namespace

HierarchyCodes AssignCodes(const std::vector<Column>& paths) {
  const std::vector<std::uint32_t> order = SortPaths(paths);
  HierarchyCodes result{.levels = std::vector<LevelCodes>(paths.size())};
  std::vector<Tier> tiers(paths.size());
  for (std::size_t i = 0; i < order.size(); ++i) {
    std::size_t level = 0;
    while (i > 0 && level + 1 < paths.size() &&
           paths[level][order[i]] == paths[level][order[i - 1]]) {
      ++level;
    }
    for (; level < paths.size(); ++level) {
      tiers[level].parents.push_back(level == 0 ? 0 : tiers[level - 1].parents.size() - 1);
      result.levels[level].labels.push_back(paths[level][order[i]]);
    }
  }
  ChooseWidths(tiers);

  for (std::size_t level = 0; level < tiers.size(); ++level) {
    const Tier& tier = tiers[level];
    LevelCodes& codes = result.levels[level];
    std::uint32_t next = 0;
    for (std::size_t member = 0; member < tier.parents.size(); ++member) {
      if (member > 0 && tier.parents[member] != tier.parents[member - 1]) {
        next = result.levels[level - 1].starts[tier.parents[member]] << tiers[level - 1].shift;
      }
      codes.starts.push_back(next);
      next += tier.widths[member];
    }
    codes.bits = level == 0 ? std::bit_width(next - 1)
                            : result.levels[level - 1].bits + tiers[level - 1].shift;
  }
  result.codes.resize(order.size());
  for (std::size_t i = 0; i < order.size(); ++i) {
    result.codes[order[i]] = result.levels.back().starts[i];
  }
  return result;
}

}  // namespace shellcube::fragment
